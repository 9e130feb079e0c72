package ingress

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// owedAfter its vouchers, every honest proposer has a segment, and it is ripe.
	owedAfter set.Ticks = 3
	// paceOver is how far back the chain's pace is taken. It spans several slow blocks, and is well within a short life.
	paceOver = 10 * time.Second
	// lateKept gaps are remembered. A late chain loses a round at one height and none at the next, so its last gap says little.
	lateKept = 8
)

// A queue is the relay's segments that wait for a block, and how the chain has lately served them. See journal/admission-hears-from-the-chain.md.
//
// Invariant: a cut or a halt shows no wait, since each side must go on accepting until it is behind. It takes two slow blocks
// in a row: blocks that were late, or left out what builders had vouched for. The queue has at most one segment for each tick of a life.
type queue struct {
	waiting []queued // oldest first
	taken   int      // items that batches have settled, in this life

	// ticks counts those for which the relay ran. A pause says nothing of the chain.
	ticks, finalAt set.Ticks
	final, tip     uint64 // heights

	date      item.Time       // of the tip
	gap       time.Duration   // before the tip
	late      []time.Duration // the gaps before the last blocks, while each has been late
	marks     []mark          // of the last blocks, while each has left something out
	slowSince item.Time       // the date of the first block in that run
	// passedTwice says that two of those have left out the same segment. One block may, by the promise.
	passedTwice bool
}

type queued struct {
	*set.Segment
	since  set.Ticks
	owedAt item.Time // or 0 while it lacks vouchers
}

// A mark is a block's date, and queue.taken after that block.
type mark struct {
	date  item.Time
	taken int
}

// block is what the queue needs of a notice.
type block struct {
	height         uint64
	date, previous item.Time
	settles        func(*set.Segment) bool // it or an earlier one does
}

func (q *queue) index(s *set.Segment) int {
	return slices.IndexFunc(q.waiting, func(w queued) bool { return w.Name() == s.Name() })
}

func (q *queue) join(s *set.Segment) {
	q.waiting = append(q.waiting, queued{Segment: s, since: q.ticks})
}

func (q *queue) owe(s *set.Segment, from item.Time) {
	if i := q.index(s); i >= 0 && q.waiting[i].owedAt == 0 {
		q.waiting[i].owedAt = from
	}
}

func (q *queue) leave(s *set.Segment, settled bool) {
	if i := q.index(s); i >= 0 {
		if q.waiting = slices.Delete(q.waiting, i, i+1); settled {
			q.taken += s.Len()
		}
	}
}

// tick takes the height of the newest final batch.
func (q *queue) tick(final uint64) {
	if q.ticks++; final != q.final {
		q.final, q.finalAt = final, q.ticks
	}
}

// note takes the newest block, which may be the same as before.
func (q *queue) note(b block, g *genesis.Genesis) {
	if b.height == q.tip || b.previous == 0 {
		return
	}
	q.tip, q.date, q.gap = b.height, b.date, b.date.Sub(b.previous)
	if q.late = append(q.late[max(0, len(q.late)-lateKept+1):], q.gap); q.gap <= g.BlockInterval()+g.Tick().Of(genesis.Delivery) {
		q.late = nil
	}
	lacksOwed := func(by item.Time) bool {
		return slices.ContainsFunc(q.waiting, func(w queued) bool { return w.owedAt != 0 && w.owedAt <= by && !b.settles(w.Segment) })
	}
	switch {
	case !lacksOwed(b.date):
		q.marks, q.passedTwice = nil, false
		return
	case q.marks == nil:
		q.slowSince = b.date
	default:
		q.passedTwice = q.passedTwice || lacksOwed(b.previous)
	}
	for q.marks = append(q.marks, mark{b.date, q.taken}); len(q.marks) > 3 && b.date.Sub(q.marks[1].date).Abs() >= paceOver; {
		q.marks = q.marks[1:]
	}
}

// stood is how long no batch has become final, or the oldest segment has waited, whichever is longer. It is never too much.
func (q *queue) stood(tick set.Cadence) time.Duration {
	since := q.finalAt
	if len(q.waiting) > 0 {
		since = min(since, q.waiting[0].since)
	}
	return tick.Of(q.ticks - since - 1)
}

