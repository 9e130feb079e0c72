package sim_test

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
	"github.com/tidewater-chain/tidewater/set"
)

// during adds up a figure over some nodes' samples, and returns its mean for a second.
func during(r *record.Record, from, until int, read func(record.Sample) int64) float64 {
	var total int64
	for _, s := range r.Samples {
		if s.Second >= from && s.Second < until {
			total += read(s)
		}
	}
	return float64(total) / float64(until-from)
}

func cpuMs(s record.Sample) int64 { return s.CPUMs }

func TestNodesShareTheirMachinesOnAnyNumberOfThreads(t *testing.T) {
	scenario := file(24, 2, "0s", `round_trip = ["20ms", "200ms"]`)
	rec, result := run(t, scenario, sim.Options{Machines: 12, Cores: 2, Threads: 1})
	var busyMs float64
	for _, m := range rec.Machine.Simulated {
		for s := 2; s < 10; s++ {
			busyMs += 10 * float64(m.BusyPercent[s]-m.StolenPercent[s]) * float64(m.Cores) / 8
		}
	}
	// The machines also run the clients.
	kernelMs := sim.KernelByte / 1e6 * during(rec, 2, 10, func(s record.Sample) int64 { return s.In + s.Out })
	if nodesMs := during(rec, 2, 10, cpuMs) + kernelMs; busyMs < nodesMs || busyMs > 1.2*nodesMs || result.Machines != 12 || len(result.Hosts) != 12 {
		t.Errorf("the nodes used %.0f ms a second, and the %d hosts were busy for %.0f", nodesMs, len(result.Hosts), busyMs)
	}
	if again, _ := run(t, scenario, sim.Options{Machines: 12, Cores: 2, Threads: 8}); !reflect.DeepEqual(rec, again) {
		t.Error("eight threads made another record than one did")
	}
	if _, crowded := run(t, scenario, sim.Options{Machines: 1, Cores: 1}); crowded.WaitTicks.P50 < 1.5*result.WaitTicks.P50 {
		t.Errorf("the median wait is %.2f ticks on one core, and %.2f on 24", crowded.WaitTicks.P50, result.WaitTicks.P50)
	}
}

func TestStarvedNodesHaveOnlyTheirCoresUntilItEnds(t *testing.T) {
	rec, _ := run(t, file(24, 2, "0s", fault(scenario.Starve, "all", "2s", "5s")+"builders = \"all\"\ncores = 1\n"), sim.Options{})
	// Work is counted when it is asked for, so the first second of the shortage has more.
	if short, after := during(rec, 4, 7, cpuMs), during(rec, 8, 10, cpuMs); math.Abs(short-1000) > 250 || after < 1500 {
		t.Errorf("the nodes used %.0f ms a second on one core, and %.0f afterwards", short, after)
	}
}

func TestALineHoldsEachDirectionToItsRate(t *testing.T) {
	for line, read := range map[string]func(record.Sample) int64{
		"down_mbit = 8\nup_mbit = 1000\n": func(s record.Sample) int64 { return s.In },
		"down_mbit = 1000\nup_mbit = 8\n": func(s record.Sample) int64 { return s.Out },
	} {
		rec, _ := run(t, file(12, 1, "0s", fault(scenario.Line, "0", "2s", "5s")+line), sim.Options{})
		ofRelay0 := func(s record.Sample) int64 { return read(s) * int64(1-min(1, s.Node)) }
		// A write counts when it is through, so those under way at the end are missing.
		if before, thin := during(rec, 0, 2, ofRelay0), during(rec, 2, 7, ofRelay0); before < 1.2e6 || thin > 1.01e6 || thin < 0.7e6 {
			t.Errorf("with %q: %.0f bytes a second, and %.0f before", line, thin, before)
		}
	}
}

// talker stands in for a builder. The first dials the second and sends it megabytes and then a beat, all in one step.
type talker struct {
	core.Machine
	peer, sends     int
	heard           int
	lastHeard       time.Duration
	lost, overtaken bool
}

func (m *talker) Step(now core.Now, event core.Event) (effects []core.Effect) {
	switch e := event.(type) {
	case core.Wake:
		if m.sends > 0 {
			effects = append(effects, core.Dial{Peer: m.peer})
		}
	case core.Connected:
		for i := 0; i < m.sends && e.Peer == m.peer; i++ {
			effects = append(effects, core.Send{Peer: e.Peer, Message: &wire.Notice{Encoded: megabyte}})
		}
		if m.sends > 0 && e.Peer == m.peer {
			effects = append(effects, core.Send{Peer: e.Peer, Message: new(wire.Beat)})
		}
	case core.Received:
		if e.Peer == m.peer && e.Message.Kind() == wire.KindBeat {
			m.overtaken = m.heard == 0
		} else if e.Peer == m.peer {
			m.heard, m.lastHeard = m.heard+1, now.Steady
		}
	case core.Disconnected:
		m.lost = m.lost || e.Peer == m.peer
	}
	return effects
}

var megabyte = make([]byte, 1<<20)

func TestALinkBetweenBuildersHasTheWindowAndTheQueueOfARealOne(t *testing.T) {
	talk := func(megabytes int) (from, to *talker) {
		talkers := map[int]*talker{2: {peer: 3, sends: megabytes}, 3: {peer: 2}}
		run(t, file(2, 2, "0s", `round_trip = ["400ms", "400ms"]`), sim.Options{Wrap: func(c core.Config, m core.Machine) core.Machine {
			if talker := talkers[c.Self]; talker != nil {
				talker.Machine = m
				return talker
			}
			return m
		}})
		return talkers[2], talkers[3]
	}
	// The handshake takes three round trips, and each window after the first another.
	if from, to := talk(31); from.lost || !to.overtaken || to.heard != 31 || to.lastHeard < 6*400*time.Millisecond {
		t.Errorf("of 31 MiB, %d arrived by %v; the link was lost: %v; the beat came first: %v", to.heard, to.lastHeard, from.lost, to.overtaken)
	}
	if from, to := talk(32); !from.lost || !to.lost || to.heard > 0 {
		t.Errorf("of 32 MiB, %d arrived; the ends lost the link: %v, %v", to.heard, from.lost, to.lost)
	}
}

func TestARelayWhoseTimeNobodyDeniesDialsOnlyItsOwnBuilders(t *testing.T) {
	const relays = 12
	rec, _ := run(t, `name = "restart"
seed = 1
network = {relays = 12, builders = 7, prover = "free", rated_items_per_s = 100, block_interval = "0s", round_trip = ["20ms", "200ms"]}
load = [{from = "0s", until = "5s", items_per_s = 10, lifetime = ["6s", "6s"]}]
fault = [{kind = "kill", at = "1s", for = "1s", relays = "0-3"}]`, sim.Options{})
	var builders [relays]set.Bitmap
	for _, link := range rec.Links {
		if link.Node < relays && link.Peer >= relays && link.Up > record.Second {
			builders[link.Node].Add(link.Peer)
		}
	}
	for relay, linked := range builders[:4] {
		if linked.Len() != overlay.MaxBuilderLinks {
			t.Errorf("after its restart, relay %d linked to %d builders", relay, linked.Len())
		}
	}
}
