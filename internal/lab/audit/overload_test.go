package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func load(from, until string, rate int, more string) string {
	return fmt.Sprintf("[[load]]\nfrom = %q\nuntil = %q\nitems_per_s = %d\nlifetime = [\"9s\", \"9s\"]\n%s\n", from, until, rate, more)
}

func hostile(kind, relays, from string) string {
	return fmt.Sprintf("[[hostile]]\nkind = %q\nrelays = %q\nfrom = %q\n", kind, relays, from)
}

// admit has some relays, or all, accept so many of each 300 items between two times, and refuse the others.
func (r *run) admit(of300 int, from, until record.Time, relays ...int32) *run {
	for i, s := range r.sends {
		a := &r.Answers[i]
		if a.Outcome != record.Accepted && a.Outcome != record.Refused || a.Sent <= from || a.Sent >= until || relays != nil && !slices.Contains(relays, s.Relay) {
			continue
		}
		if a.Outcome, a.Code = record.Accepted, ""; int(s.Item)*of300%300 >= of300 {
			a.Outcome, a.Code = record.Refused, "over_rating"
		}
	}
	return r
}

// inject has a relay inject so many items in each second between two.
func (r *run) inject(relay int, items int64, from, until int) *run {
	for s := from; s < until; s++ {
		r.Samples[40*relay+s].Injected = items
	}
	return r
}

// overloaded offers 300 a second from 10 s to 30 s, and accepts so many of them until 33 s.
func overloaded(t *testing.T, accepted int, tables ...string) *run {
	return flawless(t, "0s", append(tables, load("10s", "30s", 200, ""))...).admit(accepted, 10*second, 33*second)
}

func TestPromise5BoundsWhatIsAcceptedInAnOverload(t *testing.T) {
	overloaded(t, 105).passes()
	overloaded(t, 135).breaks(NeverDrop, "more than 125%")
	overloaded(t, 80).breaks(NeverDrop, "less than 90%")
	full := overloaded(t, 80, fault("disk-full", "10s", "23s", `relays = "0-2"`))
	full.breaks(NeverDrop, "less than 90%") // it says over_rating
	for i := range full.Answers {
		if a := &full.Answers[i]; a.Outcome == record.Refused {
			a.Code = "disk_failing"
		}
	}
	full.passes()
	overloaded(t, 80, fault("skew", "10s", "20s", "relays = \"0-2\"\nby = \"2s\"")).breaks(NeverDrop, "less than 90%")
}

// The time to dial excuses a resumed relay's refusals, but not too few items in a whole window.
func TestARelayOwesItsPartOfThe90PercentFromWhenItIsResumed(t *testing.T) {
	overloaded(t, 80, fault("pause", "18s", "1s", `relays = "0-2"`)).breaks(NeverDrop, "less than 90%")
}

func TestAFullPoolExcusesNoRefusal(t *testing.T) {
	flawlessOn(t, strings.Replace(testNetwork, "[network]", "[network]\npool_items = 1000", 1), "0s", load("10s", "30s", 200, "")).
		admit(80, 10*second, 33*second).breaks(NeverDrop, "less than 90%")
}

func TestEachSideOfAPartitionHasItsOwnBounds(t *testing.T) {
	halves := fault("partition", "10s", "20s", `relays = "0-1"`)
	overloaded(t, 210, halves).passes()
	overloaded(t, 270, halves).breaks(NeverDrop, "more than 125%")
	// Each of these has between 180% and 250% in all.
	overloaded(t, 280, halves).admit(200, 10*second, 30*second, 0, 1).breaks(NeverDrop, "more than 125%")
	overloaded(t, 240, halves).admit(160, 10*second, 30*second, 0, 1).breaks(NeverDrop, "less than 90%")
	overloaded(t, 135, fault("partition", "10s", "20s", `relays = "1"`)).breaks(NeverDrop, "more than 125%")
}

// A cut of 2 s, and six ticks, allow 125% more for half of a window.
func TestAShortCutAllowsOnlyItsShare(t *testing.T) {
	cut := fault("partition", "20s", "2s", `relays = "0-1"`)
	overloaded(t, 105, cut).admit(220, 20*second, 25*second).passes()
	overloaded(t, 105, cut).admit(290, 20*second, 25*second).breaks(NeverDrop, "more than 125%")
	overloaded(t, 105, cut).admit(220, 20*second, 30*second).breaks(NeverDrop, "more than 125%")
}

func TestWavesAreOneOverloadUnlessTheLullIsSixTicks(t *testing.T) {
	waves := func(again string) *run {
		return flawless(t, "0s", load("5s", "15s", 200, ""), load(again, "28s", 200, ""))
	}
	waves("18s").passes()
	waves("17999ms").breaks(NeverDrop, "more than 125%")
}

