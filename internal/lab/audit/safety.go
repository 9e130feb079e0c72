package audit

import (
	"slices"
	"strings"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// A safety verdict needs no deadline: nothing was false, forked, invalid, included twice or lost from a disk.
// So it holds on cores that are starved, where every other verdict says nothing of the system.
// A violation is of the same sort as its subject, unless one of the two lists names it.
var (
	safetySubjects = []Subject{OnlyProven, Durable, Inclusion, Soundness}

	alsoSafety = []string{
		"an item proof went to a peer",
		"an answer was neither success, a rejection nor a retryable refusal",
		"a valid item was rejected as bad input",
		chainStayedDown,
		backlogExpired,
	}
	alsoTiming = []string{
		"a batch's timestamp was more than 2 ticks from true time",
		"an item was gone after its relay restarted", // not covered before its expiry; the relay's story says if the disk lost it
		slowToFindOut,
		withheld,
		goneWithheld,
		unsavedWithheld,
		missedTwoBlocks,
		replicasLost,
		falselyReplicated, // or the lab was slow to hear of its coverage
		stoodStill,
		keptBack,
		"a node was down without a fault", // the lab was late with the fault; a crash is another violation
		"the run ended before an item was due",
		"a prover was not paid",
	}
)

// leastAccepted is the share of the valid items below which a run was too idle to show that it is safe.
const leastAccepted = 0.1

// OfSafety reports whether CheckSafety judges a subject, but for its deadlines.
func (s Subject) OfSafety() bool { return slices.Contains(safetySubjects, s) }

func (v Violation) ofSafety() bool {
	return slices.Contains(alsoSafety, v.What) || v.Subject.OfSafety() && !slices.Contains(alsoTiming, strings.TrimSuffix(v.What, andExpired))
}

// CheckSafety is like Check, but gives only the safety verdicts, and fails a run that gave them too little to judge.
// Other violations become warnings. A scenario's mark excuses nothing here.
func CheckSafety(records []*record.Record) (*Result, error) {
	r, err := Check(withoutDenials(records))
	if err != nil {
		return nil, err
	}
	var found findings
	for _, v := range r.Violations {
		if v.ofSafety() {
			found = append(found, v)
			continue
		}
		if r.warn("not judged: %v", v); v.harm() != knownbug.Service {
			r.InDoubt = slices.Compact(append(r.InDoubt, v.Subject))
		}
	}
	if float64(r.Accepted) < leastAccepted*float64(r.Sent) || r.BatchesVerified == 0 || r.StoriesChecked == 0 || r.Chain && r.Included == 0 {
		found.add(Soundness, "the run did too little to be judged", "%d of %d items accepted, %d included, %d batches verified, %d stories checked",
			r.Accepted, r.Sent, r.Included, r.BatchesVerified, r.StoriesChecked)
	}
	r.warn("only safety was judged: no deadline, rate or bound")
	r.SafetyOnly, r.KnownBug, r.ShortMachines.Void = true, nil, ""
	r.conclude(found)
	return r, nil
}

// withoutDenials leaves out the spot checks that a builder denied. Such a denial is
// right if a batch has taken the item, and the audit gives the news of that batch a deadline.
func withoutDenials(records []*record.Record) (kept []*record.Record) {
	for _, r := range records {
		copied := *r
		copied.SpotChecks = slices.DeleteFunc(slices.Clone(r.SpotChecks), func(c record.SpotCheck) bool { return c.Denied })
		kept = append(kept, &copied)
	}
	return kept
}
