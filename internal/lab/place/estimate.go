package place

import (
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/proof"
)

// The prover's share of the estimate follows from its profile. The rest scales the
// targets for a node's own CPU, which are stated for fullRate.
const (
	fullRate = 20_000 // items a second

	idleCores        = 0.01    // ticks
	inputCores       = 0.00125 // a proof each way through TLS
	fullRelayCores   = 0.10
	fullBuilderCores = 2.0 // with its observer and its traffic; see journal/measured-steps.md
	// furtherItemCost is a builder's for each item beyond fullRate, which comes in a segment that it would have had anyway.
	furtherItemCost = 25 * time.Microsecond
	// feedCores is a builder's loop, links, replicas and kernel for one feed; see journal/the-gap-to-ca3703d.md.
	feedCores = 0.0085

	// uploadCost is signing and proving an item, both ends of HTTP, and the disk.
	uploadCost = time.Millisecond
	// hashesPerItem is 60,000 for a tick of 10,000 new items.
	hashesPerItem = 6
	// mostUploadCores is where a relay that is no gateway is taken to refuse, not to use more cores.
	mostUploadCores = 4
	// admitted is the most that a network accepts, as a multiple of its rating.
	admitted = 1.25
)

// estimate gives the cores that each node, with its clients, keeps busy at the plan's peak.
func estimate(plan *scenario.Plan) ([]float64, error) {
	profile, err := proof.ProfileNamed(plan.Network.Prover)
	if err != nil {
		return nil, err
	}
	offered, total := plan.PeakRates(), 0.0
	for _, rate := range offered {
		total += rate
	}
	carried := min(total, admitted*float64(plan.RatingAt(scenario.Never)))
	perTick := func(d time.Duration) float64 { return d.Seconds() / plan.Tick().Length().Seconds() }

	// carrying is the cost of folding so many peers, with so many items a second in their sets.
	carrying := func(peers int, items float64) float64 {
		fold := profile.FoldCost(peers+1, int(hashesPerItem*items*plan.Tick().Length().Seconds()))
		// A tick's fold has one core: a prover that is too slow folds less.
		proving := min(1, perTick(fold+time.Duration(peers)*profile.Check))
		return idleCores + inputCores*float64(peers) + fullRelayCores*items/fullRate + proving
	}

	n := plan.Network
	peers := min(n.FanIn, n.Relays/n.Shards-1)
	relay := carrying(peers, carried/float64(n.Shards))
	var need []float64
	gateways := plan.Gateways()
	for i, rate := range plan.PeakSingles() {
		proving := rate * carried / max(total, 1) * (profile.Check + profile.PerInput).Seconds()
		need = append(need, relay+rate*uploadCost.Seconds()+min(float64(max(mostUploadCores, gateways[i])), proving))
	}

	feeds := len(plan.Neighbours(n.Relays)) // the first builder's
	own := fullBuilderCores*min(carried, fullRate)/fullRate + max(0, carried-fullRate)*furtherItemCost.Seconds()
	if n.Shards > 1 { // a feed is exported in every tick in which it accepted anything, however little
		exported := 0.0
		for _, rate := range offered {
			exported -= math.Expm1(-rate*plan.Tick().Length().Seconds()) / float64(len(offered))
		}
		own = max(own, float64(feeds)*(feedCores+exported*perTick(profile.PerInput)))
	}
	builder := carrying(max(peers, n.Shards), carried) + own + perTick(time.Duration(feeds)*profile.Check)
	for range plan.Network.Builders {
		need = append(need, builder)
	}
	return need, nil
}
