package search

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// longestOutage is of a long cut or a halt. Items outlive it, so that there is a backlog.
const longestOutage = 70 * time.Second

// wide draws one kind of trouble that the other families are too small or too short for. Nobody is hostile.
func wide(seed uint64) []byte {
	d := &draft{Rand: rand.New(rand.NewPCG(seed, 0x71de5))}
	d.relays, d.builders, d.rating = 12+d.IntN(29), pick(d, 4, 4, 7), pick(d, 100, 200)
	d.network = fmt.Sprintf("shards = %d\nfan_in = %d\nround_trip = [\"20ms\", \"200ms\"]\n", 1+d.IntN(4), pick(d, 4, 4, 8))
	pick(d, d.manyRelays, d.longOutage, d.longTick, d.shortBuilders)()
	return d.file(fmt.Sprint("wide-", seed), seed)
}

// manyRelays has so many that each has one builder, and a cut or a crash leaves some with no link that they were using.
func (d *draft) manyRelays() {
	d.relays = 200 + d.IntN(300)
	d.network += fmt.Sprintf("block_interval = %q\n", pick(d, "0s", "2s"))
	f := fault{kind: pick(d, scenario.Partition, scenario.Partition, scenario.OneWay, scenario.Kill), at: d.between(2*time.Second, 4*time.Second)}
	f.until, f.relays, f.builders = f.at+d.between(time.Second, longestFault), pick(d, "10%", "33%", "50%"), pick(d, "", oneNode, "50%")
	d.faults, d.loads = []fault{f}, []load{d.load(0, f.until+calm/2, 0.9)}
}

// longOutage is a cut, or a halt for want of half of the builders.
func (d *draft) longOutage() {
	d.network += "block_interval = \"2s\"\n"
	f := fault{kind: pick(d, scenario.Partition, scenario.OneWay, scenario.Kill, scenario.Pause), at: d.between(0, chaos), builders: pick(d, oneNode, "50%", "50%")}
	if f.until = f.at + d.between(longestFault, longestOutage); f.kind == scenario.Partition || f.kind == scenario.OneWay {
		f.relays = pick(d, "", "33%", "50%")
	}
	d.faults, d.loads = []fault{f}, []load{longLived(0, f.until+3*calm, 0.25)}
}

// longTick has a fault, an overload or both.
func (d *draft) longTick() {
	tick := pick(d, time.Second, 1500*time.Millisecond, 2*time.Second, 3*time.Second)
	d.network += fmt.Sprintf("tick = %q\nblock_interval = %q\n", tick, 2*tick)
	trouble := d.IntN(3)
	if trouble > 0 {
		d.faults = []fault{d.fault()}
	}
	if trouble < 2 {
		from := d.between(chaos/2, chaos)
		d.loads = []load{longLived(from, from+d.between(measuredOverload, 2*measuredOverload), pick(d, 1.0, 2))}
		d.healed = max(d.healed, d.loads[0].until)
	}
	d.loads = append(d.loads, longLived(0, d.healed+10*tick, 0.5))
}

// shortBuilders takes cores or bandwidth from one builder, or from many.
func (d *draft) shortBuilders() {
	d.network += "block_interval = \"2s\"\n"
	at, length, kind := d.between(0, chaos), d.between(2*time.Second, 4*longestFault), pick(d, scenario.ShortageKinds...)
	d.tables += fmt.Sprintf("\n[[fault]]\nkind = %q\nat = %q\nfor = %q\nbuilders = %q\n", kind, at, length, pick(d, oneNode, "50%", "all"))
	if kind == scenario.Starve {
		d.tables += "cores = 1\n"
	} else {
		d.tables += fmt.Sprintf("down_mbit = %d\nup_mbit = %d\n", pick(d, 25, 40, 100), pick(d, 5, 12, 25))
	}
	d.loads = []load{d.load(0, at+length+calm, 0.25)}
}

func longLived(from, until time.Duration, share float64) load {
	return load{from, until, share, "lifetime = [\"90s\", \"110s\"]\nsenders = 8\n"}
}
