package publish

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/set"
)

// A builder fetches a backlog from the oldest segment, since it can't know what expires first. The backlog's own relay does know.
//
// Invariant: what can't wait goes first, in one export, so it holds up the rest of a link's traffic for one tick.

// overtaking returns those of the relay's cells that can't wait, if one of them is behind over an answer's worth of old cells that can. The cells are in order.
// It returns none if one export can't hold them: the builder fetches many sooner than they could be sent.
func (p *Publisher) overtaking(o *outlet, column []wire.Cells) (first []wire.Cells) {
	if o.overtook || set.Ticks(o.offers) > genesis.Delivery {
		return nil
	}
	pressed, ahead, weight, stuck := p.pressed(column), 0, 0, false
	for _, c := range column {
		if name := c.Cell(p.seat.Origin); pressed[name] {
			first, stuck = append(first, c), ahead > wire.AnswerBytes(p.g)
			weight += wire.Weight(p.pool.Live(name))
		} else if !p.pool.Fresh(c.RowID) {
			ahead += wire.Weight(p.pool.Live(name))
		}
	}
	if !stuck || weight > wire.MaxExportBytes(p.g) {
		return nil
	}
	return first
}

// pressed names the segments of a column that have an item near its expiry, and those that they link to.
func (p *Publisher) pressed(column []wire.Cells) map[set.Name]bool {
	names := map[set.Name]bool{}
	for _, c := range slices.Backward(column) {
		s := p.pool.Live(c.Cell(p.seat.Origin))
		if !names[s.Name()] && !p.expiresSoon(s) {
			continue
		}
		names[s.Name()] = true
		for _, link := range s.Links() {
			earlier, _ := link.Target(s.Name(), p.g.Tick())
			names[earlier] = true
		}
	}
	return names
}

// expiresSoon reports whether a living item has no more time than its delivery and two blocks may take.
func (p *Publisher) expiresSoon(s *set.Segment) bool {
	now := max(p.current.Cutoff, p.g.Tick().Start(p.pool.Now())) // a relay that takes no items has an old proof
	by := now.Add(p.g.Tick().Of(genesis.Delivery) + 2*chain.Stride(p.g))
	for _, body := range s.Items() {
		if now < body.Expiry() && body.Expiry() <= by {
			return true
		}
	}
	return false
}
