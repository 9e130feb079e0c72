package hostile

import (
	"slices"
	"sort"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var squatAttacks = []*attack{
	// Rows that are too old to count as load, with items that no block may have.
	{name: "old-rows", compose: squatting(-oldestRow, -spreadRows, forever)},
	// As far ahead as a set has rows to spare, and as far back.
	{name: "future-rows", compose: squatting(-oldestRow, wire.MaxRows-oldestRow-8, forever)},
	// Items that a block may have, in the rows that have waited longest.
	{name: "full-blocks", compose: squatting(-oldestRow, -spreadRows, item.MaxLifetime-10*time.Second)},
	// Only the row that is due: a flood, with honest dates.
	{name: "fresh-rows", compose: squatting(0, 1, item.MaxLifetime-10*time.Second)},
	// Few bytes, but in rows that were settled, and not the same for every peer.
	{name: "old-rivals", compose: scatterRivals},
}

// A builder can prove no segment of its own, so what it puts in those rows is unproven.
var builderSquatAttacks = []*attack{{name: "far-rows", towards: builders, compose: func(a *author) []proof.Aggregate {
	return a.stuffing(set.Tick(a.random.IntN(wire.MaxRows)) - a.cfg.oldestRow() + 4)
}}}

const (
	// spreadRows is the age from which a row looks like catching up.
	spreadRows = 20
	// squatsPerTick fills a column in twelve seconds, without overflowing the squatter's own links.
	squatsPerTick = 10
	forever       = 24 * time.Hour
)

// squatting fills the relay's free cells between two ages, each with as much and for as long
// as the fold allows. It takes them in any order, since only the first few are carried at once.
func squatting(first, last set.Tick, lifetime time.Duration) func(*author) []proof.Aggregate {
	return func(a *author) []proof.Aggregate {
		var owns []*proof.Own
		now, most := a.cfg.tick().At(a.now), a.allowed()
		for _, i := range a.random.Perm(int(last - first)) {
			tick := now + last - set.Tick(i)
			expiry := min(a.now.Add(lifetime), a.cfg.tick().Start(tick).Add(most.reach))
			if len(owns) < squatsPerTick && expiry > a.now && a.take(tick) {
				owns = append(owns, a.filler(a.cell(tick), expiry, most.items))
			}
		}
		return a.extend(owns...)
	}
}

// scatterRivals puts one item in each of a few old rows, in three versions. Peers must
// hash and describe those rows again, and find out that they disagree about them.
func scatterRivals(a *author) (versions []proof.Aggregate) {
	const rivals, rowsPerTick = 3, 4
	for len(a.rivals) < rivals {
		a.rivals = append(a.rivals, newAuthor(a.cfg, a.random.Uint64()))
	}
	var ticks []set.Tick
	for range rowsPerTick {
		ticks = append(ticks, a.cfg.tick().At(a.now)-spreadRows-set.Tick(a.random.IntN(int(max(1, a.cfg.oldestRow()-2*spreadRows)))))
	}
	for _, rival := range a.rivals {
		rival.honest, rival.now = a.honest, a.now
		var owns []*proof.Own
		for _, tick := range ticks {
			if lifetime := a.cfg.tick().Start(tick).Add(item.MaxLifetime).Sub(a.now); rival.take(tick) {
				owns = append(owns, rival.own(rival.invent(a.cell(tick), shape{items: 1, lifetime: lifetime})))
			}
		}
		versions = append(versions, rival.extend(owns...)...)
	}
	return versions
}

// filler is one item of the largest size, over and over: a full segment for the price of one signature.
func (a *author) filler(name set.Name, expiry item.Time, items int) *proof.Own {
	body := a.body(expiry, uint64(name.Tick), item.MaxPayload)
	s := declaring(name, 0, slices.Repeat(body, items))
	own := &proof.Own{Segment: s, Signature: a.cfg.Node.Sign(s)}
	part := proof.Part{IDs: []item.ID{body.ID()}, Proof: a.prove(body)}
	for ; items > 0; items /= 2 {
		if items%2 == 1 {
			own.Parts = append(own.Parts, part)
		}
		part = must(a.cfg.Prover.Bundle([]proof.Part{part, part}))
	}
	return own
}

// limits are what the fold lets into a segment.
type limits struct {
	items int           // of the largest size
	reach time.Duration // from the start of the row to their expiry
}

// allowed finds the limits by trying, so that the attacks press on whatever they come to be.
func (a *author) allowed() limits {
	if a.limits == nil {
		name := a.cell(a.cfg.tick().At(a.now))
		refused := func(items int, reach time.Duration) bool {
			own := a.filler(name, a.cfg.tick().Start(name.Tick).Add(reach), items)
			_, err := a.cfg.Prover.Fold(proof.Fold{Own: own, Output: must(set.Of(own.Segment)), Cutoff: a.now})
			return err != nil
		}
		items := sort.Search(a.cfg.Node.Genesis.SegmentCeiling(), func(n int) bool { return refused(n+1, time.Minute) })
		seconds := sort.Search(int(forever/time.Second), func(n int) bool { return refused(1, time.Duration(n+1)*time.Second) })
		a.limits = &limits{items, time.Duration(seconds) * time.Second}
	}
	return *a.limits
}
