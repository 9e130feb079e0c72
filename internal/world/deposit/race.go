package deposit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A deal waits for half of its pieces. Where they all share a thin line, the other half would double that wait.
// So once the oldest deal is overdue, the relays that are furthest from having its pieces rest, and the line goes to the others.
//
// Invariant: a relay keeps its place only while it would end sooner than each relay that rests would have. So one that is dead, slow or
// dripping loses its place, and a liar that slows down late can cost a deal little more than the time that all of its pieces would have taken.

const (
	// overdue is how long after its last piece has left a deal is thought to lack a line. No relay rests for a healthy one.
	overdue = time.Second
	// raceStep is how often the places are given out.
	raceStep = 100 * time.Millisecond
	// spareTime after its deal has ended, a piece that has not begun to leave is left to mending.
	spareTime = 3 * patience
)

// A load is what is on its way to one relay.
type load struct {
	written   atomic.Int64 // bytes of pieces, ever
	restUntil atomic.Pointer[time.Time]

	mu      sync.Mutex
	parcels []*parcel // oldest first
}

// A parcel is a piece that a relay has yet to answer.
type parcel struct{ unsent atomic.Int64 }

func (p *parcel) moved(bytes int) { p.unsent.Add(-int64(bytes)) }

func (l *load) rests() bool {
	until := l.restUntil.Load()
	return until != nil && time.Now().Before(*until)
}

func (l *load) add(bytes int) (p *parcel, remove func()) {
	p = new(parcel)
	p.unsent.Store(int64(bytes))
	return p, enlist(&l.mu, &l.parcels, p)
}

// upTo counts the bytes that must leave before a parcel has.
func (l *load) upTo(p *parcel) (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, ahead := range l.parcels[:slices.Index(l.parcels, p)+1] {
		bytes += max(0, ahead.unsent.Load())
	}
	return bytes
}

// enlist appends to a list that is under a lock.
func enlist[T comparable](mu *sync.Mutex, list *[]T, entry T) (remove func()) {
	mu.Lock()
	defer mu.Unlock()
	*list = append(*list, entry)
	return func() {
		mu.Lock()
		defer mu.Unlock()
		*list = slices.DeleteFunc(*list, func(other T) bool { return other == entry })
	}
}

// An outcome says whether a relay has a piece in the end, or else has no room for it; and whether it has the piece only beside that of another cut.
type outcome struct{ has, full, staged bool }

// A race is one try to get a batch's pieces to half of some relays.
type race struct {
	size int // of a piece
	// give brings a relay its piece, by its index among the holders. The context ends only a wait for the stream.
	give func(ctx context.Context, index int, again bool, moved func(bytes int)) outcome

	runners []*runner
	ended   chan *runner
	drop    context.CancelFunc // ends the tries that have yet to send
}

// A runner is one relay's part in a race.
type runner struct {
	*holder
	index  int
	parcel *parcel // nil unless it is running
	tries  int
	result outcome // is the try's to write until that has ended
	idleAt time.Time

	// These count from when its race became the oldest.
	ran  time.Duration
	from int64 // written
}

// run returns once half of the holders have their pieces, or each has had one try. It reports full if that half needs some which have no room.
// A relay that has failed is tried again meanwhile, so that no race waits for a slow relay while others are back. The caller must then call linger.
func (d *Dealer) run(ctx context.Context, r *race, holders []*holder, pace *pace) (full bool, err error) {
	defer enlist(&d.mu, &d.races, r)()
	spare, drop := context.WithCancel(d.life)
	defer func() {
		if err != nil { // a late piece could replace one of the next try, which may have another cut
			drop()
		}
	}()
	r.ended, r.drop = make(chan *runner, len(holders)), drop
	for turn, index := range quickestHalfFirst(holders) {
		pace.await(ctx, turn)
		r.runners = append(r.runners, &runner{holder: holders[index], index: index})
		d.start(spare, r, r.runners[turn])
	}
	steps, left := time.NewTicker(raceStep), time.Now()
	defer steps.Stop()
	kept, refused := 0, 0
	for untried := len(holders); untried > 0 && kept < half(len(holders)); {
		select {
		case n := <-r.ended:
			if n.parcel, n.idleAt = nil, time.Now(); n.tries == 1 {
				untried--
			}
			if n.result.has {
				kept++
			} else if n.result.full {
				refused++
			}
		case <-steps.C:
			d.step(spare, r, time.Since(left) >= overdue)
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	if kept+refused < half(len(holders)) {
		return false, fmt.Errorf("%d of %d relays have kept their pieces", kept, len(holders))
	}
	return kept < half(len(holders)), nil
}

// staged lists those that had staged their pieces when the race ended.
func (r *race) staged() (holders []*holder) {
	for _, n := range r.runners {
		if n.parcel == nil && n.result.staged {
			holders = append(holders, n.holder)
		}
	}
	return holders
}

func (d *Dealer) start(ctx context.Context, r *race, n *runner) {
	p, remove := n.add(r.size)
	n.parcel, n.tries = p, n.tries+1
	again := n.tries > 1
	d.exchanges.Go(func() {
		n.result = r.give(ctx, n.index, again, p.moved)
		remove()
		r.ended <- n
	})
}

func (d *Dealer) step(ctx context.Context, r *race, late bool) {
	d.mu.Lock()
	oldest := d.races[0] == r
	d.mu.Unlock()
	var running []*runner
	places := leaders(len(r.runners))
	for _, n := range r.runners {
		switch {
		case n.parcel != nil:
			running = append(running, n)
		case n.result.has:
			places--
		case oldest && !n.result.full && time.Since(n.idleAt) >= redialPause:
			d.start(ctx, r, n)
		}
	}
	if oldest {
		rank(running, places, late)
	}
}

// rank has all but the first few rest for a while, if the race is late and those have bytes to send.
func rank(running []*runner, places int, late bool) {
	needs, unsent := make(map[*runner]float64, len(running)), make(map[*runner]int64, len(running))
	for _, n := range running {
		if n.ran == 0 {
			n.from = n.written.Load()
		}
		if n.ran == 0 || !n.rests() {
			n.ran += raceStep
		}
		moved := n.written.Load() - n.from + chunkBytes
		unsent[n] = n.upTo(n.parcel)
		needs[n] = n.ran.Seconds() * float64(moved+unsent[n]) / float64(moved) // its whole time, at its rate so far
	}
	slices.SortStableFunc(running, func(a, b *runner) int { return cmp.Compare(needs[a], needs[b]) })
	first := running[:min(places, len(running))]
	late = late && slices.ContainsFunc(first, func(n *runner) bool { return unsent[n] > 0 })
	for place, n := range running {
		if late && place >= places {
			n.restUntil.Store(new(time.Now().Add(2 * raceStep)))
		} else {
			n.restUntil.Store(nil)
		}
	}
}
