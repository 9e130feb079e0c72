package audit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// stallTicks is how long a chain that goes on may finalize nothing, beside a block interval and some lost turns.
	stallTicks = 20
	// lostTurnsTicks is for all the turns that are lost at one height. Nobody chooses their order, so few come in a row.
	lostTurnsTicks = 20
)

const stoodStill = "the chain stood still"

// checkChainGoesOn checks that batches become final while hostile, down and starved
// builders together are under a third.
func (a *audit) checkChainGoesOn() {
	if !a.plan.Network.HasChain() {
		return
	}
	finals := slices.Sorted(maps.Values(firstSeenFinal(a.seen.Batches)))
	since, mostAway := record.Time(0), 0
	for t := record.Time(0); t <= min(record.At(a.plan.End()), a.seen.Machine.End); t += a.tick {
		away := a.world.buildersAway(t-a.tick, t)
		if 3*away >= a.plan.Network.Builders || before(finals, t+1) > before(finals, t-a.tick+1) {
			since, mostAway = t, 0
			continue
		}
		if mostAway = max(mostAway, away); t-since > a.longestStall(mostAway) {
			what, end := stoodStill, append(finals, a.seen.Machine.End)[before(finals, t+1)]
			expired := a.expiredWaiting(since, end)
			if expired > 0 {
				what += andExpired
			}
			a.found.add(Inclusion, what, "no batch became final from %v to %v, with %d of the %d builders away at most; %d items expired",
				since, end, mostAway, a.plan.Network.Builders, expired).by(a.ticks(end - since - a.longestStall(mostAway)))
			since, mostAway = t, 0
		}
	}
}

// expiredWaiting counts the honest relays' items that had reached a builder, and expired between two times.
func (a *audit) expiredWaiting(from, until record.Time) (count int) {
	for i := range a.ledger.items {
		if e := &a.ledger.items[i]; a.expired(e) && from < e.expiry && e.expiry <= until && a.owedByAnHonestRelay(int32(i), e) && a.coveredBetween(int32(i), 0, e.expiry) {
			count++
		}
	}
	return count
}

// longestStall allows a block interval for each builder that is away, up to lostTurnsTicks. Whatever
// the settings, it ends halfway from when the block is due to the end of an item's longest life.
func (a *audit) longestStall(away int) record.Time {
	interval := record.At(a.plan.Network.BlockInterval.Duration)
	lostTurns := min(record.Time(away)*interval, lostTurnsTicks*a.tick)
	return min(interval+stallTicks*a.tick+lostTurns, (interval+record.At(item.MaxLifetime))/2)
}

const keptBack = "a batch was decided, and long kept from clients"

// checkBatchesAreServed bounds the wait for witnesses: to a client, the chain stands still while that lasts.
func (a *audit) checkBatchesAreServed() {
	listed := earliestFinal(a.seen.Batches, func(b record.Batch) record.Time { return b.Listed })
	decided := firstSeenFinal(a.seen.Batches)
	for _, b := range a.seen.Batches {
		// A builder that has stopped since may have come back without it. One that was away announces it on a notice alone.
		supplied := a.supplied(b, decided[b.Height], listed[b.Height])
		for t, since := b.Seen, b.Seen; t < listed[b.Height] && a.world.nodes[b.Builder].serving(b.Seen, t); t += a.tick {
			if t < supplied || !a.world.canWitness(t, t+a.tick) {
				since = t + a.tick
			} else if t-since >= stallTicks*a.tick {
				a.found.add(Inclusion, keptBack, "%s had batch %d at %v, and nobody listed it until %v", a.name(b.Builder), b.Height, b.Seen, listed[b.Height])
				break
			}
		}
	}
}

