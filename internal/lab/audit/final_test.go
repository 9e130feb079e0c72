package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func (r *run) audited() *Result {
	r.t.Helper()
	result, err := Check([]*record.Record{r.Record})
	if err != nil {
		r.t.Fatal(err)
	}
	return result
}

// hearAll has each followed item's wallet hear `final` some time after its intended send.
func (r *run) hearAll(after record.Time) *run {
	for _, s := range r.sends {
		if s.Defect == scenario.Valid && !s.Duplicate && r.plan.Followed(s.Item) {
			r.Finals = append(r.Finals, record.Final{Item: s.Item, Heard: record.At(s.At) + after})
		}
	}
	return r
}

func (r *Result) broke(what string) bool {
	return slices.ContainsFunc(r.Violations, func(v Violation) bool { return v.What == what })
}

func includedAll(t *testing.T) *run {
	r := flawless(t, "2s", "[expect]\nfinal_p50_ms = 1500\nfinal_p99_ms = 2500")
	r.seal(1, 42*second, r.sends...)
	return r
}

func TestTheTimeToFinalIsHeldToAScenariosBounds(t *testing.T) {
	for after, want := range map[record.Time][2]bool{1500: {false, false}, 1501: {true, false}, 2501: {true, true}} {
		got := includedAll(t).hearAll(after).audited()
		if got.FinalMs.P50 != float64(after) || [2]bool{got.broke("final_p50_ms"), got.broke("final_p99_ms")} != want {
			t.Errorf("wallets heard after %v, and the audit has %+v and %v", after, got.FinalMs, got.Violations)
		}
		if 100*got.FinalFollowed < got.Sent {
			t.Errorf("%d of %d items were followed", got.FinalFollowed, got.Sent)
		}
	}
}

func TestAWalletThatNeverHearsCountsAsInfinite(t *testing.T) {
	r := includedAll(t).hearAll(second)
	r.Finals = r.Finals[1:]
	if got := r.audited(); got.FinalMs.Max != Infinite || got.FinalUnheard != 1 || !got.broke("final_p99_ms") {
		t.Errorf("the audit has %+v, %d unheard, and %v", got.FinalMs, got.FinalUnheard, got.Violations)
	}
}

func TestAWalletsWordCountsOnlyForAnItemThatABatchHas(t *testing.T) {
	if got := flawless(t, "2s").hearAll(second).audited(); got.FinalMs.P50 != Infinite {
		t.Errorf("the audit has %+v", got.FinalMs)
	}
}

func TestTheStagesOfFinalAddUp(t *testing.T) {
	r := flawless(t, "2s")
	s := r.sends[slices.IndexFunc(r.sends, func(s scenario.Send) bool { return s.Defect == scenario.Valid && r.plan.Followed(s.Item) })]
	at := record.At(s.At)
	batch := r.seal(1, at+1500, s)
	batch.Seen, batch.Listed = at+1800, at+2400
	r.Finals = []record.Final{{Item: s.Item, Heard: at + 3100}}
	var got []float64
	for _, stage := range r.audited().FinalStages {
		got = append(got, stage.Ms.P50)
	}
	if want := []float64{1020, 480, 300, 600, 700}; !slices.Equal(got, want) {
		t.Errorf("the stages took %v ms, want %v", got, want)
	}
}

func fourthTarget(t *testing.T) *run {
	return flawlessOn(t, strings.Replace(testNetwork, "[[load]]", "[[load]]\nresend = true", 1), "2s", "[expect]\ntarget = \"fast\"")
}

func missedAims(r *Result) (missed []string) {
	for _, aim := range r.Aims {
		if !aim.Met {
			missed = append(missed, aim.What)
		}
	}
	return missed
}

func TestEachAimOfTheFourthTargetCanBeMissedAlone(t *testing.T) {
	eachBuilderSecond := func(bytes record.ChainBytes) func(*run) {
		return func(r *run) {
			for i := range r.Samples {
				if r.Samples[i].Node == builder1 {
					r.Samples[i].Chain = bytes
				}
			}
		}
	}
	for want, doctor := range map[string]func(*run){
		"":                           func(*run) {},
		"copies of what was decided": eachBuilderSecond(record.ChainBytes{In: 100, Out: 401, Decided: 100}),
		"MB/s, over any 10 s":        eachBuilderSecond(record.ChainBytes{In: 4.1e6, Decided: 2e6}),
		"late pairs":                 func(r *run) { r.cover(builder0, r.accepted(1, 20*second), 24*second) },
		"late answers":               func(r *run) { r.refuse(1, 20*second, record.Unanswered, "") },
		"MB/s into the mean relay":   func(r *run) { r.Samples[0].In = 9e6 },
		"the mean relay's cores":     func(r *run) { r.Samples[0].CPUMs = 17_000 },
	} {
		r := fourthTarget(t)
		for i := range r.Samples {
			r.Samples[i].In, r.Samples[i].Chain = 0.78e6, record.ChainBytes{In: 1, Decided: 1}
		}
		for _, c := range r.Coverage {
			for i := range c.Times {
				if c.Times[i] != never {
					c.Times[i] -= tick
				}
			}
		}
		doctor(r)
		if got := r.audited(); len(got.Aims) == 0 || strings.Join(missedAims(got), "; ") != want {
			t.Errorf("missed %q of %d aims, want %q", missedAims(got), len(got.Aims), want)
		}
	}
}

func TestAMachineThatStandsStillVoidsOnlyARunOfTheFourthTarget(t *testing.T) {
	for _, c := range []struct {
		run   *run
		still time.Duration
		void  bool
	}{{fourthTarget(t), time.Second, true}, {fourthTarget(t), 999 * time.Millisecond, false}, {flawless(t, "2s"), time.Second, false}} {
		c.run.onProcesses().Machine.Stillest = c.still
		c.run.cover(builder0, c.run.accepted(1, 20*second), 24*second)
		if got := c.run.audited(); got.Passed() || (got.ShortMachines.Void != "") != c.void {
			t.Errorf("after a standstill of %v, the verdict is %s: %q", c.still, got.Verdict, got.ShortMachines.Void)
		}
	}
}
