package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// floodStrikes bad proofs within a window make a flood. Checking that many
	// costs 2% of a core at the rated profile, which needs no defence.
	floodStrikes = 20
	floodWindow  = time.Second
	// laneWaiters bounds the submissions, each holding 128 KiB, that wait for the lane.
	laneWaiters = 128
	// laneWait leaves half of the 2 s in which a submission must be answered.
	laneWait = time.Second
	// trustRatio is how many accepted items a connection needs for each bad proof
	// to stay trusted. Buying one check then costs an attacker 1.3 MB of upload.
	trustRatio = 10
)

// A record is how one connection's submissions have turned out.
type record struct {
	source    source
	good, bad int
	// turnedAway counts the times that it got no turn. Most of a flood is never
	// checked, and would otherwise keep a clean record.
	turnedAway int
}

func (r *record) failures() int { return r.bad + r.turnedAway }

func (r *record) trusted() bool { return r.good > 0 && r.good >= trustRatio*r.bad }

// A screen keeps bad proofs from crowding out good ones. Only a check tells them
// apart, so it goes by who is asking.
//
// Normally it lets everything through. During a flood, connections with a good
// record still pass, and all others share one lane, in which sources and
// connections with fewer failures go first. The lane rests after a bad proof
// for as long as that took, so a flood gets at most half of one core.
type screen struct {
	mu sync.Mutex
	// This window's bad proofs and the last one's. A source costs a check to
	// enter, so the lane's pace bounds the maps.
	strikes   [2]tally
	windowEnd time.Time
	busy      bool
	waiters   []*waiter // in order of arrival
}

type tally struct {
	total    int
	bySource map[source]int
}

type waiter struct {
	record *record
	turn   chan bool // true: the lane is yours; false: you were pushed out
}

// An outcome is what a submission says about its sender.
type outcome int

const (
	undecided outcome = iota // refused or failed for a reason that isn't the proof
	goodProof
	badProof
)

// pass runs check when it is rec's turn, or reports false if that didn't come.
func (s *screen) pass(ctx context.Context, rec *record, check func() outcome) bool {
	w := s.join(rec)
	if w != nil && !s.await(ctx, w) {
		rec.turnedAway++ // it is no waiter now, so nobody else reads the record
		return false
	}
	start := time.Now()
	result := check()
	s.note(rec, result)
	switch {
	case w != nil && result == badProof:
		time.AfterFunc(time.Since(start), s.release)
	case w != nil:
		s.release()
	}
	return true
}

// join returns nil if rec needn't use the lane.
func (s *screen) join(rec *record) *waiter {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.roll()
	if rec.trusted() || s.strikes[0].total+s.strikes[1].total < floodStrikes {
		return nil
	}
	w := &waiter{record: rec, turn: make(chan bool, 1)}
	if !s.busy {
		s.busy = true
		w.turn <- true
		return w
	}
	s.waiters = append(s.waiters, w)
	if len(s.waiters) > laneWaiters {
		s.dismiss(slices.MaxFunc(s.waiters, s.compare), false)
	}
	return w
}

func (s *screen) await(ctx context.Context, w *waiter) bool {
	ctx, cancel := context.WithTimeout(ctx, laneWait)
	defer cancel()
	stop := context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dismiss(w, false)
	})
	defer stop()
	return <-w.turn
}

// dismiss answers a waiter, unless it has had its answer.
func (s *screen) dismiss(w *waiter, turn bool) {
	if i := slices.Index(s.waiters, w); i >= 0 {
		s.waiters = slices.Delete(s.waiters, i, i+1)
		w.turn <- turn
	}
}

func (s *screen) release() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.busy = len(s.waiters) > 0
	if s.busy {
		s.dismiss(slices.MinFunc(s.waiters, s.compare), true)
	}
}

func (s *screen) compare(a, b *waiter) int {
	strikes := func(w *waiter) int {
		return s.strikes[0].bySource[w.record.source] + s.strikes[1].bySource[w.record.source]
	}
	return cmp.Or(cmp.Compare(strikes(a), strikes(b)), cmp.Compare(a.record.failures(), b.record.failures()))
}

func (s *screen) note(rec *record, result outcome) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch result {
	case goodProof:
		rec.good++
	case badProof:
		rec.bad++
		s.roll()
		s.strikes[0].total++
		s.strikes[0].bySource[rec.source]++
	}
}

// roll starts a new window if this one is over.
func (s *screen) roll() {
	now := time.Now()
	if now.Before(s.windowEnd) {
		return
	}
	s.strikes[1] = s.strikes[0]
	if now.Sub(s.windowEnd) > floodWindow {
		s.strikes[1] = tally{}
	}
	s.strikes[0] = tally{bySource: make(map[source]int)}
	s.windowEnd = now.Add(floodWindow)
}
