package knownbug

import "testing"

type spy struct{ failed bool }

func (*spy) Helper()                 {}
func (*spy) Logf(string, ...any)     {}
func (s *spy) Errorf(string, ...any) { s.failed = true }

func TestAMarkedTestFailsOnceItsBugHasGone(t *testing.T) {
	for _, broken := range []bool{true, false} {
		var s spy
		Expect(&s, 1, broken, "it broke")
		if s.failed == broken {
			t.Errorf("broken: %v; failed: %v", broken, s.failed)
		}
	}
}

func TestAMarkExcusesExactlyItsViolationsUpToTheirCaps(t *testing.T) {
	mark := Mark{Number: 1, Violations: []string{"late", "expired"}, Most: map[string]int{"late": 4, "expired": 2}, Worst: map[string]float64{"late": 3}, Harm: Loss}
	late, expired, refused := Miss{"late", Service, 4, 3}, Miss{"expired", Loss, 2, 0}, Miss{"refused", Service, 1, 0}
	if err := mark.Judge([]Miss{expired, late}); err != nil {
		t.Error(err)
	}
	for _, misses := range [][]Miss{
		nil, {late}, {late, refused}, {late, expired, refused},
		{{"late", Service, 5, 3}, expired},
		{{"late", Service, 4, 3.1}, expired},
		{late, {"expired", Loss, 2, 1}},
		{late, {"expired", Wrong, 2, 0}},
	} {
		if mark.Judge(misses) == nil {
			t.Errorf("%v passed", misses)
		}
	}
	if mark.Harm = Service; mark.Judge([]Miss{expired, late}) == nil {
		t.Error("a mark that admits no loss covers one")
	}
}

func TestACapIsTwiceWhatWasSeenRoundedUpToOneDigit(t *testing.T) {
	for seen, want := range map[float64]float64{0: 0, 0.2: 1, 3: 6, 7: 20, 150: 300, 11781: 30000} {
		if got := sizeCap(seen); got != want {
			t.Errorf("for %v it is %v, want %v", seen, got, want)
		}
	}
}
