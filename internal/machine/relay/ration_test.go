package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// metered says that a fold took some CPU time for each input, and keeps the sum.
type metered struct {
	proof.System
	perInput, worked time.Duration
}

func (m *metered) Fold(f proof.Fold) (proof.Proof, error) {
	p, err := m.System.Fold(f)
	if m.worked = m.perInput * time.Duration(len(f.Inputs)); f.Own != nil {
		m.worked += m.perInput * time.Duration(len(f.Own.Parts))
	}
	if f.Worked != nil {
		*f.Worked = m.worked
	}
	return p, err
}

// slowFolds is a network in shards, in which each of relay 0's folds takes some times its price.
type slowFolds struct {
	*stage.Stage
	t        *testing.T
	slowdown time.Duration
	nonce    int
	running  core.Event
	endsIn   time.Duration
	began    []item.Time // each of its folds
}

func newSlowFolds(t *testing.T, perInput, slowdown time.Duration) *slowFolds {
	n := fixture.NewChain(12, 2, 0)
	n.Genesis.Shards, n.Genesis.FanIn = 2, 4
	s := &slowFolds{Stage: stage.New(n), t: t, slowdown: slowdown}
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if task, ok := e.(core.Task); ok && from == 0 && task.Lane == core.LaneTick && s.running == nil {
			prover := &metered{System: s.Prover, perInput: perInput}
			s.running, s.began = task.Run(prover), append(s.began, s.Time())
			s.endsIn = s.slowdown * prover.worked
			return nil
		}
		return e
	}
	return s
}

// play offers four items in each of some ticks, and counts those that are refused. Each must be taken or refused at once.
func (s *slowFolds) play(ticks int) (taken, refused int) {
	s.t.Helper()
	const step, steps = 5 * time.Millisecond, int(set.DefaultTick / (5 * time.Millisecond))
	for i := range ticks * steps {
		if i%(steps/4) == 0 {
			s.nonce++
			switch a, prompt := s.Submit(0, s.Body(s.nonce)); {
			case !prompt:
				s.t.Fatalf("item %d was held", s.nonce)
			case a.Refusal == nil:
				taken++
			case a.Refusal.Code == core.CodeProverBusy && a.Refusal.RetryAfter > 0:
				refused++
			default:
				s.t.Fatalf("item %d got %v", s.nonce, a.Refusal)
			}
		}
		s.idle(step)
	}
	return taken, refused
}

// idle lets time pass, and folds end, with no item offered.
func (s *slowFolds) idle(d time.Duration) {
	const step = 5 * time.Millisecond
	for range d / step {
		s.Pass(step)
		if s.endsIn -= step; s.running != nil && s.endsIn <= 0 {
			s.Post(0, s.running)
			s.running = nil
		}
	}
}

func TestAStarvedRelayRefusesAtOnceAndRecovers(t *testing.T) {
	s := newSlowFolds(t, 5*time.Millisecond, 8)
	s.play(40)
	if taken, refused := s.play(20); taken < 20 || refused < 20 {
		t.Errorf("while it was starved it took %d items, and refused %d", taken, refused)
	}
	s.slowdown = 1
	s.play(12)
	if _, refused := s.play(10); refused > 0 {
		t.Errorf("once that was over it refused %d items", refused)
	}
}

func TestNeitherASlowProverNorOneStalledFoldIsTakenForStarvation(t *testing.T) {
	s := newSlowFolds(t, 15*time.Millisecond, 1)
	s.play(20)
	if _, refused := s.play(20); refused > 0 {
		t.Errorf("with a slow prover it refused %d items", refused)
	}
	s = newSlowFolds(t, 5*time.Millisecond, 1)
	s.play(20)
	s.slowdown = 15
	_, during := s.play(1)
	s.slowdown = 1
	if _, after := s.play(10); during+after > 0 {
		t.Errorf("around one stalled fold it refused %d items", during+after)
	}
}

func TestARelayWhoseFoldsVaryClosesSoonerThanTheirMeanNeeds(t *testing.T) {
	closesAt := func(slowdowns ...time.Duration) time.Duration {
		s := newSlowFolds(t, 5*time.Millisecond, 1)
		for i := range 32 {
			s.slowdown = slowdowns[i%len(slowdowns)]
			s.play(1)
		}
		_, closes := overlay.Aligned(s.Genesis, overlay.NewLayout(s.Genesis).Home(0))
		var offsets []time.Duration // a single one may be two steps off
		for _, began := range s.began[len(s.began)-9:] {
			tick := s.Genesis.Tick()
			offsets = append(offsets, (began.Sub(tick.Start(0).Add(closes))+tick.Length()/2)%tick.Length()-tick.Length()/2)
		}
		slices.Sort(offsets)
		return offsets[len(offsets)/2]
	}
	if steady, varying := closesAt(2), closesAt(1, 1, 1, 5); steady < -5*time.Millisecond || varying > -30*time.Millisecond {
		t.Errorf("it closes %v from its time with steady folds, and %v with varying ones", steady, varying)
	}
}

func TestAStarvedRelayTakesWhatItsSlowFoldsDeliverInTime(t *testing.T) {
	s := newSlowFolds(t, 5*time.Millisecond, 1)
	taken := 0
	for i := range 60 {
		s.slowdown = []time.Duration{4, 14}[i%2]
		if n, _ := s.play(1); i >= 40 {
			taken += n
		}
	}
	if taken < 10 || taken > 30 { // a slow fold takes 140 ms with one item, and 210 with two
		t.Errorf("in 20 ticks it took %d items", taken)
	}
}

// Its clients try another relay, which declares them. Counted twice, they would make a network at its rating look overloaded.
func TestAStarvedRelayDeclaresNoDemandForWhatItRefuses(t *testing.T) {
	s := newSlowFolds(t, 5*time.Millisecond, 8)
	s.play(40)
	from := s.Relay(0).Mesh().Row()
	taken, refused := s.play(20)
	declared := 0
	for segment := range s.Relay(0).Mesh().Aggregate().Set.Segments() {
		if segment.Name().Tick > from {
			declared += int(segment.Demand())
		}
	}
	if refused < taken/2 || declared < taken*3/4 || declared > taken {
		t.Errorf("it took %d items, refused %d, and declared %d", taken, refused, declared)
	}
}
