package mesh

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/set"
)

// Folding an overdue cover itself once used up a slow prover's only input in every
// tick, so that all later covers became overdue too, and the network never recovered.
func TestTheChoiceOfAFoldsOnlyInput(t *testing.T) {
	network := fixture.NewNetwork(8, "free")
	r := &row{tick: fixture.Tick}
	var segments []*set.Segment
	for origin := range 8 {
		segments = append(segments, network.Segment(r.tick, origin, origin))
		r.live.Add(origin)
	}
	from := func(peer int, has []*set.Segment) *claim {
		opened := must(set.NewRow(has))
		return &claim{link: &link{peer: peer}, rows: []claimRow{{Head: opened.Head(), origins: opened.Origins()}}, opened: []*set.Row{opened}}
	}
	old, newer, largest := from(7, segments[:1]), from(7, segments[:2]), from(7, segments[1:6])
	old.first = segments[:1]
	origin := from(6, segments[6:7])
	rival := from(7, append([]*set.Segment{network.Segment(r.tick, 0, 99)}, segments[1:6]...))

	for name, c := range map[string]struct {
		waited     uint64
		candidates []*claim
		want       *claim
	}{
		"the most cells":                  {0, []*claim{old, newer, largest}, largest},
		"but first a peer's own segment":  {0, []*claim{largest, origin}, origin},
		"an overdue segment before that":  {overdueTicks, []*claim{largest, origin, old}, old},
		"from the claim that adds most":   {overdueTicks, []*claim{old, newer, largest}, newer},
		"and not from one with its rival": {overdueTicks, []*claim{rival, old}, old},
	} {
		m := &Mesh{cfg: core.Config{Genesis: network.Genesis}, ticks: c.waited, covers: []*claim{old}}
		if got, _ := m.best(c.candidates, []lack{{r, r.live}}); got != c.want {
			t.Errorf("%s: chose the claim of origins %b", name, got.rows[0].origins)
		}
	}
}
