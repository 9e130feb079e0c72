package hostile

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// These are all legal, and chosen for the work that they cause. The honest machine keeps
// its links to relays, and so goes on getting true sets and proofs to use against builders.
var amplifyAttacks = []*attack{
	{name: "rival-stubs", intrude: everyTick(pushRivalStubs)},
	{name: "resets", intrude: everyTick(offerAllAnew), compose: truth, afresh: true},
	{name: "one-shot-cells", intrude: everyTick(proveOneCell)},
	{name: "redials", intrude: func(in *intrusion) intruder { return &redialler{amplifier{intrusion: in, act: offerAllAnew}} }},
	{name: "nagging", intrude: func(in *intrusion) intruder { return &nagger{intrusion: in} }},
	{name: "crumbs", intrude: everyTick(pushCrumbs)},
}

// An amplifier makes one offer a tick, each from nothing, and answers pulls for what it has proven.
type amplifier struct {
	*intrusion
	act  func(*amplifier)
	next set.Tick
	told [2]set.Set // the latest, and the one before
}

func everyTick(act func(*amplifier)) func(*intrusion) intruder {
	return func(in *intrusion) intruder { return &amplifier{intrusion: in, act: act} }
}

func (a *amplifier) hear(message wire.Message) {
	if pull, ok := message.(*wire.Pull); ok {
		a.say(answer(pull, among(a.told)))
	}
}

func (a *amplifier) move() {
	if a.row() >= a.next && a.mayOffer(1) {
		a.next = a.row() + 1
		a.act(a)
	}
}

// prove offers an aggregate under a new salt, so that no print of an earlier offer is of use.
func (a *amplifier) prove(aggregate proof.Aggregate, pushed ...*set.Segment) {
	if aggregate.Proof != nil {
		offer := newOfferer(a.newSalt()).offer(aggregate.Set, aggregate.Cutoff)
		offer.Pushed, a.told = pushed, [2]set.Set{aggregate.Set, a.told[0]}
		a.say(offer)
		a.say(&wire.Proof{Proof: aggregate.Proof})
	}
}

// offerAllAnew is true, proven and up to date, so that the sender is trusted, and all of its set is looked through again.
func offerAllAnew(a *amplifier) { a.prove(a.honest) }

const (
	// madeUpCells is the most that one offer pushes: as many as fit when each is one small item.
	madeUpCells = 12_500
	madeUpRows  = 200
)

// pushMadeUp claims every cell of as many rows as fit, from the next that will be filled back, and pushes a new version of each.
func (a *amplifier) pushMadeUp(cells int, version func(set.Name) *set.Segment) {
	width := origins(a.cfg.Node)
	offer := &wire.Offer{Reset: true, Salt: a.newSalt(), Cutoff: a.now.Wall}
	for tick := a.row() + 2 - set.Tick(min(max(1, cells/width), madeUpRows)); tick <= a.row()+1; tick++ {
		offer.Rows = append(offer.Rows, bluff(rowOf(a.cfg.Node, tick), firstCells(width)))
		for origin := range width {
			offer.Pushed = append(offer.Pushed, version(cellOf(a.cfg.Node, tick, origin)))
		}
	}
	a.say(offer)
}

// pushRivalStubs gives every cell one more rival each tick, for 40 bytes. It proves nothing.
func pushRivalStubs(a *amplifier) {
	var digest item.Hash
	binary.BigEndian.PutUint64(digest[:], a.random.Uint64())
	a.pushMadeUp(2*madeUpCells, func(name set.Name) *set.Segment { return set.Stub(name, digest) })
}

// pushCrumbs does the same with the smallest whole segments, each of which must be hashed.
func pushCrumbs(a *amplifier) {
	body := a.author.body(a.now.Wall.Add(time.Second), a.random.Uint64(), 0)
	a.pushMadeUp(min(madeUpCells, wire.MaxSegmentsBytes/len(body)), func(name set.Name) *set.Segment { return declaring(name, 0, body) })
}

// proveOneCell proves one cell that the peer is likely to lack, which the next offer no longer
// has. The peer must then keep that proof, and spend an input of a fold on it.
func proveOneCell(a *amplifier) {
	if a.cfg.isBuilder() {
		if s := a.youngestOfAFeed(); s != nil {
			a.prove(a.cfg.fold(must(set.Of(s)), a.honest.Cutoff, nil, a.honest), s)
		}
	} else if own := a.freeCell(); own != nil {
		a.prove(a.cfg.fold(must(set.Of(own.Segment)), a.now.Wall, own), own.Segment)
	}
}

func (a *amplifier) youngestOfAFeed() *set.Segment {
	feeds := a.feeds()
	for _, row := range slices.Backward(a.honest.Set.Rows()) {
		if cells := row.Pick(feeds[row.ID().Shard]); len(cells) > 0 {
			return cells[a.random.IntN(len(cells))]
		}
	}
	return nil
}

// freeCell fills the youngest cell of the relay's column that is past and empty. All peers get the same one in a tick.
func (a *amplifier) freeCell() *proof.Own {
	author := a.author
	if a.cfg.tick().At(author.now) == a.row() {
		return a.filled
	}
	author.honest, author.now, a.filled = a.honest, a.now.Wall, nil
	for tick := a.row() - 1 - set.Tick(a.cfg.Plan.Rank(a.cfg.Node.Self)%3); a.filled == nil && tick > a.row()-a.cfg.oldestRow()/2; tick-- {
		if author.take(tick) {
			a.filled = author.own(author.invent(author.cell(tick), shape{items: 1, lifetime: 8 * time.Second, demand: 1}))
		}
	}
	return a.filled
}

// A redialler describes its whole set if it may, takes the peer's first beat, and comes back for another handshake.
type redialler struct{ amplifier }

func (r *redialler) move() {
	if r.amplifier.move(); r.heard != nil {
		r.hangUp()
	}
}

// A nagger asks and announces as often as it may, and each time about as many cells as a message holds.
type nagger struct {
	*intrusion
	next set.Tick
}

// The rates that a peer allows, a tick, with a little to spare.
const pullsPerTick, remarksPerTick = wire.MaxPullsPerTick * 7 / 8, 12

func (n *nagger) hear(message wire.Message) {
	if _, ok := message.(*wire.Pull); ok {
		n.say(new(wire.Segments))
	}
}

func (n *nagger) move() {
	if n.row() < n.next || n.heard == nil {
		return
	}
	n.next = n.row() + 1
	pull := new(wire.Pull)
	for tick := n.row(); tick > n.row()-n.cfg.oldestRow() && len(pull.Rows) < wire.MaxRows; tick-- {
		all := firstCells(origins(n.cfg.Node))
		pull.Rows = append(pull.Rows, wire.RowPull{RowID: rowOf(n.cfg.Node, tick), Whole: all, Stubs: all})
	}
	for range pullsPerTick {
		n.say(pull)
	}
	remarks := []wire.Message{n.beat(n.now)}
	if n.cfg.isBuilder() {
		all := n.cfg.wholeGrid().cells(n.row()-min(n.cfg.oldestRow(), wire.MaxRows-3), n.row()+2)
		remarks = []wire.Message{&wire.Have{Rows: all}, &wire.Have{Rows: all}, &wire.Want{Rows: all[max(0, len(all)-wire.MaxRows):]}}
	}
	for i := range remarksPerTick {
		n.say(remarks[i%len(remarks)])
	}
}
