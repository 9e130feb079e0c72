package place

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func read(t *testing.T, name string) *scenario.Plan {
	t.Helper()
	plan, err := scenario.ReadFile("../../../scenarios/" + name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func hosts(n, cores int) (list []Host) {
	for i := range n {
		list = append(list, Host{Name: fmt.Sprint("host", cores, "-", i), Port: DefaultPort, Cores: cores})
	}
	return list
}

func TestFullSizeIsSpreadEvenly(t *testing.T) {
	plan := read(t, "rated")
	for name, list := range map[string][]Host{
		"large": hosts(250, 8),
		"mixed": slices.Concat(hosts(900, 1), hosts(100, 8)),
	} {
		l, err := New(plan, list, nil)
		if err != nil {
			t.Fatal(err)
		}
		if m := l.Fullest(); m.Fullness() > 0.9 {
			t.Errorf("%s: %s needs %.1f of %d cores", name, m.Name, m.Need, m.Cores)
		}
		addresses := map[string]bool{}
		for n := range plan.Network.Nodes() {
			m := l.Machines[l.MachineOf(n)]
			if !slices.Contains(m.Nodes, n) || !strings.HasPrefix(l.APIAddress(n), m.Name+":") {
				t.Fatalf("%s: node %d is at %s, and on %s, which runs %v", name, n, l.APIAddress(n), m.Name, m.Nodes)
			}
			addresses[l.PeerAddress(n)], addresses[l.APIAddress(n)] = true, true
		}
		if want := PortsPerNode * plan.Network.Nodes(); len(addresses) != want {
			t.Errorf("%s: %d distinct addresses, want %d", name, len(addresses), want)
		}
	}
}

func TestBuildersAndBusyRelaysWeighMore(t *testing.T) {
	plan := read(t, "rated")
	need, err := estimate(plan)
	if err != nil {
		t.Fatal(err)
	}
	relays := need[:plan.Network.Relays]
	idlest, busiest, builder := slices.Min(relays), slices.Max(relays), need[plan.Network.Relays]
	if busiest < 1 || busiest < 4*idlest || builder < 2 {
		t.Errorf("the idlest relay needs %.2f cores, the busiest %.2f and a builder %.2f", idlest, busiest, builder)
	}
}

func TestTheBusiestRelaysMachineIsLeftRoom(t *testing.T) {
	l, err := New(read(t, "sharded"), hosts(128, 8), nil)
	if err != nil {
		t.Fatal(err)
	}
	if busiest, usual := l.Machines[l.MachineOf(0)].Need, l.Machines[127].Need; busiest > usual-0.5 {
		t.Errorf("its machine needs %.1f cores, and another %.1f", busiest, usual)
	}
}

func TestEachMachineHasItsShareOfEveryPhase(t *testing.T) {
	plan := read(t, "sharded")
	l, err := New(plan, hosts(128, 8), nil)
	if err != nil {
		t.Fatal(err)
	}
	var all crowd
	folds := slotsOf(plan)
	crowds := make([]crowd, len(l.Machines))
	for n := range plan.Network.Relays {
		all.add(folds[n], l.Need[n])
		crowds[l.MachineOf(n)].add(folds[n], l.Need[n])
	}
	for i, c := range crowds { // each machine's first node is its busiest relay
		for slot, need := range c.bySlot {
			if share := c.total * all.bySlot[slot] / all.total; need > share+2*l.Need[l.Machines[i].Nodes[0]] {
				t.Errorf("machine %d has %.2f cores of work in slot %d, and its share is %.2f", i, need, slot, share)
			}
		}
	}
}

func TestShardsAndFewerFoldsFitHalfTheMachines(t *testing.T) {
	for name, fits := range map[string]bool{"rated": false, "sharded": true} {
		l, err := New(read(t, name), hosts(128, 8), nil)
		if err != nil {
			t.Fatal(err)
		}
		if m := l.Fullest(); (m.Fullness() < 0.9) != fits {
			t.Errorf("%s: %s needs %.1f of %d cores", name, m.Name, m.Need, m.Cores)
		}
	}
}

func TestOutsideFaultsHitWholeMachines(t *testing.T) {
	plan := read(t, "inclusion")
	l, err := New(plan, hosts(12, 4), plan.Outages)
	if err != nil {
		t.Fatal(err)
	}
	for _, o := range plan.Outages {
		for _, machine := range l.MachinesOf(o.Nodes) {
			spared := slices.IndexFunc(l.Machines[machine].Nodes, func(n int) bool { return !o.Hits(n) })
			if machine == 0 || spared >= 0 {
				t.Errorf("the %s of %v would hit machine %d, which runs %v", o.Kind, o.Nodes, machine, l.Machines[machine].Nodes)
			}
		}
	}
	if _, err := New(plan, hosts(3, 64), plan.Outages); err == nil {
		t.Error("four groups of nodes were put on three machines")
	}
}

func TestClientsKeepTheirPowerAndTheirSide(t *testing.T) {
	plan := read(t, "few-machines")
	l, err := New(plan, hosts(6, 8), plan.Outages)
	if err != nil {
		t.Fatal(err)
	}
	for _, o := range plan.Outages {
		hit := l.MachinesOf(o.Nodes)
		for i, m := range l.Machines {
			want := slices.Contains(hit, i) && o.Kind != scenario.PowerLoss
			if slices.Contains(hit, m.Clients) != want {
				t.Errorf("the %s hits machines %v, and the clients of machine %d are on %d", o.Kind, hit, i, m.Clients)
			}
		}
	}
}

func TestParseHost(t *testing.T) {
	for text, want := range map[string]Host{
		"a":            {"a", DefaultPort, 4},
		"a/16":         {"a", DefaultPort, 16},
		"[::1]:7000/2": {"::1", 7000, 2},
		"a/0":          {},
		"a/many":       {},
		"a:70000":      {},
		":7000":        {},
	} {
		if got, err := ParseHost(text, 4); got != want || (err != nil) != (want == Host{}) {
			t.Errorf("%s: got %v, %v; want %v", text, got, err, want)
		}
	}
	if _, err := ParseHost("a", 0); err == nil {
		t.Error("a host was given cores that nobody stated")
	}
}

func TestAMachinesRelaysFoldInBothHalvesOfATick(t *testing.T) {
	plan := read(t, "rated")
	l, err := New(plan, hosts(256, 8), nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range l.Machines {
		var halves [2]int
		for _, n := range m.Nodes {
			halves[n%2]++
		}
		if max(halves[0], halves[1]) > 10 {
			t.Errorf("%s has %d even nodes and %d odd", m.Name, halves[0], halves[1])
		}
	}
}

// On real machines a builder with 100 feeds took 2 cores at a quarter of the full rate.
func TestABuilderOfShardsNeedsRoomForItsFeedsAtAnyRate(t *testing.T) {
	plan := read(t, "sharded-quarter")
	l, err := New(plan, hosts(32, 8), nil)
	if err != nil {
		t.Fatal(err)
	}
	builder := plan.Network.Relays
	if need := l.Need[builder]; need < 1.8 || need > 2.2 {
		t.Errorf("a builder needs %.2f cores", need)
	}
	if beside, usual := len(l.Machines[l.MachineOf(builder)].Nodes)-1, len(l.Machines[31].Nodes); beside > usual-10 {
		t.Errorf("%d relays run beside a builder, and %d on a machine without one", beside, usual)
	}
}

func TestUnderATargetEachBuilderHasAMachine(t *testing.T) {
	plan := fixture.Must(read(t, "sharded").WithTarget(scenario.Fast))
	l := fixture.Must(New(plan, hosts(160, 8), nil))
	for b := plan.Network.Relays; b < plan.Network.Nodes(); b++ {
		if m := l.Machines[l.MachineOf(b)]; len(m.Nodes) != 1 || l.Cores(b) != 8 {
			t.Errorf("node %d is one of %d on its machine, and has %d cores", b, len(m.Nodes), l.Cores(b))
		}
	}
	if slices.ContainsFunc(l.Machines, func(m Machine) bool { return len(m.Nodes) == 0 }) {
		t.Error("a machine was left idle")
	}
	if _, err := New(plan, hosts(1, 32), nil); err != nil {
		t.Errorf("on one machine: %v", err)
	}
}

func TestAGatewayHasItsCoresAndItsClientsElsewhere(t *testing.T) {
	if l := fixture.Must(New(read(t, "gateway"), hosts(1, 32), nil)); l.Cores(5) != 17 {
		t.Errorf("2,000 submissions a second got %d cores", l.Cores(5))
	}
	l := fixture.Must(New(read(t, "large"), hosts(240, 8), nil))
	if own := l.MachineOf(0); len(l.Machines[own].Nodes) != 1 || l.Allowed(0) != 32 || l.ClientOf(scenario.Upload{{Relay: 0}}) == own {
		t.Errorf("the busiest relay is allowed %d cores, on a machine with the nodes %v, or with its clients", l.Allowed(0), l.Machines[own].Nodes)
	}
	if l.ClientOf(scenario.Upload{{Relay: 99}}) != l.MachineOf(99) {
		t.Error("a quiet relay's single items come from another machine")
	}
}

// Told that it had 7 of the 8 cores, it would align its feeds, and take more than its bound from 21 relays that need them.
func TestABuilderIsNotToldThatItHasItsNeighboursCores(t *testing.T) {
	plan := read(t, "sharded")
	l := fixture.Must(New(plan, hosts(128, 8), nil))
	for b := plan.Network.Relays; b < plan.Network.Nodes(); b++ {
		m := l.Machines[l.MachineOf(b)]
		if left := float64(m.Cores) - (m.Need - l.Need[b]); float64(l.Cores(b)) >= left+1 || float64(l.Cores(b)) < l.Need[b] {
			t.Fatalf("node %d is told of %d cores; it needs %.1f, and the relays leave it %.1f", b, l.Cores(b), l.Need[b], left)
		}
	}
}
