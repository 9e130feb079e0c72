package hostile

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// These are all legal, and chosen for the work that they cause. The honest machine keeps
// its links to relays, and so goes on getting true sets and proofs to use against builders.
var (
	amplifyAttacks = []*attack{
		{name: "rival-stubs", intrude: everyTick(offerRivalStubs)},
		{name: "resets", intrude: everyTick(proveAllAnew), compose: truth, afresh: true},
		{name: "one-shot-cells", towards: builders, intrude: everyTick(proveOwnCell)},
		{name: "redials", intrude: redialling},
		{name: "nagging", intrude: everyTick(pullEverything)},
		{name: "crumbs", intrude: everyTick(offerCrumbs)},
		{name: "full-exports", towards: builders, intrude: everyTick(exportFullColumn)},
		{name: "bursts", towards: builders, intrude: everyTick(burst)},
	}
	builderAmplifyAttacks = towardsBuilders(
		&attack{name: "all-again", intrude: everyTick(exportHeaviest)},
		&attack{name: "one-shot-cells", intrude: everyTick(proveAFeedsCell)},
		&attack{name: "redials", intrude: redialling},
		&attack{name: "nagging", intrude: everyTick(wantEverything)},
		&attack{name: "crumbs", intrude: everyTick(exportCrumbs)},
		&attack{name: "bursts", intrude: everyTick(burst)},
	)
)

// An amplifier acts once a tick, and answers pulls.
type amplifier struct {
	*intrusion
	act  func(*amplifier)
	next set.Tick
	told [2]set.Set                  // the latest that it has proven, and the one before
	fake func(set.Name) *set.Segment // its version of any cell, if it makes them up
}

func everyTick(act func(*amplifier)) func(*intrusion) intruder {
	return func(in *intrusion) intruder { return &amplifier{intrusion: in, act: act} }
}

func (a *amplifier) hear(message wire.Message) {
	if pull, ok := message.(*wire.Pull); ok && a.fake != nil {
		a.say(a.cfg.answer(pull, a.fake))
	} else if ok {
		a.say(a.cfg.answer(pull, among(a.told)))
	}
}

func (a *amplifier) move() {
	if a.row() >= a.next && a.mayOffer(1) {
		a.next = a.row() + 1
		a.act(a)
	}
}

// prove has a relay offer an aggregate from nothing and under a new salt, so that no earlier offer is of use. A builder exports it.
func (a *amplifier) prove(aggregate proof.Aggregate, pushed ...*set.Segment) {
	if aggregate.Proof == nil {
		return
	}
	if a.cfg.isBuilder() {
		a.export(aggregate)
		return
	}
	offer, proven := a.cfg.newOfferer(a.newSalt()).tell(aggregate)
	a.told = [2]set.Set{aggregate.Set, a.told[0]}
	a.say(a.cfg.push(offer, pushed))
	a.say(&wire.Proof{Proof: proven})
}

func (a *amplifier) export(aggregate proof.Aggregate) {
	if a.say(&wire.Export{Cutoff: aggregate.Cutoff, Set: aggregate.Set}); aggregate.Proof != nil {
		a.say(&wire.Proof{Proof: aggregate.Proof})
	}
}

// proveAllAnew is true, proven and up to date, so that the sender is trusted, and all of its set is looked through again.
func proveAllAnew(a *amplifier) { a.prove(a.honest) }

// exportHeaviest repeats the most that the builder has had under one proof. Its latest is mostly an export, which has only what is new.
func exportHeaviest(a *amplifier) {
	if weight(a.honest.Set) >= weight(a.bulk.Set) {
		a.bulk = a.honest
	}
	a.prove(a.bulk)
}

// offerMadeUp claims every cell of as many young rows as fit in some room, and has a new version of each, to push or when asked.
func (a *amplifier) offerMadeUp(room int, version func(set.Name) *set.Segment) {
	width := origins(a.cfg.Node)
	offer := &wire.Offer{Reset: true, Salt: a.newSalt(), Cutoff: a.now.Wall}
	for tick := a.row() + 1; tick > a.row()-min(a.cfg.oldestRow(), wire.MaxRows-1); tick-- {
		offer.Rows = append(offer.Rows, bluff(rowOf(a.cfg.Node, tick), firstCells(width)))
	}
	offer.Rows = fitting(room, offer.Rows, changeBytes)
	var versions []*set.Segment
	for i := 0; i < len(offer.Rows) && len(versions) < mostPushed; i++ {
		for origin := range width {
			versions = append(versions, version(offer.Rows[i].Cell(origin)))
		}
	}
	sortRows(offer)
	a.fake = version
	a.say(a.cfg.push(offer, versions))
}

// mostPushed is more segments than an offer has room for.
const mostPushed = 2000

// offerRivalStubs gives cells one more rival each tick. It proves nothing.
func offerRivalStubs(a *amplifier) {
	var digest item.Hash
	binary.BigEndian.PutUint64(digest[:], a.random.Uint64())
	a.offerMadeUp(a.cfg.room()/4, func(name set.Name) *set.Segment { return set.Stub(name, digest) })
}

// offerCrumbs does the same with the smallest whole segments, each of which must be hashed. Its answers must agree with all its offers.
func offerCrumbs(a *amplifier) {
	if a.fake == nil {
		body := a.crumb()
		a.fake = func(name set.Name) *set.Segment { return declaring(name, 0, body) }
	}
	a.offerMadeUp(a.cfg.room(), a.fake)
}

