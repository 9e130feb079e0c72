package fair

import (
	"cmp"
	"slices"
)

// A Queue holds entries up to a total size. Turning newcomers away when it is full would
// hand it to whoever sits longest, so it takes every entry, and evicts to make room.
//
// Invariant: an entry is evicted only if, at every level of its source, no sibling holds
// more than its group; and it is then the stalest of its host. Between two entries that
// Pop takes from one group, it takes one from every sibling that had any all the while.
//
// An operation scans the groups beside its path, which suits a few thousand entries.
type Queue[T any] struct {
	limit int
	root  Entry[T]
}

// An Entry is a value in a Queue. The groups above it in the tree are of the same type.
type Entry[T any] struct {
	value    T
	key      uint32
	size     int
	parent   *Entry[T]   // nil once it has left
	children []*Entry[T] // next to be served first, which is also stalest first
}

// NewQueue returns an empty queue.
func NewQueue[T any](limit int) *Queue[T] { return &Queue[T]{limit: limit} }

// Size returns the total of the entries' sizes.
func (q *Queue[T]) Size() int { return q.root.size }

// Push adds a value of a positive size, and returns its entry and whatever had to go, which may be the value itself.
func (q *Queue[T]) Push(from Source, size int, value T) (e *Entry[T], evicted []T) {
	host := &q.root
	for _, key := range from {
		host = host.group(key)
	}
	e = &Entry[T]{value: value, parent: host}
	host.children = append(host.children, e)
	e.grow(size)
	for q.root.size > q.limit {
		victim := q.victim()
		victim.Remove()
		evicted = append(evicted, victim.value)
	}
	return e, evicted
}

func (q *Queue[T]) victim() *Entry[T] {
	host := &q.root
	for range len(Source{}) {
		host = slices.MaxFunc(host.children, func(a, b *Entry[T]) int { return cmp.Compare(a.size, b.size) })
	}
	return host.children[0]
}

// Pop removes the value whose turn it is, if there is any.
func (q *Queue[T]) Pop() (value T, ok bool) {
	if q.root.size == 0 {
		return value, false
	}
	e := &q.root
	for len(e.children) > 0 {
		e = e.children[0]
	}
	e.Touch()
	e.Remove()
	return e.value, true
}

// Touch records progress: the entry and its groups go behind their siblings.
func (e *Entry[T]) Touch() {
	for ; e.parent != nil; e = e.parent {
		e.parent.children = append(e.siblings(), e)
	}
}

// Remove takes the entry out of its queue, and reports whether it was still there.
func (e *Entry[T]) Remove() bool {
	if e.parent == nil {
		return false
	}
	e.grow(-e.size)
	for e.parent != nil && e.size == 0 {
		parent := e.parent
		parent.children, e.parent = e.siblings(), nil
		e = parent
	}
	return true
}

// siblings takes e out of its parent's list, and returns the rest.
func (e *Entry[T]) siblings() []*Entry[T] {
	i := slices.Index(e.parent.children, e)
	return slices.Delete(e.parent.children, i, i+1)
}

func (e *Entry[T]) grow(by int) {
	for ; e != nil; e = e.parent {
		e.size += by
	}
}

func (e *Entry[T]) group(key uint32) *Entry[T] {
	for _, child := range e.children {
		if child.key == key {
			return child
		}
	}
	child := &Entry[T]{key: key, parent: e}
	e.children = append(e.children, child)
	return child
}
