package search

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// Every fault starts within chaos, and lasts longestFault at most. The load goes
// on after the last has healed, so that a network that stays wedged is noticed.
const (
	chaos        = 12 * time.Second
	longestFault = 8 * time.Second
	calm         = 4 * time.Second
	// startTime is from the end of a kill until the new process has read its clock.
	startTime = 200 * time.Millisecond

	// From measuredOverload up there is room for a 10 s window of promise 5, which starts after 5 s.
	measuredOverload = 15 * time.Second
	longestOverload  = 20 * time.Second
	// overloadRating is the rating then: high enough for that promise's margins to exceed the noise
	// of Poisson arrivals. At 10 a second, a load of just the rating is itself
	// over 125% of it in one such window of 150.
	overloadRating = 200
	duplicateShare = 0.05
)

// A draft is the state of one scenario's draws.
type draft struct {
	*rand.Rand
	relays, builders, rating int
	network                  string // its other keys
	loads                    []load
	faults                   []fault
	tables                   string // those that follow the faults
	healed                   time.Duration
	gangAt, gangElsewhere    string // the gang's relays; and others, if there turn out to be too few of those
}

// basic draws 1 to 32 relays in one mesh, up to five overlapping faults, and
// sometimes an overload, a chain, or hostile relays that each act alone.
func basic(seed uint64) []byte {
	d := &draft{Rand: rand.New(rand.NewPCG(seed, 0x71de))}
	d.relays = 1 + d.IntN(pick(d, 6, 16, 32))
	d.builders = 1 + d.IntN(min(4, 2*d.relays))
	d.rating = pick(d, 10, 20, 40)
	d.drawWorld(5)
	if d.relays >= 4 && d.oneIn(3) {
		d.tables = d.hostile()
	}
	d.loads = []load{d.load(0, d.healed+calm, 1/float64(pick(d, 1, 1, 2)))}
	if d.oneIn(6) {
		d.overload(1, 2, 9)
	}
	return d.file(fmt.Sprint("random-", seed), seed)
}

// drawWorld draws the chain, the distances and the faults.
func (d *draft) drawWorld(mostFaults int) {
	blocks, roundTrip := pick(d, "0s", "0s", "2s"), pick(d, `["1ms", "1ms"]`, `["2ms", "40ms"]`, `["20ms", "200ms"]`)
	d.network += fmt.Sprintf("block_interval = %q\nround_trip = %s\n", blocks, roundTrip)
	for range d.IntN(mostFaults + 1) {
		d.faults = append(d.faults, d.fault())
	}
}

// overload adds an excess to the only load, of one of these multiples of the rating.
func (d *draft) overload(multiples ...float64) {
	from := d.between(0, chaos/2)
	excess := d.load(from, from+d.between(time.Second, longestOverload), pick(d, multiples...))
	d.loads[0].until = max(d.loads[0].until, excess.until+2*calm)
	if d.relays > 1 {
		d.loads[0].share /= 1 + duplicateShare // so that the overload does end
	}
	if d.loads = append(d.loads, excess); excess.until-from >= measuredOverload {
		d.rating = overloadRating
	}
}

func (d *draft) file(name string, seed uint64) []byte {
	file := fmt.Appendf(nil, "name = %q\nseed = %d\n", name, seed)
	file = fmt.Appendf(file, "\n[network]\nrelays = %d\nbuilders = %d\nrated_items_per_s = %d\n%s", d.relays, d.builders, d.rating, d.network)
	for _, l := range d.loads {
		file = fmt.Appendf(file, "\n[[load]]\nfrom = %q\nuntil = %q\nitems_per_s = %.1f\n%s", l.from, l.until, l.share*float64(d.rating), l.rest)
	}
	for _, f := range withOneWrongClock(d.faults) {
		file = f.append(file)
	}
	file = append(file, d.tables...)
	if _, err := scenario.Parse(file); err != nil && d.gangAt != "" { // with more builders than relays, one may have no feed
		return bytes.Replace(file, []byte(d.gangAt), []byte(d.gangElsewhere), 1)
	}
	return file
}

type load struct {
	from, until time.Duration
	share       float64 // of the rating
	rest        string
}

func (d *draft) load(from, until time.Duration, share float64) load {
	skew, lifetime := pick(d, 0, 0.5, 1.5), pick(d, `["4s", "8s"]`, `["8s", "12s"]`, `["5s", "30s"]`)
	rest := fmt.Sprintf("relay_skew = %.1f\nlifetime = %s\nsenders = 8\ninvalid_share = 0.05\n", skew, lifetime)
	if d.relays > 1 {
		rest += fmt.Sprintln("duplicate_share =", duplicateShare)
	}
	return load{from, until, share, rest}
}

type fault struct {
	kind                 scenario.FaultKind
	at, until            time.Duration
	relays, builders, by string
}

// oneNode selects a single node: a share is never rounded to none.
const oneNode = "1%"

func (d *draft) fault() fault {
	f := fault{kind: pick(d, scenario.FaultKinds...), at: d.between(0, chaos)}
	f.until = f.at + d.between(10*time.Millisecond, pick(d, time.Second, longestFault))
	d.healed = max(d.healed, f.until)
	whom := d.IntN(5)
	if whom > 0 {
		f.relays = pick(d, oneNode, "10%", "33%", "50%", "80%", "all")
	}
	if whom < 3 {
		f.builders = pick(d, oneNode, oneNode, "50%", "all")
	}
	switch f.kind {
	case scenario.Delay:
		f.by = pick(d, "50ms", "400ms", "2s")
	case scenario.Skew:
		f.by = pick(d, "300ms", "-300ms", "2s", "-2s", "20s", "-20s", "1h")
	}
	return f
}

// withOneWrongClock narrows to one node each skew during which a process starts.
// Running nodes must ride out any number of wrong clocks. But one that starts has
// only its own clock and its peers' to go by, and nothing can tell it the time if
// most of those are wrong alike; promise 1 speaks of one node's clock.
func withOneWrongClock(faults []fault) []fault {
	for i, f := range faults {
		startsDuring := func(g fault) bool { return g.kind.Kills() && f.at <= g.until+startTime && g.until <= f.until }
		switch {
		case f.kind != scenario.Skew || !slices.ContainsFunc(faults, startsDuring):
		case f.builders != "":
			faults[i].relays, faults[i].builders = "", oneNode
		default:
			faults[i].relays = oneNode
		}
	}
	return faults
}

func (f fault) append(file []byte) []byte {
	file = fmt.Appendf(file, "\n[[fault]]\nkind = %q\nat = %q\nfor = %q\n", f.kind, f.at, f.until-f.at)
	for _, key := range [][2]string{{"relays", f.relays}, {"builders", f.builders}, {"by", f.by}} {
		if key[1] != "" {
			file = fmt.Appendf(file, "%s = %q\n", key[0], key[1])
		}
	}
	return file
}

// hostile turns up to a quarter of the relays, each in a way and at a time of its own.
func (d *draft) hostile() (tables string) {
	for _, relay := range d.Perm(d.relays)[:1+d.IntN(d.relays/4)] {
		kind, from := pick(d, scenario.HostileKinds...), d.between(0, chaos)
		d.healed = max(d.healed, from)
		tables += fmt.Sprintf("\n[[hostile]]\nkind = %q\nrelays = \"%d\"\nfrom = %q\n", kind, relay, from)
	}
	return tables
}

func (d *draft) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d *draft) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(d.Int64N(int64(most-least)))).Truncate(time.Millisecond)
}

func pick[T any](d *draft, choices ...T) T { return choices[d.IntN(len(choices))] }
