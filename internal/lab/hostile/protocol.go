package hostile

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// oldestRow is the age, in ticks, of the oldest row in which an item can be alive in any network.
const oldestRow = set.Tick(item.MaxLifetime / genesis.ShortestTick)

// oldestRow is that age in this network.
func (c Config) oldestRow() set.Tick { return set.Tick(item.MaxLifetime / c.tick().Length()) }

func (c Config) tick() set.Cadence { return c.Node.Genesis.Tick() }

func (c Config) isBuilder() bool { return c.Plan.IsBuilder(c.Node.Self) }

// cellOf is a cell of the grid of a node's shard.
func cellOf(cfg core.Config, tick set.Tick, origin int) set.Name {
	return set.Name{Tick: tick, Shard: seat(cfg).Shard, Origin: origin}
}

// seat is a relay's own. A builder has none, and picks on one shard as if it sat there.
func seat(cfg core.Config) genesis.Seat {
	if !cfg.Genesis.IsRelay(cfg.Self) {
		return genesis.Seat{Shard: cfg.Self % cfg.Genesis.ShardCount()}
	}
	return cfg.Genesis.Seat(cfg.Self)
}

// A grid is some columns of each shard.
type grid []set.Bitmap

func (c Config) gridOf(relays []int) grid {
	g := make(grid, c.Node.Genesis.ShardCount())
	for _, relay := range relays {
		s := c.Node.Genesis.Seat(relay)
		g[s.Shard].Add(s.Origin)
	}
	return g
}

func (c Config) wholeGrid() grid {
	g := make(grid, c.Node.Genesis.ShardCount())
	for shard := range g {
		g[shard] = firstCells(c.Node.Genesis.ShardSize(shard))
	}
	return g
}

func (g grid) has(name set.Name) bool { return g[name.Shard].Has(name.Origin) }

// cells lists those of some ticks, both included, youngest first.
func (g grid) cells(first, last set.Tick) (rows []wire.Cells) {
	for tick := last; tick >= first; tick-- {
		for shard, origins := range g {
			if !origins.Empty() {
				rows = append(rows, wire.Cells{RowID: set.RowID{Tick: tick, Shard: shard}, Origins: origins})
			}
		}
	}
	return rows
}

// victims lists those of the shards that the node carries.
func (c Config) victims() (relays []int) {
	for shard := range c.Node.Genesis.ShardCount() {
		if c.isBuilder() || shard == seat(c.Node).Shard {
			relays = append(relays, c.Plan.Victims(shard)...)
		}
	}
	return relays
}

// origins counts the columns of that grid.
func origins(cfg core.Config) int { return cfg.Genesis.ShardSize(seat(cfg).Shard) }

func rowOf(cfg core.Config, tick set.Tick) set.RowID { return cellOf(cfg, tick, 0).Row() }

// declaring makes a segment whose origin claims so much demand.
func declaring(name set.Name, demand uint16, bodies []byte) *set.Segment {
	return must(set.NewSegment(name, demand, bodies))
}

// plainBeat keeps a link open, and asks for all that the peer will give.
func plainBeat(now item.Time) *wire.Beat {
	return &wire.Beat{Time: now, Wanted: true, Subscribed: true, Sure: true}
}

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
	cfg     Config
	salt    set.Salt
	printer *set.Printer
	begun   bool
	last    set.Set
}

func (c Config) newOfferer(salt set.Salt) *offerer {
	return &offerer{cfg: c, salt: salt, printer: set.NewPrinter(salt)}
}

// room is how much set encoding a message may have in its rows.
func (c Config) room() int { return wire.SetBudget(c.Node.Genesis) - wire.MessageBytes }

// offer returns the changes from the last set to as much of the next as there is room for. Young rows come first, and prints last.
func (o *offerer) offer(next set.Set, cutoff item.Time) *wire.Offer {
	offer, room := &wire.Offer{Reset: !o.begun, Salt: o.salt, Cutoff: cutoff}, o.cfg.room()
	same := func(a, b *set.Row) bool { return a != nil && b != nil && a.Head() == b.Head() }
	for _, old := range o.last.Rows() {
		if !same(old, next.Row(old.ID())) {
			room -= wire.RemovalBytes
		}
	}
	var told []*set.Row
	for _, row := range slices.Backward(next.Rows()) {
		if old := o.last.Row(row.ID()); !same(old, row) {
			change := wire.RowChange{Head: row.Head(), Added: row.Origins().Minus(old.Origins()), Dropped: old.Origins().Minus(row.Origins())}
			if !spend(&room, wire.ChangeBytes+wire.RowBytes(change.Added, change.Dropped)) {
				continue
			}
			offer.Rows = append(offer.Rows, change)
		}
		told = append(told, row)
	}
	for i := range offer.Rows {
		if change := &offer.Rows[i]; spend(&room, change.Added.Len()*wire.PrintBytes) {
			change.Printed = change.Added
			for _, s := range next.Row(change.RowID).Pick(change.Added) {
				change.Prints = append(change.Prints, o.printer.Print(s))
			}
		}
	}
	next = setOf(told)
	for _, old := range o.last.Rows() {
		if next.Row(old.ID()) == nil {
			offer.Rows = append(offer.Rows, removal(old.ID()))
		}
	}
	sortRows(offer)
	o.last, o.begun = next, true
	return offer
}

