package search

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// A symptom is one way in which an open bug shows in a random scenario.
type symptom struct {
	bug     int
	what    string
	trigger func(*audit.Result) bool
	most    int     // in one scenario
	worst   float64 // see audit.Violation
}

var symptoms = []symptom{
	{240, "too many requests ended unconfirmed in repair, under a shortage or a delay, or with their items late", disturbed, 4, 100},
	{241, "an item from before a cut or a restart was not told as replicated a tick after it was due", disturbed, 60, 0},
	{700, "too many requests ended unconfirmed at relays that reached no quorum of the builders", disturbed, 2, 100},
	{700, "an item was not told as replicated a tick after it was due, by a relay that reached no quorum of the builders", disturbed, 60, 0},
	{83, "more than 125% of the rating was accepted", func(r *audit.Result) bool { return r.TickMs >= 1000 }, 10, 200},
	{84, "more than 125% of the rating was accepted", func(r *audit.Result) bool { return r.Rated <= 200 }, 20, 200},
	{646, "send to acknowledgement, p99 in ms", under("overload", "hostile"), 1, 900},
	{647, "valid items refused, in percent", func(r *audit.Result) bool { return r.Relays >= 200 && under("partition", "one-way")(r) }, 1, 9},
}

func disturbed(r *audit.Result) bool { return len(r.Disturbances) > 0 }

func under(kinds ...string) func(*audit.Result) bool {
	return func(r *audit.Result) bool {
		return slices.ContainsFunc(r.Disturbances, func(d audit.Disturbance) bool { return slices.Contains(kinds, d.Kind) })
	}
}

// Explains reports whether an open bug accounts for a violation in a random scenario. None does for a loss or a wrong answer.
func Explains(bug int, r *audit.Result, v audit.Violation) bool {
	return v.Miss().Harm == knownbug.Service && slices.ContainsFunc(symptoms, func(s symptom) bool {
		return s.bug == bug && s.what == v.What && s.trigger(r) && v.Count <= s.most && v.Worst <= s.worst
	})
}
