package comet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/wait"
)

const (
	// syncPause is the longest that a message stays off the disk when no signature waits for it.
	syncPause    = time.Second
	logComplaint = "cannot write the consensus log"
)

var errLogGoesOn = errors.New("its log has more of the next height, which only a new session can replay")

// recorder is a session's consensus.WAL. CometBFT's own would write each message before anything has checked
// it, sync no name, never get over a failed write, and panic on a full disk where nothing recovers.
//
// Consensus shows it each message just before handling that, on its own goroutine, so the recorder reads the
// round state directly. It keeps a message only once that has proved to change something.
type recorder struct {
	*session
	refused   *types.PartSet // see screen
	replaying *entry         // nil once the replay is over
	locked    *types.PartSet // the latest lock's block. CometBFT lets go of it sooner than the signer does.
	lookedIn  int32          // see dropOldBlocks

	mu      sync.Mutex
	handled *candidate // the latest message, until it is kept
}

type candidate struct {
	logged  consensus.WALMessage
	message consensus.Message // nil for a timeout
	entry
}

func (r *recorder) Start() error { return nil }
func (r *recorder) Wait()        {}

func (r *recorder) Stop() error {
	r.settle(&r.consensus.RoundState)
	return r.attempt(logComplaint, r.log.sync)
}

