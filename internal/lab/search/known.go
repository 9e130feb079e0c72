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
	{700, "an item was not told as replicated a tick after it was due, by a relay that reached no quorum of the builders", disturbed, 300, 0},
	{83, "more than 125% of the rating was accepted", func(r *audit.Result) bool { return r.TickMs >= 1000 }, 10, 200},
	{84, "more than 125% of the rating was accepted", func(r *audit.Result) bool { return r.Rated <= 200 }, 20, 200},
	{646, "send to acknowledgement, p99 in ms", under("overload", "hostile"), 1, 900},
	{840, "a node took more than 10 s to return", func(r *audit.Result) bool { return hits(r, "", r.Relays/2) && r.RosterChanges > 0 }, 1, 70},
	{841, "an item was covered late", thinBuilders, 70, 3},
	{841, "an item was never covered before its inclusion", thinBuilders, 200, 6},
	{841, "under 99% of the pairs in a shortage kept the six ticks", thinBuilders, 1, 5},
}

func disturbed(r *audit.Result) bool { return len(r.Disturbances) > 0 }

// hits reports whether one fault struck at least so many nodes. It may be of any kind, if none is given.
func hits(r *audit.Result, kind string, nodes int) bool {
	return slices.ContainsFunc(r.Disturbances, func(d audit.Disturbance) bool { return (kind == "" || d.Kind == kind) && d.Nodes >= nodes })
}

func thinBuilders(r *audit.Result) bool { return hits(r, "line", (r.Builders+1)/2) }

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
