package fair

// A Queue holds entries up to a total size. Turning newcomers away when it is full would
// hand it to whoever sits longest, so it takes every entry, and evicts to make room.
//
// Invariant: an entry is evicted only if, at every level of its source, no sibling holds
// more than its group; and it is then the stalest of its host. Between two entries that
// Pop takes from one group, it takes one from every sibling that had any all the while.
//
// Only an eviction takes longer as the queue grows: it scans the groups beside its path.
type Queue[T any] struct {
	limit int
	root  Entry[T]
}

// An Entry is a value in a Queue. The groups above it in the tree are of the same type.
type Entry[T any] struct {
	value  T
	key    uint32
	size   int
	parent *Entry[T] // nil once it has left

	first, last *Entry[T]            // of its children: next to be served first, which is also stalest first
	prev, next  *Entry[T]            // among its siblings
	groups      map[uint32]*Entry[T] // its children by key, once it has had over scannedGroups
}

// scannedGroups are found sooner by a scan than a map can be made.
const scannedGroups = 16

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
	e.link()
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
		largest := host.first
		for other := largest.next; other != nil; other = other.next {
			if other.size > largest.size {
				largest = other
			}
		}
		host = largest
	}
	return host.first
}

// Heaviest reports whether an entry of some size would put its source first in line for eviction. It scans as an eviction does.
func (q *Queue[T]) Heaviest(from Source, size int) bool {
	group := &q.root
	for _, key := range from {
		own, most := new(Entry[T]), 0
		for child := group.first; child != nil; child = child.next {
			if most = max(most, child.size); child.key == key {
				own = child
			}
		}
		if group = own; own.size+size < most {
			return false
		}
	}
	return true
}

// Pop removes the value whose turn it is, if there is any.
func (q *Queue[T]) Pop() (value T, ok bool) {
	if q.root.size == 0 {
		return value, false
	}
	e := &q.root
	for e.first != nil {
		e = e.first
	}
	e.Touch()
	e.Remove()
	return e.value, true
}

// Touch records progress: the entry and its groups go behind their siblings.
func (e *Entry[T]) Touch() {
	for ; e.parent != nil; e = e.parent {
		e.unlink()
		e.link()
	}
}

// Remove takes the entry out of its queue, and reports whether it was still there.
func (e *Entry[T]) Remove() bool {
	if e.parent == nil {
		return false
	}
	e.grow(-e.size)
	for e.parent != nil && e.size == 0 {
		e.unlink()
		delete(e.parent.groups, e.key) // a host has no such map
		e.parent, e = nil, e.parent
	}
	return true
}

// link puts e last among its parent's children.
func (e *Entry[T]) link() {
	if e.prev = e.parent.last; e.prev == nil {
		e.parent.first = e
	} else {
		e.prev.next = e
	}
	e.parent.last = e
}

func (e *Entry[T]) unlink() {
	if e.prev == nil {
		e.parent.first = e.next
	} else {
		e.prev.next = e.next
	}
	if e.next == nil {
		e.parent.last = e.prev
	} else {
		e.next.prev = e.prev
	}
	e.prev, e.next = nil, nil
}

func (e *Entry[T]) grow(by int) {
	for ; e != nil; e = e.parent {
		e.size += by
	}
}

func (e *Entry[T]) group(key uint32) *Entry[T] {
	child, scanned := e.groups[key], 0
	for other := e.first; e.groups == nil && child == nil && other != nil; other, scanned = other.next, scanned+1 {
		if other.key == key {
			child = other
		}
	}
	if child == nil {
		child = &Entry[T]{key: key, parent: e}
		child.link()
	}
	if scanned > scannedGroups {
		e.groups = map[uint32]*Entry[T]{}
		for other := e.first; other != nil; other = other.next {
			e.groups[other.key] = other
		}
	} else if e.groups != nil {
		e.groups[key] = child
	}
	return child
}
