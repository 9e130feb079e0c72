package fetch

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A link has up to maxPulls outstanding. Old rows take at most oldPulls of them, or one on a
	// link that is slow, and a node a few links' worth in all, so catching up puts little ahead of a fresh answer.
	maxPulls, oldPulls = 6, 2
	leastOldPulls      = 8
	// A builder has six ticks for all that a cut kept from it, which a few of its feeds may be alone in having. It asks for up to
	// backlogBytes at once, which a line of 1 Gbit/s takes in an eighth of a tick, and for a part of that on any link that shows no queue.
	backlogBytes, backlogLinks = 8 << 20, 5

	// The quickest peer's offer comes first every tick, and would be asked for all
	// that the others are about to offer too: a well-placed relay would serve three
	// times the average. So until the next Chase, it is asked for a part of a row only.
	firstAskShare = 6
	leastAsk      = 160

	// A pull is late after a margin and a usual reply time. That follows the median
	// peer, which a minority can't stretch, and which our own slowness does.
	patienceMargin           = 150 * time.Millisecond
	longRoundTrip            = 300 * time.Millisecond
	mostPatience   set.Ticks = 3
)

// pull is a request that has not been answered.
type pull struct {
	rows   []wire.RowPull
	shared []wire.Cells // of those, the cells that will serve other sources too, which therefore wait
	fresh  bool
	firm   bool // of a trusted source
	sentAt time.Duration
	late   bool // others may be asked
}

// wish is what has been asked for in one row.
type wish struct {
	asked   set.Bitmap // of anybody, in a pull that is not late
	firm    set.Bitmap // likewise, of a trusted source
	resumed set.Bitmap // deferred once, and now wanted whole
}

func (f *Fetcher) wish(id set.RowID) *wish {
	if f.wishes[id] == nil {
		f.wishes[id] = new(wish)
	}
	return f.wishes[id]
}

func (f *Fetcher) firstAsk(s *source) int {
	return max(leastAsk, f.g.ShardSize(s.seat.Shard)/firstAskShare)
}

func (f *Fetcher) patience(s *source, p *pull) time.Duration {
	usual := max(2*f.median, min(cmp.Or(s.replyTime, longRoundTrip), longRoundTrip))
	if !p.fresh {
		return 2 * (patienceMargin + min(usual+longRoundTrip, f.g.Tick().Of(mostPatience)))
	}
	return patienceMargin + min(usual, f.g.Tick().Of(mostPatience))
}

// pull asks a source for the missing cells that nobody better has been asked for: the fresh ones, youngest first; and those of old rows only if told to.
func (f *Fetcher) pull(s *source, old bool) {
	if len(s.view.incomplete) == 0 {
		return
	}
	cells := wire.AnswerCells(f.g)
	for f.mayPull(s, true) && f.ask(s, true, min(cells, s.ration)) {
	}
	for old && f.mayPull(s, false) && f.ask(s, false, cells) {
	}
}

func (f *Fetcher) mayPull(s *source, fresh bool) bool {
	old, most := s.oldPulls(), oldPulls
	if len(s.pending)-max(0, old-oldPulls) >= maxPulls || s.pulls >= wire.MaxPullsPerTick || f.full(s.record, 0) ||
		slices.ContainsFunc(s.pending, func(p *pull) bool { return p.late }) {
		return false
	}
	if fresh {
		return true
	}
	if s.quick {
		most = max(oldPulls, f.backlog.most/backlogLinks)
	}
	if old >= most || old > 0 && s.replyTime > longRoundTrip || 4*s.pulls >= 3*wire.MaxPullsPerTick {
		return false
	}
	if len(s.view.rows) == 0 || f.pool.Fresh(s.view.rows[0].RowID) {
		return false
	}
	return f.backlog.open()
}

func (s *source) oldPulls() (n int) {
	for _, p := range s.pending {
		if !p.fresh {
			n++
		}
	}
	return n
}

