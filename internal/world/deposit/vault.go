package deposit

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// The room and the rate grow with a higher rating: see chain.ForRating.
const (
	// vaultBytes of pieces stay however old they are.
	vaultBytes = 64 << 20
	// leastBytes is what a file, or an answer, is taken to cost however small it is.
	leastBytes = 16 << 10
	// vaultBytesPerS is the most that a builder can cost a relay, once it has had a vault's worth, or a backlog's.
	vaultBytesPerS = 2 << 20
)

// keptFor is the eight minutes that are promised, and a quarter more. That is for a load of 125%, and for builders
// whose first tries at rebuilding a batch fail while they deal new ones.
const keptFor = 10 * time.Minute

// Vault is a relay's side. It has an equal shelf for each of its dealers, and a smaller one for each guest. It serves nobody else.
type Vault struct {
	grouping
	self  genesis.Node
	heads chain.Heads
	disk  vfs.FS
	path  string
	space *space
	life  context.Context
	end   context.CancelFunc
	rated atomic.Pointer[genesis.Genesis]

	replaced replaced

	mu      sync.Mutex
	shelves map[genesis.Node]*shelf
}

// A shelf serves its dealer's newest stream.
type shelf struct {
	grouping
	dealer                genesis.Node
	heads                 chain.Heads
	rated                 *atomic.Pointer[genesis.Genesis]
	among                 int // it has one of so many equal parts of vaultBytes
	sizedFor              int // relays in the dealer's group
	allowed, partsAllowed *rate.Limiter
	life                  context.Context

	mu     sync.Mutex
	hangUp context.CancelFunc // the newest stream

	serving chan struct{} // holds a token while a stream has the racks
	rack                  // of pieces
	parts   rack
	start   start
}

// A rack drops first what came first. So no heights that a former holder of the dealer's seat made up can keep out its successor's.
//
// Invariant: it never has more than its room, nor more than spare unless the disk has that left. Within that, it keeps each piece until its clock has run for keptFor, and older ones while they fit in spare.
type rack struct {
	name        string // of its folder
	files       *store.Batches
	sealOf      func(piece []byte) []byte
	replaced    *replaced
	room, spare int
	space       *space
	left        func() int // of its shelf's share of that
	clock       clock
	held        []stored // oldest first; a start goes by their heights
	bytes       int      // of those
}

type stored struct {
	height uint64
	bytes  int
	came   time.Duration // by the rack's clock
	seal   []byte        // empty until it has been read
	look   store.Look    // of the file then
}

// A clock runs only while pieces come, and begins again in each life. So neither a halt nor a restart makes a piece old.
type clock struct {
	step, now time.Duration // a piece moves it on by a step at most
	last      time.Time
}

func (c *clock) advance() {
	c.now, c.last = c.now+min(c.step, time.Since(c.last)), time.Now()
}

// OpenVault serves a folder, for the relay that is node self, until it is closed.
func OpenVault(g *genesis.Genesis, self genesis.Node, host Host, seated func(genesis.Node) bool, heads chain.Heads, disk vfs.FS, path string, log *slog.Logger) (*Vault, error) {
	v := &Vault{grouping: grouping{g, seated}, self: self, heads: heads, disk: disk, path: path, shelves: map[genesis.Node]*shelf{}}
	v.space = &space{disk: disk, path: path, log: log, warning: rate.Sometimes{Interval: keptFor}}
	v.life, v.end = context.WithCancel(context.Background())
	v.replaced.disk, v.replaced.path = disk, disk.PathJoin(path, replacedFolder)
	v.Rate(g)
	dealers := overlay.Dealers(g, self)
	for _, dealer := range dealers {
		if err := v.open(dealer, len(dealers)); err != nil {
			return nil, errors.Join(err, v.Close())
		}
	}
	host.Handle(Service, func(peer genesis.Node, stream net.Conn) {
		defer stream.Close()
		if s := v.shelfOf(peer); s != nil {
			s.serve(stream)
		}
	})
	return v, nil
}

