package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// ofFour has four builders, of which one is under a third. Each uses some cores.
func ofFour(t *testing.T, blockInterval string, cores float64, tables ...string) *run {
	r := flawlessOn(t, strings.Replace(testNetwork, "builders = 2", "builders = 4", 1), blockInterval, tables...)
	for i := range r.Samples {
		r.Samples[i].CPUMs = int64(1000 * cores)
	}
	return r
}

func hostileBuilder(builder int, from string) string {
	return fmt.Sprintf("[[hostile]]\nkind = \"censor\"\nbuilders = \"%d\"\nfrom = %q\n", builder, from)
}

func starveBuilders(which string) string {
	return fault("starve", "10s", "10s", fmt.Sprintf("builders = %q\ncores = 1", which))
}

func (r *run) lapse(builder int, from, until record.Time) *run {
	r.Lapses = append(r.Lapses, record.Lapse{Builder: builder, From: from, Until: until})
	return r
}

// coverAt has a builder cover, at some time, an item that relay 2 accepted at another.
func (r *run) coverAt(builder int, accepted, covered record.Time) *run {
	r.cover(builder, r.accepted(2, accepted), covered)
	return r
}

func TestAHostileBuilderOwesOnlyWhatWasDueBeforeItTurned(t *testing.T) {
	turned := func() *run { return ofFour(t, "0s", 1, hostileBuilder(0, "20s")) }
	if r := turned().coverAt(builder0, 17*second, never).passes(); r.Excuses[builderHostile.String()] == 0 || r.PairsNeverCovered > 0 {
		t.Errorf("excuses %v, %d never covered", r.Excuses, r.PairsNeverCovered)
	}
	turned().coverAt(builder0, 17*second-1, never).breaks(SixTicks, "never covered")
	turned().coverAt(builder1, 25*second, 28*second+1).breaks(SixTicks, "covered late")
	ofFour(t, "0s", 1, hostileBuilder(0, "20s"), noRefusals).refuse(0, 25*second, record.Refused, core.CodeRelayBusy).breaks(Expectations, "max_refused_share")
}

func TestAHostileBuildersBatchCountsOnlyIfItIsFinal(t *testing.T) {
	forged := func(blockInterval string, at record.Time) *run {
		r := ofFour(t, blockInterval, 1, hostileBuilder(0, "20s"))
		r.seal(1, at).Failure = "proof does not verify"
		return r
	}
	forged("0s", 20*second).passes()
	forged("0s", 20*second-1).breaks(OnlyProven, "did not verify")
	forged("2s", 20*second).breaks(OnlyProven, "did not verify")
}

func TestOnlyHonestlyProposedBlocksCountAgainstAnItem(t *testing.T) {
	leftOut := func(turns string) *run {
		r := ofFour(t, "2s", 1, hostileBuilder(0, turns))
		s := r.accepted(1, 5*second)
		r.sealDue(1, 8*second, s)
		r.sealDue(2, 10*second, s)
		return r
	}
	leftOut("10s").passes()
	leftOut("10001ms").breaks(Inclusion, "not included within two blocks")
}

func TestTheChainGoesOnWhileUnderAThirdAreAway(t *testing.T) {
	// The last batch before a gap is at 10 s.
	gap := func(until record.Time, tables ...string) *run {
		r := ofFour(t, "2s", 1, tables...)
		r.wholeChain = true
		for i, at := range []record.Time{5 * second, 10 * second, until, 34 * second, 47 * second} {
			r.sealDue(uint64(i+1), at)
		}
		return r
	}
	gap(22*second + tick).passes()
	gap(22*second+tick+1).breaks(Inclusion, stoodStill)
	one := hostileBuilder(3, "0s")
	gap(24*second+tick, one).passes()
	gap(24*second+tick+1, one).breaks(Inclusion, stoodStill)
	for _, kind := range []string{"kill", "pause", "partition", "disk-full"} {
		gap(30*second, one, fault(kind, "10s", "10s", `builders = "2"`)).passes()
		gap(30*second, fault(kind, "10s", "10s", `builders = "2"`)).breaks(Inclusion, stoodStill)
	}
	gap(30*second, one, starveBuilders("2")).passes()

	// Builder 0 is back with no disk from 11 s on. That it can't vote yet is no excuse.
	wiped, down := fault("wipe", "10100ms", "900ms", `builders = "0"`), fault("kill", "9s", "20s", `builders = "2"`)
	gap(30*second, wiped, down).breaks(Inclusion, stoodStill)
	gap(30*second, wiped, fault("kill", "9s", "3s", `builders = "2"`)).breaks(Inclusion, stoodStill)
	gap(30*second, fault("wipe", "9100ms", "400ms", `builders = "0"`), down).breaks(Inclusion, stoodStill)
	gap(30*second, fault("kill", "10100ms", "900ms", `builders = "0"`), down).breaks(Inclusion, stoodStill)
}

