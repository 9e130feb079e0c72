package search

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// With so many relays for each builder, each relay has only one, as in the target.
const relaysPerLoneBuilder = 64

// traitors draws everything at once: 4 to 13 builders, of which fewer than a third turn hostile, up to a tenth
// of the relays in any kind, shards, faults, and sometimes a shortage, an overload or changes to the roster.
func traitors(seed uint64) []byte {
	d := &draft{Rand: rand.New(rand.NewPCG(seed, 0xb01d))}
	d.relays, d.builders, d.rating = 8+d.IntN(pick(d, 9, 33)), pick(d, 4, 4, 5, 7, 7, 10, 13), pick(d, 20, 50, 100)
	if d.oneIn(12) {
		d.relays, d.builders = 4*relaysPerLoneBuilder, 4
	}
	shards, chained := min(pick(d, 1, 2, 2, 3, 4), d.relays/leastShard), !d.oneIn(4)
	d.network = fmt.Sprintf("shards = %d\nfan_in = %d\nblock_interval = %q\nround_trip = %s\n", shards, pick(d, 4, 4, 8),
		map[bool]string{true: "2s", false: "0s"}[chained], pick(d, `["2ms", "40ms"]`, `["20ms", "200ms"]`, `["20ms", "200ms"]`))
	for range pick(d, 0, 0, 1, 2) {
		d.faults = append(d.faults, d.fault())
	}
	spare := (d.builders-1)/3 - d.turncoats(chained)
	kind := pick(d, "", scenario.Amplify, scenario.Censor, pick(d, scenario.RelayKinds...))
	if kind != "" {
		// The model of the chain fetches nothing, so it would not feel private blocks. The others came after the seeds had their meaning.
		leftOut := []string{"private-blocks", "empty-set", "a-fifth", "invented-in-turns"}
		d.gang(shards, kind, slices.DeleteFunc(slices.Clone(scenario.Attacks[kind]), func(a string) bool { return slices.Contains(leftOut, a) }))
	}
	quiet := len(d.faults) == 0 && kind != scenario.Flood && kind != scenario.Squat
	overloaded := false
	switch trouble := d.IntN(8); {
	case trouble == 0:
		d.shortage()
		quiet = false
	case trouble == 1:
		overloaded, quiet = true, false
	case trouble < 4 && chained:
		d.reseat(spare > 0)
	}
	if quiet {
		d.healed = max(d.healed, refusalsCount)
		d.tables += "\n[expect]\nmax_refused_within_rating = 0.001\n" // a gang may inject enough to make an overload
	}
	if d.loads = []load{d.load(0, d.healed+calm, 0.5)}; overloaded {
		d.overload(1, 2)
	}
	return d.file(fmt.Sprint("traitors-", seed), seed)
}

// turncoats turns fewer than a third of the builders, and returns how many. Half of the time they are all of one kind.
func (d *draft) turncoats(chained bool) int {
	kinds := scenario.RelayKinds
	if chained {
		kinds = scenario.BuilderKinds
	}
	draw := func() scenario.HostileKind { // those that can't be convicted last, and so do most harm
		return pick(d, scenario.Lie, scenario.Censor, pick(d, kinds...), pick(d, kinds...))
	}
	most := (d.builders - 1) / 3
	n, kind, alike := pick(d, most, 1+d.IntN(most)), draw(), d.oneIn(2)
	for _, builder := range d.Perm(d.builders)[:n] {
		if !alike {
			kind = draw()
		}
		from := d.between(0, chaos/2)
		d.healed = max(d.healed, from+chaos/2)
		d.tables += fmt.Sprintf("\n[[hostile]]\nkind = %q\nbuilders = \"%d\"\nfrom = %q\n", kind, builder, from)
		if d.oneIn(2) {
			d.tables += fmt.Sprintf("attack = %q\n", pick(d, scenario.FirstBuilderAttacks(kind)...))
		}
	}
	return n
}

// reseat changes up to three honest relays' seats, and an honest builder's if the chain can do without it.
func (d *draft) reseat(builder bool) {
	for i, f := range d.faults {
		if f.kind == scenario.Skew {
			d.faults[i].relays, d.faults[i].builders = oneNode, "" // see withOneWrongClock: a change starts processes too
		}
	}
	chainHealed := d.healed
	change := func(role string, kinds ...scenario.ChangeKind) {
		at := d.between(0, chaos)
		d.healed = max(d.healed, max(at, chainHealed)+changeTime)
		d.tables += fmt.Sprintf("\n[[change]]\nkind = %q\nat = %q\nfor = %q\n%s = %q\n", pick(d, kinds...), at, changeTime, role, "0.1%")
	}
	for range 1 + d.IntN(3) {
		change("relays", scenario.ChangeKinds...)
	}
	if builder {
		d.network += "no_exit_queue = true\n" // which takes minutes, where a change has changeTime
		change("builders", scenario.Move, scenario.Rekey, scenario.Replace)
	}
}
