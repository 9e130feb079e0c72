package comet

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// A hostile builder uses its turn to lock the honest one whose turn is last, and then keeps quiet. Any other block is
// then a vote short. The next round has begun by then, but the one after that must have the block that is locked.
func TestALockThatOneBuilderWasShownFailsNoFurtherTurns(t *testing.T) {
	c := newCouncil(t, 4)
	var slow atomic.Pointer[seat]
	var takenUp atomic.Uint64 // a height. One that is locked would not vet the block again.
	for _, s := range c.seats {
		s.tune = func(e *Engine) { e.unwarned = true }
		s.wrap = func(app chain.App) chain.App {
			return hooked{App: app, vetted: func(p chain.Proposal, err error) {
				if err == nil && p.Endorsed && p.Head.Builder == 3 && p.Proposer == s.index {
					takenUp.Store(p.Head.Height)
				}
				for p.Proposer == 3 && slow.Load() == s && t.Context().Err() == nil {
					time.Sleep(10 * time.Millisecond)
				}
				for refused, i := s.engine.latest.Load().refused, 0; i < len(refused); i++ { // or it would take no lock
					refused[i].Store(nil)
				}
			}}
		}
	}
	c.start()
	c.advance(1, c.seats...)
	honest, h := c.seats[:3], c.seats[3].turn()
	var height uint64
	c.await("a turn in which the trick works", func() bool {
		turn := h.awaitTurn(honest)
		height = uint64(turn.Height)
		return h.lockTheLast(turn, honest, &slow, nil)
	})
	c.await("the height to be decided", func() bool { return honest[0].height() >= height })
	if takenUp.Load() != height {
		t.Error("nobody but the builder that was locked on the block proposed it again")
	}
}

func TestALockThatComesLateFailsNoHonestTurn(t *testing.T) {
	if rounds := roundsAfterALateLock(t, false); rounds > 1 {
		t.Errorf("the height is decided %d rounds after the hostile turn", rounds)
	}
}

// The others' precommits have told it enough.
func TestALockThatComesBeforeWordOfTheNextRoundFailsNoHonestTurn(t *testing.T) {
	if rounds := roundsAfterALateLock(t, true); rounds > 1 {
		t.Errorf("the height is decided %d rounds after the hostile turn", rounds)
	}
}

// roundsAfterALateLock has a builder see a quorum's prevotes only when the next turn's block has been proposed, and it has heard of that round.
// All three honest builders are needed there. So it tries again if one with no lock has waited out a late proposal, and prevotes for no block.
func roundsAfterALateLock(t *testing.T, unwarned bool) (rounds int) {
	c := newCouncil(t, 4)
	var slow atomic.Pointer[seat]
	var held atomic.Bool
	var vetted, missed sync.Map // the heights and rounds of the proposals that the builders vet, and of those prevotes
	for _, s := range c.seats {
		s.tune = func(e *Engine) { e.unwarned = unwarned }
		s.wrap = func(app chain.App) chain.App {
			return hooked{App: app, vetted: func(p chain.Proposal, _ error) {
				for p.Proposer == 3 && slow.Load() == s && t.Context().Err() == nil {
					held.Store(true)
					time.Sleep(10 * time.Millisecond)
				}
				vetted.Store([2]int{int(p.Head.Height), int(p.Round)}, true)
			}}
		}
	}
	var voted sync.Map // when each builder last did
	c.watch(func(builder int, p signState) {
		i, cast := p.find(p.Last)
		if !cast {
			return
		}
		last, again := voted.Swap(builder, time.Now())
		timedOut := again && time.Since(last.(time.Time)) >= chain.ProposeTimeout(c.Genesis, 0)
		if timedOut && p.Last.Kind == cmtproto.PrevoteType && len(p.Votes[i].BlockID.Hash) == 0 && p.Lock.Height != p.Last.Height {
			missed.Store([2]int{int(p.Last.Height), int(p.Last.Round)}, true)
		}
	})
	c.start()
	c.advance(1, c.seats...)
	honest, h := c.seats[:3], c.seats[3].turn()
	var turn *cstypes.RoundState
	c.await("a turn in which the trick works", func() bool {
		turn = h.awaitTurn(honest)
		held.Store(false)
		if !h.lockTheLast(turn, honest, &slow, func(rest []*seat) bool {
			h.await("the next turn's prevotes", func() bool {
				return !slices.ContainsFunc(rest, func(s *seat) bool {
					r := s.round()
					return r.Height == turn.Height && r.Step < cstypes.RoundStepPrevote
				})
			})
			unheard := func(s *seat) bool { return !slow.Load().heardLeave(s, turn) }
			for limit := time.Now().Add(5 * time.Second); held.Load() && slices.ContainsFunc(rest, unheard) && time.Now().Before(limit); {
				time.Sleep(10 * time.Millisecond)
			}
			return held.Load() && !slices.ContainsFunc(rest, unheard)
		}) {
			return false
		}
		c.await("the height to be decided", func() bool { return honest[0].height() >= uint64(turn.Height) })
		_, spoilt := missed.Load([2]int{int(turn.Height), int(turn.Round) + 1})
		return !spoilt
	})
	for key := range vetted.Range {
		if at := key.([2]int); at[0] == int(turn.Height) {
			rounds = max(rounds, at[1]-int(turn.Round))
		}
	}
	return rounds
}

