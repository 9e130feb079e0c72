package sim

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// never is the due time of an actor that has nothing to do.
const never = time.Duration(math.MaxInt64)

// minParallel is the fewest busy actors for which a window is worth the cost
// of waking other threads.
const minParallel = 8

// An engine runs actors in virtual time.
//
// Actors share nothing that changes, and reach each other only by posting an
// event at least lookahead into the future. So nothing done inside a window of
// that width can affect another actor before the window ends, and all actors
// may run through it at once. Each takes its events in the order of (time,
// poster, poster's count), which no thread schedule can change: a run is the
// same on any number of threads.
type engine struct {
	lookahead time.Duration
	threads   int
	now       time.Duration // everything before it has happened
	actors    []*actor
	busy      []*actor // scratch: the actors with events in this window
}

// An actor is a timeline of events that run one at a time.
type actor struct {
	engine  *engine
	id      int
	now     time.Duration
	posted  uint64
	agenda  agenda
	running bool

	due   atomic.Int64 // the time of its earliest event, unless it is running
	mu    sync.Mutex
	inbox []event // from other actors, not yet in agenda
}

type event struct {
	at    time.Duration
	order uint64 // the poster's index, then its count of posts
	run   func()
}

func newEngine(actors, threads int, lookahead time.Duration) *engine {
	e := &engine{lookahead: lookahead, threads: threads}
	for range actors {
		e.newActor()
	}
	return e
}

func (e *engine) newActor() *actor {
	a := &actor{engine: e, id: len(e.actors), now: e.now}
	a.due.Store(int64(never))
	e.actors = append(e.actors, a)
	return a
}

// runUntil runs every event before end. When it returns no actor is running,
// and the caller may touch any of them.
func (e *engine) runUntil(end time.Duration) {
	for {
		start := e.earliest()
		if start >= end {
			break
		}
		e.runWindow(min(start+e.lookahead, end))
	}
	e.now = end
	for _, a := range e.actors {
		a.now = end
	}
}

func (e *engine) earliest() time.Duration {
	first := int64(never)
	for _, a := range e.actors {
		first = min(first, a.due.Load())
	}
	return time.Duration(first)
}

func (e *engine) runWindow(end time.Duration) {
	e.busy = e.busy[:0]
	// Backwards, because builders come last and take longest.
	for _, a := range slices.Backward(e.actors) {
		if a.due.Load() < int64(end) {
			e.busy = append(e.busy, a)
		}
	}
	if e.threads == 1 || len(e.busy) < minParallel {
		for _, a := range e.busy {
			a.runUntil(end)
		}
		return
	}
	var taken atomic.Int64
	var wg sync.WaitGroup
	for range min(e.threads, len(e.busy)/2) {
		wg.Go(func() {
			for i := taken.Add(1); i <= int64(len(e.busy)); i = taken.Add(1) {
				e.busy[i-1].runUntil(end)
			}
		})
	}
	wg.Wait()
}

func (a *actor) runUntil(end time.Duration) {
	a.takeInbox()
	for a.running = true; len(a.agenda) > 0 && a.agenda[0].at < end; {
		ev := a.agenda.pop()
		a.now = ev.at
		ev.run()
	}
	a.running = false
	a.takeInbox()
}

func (a *actor) takeInbox() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, ev := range a.inbox {
		a.agenda.push(ev)
	}
	clear(a.inbox)
	a.inbox = a.inbox[:0]
	due := never
	if len(a.agenda) > 0 {
		due = a.agenda[0].at
	}
	a.due.Store(int64(due))
}

// after has the actor itself run f, d from now.
func (a *actor) after(d time.Duration, f func()) {
	a.post(a, d, f)
}

// post has the actor to run f, d from now. To another actor it takes at least
// the engine's lookahead.
func (a *actor) post(to *actor, d time.Duration, f func()) {
	if to != a {
		d = max(d, a.engine.lookahead)
	}
	a.posted++
	ev := event{at: a.now + max(d, 0), order: uint64(a.id)<<40 | a.posted, run: f}
	if to == a && a.running {
		a.agenda.push(ev)
		return
	}
	to.mu.Lock()
	defer to.mu.Unlock()
	to.inbox = append(to.inbox, ev)
	to.due.Store(min(to.due.Load(), int64(ev.at)))
}

// An agenda is a binary min-heap of events. container/heap would box each one,
// and a full-size run has tens of millions.
type agenda []event

func (e *event) before(o *event) bool {
	return e.at < o.at || e.at == o.at && e.order < o.order
}

func (h *agenda) push(ev event) {
	*h = append(*h, ev)
	s := *h
	for i := len(s) - 1; i > 0 && s[i].before(&s[(i-1)/2]); i = (i - 1) / 2 {
		s[i], s[(i-1)/2] = s[(i-1)/2], s[i]
	}
}

func (h *agenda) pop() event {
	s := *h
	first, last := s[0], len(s)-1
	s[0], s[last] = s[last], event{}
	s = s[:last]
	*h = s
	for i, child := 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && s[child+1].before(&s[child]) {
			child++
		}
		if !s[child].before(&s[i]) {
			break
		}
		s[i], s[child] = s[child], s[i]
	}
	return first
}
