package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// samples changes what some nodes used from 25 s to 35 s.
func samples(change func(*record.Sample), nodes ...int) func(*run) {
	return func(r *run) {
		for _, node := range nodes {
			for i := range 10 {
				change(&r.Samples[40*node+25+i])
			}
		}
	}
}

func links(node, peer, count int, from record.Time) func(*run) {
	return func(r *run) {
		r.Links = append(r.Links, slices.Repeat([]record.Link{{Node: node, Peer: peer, Up: from, Down: from + 1}}, count)...)
	}
}

// sets has relay 0 send sets of some sizes on a new link, a tick apart.
func sets(at record.Time, sizes ...int) func(*run) {
	return func(r *run) {
		l := record.Link{Node: 0, Peer: 2, Up: at - tick, Down: never}
		for i, bytes := range sizes {
			l.Sets[i] = record.SetSent{At: at + record.Time(i)*tick, Bytes: bytes}
		}
		r.Links = append(r.Links, l)
	}
}

func TestTheFirstTargetsBounds(t *testing.T) {
	catches(t, Bounds, "0s", []doctoring{
		{"into a relay", samples(func(s *record.Sample) { s.In = 8.91e6 }, 1)},
		{"out of a relay", samples(func(s *record.Sample) { s.Out = 20.1e6 }, 1)},
		{"into a builder", samples(func(s *record.Sample) { s.In = 46e6 }, builder0)},
		{"set encoding", sets(25*second, 32_001)},
		{"too many links", links(1, 3, 7, 20*second)},
		{"too many links", links(1, 3, 11, second)},
		{"too many links", links(1, builder0, 3, second)},
		{"too many links", links(builder0, 1, 128, second)},
	})

	r := flawless(t, "0s")
	samples(func(s *record.Sample) { s.In, s.Out = 8.9e6, 20e6 }, 1)(r)
	sets(25*second, 32_000)(r)
	r.passes()

	r = flawless(t, "0s", fault("pause", "20s", "1s", `relays = "2"`))
	samples(func(s *record.Sample) { s.In, s.InHostile = 20e6, 7e6 }, 1)(r)
	links(builder0, builder1, 200, second)(r)
	r.Samples[40*2+21].In = 100e6
	r.passes()
	samples(func(s *record.Sample) { s.InHostile-- }, 1)(r)
	r.breaks(Bounds, "into a relay")
}

func TestARelayHasTwelveLinksOnlyDuringRepair(t *testing.T) {
	twelve := func(at record.Time, cause string) *run {
		r := flawless(t, "0s", cause)
		links(1, 3, 10, at)(r)
		return r
	}
	pause := fault("pause", "20s", "1s", `relays = "2"`)
	twelve(31*second-1, pause).passes()
	twelve(31*second, pause).breaks(Bounds, "too many links")
	twelve(21*second, load("20s", "22s", 10, "")).breaks(Bounds, "too many links")
}

// shardedNetwork is the second target's shape, at 5 items/s for each relay.
const shardedNetwork = `name = "test"
[network]
relays = 100
builders = 2
shards = 2
fan_in = 4
prover = "free"
rated_items_per_s = 500
block_interval = "%s"
[[load]]
until = "40s"
items_per_s = 200
lifetime = ["30s", "30s"]
`

func sharded(t *testing.T, tables ...string) *run {
	r := flawlessOn(t, shardedNetwork, "0s", tables...)
	r.Run.Mode = record.Processes
	return r
}

