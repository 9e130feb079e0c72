package relay_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// slowBundlers keeps relay 0's bundles from ending until the test says.
type slowBundlers struct {
	*stage.Stage
	tasks []core.Task
}

func newSlowBundlers() *slowBundlers {
	s := &slowBundlers{Stage: newStage(1)}
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if task, ok := e.(core.Task); ok && from == 0 && task.Lane == core.LaneSpare {
			s.tasks = append(s.tasks, task)
			return nil
		}
		return e
	}
	return s
}

func (s *slowBundlers) endOne() {
	if len(s.tasks) > 0 {
		task := s.tasks[len(s.tasks)-1]
		s.tasks = s.tasks[:len(s.tasks)-1]
		s.Post(0, task.Run(s.Prover))
		s.Settle()
	}
}

func TestItemsEnterSegmentsInTheOrderOfTheLogHoweverLateBundlesEnd(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		s := newSlowBundlers()
		var logged, closed []item.ID
		for range 4 {
			for range rapid.IntRange(0, 15).Draw(r, "items") {
				body := s.Body(len(logged))
				if answer, _ := s.SubmitProven(0, body, s.Prover.Vouch(body.ID())); answer.Refusal != nil {
					r.Fatal(answer.Refusal)
				}
				logged = append(logged, body.ID())
			}
			if rapid.Bool().Draw(r, "a bundle ends") {
				s.endOne()
			}
			s.Ticks(rapid.IntRange(0, 1).Draw(r, "ticks"))
		}
		for range 3 {
			s.endOne()
			s.Ticks(1)
		}
		for tick := fixture.Tick; tick <= s.Genesis.Tick().At(s.Time())+1; tick++ {
			if segment := s.Relay(0).Segment(set.Name{Tick: tick}); segment != nil {
				closed = append(closed, segment.IDs()...)
			}
		}
		if !slices.Equal(closed, logged) {
			r.Fatalf("%d items were logged, and the segments have %d, or in another order", len(logged), len(closed))
		}
	})
}

func TestALateBundleCostsItsItemsNoTick(t *testing.T) {
	s := newSlowBundlers()
	for i := range 12 {
		accept(t, s.Stage, 0, s.Body(i))
	}
	if s.Ticks(1); len(s.tasks) != 1 || !s.Covered(s.Body(0)) || !s.Covered(s.Body(11)) {
		t.Errorf("with %d bundles late, the items missed the tick", len(s.tasks))
	}
}
