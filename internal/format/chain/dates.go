package chain

import (
	"slices"

	"github.com/tidewater-chain/tidewater/item"
)

// dates has the date of each block that follows an amendment, by rising height: see roster.Roster.Lapsed.
//
// For the blocks that a ledger has not seen it has the last one's time, which is no earlier. Unless a batch
// was lost, that is a horizon before the tip, so the segments that it lets in have no live item.
type dates []dated

type dated struct {
	height uint64
	date   item.Time
}

func (d *dates) note(last, head Head) {
	skipped := head.Height != last.Height+1
	if skipped {
		*d = append(slices.DeleteFunc(*d, func(e dated) bool { return e.height >= head.Height }), dated{head.Height - 1, head.Previous})
	}
	if skipped || last.Grants != "" {
		*d = append(*d, dated{head.Height, head.Date()})
	}
}

// of returns 0 for a block that is yet to come.
func (d dates) of(height uint64) item.Time {
	if i := slices.IndexFunc(d, func(e dated) bool { return e.height >= height }); i >= 0 {
		return d[i].date
	}
	return 0
}
