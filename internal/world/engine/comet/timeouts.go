package comet

import (
	"slices"
	"time"

	cmtlog "github.com/cometbft/cometbft/libs/log"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// Invariant: timeouts grow in case the network is slow, but only within the height's chain.Budget while a quorum is near.
// All of this runs on the consensus goroutine, and none of it bears on safety.

// stepWatcher calls the session as a round or a wait for votes begins, before CometBFT
// times it or proposes in it. Its logger is the only one that it tells of those moments.
type stepWatcher struct {
	cmtlog.Logger
	session *session
}

func (w stepWatcher) With(attrs ...any) cmtlog.Logger {
	return stepWatcher{w.Logger.With(attrs...), w.session}
}

func (w stepWatcher) Debug(msg string, _ ...any) {
	switch s := w.session; msg {
	case "entering propose step":
		s.beginRound()
	case "entering prevote wait step":
		whole := s.config.Prevote(s.consensus.Round)
		s.config.TimeoutPrevote -= whole - s.withinRound(whole)
	case "entering precommit wait step":
		added := s.config.Precommit(s.consensus.Round) - s.consensusConfig().TimeoutPrecommit
		if t := &s.timing; t.stretch == 0 || slices.Contains(t.proposed, t.round) { // or else there is no block to wait for, and the budget is tight
			added -= s.withinRound(added)
		}
		s.config.TimeoutPrecommit -= added
	}
}

// timing is the round that is under way.
type timing struct {
	budget chain.Budget // its height's
	height int64
	round  int
	began  time.Time // when its block was due, if that is later
	near   bool      // a quorum was, as it began

	proposed []int         // the height's rounds whose block came in time
	stretch  time.Duration // see [chain.Budget.Stretch]
	overtime time.Duration // what that adds to the wait for the proposal
	lead     time.Duration // see [chain.Lead]
}

// budgetRound charges the round that has ended, and starts the clock of the next.
func (s *session) budgetRound(builders int) {
	cs, t := s.consensus, &s.timing
	if t.height != cs.Height {
		if t.height, t.budget = cs.Height, chain.NewBudget(s.Genesis, builders); cs.Round > 0 {
			t.budget.Spend(0, chain.OutlivesHalts) // it was not timed, so it costs the most that it can
		}
	} else if t.near {
		t.budget.Spend(t.round, time.Since(t.began))
	}
	if s.patience = 0; cs.Round == 0 {
		s.patience = min(s.untilNextBlock(), chain.Leeway(s.Genesis))
	}
	t.round, t.began, t.near = int(cs.Round), time.Now().Add(s.patience), s.Relays().Near
}

// endHeight leaves nothing of its rounds to the next height. A proposal that comes early is vetted there before any round has begun.
func (s *session) endHeight() {
	first := s.consensusConfig()
	s.timing, s.config.TimeoutPropose, s.config.TimeoutPrevote, s.config.TimeoutPrecommit = timing{}, first.TimeoutPropose, first.TimeoutPrevote, first.TimeoutPrecommit
}

// withinRound cuts a wait that begins now to what the round has left.
func (s *session) withinRound(wait time.Duration) time.Duration {
	if !s.timing.near {
		return wait
	}
	if limit, limited := s.timing.budget.Limit(s.timing.round); limited {
		return min(wait, max(0, limit-time.Since(s.timing.began)))
	}
	return wait
}

// timeVet notes that the round's block has come, and returns how long its check may wait.
func (s *session) timeVet(endorsed bool) time.Duration {
	s.timing.proposed = append(s.timing.proposed, int(s.consensus.Round))
	grown := s.config.Propose(s.consensus.Round) - s.timing.overtime
	if endorsed { // honest builders have its batch, and may be bound to it
		return 2 * grown
	}
	return s.withinRound(2 * max(grown, s.timing.stretch))
}

// timeRound takes back what CometBFT adds to its timeouts for rounds that say nothing of a slow network, and what the budget can't afford.
// Those are the turns of builders that are down or silent, and the rounds before a builder's return.
// After any other round the check is stretched. The wait for the proposal is only if one was late, since a silent proposer takes all of it.
func (s *session) timeRound() {
	cs, t := s.consensus, &s.timing
	turns := chain.Turns(s.Verifier.roster(), uint64(cs.Height))
	from := int(s.growth.at(cs.Height).from)
	steps, late := t.round-from, false
	connected := func(builder int) bool { return builder == s.Backbone.Self() || s.board.peers.Has(idOf(builder)) }
	for round := from; round < min(t.round, len(turns)); round++ {
		builder := turns[round]
		silent := t.near && t.budget.MayBeHostile(round) && s.announced[builder].Load() != cs.Height
		if builder != s.Backbone.Self() && silent || !connected(builder) {
			steps--
		} else if !slices.Contains(t.proposed, round) {
			late = true
		}
	}
	t.stretch, t.overtime, t.lead = 0, 0, chain.Lead(s.Genesis, chain.ProposeTimeout(s.Genesis, steps))
	if t.near && steps > 0 {
		t.stretch, t.lead = t.budget.Stretch(t.round), t.budget.Lead(t.round, steps)
		steps = t.budget.Growth(t.round, steps)
	}
	if late && connected(turns[t.round%len(turns)]) {
		t.overtime = max(0, t.stretch-chain.ProposeTimeout(s.Genesis, steps))
	}
	first, excused := s.consensusConfig(), int32(t.round-steps)
	s.config.TimeoutPropose, s.config.TimeoutPrevote, s.config.TimeoutPrecommit = first.Propose(-excused)+s.patience+t.overtime, first.Prevote(-excused), first.Precommit(-excused)
}
