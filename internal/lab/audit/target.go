package audit

import "github.com/tidewater-chain/tidewater/internal/lab/scenario"

// target holds the bounds of a network's shape, in bytes and seconds. Zero is no bound.
type target struct {
	// sharded is the second target, in which every row of the table fails a run. In the
	// first, the rows that depend on the machine are only reported.
	sharded bool

	relayIn, relayInDisturbed, relayOut float64
	setPerLinkTick                      int
	relayCoresMean, relayMB             float64

	builderLinks                       int
	builderIn, builderCores, builderMB float64
}

// The rows on time, which fail a run under the second target.
const (
	waitTicks          = 4
	waitTicksDisturbed = 5
)

func targetOf(n scenario.Network) target {
	if n.Shards == 1 || n.FanIn != 4 || n.RatedItemsPerS > 5*n.Relays {
		return target{relayIn: 8.9e6, relayInDisturbed: 13e6, relayOut: 20e6, setPerLinkTick: 32_000, builderLinks: 128, builderIn: 45e6}
	}
	// A builder's bounds are for each 4,000 relays and 20,000 items/s. At 5 items/s
	// for each relay at most, the relays are always the larger multiple.
	scale := max(1, float64(n.Relays)/4000)
	return target{
		sharded: true,
		relayIn: 1.9e6, relayInDisturbed: 4e6, relayOut: 3.1e6, setPerLinkTick: 4000, relayCoresMean: 0.13, relayMB: 128,
		builderLinks: int(128 * scale), builderIn: 45e6 * scale, builderCores: 2 * scale, builderMB: 2000 * scale,
	}
}

// checkTimes holds a run under the second target to its rows on waits and refusals.
func (a *audit) checkTimes() {
	if !a.target.sharded {
		return
	}
	r, wait := a.result, float64(waitTicks)
	if a.world.disturbed() {
		wait = waitTicksDisturbed
	}
	for _, row := range []struct {
		what       string
		got, bound float64
	}{
		{"the wait's p99, in ticks", r.WaitTicks.P99, wait},
		{"acknowledgement to covered, in ticks", r.AckToCoveredTicks, float64(a.coverWithin / a.tick)},
		{"send to acknowledgement, p99 in ms", max(r.AckMs.P99, r.SyncMs.P99), float64(a.tick)},
		{"valid items refused, in percent", 100 * a.refusedWithinRating(), 100 * ratedRefusals},
	} {
		if row.got > row.bound {
			a.found.add(Bounds, row.what, "%.4g, and may be %v", row.got, row.bound)
		}
	}
}
