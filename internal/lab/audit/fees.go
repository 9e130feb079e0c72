package audit

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// The bounds on fees hold at up to twice the rating, and a little more for chance.
const (
	mostBestRefused = 0.01
	leastOfBestFees = 0.9
	pricedLoad      = 2.1
)

// Fees is how well an overloaded network chose among the items, after each overload's first 5 s.
type Fees struct {
	BestQuarterRefused float64 `json:"best_quarter_refused"`
	OfBestPossible     float64 `json:"of_best_possible"` // the accepted fees, against the highest for as many items
}

type bid struct {
	fee      float64
	accepted bool
}

func (a *audit) checkFees() {
	bids, length := a.bids()
	if len(bids) < 4 {
		return
	}
	slices.SortStableFunc(bids, func(x, y bid) int { return cmp.Compare(y.fee, x.fee) })
	var paid, best, refused float64
	accepted := 0
	for i, b := range bids {
		if b.accepted {
			paid, best, accepted = paid+b.fee, best+bids[accepted].fee, accepted+1
		} else if i < len(bids)/4 {
			refused++
		}
	}
	fees := Fees{refused / float64(len(bids)/4), paid / max(1, best)}
	if a.result.Fees = fees; float64(len(bids)) > pricedLoad*float64(a.plan.Network.RatedItemsPerS)*length.Duration().Seconds() {
		a.result.warn("the fees were not judged, since the load was over twice the rating")
		return
	}
	if fees.BestQuarterRefused > mostBestRefused {
		a.found.add(Bounds, "over 1% of the best-paying quarter was refused", "%.2f%%", 100*fees.BestQuarterRefused)
	}
	if fees.OfBestPossible < leastOfBestFees {
		a.found.add(Bounds, "the accepted fees were under 90% of the best possible", "%.1f%%", 100*fees.OfBestPossible)
	}
}

// bids lists the valid submissions to honest relays in the overloads of a run with fees, and how long those were judged. No answer counts as a refusal.
func (a *audit) bids() (bids []bid, length record.Time) {
	if !a.plan.HasFees() {
		return nil, 0
	}
	var judged spans
	for _, o := range a.offered {
		if o.from += overloadGrace; o.from < o.until {
			judged, length = append(judged, o), length+o.until-o.from
		}
	}
	for planned := range a.plan.Sends() {
		s, at := &a.ledger.sends[planned.Seq], record.At(planned.At)
		if planned.Defect == scenario.Valid && judged.touch(at, at) && at < a.world.nodes[s.relay].hostile {
			bids = append(bids, bid{float64(planned.Fee), s.outcome == record.Accepted})
		}
	}
	return bids, length
}
