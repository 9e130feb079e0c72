// Package roster says who has each of a network's seats, and how that changes.
//
// Genesis fixes the seats, and so the shards and the rings: no change moves anybody
// else. A [Request] asks for changes. The block that grants it carries an [Amendment],
// and the roster is genesis with those in order. Nothing in this package does I/O.
//
// A relay's seat changes hands at a tick that the amendment names, and a builder's
// when the next block is final. Nodes hear of an amendment at different moments, so
// what a peer does by an older or a newer roster is never an offence.
package roster

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// LeadTicks is from the time of an amendment's block until relays act on it: time
// for the block to be final, for its notice to spread, and for a relay that leaves to hand on.
const LeadTicks = 12

// Every node keeps every amendment's certificate on its disk, so members' own requests are paced. Each seat has a turn
// that nobody can take from it, so seldom that all of them together have one in each paceInterval. Beyond that they share
// paceAmendments tokens, of which one comes back in each paceInterval. Each amendment takes one if there is any, and none runs up a debt.
const (
	paceAmendments = 32
	paceInterval   = 15 * time.Minute
)

// Amendment is what one block changed.
type Amendment struct {
	Number uint32 // from 1
	Height uint64 // of the block
	Time   item.Time
	Head   item.Hash
	From   set.Tick
	Grants []Grant
	// Certificate has all of the above.
	Certificate *Certificate
}

// Grant is a change that was made, a seat's entry into the exit queue, or a raise.
type Grant struct {
	Change
	ByBuilders bool  // and not by the seat's own holder
	Announced  bool  // the seat only joins the queue, and Member is empty
	Raise      Raise // unless it is zero, Change is
}

// Roster is genesis and its first so many amendments. It is immutable.
type Roster struct {
	g          *genesis.Genesis
	amendments []*Amendment
	history    map[genesis.Node][]Holder // of the seats that have changed, after genesis
	exits      map[genesis.Node]exit
	raisings   []raising
	rested     item.Time // when all the tokens are back
	index      index     // made only where requests are checked
}

// Holder is a seat's entry, from one amendment until the next that changes it.
type Holder struct {
	genesis.Member
	Term  set.Term
	Since uint32 // the amendment's number, or 0 for genesis

	decided uint32    // the last in which the builders changed the seat
	asked   item.Time // when the last change that they did not sign came into force, or 0
	oldKey  OldKey    // of the change that made this entry
}

// New returns the roster of genesis.
func New(g *genesis.Genesis) *Roster { return &Roster{g: g} }

// Genesis returns the network's genesis.
func (r *Roster) Genesis() *genesis.Genesis { return r.g }

// Number counts the amendments.
func (r *Roster) Number() uint32 { return uint32(len(r.amendments)) }

// Amendments lists them in order. The caller must not change it.
func (r *Roster) Amendments() []*Amendment { return r.amendments }

// OpenFrom is the earliest time of a block that may grant members' own changes. The builders' never wait.
func (r *Roster) OpenFrom(changes []Change) item.Time {
	if len(r.amendments) < paceAmendments {
		return 0
	}
	var turn item.Time
	for _, c := range changes {
		if asked := r.Latest(c.Node).asked; asked != 0 {
			turn = max(turn, asked.Add(time.Duration(r.g.Nodes())*paceInterval))
		}
	}
	return min(turn, r.rested.Add(-(paceAmendments-1)*paceInterval))
}

// With returns the roster after the next amendment, which must be final.
func (r *Roster) With(a *Amendment) *Roster {
	next := &Roster{g: r.g, amendments: append(slices.Clip(r.amendments), a), history: make(map[genesis.Node][]Holder, len(r.history)+len(a.Grants))}
	from := r.g.Tick().Start(a.From)
	next.rested = min(max(r.rested, from).Add(paceInterval), from.Add(paceAmendments*paceInterval))
	next.exits, next.raisings = r.exitsAfter(a), r.raisingsAfter(a)
	maps.Copy(next.history, r.history)
	for _, grant := range a.Grants {
		if grant.Announced || grant.Raise != (Raise{}) {
			continue
		}
		h := r.Latest(grant.Node)
		if !grant.Member.Vacant() && grant.Member.MemberKey != h.MemberKey {
			h.Term++
		}
		if h.Member, h.Since, h.oldKey = r.EntryAfter(grant.Change), a.Number, grant.OldKey; grant.ByBuilders {
			h.decided = a.Number
		} else {
			h.asked = from
		}
		next.history[grant.Node] = append(slices.Clip(r.history[grant.Node]), h)
	}
	return next
}

// An Epoch is how many amendments are in force, for each role. The zero value is genesis.
type Epoch struct{ Relays, Builders uint32 }

// Epoch returns what is in force in a tick, once the block at a height is final.
func (r *Roster) Epoch(tick set.Tick, final uint64) Epoch {
	if n := len(r.amendments); n > 0 {
		final = max(final, r.amendments[n-1].Height)
	}
	return Epoch{r.inForceAt(tick), r.InForceAfter(final)}
}

// inForceAt counts up to the last amendment whose tick has come. An earlier one's may not have, if its batch was falsely dated.
func (r *Roster) inForceAt(tick set.Tick) uint32 {
	n := len(r.amendments)
	for n > 0 && r.amendments[n-1].From > tick {
		n--
	}
	return uint32(n)
}

