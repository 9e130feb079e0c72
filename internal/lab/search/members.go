package search

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// changeTime is enough for a change on a healthy chain: to stop, for a block, and for the amendment's lead.
const changeTime = 14 * time.Second

// members draws 6 to 32 relays in up to three shards, a chain, and up to three faults. Up to half
// of the relays join, leave, move or change keys among those faults, and some do a second thing later.
func members(seed uint64) []byte {
	d := &draft{Rand: rand.New(rand.NewPCG(seed, 0x5ea7))}
	d.relays, d.builders, d.rating = 6+d.IntN(pick(d, 7, 27)), pick(d, 1, 2, 4, 4), pick(d, 20, 40)
	d.network = fmt.Sprintf("shards = %d\nfan_in = %d\nblock_interval = \"2s\"\nround_trip = %s\n",
		min(pick(d, 1, 1, 2, 3), d.relays/leastShard), pick(d, 4, 8), pick(d, `["1ms", "1ms"]`, `["20ms", "200ms"]`))
	for range d.IntN(4) {
		f, later := d.fault(), d.between(0, chaos) // so that they also meet changes as those come into force
		if f.kind == scenario.Skew {
			f.relays, f.builders = oneNode, "" // see withOneWrongClock: a change starts processes too
		}
		f.at, f.until = f.at+later, f.until+later
		d.faults, d.healed = append(d.faults, f), max(d.healed, f.until)
	}
	chainHealed := d.healed
	for _, relay := range d.Perm(d.relays)[:1+d.IntN(d.relays/2)] {
		kind, at := pick(d, scenario.ChangeKinds...), d.between(0, chaos)
		d.change(relay, kind, at, max(at, chainHealed)+changeTime)
		if !kind.Vacates() && d.oneIn(4) {
			second, next := pick(d, scenario.Move, scenario.Rekey, scenario.Replace), at+changeTime+d.between(0, chaos/2)
			d.change(relay, second, next, max(next, chainHealed+changeTime)+changeTime)
		}
	}
	d.loads = []load{d.load(0, d.healed+calm, 1/float64(pick(d, 1, 2)))}
	return d.file(fmt.Sprint("members-", seed), seed)
}

// change is given the time by which it is in force, even if faults halt the chain.
func (d *draft) change(relay int, kind scenario.ChangeKind, at, over time.Duration) {
	d.healed = max(d.healed, over)
	d.tables += fmt.Sprintf("\n[[change]]\nkind = %q\nat = %q\nfor = %q\nrelays = \"%d\"\n", kind, at, changeTime, relay)
}
