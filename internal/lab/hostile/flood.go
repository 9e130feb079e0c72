package hostile

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var floodAttacks = []*attack{
	{name: "full-segments", compose: flood},
	{name: "full-rivals", compose: floodRivals},
}

// A builder has no items of its own to inject. Each tick it sends anew the most of other people's that it has had under one proof.
var builderFloodAttacks = []*attack{{name: "all-again", towards: builders, compose: func(a *author) []proof.Aggregate {
	if a.past == nil || weight(a.honest.Set) >= weight(a.past[0].Set) {
		a.past = []proof.Aggregate{a.honest}
	}
	return a.past
}}}

var builderFloodVariants = []*attack{{name: "junk-stripes", towards: builders, eachTick: junkStripes}}

// junkStripes asks an honest builder to pass made-up stripes on to the first few honest ones. To do that on every link takes half of a line of 1 Gbit/s.
func junkStripes(t *traitor, l *link) {
	const halfALine, stripes = 62_500_000, 2
	n := t.cfg.Plan.Network
	honest := func(node int) bool { _, turns := t.cfg.Plan.Turn(node); return !turns }
	if !honest(l.peer) {
		return
	}
	var victims set.Bitmap
	for b := range n.Builders {
		if honest(n.Relays+b) && victims.Len() <= n.Builders/8 {
			victims.Add(b)
		}
	}
	for range stripes {
		data := make([]byte, min(wire.MaxStripeBytes, int(halfALine*t.cfg.tick().Length().Seconds())/n.Builders/stripes))
		binary.BigEndian.PutUint64(data, t.random.Uint64())
		junk := wire.NewStripe(data)
		junk.For = victims
		t.send(l, junk)
	}
}

// flood fills every segment to the ceiling with the largest, longest-lived
// items. Half of the flooders overstate their demand, and the others hide it.
func flood(a *author) []proof.Aggregate { return a.fullColumns(1) }

// floodRivals gives its peers different versions. Each must then be told from the others, and may be fetched whole before that.
func floodRivals(a *author) []proof.Aggregate { return a.fullColumns(3) }

func (a *author) fullColumns(versions int) []proof.Aggregate {
	return a.columns(versions, shape{
		items: a.allowed().items, payload: item.MaxPayload, lifetime: item.MaxLifetime - time.Second,
		demand: uint16(a.cfg.Node.Self%2) * math.MaxUint16,
	})
}
