package deposit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
)

// redialPause spares a relay that is down a dial for each block.
const redialPause = time.Second

// ErrNoGroup means that no relay is seated.
var ErrNoGroup = errors.New("it has no relays to deal to")

// Dealer is a builder's side. It is safe for concurrent use.
type Dealer struct {
	// Genuine reports whether builders committed a batch at a height. It is set before any call, or else no survey finds a batch that needs its covers.
	Genuine func(height uint64, notice, file []byte) bool
	// Busy, if it is set before any deal, says for how much longer the builder's line has more urgent work.
	Busy func() time.Duration

	grouping
	self     genesis.Node
	host     Host
	relays   []*holder                                                    // by seat, since any may come to be in its group
	newcomer atomic.Pointer[func(relay genesis.Node, height uint64) bool] // see KnowNewcomers
	// overlap says that its relays are in other groups too.
	overlap bool
	// withdrawing lets one batch's pieces be in memory at a time.
	withdrawing chan struct{}
	// unchecked is set by each new stream, since its relay may have been away, or lost its disk; and when
	// one takes pieces again that had refused some, as it does on the same stream while its disk is full; and when a height is passed over.
	unchecked  atomic.Bool
	lookedAt   time.Time // when the last round of mending began
	lookedOver []*holder // the group then

	mu     sync.Mutex
	newest uint64            // that it has dealt
	cuts   [keptCuts]pastCut // by height, in a ring

	life      context.Context
	end       context.CancelFunc
	exchanges sync.WaitGroup
}

// A holder is a relay of the group. Whoever has its turn has its stream.
type holder struct {
	relay    genesis.Node
	turn     chan struct{}
	stream   net.Conn
	failedAt time.Time
	took     atomic.Int64 // how long it has lately taken to keep a piece, as a time.Duration
	missed   atomic.Bool  // it failed to take the last piece
	owed     atomic.Bool  // it has failed to take one since its last round of mending began
}

// NewDealer returns that of the builder that is node self. It deals only to relays that are seated.
func NewDealer(g *genesis.Genesis, self genesis.Node, host Host, seated func(genesis.Node) bool) *Dealer {
	d := &Dealer{grouping: grouping{g, seated}, self: self, host: host, overlap: overlay.GroupsOverlap(g), withdrawing: make(chan struct{}, 1)}
	for relay := range g.Relays {
		d.relays = append(d.relays, &holder{relay: relay, turn: make(chan struct{}, 1)})
	}
	d.life, d.end = context.WithCancel(context.Background())
	return d
}

// Close ends every stream. Other calls must have returned.
func (d *Dealer) Close() {
	d.end()
	d.exchanges.Wait()
	for _, h := range d.relays {
		h.hangUp()
	}
}

func (d *Dealer) holders() (holders []*holder) {
	for _, relay := range d.group(d.self) {
		holders = append(holders, d.relays[relay])
	}
	return holders
}

// Deal sends all the pieces, evenly spread. It returns once half of the group have synced theirs, which is enough to rebuild the batch. The others' are still on their way.
func (d *Dealer) Deal(ctx context.Context, height uint64, notice, file []byte) error {
	return d.among(height, func(holders []*holder) error { return d.deal(ctx, holders, height, notice, file) })
}

// KnowNewcomers takes a test of whether a relay has its seat by the batch of a height, or by a later batch. Until then none has.
func (d *Dealer) KnowNewcomers(test func(relay genesis.Node, height uint64) bool) {
	d.newcomer.Store(&test)
}

// among makes a deal with the whole group, or failing that without its newcomers. A newcomer may be waiting to hear of its seat from a relay,
// and no relay hears of the batch that has seated it until that batch is dealt.
func (d *Dealer) among(height uint64, deal func([]*holder) error) error {
	holders := d.holders()
	if len(holders) == 0 {
		return ErrNoGroup
	}
	newcomer, err := d.newcomer.Load(), deal(holders)
	if err == nil || newcomer == nil {
		return err
	}
	earlier := slices.DeleteFunc(slices.Clone(holders), func(h *holder) bool { return (*newcomer)(h.relay, height) })
	if len(earlier) == 0 || len(earlier) == len(holders) {
		return err
	}
	return deal(earlier)
}

func (d *Dealer) deal(ctx context.Context, holders []*holder, height uint64, notice, file []byte) error {
	pieces, err := d.recut(height, notice, file, len(holders)).pieces()
	if err != nil {
		return err
	}
	d.mu.Lock()
	if height > d.newest+1 {
		defer d.unchecked.Store(true)
	}
	d.newest = max(d.newest, height)
	d.mu.Unlock()
	order, pace := quickestHalfFirst(holders), d.pace(len(pieces), len(pieces[0]))
	inOrder := make([]*holder, len(order))
	for turn, i := range order {
		inOrder[turn] = holders[i]
	}
	inTurn := func(turn int) frame {
		pace.await(ctx, turn)
		return frame{height: height, piece: pieces[order[turn]]}
	}
	kept := 0
	for answer := range d.askAll(ctx, inOrder, inTurn) {
		if answer.height != height {
			continue
		}
		if kept++; kept == half(len(holders)) {
			return nil
		}
	}
	return fmt.Errorf("%d of %d relays have kept their pieces", kept, len(holders))
}

func (d *Dealer) note(h *holder, kept bool) {
	if !kept {
		h.owed.Store(true)
	}
	if h.missed.Swap(!kept) && kept {
		d.unchecked.Store(true)
	}
}

