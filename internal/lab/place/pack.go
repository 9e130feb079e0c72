package place

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// A group is nodes that may share machines with each other and with no others.
type group struct {
	nodes []int
	need  float64 // cores
	hits  []bool  // by outage
	alone bool    // it is one node, which has one host to itself

	hosts []int
	cores int
}

func (g *group) pressure() float64 {
	if g.alone {
		return 0
	}
	return g.need / float64(g.cores)
}

// groupNodes groups the nodes by which of the outages hit them. The first group is
// those that none hits, even if there are no such nodes.
func groupNodes(need []float64, outages []scenario.Outage, alone func(node int) bool) []*group {
	hits := make([]bool, len(outages))
	groups := []*group{{hits: slices.Clone(hits)}}
	byHits := map[string]*group{fmt.Sprint(hits): groups[0]}
	for n, cores := range need {
		for i := range outages {
			hits[i] = outages[i].Hits(n)
		}
		g := byHits[fmt.Sprint(hits)]
		if alone(n) {
			g = &group{hits: slices.Clone(hits), alone: true}
			groups = append(groups, g)
		} else if g == nil {
			g = &group{hits: slices.Clone(hits)}
			byHits[fmt.Sprint(hits)], groups = g, append(groups, g)
		}
		g.nodes, g.need = append(g.nodes, n), g.need+cores
	}
	return groups
}

// shareHosts gives the first groups the first hosts, one each, and every further
// host to the group that is shortest of cores.
func shareHosts(groups []*group, hosts []Host) error {
	if len(groups) > len(hosts) {
		return fmt.Errorf("the target and the faults applied from outside split the nodes into %d groups that can't share a machine, and there are %d hosts",
			len(groups), len(hosts))
	}
	for h, host := range hosts {
		var g *group
		if h < len(groups) {
			g = groups[h]
		} else {
			g = slices.MaxFunc(groups, func(a, b *group) int { return cmp.Compare(a.pressure(), b.pressure()) })
		}
		g.hosts = append(g.hosts, h)
		g.cores += host.Cores
	}
	return nil
}

// pack puts the group's nodes, heaviest first, each on the host that it leaves
// least full. So builders and busy relays are spread out before the many light
// relays level what is left.
//
// A relay does most of its work at one phase of the tick. So a host counts as
// fuller to it by how much more than its share of the work is at that phase.
func (l *Layout) pack(g *group, plan *scenario.Plan) {
	need, taken, crowds := l.room(plan), make([]float64, len(l.Machines)), make([]crowd, len(l.Machines))
	fold := slices.Min(l.Need[:plan.Network.Relays]) // what a busier one needs besides is spread over the tick
	var all crowd
	slot := slotsOf(plan)
	for n := range plan.Network.Relays {
		all.add(slot[n], fold)
	}
	slices.SortStableFunc(g.nodes, func(a, b int) int { return cmp.Compare(need[b], need[a]) })
	for _, n := range g.nodes {
		at := slot[n]
		fullness := func(h int) float64 {
			cores := taken[h] + need[n]
			if !plan.IsBuilder(n) {
				cores += crowds[h].surplus(at, &all) / 4
			}
			return cores / float64(l.Machines[h].Cores)
		}
		h := slices.MinFunc(g.hosts, func(a, b int) int { return cmp.Compare(fullness(a), fullness(b)) })
		if !plan.IsBuilder(n) {
			crowds[h].add(at, fold)
		}
		taken[h] += need[n]
		l.Machines[h].Need += l.Need[n]
		l.Machines[h].Nodes = append(l.Machines[h].Nodes, n)
		l.machine[n] = h
	}
}

// networkCores is what real machines spent outside their nodes, for each relay. A builder's need includes its own.
const networkCores = 0.025

// room is the cores to set aside for each node. A busy thread gets no more of a crowded machine
// than an idle relay's fold does, so what a relay needs beyond twice the mean counts double.
func (l *Layout) room(plan *scenario.Plan) []float64 {
	room := slices.Clone(l.Need)
	relays, usual := room[:plan.Network.Relays], 0.0
	for _, need := range relays {
		usual += 2 * need / float64(len(relays))
	}
	for n, need := range relays {
		relays[n] += max(0, need-usual) + networkCores
	}
	return room
}

// slots divides a tick into parts about as long as a fold.
const slots = 8

func slotsOf(plan *scenario.Plan) (byNode []int) {
	for _, phase := range plan.Phases() {
		byNode = append(byNode, int(phase*slots/plan.Tick().Length()%slots))
	}
	return byNode
}

// A crowd is the cores that some relays need, by the slot in which they fold.
type crowd struct {
	bySlot [slots]float64
	total  float64
}

func (c *crowd) add(slot int, need float64) {
	c.bySlot[slot], c.total = c.bySlot[slot]+need, c.total+need
}

// surplus is how much larger the crowd would be if all its slots were as full as this one, beside the whole network's.
func (c *crowd) surplus(slot int, all *crowd) float64 {
	return c.bySlot[slot]*all.total/all.bySlot[slot] - c.total
}

// seatClients finds the clients of a group's relays machines that keep their power,
// and that are on the same side of every other outage, so that they always get through.
func (l *Layout) seatClients(g *group, groups []*group, outages []scenario.Outage, plan *scenario.Plan) error {
	want := slices.Clone(g.hits)
	for i, o := range outages {
		want[i] = want[i] && o.Kind != scenario.PowerLoss
	}
	seats := g.hosts
	if safe := slices.IndexFunc(groups, func(other *group) bool { return slices.Equal(other.hits, want) }); safe >= 0 {
		seats = groups[safe].hosts
	} else if relay := slices.Min(g.nodes); !plan.IsBuilder(relay) {
		return fmt.Errorf("relay %d loses power, and its clients have nowhere to run: "+
			"every node on its side of the other faults from outside loses power too", relay)
	}
	for i, h := range g.hosts {
		l.Machines[h].Clients = seats[i%len(seats)]
	}
	return nil
}