func TestEveryRowOfTheSecondTargetFailsARun(t *testing.T) {
	const builder = 100
	answers := func(every int, change func(*record.Answer)) func(*run) {
		return func(r *run) {
			for i := 0; i < len(r.Answers); i += every {
				change(&r.Answers[i])
			}
		}
	}
	waits := func(r *run) {
		for i := 0; i < len(r.sends); i += 20 {
			r.cover(builder, r.sends[i], record.At(r.sends[i].At)+4*tick+1)
		}
	}
	for _, row := range []struct {
		doctoring
		inFaults bool // it is a row for a network with faults too
	}{
		{doctoring{"the wait's p99", waits}, false},
		{doctoring{"send to acknowledgement", answers(50, func(a *record.Answer) { a.Answered = a.Sent + tick + 1 })}, true},
		{doctoring{"valid items refused", answers(500, func(a *record.Answer) { a.Outcome = record.Refused })}, true},
		{doctoring{"into a relay", samples(func(s *record.Sample) { s.In = 1.91e6 }, 1)}, false},
		{doctoring{"into a relay", samples(func(s *record.Sample) { s.In = 4.01e6 }, 1)}, true},
		{doctoring{"out of a relay", samples(func(s *record.Sample) { s.Out = 3.11e6 }, 1)}, false},
		{doctoring{"set encoding", sets(25*second, 4001)}, true},
		{doctoring{"mean relay's cores", samples(func(s *record.Sample) { s.CPUMs = 27_000 }, 1, 2)}, false},
		{doctoring{"relay's memory", func(r *run) { r.Samples[70].RSSKB = 125_001 }}, false},
		{doctoring{"builder's cores", samples(func(s *record.Sample) { s.CPUMs = 2001 }, builder)}, false},
		{doctoring{"builder's memory", samples(func(s *record.Sample) { s.RSSKB = 2e6 }, builder)}, false},
		{doctoring{"into a builder", samples(func(s *record.Sample) { s.In = 46e6 }, builder)}, false},
	} {
		t.Run(row.caught, func(t *testing.T) {
			home, faulty := sharded(t, line("0s", "", 50, 25)), sharded(t, fault("pause", "1s", "1s", `relays = "9"`))
			row.spoil(home)
			home.breaks(Bounds, row.caught)
			if row.spoil(faulty); faulty.check().Passed() == row.inFaults {
				t.Errorf("with a fault: %v", faulty.check().Violations)
			}
		})
	}
}

// At 35 s, a shard has about 50 relays × 60 ticks × 63% = 1,900 segments.
func TestAWholeSetMayPassTheBoundOnceInACatchUp(t *testing.T) {
	sent := func(at record.Time, sizes ...int) *run {
		r := sharded(t, fault("kill", "32s", "1s", `relays = "2"`))
		sets(at, sizes...)(r)
		return r
	}
	if r := sent(35*second, 9000, 4000).passes(); r.SetBytesMax != 4000 || r.SetBytesCatchUpMax != 9000 {
		t.Errorf("reported %d, and %d in catch-up", r.SetBytesMax, r.SetBytesCatchUpMax)
	}
	sent(35*second, 12_000).breaks(Bounds, "a whole set's")
	sent(35*second, 9000, 4001).breaks(Bounds, "set encoding on one link")
	sent(31*second, 9000).breaks(Bounds, "set encoding on one link")
	sent(39*second, 9000).breaks(Bounds, "set encoding on one link")
}

func TestTheProverMustBePaid(t *testing.T) {
	// Each relay gets 25 items a second, which cost 150 ms.
	paid := func(chargedMs, usedMs int64) *run {
		r := flawless(t, "0s")
		r.Run.Mode = record.Processes
		for i := range r.Samples {
			r.Samples[i].ProverMs, r.Samples[i].ProverUsedMs = chargedMs, usedMs
		}
		return r
	}
	if got := paid(200, 200).passes().ProverSeconds; fmt.Sprintf("%.1f", got) != "48.0" {
		t.Errorf("%v prover seconds, for 6 nodes at a fifth of a core for 40 s", got)
	}
	paid(200, 199).breaks(Soundness, "prover was not paid")
	paid(100, 100).breaks(Soundness, "prover was not paid")

	owing := func(ms int64) *run {
		r := paid(200, 200)
		r.Samples[0].ProverOwedMs = ms
		return r
	}
	owing(40 * 200).passes()
	owing(40*200+1).breaks(Soundness, "prover was not paid")
}

