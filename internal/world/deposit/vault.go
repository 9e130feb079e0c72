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
	"github.com/tidewater-chain/tidewater/internal/format/roster"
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

// Vault is a relay's side. It has an equal shelf for each of its dealers, and a smaller one for each guest. Any other builder can only show it amendments.
type Vault struct {
	grouping
	self    genesis.Node
	heads   chain.Heads
	disk    vfs.FS
	path    string
	space   *space
	life    context.Context
	end     context.CancelFunc
	rated   atomic.Pointer[genesis.Genesis]
	outlook atomic.Pointer[outlook]

	replaced replaced

	mu      sync.Mutex
	shelves map[genesis.Node]*shelf
}

// A shelf serves its dealer's newest stream.
type shelf struct {
	grouping
	dealer                genesis.Node
	heads                 chain.Heads
	vault                 *Vault
	among                 int // it has one of so many equal parts of vaultBytes
	sizedFor              int // relays in the dealer's group
	allowed, partsAllowed *rate.Limiter

	mu     sync.Mutex
	hangUp context.CancelFunc // the newest stream

	serving  chan struct{} // holds a token while a stream has the racks
	rack                   // of pieces
	parts    rack
	start    start
	foreseen *roster.Roster // by that stream, or nil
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
		if err := v.addShelf(dealer, len(dealers)).openRacks(); err != nil {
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
	if s.g == s.vault.rated.Load() && s.sizedFor == count {
		return
	}
	s.g, s.sizedFor = s.vault.rated.Load(), count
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

// shelfOf returns nil for a relay. A new shelf has no racks until its builder is a guest.
func (v *Vault) shelfOf(peer genesis.Node) *shelf {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.shelves[peer] == nil && v.life.Err() == nil && !v.g.IsRelay(peer) {
		v.addShelf(peer, len(v.g.Builders))
	}
	return v.shelves[peer]
}

func (v *Vault) addShelf(dealer genesis.Node, among int) *shelf {
	s := &shelf{dealer: dealer, vault: v, among: among, heads: v.heads, hangUp: func() {}, serving: make(chan struct{}, 1)}
	s.grouping, s.sealOf, s.parts.sealOf = grouping{v.g, s.isSeated}, sealOf, digest
	s.resize()
	s.space, s.parts.space = v.space, v.space
	s.left = func() int { return v.space.share() - s.parts.bytes }
	s.parts.left = func() int { return v.space.share() - max(s.bytes, s.spare) }
	v.shelves[dealer] = s
	return s
}

func (s *shelf) openRacks() error {
	v := s.vault
	name := strconv.Itoa(s.dealer - len(v.g.Relays))
	if err := errors.Join(s.open(v, name), s.parts.open(v, name+"-parts")); err != nil {
		return errors.Join(err, s.close())
	}
	v.space.shelves.Add(1)
	return nil
}

// most bounds a request's piece, and is negative for a request that the shelf does not take.
func (s *shelf) most(part uint16) int64 {
	if part == amendmentPart {
		return int64(chain.LimitsOf(s.g).CertificateBytes())
	}
	if s.files == nil && (!slices.Contains(s.group(s.dealer), s.vault.self) || s.openRacks() != nil) { // a guest's deal fails, and it says so
		return -1
	}
	return maxPiece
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
	for _, r := range []*rack{&s.rack, &s.parts} {
		if r.files != nil {
			err = errors.Join(err, r.files.Close())
		}
		r.count(-r.bytes)
		r.files, r.held = nil, nil
	}
	return err
}

func (s *shelf) serve(stream net.Conn) {
	ctx, cancel := context.WithCancel(s.vault.life)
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
	for s.foreseen = nil; ctx.Err() == nil; {
		request, err := readPart(stream, s.most)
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
		if allowed.WaitN(s.vault.life, leastBytes+len(request.piece)+whole) != nil || err != nil {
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
	case request.part == amendmentPart:
		s.foresee(request)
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
	case request.part == adoptPart:
		return s.answerAdopt(request), allowed
	case request.part > adoptPart:
	case request.part >= stagedPart:
		return s.answerStaged(request), allowed
	default:
		return s.answerPart(request), allowed
	}
	return frame{}, allowed
}
