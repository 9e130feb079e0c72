package fair

import (
	"slices"
)

const (
	// Accounts remember about this many ticks, or as long as the allowance takes to come to
	// this many items, whichever is longer: a share can't be told from a handful of items.
	memoryTicks = 4
	memoryItems = 32
	// forgotten is the weight, in items, at which an account is closed.
	forgotten = 1.0 / 16
	// maxAccounts bounds what refused clients make a relay remember, and so the
	// work of one decision. The allowance bounds the accounts of the others.
	maxAccounts = 4096
)

// Shares divides a relay's room for items among its clients' addresses, without making any wait.
//
// Invariant: a host that has lately had more than its max-min share gets only the room beyond a reserve.
// One whose neighbours have put its network above that network's share gets the room beyond half of the reserve, and any other gets whatever there is. So nobody is held
// back who is alone, and while nobody is refused, only one that has most of the room. No room is wasted, as long as more than the
// reserve can be saved up.
//
// The zero value is ready to use. Classes are ignored.
type Shares struct {
	root     account
	accounts int
}

// An account is what a group of addresses has lately asked for and taken.
type account struct {
	key          uint32
	asked, taken float64
	children     []*account
}

// Admits reports whether a source may have one of the items that the relay has room for now.
func (s *Shares) Admits(from Source, room, reserve int) bool {
	switch above, itself := s.standing(from); {
	case itself:
		return room > reserve
	case above:
		return room > reserve/2
	}
	return room > 0
}

// AboveShare reports whether a source has lately had more than its share.
func (s *Shares) AboveShare(from Source) bool {
	above, _ := s.standing(from)
	return above
}

// standing reports whether any of a source's groups is above its share, and whether the smallest that has neighbours is.
func (s *Shares) standing(from Source) (above, itself bool) {
	group := &s.root
	for _, key := range from.address() {
		own := group.find(key)
		if own == nil { // a new address gains nothing by being new
			return above, above
		}
		if len(group.children) > 1 {
			itself = group.exceeds(own)
		}
		above, group = above || itself, own
	}
	return above, itself
}

// exceeds reports whether one more item would put a child above the max-min level: that is,
// whether its siblings could not all have had as much, or all that they asked for, out of what they got.
// A child that is being refused, or has had far more than all of them together, can't wait for their
// refusals, since the room may not come back for a tick: they are taken to want one more.
func (a *account) exceeds(own *account) bool {
	short, more := 0.0, min(1, own.asked-own.taken)
	if 2*own.taken > a.taken+memoryItems {
		more = 1
	}
	for _, other := range a.children {
		if other != own {
			short += min(other.asked+more, own.taken+1) - other.taken
		}
	}
	return short > 0
}

// Note records the end of one request for room, for so many items.
func (s *Shares) Note(from Source, items int, accepted bool) {
	group, n := &s.root, float64(items)
	if accepted {
		group.taken += n
	}
	for _, key := range from.address() {
		own := group.find(key)
		if own == nil {
			if s.accounts >= maxAccounts && !accepted {
				return
			}
			own = &account{key: key}
			group.children, s.accounts = append(group.children, own), s.accounts+1
		}
		if own.asked += n; accepted {
			own.taken += n
		}
		group = own
	}
}

// Tick lets the past fade. The allowance is the rate at which room comes, in items a tick.
func (s *Shares) Tick(allowance float64) {
	s.accounts = s.root.fade(1 - min(1.0/memoryTicks, allowance/memoryItems))
}

// fade scales the accounts under a, and counts those that are left.
func (a *account) fade(keep float64) (accounts int) {
	a.asked, a.taken = a.asked*keep, a.taken*keep
	a.children = slices.DeleteFunc(a.children, func(child *account) bool { return child.asked < forgotten })
	for _, child := range a.children {
		accounts += 1 + child.fade(keep)
	}
	return accounts
}

func (a *account) find(key uint32) *account {
	for _, child := range a.children {
		if child.key == key {
			return child
		}
	}
	return nil
}
