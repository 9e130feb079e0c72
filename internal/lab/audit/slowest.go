package audit

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// mostSlowPairs is how many of them a result keeps.
const mostSlowPairs = 200

// A SlowPair is the item that took longest from one relay to one builder, of those with no excuse or past their deadline.
type SlowPair struct {
	Item           int32
	Relay, Builder int // node numbers
	// Late counts all the pairs of that relay and builder that broke a promise.
	Late int

	Intended, Acknowledged, Covered record.Time
	// First, Median and Last are when the builders that ever covered the item did.
	First, Median, Last record.Time
	FirstBuilder        int
}

func (p *SlowPair) wait() record.Time { return since(p.Acknowledged, p.Covered) }

// noteWait keeps a pair if it is the slowest so far from its relay.
func (b *builderAudit) noteWait(item int32, s *send, covered record.Time) {
	if p := &b.slowest[s.relay]; since(s.answered, covered) > p.wait() {
		*p = SlowPair{Item: item, Relay: int(s.relay), Builder: b.builder, Late: p.Late, Acknowledged: s.answered, Covered: covered}
	}
}

// slowestOf keeps the worst of some pairs, worst first.
func slowestOf(pairs []SlowPair) []SlowPair {
	pairs = slices.DeleteFunc(pairs, func(p SlowPair) bool { return p.wait() == 0 })
	slices.SortFunc(pairs, func(p, q SlowPair) int {
		return cmp.Or(q.Late-p.Late, cmp.Compare(q.wait(), p.wait()), p.Relay-q.Relay, p.Builder-q.Builder)
	})
	return pairs[:min(len(pairs), mostSlowPairs)]
}

// trace fills in how a pair's item spread.
func (a *audit) trace(p *SlowPair) {
	p.Intended, p.First, p.Median, p.Last = a.ledger.items[p.Item].intended, never, never, never
	for builder := a.plan.Network.Relays; builder < len(a.world.nodes); builder++ {
		if at := a.world.nodes[builder].firstCovered(p.Item); at < p.First {
			p.First, p.FirstBuilder = at, builder
		}
	}
	if times := a.coverings(p.Item); times != nil {
		p.Median, p.Last = times[len(times)/2], times[len(times)-1]
	}
}

// firstCovered is when any of a builder's lives first covered an item.
func (n *node) firstCovered(item int32) record.Time {
	at := never
	for _, coverage := range n.coverage {
		at = min(at, coverage.Time(item))
	}
	return at
}
