package scenario

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestAStealTakesItsShareInShortSlicesOfTheMachinesThatItHits(t *testing.T) {
	plan, err := Parse([]byte(`name = "stolen"
network = {relays = 4, builders = 1, rated_items_per_s = 1}
load = [{until = "1s", items_per_s = 1, lifetime = ["9s", "9s"]}]
fault = [{kind = "steal", at = "5s", for = "20s", relays = "1,2", share = 0.3}]`))
	if err != nil {
		t.Fatal(err)
	}
	thefts, last := slices.Collect(plan.Thefts([]int{0, 1})), 5*time.Second
	var stolen time.Duration
	for _, theft := range thefts {
		length := theft.Until - theft.From
		if theft.From < last || theft.Until > 25*time.Second || length > longestTheft || length < shortestTheft && theft.Until < 25*time.Second {
			t.Errorf("%+v follows one that ended at %v", theft, last)
		}
		stolen, last = stolen+length, theft.Until
	}
	if math.Abs(stolen.Seconds()-6) > longestTheft.Seconds() {
		t.Errorf("%v of 20 s were stolen", stolen)
	}
	if slices.Equal(thefts, slices.Collect(plan.Thefts([]int{2}))) || slices.Collect(plan.Thefts([]int{0, 3, 4})) != nil {
		t.Error("two machines stop together, or one stops that has none of the steal's nodes")
	}
}

func TestExtraWorkIsJudgedOnlyUnderASteadyLoad(t *testing.T) {
	for fault, parses := range map[string]bool{`at = "10s", for = "10s"`: true, `at = "9s", for = "10s"`: false, `at = "10s", for = "11s"`: false, `at = "10s"`: false} {
		_, err := Parse([]byte(`name = "slowed"
network = {relays = 4, builders = 1, rated_items_per_s = 1}
load = [{until = "40s", items_per_s = 1, lifetime = ["9s", "9s"]}]
expect = {max_extra_work = 0.5}
fault = [{kind = "steal", relays = "1", share = 0.3, ` + fault + `}]`))
		if (err == nil) != parses {
			t.Errorf("with %s: %v", fault, err)
		}
	}
}
