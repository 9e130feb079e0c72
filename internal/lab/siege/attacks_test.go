package siege

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// An attack is what every one of the builder's feeds does in each tick, or a third of the builders, or both.
type attack struct {
	name          string
	feed, builder func(*peer)
	// laundered is the items of a plotter's cell that every honest export has, and no feed.
	laundered int
	oneMesh   bool // in place of the shards
	atStart   bool // it meets a builder that is catching up
}

var attacks = []attack{
	{name: "none"},
	{name: "greedy-wants", builder: wantAllThatIsFresh},
	{name: "unsure-wants", builder: wantNonsenseUnsure},
	{name: "false-haves", builder: haveEverything},
	{name: "padded-covers", builder: padOneCell},
	{name: "sparse-exports", builder: exportSparseRows},
	{name: "phantom-rows", feed: offerPhantomRows},
	{name: "one-shot-covers", feed: proveAPlottersCell},
	{name: "all-covers", feed: proveAPlottersCell, builder: padOneCell},
	{name: "laundered-covers", feed: proveAPlottersCell, builder: padOneCell, laundered: 17},
	{name: "wanted-covers", feed: proveAPlottersCell, builder: both(padOneCell, wantAllThatIsFresh)},
	{name: "everything", feed: offerPhantomRows, builder: both(exportSparseRows, both(haveEverything, wantAllThatIsFresh))},
	{name: "verdicts", feed: inquireOfTheGround, builder: inquireOfTheGround},
	{name: "notices", feed: redialForNotices},
	{name: "columns", feed: wantTheColumnBack},
	{name: "heavy-answers", feed: answerHeavily},
	{name: "bursts", feed: burstOfResets, builder: burstOfExports},
	{name: "chatter", feed: chatter, builder: chatter},
	{name: "debts", feed: claimRivalsInDebt},
	{name: "expired-rows", feed: replayExpiredRows},
	{name: "included-rows", feed: replayIncludedRows(16)},
	{name: "no-included-rows", feed: replayIncludedRows(0)},
	{name: "flooded-start", atStart: true, feed: proveFullColumns},
	{name: "hostage", atStart: true, feed: both(beatInThePast, proveFullColumns)},
	{name: "unreadable-notices", feed: showAnUnreadableNotice},
	{name: "private-blocks", feed: proveFullColumns},
	{name: "hoards-and-answers", feed: hoardOrAnswerHeavily},
	{name: "lagging-haves", builder: both(seemToLag, haveEverything)},
}

func both(a, b func(*peer)) func(*peer) { return func(p *peer) { a(p); b(p) } }

// oldest is the age of the oldest row that a set may have, less a margin.
const oldest = 240

func (s *siege) wholeRow(id set.RowID) (all set.Bitmap) {
	for origin := range s.g.ShardSize(id.Shard) {
		all.Add(origin)
	}
	return all
}

// wholeRows lists so many, from some number of rows before the present one backwards.
func (s *siege) wholeRows(from, n int) (rows []wire.Cells) {
	for i := from; i < from+n; i++ {
		id := set.RowID{Tick: s.row() - set.Tick(i/s.shards), Shard: i % s.shards}
		rows = append(rows, wire.Cells{RowID: id, Origins: s.wholeRow(id)})
	}
	return rows
}

func wantAllThatIsFresh(p *peer) {
	for i := range 3 {
		p.say(&wire.Want{Rows: p.wholeRows(i*4*p.shards, 4*p.shards)})
	}
}

// wantNonsenseUnsure asks for rows that never were, which the builder would answer in its next Have. It can be sent none until it is sure.
func wantNonsenseUnsure(p *peer) {
	p.unsure = p.age()%400 < 398
	for i := range 2 {
		want := new(wire.Want)
		for row := range wire.MaxRows {
			want.Rows = append(want.Rows, wire.Cells{RowID: set.RowID{Tick: set.Tick((2*p.age()+i)*wire.MaxRows + row)}, Origins: set.Bitmap{1}})
		}
		p.say(want)
	}
}

