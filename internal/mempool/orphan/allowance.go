package orphan

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// loadTicks of an origin's usual load are in its allowance. A twin shows by the next honest block, which is usually within a quarter of that.
	loadTicks = 48
	// commonTicks of the rating are for whichever origins first pass their own allowances, so with no attack a far larger backlog has room.
	commonTicks = 4
	// repaidPart of the rating goes back into the allowances, in equal parts. None does while blocks have no room to spare, so orphans add to no lasting overload.
	repaidPart = 0.05
	// An origin is strained once it has drawn one in slackPart of a full bundle. Its allowance has that much more than a full bundle.
	slackPart = 8
)

// allowances is the room, by bequest.Weight, that each origin may reserve for orphans.
//
// Invariant: an origin that is not strained has room for a full bundle and loadTicks of its load, whatever the others have drawn.
type allowances struct {
	loads     [][]float32 // by shard and origin: what has lately become live
	drawn     map[genesis.Seat]int
	overdrawn int // beyond their own, by all together
	bundle    int
	rating    float64 // for a tick
}

func newAllowances(g *genesis.Genesis) *allowances {
	as := &allowances{drawn: map[genesis.Seat]int{}}
	for shard := range g.ShardCount() {
		as.loads = append(as.loads, make([]float32, g.ShardSize(shard)))
	}
	as.tick(g, false)
	return as
}

func (as *allowances) tick(g *genesis.Genesis, spare bool) {
	as.bundle, as.rating = g.MaxBundle()*item.MaxSize, g.RatedPerTick()*bequest.ItemWeight
	for _, loads := range as.loads {
		for origin, load := range loads {
			if load >= 1 {
				loads[origin] = load * (1 - 1.0/loadTicks)
			}
		}
	}
	repaid := 1 + int(repaidPart*as.rating)/max(1, len(as.drawn))
	as.overdrawn = 0
	for seat := range as.drawn {
		if spare {
			as.repay(seat, repaid)
		}
		as.overdrawn += max(0, -as.left(seat))
	}
}

// left is what an origin has yet to draw of its own.
func (as *allowances) left(seat genesis.Seat) int {
	return as.bundle + as.bundle/slackPart + int(as.loads[seat.Shard][seat.Origin]) - as.drawn[seat]
}

// room is the most that an origin may draw now.
func (as *allowances) room(seat genesis.Seat) int {
	return max(0, as.left(seat)) + max(0, int(commonTicks*as.rating)-as.overdrawn)
}

func (as *allowances) draw(seat genesis.Seat, weight int) {
	as.overdrawn += max(0, weight-max(0, as.left(seat)))
	as.drawn[seat] += weight
}

func (as *allowances) repay(seat genesis.Seat, weight int) {
	if as.drawn[seat] -= weight; as.drawn[seat] <= 0 {
		delete(as.drawn, seat)
	}
}

func (as *allowances) strained(seat genesis.Seat) bool { return as.drawn[seat] > as.bundle/slackPart }
