package follower

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// No head commits to what is in no batch yet, so that can only be somebody's word.
//
// Invariant: a relay takes it from a quorum of the builders, each under a secret that those two
// share, and for the very search that it began. Its own builder gathers those denials. It can hold them back, and can't make them up.

// canvassTicks is how long a builder waits for others that neither answer nor hang up.
const canvassTicks = 5 * lateTicks

// canvass is where a builder has got to in gathering the others' denials.
type canvass struct {
	began   uint64 // in ticks
	shortAt uint64 // the last tick in which it had too few
	polled  map[*peer]bool
	awaited int

	definite int // of the denials that it has
}

func (c *consultation) add(d wire.Denial) {
	if c.reply.Denials = append(c.reply.Denials, d); !d.Tentative {
		c.definite++
	}
}

// TagWith takes the secrets that the node shares with those of the other role.
func (h *Follower) TagWith(keys boundary.Keys) { h.keys = keys }

func (h *Follower) overAThird() int { return (h.Roster().Builders()-1)/3 + 1 }

// deniers is how many builders must deny an item. Any fewer may have left since the relay last heard of the chain, and lie.
func (h *Follower) deniers() int { return chain.Quorum(h.Roster().Builders()) }

// canvassOrReply is for an inquiry that the builder has looked up.
func (d *desk) canvassOrReply(c *consultation) {
	if d.deny(c) {
		c.began, c.polled, d.canvassing = d.follower.ticks, make(map[*peer]bool), append(d.canvassing, c)
		d.poll()
	} else {
		d.reply(c)
	}
}

// deny adds this builder's denial to a reply, if it has one. It reports whether the asker needs others too.
func (d *desk) deny(c *consultation) bool {
	found := c.lookup
	absence := cmp.Or(found.Absence, d.tentative(c))
	if absence == nil {
		return false
	}
	denial := wire.Denial{Builder: d.follower.self, Through: absence.Through, Absent: bitsOf(absence.Absent, c.asked), Tentative: found.Absence == nil, Fates: c.fates}
	if n := d.follower.asker.witnessed(); n != nil {
		denial.Witnessed = markOf(n.Head)
	}
	if jury := d.follower.jury; jury != nil {
		denial.Lacks = jury.Lacks(denial.Witnessed.Height)
	}
	d.addTraced(&denial, found.Traced, c.asked)
	tag, ok := d.follower.keys.DenialTag(c.asked.Asker, c.asked, denial)
	if denial.Tag = tag; ok {
		c.add(denial)
	}
	glance := c.asked.Extra && c.asked.Hasty
	return d.follower.genesis.IsRelay(c.from.node) && !glance && d.follower.deniers() > 1 && (denial.Absent|denial.Never != 0 || denial.Tentative || denial.Fates != nil || len(c.asked.IDs) == 0)
}

// tentative is nil if only a quorum's denials would be of use. A builder that lacks batches denies nothing, but says how far the chain has got.
func (d *desk) tentative(c *consultation) *chain.Absence {
	h, a := d.follower, c.lookup.Tentative
	switch {
	case c.asked.Undated || h.Short() != "" || h.Fork() != "":
		return nil
	case a != nil && a.Through >= h.tip.Height() && (len(a.Absent) > 0 || len(c.asked.IDs) == 0):
		return a
	case h.tip == nil || !c.asked.Search || len(c.asked.IDs) == 0 || c.asked.ForFates() || c.lookup.Found():
		return nil
	}
	return &chain.Absence{Through: h.tip.Height()}
}

// definite returns the denials that count towards a quorum.
func definite(denials []wire.Denial) []wire.Denial {
	return slices.DeleteFunc(slices.Clone(denials), func(d wire.Denial) bool { return d.Tentative })
}

// addTraced speaks only as far as the chain is witnessed, since that ends stories. But it always says how far the tags reach.
func (d *desk) addTraced(denial *wire.Denial, t chain.Traced, asked *wire.Inquiry) {
	if denial.After = t.After; len(t.Untagged) == 0 || d.follower.jury == nil || asked.Sift {
		return
	}
	firm := d.follower.jury.Witnessed()
	if firm == nil || firm.Height() > denial.Through {
		return
	}
	denial.Never, denial.Until = bitsOf(t.Untagged, asked), firm.Head.Cleared()
}