// Dealers lists the builders that deal to this relay. It is safe for concurrent use.
func (v *Vault) Dealers() (dealers []genesis.Node) {
	own, relays := overlay.Dealers(v.g, v.self), len(v.g.Relays)
	for index := range v.g.Builders {
		mayBeGuest := index >= relays || !v.seated(index)
		if builder := relays + index; (mayBeGuest || slices.Contains(own, builder)) && slices.Contains(v.group(builder), v.self) {
			dealers = append(dealers, builder)
		}
	}
	return dealers
}

// Rate sizes the vault for a rating.
func (v *Vault) Rate(g *genesis.Genesis) { v.rated.Store(g) }

// resize follows the rating and the group. The room never shrinks, since the pieces in it were cut for the group of their time.
func (s *shelf) resize() {
	count := max(1, len(s.group(s.dealer)))
	if s.g == s.rated.Load() && s.sizedFor == count {
		return
	}
	s.g, s.sizedFor = s.rated.Load(), count
	s.spare = chain.ForRating(s.g, vaultBytes) / s.among
	s.room = max(s.room, s.spare, ratedRoom(s.g, count))
	s.clock.step, s.parts.clock.step = s.g.BlockInterval(), s.g.BlockInterval()
	if burst := max(vaultBytes, backlogRoom(s.g, count)); s.allowed == nil || burst > s.allowed.Burst() {
		s.allowed, s.partsAllowed = rate.NewLimiter(vaultBytesPerS, burst), rate.NewLimiter(vaultBytesPerS, burst)
	}
	s.allowed.SetLimit(rate.Limit(max(chain.ForRating(s.g, vaultBytesPerS), 2*ratedRoom(s.g, count)/int(keptFor/time.Second)))) // a backlog drains as fast as it grew
}

// backlogRoom holds a dealer's pieces of all the items that can be alive at once, at 125% of the rating. A relay takes so much with no pause, or else its own limit would hold up a backlog.
func backlogRoom(g *genesis.Genesis, count int) int {
	return ShareBytes(chain.RatedBytes(g, item.MaxLifetime*5/4), count, overlay.GroupsOverlap(g))
}

// ratedRoom holds a dealer's pieces of keptFor, at the rating and in a group of some size, if every block is as early as it may be.
func ratedRoom(g *genesis.Genesis, count int) int {
	gap := g.BlockInterval() - chain.Leeway(g)
	piece := pieceBytes(ShareBytes(chain.RatedBytes(g, gap), count, overlay.GroupsOverlap(g)), count)
	return (piece + leastBytes) * int(1+keptFor/gap)
}

// shelfOf returns nil for a stranger, and for a guest whose shelf can't be opened yet.
func (v *Vault) shelfOf(peer genesis.Node) *shelf {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.shelves[peer] == nil && v.life.Err() == nil && !v.g.IsRelay(peer) && slices.Contains(v.group(peer), v.self) {
		_ = v.open(peer, len(v.g.Builders)) // the guest's deal fails, and it says so
	}
	return v.shelves[peer]
}

func (v *Vault) open(dealer genesis.Node, among int) error {
	s := &shelf{grouping: v.grouping, dealer: dealer, rated: &v.rated, among: among, heads: v.heads, life: v.life, hangUp: func() {}, serving: make(chan struct{}, 1)}
	s.sealOf, s.parts.sealOf = sealOf, digest
	s.resize()
	s.space, s.parts.space = v.space, v.space
	s.left = func() int { return v.space.share() - s.parts.bytes }
	s.parts.left = func() int { return v.space.share() - max(s.bytes, s.spare) }
	name := strconv.Itoa(dealer - len(v.g.Relays))
	if err := errors.Join(s.open(v, name), s.parts.open(v, name+"-parts")); err != nil {
		return errors.Join(err, s.close())
	}
	v.shelves[dealer] = s
	v.space.shelves.Add(1)
	return nil
}

func (r *rack) open(v *Vault, name string) (err error) {
	r.name, r.replaced = name, &v.replaced
	if r.files, err = store.OpenBatches(v.disk, v.disk.PathJoin(v.path, name)); err != nil {
		return err
	}
	for _, height := range r.files.Heights() {
		r.hold(height)
	}
	return nil
}

// Close waits for the writes that are under way.
func (v *Vault) Close() (err error) {
	v.end()
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, s := range v.shelves {
		s.serving <- struct{}{}
		err = errors.Join(err, s.close())
	}
	return err
}

