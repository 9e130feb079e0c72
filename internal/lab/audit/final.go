package audit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// hearWithin is how long a run goes on after a batch is decided, for its items' wallets to hear.
const hearWithin = 10 * second

// A Stage is a part of the time to `final`, over the followed items that were heard.
type Stage struct {
	Name string
	Ms   Spread
}

var stageNames = [...]string{
	"sent, to covered at half of the builders", "to its batch's date", "to decided", "to witnessed at a builder", "to the wallet",
}

// timeFinals times the followed items from their intended send until a wallet heard `final`. One that never did counts as infinite.
func (a *audit) timeFinals() {
	dates := earliestFinal(a.seen.Batches, func(b record.Batch) record.Time { return b.Timestamp })
	var whole histogram
	var stages [len(stageNames)]histogram
	for i := range a.ledger.items {
		item, e := int32(i), &a.ledger.items[i]
		if e.defect != scenario.Valid || !a.plan.Followed(item) {
			continue
		}
		if e.heard == never || e.included == never { // a wallet's word counts only for an item that a batch has
			whole.add(never)
			continue
		}
		whole.add(e.heard - e.intended)
		reached := e.intended
		for stage, end := range [...]record.Time{a.coveredByHalf(item), dates[e.height], e.included, e.witnessed, e.heard} {
			end = min(max(end, reached), e.heard) // so the stages add up, though a batch may be dated ahead, or take an item that few builders had
			stages[stage].add(end - reached)
			reached = end
		}
	}
	r := a.result
	r.FinalMs, r.FinalFollowed, r.FinalUnheard = whole.spread(1), whole.total, whole.infinite
	for i := range stages {
		r.FinalStages = append(r.FinalStages, Stage{stageNames[i], stages[i].spread(1)})
	}
	a.expectFinal("final_p50_ms", r.FinalMs.P50, a.plan.Expect.FinalP50Ms)
	a.expectFinal("final_p99_ms", r.FinalMs.P99, a.plan.Expect.FinalP99Ms)
}

func (a *audit) expectFinal(key string, got float64, most *float64) {
	switch {
	case most == nil:
	case a.result.FinalFollowed == 0:
		a.found.add(Expectations, key, "the load is too small for any item to be followed")
	case got > *most:
		a.found.add(Expectations, key, "%.0f ms, want at most %v", got, *most).by((got - *most) / float64(a.tick))
	}
}

// coveredByHalf is when half of the builders that ever covered an item had done so, or 0 if none did.
func (a *audit) coveredByHalf(item int32) record.Time {
	times := a.coverings(item)
	if len(times) == 0 {
		return 0
	}
	return times[len(times)/2]
}

// coverings lists, in order, when each builder that ever covered an item first did.
func (a *audit) coverings(item int32) (times []record.Time) {
	for builder := a.plan.Network.Relays; builder < len(a.world.nodes); builder++ {
		if at := a.world.nodes[builder].firstCovered(item); at != never {
			times = append(times, at)
		}
	}
	slices.Sort(times)
	return times
}

// awaitsWallet reports whether a followed item's wallet may yet hear of its batch.
func (w *Watch) awaitsWallet(item int32, now record.Time) bool {
	e := &w.ledger.items[item]
	return e.included != never && e.heard == never && now < e.included+hearWithin && e.defect == scenario.Valid && w.plan.Followed(item)
}