// bitsOf has a bit for each group whose IDs are all among some.
func bitsOf(some []item.ID, asked *wire.Inquiry) (bits uint64) {
	among := make(map[item.ID]bool, len(some))
	for _, id := range some {
		among[id] = true
	}
	for i, group := range asked.Groups() {
		if !slices.ContainsFunc(group, func(id item.ID) bool { return !among[id] }) {
			bits |= 1 << i
		}
	}
	return bits
}

// poll answers the searches that need wait no more, and gives each builder the oldest that it has not had and has room for.
// This builder can't check a tag, so the quorum that answers first may have liars in it. It gives the rest a whole tick more.
func (d *desk) poll() {
	relays, _ := d.follower.find(len(d.follower.genesis.Relays))
	builders, deniers := d.follower.peers[relays:], d.follower.deniers()
	d.canvassing = slices.DeleteFunc(d.canvassing, func(c *consultation) bool {
		if c.definite < deniers {
			c.shortAt = d.follower.ticks
		} else if c.asked.Hasty || d.onlyLaggardsOwe(c) || d.forFates && d.follower.ticks > c.shortAt && c.agreeing() >= deniers {
			d.reply(c)
			return true
		}
		allAnswered := c.awaited == 0 && !slices.ContainsFunc(builders, func(p *peer) bool { return !c.polled[p] })
		if d.follower.ticks > c.shortAt+1 || allAnswered || d.follower.ticks-c.began >= canvassTicks || !d.follower.linked(c.from) {
			d.reply(c)
			return true
		}
		return false
	})
	if d.forFates || d.unjoined < mostUnjoined {
		for _, p := range builders {
			d.askToSecond(p)
		}
	}
}

// agreeing counts the denials that have the same fates as this builder's.
func (c *consultation) agreeing() (count int) {
	for _, d := range c.reply.Denials {
		if slices.Equal(d.Fates, c.fates) && d.Absent == c.reply.Denials[0].Absent {
			count++
		}
	}
	return count
}

// onlyLaggardsOwe reports whether each builder that has yet to answer a search is already late with an earlier one.
// A client has 2 s, so one builder that hangs must not add a tick or two to every search.
func (d *desk) onlyLaggardsOwe(c *consultation) bool {
	relays, _ := d.follower.find(len(d.follower.genesis.Relays))
	return !slices.ContainsFunc(d.follower.peers[relays:], func(p *peer) bool {
		owed := d.line(p).seconds
		lags := len(owed) > 0 && d.follower.ticks-owed[0].began > HedgeTicks && owed[0] != c
		return !lags && (!c.polled[p] || slices.Contains(owed, c))
	})
}

// valid returns the denials that present builders have made of a search: one of each at most.
func (h *Follower) valid(asked *wire.Inquiry, denials []wire.Denial) (valid []wire.Denial) {
	for _, d := range denials {
		tag, ok := h.keys.DenialTag(d.Builder, asked, d)
		again := slices.ContainsFunc(valid, func(v wire.Denial) bool { return v.Builder == d.Builder })
		if ok && tag == d.Tag && !again && h.keys.MemberKey(d.Builder) == h.Roster().Latest(d.Builder).MemberKey {
			valid = append(valid, d)
		}
	}
	return valid
}

// never returns a test of whether enough builders rule an item out for good.
func (h *Follower) never(asked *wire.Inquiry, valid []wire.Denial) func(item.ID, item.Time) bool {
	needed := h.deniers()
	return func(id item.ID, expiry item.Time) bool {
		i, said := slices.Index(asked.IDs, id), 0
		for _, d := range valid {
			if i >= 0 && d.Never>>i&1 != 0 && d.After < expiry && expiry <= d.Until {
				said++
			}
		}
		return said >= needed
	}
}

// absence returns what so many builders deny, or nil if too few have answered.
func absence(asked *wire.Inquiry, valid []wire.Denial, needed int) *chain.Absence {
	if len(valid) < needed {
		return nil
	}
	slices.SortStableFunc(valid, func(a, b wire.Denial) int { return cmp.Compare(a.Through, b.Through) })
	a := &chain.Absence{Through: valid[needed-1].Through}
	for i, group := range asked.Groups() {
		if of := slices.DeleteFunc(slices.Clone(valid), func(d wire.Denial) bool { return d.Absent>>i&1 == 0 }); len(of) >= needed {
			a.Absent, a.Through = append(a.Absent, group...), max(a.Through, of[needed-1].Through)
			slices.SortFunc(of, func(a, b wire.Denial) int { return cmp.Compare(a.After, b.After) })
			if after := of[needed-1].After; after >= asked.Expiry {
				a.Untold = max(a.Untold, after)
			}
		}
	}
	return a
}
