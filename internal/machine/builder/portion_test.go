package builder

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/set"
)

// Each origin but the first has a segment in every row. The first has few, far apart.
func TestNoOriginsSegmentsKeepAnothersOutOfAPortion(t *testing.T) {
	const origins, rows, size, part = 8, 200, portion(64), 8
	n := fixture.NewNetwork(origins, "free")
	p := pool.New(n.Genesis)
	for row := range set.Tick(rows) {
		for origin := range origins {
			if origin > 0 || row%(rows/part) == 0 {
				p.Row(set.RowID{Tick: fixture.Tick + row}).Prove(n.Segment(fixture.Tick+row, origin, 0))
			}
		}
	}
	seen := map[*set.Segment]bool{}
	for tick := range set.Tick(wire.MaxRows / part * bequest.TicksToList(int(size))) {
		picked, ofFirst := size.pick(p, fixture.Tick+rows+tick, func(r *pool.Row) set.Bitmap { return r.Live }), 0
		for _, s := range picked {
			if seen[s] = true; s.Name().Origin == 0 {
				ofFirst++
			}
		}
		if len(picked) != int(size) || ofFirst != part {
			t.Fatalf("in tick %d it has %d segments, and %d of the first origin's %d", tick, len(picked), ofFirst, part)
		}
	}
	if all := p.Total().Segments; len(seen) != all {
		t.Errorf("%d of %d segments have had a turn", len(seen), all)
	}
}
