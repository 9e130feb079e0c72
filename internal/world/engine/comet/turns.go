package comet

import (
	"context"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// Invariant: a builder that is hostile or down costs the chain its own turn, and no other. Nothing here bears on safety:
// it decides only who proposes, and how long that one is waited for.

// dealer makes CometBFT's proposers those of chain.Turns. CometBFT would go round the builders in the order
// of their keys. It saves each state just before it goes on from that very one, and no hash covers the priorities.
type dealer struct {
	sm.Store
	verifier *Verifier
}

func (d dealer) Save(state sm.State) error {
	d.deal(state)
	return d.Store.Save(state)
}

func (d dealer) Bootstrap(state sm.State) error {
	d.deal(state)
	return d.Store.Bootstrap(state)
}

// deal gives the first turn away, and ranks the rest: each new round goes to the highest priority, which then becomes the lowest.
func (d dealer) deal(state sm.State) {
	r, after := d.verifier.roster(), uint64(state.LastBlockHeight)
	members, turns := electorate(r, after), chain.Turns(r, after+1)
	for round, builder := range turns {
		_, v := state.Validators.GetByAddressMut(tmhash.SumTruncated(members[builder].ValidatorKey))
		if v.ProposerPriority = int64((len(turns) - round) % len(turns)); round == 0 {
			state.Validators.Proposer = v
		}
	}
}

func (s *session) beginRound() {
	s.budgetRound()
	s.timeRound()
	if s.signing && s.proposerOf(step{Height: s.consensus.Height, Round: s.consensus.Round}) == s.Backbone.Self() {
		s.takeUpEndorsement()
	}
}

// isAway is for the consensus goroutine. It reports whether a builder can't be about to propose: no vote of its own for the last block
// has come by any way, and it has no stream or has not reached that block's height. No proposer can hold a present one back so far: see unlessOutrun.
// A session that has yet to see a block decided is still dialling, and knows of nobody.
func (s *session) isAway(builder int) bool {
	cs := s.consensus
	if s.decided == 0 || builder == s.Backbone.Self() {
		return false
	}
	if p := s.board.peer(builder); p != nil && p.state().GetHeight() >= s.decided {
		return false
	}
	voter, _ := cs.LastValidators.GetByAddress(s.address(builder))
	return voter >= 0 && cs.LastCommit.GetByIndex(voter) == nil
}

// passesTurn is for the consensus goroutine of a proposer. A block that just misses its round costs the chain a whole timeout, and a pass only two votes.
// But no builder passes after a lost round, or while it holds something that two blocks have passed over. So to load it gains a censor nothing.
func (s *session) passesTurn() bool {
	cs := s.consensus
	return cs.Round == 0 && cs.LastCommit.GetRound() == 0 && int64(s.cleared.Load()) >= cs.Height-2 && s.timing.near && s.Relays().Short
}

// awaitDue holds a proposer until its block is due, or it has an item that can't wait. The others need not agree: they take a block whenever it comes.
func (s *session) awaitDue() {
	ctx, cancel := context.WithTimeout(s.ctx, s.patience)
	defer cancel()
	due, _ := ctx.Deadline()
	for ctx.Err() == nil && (s.Pressed == nil || !s.Pressed(ctx, time.Until(due))) {
		wait.For(ctx, s.Genesis.Tick().Of(chain.PressedPoll))
	}
}

// announce sends a proposal at once, unsigned. Voters judge a block's time by when they first hear its hash, and
// the signed one waits for the disk, which can take longer than they allow.
func (s *session) announce(unsigned cmtproto.Proposal) {
	s.arrivals.note(s.Backbone.Self(), unsigned.BlockID.Hash, s.Now())
	s.board.TryBroadcast(p2p.Envelope{ChannelID: consensus.DataChannel, Message: &cmtcons.Proposal{Proposal: unsigned}})
}
