package orphan

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// commonTicks of the rating are for excess segments and whichever origins first pass their own allowances, so with no attack a far larger backlog has room.
	commonTicks = 4
	// repaidPart of the rating goes back into the allowances, in equal parts. None does while blocks have no room to spare, and debts then only lapse.
	repaidPart = 0.05
	// An origin is strained once it has drawn one in slackPart of the base. Its allowance has that much more.
	slackPart = 16
)

// allowances is the room, by bequest.Weight, that each origin may reserve for orphans.
//
// Invariant: an origin that is not strained has room for two base claims, two young ones and its recent load, whatever the others have drawn.
// Nothing counts against that room for longer than bequest.DebtTicks, so a relay needs no builder's word to know that its old claims are gone.
type allowances struct {
	usages    [][]usage // by shard and origin
	drawn     map[account]drawing
	overdrawn int // of the common room, by all together
	base      int
	rating    float64 // for a tick
	now       set.Tick
}

// An account is whose allowance a segment draws on. A seat's void segments have their own, or a retired key would strain the next.
type account struct {
	genesis.Seat
	void bool
}

// usage is the weight of an origin's segments that have lately become live, and of those that are live.
type usage struct{ load, live int }

func (as *allowances) usage(seat genesis.Seat) *usage { return &as.usages[seat.Shard][seat.Origin] }

func newAllowances(g *genesis.Genesis) *allowances {
	as := &allowances{drawn: map[account]drawing{}}
	for shard := range g.ShardCount() {
		as.usages = append(as.usages, make([]usage, g.ShardSize(shard)))
	}
	as.tick(g, 0, false)
	return as
}

func (as *allowances) tick(g *genesis.Genesis, now set.Tick, spare bool) {
	as.now = now
	as.base, as.rating = 2*(bequest.BaseClaim(g)+bequest.YoungClaim(g)), g.RatedPerTick()*bequest.ItemWeight
	loadTicks := bequest.LoadTicks(g)
	for _, usages := range as.usages {
		for origin := range usages {
			usages[origin].load -= usages[origin].load / loadTicks
		}
	}
	as.lapse(now - set.Tick(bequest.DebtTicks(g)))
	if !spare {
		return
	}
	repaid := 1 + int(repaidPart*as.rating)/max(1, len(as.drawn))
	for a, d := range as.drawn {
		d.adopted = max(0, d.adopted-repaid)
		as.drawn[a] = d
		as.repay(a, repaid, false)
	}
}

// A drawing is what an origin has had of its own allowance and of the common room, and the builder's own orphans that will draw elsewhere.
type drawing struct {
	own, common, adopted int

	debts []debt // by tick, oldest first. They add up to own.
}

// A debt is what is left to repay of what an origin drew of its own allowance in one tick.
type debt struct {
	at     set.Tick
	weight int
}

// lapse forgives what was drawn up to a tick.
func (as *allowances) lapse(through set.Tick) {
	for a, d := range as.drawn {
		for len(d.debts) > 0 && d.debts[0].at <= through {
			d.own, d.debts = d.own-d.debts[0].weight, d.debts[1:]
			as.store(a, d)
		}
	}
}

func (as *allowances) store(a account, d drawing) {
	if as.drawn[a] = d; d.own+d.common+d.adopted == 0 {
		delete(as.drawn, a)
	}
}

// left is what an origin has yet to draw of its own, for a segment that is excess or is not.
func (as *allowances) left(a account, excess bool) int {
	if excess {
		return 0
	}
	return max(0, as.base+as.base/slackPart+as.usage(a.Seat).load-as.drawn[a].own)
}

// room is the most that an origin may draw now.
func (as *allowances) room(a account, excess bool) int {
	return as.left(a, excess) + max(0, int(commonTicks*as.rating)-as.overdrawn)
}

func (as *allowances) draw(a account, weight int, excess bool) {
	d, own := as.drawn[a], min(weight, as.left(a, excess))
	d.own, d.common, as.overdrawn = d.own+own, d.common+weight-own, as.overdrawn+weight-own
	if last := len(d.debts) - 1; last >= 0 && d.debts[last].at >= as.now {
		d.debts[last].weight += own
	} else if own > 0 {
		d.debts = append(d.debts, debt{as.now, own})
	}
	as.drawn[a] = d
}

func (as *allowances) adopt(a account, s *set.Segment) {
	if !s.Excess() {
		d := as.drawn[a]
		d.adopted = min(d.adopted+bequest.Weight(s), as.base+as.usage(a.Seat).load)
		as.drawn[a] = d
	}
}

// repay takes the newest debts first. Otherwise a hostile builder could renew an old one, with a segment that the mesh is about to bring.
func (as *allowances) repay(a account, weight int, excess bool) {
	d := as.drawn[a]
	for !excess && weight > 0 && len(d.debts) > 0 {
		last := &d.debts[len(d.debts)-1]
		paid := min(weight, last.weight)
		if d.own, weight, last.weight = d.own-paid, weight-paid, last.weight-paid; last.weight == 0 {
			d.debts = d.debts[:len(d.debts)-1]
		}
	}
	common := min(weight, d.common)
	d.common, as.overdrawn = d.common-common, as.overdrawn-common
	as.store(a, d)
}

func (as *allowances) strained(a account) bool {
	d := as.drawn[a]
	return d.own+d.adopted > as.base/slackPart
}
