// Package edge bounds what strangers can hold or wait for at a node's ports. It is
// [fair.Queue] with a lock, so that queue's invariant is the one rule at every edge.
package edge

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core/fair"
)

// SourceOf returns the source of a remote address. Those that are not TCP's are all one.
func SourceOf(remote net.Addr) fair.Source {
	tcp, ok := remote.(*net.TCPAddr)
	if !ok {
		return fair.Source{}
	}
	return fair.SourceOf(tcp.AddrPort().Addr().Unmap().AsSlice())
}

// NamesNoSite reports whether a request's Host is an address, or localhost. A web page whose name has been
// pointed at this machine passes for the same origin, and so may send no Origin, but it can't hide that name.
func NamesNoSite(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	return name == "localhost" || net.ParseIP(name) != nil
}

// A Pool bounds something that a client can sit on: a connection, a buffer, a stream.
type Pool struct {
	mu    sync.Mutex
	slots *fair.Queue[*Slot]

	// Thousands of streams progress at once, and every request needs the lock. So a touch only joins this list, which the next push applies.
	touched atomic.Pointer[Slot]
	touches atomic.Uint64
}

// A Slot is one client's place in a Pool.
type Slot struct {
	pool  *Pool
	size  int
	evict func()
	entry *fair.Entry[*Slot]

	touch atomic.Uint64 // the number of its latest, while it is among the touched; or else 0
	next  *Slot         // among those
}

// NewPool returns a pool whose slots' sizes add up to limit at most.
func NewPool(limit int) *Pool { return &Pool{slots: fair.NewQueue[*Slot](limit)} }

// Size returns the total of the slots' sizes.
func (p *Pool) Size() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.slots.Size()
}

// Enter gives a client a slot. If it later loses that, evict is called once, and
// never after Leave has returned. evict must neither block nor use the pool.
func (p *Pool) Enter(from fair.Source, size int, evict func()) *Slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &Slot{pool: p, size: size, evict: evict}
	s.push(from)
	return s
}

func (s *Slot) push(from fair.Source) {
	s.pool.applyTouches()
	var evicted []*Slot
	s.entry, evicted = s.pool.slots.Push(from, s.size, s)
	for _, loser := range evicted {
		loser.evict()
	}
}

// Move counts the slot against another source from now on, unless it is lost already.
func (s *Slot) Move(to fair.Source) {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	if s.entry.Remove() {
		s.push(to)
	}
}

// Touch records progress, which puts the slot last in its host's line for eviction.
func (s *Slot) Touch() {
	if s.touch.Swap(s.pool.touches.Add(1)) != 0 {
		return
	}
	for s.next = s.pool.touched.Load(); !s.pool.touched.CompareAndSwap(s.next, s); {
		s.next = s.pool.touched.Load()
	}
}

// applyTouches leaves the slots in the order of their latest touches. The caller holds the lock.
func (p *Pool) applyTouches() {
	type touch struct {
		number uint64
		slot   *Slot
	}
	var touches []touch
	for s := p.touched.Swap(nil); s != nil; {
		next := s.next
		s.next = nil // before the next touch may set it
		touches, s = append(touches, touch{s.touch.Swap(0), s}), next
	}
	slices.SortFunc(touches, func(a, b touch) int { return cmp.Compare(a.number, b.number) })
	for _, t := range touches {
		t.slot.entry.Touch()
	}
}

// Leave gives the slot up, and reports whether the client still had it.
func (s *Slot) Leave() bool {
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	return s.entry.Remove()
}

// ErrCrowded means that a client lost its place in line to others.
var ErrCrowded = errors.New("too many are waiting")

// Turns is a semaphore whose waiters are served in turn by source.
type Turns struct {
	mu      sync.Mutex
	free    int // 0 while anybody waits
	waiting *fair.Queue[chan error]
}

// NewTurns returns a semaphore of n, for which so many may wait.
func NewTurns(n, waiters int) *Turns {
	return &Turns{free: n, waiting: fair.NewQueue[chan error](waiters)}
}

// Take waits for a turn. If it returns nil, the caller must call Release.
func (t *Turns) Take(ctx context.Context, from fair.Source) error {
	turn := make(chan error, 1)
	entry := t.join(from, turn)
	defer context.AfterFunc(ctx, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if entry.Remove() {
			turn <- ctx.Err()
		}
	})()
	return <-turn
}

// TakeFor waits for a turn that ends by itself after d. So n turns are a rate of n in any d.
func (t *Turns) TakeFor(ctx context.Context, from fair.Source, d time.Duration) error {
	err := t.Take(ctx, from)
	if err == nil {
		time.AfterFunc(d, t.Release)
	}
	return err
}

func (t *Turns) join(from fair.Source, turn chan error) *fair.Entry[chan error] {
	t.mu.Lock()
	defer t.mu.Unlock()
	entry, evicted := t.waiting.Push(from, 1, turn)
	for _, loser := range evicted {
		loser <- ErrCrowded
	}
	t.serve()
	return entry
}

// Release ends a turn.
func (t *Turns) Release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free++
	t.serve()
}

func (t *Turns) serve() {
	for ; t.free > 0 && t.waiting.Size() > 0; t.free-- {
		turn, _ := t.waiting.Pop()
		turn <- nil
	}
}