func TestTheChainMayNeverStandForAsLongAsAnItemLives(t *testing.T) {
	for _, c := range []struct {
		tick, interval time.Duration
		away           int
		most           record.Time
	}{
		{500 * time.Millisecond, 10 * time.Second, 13, 30 * second},
		{500 * time.Millisecond, 4 * time.Second, 7, 24 * second},
		{500 * time.Millisecond, time.Second, 6, 17 * second},
		{3 * time.Second, 60 * time.Second, 13, 90 * second},
	} {
		a := audit{plan: new(scenario.Plan), ticked: ticked{tick: record.At(c.tick)}}
		a.plan.Network.BlockInterval.Duration = c.interval
		if got := a.longestStall(c.away); got != c.most {
			t.Errorf("%+v: it may stand for %v", c, got)
		}
	}
}

func TestASlowBuilderHarmsOnlyItself(t *testing.T) {
	thin := fault("line", "10s", "10s", "builders = \"0\"\ndown_mbit = 3\nup_mbit = 3")
	pause := func(who string) string { return fault("pause", "12s", "6s", who) }
	for _, slow := range []string{starveBuilders("0"), thin} {
		late := func(builder int, tables ...string) *run {
			return ofFour(t, "0s", 1, append(tables, slow)...).coverAt(builder, 12*second, 15*second+1)
		}
		late(builder0).passes()
		late(builder1).breaks(SixTicks, "covered late")
		late(builder1, pause(`builders = "3"`)).passes() // that makes a third
		late(builder1, pause(`relays = "0"`)).passes()

		// An overload ends at 5 s, and its refusals must by 8 s.
		refused := func(tables ...string) *run {
			return ofFour(t, "0s", 1, append(tables, slow, load("4s", "5s", 10, ""))...).
				refuse(1, 14*second, record.Refused, core.CodeRelayBusy).refuse(1, 15*second, record.Refused, core.CodeRelayBusy)
		}
		refused().breaks(NeverDrop, "refusals went on")
		refused(pause(`builders = "3"`)).passes()
	}
}

func TestASlowBuilderMayCountAsDownWhileItHasTooLittle(t *testing.T) {
	const what = "not ready, with no excuse"
	slow := func() *run { return ofFour(t, "0s", 1.1, starveBuilders("0")) }
	if r := slow().lapse(builder0, 14*second, 30*second).coverAt(builder0, 15*second, 33*second).passes(); r.Excuses[builderSlow.String()] == 0 {
		t.Errorf("its pairs are not counted apart: %v", r.Excuses)
	}
	slow().lapse(builder0, 14*second, 30*second).coverAt(builder0, 15*second, 33*second+1).breaks(SixTicks, "covered late")
	slow().lapse(builder0, 14*second, 30*second+1).breaks(SixTicks, what)
	slow().lapse(builder0, 10*second-1, 12*second).breaks(SixTicks, what)
	slow().lapse(builder1, 14*second, 15*second).breaks(SixTicks, what)
	slow().coverAt(builder0, 15*second, 25*second+1).breaks(SixTicks, "covered late") // while it is ready

	ofFour(t, "0s", 1, starveBuilders("0")).lapse(builder0, 14*second, 15*second).breaks(SixTicks, what)   // one core is enough
	ofFour(t, "0s", 2, starveBuilders("0,1")).lapse(builder0, 14*second, 15*second).breaks(SixTicks, what) // half are no slow builders
}

func TestABuilderStaysReadyUnlessAFaultTakesItAway(t *testing.T) {
	const what = "not ready, with no excuse"
	flawless(t, "0s").lapse(builder0, 20*second, 20*second+1).breaks(SixTicks, what)
	flawless(t, "0s", hostile("lie", "0", "20s")).lapse(builder0, 21*second, never).breaks(SixTicks, what)
	ofFour(t, "0s", 1, hostileBuilder(0, "20s")).lapse(builder0, 20*second, never).passes()
	for _, kind := range []scenario.FaultKind{scenario.Pause, scenario.Partition, scenario.DiskFull} {
		away := func() *run { return flawless(t, "0s", fault(string(kind), "20s", "5s", `builders = "0"`)) }
		away().lapse(builder0, 21*second, 35*second).passes()
		away().lapse(builder0, 21*second, 35*second+1).breaks(SixTicks, what)
		away().lapse(builder1, 21*second, 22*second).breaks(SixTicks, what)
		away().lapse(builder0, 21*second, 35*second).coverAt(builder0, 26*second, 29*second+1).breaks(SixTicks, "covered late")
	}
}

func TestNodesTakeOnlyTheAmendmentsThatWereAskedFor(t *testing.T) {
	took := func(amendments ...record.Amendment) *run {
		r := ofFour(t, "2s", 1, hostileBuilder(0, "5s"), "[[change]]\nat = \"10s\"\nfor = \"14s\"\nkind = \"move\"\nrelays = \"3\"\n")
		r.Amendments = amendments
		return r
	}
	first := func(at record.Time, digest uint64, seats ...int) record.Amendment {
		return record.Amendment{At: at, Number: 1, Digest: digest, Seats: seats}
	}
	took(first(10*second, 5, 3, builder0), first(11*second, 5, 3, builder0)).passes()
	took(first(10*second-1, 5, 3)).breaks(Inclusion, "nobody had asked for")
	took(first(10*second, 5, builder1)).breaks(Inclusion, "nobody had asked for")
	took(first(10*second, 5, 3), first(11*second, 1, 3)).breaks(Inclusion, "one number")
}

