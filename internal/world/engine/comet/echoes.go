package comet

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// pingPause is the time between two measures of a stream's round trip.
	pingPause  = time.Second
	unmeasured = time.Duration(math.MaxInt64)
)

// echoes measures a stream's round trip. A builder that lies about it gets only to be asked first, and to bear stripes.
type echoes struct {
	began time.Time

	mu    sync.Mutex
	trip  time.Duration
	heard time.Time // zero until the first
}

func (e *echoes) ping() []byte { return stampNote(pingNote, int64(time.Since(e.began))) }

func stampNote(kind byte, stamp int64) []byte {
	w := newNote(kind)
	w.Int(stamp)
	return w.Buffer()
}

func (e *echoes) hear(stamp int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.trip, e.heard = max(0, time.Since(e.began)-time.Duration(stamp)), time.Now()
}

// roundTrip grows while an echo is overdue.
func (e *echoes) roundTrip() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.heard.IsZero() {
		return unmeasured
	}
	return max(e.trip, time.Since(e.heard)-pingPause)
}

// silent reports whether no ping has been answered yet, or a whole one has gone unanswered.
func (e *echoes) silent() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return time.Since(e.heard) > 2*pingPause
}

func nearestFirst(peers []*peer) []*peer {
	trips := map[*peer]time.Duration{}
	for _, p := range peers {
		trips[p] = p.echoes.roundTrip()
	}
	return slices.SortedFunc(slices.Values(peers), func(a, b *peer) int { return cmp.Or(cmp.Compare(trips[a], trips[b]), a.builder-b.builder) })
}

// quorumTrip is the round trip within which two thirds of the peers answer, of those that do.
func (s *switchboard) quorumTrip() time.Duration {
	var trips []time.Duration
	for _, p := range s.all() {
		if !p.echoes.silent() {
			trips = append(trips, p.echoes.roundTrip())
		}
	}
	if len(trips) == 0 {
		return unmeasured
	}
	slices.Sort(trips)
	return trips[(2*len(trips)-1)/3]
}
