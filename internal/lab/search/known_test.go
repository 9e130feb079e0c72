package search_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/search"
)

func TestABugExplainsOnlyItsSymptomUnderItsTriggerAndUpToItsCap(t *testing.T) {
	slow, usual := &audit.Result{TickMs: 2000}, &audit.Result{TickMs: 500}
	over := audit.Violation{Subject: audit.NeverDrop, What: "more than 125% of the rating was accepted", Count: 1, Worst: 10}
	far, often, other := over, over, over
	far.Worst, often.Count, other.What = 1000, 1000, "less than 90% of the rating was accepted"
	if !search.Explains(83, slow, over) {
		t.Error("bug 83 does not explain its own symptom")
	}
	if search.Explains(83, usual, over) || search.Explains(240, slow, over) {
		t.Error("a bug explains it without its trigger, or another bug does")
	}
	for _, v := range []audit.Violation{far, often, other} {
		if search.Explains(83, slow, v) {
			t.Errorf("bug 83 explains %+v", v.Miss())
		}
	}
}

// A logged item goes with its relay's disk, and builders have only a hostile relay's copy.
func TestASeedThatTheAuditOnceMisjudged(t *testing.T) {
	result, err := search.Try(t.Context(), search.Harsh.Scenario(82001999))
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range result.Violations {
		t.Error(v)
	}
}
