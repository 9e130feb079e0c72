package deposit

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// ErrNoGroup means that no relay is seated.
var ErrNoGroup = errors.New("it has no relays to deal to")

// Dealer is a builder's side. It is safe for concurrent use.
type Dealer struct {
	// Genuine reports whether builders committed a batch at a height. It is set before any call, or else no survey finds a batch that needs its covers.
	Genuine func(height uint64, notice, file []byte) bool
	// Busy, if it is set before any deal, says for how much longer the builder's line has more urgent work.
	Busy func() time.Duration

	grouping
	self       genesis.Node
	host       Host
	relays     []*holder                                                    // by seat, since any may come to be in its group
	newcomer   atomic.Pointer[func(relay genesis.Node, height uint64) bool] // see KnowNewcomers
	amendments atomic.Pointer[func() []*roster.Amendment]                   // see KnowAmendments
	// overlap says that its relays are in other groups too.
	overlap bool
	// withdrawing lets one batch's pieces be in memory at a time.
	withdrawing chan struct{}
	cutOff      atomic.Pointer[withdrawal] // see setAside
	// unchecked is set by each new stream, since its relay may have been away, or lost its disk; and when
	// one takes pieces again that had refused some, as it does on the same stream while its disk is full.
	unchecked  atomic.Bool
	lookedAt   time.Time // when the last round of mending began
	lookedOver []*holder // the group then

	mu        sync.Mutex
	newest    uint64            // that it has dealt
	passed    int               // heights below that which it has not dealt, since the last round of mending began
	races     []*race           // oldest first
	lingering []*lingerer       // likewise
	cuts      [keptCuts]pastCut // by height, in a ring

	life      context.Context
	end       context.CancelFunc
	exchanges sync.WaitGroup
}

// NewDealer returns that of the builder that is node self. It deals only to relays that are seated.
func NewDealer(g *genesis.Genesis, self genesis.Node, host Host, seated func(genesis.Node) bool) *Dealer {
	d := &Dealer{grouping: grouping{g, seated}, self: self, host: host, overlap: overlay.GroupsOverlap(g), withdrawing: make(chan struct{}, 1)}
	for relay := range g.Relays {
		d.relays = append(d.relays, &holder{relay: relay, turn: make(chan struct{}, 1), fetching: make(chan struct{}, 1)})
	}
	d.life, d.end = context.WithCancel(context.Background())
	return d
}

// Close ends every stream. Other calls must have returned.
func (d *Dealer) Close() {
	d.end()
	d.exchanges.Wait()
	for _, h := range d.relays {
		if h.stream != nil {
			_ = h.stream.Close()
		}
	}
}

func (d *Dealer) holders() (holders []*holder) {
	for _, relay := range d.group(d.self) {
		holders = append(holders, d.relays[relay])
	}
	return holders
}

// Deal sends all the pieces, evenly spread. It returns once half of the group have synced theirs, which is enough to rebuild the batch. The others' are still on their way.
// It takes as long as the pieces do, and sends no relay what that has from an earlier try. Several heights may be dealt at once.
func (d *Dealer) Deal(ctx context.Context, height uint64, notice, file []byte) error {
	return d.among(height, func(holders []*holder) error { return d.deal(ctx, holders, height, notice, file) })
}

// KnowNewcomers takes a test of whether a relay may be unable to hear of its seat until the batch of a height is dealt. Until then none is.
func (d *Dealer) KnowNewcomers(test func(relay genesis.Node, height uint64) bool) {
	d.newcomer.Store(&test)
}

// among makes a deal with the whole group, or failing that without its newcomers. A newcomer may be waiting to hear of its seat from a relay,
// and no relay hears of the batch that has seated it until that batch is dealt, with a recent one: builders show no old notice.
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
	batch := d.recut(height, notice, file, len(holders))
	if !batch.known {
		d.noteHeight(height)
		if _, err := batch.pieces(); err != nil {
			return err
		}
	}
	give := func(ctx context.Context, index int, again bool, moved func(int)) outcome {
		h, began := holders[index], time.Now()
		kept := d.give(ctx, h, batch, index, offer{ask: again || batch.known, moved: moved})
		h.noteTime(time.Since(began), kept.has)
		d.note(h, kept.has)
		return kept
	}
	r := &race{size: batch.size, give: give}
	defer d.linger(r, batch)
	_, err := d.run(ctx, r, holders, d.pace(len(holders), batch.size))
	return err
}

// noteHeight counts the heights that are passed over. Deals that run at once may begin in any order.
func (d *Dealer) noteHeight(height uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if height > d.newest {
		d.passed, d.newest = d.passed+int(height-d.newest-1), height
	} else {
		d.passed = max(0, d.passed-1)
	}
}

func (d *Dealer) note(h *holder, kept bool) {
	if h.missed.Swap(!kept) && kept {
		d.unchecked.Store(true)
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
	for answer := range d.askAll(ctx, holders, frame{height: height - 1}) {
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

// askAll yields the relays' answers to a small question as they come. It yields the zero value for each that fails, or has not come within patience.
func (d *Dealer) askAll(ctx context.Context, holders []*holder, request frame) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		asking, stop := context.WithCancel(d.life)
		time.AfterFunc(patience, stop)
		answers := make(chan frame, len(holders))
		for _, h := range holders {
			d.exchanges.Go(func() { answers <- d.exchange(asking, h, request) })
		}
		for range holders {
			var answer frame
			select {
			case answer = <-answers:
			case <-asking.Done():
				if len(answers) > 0 {
					answer = <-answers
				}
			case <-ctx.Done():
				return
			}
			if !answer.came {
				answer = frame{}
			}
			if !yield(answer) {
				return
			}
		}
	}
}