// supplied is the first time, up to last, at which a builder that has announced a batch could have had its bodies. Any builder
// may have them that was at work between its sealing and its decision, or later beside one that had; and it keeps them until its disk loses them.
func (a *audit) supplied(b record.Batch, decided, last record.Time) record.Time {
	had := map[int]record.Time{} // by builder: since when
	// Each doubt is settled for the copy: a builder counts if it ran at either end of a tick, ready or not, and honest or not.
	runs := func(builder int, t record.Time) bool {
		stopped := func(t record.Time) bool {
			return a.world.nodes[builder].under(t, t, scenario.Pause, scenario.Kill, scenario.PowerLoss, scenario.Wipe, scenario.Rollback)
		}
		return !stopped(t) || !stopped(t+a.tick)
	}
	for t := min(b.Sealed, b.Timestamp-a.sealWithin, decided) - a.tick; t < last; t += a.tick {
		maps.DeleteFunc(had, func(builder int, since record.Time) bool {
			return a.world.nodes[builder].diskLoss(&send{sent: since + a.tick, answered: since}, t) != nil
		})
		offered := t <= decided
		for builder := range had {
			offered = offered || runs(builder, t)
		}
		for builder := a.plan.Network.Relays; offered && builder < len(a.world.nodes); builder++ {
			if _, has := had[builder]; !has && runs(builder, t) {
				had[builder] = t
			}
		}
		if _, has := had[b.Builder]; has && t+a.tick > b.Seen {
			return t
		}
	}
	return last
}

// atWork reports whether a node was honest and up from first to last, with the cores and the disk that the chain needs of it.
func (w *world) atWork(node int, first, last record.Time) bool {
	n := &w.nodes[node]
	return n.serving(first, last) && !n.under(first, last, scenario.Starve, scenario.SlowDisk, scenario.DiskFull) &&
		!(w.plan.IsBuilder(node) && w.inSpell(node, first, last))
}

// canWitness reports whether, from first to last, over two thirds of the relays and of the builders were at work, and on one side.
func (w *world) canWitness(first, last record.Time) bool {
	relays := w.plan.Network.Relays
	return 3*w.buildersAway(first, last) < w.plan.Network.Builders && !slices.ContainsFunc(w.epochs, func(e epoch) bool {
		if e.from > last || e.until <= first {
			return false
		}
		working, sides := 0, map[int]bool{}
		for i := range w.nodes {
			if w.atWork(i, first, last) {
				if sides[e.side[i]] = true; i < relays {
					working++
				}
			}
		}
		return len(sides) > 1 || 3*working <= 2*relays
	})
}

// buildersAway counts the builders that were hostile, down, starved, unable to write, or
// cut off from most of the others, at the worst moment from first to last.
func (w *world) buildersAway(first, last record.Time) (away int) {
	for i := range w.epochs {
		e := &w.epochs[i]
		if e.from > last || e.until <= first {
			continue
		}
		working, most := map[int]int{}, 0
		for b := w.plan.Network.Relays; b < len(w.nodes); b++ {
			if w.atWork(b, first, last) {
				working[e.side[b]]++
				most = max(most, working[e.side[b]])
			}
		}
		away = max(away, w.plan.Network.Builders-most)
	}
	return away
}

// checkAmendments checks that honest nodes took one history of the roster, and only changes that
// the builders can have finalized: those that the scenario asks for, and a hostile member's own.
func (a *audit) checkAmendments() {
	const unasked = "a node took a change of the roster that nobody had asked for"
	first, raisedBy := map[uint32]record.Amendment{}, map[int]uint32{}
	for _, taken := range a.seen.Amendments {
		if other, known := first[taken.Number]; !known {
			first[taken.Number] = taken
		} else if !other.Same(taken) {
			a.found.add(Inclusion, "two amendments had one number", "%s and %s differ on amendment %d", a.name(other.Node), a.name(taken.Node), taken.Number)
		}
		for _, rating := range taken.Raises {
			asks := func(r scenario.Raise) bool { return record.At(r.At.Duration) <= taken.At && r.RatedItemsPerS == rating }
			if raisedBy[rating] = cmp.Or(raisedBy[rating], taken.Number); raisedBy[rating] != taken.Number || !slices.ContainsFunc(a.plan.Raises, asks) {
				a.found.add(Inclusion, unasked, "%s at %v, of the rating to %d", a.name(taken.Node), taken.At, rating)
			}
		}
		for _, seat := range taken.Seats {
			asks := func(c *scenario.PlannedChange) bool {
				return record.At(c.At) <= taken.At && slices.Contains(c.Nodes, seat)
			}
			if a.world.nodes[seat].hostile > taken.At && !slices.ContainsFunc(a.plan.PlannedChanges(), asks) {
				a.found.add(Inclusion, unasked, "%s at %v, of the seat of %s", a.name(taken.Node), taken.At, a.name(seat))
			}
		}
	}
}
