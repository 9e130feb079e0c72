package search

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

const (
	// Clients' items are most of what a run costs, so the steady load is mostLoad a second
	// at most, whatever the rating. A high rating still makes for large segments and windows.
	mostLoad = 50.0
	// At floodRating a segment may be as large as any, and a few attackers' fill the links.
	floodRating = 2000
	// leastShard leaves each builder a place at some relay of every shard, and one to spare.
	leastShard = 3
	// refusalsCount is when the bound on refusals begins to apply.
	refusalsCount = 10 * time.Second
)

// harsh draws 4 to 40 relays in up to four shards, with any fan-in. Most of its scenarios
// have up to a tenth of the relays collude. Some have a shortage, a load that moves, an
// overload, or a rating at which floods are large; and there are fewer plain faults.
func harsh(seed uint64) []byte {
	d := &draft{Rand: rand.New(rand.NewPCG(seed, 0x4a25))}
	d.relays, d.builders, d.rating = 4+d.IntN(pick(d, 9, 21, 37)), 1+d.IntN(4), pick(d, 20, 50, 100)
	shards := min(pick(d, 1, 1, 2, 3, 4), d.relays/leastShard)
	d.network = fmt.Sprintf("shards = %d\nfan_in = %d\n", shards, pick(d, 4, 4, 4, 5, 6, 7, 8, 8))
	d.drawWorld(2)
	short := d.oneIn(4)
	if short {
		d.shortage()
	}
	kind := d.kind()
	if kind != "" {
		d.gang(shards, kind, scenario.FirstAttacks(kind))
	}
	floods := kind == scenario.Flood || kind == scenario.Squat
	overloaded := d.oneIn(10) || kind == scenario.Lie && d.oneIn(2) // lies about demand pay in an overload
	if !overloaded && kind != scenario.Flood && d.oneIn(3) {        // a flood's items are each signed
		d.rating = pick(d, 500, floodRating)
	}
	share := min(1/float64(pick(d, 1, 2, 2)), mostLoad/float64(d.rating))
	quiet := !short && !floods && !overloaded && len(d.faults) == 0 && share < 1
	if quiet {
		d.healed = max(d.healed, refusalsCount)
		d.tables += "\n[expect]\nmax_refused_share = 0.001\n"
	}
	d.loads = []load{d.load(0, d.healed+calm, share)}
	if overloaded {
		d.overload(0.5, 1, 2)
	} else if d.oneIn(3) {
		d.moveLoad()
	}
	return d.file(fmt.Sprint("harsh-", seed), seed)
}

// kind draws how relays turn hostile, or that none does.
func (d *draft) kind() scenario.HostileKind {
	switch {
	case d.oneIn(5):
		return ""
	case d.oneIn(6):
		return pick(d, scenario.HostileKinds...)
	}
	return pick(d, scenario.ColludingKinds...)
}

// shortage takes away cores or bandwidth: from more than enough, down to about half of what a busy relay uses.
func (d *draft) shortage() {
	at, percent := d.between(0, chaos), pick(d, 33, 100, 100)
	length := d.between(2*time.Second, longestFault)
	d.healed = max(d.healed, at+length)
	kind := pick(d, scenario.ShortageKinds...)
	d.tables += fmt.Sprintf("\n[[fault]]\nkind = %q\nat = %q\nfor = %q\nrelays = \"%d%%\"\n", kind, at, length, percent)
	if kind == scenario.Starve {
		d.tables += fmt.Sprintln("cores =", 1+d.relays*percent/100/pick(d, 3, 6, 12))
		return
	}
	line := pick(d, [2]int{50, 25}, [2]int{25, 25}, [2]int{25, 12}, [2]int{12, 12})
	d.tables += fmt.Sprintf("down_mbit = %d\nup_mbit = %d\n", line[0], line[1])
}

// gang turns up to a tenth of the relays, or one, all at once and in one way, wherever they would do most harm.
func (d *draft) gang(shards int, kind scenario.HostileKind, attacks []string) {
	n, from := max(1, d.relays/10-d.IntN(2)), d.between(0, chaos/2)
	d.healed = max(d.healed, from+chaos/2) // an attack never heals, and some take a while to tell
	var anywhere []string
	for _, relay := range d.Perm(d.relays)[:n] {
		anywhere = append(anywhere, fmt.Sprint(relay))
	}
	relays := pick(d,
		strings.Join(anywhere, ","),
		fmt.Sprint("0-", n-1),
		fmt.Sprint(n, " of shard ", d.IntN(shards)),
		fmt.Sprint(n, " feeds of builder ", d.IntN(d.builders)),
		fmt.Sprint(min(n, 2*genesis.Rings), " peers of relay ", d.IntN(d.relays)),
	)
	d.gangAt, d.gangElsewhere = relays, strings.Join(anywhere, ",")
	d.tables += fmt.Sprintf("\n[[hostile]]\nkind = %q\nrelays = %q\nfrom = %q\n", kind, relays, from)
	if d.oneIn(2) {
		d.tables += fmt.Sprintf("attack = %q\n", pick(d, attacks...))
	}
}

// moveLoad has the only load go to some of the relays, and from a moment on to others.
func (d *draft) moveLoad() {
	first, second := d.loads[0], d.loads[0]
	first.until = d.between(time.Second, first.until-time.Second)
	second.from = first.until
	first.rest += fmt.Sprintf("relays = \"0-%d\"\n", 1+d.IntN(d.relays/2))
	second.rest += fmt.Sprintf("relays = \"%d-%d\"\n", d.relays-2-d.IntN(d.relays/2), d.relays-1)
	d.loads = []load{first, second}
}
