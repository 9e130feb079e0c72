package sim_test

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

// Each of these broken networks once passed the audit; journal/audit.md says why.

func scenarioFile(name string) string {
	return string(fixture.Must(os.ReadFile("../../../scenarios/" + name + ".toml")))
}

func wantViolation(t *testing.T, result *audit.Result, words string) {
	t.Helper()
	if !slices.ContainsFunc(result.Violations, func(v audit.Violation) bool { return strings.Contains(v.What, words) }) {
		t.Errorf("it went unnoticed: want %q, and the audit found only %v", words, result.Violations)
	}
}

// Relays that believe in ten times the rating refuse nothing, however admission works.
func TestAPartitionDoesNotHideRelaysWithNoAdmission(t *testing.T) {
	t.Parallel()
	source := scenarioFile("double-cut")
	rec, _ := run(t, strings.Replace(source, "rated_items_per_s = 200", "rated_items_per_s = 2000", 1), sim.Options{Threads: 1})
	rec.Run.Scenario = []byte(source)
	wantViolation(t, fixture.Must(audit.Check([]*record.Record{rec})), "more than 125%")
}

// neverReopens refuses every other request from the overload on, which begins 15 s after the start.
func neverReopens(m core.Machine, now core.Now, event core.Event) []core.Effect {
	if e, ok := event.(core.Submitted); ok && now.Steady > 15*time.Second && e.Request%2 == 0 {
		return []core.Effect{core.Answer{Request: e.Request, Refusal: core.Refuse(core.CodeOverRating, "closed")}}
	}
	return m.Step(now, event)
}

// The audit can only catch a chain that includes an expired item if one is proposed.
func TestAChainThatIsOfferedExpiredItemsIncludesNone(t *testing.T) {
	t.Parallel()
	var offered atomic.Int64
	_, result := run(t, scenarioFile("expiring"), sim.Options{Threads: 1, Trace: func(_ time.Duration, _ genesis.Node, _ core.Event, effects []core.Effect) {
		for _, effect := range effects {
			if p, ok := effect.(core.Proposed); ok {
				offered.Add(countExpired(p))
			}
		}
	}})
	if !result.Passed() || offered.Load() == 0 {
		t.Errorf("%d expired items were proposed, and the audit found %v", offered.Load(), result.Violations)
	}
}

func countExpired(p core.Proposed) (count int64) {
	for s := range p.Aggregate.Set.Segments() {
		for _, body := range s.Items() {
			if body.Expiry() <= p.Aggregate.Cutoff {
				count++
			}
		}
	}
	return count
}

// The network makes a change that is not in the scenario by which it is judged.
func TestAChangeOfTheRosterThatNobodyAskedForIsNoticed(t *testing.T) {
	t.Parallel()
	const source = `name = "unasked"
network = {relays = 4, builders = 1, rated_items_per_s = 10, block_interval = "2s"}
load = [{until = "5s", items_per_s = 5, lifetime = ["9s", "9s"]}]
`
	rec, _ := run(t, source+`change = [{at = "1s", for = "14s", kind = "move", relays = "0"}]`, sim.Options{Threads: 1})
	rec.Run.Scenario = []byte(source)
	wantViolation(t, fixture.Must(audit.Check([]*record.Record{rec})), "nobody had asked for")
}
