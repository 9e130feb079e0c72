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

	hosts []int
	cores int
}

func (g *group) pressure() float64 { return g.need / float64(g.cores) }

// groupNodes groups the nodes by which of the outages hit them. The first group is
// those that none hits, even if there are no such nodes.
func groupNodes(need []float64, outages []scenario.Outage) []*group {
	hits := make([]bool, len(outages))
	groups := []*group{{hits: slices.Clone(hits)}}
	byHits := map[string]*group{fmt.Sprint(hits): groups[0]}
	for n, cores := range need {
		for i := range outages {
			hits[i] = outages[i].Hits(n)
		}
		g := byHits[fmt.Sprint(hits)]
		if g == nil {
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
		return fmt.Errorf("the faults applied from outside split the nodes into %d groups that can't share a machine, and there are %d hosts",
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
// Some relays all fold in one half of a tick, and the rest in the other. So a
// host counts as a little fuller to the kind of which it has more.
func (l *Layout) pack(g *group, plan *scenario.Plan) {
	need, surplusOfEarly := l.Need, make([]float64, len(l.Machines))
	slices.SortStableFunc(g.nodes, func(a, b int) int { return cmp.Compare(need[b], need[a]) })
	for _, n := range g.nodes {
		sign := 1.0
		if plan.IsBuilder(n) {
			sign = 0
		} else if plan.Phase(n) >= plan.Tick().Length()/2 {
			sign = -1
		}
		fullness := func(h int) float64 {
			return (l.Machines[h].Need + need[n] + sign*surplusOfEarly[h]/4) / float64(l.Machines[h].Cores)
		}
		h := slices.MinFunc(g.hosts, func(a, b int) int { return cmp.Compare(fullness(a), fullness(b)) })
		surplusOfEarly[h] += sign * need[n]
		l.Machines[h].Need += need[n]
		l.Machines[h].Nodes = append(l.Machines[h].Nodes, n)
		l.machine[n] = h
	}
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
