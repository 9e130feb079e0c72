package deposit

import (
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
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

// Vault is a relay's side. It has an equal shelf for each of its dealers, and serves nobody else.
type Vault struct {
	shelves map[genesis.Node]*shelf
	end     context.CancelFunc
}

// A shelf serves its dealer's newest stream, and drops first what came first.
// So no heights that a former holder of the dealer's seat made up can keep out its successor's.
type shelf struct {
	files   *store.Batches
	room    int
	allowed *rate.Limiter
	life    context.Context

	mu     sync.Mutex
	hangUp context.CancelFunc // the newest stream

	serving chan struct{} // holds a token while a stream has the files
	held    []stored      // oldest first; a start goes by their heights
	bytes   int           // of those
}

type stored struct {
	height uint64
	bytes  int
	seal   []byte // nil until it has been asked for
}

// OpenVault serves a folder, for the relay that is node self, until it is closed.
func OpenVault(g *genesis.Genesis, self genesis.Node, host Host, disk vfs.FS, path string) (*Vault, error) {
	life, end := context.WithCancel(context.Background())
	v, dealers := &Vault{map[genesis.Node]*shelf{}, end}, overlay.Dealers(g, self)
	for _, dealer := range dealers {
		files, err := store.OpenBatches(disk, disk.PathJoin(path, strconv.Itoa(dealer-len(g.Relays))))
		if err != nil {
			return nil, errors.Join(err, v.Close())
		}
		s := &shelf{files: files, room: vaultBytes / len(dealers), life: life, hangUp: func() {}, serving: make(chan struct{}, 1)}
		s.allowed = rate.NewLimiter(vaultBytesPerS, vaultBytes)
		for _, height := range files.Heights() {
			s.hold(height)
		}
		v.shelves[dealer] = s
	}
	host.Handle(Service, func(peer genesis.Node, stream net.Conn) {
		defer stream.Close()
		if s := v.shelves[peer]; s != nil {
			s.serve(stream)
		}
	})
	return v, nil
}

// Close waits for the writes that are under way.
func (v *Vault) Close() (err error) {
	v.end()
	for _, s := range v.shelves {
		s.serving <- struct{}{}
		err = errors.Join(err, s.files.Close())
	}
	return err
}

func (s *shelf) serve(stream net.Conn) {
	ctx, cancel := context.WithCancel(s.life)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	s.mu.Lock()
	s.hangUp()
	s.hangUp = cancel
	s.mu.Unlock()

	select {
	case s.serving <- struct{}{}:
		defer func() { <-s.serving }()
	case <-ctx.Done():
		return
	}
	for ctx.Err() == nil {
		request, err := readFrame(stream, maxPiece)
		var answer frame
		if err == nil {
			answer = s.answer(request)
			err = answer.write(stream)
		}
		// It is charged though it failed, and waits though it has been replaced, so that a new stream gains nothing.
		if s.allowed.WaitN(s.life, leastBytes+len(request.piece)+len(answer.piece)) != nil || err != nil {
			return
		}
	}
}

func (s *shelf) answer(request frame) frame {
	if len(request.piece) > 0 {
		if s.put(request) != nil || !s.files.Has(request.height) {
			return frame{}
		}
		return frame{height: request.height}
	}
	heights := s.files.Heights()
	switch i, found := slices.BinarySearch(heights, request.height); {
	case found && !request.wanted:
		return frame{height: request.height, piece: s.seal(request.height)}
	case found:
		piece, _ := s.files.Get(request.height) // one that is damaged is one fewer
		return frame{height: request.height, piece: piece}
	case i > 0:
		return frame{height: heights[i-1]}
	}
	return frame{}
}

// seal reads a piece once, so that asking costs the disk no more than dealing did. It is empty if the piece is damaged.
func (s *shelf) seal(height uint64) []byte {
	h := &s.held[s.place(height)]
	if h.seal == nil {
		piece, _ := s.files.Get(height)
		h.seal = append([]byte{}, sealOf(piece)...)
	}
	return h.seal
}

func (s *shelf) place(height uint64) int {
	return slices.IndexFunc(s.held, func(h stored) bool { return h.height == height })
}

func (s *shelf) put(f frame) error {
	if err := s.files.Put(f.height, f.piece); err != nil {
		return err
	}
	if i := s.place(f.height); i >= 0 {
		s.bytes -= s.held[i].bytes
		s.held = slices.Delete(s.held, i, i+1)
	}
	s.hold(f.height)
	for i := len(s.held) - 1; f.wanted && i > 0 && s.held[i-1].height > f.height; i-- { // as if it had come in its turn
		s.held[i-1], s.held[i] = s.held[i], s.held[i-1]
	}
	for ; s.bytes > s.room && len(s.held) > 1; s.held = s.held[1:] {
		s.bytes -= s.held[0].bytes
		s.files.Discard(s.held[0].height)
	}
	return nil
}

func (s *shelf) hold(height uint64) {
	h := stored{height: height, bytes: max(leastBytes, s.files.Size(height))}
	s.held, s.bytes = append(s.held, h), s.bytes+h.bytes
}
