package knownbug

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// Harm is the worst that a kind of miss can mean to a user.
type Harm string

// The harms.
const (
	Service Harm = ""      // something was late, refused or over a bound, and nothing was lost or false
	Loss    Harm = "loss"  // of an accepted item
	Wrong   Harm = "wrong" // an answer, or anything else that is no loss and not known to be less
)

// A Miss is every violation of one kind in a run.
type Miss struct {
	What  string
	Harm  Harm
	Count int
	Worst float64 // how far the worst of them was beyond its bound, if it has one
}

// A Mark says which of the audit's violations an open bug causes in a scenario. The scenario is its trigger.
type Mark struct {
	Number     int      `toml:"number" json:"number"`
	Violations []string `toml:"violations" json:"violations"`
	// Most caps each violation's count, and Worst its size. A cap that is left out is 0.
	Most  map[string]int     `toml:"most" json:"most,omitempty"`
	Worst map[string]float64 `toml:"worst" json:"worst,omitempty"`
	// Harm must own up to a loss or a wrong answer. Without it the mark covers neither, whatever it lists.
	Harm Harm `toml:"harm" json:"harm,omitempty"`
}

// Judge returns nil only if a run had the mark's violations, within their caps, and no others.
func (m Mark) Judge(misses []Miss) (err error) {
	if len(misses) == 0 {
		return gone(m.Number)
	}
	for _, miss := range misses {
		err = errors.Join(err, m.Covers(miss))
	}
	for _, what := range m.Violations {
		if !slices.ContainsFunc(misses, func(miss Miss) bool { return miss.What == what }) {
			err = errors.Join(err, fmt.Errorf("bug %d did not show as %q; take that out of its mark", m.Number, what))
		}
	}
	return err
}

// Covers returns nil only if the mark accounts for a miss.
func (m Mark) Covers(miss Miss) error {
	seen := fmt.Sprintf("%q came %d times, by %.4g at worst (a new mark would have the caps %v and %v)", miss.What, miss.Count, miss.Worst, countCap(miss.Count), sizeCap(miss.Worst))
	switch {
	case miss.Harm != Service && miss.Harm != m.Harm:
		return fmt.Errorf("%s. Its harm is %q, which is not that of bug %d", seen, miss.Harm, m.Number)
	case !slices.Contains(m.Violations, miss.What):
		return fmt.Errorf("%s. Bug %d accounts only for %q", seen, m.Number, m.Violations)
	case miss.Count > m.Most[miss.What] || miss.Worst > m.Worst[miss.What]:
		return fmt.Errorf("%s. Bug %d accounts for %d, by %v", seen, m.Number, m.Most[miss.What], m.Worst[miss.What])
	}
	return nil
}

// sizeCap is the rule for a cap: twice what was seen, rounded up to one digit. Any change
// to the protocol moves a simulated figure, and one that doubles it has made the bug worse.
func sizeCap(seen float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(max(1, 2*seen))))
	return unit * math.Ceil(2*seen/unit)
}

// countCap leaves more room for a small count, which one batch of items can double.
func countCap(seen int) float64 { return max(10, sizeCap(float64(seen))) }
