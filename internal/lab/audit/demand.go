package audit

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

const (
	// mostOfEqualPart is the most that a shard need accept, in equal parts of the rating.
	mostOfEqualPart = 4
)

// plannedRate is the valid items a second that the plan's clients offer at t.
func plannedRate(plan *scenario.Plan, t record.Time) (rate float64) {
	for _, load := range plan.Loads {
		if record.At(load.From.Duration) <= t && t < record.At(load.Until.Duration) {
			rate += load.ItemsPerS
		}
	}
	return rate
}

// injections picks the samples in which a hostile relay injected items.
func injections(samples []record.Sample) (list []record.Sample) {
	for _, s := range samples {
		if s.Injected > 0 && s.Second >= 0 {
			list = append(list, s)
		}
	}
	return list
}

// turnedAway reports whether an item went only to hostile relays, and none accepted it.
func (a *audit) turnedAway(e *entry) bool {
	return !slices.ContainsFunc(a.ledger.sendsOf(e), func(s send) bool {
		return s.outcome == record.Accepted || e.intended < a.world.nodes[s.relay].hostile
	})
}

// turnedAwayBySecond counts the valid ones, by the start of their second.
func (a *audit) turnedAwayBySecond() map[record.Time]float64 {
	counts := map[record.Time]float64{}
	for i := range a.ledger.items {
		if e := &a.ledger.items[i]; e.defect == scenario.Valid && a.turnedAway(e) {
			counts[e.intended-e.intended%second]++
		}
	}
	return counts
}

