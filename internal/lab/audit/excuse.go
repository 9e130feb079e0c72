package audit

import (
	"fmt"
	"slices"
)

// An Excuse lets an open bug show up to some size. It is written BUG:PERCENT.
type Excuse struct {
	Bug     int
	Percent float64
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (e *Excuse) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text), "%d:%g", &e.Bug, &e.Percent); err != nil {
		return fmt.Errorf("%q is not a bug's number and a percentage, such as 240:5", text)
	}
	return nil
}

// Shows reports whether some violation is an open bug's.
func (r *Result) Shows(bug int) bool {
	return slices.ContainsFunc(r.Violations, func(v Violation) bool { return bugOf[v.What] == bug })
}

// Excused lists the bugs that show, and no more than their excuses allow. Bug 240 is measured
// by the requests for `replicated` that ended unconfirmed, and bug 241 by the stories that were checked. Bug 700 shows in both, and goes by the greater.
func (r *Result) Excused(excuses []Excuse) (bugs []int) {
	shares := map[int]float64{}
	for _, v := range r.Violations {
		share := r.UnconfirmedShare
		if v.What == untoldAfterAFault || v.What == untoldWithNoQuorum {
			share = float64(v.Count) / float64(r.StoriesChecked)
		}
		shares[bugOf[v.What]] = max(shares[bugOf[v.What]], share)
	}
	for _, e := range excuses {
		if r.Shows(e.Bug) && 100*shares[e.Bug] <= e.Percent {
			bugs = append(bugs, e.Bug)
		}
	}
	return bugs
}