// haveEverything claims a cell that nobody has in each row that a set may have.
func haveEverything(p *peer) {
	inOne := min(600, oldest*p.shards)
	have := &wire.Have{Rows: p.wholeRows(p.age()*inOne%(oldest*p.shards), inOne)}
	for i := range have.Rows {
		have.Rows[i].Origins = set.Bitmap{1 << (p.node % 8)}
	}
	p.say(have)
}

// freeCell is a small segment of a plotter's, in some shard or any, that the builder has not had.
func (s *siege) freeCell(shard int, age int) *set.Segment {
	for {
		name := s.name(s.plotters[rand.IntN(len(s.plotters))], s.row()-set.Tick(age))
		if s.cells[name] == nil && (shard < 0 || name.Shard == shard) {
			return s.invent(name, 1, 0, s.time().Add(time.Minute))
		}
		if rand.IntN(200) == 0 {
			age++
		}
	}
}

// padOneCell fills an export with what the builder has already, around one cell for which it must be kept.
func padOneCell(p *peer) {
	p.export(append(p.among(p.wholeRows(4*p.shards, p.shards))[:2300], p.freeCell(-1, -2))...)
}

// exportSparseRows has one plotter's crumb in every row, and a new one in as many as it can.
func exportSparseRows(p *peer) {
	var segments []*set.Segment
	for _, r := range p.wholeRows(0, oldest*p.shards) {
		plotter := p.plotters[slices.IndexFunc(p.plotters, func(n int) bool { return p.g.Seat(n).Shard == r.Shard })]
		name := p.name(plotter, r.Tick)
		name.Origin += (p.node + int(r.Tick)) % 16
		if p.honest[name.Shard].Has(name.Origin) {
			continue
		}
		if p.cells[name] == nil {
			p.invent(name, 1, 0, p.time().Add(time.Minute))
		}
		segments = append(segments, p.cells[name])
	}
	p.export(segments...)
}

// offerPhantomRows claims every cell of every row, and answers each pull at once, with nothing.
// It can prove that: a proof binds the rows' roots, and their origins are believed until they are opened.
func offerPhantomRows(p *peer) {
	const inOne = 50
	offer, shard := &wire.Offer{Reset: p.age() == 0, Cutoff: p.time()}, p.g.Seat(p.node).Shard
	add := func(tick set.Tick) {
		id := set.RowID{Tick: tick, Shard: shard}
		offer.Rows = append(offer.Rows, wire.RowChange{Head: set.Head{RowID: id, Root: item.Hash{1}}, Added: p.wholeRow(id)})
	}
	began := p.row() - set.Tick(p.age())
	if p.age() > 4 {
		offer.Rows = append(offer.Rows, wire.RowChange{Head: set.Head{RowID: set.RowID{Tick: p.row() - 250, Shard: shard}}})
	} else {
		for i := range inOne {
			add(began - set.Tick((p.age()+1)*inOne-i) + 6)
		}
	}
	if p.age() > 3 {
		add(p.row() + 2)
	}
	p.say(offer)
	p.after(time.Second/10, p.prove)
	p.answer = func(*wire.Pull) { p.say(new(wire.Segments)) }
}

// proveAPlottersCell proves one cell that is not the feed's own, and so isn't exported. The next offer no longer has it.
func proveAPlottersCell(p *peer) {
	cell := p.freeCell(p.g.Seat(p.node).Shard, 3)
	p.offer([]*set.Segment{cell}, cell)
}

// wantTheColumnBack is otherwise honest.
func wantTheColumnBack(p *peer) {
	p.offer(p.truth(), p.cell(p.name(p.node, p.row())))
	for i := range 14 {
		p.after(time.Duration(i)*p.g.Tick().Length()/14, func() { p.say(new(wire.Want)) })
	}
}