// findOverloads lists when the plan's loads, and the items that hostile relays really injected
// in that second, less some others, add up to more than the rating. Waves are one overload.
func (a *audit) findOverloads(less map[record.Time]float64) (list spans) {
	var edges []record.Time
	for from := range less {
		edges = append(edges, from, from+second)
	}
	for _, load := range a.plan.Loads {
		edges = append(edges, record.At(load.From.Duration), record.At(load.Until.Duration))
	}
	for _, raise := range a.plan.Raises {
		edges = append(edges, record.At(raise.From.Duration))
	}
	injected := map[record.Time]float64{}
	for _, s := range a.injections {
		from := record.Time(s.Second) * second
		injected[from] += float64(s.Injected)
		edges = append(edges, from, from+second)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i, edge := range edges {
		if from := edge - edge%second; plannedRate(a.plan, edge)+injected[from]-less[from] <= a.rating(edge) {
			continue
		}
		if len(list) == 0 || edge-list[len(list)-1].until >= a.lull {
			list = append(list, span{from: edge})
		}
		list[len(list)-1].until = edges[i+1]
	}
	return list
}

// step is how finely windows slide. At any rating, it is a thousandth of a window's items.
const step = 10 * second / 1000

// A tally sums amounts over stretches of time, to the nearest step.
type tally []float64

func (a *audit) newTally() tally { return make(tally, record.Time(seconds(a.plan)+1)*second/step) }

func (t tally) add(at record.Time, amount float64) {
	if i := int(max(at, 0)/step) + 1; i < len(t) {
		t[i] += amount
	}
}

// addInjected spreads each second's injections, by some of the relays, over that second.
func (t tally) addInjected(injections []record.Sample, by func(relay int) bool) {
	for _, s := range injections {
		for at := record.Time(s.Second) * second; by(s.Node) && at < record.Time(s.Second+1)*second; at += step {
			t.add(at, float64(s.Injected)/float64(second/step))
		}
	}
}

// summed ends the adding, and makes the tally ready for between.
func (t tally) summed() tally {
	for i := 1; i < len(t); i++ {
		t[i] += t[i-1]
	}
	return t
}

func (t tally) between(from, until record.Time) float64 {
	at := func(time record.Time) float64 { return t[min(int(max(time, 0)/step), len(t)-1)] }
	return at(until) - at(from)
}

// demand is the valid items that were really offered, each once, and injected.
type demand struct {
	*audit
	byRelay, byShard [][]record.Time // sorted; a hostile relay was offered only what it took
	diskFull         [][]record.Time // by relay, sorted: the refusals that its disk excuses
	uploads          [][]float64     // by relay: how many proofs its first so many items came under
	injected         []tally         // by shard
}

func (a *audit) newDemand() *demand {
	n := a.plan.Network
	d := &demand{audit: a, byRelay: make([][]record.Time, n.Relays), byShard: make([][]record.Time, n.Shards), injected: make([]tally, n.Shards)}
	d.diskFull, d.uploads = make([][]record.Time, n.Relays), make([][]float64, n.Relays)
	for relay := range d.uploads {
		d.uploads[relay] = []float64{0}
	}
	for i := range a.ledger.items {
		e := &a.ledger.items[i]
		s := &a.ledger.sends[e.first]
		if relay := &a.world.nodes[s.relay]; e.defect == scenario.Valid && !a.turnedAway(e) {
			if a.world.refusedForItsDisk(s) {
				d.diskFull[s.relay] = append(d.diskFull[s.relay], e.intended)
			}
			d.byShard[relay.shard] = append(d.byShard[relay.shard], e.intended)
			if e.intended < relay.hostile || s.outcome == record.Accepted {
				d.byRelay[s.relay] = append(d.byRelay[s.relay], e.intended)
				sums := d.uploads[s.relay]
				d.uploads[s.relay] = append(sums, sums[len(sums)-1]+1/float64(max(1, e.bundled)))
			}
		}
	}
	for shard := range d.injected {
		d.injected[shard] = a.newTally()
		d.injected[shard].addInjected(a.injections, func(relay int) bool { return a.world.nodes[relay].shard == shard })
		d.injected[shard].summed()
	}
	return d
}

// inShard is what was offered to a shard's relays, or injected by them, from from until until.
func (d *demand) inShard(shard int, from, until record.Time) float64 {
	return float64(before(d.byShard[shard], until)-before(d.byShard[shard], from)) + d.injected[shard].between(from, until)
}

func (d *demand) inAll(from, until record.Time) (total float64) {
	for shard := range d.byShard {
		total += d.inShard(shard, from, until)
	}
	return total
}

// rating is in items a second. It goes by the plan, and not by when nodes say that a raise began.
func (a *audit) rating(at record.Time) float64 { return float64(a.plan.RatingAt(at.Duration())) }

// rated is the rating's worth of items from from until until, with each side of a raise at its own.
func (a *audit) rated(from, until record.Time) (items float64) {
	for _, raise := range a.plan.Raises {
		if edge := record.At(raise.From.Duration); from < edge && edge < until {
			items, from = items+a.rating(from)*(edge-from).Duration().Seconds(), edge
		}
	}
	return items + a.rating(from)*(until-from).Duration().Seconds()
}

// shardLimit is the most that a shard need accept from from until until.
func (a *audit) shardLimit(from, until record.Time) float64 {
	if a.plan.Network.Shards == 1 {
		return math.Inf(1)
	}
	return mostOfEqualPart * a.rated(from, until) / float64(a.plan.Network.Shards)
}

// provable is how many of the items offered to some relays in a window they could have
// proven, with one core each or a gateway's, and no shard beyond its limit. A bundle costs what one item does. Injected items are not in it.
func (d *demand) provable(relays []int, from record.Time) (total float64) {
	// A tenth of the core goes to the tick's own fold: hence 150 uploads a second at "rated".
	capacity, until := math.Inf(1), from+window
	if profile := profileOf(d.plan); profile.PerInput > 0 {
		capacity = 0.9 * float64(window.Duration()) / float64(profile.Check+profile.PerInput)
	}
	shards := make([]float64, d.plan.Network.Shards)
	for _, relay := range relays {
		n, times := &d.world.nodes[relay], d.byRelay[relay]
		if n.hostile <= from || d.able(relay, from, min(until, n.hostile-1)) {
			first, end := before(times, from), before(times, until)
			uploads, cores := d.uploads[relay][end]-d.uploads[relay][first], float64(max(1, d.gateways[relay]))
			shards[n.shard] += float64(end-first) * min(1, cores*capacity/uploads)
		}
	}
	for _, count := range shards {
		total += min(count, d.shardLimit(from, until))
	}
	return total
}

// able reports whether a relay owes its part of the 90% from first to last. It has no time to dial.
func (d *demand) able(relay int, first, last record.Time) bool {
	return d.world.nodes[relay].connected(first, last) && !d.world.short(relay, first, last) &&
		before(d.diskFull[relay], first) == before(d.diskFull[relay], last)
}
