package chaintest

import (
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A Wrong plants a wrong value in one field of a block, which Field names as Go would select it.
type Wrong struct {
	Field string
	plant func(*chain.Block)
}

// In returns a copy of a block, with the wrong value.
func (w Wrong) In(b chain.Block) *chain.Block {
	w.plant(&b)
	return &b
}

// Wrongs has at least one for each field. No builder may vote for a block that has one.
var Wrongs = []Wrong{
	{"Head.Builder", func(b *chain.Block) { b.Head.Builder = 1 << 30 }}, // which no batch's file can hold
	{"Head.Builder", func(b *chain.Block) { b.Head.Builder ^= 1 }},
	{"Head.Height", func(b *chain.Block) { b.Head.Height++ }},
	{"Head.Time", func(b *chain.Block) { b.Head.Time++ }},
	{"Head.Previous", func(b *chain.Block) { b.Head.Previous-- }},
	{"Head.Items", func(b *chain.Block) { b.Head.Items++ }},
	{"Head.LastExpiry", func(b *chain.Block) { b.Head.LastExpiry-- }},
	{"Head.Lost.Height", func(b *chain.Block) { b.Head.Lost.Height++ }},
	{"Head.Lost.Until", func(b *chain.Block) { b.Head.Lost.Until = b.Head.Time.Add(chain.Horizon) }},
	{"Head.Lost.Until", func(b *chain.Block) { b.Head.Lost.Until = -1 }}, // which even no gap exceeds
	{"Head.Barred.Height", func(b *chain.Block) { b.Head.Barred.Height++ }},
	{"Head.Barred.Until", func(b *chain.Block) { b.Head.Barred.Until = b.Head.Time.Add(chain.Horizon) }},
	{"Head.Root", func(b *chain.Block) { b.Head.Root[0]++ }},
	{"Head.Included", func(b *chain.Block) { b.Head.Included[0]++ }},
	{"Head.Settlement", func(b *chain.Block) { b.Head.Settlement[0]++ }},
	{"Head.Census", func(b *chain.Block) { b.Head.Census[0]++ }},
	{"Head.Parent", func(b *chain.Block) { b.Head.Parent[0]++ }},
	{"Head.Amendment", func(b *chain.Block) { b.Head.Roster, b.Head.Amendment[0] = max(b.Head.Roster, 1), ^b.Head.Amendment[0] }},
	{"Head.Roster", func(b *chain.Block) { b.Head.Roster++ }},
	{"Head.Grants", func(b *chain.Block) { b.Head.Roster, b.Head.Grants = max(b.Head.Roster, 1), b.Head.Grants+"\x00" }},
	{"Settlement", func(b *chain.Block) { b.Settlement, b.Head.Settlement = foreignSettlement() }},
	{"Proof", func(b *chain.Block) { b.Proof = append(slices.Clone(b.Proof[1:]), 0) }},
	{"Requests", func(b *chain.Block) {
		if b.Requests = append(slices.Clone(b.Requests), 0); !b.Head.Amends() { // only a block that amends has room for any
			b.Head.Roster, b.Head.Grants = b.Head.Roster+1, "\x00"
		}
	}},
	{"Head.Leap.Date", inLeap(func(l *chain.Leap) { l.Date++ })},
	{"Head.Leap.Cleared", inLeap(func(l *chain.Leap) { l.Cleared = l.Date + 1 })},
	{"Head.Leap.Before", inLeap(func(l *chain.Leap) { l.Before++ })},
	{"Head.Leap.From", inLeap(func(l *chain.Leap) { l.From++ })},
	{"Head.Leap.Over", inLeap(func(l *chain.Leap) { l.Over++ })},
	{"Head.Leap.Ended.Height", inLeap(func(l *chain.Leap) { l.Ended.Height++ })},
	{"Head.Leap.Ended.Until", inLeap(func(l *chain.Leap) { l.Ended.Until++ })},
	{"Head.Leap.Closing.After", inLeap(func(l *chain.Leap) { l.Closing.After++ })},
	{"Head.Leap.Closing.Until", inLeap(func(l *chain.Leap) { l.Closing.Until = l.Date.Add(chain.Horizon) })},
	{"Head.Leap.Closed", inLeap(func(l *chain.Leap) { l.Closed[0].Until = l.Date.Add(chain.Horizon) })},
	{"Head.Order", func(b *chain.Block) { b.Head.Order[0]++ }},
	{"Head.Order", func(b *chain.Block) { b.Order, b.Head.Order = batch.Order{Rest: batch.ByAge}, item.Hash{1} }},
	{"Order.Top", func(b *chain.Block) { reorder(b, batch.Order{Top: []item.ID{{1}}}) }},
	{"Order.Rest", func(b *chain.Block) { reorder(b, batch.Order{Rest: batch.ByAge + 1}) }},
}

func inLeap(plant func(*chain.Leap)) func(*chain.Block) {
	return func(b *chain.Block) {
		b.Head.Leap.Date = b.Head.Date()
		plant(&b.Head.Leap)
	}
}

func reorder(b *chain.Block, o batch.Order) { b.Order, b.Head.Order = o, chain.HashOf(o) }

// foreignSettlement is well formed, and names a segment that nobody has.
func foreignSettlement() (*chain.Settlement, item.Hash) {
	body, _ := item.Item{Kind: item.Transaction}.Encode()
	segment, _ := set.NewSegment(set.Name{}, 0, body)
	one, _ := set.Of(segment)
	d, _ := new(chain.Ledger).Draft(item.Network{}, chain.Limits{Items: 1, Segments: 1}, 0, proof.Aggregate{Set: one, Cutoff: 1000})
	return d.Settlement, d.Head.Settlement
}