// ask sends one pull of up to so many cells, and reports whether there was anything to ask for.
//
// Every other pull of old rows begins at some origin's oldest, which is nearest to expiring and must not wait
// for a whole backlog. The rest begin at the youngest, so that a row that is only just late need not either.
// The rows stay in that order: an answer that is full leaves out the last.
func (f *Fetcher) ask(s *source, fresh bool, cells int) bool {
	p := pull{fresh: fresh, firm: f.reliable(s), sentAt: f.now}
	room := s.link.Room() - wire.MessageBytes
	if !fresh {
		room -= wire.SetBudget(f.g) / 16 // for the fresh pulls that are still to come
	}
	taken, rows := 0, slices.Backward(s.view.incomplete)
	if !fresh && (!s.askedOldest || f.OldestFirst) {
		rows = slices.All(s.view.incomplete[f.nextOldest(s, p.firm):])
	}
	for _, vr := range rows {
		if taken >= cells {
			break
		}
		free, rivals := f.free(s, vr, fresh, p.firm)
		if free == nil {
			continue
		}
		row, n := f.pick(vr, free, cells-taken)
		if room -= wire.RowBytes(row.Whole, row.Stubs); room < 0 {
			break
		}
		p.rows, taken, vr.asked = append(p.rows, row), taken+n, vr.asked.Or(row.Stubs.And(rivals))
		if shared := row.Whole.Or(row.Stubs.Minus(rivals)); !shared.Empty() {
			p.shared = append(p.shared, wire.Cells{RowID: row.RowID, Origins: shared})
		}
	}
	if taken == 0 {
		return false
	}
	p.firm = p.firm && !slices.ContainsFunc(p.rows, func(row wire.RowPull) bool { return s.failed[row.RowID].Common(row.Whole) > 0 })
	f.reserve(&p)
	s.pending, s.pulls, s.asked = append(s.pending, &p), s.pulls+1, s.asked+taken
	if fresh {
		s.ration -= taken
	} else {
		s.askedOldest = !s.askedOldest
	}
	s.link.Send(&wire.Pull{Rows: p.rows})
	return true
}

// nextOldest returns the place, among a source's incomplete rows, of the oldest that some origin waits for and that can be asked for.
// Each origin has an equal chance. Hostile ones can fill hundreds of rows that are older than any honest one's.
func (f *Fetcher) nextOldest(s *source, firm bool) int {
	var seen set.Bitmap
	var oldest []int // of each origin
	for i, vr := range s.view.incomplete {
		if free, _ := f.free(s, vr, false, firm); free != nil {
			waiting := f.pool.Find(vr.RowID).News(vr.origins).Minus(seen) // also if their own cells have come: a row opens whole
			oldest, seen = append(oldest, slices.Repeat([]int{i}, waiting.Len())...), seen.Or(waiting)
		}
	}
	if oldest == nil {
		return 0
	}
	f.lot = math.Mod(f.lot+math.Phi, 1) // which spreads any number of lots evenly
	return oldest[int(f.lot*float64(len(oldest)))]
}

// rivals returns the missing cells of a resolved row for which only this source's own stub will do, since the pool keeps another version.
func (f *Fetcher) rivals(vr *viewRow) set.Bitmap {
	r := f.pool.Find(vr.RowID)
	if vr.missing.Common(r.Held) == 0 {
		return nil
	}
	return vr.missing.And(r.Held).And(f.stubsWillDo(vr.RowID, r))
}

// free returns the missing cells of a row that a pull may ask for. A trusted source yields only to another, and none yields its rivals.
func (f *Fetcher) free(s *source, vr *viewRow, fresh, firm bool) (free, rivals set.Bitmap) {
	if vr.missing == nil || f.pool.Fresh(vr.RowID) != fresh || !f.wants(s, vr.claimRow) {
		return nil, nil
	}
	free, rivals = vr.missing, f.rivals(vr)
	if w := f.wishes[vr.RowID]; w != nil && firm {
		free = free.Minus(w.firm)
	} else if w != nil {
		free = free.Minus(w.asked)
	}
	return free.Or(rivals).Minus(vr.asked).Minus(vr.withheld), rivals
}