func (r *recorder) Write(logged consensus.WALMessage) error {
	state := &r.consensus.RoundState
	if _, step := logged.(types.EventDataRoundState); step {
		r.locked = cmp.Or(state.LockedBlockParts, r.locked)
		r.settle(nil)
		return nil
	}
	r.settle(state)
	r.keepUp()
	r.noteReturn()
	r.dropOldBlocks()
	next := &candidate{logged: logged, message: messageOf(logged)}
	if !r.screen(next.message, &next.entry) || holds(state, next.message) {
		next = nil
	} else {
		r.spread(logged, next.message)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.handled = next
	return nil
}

// WriteSync is for the end of a height, and for the builder's own signatures. Neither waits
// for the log: the App has the notice by then, and the signer its record.
func (r *recorder) WriteSync(logged consensus.WALMessage) error {
	end, ended := logged.(consensus.EndHeightMessage)
	if !ended {
		return r.Write(logged)
	}
	r.settle(nil)
	_ = r.attempt(logComplaint, r.log.sync)
	if r.openLog(end.Height + 1); r.replaying == nil && len(r.log.list()) > 0 {
		r.cancel(errLogGoesOn)
	}
	return nil
}

// FlushAndSync comes before each signature. The signer syncs the log, beside its own record.
func (r *recorder) FlushAndSync() error {
	r.settle(nil)
	return nil
}

// beside syncs the log during another write, so that a slow disk is waited for once. It reports whether the log is synced.
func (r *recorder) beside(write func()) bool {
	synced := make(chan error, 1)
	go func() { synced <- r.attempt(logComplaint, r.log.sync) }()
	write()
	return <-synced == nil
}

// hasten begins to sync a block that consensus is acting on, which the vote on it would otherwise wait for.
func (r *recorder) hasten() {
	r.settle(nil)
	r.spawn(func() { _ = r.attempt(logComplaint, r.log.sync) })
}

// keepSyncing saves the other builders' votes, to which this one may have to testify.
// Its pauses vary, or else it would keep step with the blocks, and always come between two of them.
func (r *recorder) keepSyncing() {
	for wait.For(r.ctx, syncPause-rand.N(syncPause/2)) {
		r.settle(r.consensus.GetRoundState())
		_ = r.attempt(logComplaint, r.log.sync) // the next signature insists
	}
}

// settle keeps the latest message if a state holds it. With nil, consensus is acting on it just now.
func (r *recorder) settle(state *cstypes.RoundState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.handled
	if c == nil || state != nil && !holds(state, c.message) {
		return
	}
	r.handled = nil
	r.keep(c)
}

func (r *recorder) keep(c *candidate) {
	if logged, err := consensus.WALToProto(c.logged); err == nil {
		if c.encoded, err = logged.Marshal(); err == nil { // it can encode whatever it has decoded
			r.log.add(new(c.entry))
		}
	}
}

// holds reports whether consensus has taken a message.
func holds(state *cstypes.RoundState, message consensus.Message) bool {
	switch m := message.(type) {
	case *consensus.ProposalMessage:
		return state.Proposal == m.Proposal
	case *consensus.BlockPartMessage:
		parts := state.ProposalBlockParts
		return m.Part.Index < parts.Total() && parts.GetPart(int(m.Part.Index)) == m.Part
	case *consensus.VoteMessage:
		voters := votesFor(state, m.Vote).BitArrayByBlockID(m.Vote.BlockID)
		return voters.GetIndex(int(m.Vote.ValidatorIndex))
	}
	return false
}

// votesFor returns the set in which a vote belongs, or nil.
func votesFor(state *cstypes.RoundState, vote *types.Vote) *types.VoteSet {
	switch precommit := vote.Type == cmtproto.PrecommitType; {
	case vote.Height == state.Height && precommit:
		return state.Votes.Precommits(vote.Round)
	case vote.Height == state.Height:
		return state.Votes.Prevotes(vote.Round)
	case vote.Height == state.Height-1 && precommit && vote.Round == state.LastCommit.GetRound():
		return state.LastCommit
	}
	return nil
}

// dropOldBlocks looks once in each round.
func (r *recorder) dropOldBlocks() {
	state := &r.consensus.RoundState
	if state.Round == r.lookedIn {
		return
	}
	r.lookedIn = state.Round
	r.log.drop(func(e *entry) bool {
		held := e.parts == r.locked || e.parts == state.ValidBlockParts || e.parts == state.ProposalBlockParts
		return e.parts != nil && !held && e.round <= state.Round-keptRounds
	})
}

// SearchForEndHeight gives consensus what to replay as it starts.
func (r *recorder) SearchForEndHeight(height int64, _ *consensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	if height >= r.consensus.Height {
		return nil, false, nil
	}
	return &replay{recorder: r}, true, nil
}

// replay hands consensus one entry at a time, which it has handled when it asks for more.
// If those decide a height that the App has lost, it goes on with the next height's.
type replay struct {
	*recorder
	height int64
	left   []*entry
	given  int
	buffer bytes.Buffer
}

func (r *replay) Read(p []byte) (int, error) {
	for r.buffer.Len() == 0 {
		if r.height != r.consensus.Height {
			r.height, r.left = r.consensus.Height, r.log.list()
		}
		if len(r.left) == 0 || r.ctx.Err() != nil {
			r.replaying = nil
			return 0, io.EOF
		}
		r.replaying, r.left = r.left[0], r.left[1:]
		if err := r.give(r.replaying); err != nil {
			r.Log.Debug("skipping an entry of the consensus log", "err", err)
		}
	}
	return r.buffer.Read(p)
}

func (r *replay) Close() error { return nil }

func (r *replay) give(e *entry) error {
	var encoded cmtcons.WALMessage
	if err := encoded.Unmarshal(e.encoded); err != nil {
		return err
	}
	if leap := encoded.GetEventDataRoundState(); leap != nil { // see keepUp
		enterRound(r.consensus, leap.Height, leap.Round)
		return nil
	}
	// What consensus took once it must take again, so no peer's allowance of rounds or claims applies.
	r.given++
	sender := p2p.ID(fmt.Sprint("entry ", r.given))
	if info := encoded.GetMsgInfo(); info != nil {
		info.PeerID = string(sender)
	}
	if round := encoded.GetTimeoutInfo().GetRound(); round > r.consensus.Round { // it would make consensus vote in the round that it is in
		return fmt.Errorf("a timeout of round %d, in round %d", round, r.consensus.Round)
	}
	logged, err := consensus.WALFromProto(&encoded)
	if err != nil {
		return err
	}
	message := messageOf(logged)
	if m, vote := message.(*consensus.VoteMessage); vote {
		if votes := votesFor(&r.consensus.RoundState, m.Vote); votes != nil {
			_ = votes.SetPeerMaj23(types.P2PID(sender), m.Vote.BlockID) // without which a builder's second vote is refused
		}
	}
	if !r.screen(message, e) {
		return errors.New("it completes a block that is refused")
	}
	return consensus.NewWALEncoder(&r.buffer).Encode(&consensus.TimedWALMessage{Msg: logged})
}
