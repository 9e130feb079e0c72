package search

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// sequels draws trouble in two steps, which independent faults hardly ever line up. Nobody is hostile.
// The simulator has no read errors, provers' processes, copied folders or pruning: conformance/plays/sequels.py draws those.
func sequels(seed uint64) []byte {
	d := &draft{Rand: rand.New(rand.NewPCG(seed, 0x5e9e15))}
	d.relays, d.builders, d.rating = 9+d.IntN(12), pick(d, 4, 4, 7), pick(d, 40, 100, 200)
	d.network = fmt.Sprintf("shards = %d\nfan_in = %d\nblock_interval = \"2s\"\nround_trip = [\"20ms\", \"200ms\"]\n", pick(d, 1, 1, 2, 3), pick(d, 4, 8))
	pick(d, d.deadAfterACut, d.slowThenClear, d.unwitnessedChange)()
	lifetime := pick(d, `["20s", "40s"]`, `["45s", "60s"]`, `["90s", "110s"]`)
	d.loads = []load{{0, d.healed + 3*calm, pick(d, 0.25, 0.5), fmt.Sprintf("relay_skew = %.1f\nlifetime = %s\nsenders = 8\n", pick(d, 0, 1.5), lifetime)}}
	return d.file(fmt.Sprint("sequels-", seed), seed)
}

// longFault begins after the launch, and lasts for many blocks.
func (d *draft) longFault(kind scenario.FaultKind, least time.Duration) fault {
	f := fault{kind: kind, at: d.between(calm, chaos)}
	f.until = f.at + d.between(least, 5*longestFault)
	d.healed = max(d.healed, f.until)
	return f
}

// deadAfterACut has the busiest relays cut off with some builders, and die for good about when the cut heals.
func (d *draft) deadAfterACut() {
	cut, last := d.longFault(pick(d, scenario.Partition, scenario.Partition, scenario.OneWay), calm), d.IntN(d.relays/3)
	cut.relays, cut.builders = fmt.Sprint("0-", last), fmt.Sprint("0-", d.IntN(d.builders/2))
	d.faults = []fault{cut}
	d.tables += fmt.Sprintf("\n[[fault]]\nkind = %q\nat = %q\nrelays = \"0-%d\"\n", scenario.Kill, cut.until+d.between(-2*time.Second, time.Second), d.IntN(last+1))
}

// slowThenClear holds back what some nodes send, which then arrives all at once.
func (d *draft) slowThenClear() {
	f := d.longFault(pick(d, scenario.Delay, scenario.Line), calm)
	whom := pick(d, [2]string{"", oneNode}, [2]string{"", "50%"}, [2]string{"0", ""}, [2]string{"33%", oneNode})
	if f.relays, f.builders = whom[0], whom[1]; f.kind == scenario.Delay {
		f.by = pick(d, "1s", "3500ms", "8s")
	}
	if d.faults = []fault{f}; f.kind == scenario.Line {
		d.tables += fmt.Sprintf("down_mbit = %d\nup_mbit = %d\n", pick(d, 2, 8, 50), pick(d, 1, 2, 8))
	}
}

// unwitnessedChange changes the roster while too many relays are away to witness that. Meanwhile a builder may fail too.
func (d *draft) unwitnessedChange() {
	away := d.longFault(pick(d, scenario.Kill, scenario.Pause, scenario.Partition), changeTime)
	away.relays = fmt.Sprint(d.relays/2, "-", d.relays-1)
	d.faults = []fault{away}
	at := away.at + d.between(0, calm)
	d.change(d.IntN(d.relays/2), pick(d, scenario.ChangeKinds...), at, away.until+changeTime)
	if !d.oneIn(3) {
		f := fault{kind: pick(d, scenario.Kill, scenario.PowerLoss, scenario.Rollback, scenario.Wipe), at: at + d.between(0, longestFault), builders: oneNode}
		f.until = f.at + d.between(startTime, calm)
		d.faults = append(d.faults, f)
	}
}
