package ingress

import (
	"math"
	"math/bits"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

// With a fee market, a relay's credit goes in an overload to the items that pay most. The price follows how much of
// that credit is left: it is 0 while any would be wasted, and then climbs through the fees that the relay has lately accepted.
//
// Invariant: the price only chooses among new items. It evicts nothing, and no item raises it that was not proven and accepted.
const (
	// The fees of recentFees submissions are remembered. Each counts for its items, up to mostWeight.
	recentFees, mostWeight = 128, 32
	// suggestedStrain is seldom reached, so a fee that would do there is nearly always enough.
	suggestedStrain = 0.9
)

// paid is the fees of the last submissions that were accepted. A few bundles would be no sample: each has outbid the last, so the price would only climb.
type paid struct {
	byAge  []payment
	rising []uint64 // each fee, as often as its weight
}

type payment struct {
	fee    uint64
	weight int
}

func (p *paid) note(fee uint64, items int) {
	if len(p.byAge) == recentFees {
		i, _ := slices.BinarySearch(p.rising, p.byAge[0].fee)
		p.byAge, p.rising = p.byAge[1:], slices.Delete(p.rising, i, i+p.byAge[0].weight)
	}
	i, _ := slices.BinarySearch(p.rising, fee)
	weight := min(items, mostWeight)
	p.byAge, p.rising = append(p.byAge, payment{fee, weight}), slices.Insert(p.rising, i, slices.Repeat([]uint64{fee}, weight)...)
}

// at returns the fee for a strain on the gate. It rises slowly at first, so that chance turns down only the lowest fees.
func (p *paid) at(strain float64) uint64 {
	if strain == 0 || len(p.rising) == 0 {
		return 0
	}
	return p.rising[int(min(strain*strain, 1)*float64(len(p.rising)-1))]
}

func outbid(fee uint64) uint64 { return max(fee, fee+1) }

// meanFee is what a submission offers for each item. An item pays once, so a repeat takes room and offers nothing.
func (in *Ingress) meanFee(q *request) uint64 {
	if !q.isBundle() || !in.cfg.Genesis.FeeMarket { // a lone repeat takes no room
		return q.Bodies[0].Fee()
	}
	var high, low, carry uint64
	counted := make(map[item.ID]bool, len(q.ids))
	for i, id := range q.ids {
		if !counted[id] && !in.beingLogged(id) && !in.status.Standing(id).Saved {
			low, carry = bits.Add64(low, q.Bodies[i].Fee(), 0)
			high, counted[id] = high+carry, true
		}
	}
	mean, _ := bits.Div64(high, low, uint64(len(q.ids)))
	return mean
}

func (in *Ingress) charges() bool { return in.cfg.Genesis.FeeMarket && in.gate.Overloaded() }

// price returns the least fee for which so many items get credit now, and false if none would do.
// They must outbid others to overdraw the gate, so equal fees get no more than in a network with no market.
func (in *Ingress) price(items int) (fee uint64, ok bool) {
	strain := in.gate.Strain(in.mesh.Steady(), items)
	if fee = in.paid.at(strain); items > in.gate.Room(in.mesh.Steady()) {
		return outbid(fee), strain <= 1 && fee < math.MaxUint64
	}
	return fee, true
}

// outpriced is obstacle's last rule, while the relay charges.
func (in *Ingress) outpriced(n need) core.Code {
	switch price, ok := in.price(n.items); {
	case !ok:
		return core.CodeOverRating
	case n.fee < price:
		return core.CodeFeeTooLow
	}
	return ""
}

// Fees says what each of so many items must offer now.
func (in *Ingress) Fees(items int) core.Fees {
	if !in.charges() {
		return core.Fees{}
	}
	least, _ := in.price(items)
	return core.Fees{Min: least, Suggested: max(least, outbid(in.paid.at(suggestedStrain)))}
}

func (in *Ingress) refuseFee(n need) *core.Refusal {
	fees := in.Fees(n.items)
	refusal := core.Refuse(core.CodeFeeTooLow, "the network is overloaded, and this relay now takes no fee under %d an item; yours is %d. Try again later, or offer %d", fees.Min, n.fee, fees.Suggested)
	refusal.Fees = fees
	return refusal
}