func (s *shelf) close() (err error) {
	for _, files := range []*store.Batches{s.files, s.parts.files} {
		if files != nil {
			err = errors.Join(err, files.Close())
		}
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
		s.resize()
		answer, allowed := s.take(request)
		whole := len(answer.piece)
		if request.wanted {
			answer.piece = answer.piece[min(request.from, whole):]
		}
		if err == nil {
			err = answer.write(stream)
		}
		// It is charged though it failed, and waits though it has been replaced, so that a new stream gains nothing.
		if allowed.WaitN(s.life, leastBytes+len(request.piece)+whole) != nil || err != nil {
			return
		}
	}
}

// take returns the answer to a request, and the limit that it is charged to.
func (s *shelf) take(request frame) (frame, *rate.Limiter) {
	allowed := s.partsAllowed
	if request.part == 0 || request.part == headsPart {
		allowed = s.allowed
	}
	switch {
	case !s.start.complete(&request):
	case !request.came:
		s.start.keep(request.piece)
	case request.part == 0:
		return s.answer(request), allowed
	case request.part == headsPart:
		return answerWithHeads(s.heads, request), allowed
	case request.part == startPart:
		return s.start.answer(), allowed
	case request.part >= firstCover:
		return s.answerCover(request), allowed
	default:
		return s.answerPart(request), allowed
	}
	return frame{}, allowed
}

func (r *rack) answer(request frame) frame {
	if len(request.piece) > 0 {
		if err := r.put(request); err != nil || !r.files.Has(request.height) {
			return frame{wanted: err == nil}
		}
		return frame{height: request.height}
	}
	heights := r.files.Heights()
	switch i, found := slices.BinarySearch(heights, request.height); {
	case found && !request.wanted:
		return frame{height: request.height, piece: r.seal(request.height)}
	case found:
		piece, _ := r.files.Get(request.height) // one that is damaged is one fewer
		return frame{height: request.height, piece: piece}
	case i > 0:
		return frame{height: heights[i-1]}
	}
	return frame{}
}

// seal reads a piece only if its file has changed, so that asking costs the disk no more than dealing did. It is empty if the piece is damaged.
func (r *rack) seal(height uint64) []byte {
	h := &r.held[r.place(height)]
	if look, _ := r.files.Look(height); len(h.seal) == 0 || look != h.look {
		piece, _ := r.files.Get(height)
		h.seal, h.look = r.sealOf(piece), look
	}
	return h.seal
}

func (r *rack) place(height uint64) int {
	return slices.IndexFunc(r.held, func(h stored) bool { return h.height == height })
}

func (r *rack) put(f frame) error {
	room := min(r.room, max(r.spare, r.left()))
	r.trim(room) // or else a full disk would stay so
	if err := r.replaced.keep(r, f.height); err != nil {
		return err
	}
	if err := r.files.Put(f.height, f.piece); err != nil {
		return err
	}
	if i := r.place(f.height); i >= 0 {
		r.count(-r.held[i].bytes)
		r.held = slices.Delete(r.held, i, i+1)
	}
	if !f.wanted {
		r.clock.advance()
	}
	r.hold(f.height)
	for i := len(r.held) - 1; f.wanted && i > 0 && r.held[i-1].height > f.height; i-- { // as if it had come in its turn
		r.held[i-1], r.held[i] = r.held[i], r.held[i-1]
	}
	r.trim(room)
	return nil
}

func (r *rack) trim(room int) {
	for ; len(r.held) > 1; r.held = r.held[1:] {
		young := r.clock.now-r.held[0].came <= keptFor
		if r.bytes <= room && (young || r.bytes <= r.spare) {
			return
		} else if young && r.bytes <= r.room {
			r.space.warn()
		}
		r.count(-r.held[0].bytes)
		r.files.Discard(r.held[0].height)
	}
}

func (r *rack) count(bytes int) {
	r.bytes += bytes
	r.space.bytes.Add(int64(bytes))
}

func (r *rack) hold(height uint64) {
	h := stored{height: height, came: r.clock.now, bytes: max(leastBytes, r.files.Size(height))}
	r.held = append(r.held, h)
	r.count(h.bytes)
}
