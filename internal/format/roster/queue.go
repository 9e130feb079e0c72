package roster

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

// Queue is the requests that wait for a block. It has two for each seat at most: the newest
// by its holder, and the newest by the builders. The zero value is empty.
type Queue struct{ waiting []waiting }

type waiting struct {
	*Request
	byBuilders bool
}

// Add checks a request, and keeps it in place of any on the same authority about one of its seats.
func (w *Queue) Add(r *Roster, network item.Network, q *Request) error {
	byBuilders, err := r.Check(network, q)
	if err != nil {
		return err
	}
	seats := make(map[genesis.Node]bool)
	for _, c := range q.Changes {
		seats[c.Node] = true
	}
	w.waiting = slices.DeleteFunc(w.waiting, func(old waiting) bool {
		return old.byBuilders == byBuilders && slices.ContainsFunc(old.Changes, func(c Change) bool { return seats[c.Node] })
	})
	w.waiting = append(w.waiting, waiting{q, byBuilders})
	return nil
}

// Next returns requests that a block of some time can grant together, and forgets those that have been
// overtaken. The builders' come first, so that no holder can keep its removal out of a block.
func (w *Queue) Next(r *Roster, network item.Network, at item.Time) (next []*Request) {
	var changes []Change
	room := MaxRequestBytes(r.g)
	for _, byBuilders := range []bool{true, false} {
		if !byBuilders && at < r.OpenFrom() {
			break
		}
		w.waiting = slices.DeleteFunc(w.waiting, func(q waiting) bool {
			size := len(AppendRequests(nil, q.Request))
			if q.byBuilders != byBuilders || size > room && len(next) > 0 {
				return false
			}
			if _, err := r.Check(network, q.Request); err != nil || size > room {
				return true
			}
			if joined := slices.Concat(changes, q.Changes); r.fit(joined) == nil {
				next, changes, room = append(next, q.Request), joined, room-size
			}
			return false
		})
	}
	return next
}
