package credit

import (
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A builder pays for old segments apart from young ones. An old one may be anybody's replay, or one of
// the hundreds that a relay had to accept while it could not be heard. Neither says that its origin is flooding.
//
// Invariant: no old segment makes a young one wait. What an origin made while it was silent here is its arrears, and is
// carried at once from its own savings and then from a store that all share. Nothing tells a cut from a flood that was kept
// back, so that store is bounded, fills no faster than the silent origins used to accept, and goes in equal parts to those that wait for it.
// No origin has more of it than its own past makes likely. All other old segments, of all shards, share one small reserve.
// Whatever is claimed, a builder holds no more than its room, with what its chain must remember. The rest waits at its origin.

const (
	// ratedPool is a full pool at the rated load. It weighs about 500 MB at a builder, which has 2 GB however small its network is.
	ratedPool = 1_250_000
	// A builder's room, in such pools. It takes what is nobody's own credit up to sharedRoom. Old segments fill it to oldRoom,
	// which is what all shards, or both sides of a cut, may hold. The rest keeps young ones coming from one block to the next.
	sharedRoom, oldRoom, wholeRoom = 1.5, 2, 2.25
	// The chain remembers an included item until it expires, and then makes a census of it, in includedWeight of the memory that the item took. Beyond
	// includedRoom that comes out of the room. It never takes more than sharedRoom, or hostile proposers could shut out all that is new.
	includedWeight, includedRoom = 1.0 / 3, 0.25
	// storedPools is the most that the store of arrears holds.
	storedPools = 0.5
	// cutOff is what relays that can't be heard may accept together, in ratings: promise 5 holds each side to its own 125%.
	cutOff = 1.25
	// unheardGrowth is how many times its usual load an origin is believed to have had while it was silent.
	unheardGrowth = 2
)

// A warehouse is what a builder's ledgers have in common.
type warehouse struct {
	unit    float64  // of its room
	horizon set.Tick // no older row has a live item
	held    float64  // the weight of all live segments
	store   float64  // for arrears
	lump    float64  // of that, what any origin may have beyond its usual load. A hostile tenth could just empty it so.
	unheard float64  // the usual load of the silent origins, in this tick
	ordered float64  // of all origins: see order.go

	// The reserves are for what nothing else pays for. The late one has old segments, and deferred ones ahead of their pace.
	young, late reserve

	batches  []inclusion // that may have a live item
	included float64     // the room that those take

	sharedAt  set.Tick
	claimants int     // origins whose arrears wait, in all shards
	portion   float64 // of the store, for each of them in this tick
	beggars   int     // origins that have asked for a part of the late reserve in this tick
	dole      float64 // that part, by their number in the last
}

func newWarehouse(g *genesis.Genesis) *warehouse {
	unit := float64(max(ratedPool, g.PoolLimit()))
	w := &warehouse{unit: unit, horizon: set.Tick(item.MaxLifetime/g.Tick().Length()) + maxLag, store: storedPools * unit}
	w.lump = w.store / (float64(len(g.Relays)) / 10)
	full := float64(chain.ForRating(g, reserveBytes)) / itemBytes
	w.young = reserve{2 * full, 2 * full, drip(builderSlack, g.RatedPerTick())}
	w.late = reserve{full, full, max(drip(relaySlack, g.RatedPerTick()), drip(builderSlack, 0))}
	return w
}

type reserve struct{ left, full, drip float64 }

func (r *reserve) refill() { r.left = min(r.left+r.drip, r.full) }

// beg takes an origin's equal part of the late reserve for this tick, up to some weight.
func (w *warehouse) beg(most float64) float64 {
	granted := max(0, min(most, w.dole, w.late.left, w.left(sharedRoom)))
	w.late.left, w.beggars = w.late.left-granted, w.beggars+1
	return granted
}

// left is what a part of the builder's room has yet to take.
func (w *warehouse) left(room float64) float64 { return room*w.unit - w.held - w.included }

func (w *warehouse) fits(weight, room float64) bool { return weight <= w.left(room) }

type inclusion struct {
	items int
	until item.Time
}

// Included counts a finalized batch against the builder's room, until a later one has closed the expiries of all its items.
func (b *Budget) Included(head chain.Head) {
	w, items := b.ledgers[0].warehouse, 0
	w.batches = append(w.batches, inclusion{int(head.Items), head.LastExpiry})
	w.batches = slices.DeleteFunc(w.batches, func(in inclusion) bool { return head.Closed(in.until) })
	for _, in := range w.batches {
		items += in.items
	}
	w.included = min(max(0, includedWeight*float64(items)-includedRoom*w.unit), sharedRoom*w.unit)
}

// A backlog is what a builder lets one origin's old segments cost it.
type backlog struct {
	saved         float64 // of its credit, that young segments did not use
	promised      float64 // of that, to the turns that it has been given
	promisedUntil set.Tick

	heardAt    set.Tick // when a young segment last came
	silentUpTo set.Tick // rows up to this one are arrears,
	owedUntil  set.Tick // for as long as they keep coming

	wont float64 // its load in a tick, when it was last heard and owed nothing
	due  float64 // what it may yet have of the store
}

func (l *Ledger) inArrears(a *account, row set.Tick) bool {
	return l.warehouse != nil && l.now <= a.owedUntil && row <= a.silentUpTo
}

// hear notes when a segment came. A flooder's turns go oldest first, so a later row shows that it has had its arrears.
func (l *Ledger) hear(a *account, row set.Tick) {
	switch {
	case l.inArrears(a, row):
		a.owedUntil = l.now + window
	case a.floods && l.old(row):
		a.owedUntil = 0
	}
	if !l.old(row) {
		a.heardAt = l.now
	}
}

// payBacklog is for an old segment, or a young one of an origin's arrears.
func (l *Ledger) payBacklog(a *account, row set.Tick, weight float64) bool {
	w, arrears := l.warehouse, l.inArrears(a, row)
	switch {
	case a.promised > 0:
		a.promised -= weight
		a.saved, a.promised = a.saved+min(0, a.promised), max(0, a.promised)
	case weight <= a.saved && (arrears || !a.floods):
		a.saved -= weight
	case arrears && weight <= a.due && weight+l.claimed() <= w.store && w.fits(weight, sharedRoom):
		w.store, a.due = w.store-weight, a.due-weight
	default:
		return false
	}
	return true
}

// claimed is what must be left in the store for those that wait: a tick's refill.
func (l *Ledger) claimed() float64 { return cutOff * l.rating * min(1, float64(l.warehouse.claimants)) }

// believe lets an origin go on at the pace of its latest arrears. Its credit here has lapsed, but its gate knew nothing of that.
// The pace is one that its due would keep up, or each segment that a flooder paid for would buy nine more.
func (l *Ledger) believe(a *account, row set.Tick, items float64) {
	if row >= l.now-span && (l.inArrears(a, row) || l.warehouse != nil && l.situation.CatchingUp) {
		a.rate = max(a.rate, min(items, l.terms.Level, a.due/span))
	}
}

// restock is for each tick, before the origins' turns.
func (l *Ledger) restock() {
	w := l.warehouse
	held := max(float64(l.situation.Pending), float64(l.situation.Bytes)/itemBytes)
	w.held, l.stock.held = w.held+held-l.stock.held, held
	if w.sharedAt != l.now { // this is the first of the shards
		w.sharedAt, w.store, w.portion = l.now, min(w.store+cutOff*min(w.unheard, l.rating), storedPools*w.unit), 0
		w.young.refill()
		w.late.refill()
		w.dole, w.beggars, w.unheard = w.late.left/float64(max(1, w.beggars)), 0, 0
		if w.claimants > 0 {
			w.portion = max(0, min(w.store, w.left(sharedRoom))) / float64(w.claimants)
		}
	}
	w.claimants, l.stock.claimants = w.claimants-l.stock.claimants, 0
}

// noteSilence is for each tick. A builder can't know what an origin's load has been if it has never heard the origin, or is behind.
func (l *Ledger) noteSilence(a *account) {
	w := l.warehouse
	if a.floods || a.heardAt == 0 { // to be kept waiting is not to be silent
		a.heardAt = l.now
	}
	if owed := l.now <= a.owedUntil; !l.old(a.newest) && (!owed || math.IsInf(a.due, 1)) { // or its arrears would vouch for themselves
		rows := float64(span)
		if owed {
			rows = float64(w.horizon)
		}
		a.wont = a.weigh(l.claim(a, a.newest, current, 1))
		a.due = min(a.due, w.lump+unheardGrowth*rows*a.wont)
	}
	load := max(a.wont, l.share())
	if a.due += unheardGrowth * load; l.behind() {
		a.due = math.Inf(1)
	}
	if l.now-a.heardAt > maxLag || l.behind() {
		a.silentUpTo, a.owedUntil, w.unheard = l.now, l.now+window, w.unheard+load
	}
}

// serveBacklog adds to an origin's savings, and gives it the turns that those pay for. A flooder has turns only for its arrears.
func (l *Ledger) serveBacklog(a *account, origin int, earned float64) {
	w, deferred := l.warehouse, l.situation.Deferred.Has(origin)
	l.noteSilence(a)
	if l.now > a.promisedUntil {
		a.saved, a.promised = a.saved+a.promised, 0
	}
	owed, size := l.inArrears(a, l.now-w.horizon), max(a.largest, 1)
	most := l.savings(a) + 2*size
	if owed {
		most += l.slack * l.share() * float64(w.horizon)
	}
	a.saved = min(a.saved+min(earned, l.slack*(l.share()+l.calmSpare()/2)), most) // no more than an idle origin's, whatever demand it claims
	if !deferred || a.floods && !owed {
		return
	}
	if owed {
		granted := max(0, min(w.portion, w.store, a.due, mostTurns*size-a.saved))
		w.store, a.due, a.saved, a.owedUntil = w.store-granted, a.due-granted, a.saved+granted, l.now+window
		w.claimants, l.stock.claimants = w.claimants+1, l.stock.claimants+1
		a.saved += w.beg(size - a.saved)
	}
	for i := 0; i < mostTurns && a.saved >= size && a.promised < fresh*mostTurns*size && w.fits(size, oldRoom); i++ {
		a.saved, a.promised, a.promisedUntil = a.saved-size, a.promised+size, l.now+maxLag
		l.turns = append(l.turns, origin)
	}
}
