package mesh

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/set"
)

func TestAMissedTickIsSpreadOverTwoOffersAndCatchingUpIsNot(t *testing.T) {
	m := New(core.Config{Genesis: fixture.NewNetwork(1, "free").Genesis}, nil)
	for name, c := range map[string]struct{ lacking, folded []int }{ // cells in each row, oldest first
		"a usual tick":  {[]int{5, 900, 2400, 60}, []int{5, 900, 2400, 60}},
		"a missed tick": {[]int{5, 1000, 3300, 2400, 60}, []int{5, 3300, 2400, 60}},
		"catching up":   {[]int{3400, 3400, 3400, 2400, 60}, []int{3400, 3400, 3400, 2400, 60}},
	} {
		var lacks []lack
		for i, n := range c.lacking {
			l := lack{row: &row{tick: m.Row() - set.Tick(len(c.lacking)-i)}}
			for origin := range n {
				l.origins.Add(origin)
			}
			lacks = append(lacks, l)
		}
		var folded []int
		for _, l := range m.spread(lacks) {
			folded = append(folded, l.origins.Len())
		}
		if !slices.Equal(folded, c.folded) {
			t.Errorf("%s: folded %v, want %v", name, folded, c.folded)
		}
	}
}
