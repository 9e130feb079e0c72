package audit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// target holds the bounds of a run, in bytes and seconds. Zero is no bound.
type target struct {
	// strict says that every row of the table fails a run. In one large mesh,
	// the rows that depend on the machine are only reported.
	strict bool

	waitTicks, gatewayTicks, replicatedTicks, loggedMs byHealth

	relayIn, relayInMean, relayInDisturbed, relayOut float64
	setPerLinkTick                                   int
	relayCoresMean, relayMB                          float64

	builderLinks                       int
	builderIn, builderCores, builderMB float64

	machinesCores float64 // of all together
}

// health is how hard a scenario is on the network.
type health int

const (
	healthy health = iota
	// relaysFail also covers builders that go down with the relays in one outage.
	relaysFail
	// buildersFail covers hostile nodes of either role too.
	buildersFail
)

type byHealth [buildersFail + 1]float64

func targetOf(plan *scenario.Plan) target {
	n, tickMs := plan.Network, float64(plan.Tick().Length().Milliseconds())
	if plan.Expect.Target == "" && (n.Shards == 1 || n.FanIn != 4 || plan.RatingAt(scenario.Never) > 5*n.Relays) {
		return target{relayIn: 8.9e6, relayInDisturbed: 13e6, relayOut: 20e6, setPerLinkTick: 32_000, builderLinks: 128, builderIn: 45e6}
	}
	// A builder's bounds are for each 4,000 relays and 20,000 items/s. At 5 items/s
	// for each relay at most, the relays are always the larger multiple.
	scale := max(1, float64(n.Relays)/4000)
	t := target{
		strict: true, waitTicks: byHealth{4, 5, 5}, loggedMs: byHealth{tickMs, tickMs, tickMs},
		relayIn: 1.9e6, relayInDisturbed: 4e6, relayOut: 3.1e6, setPerLinkTick: 4000, relayCoresMean: 0.13, relayMB: 128,
		builderLinks: int(128 * scale), builderIn: 45e6 * scale, builderCores: 2 * scale, builderMB: 2000 * scale,
	}
	switch plan.Expect.Target {
	case scenario.Fast:
		t.waitTicks, t.replicatedTicks, t.loggedMs[healthy] = byHealth{2, 2.5, 3.5}, byHealth{2.5, 4, 4}, 100
		t.builderCores, t.machinesCores, t.gatewayTicks[healthy] = 4*scale, 1280*scale, 3
	case scenario.Large:
		t.waitTicks, t.replicatedTicks = byHealth{3, 4, 4}, byHealth{3.5, 4, 4}
		t.builderIn, t.builderCores, t.builderMB, t.machinesCores = 90e6*scale, 8*scale, 8000*scale, 2048*scale
		t.relayIn, t.relayInMean, t.relayInDisturbed = 8.9e6, 3.5e6, 8.9e6
		t.relayOut, t.setPerLinkTick, t.relayCoresMean, t.relayMB = 0, 0, 0, 0
	}
	return t
}

func (a *audit) health() health {
	onlyBuilders := func(o *scenario.Outage) bool { return len(o.Nodes) > 0 && a.plan.IsBuilder(o.Nodes[0]) }
	switch {
	case len(a.plan.Hostile) > 0 || slices.ContainsFunc(a.world.faults, onlyBuilders):
		return buildersFail
	case a.world.disturbed():
		return relaysFail
	}
	return healthy
}

// checkTarget holds a run under a strict target to its rows on times, refusals and machines.
func (a *audit) checkTarget() {
	if !a.target.strict {
		return
	}
	r, t, health := a.result, a.target, a.health()
	cores := 0
	for _, host := range slices.CompactFunc(slices.Clone(r.Hosts), func(x, y Host) bool { return x.Index == y.Index }) {
		cores += host.Cores
	}
	for _, row := range []struct {
		what       string
		got, bound float64
	}{
		{"the wait's p99, in ticks", r.WaitTicks.P99, t.waitTicks[health]},
		{"the wait of gateways' items, p99 in ticks", r.GatewayWaitTicks.P99, t.gatewayTicks[health]},
		{"acknowledgement to covered, in ticks", r.AckToCoveredTicks, float64(a.coverWithin / a.tick)},
		{"send to acknowledgement, p99 in ms", max(r.AckMs.P99, r.SyncMs.P99), t.loggedMs[health]},
		{"send to a busy relay's sync for replicated, p99 in ms", r.SparedSyncMs.P99, t.loggedMs[health] + sparedTicks*float64(a.tick)},
		{"send to replicated, p99 in ms", r.ReplicatedMs.P99, t.replicatedTicks[health] * float64(a.tick)},
		{"valid items refused, in percent", 100 * a.refusedWithinRating(), 100 * ratedRefusals},
		{"the cores of all machines", float64(cores), t.machinesCores},
	} {
		if row.bound > 0 && row.got > row.bound {
			a.found.add(Bounds, row.what, "%.4g, and may be %v", row.got, row.bound).by(row.got - row.bound)
		}
	}
}
