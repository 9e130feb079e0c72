package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// slowed starves builder 0 from 10 s to 15 s, so all must be normal from 25 s. Each node uses a core and 3 MB/s.
func slowed(t *testing.T) *run {
	return ofFour(t, "0s", 1, fault("starve", "10s", "5s", "builders = \"0\"\ncores = 1"), "[expect]\nmax_extra_work = 0.5\n")
}

// working changes what some nodes used in the 10 s from some second.
func (r *run) working(from int, change func(*record.Sample), nodes ...int) *run {
	for i := range r.Samples {
		if s := &r.Samples[i]; slices.Contains(nodes, s.Node) && from <= s.Second && s.Second < from+10 {
			change(s)
		}
	}
	return r
}

func cpu(ms int64) func(*record.Sample) { return func(s *record.Sample) { s.CPUMs = ms } }

// relinking has a node make links that last a millisecond each, from some time on.
func (r *run) relinking(node, peer int, from record.Time, links int) *run {
	for i := range record.Time(links) {
		r.Links = append(r.Links, record.Link{Node: node, Peer: peer, Up: from + 2*i, Down: from + 2*i + 1})
	}
	return r
}

func TestNoOtherNodeWorksBeyondTheBudgetWhileSomeAreSlowed(t *testing.T) {
	if r := slowed(t).working(12, cpu(1490), builder1, 2).passes(); r.ExtraWorkMax < 0.48 || r.ExtraWorkMax > 0.5 {
		t.Errorf("the most extra work is reported as %v", r.ExtraWorkMax)
	}
	slowed(t).working(12, cpu(1510), builder1).breaks(Expectations, overBudget)
	slowed(t).working(12, cpu(1510), 2).breaks(Expectations, overBudget)
	slowed(t).working(12, func(s *record.Sample) { s.Out += 1.6e6 }, 2).breaks(Expectations, overBudget)
	slowed(t).working(12, cpu(3000), builder0).passes()

	slowed(t).relinking(2, builder1, 12*second, 7).passes()
	slowed(t).relinking(2, builder1, 12*second, 8).breaks(Expectations, overBudget)
	slowed(t).relinking(builder1, 2, 12*second, 224).passes()
	slowed(t).relinking(builder1, 2, 12*second, 225).breaks(Expectations, overBudget)

	slowed(t).unlink(builder0, 12*second).passes()
	slowed(t).unlink(builder1, 12*second).breaks(Expectations, overBudget)
}

func TestASlowedNetworkIsBackToNormalTenSecondsLater(t *testing.T) {
	slowed(t).working(25, cpu(1090), 0, 1, 2, 3, builder0).passes()
	slowed(t).working(25, cpu(1110), builder0).breaks(Expectations, notNormal)
	slowed(t).working(25, cpu(1110), 0, 1, 2, 3).breaks(Expectations, notNormal)
	slowed(t).relinking(builder1, 2, 25*second-1, 1).passes()
	slowed(t).relinking(builder1, 2, 25*second, 1).breaks(Expectations, notNormal)

	kept := slowed(t)
	kept.Links = append(kept.Links, record.Link{Node: builder1, Peer: 2, Up: 12 * second, Down: never})
	kept.breaks(Expectations, notNormal)

	refusing := slowed(t).refuse(1, 26*second, record.Refused, core.CodeProverBusy)
	refusing.refuse(2, 26*second, record.Refused, core.CodeProverBusy).breaks(Expectations, notNormal)

	for later, normal := range map[record.Time]bool{200: true, 300: false} {
		r := slowed(t)
		for _, c := range r.Coverage {
			for item, at := range c.Times {
				if at != never && at > 25*second {
					c.Times[item] += later
				}
			}
		}
		if v := r.check().Violations; (len(v) == 0) != normal || !normal && !strings.Contains(v[0].Examples[0], "p99") {
			t.Errorf("with waits longer by %v: %v", later, v)
		}
	}
}
