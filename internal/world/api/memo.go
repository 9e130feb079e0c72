package api

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A memo keeps what has been worked out from batches, by their heights, within some bytes. It always has room for one.
// Those who want the same height at once wait for one of them to make it.
type memo[V any] struct {
	limit    int
	lifetime time.Duration // or 0 to keep each for as long as there is room

	mu      sync.Mutex
	bytes   int
	entries *simplelru.LRU[uint64, *memoEntry[V]]
}

type memoEntry[V any] struct {
	made  sync.Once
	value V
	err   error
	bytes int // under the memo's lock
}

func newMemo[V any](limit int, lifetime time.Duration) *memo[V] {
	m := &memo[V]{limit: limit, lifetime: lifetime}
	m.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ uint64, e *memoEntry[V]) { m.bytes -= e.bytes }) // it fails only for a size of 0
	return m
}

// get calls make, which also says how many bytes its value takes, unless the value is kept. No error is.
func (m *memo[V]) get(height uint64, make func() (V, int, error)) (V, error) {
	m.mu.Lock()
	e, known := m.entries.Get(height)
	if !known {
		e = new(memoEntry[V])
		m.entries.Add(height, e)
	}
	m.mu.Unlock()
	e.made.Do(func() {
		var bytes int
		e.value, bytes, e.err = make()
		m.admit(height, e, bytes)
	})
	return e.value, e.err
}

func (m *memo[V]) admit(height uint64, e *memoEntry[V], bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if kept, _ := m.entries.Get(height); kept != e {
		return
	}
	if e.err != nil {
		m.entries.Remove(height)
		return
	}
	for e.bytes, m.bytes = bytes, m.bytes+bytes; m.bytes > m.limit && m.entries.Len() > 1; {
		m.entries.RemoveOldest()
	}
	if m.lifetime > 0 {
		time.AfterFunc(m.lifetime, func() { m.forget(height) })
	}
}

func (m *memo[V]) forget(height uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.entries.Remove(height)
}