// answerHeavily offers a phantom row in each tick, and answers with what a line of 1 Gbit/s has room for, none of which it proves.
func answerHeavily(p *peer) {
	id := set.RowID{Tick: p.row() + 2, Shard: p.g.Seat(p.node).Shard}
	change := wire.RowChange{Head: set.Head{RowID: id, Root: item.Hash{1}}, Added: p.wholeRow(id)}
	p.say(&wire.Offer{Reset: true, Cutoff: p.time(), Rows: []wire.RowChange{change}})
	bodies, left := slices.Repeat(p.cell(p.name(p.node, p.row())).Bodies(), 80), 12
	p.answer = func(pull *wire.Pull) {
		var answer wire.Segments
		for origin := range pull.Rows[0].Whole.First(left).All() {
			answer.Segments, left = append(answer.Segments, fixture.Must(set.NewSegment(pull.Rows[0].Cell(origin), 0, bodies))), left-1
		}
		p.say(&answer)
	}
}

// burstEvery so many ticks, a peer may send as many offers or exports at once.
const burstEvery = 36

func burstOfResets(p *peer) {
	for i := 0; i < burstEvery && p.age()%burstEvery == 0; i++ {
		offer := &wire.Offer{Reset: true, Cutoff: p.time()}
		for age := range set.Tick(45) {
			id := set.RowID{Tick: p.row() - 42 + age, Shard: p.g.Seat(p.node).Shard}
			offer.Rows = append(offer.Rows, wire.RowChange{Head: set.Head{RowID: id, Root: item.Hash{1}}, Added: p.wholeRow(id)})
		}
		p.say(offer)
		p.prove()
	}
	p.answer = func(*wire.Pull) { p.say(new(wire.Segments)) }
}

func burstOfExports(p *peer) {
	for i := 0; i < burstEvery && p.age()%burstEvery == 0; i++ {
		exportSparseRows(p)
	}
}

// chatter is as many small messages as a link reads.
func chatter(p *peer) {
	for i := range 150 {
		p.after(time.Duration(i)*3*time.Millisecond, func() { p.say(&wire.NoticePull{Height: uint64(fixture.Tick)}) })
	}
}

// claimRivalsInDebt has each feed plant its part of a coming row, and claim other versions of all the rest, and of its own cell.
func claimRivalsInDebt(p *peer) {
	id := set.RowID{Tick: p.row() + 2, Shard: p.g.Seat(p.node).Shard}
	change := wire.RowChange{Head: set.Head{RowID: id, Root: item.Hash{1}}, Added: p.wholeRow(id)}
	offer, feeds := &wire.Offer{Reset: p.age() == 0, Cutoff: p.time()}, p.feedsOf(id.Shard)
	for origin := range change.Added.All() {
		if feeds[origin%len(feeds)] == p.node && origin != p.g.Seat(p.node).Origin {
			offer.Pushed = append(offer.Pushed, p.forge(id.Cell(origin), 1, 0, p.time().Add(time.Minute)))
		} else {
			change.Printed.Add(origin)
			change.Prints = append(change.Prints, 1)
		}
	}
	offer.Rows = []wire.RowChange{{Head: set.Head{RowID: set.RowID{Tick: p.row() - 9, Shard: id.Shard}}}, change}
	p.say(offer)
	p.after(time.Second/10, p.prove)
	p.answer = func(*wire.Pull) { p.say(new(wire.Segments)) }
}

func (s *siege) feedsOf(shard int) []genesis.Node {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.peers)), func(n genesis.Node) bool { return !s.g.IsRelay(n) || s.g.Seat(n).Shard != shard })
}

// offerHoard adds some segments to a feed's set, if it is the first of its shard. It is otherwise honest.
func (p *peer) offerHoard(add func(shard int) []*set.Segment) {
	own := p.cell(p.name(p.node, p.row()))
	if shard := own.Name().Shard; p.feedsOf(shard)[0] == p.node {
		p.hoard = append(p.hoard, add(shard)...)
	}
	p.offer(slices.Concat(p.truth(), p.hoard), own)
}