// pick chooses up to so many of a row's free cells.
func (f *Fetcher) pick(vr *viewRow, free set.Bitmap, most int) (row wire.RowPull, n int) {
	row.RowID = vr.RowID
	stubs := f.stubsWillDo(vr.RowID, f.pool.Find(vr.RowID))
	for origin := range free.All() {
		if stubs.Has(origin) {
			row.Stubs.Add(origin)
		} else {
			row.Whole.Add(origin)
		}
		if n++; n == most {
			break
		}
	}
	return row, n
}

func (f *Fetcher) reserve(p *pull) {
	if !p.fresh {
		f.backlog.pulls++
	}
	for _, row := range p.shared {
		w, cells := f.wish(row.RowID), row.Origins
		if w.asked = w.asked.Or(cells); p.firm {
			w.firm = w.firm.Or(cells)
		}
	}
}

// release lets other peers be asked for a pull's cells.
func (f *Fetcher) release(p *pull) {
	if p.late {
		return
	}
	if p.late = true; !p.fresh {
		f.backlog.pulls--
	}
	for _, row := range p.shared {
		w, cells := f.wish(row.RowID), row.Origins
		if p.firm {
			w.firm = w.firm.Minus(cells)
		}
		w.asked = w.asked.Minus(cells).Or(w.firm)
	}
}

// Segments takes a peer's answer.
func (f *Fetcher) Segments(peer genesis.Node, answer *wire.Segments) error {
	s := f.source(peer)
	if len(s.pending) == 0 {
		return errors.New("it answers nothing")
	}
	p := s.pending[0]
	omitted, err := p.less(answer.Segments)
	if err != nil {
		return err
	}
	s.pending, s.looked = slices.Delete(s.pending, 0, 1), false
	if took := f.now - p.sentAt; p.fresh {
		s.replyTime = max(1, (3*cmp.Or(s.replyTime, took)+took)/4)
	} else {
		s.quick = took <= longRoundTrip
		f.backlog.answered(took-min(s.link.Distance(), longRoundTrip), p.firm && !p.late)
	}
	f.release(p)
	if err := f.hold(s, answer.Segments, true); err != nil {
		return err
	}
	if answer.Bytes() < wire.AnswerBytes(f.g) {
		f.noteOmissions(s, omitted)
	}
	for _, row := range p.rows {
		if vr := s.view.row(row.RowID); vr != nil {
			vr.asked = vr.asked.Minus(row.Stubs)
		}
	}
	f.pullInTurns()
	f.workAll(s, p.shared)
	return nil
}

// less returns the cells of a pull that an answer leaves out.
func (p *pull) less(answer []*set.Segment) ([]wire.Cells, error) {
	left := make([]wire.Cells, len(p.rows))
	for i, row := range p.rows {
		left[i] = wire.Cells{RowID: row.RowID, Origins: row.Whole.Or(row.Stubs)}
	}
	i := 0
	for _, s := range answer {
		name := s.Name()
		for i < len(left) && left[i].RowID != name.Row() {
			i++
		}
		if i == len(left) || !left[i].Origins.Has(name.Origin) || s.IsStub() && !p.rows[i].Stubs.Has(name.Origin) {
			return nil, fmt.Errorf("segment %v was not asked for, or not in that form or order", name)
		}
		left[i].Origins.Remove(name.Origin)
	}
	return left, nil
}

// noteOmissions deals with cells that a peer still offers, but left out of an answer that had room.
func (f *Fetcher) noteOmissions(s *source, omitted []wire.Cells) {
	for _, cells := range omitted {
		if vr := s.view.row(cells.RowID); vr != nil && cells.Origins.Common(vr.origins) > 0 {
			vr.withheld = vr.withheld.Or(cells.Origins.And(vr.missing))
			f.fail(s.record, cells.RowID, cells.Origins)
		}
	}
}
