package comet

import (
	"slices"
	"time"

	cmtlog "github.com/cometbft/cometbft/libs/log"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// Invariant: timeouts grow in case the network is slow, but only within the chain.Budget while a quorum is near.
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
		s.config.TimeoutPrevote -= whole - s.withinRound(whole, 0)
	case "entering precommit wait step":
		s.config.TimeoutPrecommit -= s.config.Precommit(s.consensus.Round) - max(s.precommitWait(), s.waitForLocks())
	}
}

func (s *session) precommitWait() time.Duration {
	t, wait := &s.timing, s.config.Precommit(s.consensus.Round)
	prevoted, agreed := s.consensus.Votes.Prevotes(s.consensus.Round).TwoThirdsMajority()
	switch {
	case t.skipped && !slices.Contains(t.proposed, t.round):
		return 0
	case slices.Contains(t.passed, t.round) && agreed && prevoted.IsZero(): // so nobody has a lock to tell of
		return 0
	case t.stretch > 0 && !slices.Contains(t.proposed, t.round): // there is no block to wait for, and the budget is tight
		wait = s.consensusConfig().TimeoutPrecommit
	}
	return s.withinRound(wait, chain.Voting)
}

// timing is the round that is under way, or with no height, the pause after a block.
type timing struct {
	height  int64
	opened  time.Time // when the height's first round began
	round   int
	began   time.Time // when its block was due, if that is later
	near    bool      // a quorum was, as it began
	skipped bool      // its proposal is not waited for
	check   *check    // of its proposal, or nil

	passed   []int         // the height's rounds whose proposers promptly gave up their turns
	proposed []int         // the height's rounds whose block came in time
	stretch  time.Duration // see [chain.Budget.Stretch]
	grown    time.Duration // the timeout for the proposal, by its steps of growth
	lead     time.Duration // see [chain.Lead]
}

// budgetRound charges the round that has ended, and starts the clock of the next. It does nothing for a round that has begun.
// A proposal that comes during the pause begins the first round, and CometBFT doesn't say so.
func (s *session) budgetRound() {
	cs, t := s.consensus, &s.timing
	if t.height == cs.Height && t.round == int(cs.Round) {
		return
	}
	turns := chain.Turns(s.Verifier.roster(), uint64(cs.Height))
	if t.height == cs.Height {
		s.logFailedRound(turns[t.round%len(turns)])
	}
	if t.height == 0 && s.decided == 0 { // the session's first
		s.budget = chain.NewBudget(s.Genesis, len(turns))
	}
	if t.height == 0 && t.near {
		s.budget.Rest(time.Since(t.began))
	}
	s.budget.Clear(s.cleared.Load())
	if t.height != cs.Height {
		if t.height, t.opened = cs.Height, time.Now(); cs.Round > 0 {
			s.budget.Spend(0, chain.OutlivesHalts) // it was not timed, so it costs the most that it can
		}
	} else if t.round == 0 && slices.Contains(t.passed, 0) {
		s.budget.SpendPass(time.Since(t.began))
	} else if t.near {
		s.budget.Spend(t.round, time.Since(t.began))
	}
	if s.patience = 0; cs.Round == 0 {
		s.patience = min(s.untilNextBlock(), chain.Leeway(s.Genesis))
	}
	t.round, t.began, t.near = int(cs.Round), time.Now().Add(s.patience), s.Relays().Near
	proposer, waiting := turns[t.round%len(turns)], 0
	if s.connected(proposer) {
		waiting = s.Relays().Waiting
	}
	s.budget.Begin(proposer)
	s.budget.Expect(waiting)
	s.budget.Reserve(s.Relays().Rating, len(turns))
	t.grown, t.check = chain.ProposeTimeout(s.Genesis, s.budget.Allowance(t.round, 0)), nil
	t.skipped = t.near && (s.budget.Skips(t.round) || t.round < len(turns) && s.isAway(proposer))
}

func (s *session) connected(builder int) bool {
	return builder == s.Backbone.Self() || s.board.peers.Has(idOf(builder))
}