// lateWait is the least life with which the last of a pool's items can count on a block, or 0 unless the last two blocks were late.
// Such blocks are too rare to wait for their pace to show, so it goes by their room.
func (q *queue) lateWait(pool int, now item.Time, g *genesis.Genesis) time.Duration {
	if len(q.late) < 2 {
		return 0
	}
	gap := slices.Sorted(slices.Values(q.late))[len(q.late)-2] // the longest may have been a halt
	blocks := 1 + (pool-1)/g.BlockItems()
	return withMargin(max(gap, q.date.Add(gap*time.Duration(blocks)).Sub(now)))
}

// fullWait is the same for the last of the relay's own items, or 0 unless blocks have passed a segment over twice.
// The age of the oldest would be too late a sign: where twice as much comes as goes, the newest will wait twice as long.
func (q *queue) fullWait(items int, g *genesis.Genesis) time.Duration {
	if !q.passedTwice {
		return 0
	}
	drain := q.drainTime(items)
	// Two blocks may leave something out because it was late, or their proposers slow or hostile, and one block's pace may be chance.
	// So two count only for a wait that breaks the promise, and show none of over three gaps.
	if len(q.marks) < 3 {
		if drain = min(drain, 3*q.gap); drain <= g.Tick().Of(genesis.Delivery)+2*g.BlockInterval() {
			return 0
		}
	}
	return withMargin(drain) + q.gap
}

// drainTime is how long the blocks that leave something out need for so many items. If they take none, it is how long that has gone on.
func (q *queue) drainTime(items int) time.Duration {
	first, last := q.marks[0], q.marks[len(q.marks)-1]
	if last.taken == first.taken {
		return last.date.Sub(q.slowSince)
	}
	return last.date.Sub(first.date) * time.Duration(items) / time.Duration(last.taken-first.taken)
}

// withMargin allows for a chain that slows down further while an item waits.
func withMargin(wait time.Duration) time.Duration { return wait * 3 / 2 }

// Carrying is for a segment of the relay's that has become live.
func (in *Ingress) Carrying(s *set.Segment) { in.queue.join(s) }

// Vouched is for one that enough builders have synced.
func (in *Ingress) Vouched(s *set.Segment) {
	in.queue.owe(s, in.mesh.Time().Add(in.cfg.Genesis.Tick().Of(owedAfter)))
}

// Dropped is for one that has ceased to be live.
func (in *Ingress) Dropped(s *set.Segment) { in.queue.leave(s, in.settled(s)) }

func (in *Ingress) settled(s *set.Segment) bool { return in.mesh.Chain().Settling(s) != nil }

// noteChain is for each tick.
func (in *Ingress) noteChain() {
	in.queue.tick(in.mesh.Chain().Witnessed().Height())
	if tip := in.mesh.Chain().Tip(); tip != nil {
		in.queue.note(block{height: tip.Height(), date: tip.Head.Date(), previous: tip.Head.DateBefore(), settles: in.settled}, in.cfg.Genesis)
	}
}

// judgeBacklog refuses every new item while the relay is behind, and otherwise one that the present wait would outlast.
//
// Invariant: it never keeps the chain from restarting. After a long outage builders wait for a live item to bear their time out
// (bug 13), so the chain's lag counts only while the relay holds such an item, which the mesh takes to them.
func (in *Ingress) judgeBacklog(life time.Duration, items int) *core.Refusal {
	g, forBlock := in.cfg.Genesis, time.Duration(0)
	if in.mesh.Chain().Exists() && in.mesh.Pending() > 0 && !in.cfg.AcceptsBehind {
		if stood := in.queue.stood(g.Tick()); stood >= chain.BehindAfter(g) {
			return core.Refuse(core.CodePoolFull, "this relay is behind a backlog: no batch has become final, or an item has been pending, for %v; try again later. %s", stood, core.MayBeIncluded)
		}
		own := in.outbox.Backlog()
		unproven := own.Unfolded + items
		forBlock = max(in.queue.lateWait(in.mesh.Pending()+unproven, in.mesh.Time(), g), in.queue.fullWait(own.Live+unproven, g))
	}
	if wait := max(forBlock, in.lag.wait(in.mesh.Steady(), g)); life < wait {
		return core.Refuse(core.CodeRelayBusy, "this relay's items are reaching the builders or their blocks late, and one with under %v to live could expire; try again, or try another. %s", wait.Round(time.Second), core.MayBeIncluded)
	}
	return nil
}