// InForceAfter counts the amendments that decide which builders vote on the block after a height.
func (r *Roster) InForceAfter(height uint64) uint32 {
	return uint32(sort.Search(len(r.amendments), func(i int) bool { return r.amendments[i].Height >= height }))
}

// SameBuilders reports whether the same keys vote on the blocks after two heights.
func (r *Roster) SameBuilders(a, b uint64) bool {
	one, other := Epoch{Builders: r.InForceAfter(a)}, Epoch{Builders: r.InForceAfter(b)}
	for n := len(r.g.Relays); n < r.g.Nodes() && one != other; n++ {
		if !bytes.Equal(r.Holder(n, one).ValidatorKey, r.Holder(n, other).ValidatorKey) {
			return false
		}
	}
	return true
}

// Holder returns a seat's entry in an epoch.
func (r *Roster) Holder(n genesis.Node, e Epoch) Holder {
	number := e.Builders
	if r.g.IsRelay(n) {
		number = e.Relays
	}
	for _, h := range slices.Backward(r.history[n]) {
		if h.Since <= number {
			return h
		}
	}
	return Holder{Member: *r.g.Member(n)}
}

// Latest returns a seat's newest entry, which may not be in force yet.
func (r *Roster) Latest(n genesis.Node) Holder { return r.Holder(n, Epoch{r.Number(), r.Number()}) }

// FirstFilled is the height of the block that first gave away a seat which genesis left vacant. For any other seat it is 0.
func (r *Roster) FirstFilled(n genesis.Node) uint64 {
	for _, h := range r.history[n] {
		if r.g.Member(n).Vacant() && !h.Vacant() {
			return r.amendments[h.Since-1].Height
		}
	}
	return 0
}

// Members lists every seat's entry in an epoch, by node.
func (r *Roster) Members(e Epoch) []genesis.Member {
	members := slices.Concat(r.g.Relays, r.g.Builders)
	for n := range r.history {
		members[n] = r.Holder(n, e).Member
	}
	return members
}

// Changed lists, in order, the seats that have another entry in one epoch than in another.
func (r *Roster) Changed(a, b Epoch) (seats []genesis.Node) {
	for n := range r.history {
		if r.Holder(n, a).Since != r.Holder(n, b).Since {
			seats = append(seats, n)
		}
	}
	slices.Sort(seats)
	return seats
}

// Find returns the seat and the term that a member key has, has had or is about to have.
// No key is ever given a second.
func (r *Roster) Find(key item.Hash) (genesis.Node, set.Term, bool) {
	if key == (item.Hash{}) {
		return 0, 0, false
	}
	for n, holders := range r.history {
		for _, h := range holders {
			if h.MemberKey == key {
				return n, h.Term, true
			}
		}
	}
	n, found := r.g.Find(key)
	return n, 0, found
}

// Holds reports whether the entry is that of a term.
func (h Holder) Holds(term set.Term) bool { return h.Term == term && !h.Vacant() }

// Follows reports whether a term is over when the entry is in force.
func (h Holder) Follows(term set.Term) bool { return h.Term >= term && !h.Holds(term) }

// Title is a proof.Titles.
func (r *Roster) Title(relay genesis.Node, term set.Term) item.Hash {
	for _, h := range r.history[relay] {
		if h.Holds(term) {
			return h.MemberKey
		}
	}
	return item.Hash{}
}

// Void reports whether a whole, proven segment was signed by a key that did not have the seat in its tick, by this roster.
// Its proof shows a title, but former builders can sign one. So a term that is not known here counts for nothing until it is.
func (r *Roster) Void(s *set.Segment) bool {
	if len(r.history) == 0 {
		return s.Term() != 0
	}
	name := s.Name()
	relay := r.g.RelayAt(genesis.Seat{Shard: name.Shard, Origin: name.Origin})
	if r.history[relay] == nil {
		return s.Term() != 0
	}
	return !r.MaySign(relay, s.Term(), name.Tick) || s.Title() != set.TitleOf(s.Term(), r.Title(relay, s.Term()))
}

// Former reports whether a whole, proven segment is of a term that has ended, or is about to.
func (r *Roster) Former(s *set.Segment) bool {
	name := s.Name()
	return r.Latest(r.g.RelayAt(genesis.Seat{Shard: name.Shard, Origin: name.Origin})).Follows(s.Term())
}

// Contested reports whether the seat of a void segment was another key's in its tick, and not vacant.
func (r *Roster) Contested(s *set.Segment) bool {
	name := s.Name()
	h := r.Holder(r.g.RelayAt(genesis.Seat{Shard: name.Shard, Origin: name.Origin}), Epoch{Relays: r.inForceAt(name.Tick)})
	return !h.Vacant()
}

// MaySign reports whether a relay's seat is in a term in a tick.
func (r *Roster) MaySign(relay genesis.Node, term set.Term, tick set.Tick) bool {
	return r.Holder(relay, Epoch{Relays: r.inForceAt(tick)}).Holds(term)
}

// Builders counts those in the newest roster.
func (r *Roster) Builders() (seated int) {
	for n := len(r.g.Relays); n < r.g.Nodes(); n++ {
		if h := r.Latest(n); !h.Vacant() {
			seated++
		}
	}
	return seated
}

func (r *Roster) relays() (seated int) {
	for n := range r.g.Relays {
		if h := r.Latest(n); !h.Vacant() {
			seated++
		}
	}
	return seated
}

// Quorum is how many of so many builders it takes to decide anything: more than two thirds.
func Quorum(builders int) int { return 2*builders/3 + 1 }
