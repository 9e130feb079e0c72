package fetch

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/set"
)

// Work is counted in cells that are looked at, which take about 30 ns each. A message's own
// cost is bounded by its set encoding. All that follows from it is charged to its sender.
const (
	// tickWork is shared equally among the places for sources: an eighth of a tick.
	tickWork = 1 << 21
	// stepWork bounds one step, at about 3 ms. What is left goes on at the next.
	stepWork = 100_000
	// savedTicks of its share are kept for a source, to catch up with.
	savedTicks = 8
	// holdWork is for keeping a segment on a peer's word, and for letting it go.
	holdWork = 16
	// A source earns a unit for each bytesPerWork that are held on its word, which is about an eighth of what reading them took. Each
	// answer has all its rows looked at again, so one that brings a long backlog would otherwise be left idle for most of each tick.
	bytesPerWork = 32
	// rowWork is for looking at a row, which may give nothing however often that is done.
	rowWork = 8
	// stepRows are looked at in a step, about 3 ms too. Beyond them only young rows are, so nobody's old ones hold those up.
	stepRows = stepWork / rowWork
	// youngLooks is how often a source's young rows are looked at in a tick: each of them at each chase, offer and proof.
	youngLooks = 64
)

// workShare is never less than an honest source needs: to open each of the fresh rows once.
func workShare(g *genesis.Genesis, places int) int {
	return max(tickWork/places, pool.FreshTicks*g.ShardSize(0))
}

func (f *Fetcher) charge(s *source, work int) { s.credit, f.stepLeft = s.credit-work, f.stepLeft-work }

func (f *Fetcher) affords(s *source) bool { return s.credit > 0 && f.stepLeft > 0 }

// affordsRow never puts off a source's own new segment, which may have no other way. Others' rivals can put an honest one in debt.
// That segment comes in a row of few cells, so what is done for a source in debt is within one more share.
func (f *Fetcher) affordsRow(s *source, cr claimRow) bool {
	return f.affords(s) || f.pool.Fresh(cr.RowID) && cr.origins.Has(s.seat.Origin) &&
		!f.pool.Find(cr.RowID).Known.Has(s.seat.Origin) && cr.origins.Len() <= f.share/youngLooks
}

// visit returns the range of some rows, given in order, that are to be looked at for a source: all, or else the young ones.
func visit[R any](f *Fetcher, s *source, rows []R, old bool, compare func(R, set.RowID) int) (from, to int) {
	if old && f.affords(s) && f.rowsLeft > 0 {
		s.credit, f.rowsLeft = s.credit-rowWork*len(rows), f.rowsLeft-len(rows)
		return 0, len(rows)
	}
	first, last := f.pool.Young()
	from, _ = slices.BinarySearchFunc(rows, set.RowID{Tick: first}, compare)
	to, _ = slices.BinarySearchFunc(rows, set.RowID{Tick: last + 1}, compare)
	return from, to
}

// work asks a source for what it alone can now supply, and opens what is no longer missing.
// One that isn't trusted may offer hundreds of old rows for ever, so those are looked at only when it may be asked, and once for each thing that it does.
func (f *Fetcher) work(s *source, ask bool) {
	if s.view == nil {
		return
	}
	old := f.affords(s) && f.rowsLeft > 0 && (f.trusted(s) || ask && !s.looked)
	s.looked = s.looked || old
	if f.resolve(s, old); ask && f.affords(s) {
		f.pull(s, old) // or else what is missing of them may have come
	}
	f.harvest(s, old)
}

// workAll follows a source's answer about some cells. It also goes on with each other source that had only that answer left to wait for
// in some row. A builder has a hundred sources, and each answer has something for nearly all of them.
func (f *Fetcher) workAll(from *source, answered []wire.Cells) {
	f.work(from, true)
	for _, s := range f.sources {
		freed := func(cells wire.Cells) bool {
			missing := s.view.missing(cells.RowID)
			return missing.Common(cells.Origins) > 0 && missing.Common(f.wish(cells.RowID).firm) == 0
		}
		if s != from && s.seat.Shard == from.seat.Shard && s.view != nil && s.credit > 0 && f.trusted(s) && slices.ContainsFunc(answered, freed) {
			f.work(s, true)
		}
	}
}