// tell returns an offer, and its proof if the aggregate has one. An honest node sends part of a set with no proof, and is
// trusted the less. This one proves the part.
func (o *offerer) tell(a proof.Aggregate) (*wire.Offer, proof.Proof) {
	offer := o.offer(a.Set, a.Cutoff)
	if a.Proof != nil && len(o.last.Rows()) < len(a.Set.Rows()) {
		if part, err := o.cfg.Prover.Fold(proof.Fold{Inputs: []proof.Input{a.Input()}, Output: o.last, Cutoff: a.Cutoff}); err == nil {
			return offer, part
		}
	}
	return offer, a.Proof
}

func spend(room *int, bytes int) bool {
	if bytes > *room {
		return false
	}
	*room -= bytes
	return true
}

// fitting returns as many of some rows as a message has room for, from the first on.
func fitting[T any](room int, rows []T, bytes func(T) int) []T {
	for i, row := range rows {
		if !spend(&room, bytes(row)) {
			return rows[:i]
		}
	}
	return rows
}

func changeBytes(c wire.RowChange) int { return wire.ChangeBytes + wire.RowBytes(c.Added, c.Dropped) }

func (c Config) pull(rows []wire.RowPull) *wire.Pull {
	rows = fitting(c.room(), rows, func(r wire.RowPull) int { return wire.RowBytes(r.Whole, r.Stubs) })
	return &wire.Pull{Rows: rows[:min(len(rows), wire.MaxRows)]}
}

func (c Config) someCells(share int, rows []wire.Cells) []wire.Cells {
	rows = fitting(c.room()/share, rows, func(r wire.Cells) int { return wire.RowBytes(r.Origins) })
	return rows[:min(len(rows), wire.MaxRows)]
}

// push adds as many segments to an offer as it has room for.
func (c Config) push(offer *wire.Offer, segments []*set.Segment) *wire.Offer {
	bodies := wire.MaxPushBytes + c.Node.Genesis.SegmentCeiling()*item.MaxSize
	segments = fitting(bodies, segments, func(s *set.Segment) int { return max(len(s.Bodies()), len(item.Hash{})) })
	offer.Pushed = fitting(c.room()-wire.Split(offer).Set, segments, stubBytes)
	return offer
}

func stubBytes(s *set.Segment) int {
	if s.IsStub() {
		return len(item.Hash{})
	}
	return 0
}

func sortRows(offer *wire.Offer) {
	slices.SortFunc(offer.Rows, func(a, b wire.RowChange) int { return a.Compare(b.RowID) })
}

// bluff claims some cells of a row, under a made-up root.
func bluff(id set.RowID, cells set.Bitmap) wire.RowChange {
	return wire.RowChange{Head: set.Head{RowID: id, Root: item.Hash{1}}, Added: cells}
}

func removal(id set.RowID) wire.RowChange { return wire.RowChange{Head: set.Head{RowID: id}} }

// retraction takes back the rows of an offer.
func retraction(of *wire.Offer) *wire.Offer {
	offer := &wire.Offer{Salt: of.Salt, Cutoff: of.Cutoff}
	for _, row := range of.Rows {
		offer.Rows = append(offer.Rows, removal(row.RowID))
	}
	return offer
}

// additions lists all that an offer adds.
func additions(offer *wire.Offer) (rows []wire.RowPull) {
	for _, row := range offer.Rows {
		if !row.Added.Empty() {
			rows = append(rows, wire.RowPull{RowID: row.RowID, Whole: row.Added})
		}
	}
	return rows
}

// answer answers a pull with whatever find has, up to the most that a message may hold.
func (c Config) answer(pull *wire.Pull, find func(set.Name) *set.Segment) *wire.Segments {
	reply, weight, room := new(wire.Segments), wire.MaxSegmentsBytes(c.Node.Genesis), c.room()
	for _, ask := range pull.Rows {
		for origin := range ask.Whole.Or(ask.Stubs).All() {
			s := find(ask.Cell(origin))
			if s == nil || s.IsStub() && !ask.Stubs.Has(origin) {
				continue
			}
			if !ask.Whole.Has(origin) && room >= len(item.Hash{}) { // or else it goes whole
				s = set.Stub(s.Name(), s.Digest())
			}
			if !spend(&weight, wire.Weight(s)) || !spend(&room, stubBytes(s)) {
				return reply
			}
			reply.Segments = append(reply.Segments, s)
		}
	}
	return reply
}
