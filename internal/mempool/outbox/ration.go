package outbox

import (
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
	// otherInputs are the last aggregate and one peer's proof.
	otherInputs = 2

	// A segment has the parts that can be folded with those in timelyFold.
	timelyFold set.Ticks = 0.25
	// If a fold of a single part takes over leastFold, the relay takes one only in some ticks, and leaves its machine the others.
	leastFold set.Ticks = 0.15
)

func (o *Outbox) ration() ingress.Ration {
	folder, tick := o.mesh.Folder(), o.cfg.Genesis.Tick()
	if !o.mindsCrowding() || folder.Strain() < rationedAt {
		return ingress.Ration{}
	}
	submissions := (folder.Within(tick.Of(timelyFold)) - otherInputs) * max(1, o.cfg.Cores/2) // a relay with cores to spare bundles on them
	if every := min(1+int(folder.Time(otherInputs+1)/tick.Of(leastFold)), meshEvery); every > 1 {
		if submissions = 0; (int(o.closings())+o.cfg.Self)%every == 0 {
			submissions = 1
		}
	}
	return ingress.Ration{Starved: true, Submissions: submissions}
}
