package roster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A relay that is cut off accepts items until it hears that its term has ended, and no node can tell it from a thief with its key.
// Only those who end the term know which it is, so their request says so.
//
// Invariant: only a quorum of the builders retires a key. A batch may then have all that its relay can accept, until the key is revoked.

// OldKey is what a change says of a relay's keys that have no seat after it. The zero value shuts out a key that the change ends.
type OldKey uint8

const (
	// Retired is for the key that the change ends. It gets no link, but builders take its segments.
	Retired OldKey = iota + 1
	// Revoked shuts out all the seat's keys that were retired. Its change has no entry, and the seat stays as it is, whatever its holder does meanwhile.
	Revoked
)

var oldKeyNames = [...]string{Retired: "retired", Revoked: "revoked"}

// MarshalText implements encoding.TextMarshaler.
func (k OldKey) MarshalText() ([]byte, error) { return []byte(oldKeyNames[k]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *OldKey) UnmarshalText(text []byte) error {
	i := slices.Index(oldKeyNames[:], string(text))
	if i < 0 {
		return fmt.Errorf("old_key: %.40q, want retired or revoked", text)
	}
	*k = OldKey(i)
	return nil
}

// EntryAfter is what a change leaves its seat with.
func (r *Roster) EntryAfter(c Change) genesis.Member {
	if c.OldKey == Revoked {
		return r.Latest(c.Node).Member
	}
	return c.Member
}

func (r *Roster) checkOldKey(c Change) error {
	switch {
	case c.OldKey == Retired && !r.g.IsRelay(c.Node):
		return errors.New("only a relay can be retired; remove or replace a builder")
	case c.OldKey == Retired && !c.Member.Vacant() && c.Member.MemberKey == r.Latest(c.Node).MemberKey:
		return errors.New("its key would be retired, and keep the seat")
	case c.OldKey == Revoked && !c.Member.Vacant():
		return errors.New("a revocation leaves the seat as it is, so it names no member")
	case c.OldKey == Revoked && !r.hasRetiredKey(c.Node):
		return errors.New("it has no retired key to revoke")
	}
	return nil
}

func (r *Roster) hasRetiredKey(n genesis.Node) bool {
	for _, h := range slices.Backward(r.history[n]) {
		if h.oldKey != 0 {
			return h.oldKey == Retired
		}
	}
	return false
}

// ending returns the entry that ended the term of a whole, proven segment's key, or that has revoked the key since. It is zero if the key has no ended term.
func (r *Roster) ending(s *set.Segment) (last Holder) {
	relay := r.g.RelayAt(genesis.SeatOf(s.Name()))
	if s.Title() != set.TitleOf(s.Term(), r.Title(relay, s.Term())) {
		return last
	}
	for _, h := range r.history[relay] {
		if last.Since == 0 && h.Follows(s.Term()) || last.oldKey == Retired && h.oldKey == Revoked {
			last = h
		}
	}
	return last
}

// ShutOut reports whether a whole, proven segment is void, and of no retired key. Builders take no such segment from its relay.
func (r *Roster) ShutOut(s *set.Segment) bool { return r.Void(s) && r.ending(s).oldKey != Retired }

// LeastLinked is the earliest term whose segment of a name meets a link that the key of some term has signed.
// A key that was retired by that tick can't stand in for a later one. A nil roster has retired none.
func (r *Roster) LeastLinked(linker set.Term, name set.Name) (least set.Term) {
	if r == nil || linker == 0 {
		return 0
	}
	for _, h := range r.history[r.g.RelayAt(genesis.SeatOf(name))] {
		next := h.Term
		if h.Vacant() {
			next++
		}
		if h.oldKey == Retired && next <= linker && h.Since <= r.inForceAt(name.Tick) {
			least = next
		}
	}
	return least
}

// heardTicks after a block's date, none of its voters takes a segment by an older roster: 2 for the block's age, 2 for rows that are ahead, and 1 for clocks.
const heardTicks = 5

// Lapsed reports whether no batch may have a whole, proven segment. That is so if it is void, with two exceptions.
//
// A retired relay may accept items until it has heard of no block for a trusting period, and sign them for as long as they live.
//
// The block that shuts a key out may be decided long after its date, and builders vouch for the relay's segments until they hear of it.
// The next block shows when a quorum had heard, so a segment that is no later has not lapsed. dateOf gives a height's date.
func (r *Roster) Lapsed(s *set.Segment, dateOf func(height uint64) item.Time) bool {
	if !r.Void(s) {
		return false
	}
	h := r.ending(s)
	if h.Since == 0 {
		return true
	}
	a, tick, period := r.amendments[h.Since-1], r.g.Tick(), r.g.TrustingPeriod()
	if h.oldKey == Retired {
		return period != 0 && s.Name().Tick > tick.At(tick.Start(a.From).Add(period+item.MaxLifetime))
	}
	return s.Name().Tick > tick.At(dateOf(a.Height+1))+heardTicks
}