// Withdraw returns what was dealt at a height, by any life or key of this builder's seat, or nils. It may have been replaced
// since, and a relay can make one up. So fits must check each against the chain, and only one that it takes is returned.
func (d *Dealer) Withdraw(ctx context.Context, height uint64, fits func(notice, file []byte) bool) (notice, file []byte) {
	if !d.awaitTurn(ctx) {
		return nil, nil
	}
	defer func() { <-d.withdrawing }()
	pieces := puzzle{}
	for piece := range d.recall(ctx, height) {
		if notice, file = pieces.add(height, piece); notice != nil && fits(notice, file) {
			return notice, file
		}
	}
	return nil, nil
}

// awaitTurn reports whether the caller has filled withdrawing.
func (d *Dealer) awaitTurn(ctx context.Context) bool {
	if ctx.Err() != nil {
		return false
	}
	select {
	case d.withdrawing <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// Below returns a height under one, such that none in between can be withdrawn; or 0.
func (d *Dealer) Below(ctx context.Context, height uint64) uint64 {
	below, _ := d.Survey(ctx, height)
	return below
}

// Survey is Below, and fails if fewer relays have answered than a deal needs. Their silence says nothing of their pieces.
func (d *Dealer) Survey(ctx context.Context, height uint64) (below uint64, err error) {
	holders := d.holders()
	if len(holders) == 0 || height <= 1 {
		return 0, nil
	}
	heights, highest, heard, enough := []uint64(nil), 0, 0, d.leastToRebuild()
	for answer := range d.askAll(ctx, holders, func(int) frame { return frame{height: height - 1} }) {
		if heights = append(heights, min(answer.height, height-1)); answer.came {
			heard++
		}
		if answer.height >= height-1 {
			highest++
		}
		if highest == enough { // the rest can change nothing
			break
		}
	}
	if highest < enough && heard < half(len(holders)) {
		err = fmt.Errorf("%d of %d relays have said which pieces they keep", heard, len(holders))
	}
	if slices.Sort(heights); len(heights) < enough {
		return 0, err
	}
	if below = heights[len(heights)-enough]; len(heights) == len(holders) {
		if covered := d.covered(ctx, heights, below); covered > below {
			return covered, nil
		}
	}
	return below, err
}

// leastToRebuild goes by the group's founding seats, since a batch may have been cut before the others were taken.
func (d *Dealer) leastToRebuild() int {
	founders := 0
	for _, relay := range d.group(d.self) {
		if !d.g.Relays[relay].Vacant() {
			founders++
		}
	}
	return max(1, fewest(founders, d.overlap))
}

// InReach reports whether the relays that are away can't make up any deal of a height. Only the pieces say how many their deal needs, since the group may have changed.
func (d *Dealer) InReach(ctx context.Context, height uint64) bool {
	if !d.awaitTurn(ctx) {
		return false
	}
	defer func() { <-d.withdrawing }()
	holders, pieces, least := d.holders(), puzzle{}, d.leastToRebuild()
	have, away := 0, len(holders)
	for answer := range d.askAll(ctx, holders, func(int) frame { return frame{height: height, wanted: true} }) {
		if answer.came {
			away--
		}
		if answer.height == height {
			have++
			pieces.add(height, answer.piece)
		}
		if have+away < least {
			return true
		}
	}
	return away < least && !pieces.shortBy(away)
}

// askAll yields the relays' answers as they come, and the zero value for each that fails. It ends within exchangeTime.
func (d *Dealer) askAll(ctx context.Context, holders []*holder, request func(i int) frame) iter.Seq[frame] {
	answers := make(chan frame, len(holders))
	for i, h := range holders {
		f := request(i)
		d.exchanges.Go(func() {
			began := time.Now()
			answer := d.convey(h, f)
			if len(f.piece) > 0 && !f.wanted && f.part == 0 {
				h.noteTime(time.Since(began), answer.height == f.height)
				d.note(h, answer.height == f.height)
			}
			answers <- answer
		})
	}
	return func(yield func(frame) bool) {
		for range holders {
			select {
			case answer := <-answers:
				if !yield(answer) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

func (d *Dealer) exchange(h *holder, request frame) frame {
	ctx, cancel := context.WithTimeout(d.life, exchangeTime)
	defer cancel()
	select {
	case h.turn <- struct{}{}:
		defer func() { <-h.turn }()
	case <-ctx.Done():
		return frame{}
	}
	if h.stream != nil { // it may be of the relay's last life
		if answer, err := h.ask(ctx, request); err == nil {
			return answer
		}
	}
	if time.Since(h.failedAt) < redialPause {
		return frame{}
	}
	var err error
	if h.stream, err = d.host.Open(ctx, h.relay, Service); err == nil {
		if answer, err := h.ask(ctx, request); err == nil {
			d.unchecked.Store(true)
			return answer
		}
	}
	h.stream, h.failedAt = nil, time.Now()
	return frame{}
}

// ask hangs up if it fails.
func (h *holder) ask(ctx context.Context, request frame) (answer frame, err error) {
	stream := h.stream
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	most := int64(sealBytes)
	if request.wanted && len(request.piece) == 0 {
		most = maxPiece
	}
	if err = request.write(stream); err == nil {
		answer, err = readFrame(stream, most)
	}
	if err != nil {
		h.hangUp()
	}
	return answer, err
}

func (h *holder) hangUp() {
	if h.stream != nil {
		_ = h.stream.Close()
		h.stream = nil
	}
}
