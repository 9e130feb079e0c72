package courier

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/set"
)

// A voucher also has the builder's check of whether the segment's items are new.
//
// Invariant: a relay goes by what as many builders say as it takes to vouch, so by an honest one's word.

// checking is the checks in a segment's vouchers.
type checking struct {
	floor   uint64    // the relay's tip when it first had the segment. A builder below that is behind
	opinion []opinion // one for each check that some builder has made, and nearly always one in all
	fresh   bool      // one has come since novelty was worked out
	novelty boundary.Novelty
}

type opinion struct {
	chain.Check
	builders set.Bitmap
}

// note is for a builder that has not been counted, though an earlier holder of its seat may have.
func (k *checking) note(builder int, check chain.Check) {
	for _, o := range k.opinion {
		o.builders.Remove(builder)
	}
	i := slices.IndexFunc(k.opinion, func(o opinion) bool { return o.Check == check })
	if i < 0 {
		i, k.opinion = len(k.opinion), append(k.opinion, opinion{Check: check})
	}
	k.opinion[i].builders.Add(builder)
	k.fresh = true
}

// split reports whether the first builders to be enough for the segment were too few to tell of each item.
func (k *checking) split() bool { return ^(k.novelty.Passed | k.novelty.Repeated) != 0 }

// weighChecks tells the clients what enough builders say of a segment's items, the first time or if that has changed.
func (c *Collector) weighChecks(s *set.Segment, first bool) {
	t := c.tally(s)
	if !first && (!t.fresh || len(t.opinion) == 1) {
		return
	}
	passedBy := func(counts func(chain.Check) bool) uint64 {
		return c.groups(s, func(k chain.Check, group uint64) bool { return k.Repeats&group == 0 && counts(k) })
	}
	n := boundary.Novelty{
		Height:   t.floor,
		Repeated: c.groups(s, func(k chain.Check, group uint64) bool { return k.Repeats&group != 0 }),
		Passed:   passedBy(func(chain.Check) bool { return true }),
		Level:    passedBy(func(k chain.Check) bool { return k.Depth >= chain.Partial && k.Height <= t.floor }),
		Likely:   passedBy(func(k chain.Check) bool { return k.Depth >= chain.Complete && k.Height >= t.floor }),
		Sure:     passedBy(func(k chain.Check) bool { return k.Depth == chain.Current && k.Height >= t.floor }),
	}
	if t.fresh = false; first || n != t.novelty {
		t.novelty = n
		c.clients.Checked(s, n)
	}
}

// groups returns those of a segment's items of which enough builders say something. All that no check names fare alike.
func (c *Collector) groups(s *set.Segment, says func(_ chain.Check, group uint64) bool) (groups uint64) {
	t, unnamed := c.tally(s), ^uint64(0)
	weigh := func(group uint64) {
		var builders set.Bitmap
		for _, o := range t.opinion {
			if says(o.Check, group) {
				builders = builders.Or(o.builders)
			}
		}
		if c.enough(s, builders.And(t.builders)) {
			groups |= group
		}
	}
	for _, o := range t.opinion {
		for named := o.Repeats & unnamed; named != 0; named &= named - 1 {
			weigh(named & -named)
		}
		unnamed &^= o.Repeats
	}
	weigh(unnamed)
	return groups
}
