// Package place decides which machine runs which node.
//
// A layout is a pure function of the plan and the list of hosts, so every machine
// works out the same one by itself. One machine is the case of one host.
package place

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// PortsPerNode counts a node's ports: one for peers, and the next for clients.
const PortsPerNode = 2

// A Machine is a host with its share of a run.
type Machine struct {
	Host
	Nodes []genesis.Node // in order
	// Need estimates how many cores its nodes and their clients keep busy.
	Need float64
	// Clients is the index of the machine that plays its relays' clients. That is
	// this one, unless it loses power, and the record of its last answers with it.
	Clients int
}

// Fullness is the share of the machine's cores that it is estimated to need.
func (m Machine) Fullness() float64 { return m.Need / float64(m.Cores) }

// A Layout says where every node of a plan runs.
type Layout struct {
	Machines []Machine
	// Need estimates how many cores each node keeps busy.
	Need []float64

	relays  int
	machine []int // by node
	loners  map[genesis.Node]int
	gateway map[genesis.Node]int // as in Plan.Gateways
	commons []int                // the machines that may play any relay's clients
}

// New spreads a plan's nodes over hosts. Each outage in apart is applied from
// outside, which can only be done to whole machines: its nodes share no machine
// with others. Host 0 is hit by none of them. Under a target, builders and
// gateways have hosts to themselves: those after host 0, gateways first.
func New(plan *scenario.Plan, hosts []Host, apart []scenario.Outage) (*Layout, error) {
	need, err := estimate(plan)
	if err != nil {
		return nil, err
	}
	l := &Layout{Need: need, relays: plan.Network.Relays, machine: make([]int, len(need)), loners: loners(plan, len(hosts)), gateway: plan.Gateways()}
	for _, host := range hosts {
		l.Machines = append(l.Machines, Machine{Host: host})
	}
	groups := groupNodes(need, apart, func(n genesis.Node) bool { return l.loners[n] > 0 })
	if err := shareHosts(groups, hosts); err != nil {
		return nil, err
	}
	if len(apart) == 0 { // or a fault from outside would come between a client and its relay
		l.commons = groups[0].hosts
	}
	for _, g := range groups {
		l.pack(g, plan)
		if err := l.seatClients(g, groups, apart, plan); err != nil {
			return nil, err
		}
	}
	for i, m := range l.Machines {
		slices.Sort(m.Nodes)
		if last := m.Port + (PortsPerNode+plan.MostMoves())*len(m.Nodes) - 1; last > 65535 {
			return nil, fmt.Errorf("host %d (%s) would need ports %d to %d", i, m.Name, m.Port, last)
		}
	}
	return l, nil
}

// MachineOf returns the index of the machine that runs a node.
func (l *Layout) MachineOf(n genesis.Node) int { return l.machine[n] }

// Cores is how many cores a node is told that it has: twice its estimated need, and one
// for the tick. A hundred processes that each take the whole machine for theirs spend it
// on spinning threads. A gateway has what its load needs, and a node that is alone on its machine has all of it.
//
// A builder chooses its schedule by its cores, so it is not told of those that its neighbours keep busy, up to half of the machine.
func (l *Layout) Cores(n genesis.Node) int {
	m := l.Machines[l.machine[n]]
	if len(m.Nodes) == 1 {
		return m.Cores
	}
	most := m.Cores
	if n >= l.relays {
		most -= min(int(m.Need-l.Need[n]), m.Cores/2)
	}
	return min(most, cmp.Or(l.gateway[n], int(math.Ceil(2*l.Need[n]))+1))
}

// MachinesOf returns the indexes of the machines that run any of the nodes, in order.
func (l *Layout) MachinesOf(nodes []genesis.Node) []int {
	var machines []int
	for _, n := range nodes {
		machines = append(machines, l.machine[n])
	}
	slices.Sort(machines)
	return slices.Compact(machines)
}

// Fullest returns the machine with the least room.
func (l *Layout) Fullest() Machine {
	return slices.MaxFunc(l.Machines, func(a, b Machine) int { return cmp.Compare(a.Fullness(), b.Fullness()) })
}

// PeerAddress is where a node listens for its peers.
func (l *Layout) PeerAddress(n genesis.Node) string { return l.address(n, 0) }

// MovedAddress is where it listens for them after so many moves. Those ports follow all the others of its machine.
func (l *Layout) MovedAddress(n genesis.Node, moves int) string {
	if moves == 0 {
		return l.PeerAddress(n)
	}
	m := l.Machines[l.machine[n]]
	slot, _ := slices.BinarySearch(m.Nodes, n)
	return net.JoinHostPort(m.Name, strconv.Itoa(m.Port+(PortsPerNode+moves-1)*len(m.Nodes)+slot))
}

// APIAddress is where a node listens for its clients.
func (l *Layout) APIAddress(n genesis.Node) string { return l.address(n, 1) }

func (l *Layout) address(n genesis.Node, offset int) string {
	m := l.Machines[l.machine[n]]
	slot, _ := slices.BinarySearch(m.Nodes, n)
	return net.JoinHostPort(m.Name, strconv.Itoa(m.Port+PortsPerNode*slot+offset))
}