// heardLeave reports whether a builder has another's word that it is in a later round of a height.
func (s *seat) heardLeave(other *seat, turn *cstypes.RoundState) bool {
	p := s.engine.latest.Load().board.peers.Get(idOf(other.index))
	if p == nil {
		return false
	}
	at := p.Get(types.PeerStateKey).(*consensus.PeerState).GetRoundState()
	return at.Height == turn.Height && at.Round > turn.Round
}

// lockTheLast shows a quorum's prevotes to one builder, which is slow to vet until the others have left the round.
// It reports false if gossip or a timeout spoilt that. If until is set, the builder is slow until that returns too.
func (h *traitor) lockTheLast(turn *cstypes.RoundState, honest []*seat, slow *atomic.Pointer[seat], until func(rest []*seat) bool) bool {
	turns := chain.Turns(honest[0].roster.Current(), uint64(turn.Height))
	last := h.seats[turns[(int(turn.Round)+len(turns)-1)%len(turns)]]
	rest := slices.DeleteFunc(slices.Clone(honest), func(s *seat) bool { return s == last })
	inRound := func(s *seat) bool { r := s.round(); return r.Height == turn.Height && r.Round == turn.Round }

	parts, id := partsOf(h.validBlock(honest[0], turn), 0)
	shown, denied := h.ballot(turn, cmtproto.PrevoteType, id), h.ballot(turn, cmtproto.PrevoteType, types.BlockID{})
	slow.Store(last)
	h.cast(denied, rest...)
	h.cast(shown, last)
	h.propose(turn, parts, id, honest...)
	h.vote(turn, cmtproto.PrecommitType, types.BlockID{}, rest...)
	for limit := time.Now().Add(10 * time.Second); slices.ContainsFunc(rest, inRound) && time.Now().Before(limit); {
		time.Sleep(10 * time.Millisecond)
	}
	unaware := !slices.ContainsFunc(rest, func(s *seat) bool { return inRound(s) || s.round().ValidBlock != nil })
	unaware = unaware && (until == nil || until(rest))
	slow.Store(nil)
	h.await("the round to end", func() bool { return !inRound(last) })
	r := last.round()
	shownIn := r.LockedRound
	if until != nil { // it may have abstained
		shownIn = r.ValidRound
	}
	return unaware && r.Height == turn.Height && shownIn == turn.Round
}

func TestAnEndorsementNeedsAQuorumForThatVeryBlock(t *testing.T) {
	c, honest, h := oneTraitorOfFour(t)
	turn := h.awaitTurn(honest)
	block := h.validBlock(honest[0], turn)
	parts, id := partsOf(block, 0)
	padded, _ := partsOf(block, 1)
	votes := func(kind cmtproto.SignedMsgType, id types.BlockID, builders ...int) (signed []*types.Vote) {
		for _, builder := range builders {
			s := c.seats[builder]
			voter := &traitor{seat: s, secret: s.engine.key, address: s.engine.self}
			vote := voter.ballot(turn, kind, id)
			voter.cast(vote)
			signed = append(signed, fixture.Must(types.VoteFromProto(vote)))
		}
		return signed
	}
	open := func(e endorsement, height int64) error {
		_, err := honest[0].engine.openEndorsement(fixture.Must(e.encode()), height)
		return err
	}
	const prevote = cmtproto.PrevoteType
	good := endorsement{prevotes: votes(prevote, id, 0, 1, 3), parts: parts}
	if err := open(good, turn.Height); err != nil {
		t.Fatal(err)
	}
	if open(good, turn.Height+1) == nil {
		t.Error("it is good at another height")
	}
	forged := votes(prevote, id, 0, 1, 3)
	forged[0].Signature = forged[2].Signature
	for what, e := range map[string]endorsement{
		"no votes":       {parts: parts},
		"too few":        {prevotes: votes(prevote, id, 0, 3)},
		"one twice":      {prevotes: votes(prevote, id, 0, 3, 3)},
		"a forged one":   {prevotes: forged},
		"precommits":     {prevotes: votes(cmtproto.PrecommitType, id, 0, 1, 3)},
		"for no block":   {prevotes: votes(prevote, types.BlockID{}, 0, 1, 3)},
		"for two things": {prevotes: append(votes(prevote, id, 3), votes(prevote, types.BlockID{}, 0, 1, 2)...)},
		"other bytes":    {prevotes: good.prevotes, parts: padded},
	} {
		if open(e, turn.Height) == nil {
			t.Errorf("%s: it was taken", what)
		}
	}
}
