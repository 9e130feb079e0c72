package audit

import (
	"math"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// widestMark lists every violation of a run, with no caps. It admits no loss and no wrong answer.
func widestMark(r *Result) knownbug.Mark {
	mark := knownbug.Mark{Number: 1, Most: map[string]int{}, Worst: map[string]float64{}}
	for _, v := range r.Violations {
		mark.Violations, mark.Most[v.What], mark.Worst[v.What] = append(mark.Violations, v.What), math.MaxInt, math.Inf(1)
	}
	return mark
}

// blocks seals what is due every 2 s between two times, but for some items.
func (r *run) blocks(from, until record.Time, but ...scenario.Send) *run {
	for at := from; at <= until; at += 2 * second {
		r.sealDue(uint64(len(r.Batches)+1), at, but...)
	}
	r.wholeChain = true
	return r
}

var unorderedNetwork = strings.Replace(testNetwork, "[network]", "[network]\nunordered = true", 1)

func TestNoMarkForLatenessCoversALossOrAWrongAnswer(t *testing.T) {
	type plant func(*run, scenario.Send)
	late := func(r *run, s scenario.Send) { r.blocks(2*second, 46*second).cover(builder1, s, 9*second) }
	for name, c := range map[string]struct{ late, worse plant }{
		"covered late": {late, func(r *run, s scenario.Send) { r.blocks(2*second, 46*second, s).cover(builder1, s, 9*second) }},
		"left out": {
			func(r *run, s scenario.Send) { r.blocks(2*second, 20*second, s).blocks(22*second, 46*second) },
			func(r *run, s scenario.Send) { r.blocks(2*second, 46*second, s) },
		},
		"a halt": {
			func(r *run, _ scenario.Send) { r.blocks(20*second, 46*second) },
			func(r *run, _ scenario.Send) { r.blocks(32*second, 46*second) },
		},
		"a false story": {late, func(r *run, s scenario.Send) {
			late(r, s)
			r.Stories = []record.Story{{Seq: s.Seq, Asked: 50 * second, State: record.Expired, Final: true}}
		}},
	} {
		for covered, plant := range map[bool]plant{true: c.late, false: c.worse} {
			r := flawlessOn(t, unorderedNetwork, "2s")
			plant(r, r.accepted(1, 5*second+tick))
			result := r.check()
			if err := widestMark(result).Judge(Misses(result.Violations)); result.Passed() || (err == nil) != covered {
				t.Errorf("%s: want covered = %v of %v, and the mark says %v", name, covered, result.Violations, err)
			}
		}
	}
}

func TestAFlagExcusesNoLossAndNoWrongAnswer(t *testing.T) {
	for what := range bugOf {
		if harm := (Violation{Subject: Bounds, What: what}).harm(); harm != knownbug.Service {
			t.Errorf("%q is a %s", what, harm)
		}
	}
}

func TestAViolationHasTheSizeOfItsWorstCase(t *testing.T) {
	r := flawless(t, "0s")
	r.cover(builder0, r.accepted(1, 5*second), 9*second)
	r.cover(builder1, r.accepted(1, 15*second), 20*second)
	if v := r.check().Violations; len(v) != 1 || v[0].Count != 2 || v[0].Worst != 4 {
		t.Errorf("want 2 pairs, one of them 4 ticks late, got %#v", v)
	}
}
