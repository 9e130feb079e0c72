package hostile

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// oldestRow is the age, in ticks, of the oldest row in which an item can be alive.
const oldestRow = set.Tick(item.MaxLifetime / set.TickLength)

// cellOf is a cell of the grid of a relay's shard.
func cellOf(cfg core.Config, tick set.Tick, origin int) set.Name {
	return set.Name{Tick: tick, Shard: seat(cfg).Shard, Origin: origin}
}

func seat(cfg core.Config) genesis.Seat { return cfg.Genesis.Seat(cfg.Self) }

// origins counts the columns of that grid.
func origins(cfg core.Config) int { return cfg.Genesis.ShardSize(seat(cfg).Shard) }

// declaring makes a segment whose origin claims so much demand.
func declaring(name set.Name, demand uint16, bodies []byte) *set.Segment {
	return must(set.NewSegment(name, demand, bodies))
}

// plainBeat keeps a link open, and asks for all that the peer will give.
func plainBeat(now item.Time) *wire.Beat { return &wire.Beat{Time: now, Wanted: true} }

// A pulse is what it takes to beat as an honest peer would.
type pulse struct {
	heard   *wire.Beat
	heardAt time.Duration
	offers  uint64
}

func (p *pulse) hear(now core.Now, message wire.Message) {
	switch m := message.(type) {
	case *wire.Beat:
		p.heard, p.heardAt = m, now.Steady
	case *wire.Offer:
		p.offers++
	}
}

func (p *pulse) beat(now core.Now) *wire.Beat {
	b := plainBeat(now.Wall)
	if b.Offers = p.offers; p.heard != nil {
		b.Echo, b.Held = p.heard.Time, now.Steady-p.heardAt
	}
	return b
}

// An offerer encodes a changing set for one link.
type offerer struct {
	salt    set.Salt
	printer *set.Printer
	last    set.Set
}

func newOfferer(salt set.Salt) *offerer { return &offerer{salt: salt, printer: set.NewPrinter(salt)} }

// offer returns the changes from the last set to next.
func (o *offerer) offer(next set.Set, cutoff item.Time) *wire.Offer {
	offer := &wire.Offer{Salt: o.salt, Cutoff: cutoff}
	for _, old := range o.last.Rows() {
		if next.Row(old.ID()) == nil {
			offer.Rows = append(offer.Rows, wire.RowChange{Tick: old.Tick()})
		}
	}
	for _, row := range next.Rows() {
		old := o.last.Row(row.ID())
		if old != nil && old.Head() == row.Head() {
			continue
		}
		change := wire.RowChange{
			Tick: row.Tick(), Root: row.Head().Root,
			Added: row.Origins().Minus(old.Origins()), Dropped: old.Origins().Minus(row.Origins()),
		}
		for _, s := range row.Pick(change.Added) {
			change.Prints = append(change.Prints, o.printer.Print(s))
		}
		offer.Rows = append(offer.Rows, change)
	}
	sortRows(offer)
	o.last = next
	return offer
}

func sortRows(offer *wire.Offer) {
	slices.SortFunc(offer.Rows, func(a, b wire.RowChange) int { return cmp.Compare(a.Tick, b.Tick) })
}

// bluff claims some cells of a row, under a made-up root and made-up prints.
func bluff(tick set.Tick, cells set.Bitmap) wire.RowChange {
	return wire.RowChange{Tick: tick, Root: item.Hash{1}, Added: cells, Prints: make([]set.Print, cells.Len())}
}

// retraction takes back the rows of an offer.
func retraction(of *wire.Offer) *wire.Offer {
	offer := &wire.Offer{Salt: of.Salt, Cutoff: of.Cutoff}
	for _, row := range of.Rows {
		offer.Rows = append(offer.Rows, wire.RowChange{Tick: row.Tick})
	}
	return offer
}

// pullOf asks for all that an offer adds, as far as one pull can.
func pullOf(offer *wire.Offer) *wire.Pull {
	pull := new(wire.Pull)
	for _, row := range offer.Rows {
		if !row.Added.Empty() && len(pull.Rows) < wire.MaxRows {
			pull.Rows = append(pull.Rows, wire.RowPull{Tick: row.Tick, Whole: row.Added})
		}
	}
	return pull
}

// segmentOverhead is more than a segment's name and length take in a message.
const segmentOverhead = 96

// answer returns the messages that answer a pull with whatever find has.
func answer(cfg core.Config, pull *wire.Pull, find func(set.Name) *set.Segment) []*wire.Segments {
	parts, bytes := []*wire.Segments{{}}, 0
	for _, ask := range pull.Rows {
		for origin := range ask.Whole.Or(ask.Stubs).All() {
			s := find(cellOf(cfg, ask.Tick, origin))
			if s == nil {
				continue
			}
			if !ask.Whole.Has(origin) {
				s = set.Stub(s.Name(), s.Digest())
			}
			size := segmentOverhead + len(s.Bodies())
			if bytes += size; bytes > wire.MaxSegmentsBytes {
				parts[len(parts)-1].More = true
				parts, bytes = append(parts, new(wire.Segments)), size
			}
			last := parts[len(parts)-1]
			last.Segments = append(last.Segments, s)
		}
	}
	return parts
}