func TestRefusalsMustEnd(t *testing.T) {
	late := func(code string, count int, tables ...string) *run {
		r := overloaded(t, 105, tables...)
		for i := range record.Time(count) {
			a := &r.Answers[r.accepted(1, 34*second+i*second).Seq]
			a.Outcome, a.Code = record.Refused, code
		}
		return r
	}
	overloaded(t, 105).admit(105, 33*second, 33*second+tick).breaks(NeverDrop, "refusals went on")
	late("over_rating", 1).breaks(NeverDrop, "refusals went on")
	late("prover_busy", 1).breaks(NeverDrop, "refusals went on") // 0.1% of 700 is none
	for _, trouble := range []string{
		fault("partition", "31s", "2s", `relays = "0-1"`), fault("delay", "31s", "9s", "relays = \"1\"\nby = \"50ms\""),
		fault("skew", "31s", "9s", "relays = \"1\"\nby = \"2s\""), hostile("equivocate", "3", "0s"), hostile("flood", "3", "0s"),
	} {
		late("prover_busy", 2, trouble).breaks(NeverDrop, "refusals went on")
	}
	late("not_ready", 1, fault("pause", "31s", "1500ms", `relays = "1"`)).unlink(1, 32*second).passes()
	late("not_ready", 2, fault("pause", "31s", "1500ms", `relays = "1"`)).unlink(1, 32*second).breaks(NeverDrop, "refusals went on")
	full := fault("disk-full", "31s", "9s", `relays = "1"`)
	late("disk_failing", 3, full).passes()
	late("over_rating", 1, full).breaks(NeverDrop, "refusals went on")
}

func TestOnlyWhatIsReallyInjectedCounts(t *testing.T) {
	flooder := hostile("flood", "3", "0s")
	lasting := func() *run { return overloaded(t, 105, flooder).admit(290, 30*second, 40*second) }
	lasting().inject(3, 1, 30, 40).passes() // the clients offer just the rating
	lasting().inject(3, 1, 0, 30).breaks(NeverDrop, "refusals went on")

	overloaded(t, 80, flooder).breaks(NeverDrop, "less than 90%")
	overloaded(t, 80, flooder).inject(3, 5, 10, 30).breaks(NeverDrop, "less than 90%")
	overloaded(t, 80, flooder).inject(3, 25, 10, 30).passes()
}

// At a rating of 4, chance alone often offers more than 15 items in six ticks.
func TestBelowARatingOf100ALateRefusalNeedsARealExcess(t *testing.T) {
	tried := map[bool]bool{}
	for seed := range 4 {
		network := strings.NewReplacer("items_per_s = 100", "items_per_s = 4", "[network]", fmt.Sprint("seed = ", seed, "\n[network]")).Replace(testNetwork)
		r := flawlessOn(t, network, "0s", load("1s", "2s", 9, ""))
		for i, s := range r.sends {
			if s.At < 5*time.Second || s.At >= 15*time.Second || s.Defect != scenario.Valid {
				continue
			}
			answer := r.Answers[i]
			excess := r.offered(answer.Answered-6*tick, answer.Answered) > 15
			r.Answers[i].Outcome, r.Answers[i].Code = record.Refused, "over_rating"
			if result := r.check(); result.Passed() != excess {
				t.Errorf("seed %d, send %d, excess %v: %v", seed, i, excess, result.Violations)
			}
			r.Answers[i], tried[excess] = answer, true
		}
	}
	if len(tried) != 2 {
		t.Errorf("tried only %v", tried)
	}
}

func (r *run) offered(from, until record.Time) (items int) {
	for _, s := range r.sends {
		if from <= record.At(s.At) && record.At(s.At) < until && s.Defect == scenario.Valid && !s.Duplicate {
			items++
		}
	}
	return items
}

// Of eight shards, one need accept only half the rating.
func TestAShardNeedAcceptOnlyFourTimesItsPart(t *testing.T) {
	hot := func(shards string) *run {
		network := "name = \"test\"\n[network]\nrelays = 16\nbuilders = 2\nrated_items_per_s = 100\nblock_interval = \"%s\"\nshards = " + shards + "\n"
		return flawlessOn(t, network, "0s", load("0s", "40s", 90, `relays = "shard 0"`), load("10s", "30s", 210, `relays = "shard 0"`)).
			admit(50, 10*second, 30*second).admit(160, 30*second, 40*second)
	}
	hot("8").passes()
	if v := hot("4").check().Violations; len(v) != 2 {
		t.Errorf("with four shards, want both too little accepted and refusals that go on; got %v", v)
	}
}

func TestEachSideOfARaiseIsJudgedByItsOwnRating(t *testing.T) {
	raised := func(rating, before, after int) *run {
		raise := fmt.Sprintf("[[raise]]\nat = \"0s\"\nfrom = \"20s\"\nrated_items_per_s = %d\n", rating)
		return flawless(t, "2s", raise, load("0s", "30s", 200, "")).admit(before, -1, 20*second).admit(after, 20*second-1, 30*second)
	}
	raised(200, 105, 210).passes()
	raised(200, 210, 210).breaks(NeverDrop, "more than 125%")
	raised(200, 105, 270).breaks(NeverDrop, "more than 125%")
	raised(200, 105, 105).breaks(NeverDrop, "less than 90%")
	raised(400, 105, 300).passes()
	raised(400, 105, 280).breaks(NeverDrop, "refusals went on")
}

func TestARelayOwesThe90PercentOfAllThatItCanProveInBundles(t *testing.T) {
	offered := func(how string) *run {
		network := strings.Replace(testNetwork, "rated_items_per_s = 100", "rated_items_per_s = 400", 1)
		return flawlessOn(t, network, "0s", load("10s", "30s", 800, "relays = \"0\"\n"+how)).admit(80, 10*second, 33*second)
	}
	offered("").passes() // one core proves only 150 single items a second
	offered("bundle_share = 1.0\nbundle_items = [10, 20]").breaks(NeverDrop, "less than 90%")
}
