package place

import (
	"maps"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// loners gives the cores that a target allows each node which has a machine to itself: the builders and the
// gateways. Nobody has one unless that leaves the other relays a host.
func loners(plan *scenario.Plan, hosts int) map[genesis.Node]int {
	cores := map[genesis.Node]int{}
	maps.Copy(cores, plan.Gateways())
	for builder := plan.Network.Relays; builder < plan.Network.Nodes(); builder++ {
		cores[builder] = scenario.BuilderMachineCores
	}
	if plan.Expect.Target == "" || hosts <= len(cores) {
		return nil
	}
	return cores
}

// Allowed is how many cores the target gives a node that has a machine to itself, and 0 for any other.
func (l *Layout) Allowed(n genesis.Node) int { return l.loners[n] }

// ClientOf returns the index of the machine that makes an upload. Making bundles, or a gateway's
// load, would take more than the relay's own machine has to spare, so the shared machines take turns.
func (l *Layout) ClientOf(u scenario.Upload) int {
	if relay := genesis.Node(u[0].Relay); len(l.commons) == 0 || len(u) == 1 && l.loners[relay] == 0 {
		return l.Machines[l.machine[relay]].Clients
	}
	return l.commons[int(u[0].Seq)%len(l.commons)]
}
