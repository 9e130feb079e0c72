package audit

import (
	"slices"
	"strings"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// andExpired ends the name of a lateness that cost an item its life. So no mark for the lateness covers the loss.
const andExpired = ", and an item expired"

// A violation harms only the service if its subject or its name is listed so. Any that is in no list counts as a wrong answer.
var (
	serviceSubjects = []Subject{Bounds, Expectations}

	ofService = []string{
		coveredLate,
		includedUncovered,
		tooOftenLate,
		"a node took more than 10 s to return",
		"a builder was not ready, with no excuse",
		answeredLate,
		"more than 125% of the rating was accepted",
		"less than 90% of the rating was accepted",
		"refusals went on more than 6 ticks after an overload",
		withheld,
		goneWithheld,
		owedWithheld,
		unsavedWithheld,
		slowToFindOut,
		missedTwoBlocks,
		stoodStill,
		keptBack,
		newBatchLate,
		backlogLate,
	}
	ofLoss = []string{
		neverCovered,
		"an item was gone after its relay restarted",
		"a relay forgot an item that it had accepted",
		replicasLost,
		passedOver,
		loggedPassedOver,
		chainStayedDown,
		backlogExpired,
		"max_expired",
	}
)

func (v Violation) harm() knownbug.Harm {
	switch {
	case slices.Contains(ofLoss, v.What) || strings.HasSuffix(v.What, andExpired):
		return knownbug.Loss
	case slices.Contains(ofService, v.What) || slices.Contains(serviceSubjects, v.Subject):
		return knownbug.Service
	}
	return knownbug.Wrong
}

// Miss is a violation as a mark judges it.
func (v Violation) Miss() knownbug.Miss {
	return knownbug.Miss{What: v.What, Harm: v.harm(), Count: v.Count, Worst: v.Worst}
}

// Misses is Miss for each.
func Misses(violations []Violation) (misses []knownbug.Miss) {
	for _, v := range violations {
		misses = append(misses, v.Miss())
	}
	return misses
}

// expired reports whether an item's life ended within the run, and the chain does not have it.
func (a *audit) expired(e *entry) bool {
	return a.plan.Network.HasChain() && e.included == never && e.expiry <= a.seen.Machine.End
}