func TestEveryRowOfANamedTargetHoldsAtItsBoundAndFailsBeyond(t *testing.T) {
	const builder = 100
	type spoiler func(r *run, value int64)
	wait := func(r *run, ms int64) {
		for i, s := range r.sends {
			for _, c := range r.Coverage {
				if r.Answers[i].Outcome == record.Accepted {
					c.Times[s.Item] = record.At(s.At) + record.Time(ms)
				}
			}
		}
	}
	answer := func(ack core.Ack) spoiler {
		return func(r *run, ms int64) {
			for i, s := range r.sends {
				if a := &r.Answers[i]; s.Ack == ack && a.Outcome == record.Accepted {
					a.Answered, a.Taken, a.Waited = a.Sent+record.Time(ms), true, record.Time(ms)-20
				}
			}
		}
	}
	use := func(first, last int, field func(*record.Sample) *int64) spoiler {
		return func(r *run, value int64) {
			for i := 40 * first; i < 40*(last+1); i++ {
				*field(&r.Samples[i]) = value
			}
		}
	}
	in := func(s *record.Sample) *int64 { return &s.In }
	cpu := func(s *record.Sample) *int64 { return &s.CPUMs }
	rss := func(s *record.Sample) *int64 { return &s.RSSKB }
	machines := func(r *run, cores int64) { r.Machine.Cores = int(cores) }
	relays, builders := fault("pause", "1s", "1s", `relays = "9"`), fault("pause", "1s", "1s", `builders = "1"`)
	for _, row := range []struct {
		target, fault, caught string
		spoil                 spoiler
		bound                 int64
	}{
		{"fast", "", "the wait's p99", wait, 1000},
		{"fast", relays, "the wait's p99", wait, 1250},
		{"fast", relays + `builders = "1"`, "the wait's p99", wait, 1250},
		{"fast", builders, "the wait's p99", wait, 1750},
		{"fast", "", "send to acknowledgement", answer(core.AckLogged), 100},
		{"fast", relays, "send to acknowledgement", answer(core.AckLogged), 500},
		{"fast", "", "send to replicated", answer(core.AckReplicated), 1250},
		{"fast", "", "builder's cores", use(builder, builder, cpu), 4000},
		{"fast", "", "builder's memory", use(builder, builder, rss), 2e9 / 1024},
		{"fast", "", "into a builder", use(builder, builder, in), 45e6},
		{"fast", "", "into a relay", use(1, 1, in), 1.9e6},
		{"fast", "", "all machines", machines, 1280},
		{"large", "", "the wait's p99", wait, 1500},
		{"large", "", "send to acknowledgement", answer(core.AckLogged), 500},
		{"large", "", "send to replicated", answer(core.AckReplicated), 1750},
		{"large", "", "builder's cores", use(builder, builder, cpu), 8000},
		{"large", "", "builder's memory", use(builder, builder, rss), 8e9 / 1024},
		{"large", "", "into a builder", use(builder, builder, in), 90e6},
		{"large", "", "into a relay", use(1, 1, in), 8.9e6},
		{"large", "", "into a relay", use(0, builder-1, in), 3.5e6},
		{"large", "", "all machines", machines, 2048},
	} {
		t.Run(fmt.Sprint(row.target, " ", row.caught, " ", row.bound), func(t *testing.T) {
			r := sharded(t, row.fault, fmt.Sprintf("[expect]\ntarget = %q", row.target))
			r = flawlessFrom(t, strings.Replace(string(r.plan.Source), "logged_share = 1", "logged_share = 0.5", 1)).onProcesses()
			wait(r, 900)
			answer(core.AckReplicated)(r, 1250)
			row.spoil(r, row.bound)
			r.passes()
			row.spoil(r, row.bound+1)
			if found := fmt.Sprint(r.check().Violations); !strings.Contains(found, row.caught) {
				t.Errorf("beyond the bound: %v", found)
			}
		})
	}
}
