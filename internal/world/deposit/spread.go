package deposit

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// spreadParts of a block interval is what a deal is usually spread over at most, since `final` waits for it.
	spreadParts = 5
	// leastBytesPerS keeps a small batch from being spread at all.
	leastBytesPerS = 32 << 20
	// Pieces that leave faster than mostBytesPerS, which is 1 Gbit/s, hold up the builder's exports. They may have up to half of the interval instead.
	mostBytesPerS = 125_000_000
	// A deal that is over within briefDeal at briskBytesPerS goes that fast. It is too short to leave a queue behind, and it gives way to an export.
	briskBytesPerS           = 100_000_000
	briefDeal      set.Ticks = 0.3
)

// Spread is the time over which a builder sends pieces of so many bytes in all. A rated batch takes the longest.
func Spread(g *genesis.Genesis, bytes int) time.Duration {
	perS := max(leastBytesPerS, 2*spreadParts*g.RatedItemsPerS*item.TypicalSize)
	at := func(perS int) time.Duration { return time.Duration(bytes) * time.Second / time.Duration(perS) }
	if brisk := at(briskBytesPerS); brisk <= g.Tick().Of(briefDeal) {
		perS = max(perS, briskBytesPerS)
	}
	return max(min(g.BlockInterval()/spreadParts, at(perS)), min(g.BlockInterval()/2, at(mostBytesPerS)))
}

// A pace is when each piece of one deal leaves.
//
// Invariant: no piece leaves while the builder sends an export, until the deal has been put off by a quarter of a tick and of its spread.
type pace struct {
	began         time.Time
	gap, patience time.Duration
	busy          func() time.Duration
}

func (d *Dealer) pace(pieces, each int) *pace {
	spread := Spread(d.g, pieces*each)
	return &pace{time.Now(), spread / time.Duration(pieces), (d.g.Tick().Length() + spread) / 4, d.Busy}
}

func (p *pace) await(ctx context.Context, turn int) {
	wait.For(ctx, time.Until(p.began.Add(time.Duration(turn)*p.gap)))
	if p.busy == nil {
		return
	}
	if busy := min(p.busy(), p.patience); busy > 0 {
		p.began, p.patience = p.began.Add(busy), p.patience-busy
		wait.For(ctx, busy)
	}
}

// quickestHalfFirst returns the order in which to deal to some holders. A deal waits for half of them, so the quickest half go first, with a few
// to spare. Among those the slowest goes first, so that all their answers come at about one time.
func quickestHalfFirst(holders []*holder) []int {
	order, took := make([]int, len(holders)), make([]int64, len(holders))
	for i, h := range holders {
		order[i], took[i] = i, h.took.Load()
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(took[i], took[j]) })
	slices.SortStableFunc(order[:leaders(len(order))], func(i, j int) int { return cmp.Compare(took[j], took[i]) })
	return order
}

// leaders are half of a group, and a few to spare.
func leaders(group int) int { return half(group) + half(group)/8 }

// noteTime counts a failure as a wait of a second, which puts a relay among the last for a few deals.
func (h *holder) noteTime(took time.Duration, kept bool) {
	if !kept {
		took = max(took, time.Second)
	}
	h.took.Store((3*h.took.Load() + int64(took)) / 4)
}
