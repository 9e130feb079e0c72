package outbox

import (
	"sort"

	"github.com/tidewater-chain/tidewater/internal/mempool/ingress"
	"github.com/tidewater-chain/tidewater/set"
)

// A relay whose folds keep taking several times their price rations what it accepts. More would be bundled, which adds work, and
// would miss its closing all the same. Its clients are better off at another relay. See journal/prompt-refusal.md.
//
// Invariant: some tick in every meshEvery takes a submission, whose fold shows when the shortage ends.

const (
	// rationedAt is past crowdedAt, so the relay has first given up peers' proofs.
	rationedAt = 3
	// A segment has the parts that would be folded in timelyFold even by a rather slow fold. With a usual way, that makes the last slot.
	timelyFold set.Ticks = 0.4
)

func (o *Outbox) ration() ingress.Ration {
	folder, tick := o.mesh.Folder(), o.cfg.Genesis.Tick()
	if !o.mindsCrowding() || folder.Strain() < rationedAt && !o.overwhelmed() {
		return ingress.Ration{}
	}
	parts := sort.Search(o.mostParts(), func(parts int) bool {
		return folder.Stretched(1+parts+1, o.delays.beyondUsual(2)) > tick.Of(timelyFold)
	})
	if parts == 0 && (int(o.closings())+o.cfg.Self)%meshEvery == 0 {
		return ingress.Ration{Starved: true, Submissions: 1}
	}
	return ingress.Ration{Starved: true, Submissions: parts * max(1, o.cfg.Cores/2)} // a relay with cores to spare bundles on them
}
