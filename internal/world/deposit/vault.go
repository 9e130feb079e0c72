package deposit

import (
	"context"
	"net"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

const (
	// vaultBytes bounds a relay's pieces on its disk. At the rating they are those of eight minutes.
	vaultBytes = 64 << 20
	// leastBytes is what a file, or an answer, is taken to cost however small it is.
	leastBytes = 16 << 10
	// vaultBytesPerS is the most that a builder can cost a relay, once it has had a vault's worth.
	vaultBytesPerS = 2 << 20
)

// Vault is a relay's side. It serves only its own dealer, on that one's newest stream, and drops first what came first.
// So no heights that a former holder of the dealer's seat made up can keep out its successor's.
type Vault struct {
	files   *store.Batches
	allowed *rate.Limiter

	life context.Context
	end  context.CancelFunc

	mu     sync.Mutex
	hangUp context.CancelFunc // the newest stream

	serving chan struct{} // holds a token while a stream has the files
	held    []stored      // oldest first; a start goes by their heights
	bytes   int           // of those
}

type stored struct {
	height uint64
	bytes  int
}

// OpenVault serves a folder, for the relay that is node self, until it is closed.
func OpenVault(g *genesis.Genesis, self genesis.Node, host Host, disk vfs.FS, path string) (*Vault, error) {
	files, err := store.OpenBatches(disk, path)
	if err != nil {
		return nil, err
	}
	v := &Vault{files: files, allowed: rate.NewLimiter(vaultBytesPerS, vaultBytes), hangUp: func() {}, serving: make(chan struct{}, 1)}
	v.life, v.end = context.WithCancel(context.Background())
	for _, height := range files.Heights() {
		v.hold(height)
	}
	host.Handle(Service, func(peer genesis.Node, stream net.Conn) {
		defer stream.Close()
		if peer == overlay.Dealer(g, self) {
			v.serve(stream)
		}
	})
	return v, nil
}

// Close waits for a write that is under way.
func (v *Vault) Close() error {
	v.end()
	v.serving <- struct{}{}
	return v.files.Close()
}

func (v *Vault) serve(stream net.Conn) {
	ctx, cancel := context.WithCancel(v.life)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	v.mu.Lock()
	v.hangUp()
	v.hangUp = cancel
	v.mu.Unlock()

	select {
	case v.serving <- struct{}{}:
		defer func() { <-v.serving }()
	case <-ctx.Done():
		return
	}
	for ctx.Err() == nil {
		request, err := readFrame(stream, maxPiece)
		var answer frame
		if err == nil {
			answer = v.answer(request)
			err = answer.write(stream)
		}
		// It is charged though it failed, and waits though it has been replaced, so that a new stream gains nothing.
		if v.allowed.WaitN(v.life, leastBytes+len(request.piece)+len(answer.piece)) != nil || err != nil {
			return
		}
	}
}

func (v *Vault) answer(request frame) frame {
	if len(request.piece) > 0 {
		if v.put(request) != nil {
			return frame{}
		}
		return frame{height: request.height}
	}
	heights := v.files.Heights()
	switch i, found := slices.BinarySearch(heights, request.height); {
	case found && !request.wanted:
		return frame{height: request.height}
	case found:
		piece, _ := v.files.Get(request.height) // one that is damaged is one fewer
		return frame{height: request.height, piece: piece}
	case i > 0:
		return frame{height: heights[i-1]}
	}
	return frame{}
}

func (v *Vault) put(f frame) error {
	if err := v.files.Put(f.height, f.piece); err != nil {
		return err
	}
	if i := slices.IndexFunc(v.held, func(s stored) bool { return s.height == f.height }); i >= 0 {
		v.bytes -= v.held[i].bytes
		v.held = slices.Delete(v.held, i, i+1)
	}
	for v.hold(f.height); v.bytes > vaultBytes; v.held = v.held[1:] {
		v.bytes -= v.held[0].bytes
		v.files.Discard(v.held[0].height)
	}
	return nil
}

func (v *Vault) hold(height uint64) {
	s := stored{height, max(leastBytes, v.files.Size(height))}
	v.held, v.bytes = append(v.held, s), v.bytes+s.bytes
}
