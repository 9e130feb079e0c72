package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/set"
)

// wakeLate has relay 0 woken so long after its alarms, from now on. The others keep time.
func (s *slowFolds) wakeLate(by *time.Duration) {
	intercept := s.Intercept
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if alarm, ok := e.(core.WakeAt); ok && from == 0 {
			return core.WakeAt{Steady: alarm.Steady + *by}
		}
		return intercept(from, e)
	}
}

func TestLateWakesAloneRefuseNothingAndLeaveTheMeshWhole(t *testing.T) {
	s, late := newSlowFolds(t, 5*time.Millisecond, 1), 20*time.Millisecond
	s.play(36) // it learns its price, and takes its inputs again
	usual := inputsOf(s.Stage)
	s.wakeLate(&late)
	s.idle(8 * set.DefaultTick)
	if _, refused := s.play(20); refused > 0 || inputsOf(s.Stage) != usual {
		t.Errorf("with quick folds it refused %d items, and takes %d peers' proofs of %d", refused, inputsOf(s.Stage), usual)
	}
}

func TestARobbedRelayBelievesItsFirstSlowFold(t *testing.T) {
	s, late := newSlowFolds(t, 5*time.Millisecond, 1), 20*time.Millisecond
	s.wakeLate(&late)
	s.play(20)
	s.slowdown = 40
	if _, refused := s.play(3); refused == 0 { // and play fails if it holds one
		t.Error("it took every item while its fold was overdue")
	}
}

func TestARobbedRelayKeepsItsRationThroughAFewQuickFolds(t *testing.T) {
	s, late := newSlowFolds(t, 5*time.Millisecond, 1), 20*time.Millisecond
	s.wakeLate(&late)
	s.play(20)
	for i := range 40 {
		s.slowdown = []time.Duration{14, 2, 2, 2}[i%4]
		if taken, _ := s.play(1); i >= 12 && taken > 3 {
			t.Fatalf("in tick %d it took all of %d items", i, taken)
		}
	}
	s.slowdown, late = 1, 0
	s.play(20)
	if _, refused := s.play(10); refused > 0 {
		t.Errorf("10 s after that was over it refused %d items", refused)
	}
}