func TestNodesTakeOnlyTheRaisesThatWereAskedFor(t *testing.T) {
	took := func(at record.Time, ratings ...int) *run {
		r := ofFour(t, "2s", 1, "[[raise]]\nat = \"10s\"\nfrom = \"25s\"\nrated_items_per_s = 150\n")
		for i, rating := range ratings {
			r.Amendments = append(r.Amendments, record.Amendment{At: at, Number: uint32(i + 1), Raises: []int{rating}})
		}
		return r
	}
	took(10*second, 150).passes()
	took(10*second-1, 150).breaks(Inclusion, "nobody had asked for")
	took(10*second, 151).breaks(Inclusion, "nobody had asked for")
	took(10*second, 150, 150).breaks(Inclusion, "nobody had asked for")
}

func TestABuilderHasNoLinkLeftIfAPartitionCutsItsHostileOnesToo(t *testing.T) {
	cutOffWith := func(relays string) *run {
		r := flawless(t, "0s", hostile("censor", "2", "5s"), fault("partition", "10s", "20s", fmt.Sprintf("builders = \"1\"\nrelays = %q", relays)))
		r.Links = append(r.Links, record.Link{Node: builder1, Peer: 2, Up: -second, Down: never})
		return r
	}
	cutOffWith("1").lapse(builder1, 11*second, 22*second).passes()
	cutOffWith("1").lapse(builder1, 11*second, 22*second+1).breaks(SixTicks, "no excuse")
	cutOffWith("1-2").lapse(builder1, 11*second, 12*second).breaks(SixTicks, "no excuse")
}

func TestADecidedBatchIsServedWhileRelaysCanWitnessIt(t *testing.T) {
	listed := func(at record.Time, tables ...string) *run {
		r := ofFour(t, "2s", 1, tables...)
		r.sealDue(1, 5*second)
		for i := range r.Batches {
			r.Batches[i].Listed = at
		}
		return r
	}
	listed(15 * second).passes()
	listed(15*second+1).breaks(Inclusion, keptBack)
	listed(20*second, fault("pause", "10s", "1s", `relays = "0"`)).breaks(Inclusion, keptBack)
	listed(20*second, fault("pause", "10s", "1s", `relays = "all"`)).passes()
	listed(20*second, fault("partition", "10s", "1s", `builders = "all"`)).passes()
}

func TestABuilderThatWasAwayOwesABatchOnceAnotherCanSupplyIt(t *testing.T) {
	down := func(kind, at, lasting, which string) string {
		return fault(kind, at, lasting, fmt.Sprintf("builders = %q", which))
	}
	for name, c := range map[string]struct {
		faults []string
		owed   bool
	}{
		"two are rolled back":       {[]string{down("rollback", "6s", "2s", "0,1"), down("kill", "6s", "20s", "2")}, false},
		"two are wiped":             {[]string{down("wipe", "6s", "2s", "0,1"), down("kill", "6s", "20s", "2")}, false},
		"two keep their disks":      {[]string{down("kill", "6s", "2s", "0,1"), down("kill", "6s", "20s", "2")}, true},
		"the last copy comes back":  {[]string{down("rollback", "6s", "2s", "0,1"), down("kill", "6s", "10s", "2")}, true},
		"one has fetched it again":  {[]string{down("rollback", "6s", "1s", "0"), down("wipe", "8s", "1s", "1"), down("kill", "8s", "20s", "2")}, true},
		"in a moment's overlap":     {[]string{down("rollback", "6s", "1.1s", "0"), down("wipe", "6s", "2s", "1"), down("kill", "7.2s", "20s", "2")}, true},
		"the stamp is late":         {[]string{down("wipe", "6s", "2s", "0"), down("kill", "4.1s", "3s", "1"), down("kill", "6s", "20s", "2")}, true},
		"a voter missed the result": {[]string{down("wipe", "6s", "2s", "0"), down("kill", "4.9s", "3s", "1"), down("kill", "6s", "20s", "2")}, true},
	} {
		r := ofFour(t, "2s", 1, append(c.faults, down("kill", "1s", "8s", "3"))...)
		r.sealDue(1, 5*second)
		late := r.Batches[0]
		late.Builder, late.Seen = builder1+2, 10*second
		r.Batches = append(r.Batches, late)
		for i := range r.Batches {
			r.Batches[i].Listed = 30 * second
		}
		if owed := slices.ContainsFunc(r.check().Violations, func(v Violation) bool { return v.What == keptBack }); owed != c.owed {
			t.Errorf("%s: the batch is owed is %v, want %v", name, owed, c.owed)
		}
	}
}
