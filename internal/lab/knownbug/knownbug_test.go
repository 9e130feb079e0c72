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

func TestAMarkExcusesExactlyItsViolations(t *testing.T) {
	mark := Mark{Number: 1, Violations: []string{"late", "expired"}}
	if err := mark.Judge([]string{"expired", "late"}); err != nil {
		t.Error(err)
	}
	for _, violations := range [][]string{nil, {"late"}, {"late", "forged"}, {"late", "expired", "forged"}} {
		if mark.Judge(violations) == nil {
			t.Errorf("%q passed", violations)
		}
	}
}