// replayExpiredRows brings back what a shard's busiest honest relays made before the builder started.
func replayExpiredRows(p *peer) {
	const inOne, busiest, items = 40, 16, 20
	p.offerHoard(func(shard int) (old []*set.Segment) {
		for age := p.age() * inOne; age < min((p.age()+1)*inOne, oldest-2*calmTicks); age++ {
			id := set.RowID{Tick: fixture.Tick - 1 - set.Tick(age), Shard: shard}
			bodies := p.forge(set.Name{}, items, item.TypicalSize-item.HeaderSize, p.g.Tick().Start(id.Tick+lifeTicks)).Bodies()
			for origin := range p.honest[shard].First(busiest).All() {
				old = append(old, fixture.Must(set.NewSegment(id.Cell(origin), items, bodies)))
			}
		}
		return old
	})
}

// replayIncludedRows brings back so many origins' unexpired segments in each shard, at the rated load's Zipf rates, while a plotter's
// own use up the reserve. Their blocks never come, so the builder stays as one that is still fetching them.
func replayIncludedRows(busiest int) func(*peer) {
	const inOne, mostItems, ballast = 40, 80, 400
	return func(p *peer) {
		p.offerHoard(func(shard int) (old []*set.Segment) {
			plotter := p.plotters[slices.IndexFunc(p.plotters, func(n genesis.Node) bool { return p.g.Seat(n).Shard == shard })]
			for age := p.age() * inOne; age < min((p.age()+1)*inOne, oldest-4*calmTicks); age++ {
				id, rank := set.RowID{Tick: fixture.Tick - lifeTicks - set.Tick(age), Shard: shard}, shard+1
				expiry := p.g.Tick().Start(id.Tick).Add(item.MaxLifetime)
				old = append(old, p.forge(p.name(plotter, id.Tick), min(ballast, p.g.SegmentCeiling()), 0, expiry))
				for origin := range p.honest[shard].First(busiest).All() {
					old = append(old, p.forge(id.Cell(origin), int(mostItems/math.Sqrt(float64(rank))), item.TypicalSize-item.HeaderSize, expiry))
					rank += p.shards
				}
			}
			return old
		})
	}
}

// proveFullColumns fills the plotters' old cells with true segments of the largest size, at about 1 Gbit/s in all.
func proveFullColumns(p *peer) {
	const inOne = 48
	p.offerHoard(func(shard int) (full []*set.Segment) {
		plotters := slices.DeleteFunc(slices.Clone(p.plotters), func(n genesis.Node) bool { return p.g.Seat(n).Shard != shard })
		bodies := p.forge(set.Name{}, p.g.SegmentCeiling(), item.MaxPayload, p.time().Add(time.Minute)).Bodies()
		for i := p.age() * inOne; i < (p.age()+1)*inOne; i++ {
			full = append(full, fixture.Must(set.NewSegment(p.name(plotters[i%len(plotters)], fixture.Tick-lifeTicks-set.Tick(i/len(plotters))), 0, bodies)))
		}
		return full
	})
}

// hoardOrAnswerHeavily fills both the builder's room for old segments and its room for unproven ones.
func hoardOrAnswerHeavily(p *peer) {
	if p.feedsOf(p.g.Seat(p.node).Shard)[0] == p.node {
		proveFullColumns(p)
	} else {
		answerHeavily(p)
	}
}

// beatInThePast keeps a feed's beats from ever being newer than the builder's start.
func beatInThePast(p *peer) {
	p.twist = func(b *wire.Beat) { b.Time = b.Time.Add(-time.Hour) }
}

// seemToLag keeps a builder from being asked for anything.
func seemToLag(p *peer) { p.twist = func(b *wire.Beat) { b.Held = time.Minute } }
