package audit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/item"
)

// wholeSetPerSegment is what a whole set's encoding may take for each pending segment.
const wholeSetPerSegment = 5

// checkSetEncoding holds every tick on every honest node's link to the bound, but for
// one whole set in a catch-up. A link that is new for no reason in the plan has none.
func (a *audit) checkSetEncoding() {
	r, pending := a.result, segmentCounter{audit: a}
	for node := range a.world.nodes {
		n := &a.world.nodes[node]
		for _, l := range n.links {
			for i, s := range l.Sets {
				if s.At < 0 || s.At >= n.hostile {
					continue
				}
				if s.Bytes <= a.target.setPerLinkTick || a.target.setPerLinkTick == 0 {
					r.SetBytesMax = max(r.SetBytesMax, s.Bytes)
					continue
				}
				what, most, worst := "set encoding on one link in one tick", a.target.setPerLinkTick, &r.SetBytesMax
				if since, catchingUp := a.world.linkCatchUp(l, s.At); catchingUp && i == 0 {
					// News that a segment is gone may take six ticks, and longer to a node that was away.
					what, most, worst = "a whole set's encoding in a catch-up", wholeSetPerSegment*pending.between(node, since-a.coverWithin, s.At), &r.SetBytesCatchUpMax
				}
				if *worst = max(*worst, s.Bytes); s.Bytes > most {
					a.found.add(Bounds, what, "%s sent %s %d bytes at %v, and may send %d", a.name(node), a.name(l.Peer), s.Bytes, s.At, most)
				}
			}
		}
	}
}

// segmentCounter counts pending segments without a node's word for them: a segment is
// what one relay accepted, or injected, in one tick.
type segmentCounter struct {
	*audit
	made, gone [][]record.Time // sorted, by shard; nil until they are first needed
}

// between counts the segments that a node may have held at any time from first to last.
func (c *segmentCounter) between(node int, first, last record.Time) (count int) {
	if c.made == nil {
		c.list()
	}
	for shard := range c.made {
		if c.plan.IsBuilder(node) || c.world.nodes[node].shard == shard {
			count += before(c.made[shard], last) - before(c.gone[shard], first)
		}
	}
	return count
}

func (c *segmentCounter) list() {
	type name struct {
		relay int
		tick  record.Time
	}
	gone := map[name]record.Time{}
	for _, s := range c.ledger.sends {
		if n := (name{int(s.relay), s.answered / c.tick}); s.outcome == record.Accepted {
			gone[n] = max(gone[n], c.ledger.items[s.item].gone())
		}
	}
	for _, s := range c.injections {
		for t := record.Time(s.Second) * second; t < record.Time(s.Second+1)*second; t += c.tick {
			gone[name{s.Node, t / c.tick}] = t + record.At(item.MaxLifetime)
		}
	}
	c.made, c.gone = make([][]record.Time, c.plan.Network.Shards), make([][]record.Time, c.plan.Network.Shards)
	for n, at := range gone {
		shard := c.world.nodes[n.relay].shard
		c.made[shard], c.gone[shard] = append(c.made[shard], n.tick*c.tick), append(c.gone[shard], at)
	}
	for shard := range c.made {
		slices.Sort(c.made[shard])
		slices.Sort(c.gone[shard])
	}
}

// before counts the sorted times that are earlier than t.
func before(times []record.Time, t record.Time) int {
	i, _ := slices.BinarySearch(times, t)
	return i
}
