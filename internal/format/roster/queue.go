package roster

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

// Queue is the requests that wait for a block. It has two for each seat at most: the newest
// by its holder, and the newest by the builders. It has each raise once. The zero value is empty. It is safe for concurrent use.
//
// Invariant: what a request costs to verify is paid once, by whoever adds it, and holds up no proposer.
// From then on it costs a few look-ups for each of its changes, and keeps only the signatures that give it force.
type Queue struct {
	mu      sync.Mutex
	waiting []waiting
}

type waiting struct {
	*Request
	byBuilders bool
	size       int
}

// Add checks a request, and keeps it in place of any on the same authority about one of its seats.
func (w *Queue) Add(r *Roster, network item.Network, q *Request) (byBuilders bool, err error) {
	if byBuilders, err = r.Check(network, q); err != nil {
		return false, err
	}
	seats := make(map[genesis.Node]bool)
	for _, c := range q.Changes {
		seats[c.Node] = true
	}
	bare := *q
	bare.Signatures = slices.DeleteFunc(slices.Clone(q.Signatures), func(s Signature) bool {
		_, hash := s.key()
		n := r.indexed().keys[string(hash[:])]
		return r.Latest(n).MemberKey != hash || !seats[n] && !byBuilders
	})
	encoded := AppendRequests(nil, &bare)
	if limit := MaxRequestBytes(r.g); len(encoded) > limit {
		return false, fmt.Errorf("%w: it takes %d bytes, at most %d; make several requests", ErrInvalid, len(encoded), limit)
	}
	own, err := ParseRequests(encoded) // so as to keep nothing of the caller's memory
	if err != nil {
		return false, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting = slices.DeleteFunc(w.waiting, func(old waiting) bool {
		return q.Raises() && old.Raise == q.Raise || old.byBuilders == byBuilders && slices.ContainsFunc(old.Changes, func(c Change) bool { return seats[c.Node] })
	})
	w.waiting = append(w.waiting, waiting{own[0], byBuilders, len(encoded)})
	return byBuilders, nil
}

// Next returns requests that a block of some time can grant together, and forgets those that have been
// overtaken. The builders' come first, so that no holder can keep its removal out of a block.
func (w *Queue) Next(r *Roster, network item.Network, at item.Time) []*Request {
	return w.NextBut(r, network, at, func(*Request) bool { return false })
}

// NextBut is Next without the holders' requests that are to be held back. Those stay in the queue.
func (w *Queue) NextBut(r *Roster, network item.Network, at item.Time, held func(*Request) bool) (next []*Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	together, room := r.draft(), MaxRequestBytes(r.g)
	for _, byBuilders := range []bool{true, false} {
		w.waiting = slices.DeleteFunc(w.waiting, func(q waiting) bool {
			if q.byBuilders != byBuilders || q.size > room || q.Raises() && slices.ContainsFunc(next, (*Request).Raises) {
				return false
			}
			stillByBuilders, err := r.check(network, q.Request, verified)
			if err != nil {
				return true
			}
			if _, waits := r.grantsFor(q.Request, stillByBuilders, at); waits == nil && (stillByBuilders || !held(q.Request)) && together.add(q.Changes) == nil {
				next, room = append(next, q.Request), room-q.size
			}
			return false
		})
	}
	return next
}