// endHeight leaves the next height nothing of its rounds but their cost. It returns when the first of them began.
func (s *session) endHeight(decided chain.Head) (opened time.Time) {
	s.budgetRound()
	t, first := s.timing, s.consensusConfig()
	var took, age time.Duration
	if t.near {
		took, age = time.Since(t.began), s.Now().Sub(decided.Date())
	}
	s.decided, s.budget = t.height, s.budget.Next(len(chain.Turns(s.Verifier.roster(), decided.Height+1)), decided, t.round, took, age)
	s.timing, s.config.TimeoutPropose, s.config.TimeoutPrevote, s.config.TimeoutPrecommit = timing{began: time.Now(), near: t.near}, first.TimeoutPropose, first.TimeoutPrevote, first.TimeoutPrecommit
	return t.opened
}

// withinRound cuts a wait that begins now to what the round has left, with some grace beyond its limit.
func (s *session) withinRound(wait, grace time.Duration) time.Duration {
	if !s.timing.near {
		return wait
	}
	s.budget.Clear(s.cleared.Load())
	if limit, limited := s.budget.Limit(s.timing.round); limited {
		return min(wait, max(0, limit+grace-time.Since(s.timing.began)))
	}
	return wait
}

// timeVet notes that the round's block has come, and returns how long its check may wait.
func (s *session) timeVet(endorsed bool) time.Duration {
	s.timing.proposed = append(s.timing.proposed, int(s.consensus.Round))
	grown := s.timing.grown + s.patience
	if endorsed { // honest builders have its batch, and may be bound to it
		return 2 * grown
	}
	return s.withinRound(2*max(grown, s.timing.stretch), 0)
}

// timePass notes that the round's proposal has no batch. If that is known so soon, the round was not too short.
// Only each builder's first turn counts, or rounds would race while none is ready.
func (s *session) timePass() {
	t := &s.timing
	if s.budgetRound(); t.round < s.consensus.Validators.Size() && t.near && time.Since(t.began) < t.grown/2 {
		t.passed = append(t.passed, t.round)
	}
}

// timeRound takes back what CometBFT adds to its timeouts for rounds that say nothing of a slow network, and what the budget can't afford.
// Those are the turns of builders that are down or silent, and the rounds before a builder's return.
// After any other round the check is stretched. The wait for the proposal is only if one was late, since a silent proposer takes all of it.
func (s *session) timeRound() {
	cs, t := s.consensus, &s.timing
	turns := chain.Turns(s.Verifier.roster(), uint64(cs.Height))
	from := int(s.growth.at(cs.Height).from)
	steps, late := t.round-from, false
	for round := from; round < min(t.round, len(turns)); round++ {
		builder := turns[round]
		silent := t.near && s.budget.MayBeHostile(round) && s.announced[builder].Load() != cs.Height
		if builder != s.Backbone.Self() && silent || !s.connected(builder) || slices.Contains(t.passed, round) {
			steps--
		} else if !slices.Contains(t.proposed, round) {
			late = true
		}
	}
	t.stretch, t.lead = 0, chain.Lead(s.Genesis, chain.ProposeTimeout(s.Genesis, steps))
	if t.near && steps > 0 {
		t.stretch, t.lead = s.budget.Stretch(t.round), s.budget.Lead(t.round, steps)
		steps = s.budget.Growth(t.round, steps)
	}
	allowed := steps + s.budget.Allowance(t.round, steps) // a block's size has no bearing on the wait for precommits
	t.grown = chain.ProposeTimeout(s.Genesis, allowed)
	first := s.consensusConfig()
	s.config.TimeoutPropose, s.config.TimeoutPrevote = first.Propose(int32(allowed-t.round))+s.patience, first.Prevote(int32(allowed-t.round))
	s.config.TimeoutPrecommit = first.Precommit(int32(steps - t.round))
	if t.skipped {
		s.config.TimeoutPropose -= t.grown
	} else if late && s.connected(turns[t.round%len(turns)]) {
		s.config.TimeoutPropose += max(0, t.stretch-t.grown)
	}
}