func (a *amplifier) crumb() item.Body {
	return a.author.body(a.now.Wall.Add(time.Minute), a.random.Uint64(), 0)
}

// exportCrumbs and exportFullColumn send the most that an export holds, all of which is hashed before the lack of a proof can show.
func exportCrumbs(a *amplifier) {
	if a.bulk.Cutoff == 0 {
		a.author.now = a.now.Wall
		a.bulk = a.author.madeUp(a.row(), firstCells(origins(a.cfg.Node)), a.crumb(), wire.MaxSegmentsBytes(a.cfg.Node.Genesis))
	}
	a.export(a.bulk)
}

func exportFullColumn(a *amplifier) {
	if a.bulk.Cutoff == 0 {
		a.author.now = a.now.Wall
		a.bulk = a.author.madeUp(a.row(), only(seat(a.cfg.Node).Origin), a.author.largest(), wire.MaxSegmentsBytes(a.cfg.Node.Genesis))
	}
	a.export(a.bulk)
}

// proveOwnCell proves one new cell, which the next offer no longer has, to the relay's own builder and to nobody else. That
// builder must keep the proof, and so must every other keep the export that brings the cell, since no feed will ever have it.
func proveOwnCell(a *amplifier) {
	if !slices.Contains(overlay.Peers(a.cfg.Node.Genesis, a.cfg.Node.Self), a.peer) {
		proveAllAnew(a)
	} else if own := a.freeCell(); own != nil {
		a.prove(a.cfg.fold(must(set.Of(own.Segment)), a.now.Wall, own), own.Segment)
	}
}

// freeCell fills the youngest cell of the relay's column that is past and empty.
func (a *amplifier) freeCell() *proof.Own {
	author := a.author
	author.honest, author.now = a.honest, a.now.Wall
	for tick := a.row() - 1; tick > a.row()-a.cfg.oldestRow()/2; tick-- {
		if author.take(tick) {
			return author.own(author.invent(author.cell(tick), shape{items: 1, lifetime: 8 * time.Second, demand: 1}))
		}
	}
	return nil
}

// proveAFeedsCell gives each builder one cell of the youngest, which it must keep a proof for, and announce to all the others.
func proveAFeedsCell(a *amplifier) {
	for _, row := range slices.Backward(a.honest.Set.Rows()) {
		if cells := row.Pick(a.feeds[row.ID().Shard]); len(cells) > 0 {
			a.prove(a.cfg.fold(must(set.Of(anyOf(dice{traitor: a.traitor}, cells...))), a.honest.Cutoff, nil, a.honest))
			return
		}
	}
}

// The first burst waits for the links to be up, and the next until it is allowed.
const firstBurst, burstEvery = 4, offerBurst

// burst saves up its proofs, and sends them all in the tick in which its accomplices do, so that the peer takes itself to be short of time.
func burst(a *amplifier) {
	if (a.row()-a.turnedAt)%burstEvery == firstBurst {
		for nothing := a.cfg.fold(set.Set{}, a.now.Wall, nil); a.mayOffer(1); {
			a.prove(nothing)
		}
	}
}

// twist has a builder claim as many feeds as it may, and a route to every relay. The peer must send it their pledges and vouchers.
func (a *amplifier) twist(b *wire.Beat) {
	if g := a.cfg.Node.Genesis; a.cfg.isBuilder() {
		for relay := range min(len(g.Relays), wire.MaxListed(g)) {
			b.Feeds = append(b.Feeds, relay)
		}
		b.Routes = nil
		for relay := range g.Relays {
			b.Routes.Add(relay)
		}
		b.Express = b.Routes
	}
}

// A redialler describes its whole set if it may, takes the peer's first beat, and comes back for another handshake.
type redialler struct{ amplifier }

func redialling(in *intrusion) intruder {
	return &redialler{amplifier{intrusion: in, act: proveAllAnew}}
}

func (r *redialler) move() {
	if r.amplifier.move(); r.heard != nil {
		r.hangUp()
	}
}

// The rates that a peer allows, a tick, with a little to spare.
const pullsPerTick, wantsPerTick = wire.MaxPullsPerTick * 7 / 8, 12

// pullEverything asks a relay for all of its set, and a builder for the column back.
func pullEverything(a *amplifier) {
	if a.cfg.Plan.IsBuilder(a.peer) {
		for range wantsPerTick {
			a.say(new(wire.Want))
		}
		return
	}
	var rows []wire.RowPull
	for tick := a.row(); tick > a.row()-a.cfg.oldestRow(); tick-- {
		rows = append(rows, wire.RowPull{RowID: rowOf(a.cfg.Node, tick), Whole: firstCells(origins(a.cfg.Node))})
	}
	for range pullsPerTick {
		a.say(a.cfg.pull(rows))
	}
}

// wantEverything asks for rows that are too young to have been folded, and so are under many proofs. It also claims old ones, others each tick.
func wantEverything(a *amplifier) {
	want := &wire.Want{Rows: a.cfg.someCells(1, a.whole.cells(a.row()-16, a.row()-2))}
	for range wantsPerTick {
		a.say(want)
	}
	last := a.row() - set.Tick(a.random.IntN(int(a.cfg.oldestRow())))
	a.say(&wire.Have{Rows: a.cfg.someCells(1, a.whole.cells(last-16, last))})
}
