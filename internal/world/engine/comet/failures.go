package comet

import (
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/types"
)

// A Meter hears how the builder's rounds go. It must not block.
type Meter interface {
	Proposed(took time.Duration)
	Checked(took time.Duration)
	RoundFailed(cause string)
}

type noMeter struct{}

func (noMeter) Proposed(time.Duration) {}
func (noMeter) Checked(time.Duration)  {}
func (noMeter) RoundFailed(string)     {}

func (e *Engine) meter() Meter {
	if e.Meter == nil {
		return noMeter{}
	}
	return e.Meter
}

// A check is what the builder made of a round's proposal.
type check struct {
	items int
	took  time.Duration
	empty bool // its proposer had no batch
	err   error
}

// noteCheck is for the consensus goroutine.
func (s *session) noteCheck(c check) {
	if s.timing.check = &c; !c.empty {
		s.meter().Checked(c.took)
	}
}

// Causes lists what a Meter may be told of a failed round.
var Causes = []string{"skipped", "no_proposal", "no_batch", "refused", "too_few_votes"}

// cause says in one word why a round has failed, as far as this builder can tell.
func (t timing) cause() string {
	switch c := t.check; {
	case c == nil && t.skipped:
		return "skipped"
	case c == nil:
		return "no_proposal"
	case c.empty:
		return "no_batch"
	case c.err != nil:
		return "refused"
	}
	return "too_few_votes"
}

// logFailedRound tells an operator why the chain stands. It is for the consensus goroutine, as a round follows another at one height.
func (s *session) logFailedRound(proposer int) {
	t, votes := s.timing, s.consensus.Votes
	attrs := []any{
		"height", t.height, "round", t.round, "proposer", proposer, "cause", t.cause(),
		"proposal_in_time", slices.Contains(t.proposed, t.round), "timeout", t.grown, "took", time.Since(t.began).Round(time.Millisecond),
		"prevotes", tally(votes.Prevotes(int32(t.round))), "precommits", tally(votes.Precommits(int32(t.round))),
	}
	if c := t.check; c != nil && !c.empty {
		attrs = append(attrs, "items", c.items, "checking", c.took.Round(time.Millisecond))
	}
	s.Log.Info("a round decided no block", attrs...)
	s.meter().RoundFailed(t.cause())
}

func tally(votes *types.VoteSet) string {
	cast, against := votes.List(), 0
	for _, vote := range cast {
		if vote.BlockID.IsZero() {
			against++
		}
	}
	return fmt.Sprintf("%d for, %d against", len(cast)-against, against)
}
