package publish

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Sender encodes a changing set for one subscription.
type Sender struct {
	salt    set.Salt
	printer *set.Printer
	begun   bool
	last    set.Set // as the peer knows it
}

// NewSender returns the sender of a subscription in which nothing has been offered.
func NewSender(salt set.Salt) *Sender { return &Sender{salt: salt, printer: set.NewPrinter(salt)} }

// Current reports whether the peer knows this very set.
func (s *Sender) Current(next set.Set) bool {
	return s.begun && slices.Equal(s.last.Rows(), next.Rows())
}

// Whole returns all the changes from the last set to next, with all their prints.
func (s *Sender) Whole(next set.Set, cutoff item.Time) *wire.Offer {
	return s.Offer(next, cutoff, math.MaxInt, nil)
}

// Offer returns the changes from the last set towards next, youngest first, as far as
// they fit in room. What is left of the room goes to prints: first those of the
// equivocators, if that is not nil, and then whole rows. A cell that is in both sets must be the same in both.
func (s *Sender) Offer(next set.Set, cutoff item.Time, room int, equivocators func(shard int) set.Bitmap) *wire.Offer {
	offer := &wire.Offer{Reset: !s.begun, Salt: s.salt, Cutoff: cutoff}
	room -= wire.MessageBytes
	var changes []wire.RowChange
	var known []*set.Row
	for _, old := range s.last.Rows() {
		if next.Row(old.ID()) != nil {
			continue
		}
		if room -= wire.RemovalBytes; room >= 0 {
			offer.Rows = append(offer.Rows, wire.RowChange{Head: set.Head{RowID: old.ID()}})
		} else {
			known = append(known, old)
		}
	}
	for _, r := range slices.Backward(next.Rows()) {
		if old := s.last.Row(r.ID()); old == nil || old.Head() != r.Head() {
			c := wire.RowChange{Head: r.Head(), Added: r.Origins().Minus(old.Origins()), Dropped: old.Origins().Minus(r.Origins())}
			if bytes := wire.ChangeBytes + wire.RowBytes(c.Added, c.Dropped); bytes <= room {
				changes, room = append(changes, c), room-bytes
			} else if r = old; r == nil {
				continue
			}
		}
		known = append(known, r)
	}
	s.print(changes, next, room, equivocators)
	offer.Rows = append(offer.Rows, changes...)
	slices.SortFunc(offer.Rows, func(a, b wire.RowChange) int { return a.Compare(b.RowID) })
	slices.SortFunc(known, func(a, b *set.Row) int { return a.ID().Compare(b.ID()) })
	s.last, _ = set.FromRows(known) // they are in order
	s.begun = true
	return offer
}

func (s *Sender) print(changes []wire.RowChange, of set.Set, room int, equivocators func(shard int) set.Bitmap) {
	for i := range changes {
		c := &changes[i]
		var doubtful set.Bitmap
		if equivocators != nil {
			doubtful = c.Added.And(equivocators(c.Shard))
		}
		if bytes := wire.PrintBytes*doubtful.Len() + wire.RowBytes(doubtful); !doubtful.Empty() && bytes <= room {
			c.Printed, room = doubtful, room-bytes
		}
	}
	for i := range changes {
		c := &changes[i]
		if bytes := wire.PrintBytes * (c.Added.Len() - c.Printed.Len()); bytes <= room {
			c.Printed, room = c.Added, room-bytes
		}
		if n := c.Printed.Len(); n > 0 {
			c.Prints = make([]set.Print, 0, n)
		}
		for _, segment := range of.Row(c.RowID).Pick(c.Printed) {
			c.Prints = append(c.Prints, s.printer.Print(segment))
		}
	}
}

// PushBytes is the budget of bodies that go with an offer. Few nodes have its youngest rows yet, so
// they are seldom sent in vain, and it is their first hops that decide the wait. A builder has
// many more links to spread its spare bytes over.
func PushBytes(toRelay bool) int {
	if toRelay {
		return wire.MaxPushBytes
	}
	return 12 << 10
}

// Pushed chooses the bodies that go with an offer of a set: the sender's own new
// segment, if any, and whole rows from the youngest up to a budget, since part of
// a row can't be opened any sooner. Its own row may take more, up to the most that is allowed. It leaves out what the peer has offered itself.
func Pushed(offer *wire.Offer, of set.Set, own *set.Segment, budget int, theirs func(set.RowID) set.Bitmap) (pushed []*set.Segment) {
	bytes := 0
	for _, change := range slices.Backward(offer.Rows) {
		news, limit := change.Added.Minus(theirs(change.RowID)), budget
		if own != nil && change.Tick >= own.Name().Tick {
			limit = wire.MaxPushBytes
		}
		if bytes+news.Len()*item.HeaderSize > limit {
			break
		}
		segments := of.Row(change.RowID).Pick(news)
		for _, s := range segments {
			if s != own {
				bytes += len(s.Bodies())
			}
		}
		if bytes > limit {
			break
		}
		pushed = append(pushed, segments...)
	}
	if own != nil && !slices.Contains(pushed, own) {
		pushed = append(pushed, own)
	}
	slices.SortFunc(pushed, func(a, b *set.Segment) int { return a.Name().Compare(b.Name()) })
	return pushed
}

// Answer returns what find has of a pull's cells, until the answer is full. Stubs are
// set encoding, so once they have used up room, segments go whole in their place:
// a row can't be opened with one left out, and hostile origins choose how many stubs it takes.
func Answer(pull *wire.Pull, find func(set.RowID, set.Bitmap) []*set.Segment, full, room int) *wire.Segments {
	const stubBytes = len(item.Hash{})
	answer, bytes := new(wire.Segments), 0
	for _, ask := range pull.Rows {
		for _, s := range find(ask.RowID, ask.Whole.Or(ask.Stubs)) {
			if !ask.Whole.Has(s.Name().Origin) && room >= stubBytes {
				s, room = set.Stub(s.Name(), s.Digest()), room-stubBytes
			}
			answer.Segments = append(answer.Segments, s)
			if bytes += wire.Weight(s); bytes >= full {
				return answer
			}
		}
	}
	return answer
}
