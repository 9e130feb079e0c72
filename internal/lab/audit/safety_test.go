package audit

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func TestSafetyIsJudgedWithoutDeadlinesAndNeverOfAnIdleRun(t *testing.T) {
	for name, c := range map[string]struct {
		doctor func(*run)
		want   string
	}{
		"flawless":     {func(*run) {}, ""},
		"late":         {func(r *run) { r.cover(builder0, r.accepted(1, second), 20*second) }, ""},
		"misdated":     {func(r *run) { r.seal(2, 9*second).Timestamp = 7 * second }, ""},
		"denied":       {func(r *run) { r.SpotChecks = []record.SpotCheck{{Builder: builder0, Failure: "no", Denied: true}} }, ""},
		"unproven":     {func(r *run) { r.SpotChecks = []record.SpotCheck{{Builder: builder0, Failure: "no"}} }, "without a proof"},
		"invalid":      {func(r *run) { r.seal(2, 20*second, r.invalid(scenario.ForgedProof)) }, "invalid item was sealed"},
		"forgotten":    {func(r *run) { r.Stories[0].State = record.Unknown }, "forgot"},
		"crashed":      {func(r *run) { r.Lives[0].Ended, r.Lives[0].Crash = 30*second, "panic" }, "a node crashed"},
		"no batch":     {func(r *run) { r.Batches = nil }, "too little"},
		"no questions": {func(r *run) { r.Stories = nil }, "too little"},
		"refused": {func(r *run) {
			for i := range r.Answers[300:] {
				r.Answers[300+i].Outcome = record.Refused
			}
		}, "too little"},
	} {
		r := flawless(t, "0s")
		r.seal(1, 5*second, r.accepted(0, second))
		r.Stories = []record.Story{{Seq: r.accepted(0, second).Seq, Asked: 3 * second, State: record.Pending}}
		c.doctor(r)
		full, _ := Check([]*record.Record{r.Record})
		got, err := CheckSafety([]*record.Record{r.Record})
		switch {
		case err != nil:
			t.Fatal(err)
		case c.want == "" && (!got.Passed() || full.Passed() != (name == "flawless")):
			t.Errorf("%s: for safety %v, and in full %v", name, got.Violations, full.Violations)
		case c.want != "" && !slices.ContainsFunc(got.Violations, func(v Violation) bool { return strings.Contains(v.What, c.want) }):
			t.Errorf("%s: %v, want %q", name, got.Violations, c.want)
		}
	}
}

func TestTheExceptionsNameViolationsThatExist(t *testing.T) {
	files, _ := filepath.Glob("*.go")
	var source string
	for _, file := range files {
		if text, err := os.ReadFile(file); err != nil {
			t.Fatal(err)
		} else if file != "safety.go" && file != "harm.go" && !strings.HasSuffix(file, "_test.go") {
			source += string(text)
		}
	}
	for _, what := range slices.Concat(alsoSafety, alsoTiming, ofService, ofLoss) {
		if !strings.Contains(source, strconv.Quote(what)) {
			t.Errorf("a list names %q, which the audit no longer reports", what)
		}
	}
}
