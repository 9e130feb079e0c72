package comet

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// Each builder tells all others what it holds. CometBFT's gossip runs only towards a builder that asks, or at a standstill.
//
// Invariant: a builder that goes on lacking what an honest peer holds soon asks that peer, whatever other peers claim.
// The one that lacks does the asking, so a builder that is merely busy is sent nothing twice.

const (
	// lookPause is the time between two looks at what the builder holds. Pauses are counted in looks, and there are none while consensus is busy.
	lookPause = 40 * time.Millisecond
	// leastPatience is what a pause has beyond the round trip, and partPatience what it has for each of the block's parts.
	leastPatience, partPatience = 100 * time.Millisecond, 2500 * time.Microsecond
	// widening times as many peers are asked after each pause that leaves the builder wanting.
	widening = 4
)

// pause is how long something that a peer holds may still be on its way by itself.
func (s *session) pause(trip time.Duration, parts uint32) time.Duration {
	most := chain.ProposeTimeout(s.Genesis, 0) / 2
	return min(most, min(most, trip)+leastPatience+time.Duration(parts)*partPatience)
}

// show has every stream tell of a holding, if it is news. One that was taken just before another may come just after it.
func (s *switchboard) show(mine *holding) {
	for {
		old := s.holds.Load()
		if old != nil && !old.lacks(mine) && old.header.Equals(mine.header) {
			return
		}
		if s.holds.CompareAndSwap(old, mine) {
			break
		}
	}
	for _, p := range s.all() {
		p.outbox.ring()
	}
}

// lacks reports whether another builder's holding has something of use that this one has not.
func (h *holding) lacks(other *holding) bool {
	if other.inRound() != h.inRound() {
		return other.inRound().after(h.inRound())
	}
	return other.stage > h.stage || h.lacksBlock(other) || exceeds(other.prevotes, h.prevotes) || exceeds(other.precommits, h.precommits)
}

func (h *holding) lacksBlock(other *holding) bool {
	return other.inRound() == h.inRound() && (other.proposed != nil && h.proposed == nil || other.header.Equals(h.header) && exceeds(other.parts, h.parts))
}

func exceeds(a, b *big.Int) bool { return new(big.Int).AndNot(a, b).Sign() != 0 }

// A want is a peer's holding that the builder has lacked some of for so long.
type want struct {
	*holding
	age time.Duration
}

// wants belongs to keepAsking.
type wants struct {
	of      map[*peer]want
	breadth int           // how many peers were last asked, or 0 if the builder has wanted nothing since
	rested  time.Duration // since then
}

// overdue takes one look, and returns the peers that have had for a pause what the builder lacks. It returns none within a pause of asking.
func (w *wants) overdue(mine *holding, peers []*peer, pause time.Duration) (due []*peer) {
	next := map[*peer]want{}
	for _, p := range peers {
		if old := w.of[p]; old.holding != nil && mine.lacks(old.holding) {
			if next[p] = (want{old.holding, old.age + lookPause}); next[p].age >= pause {
				due = append(due, p)
			}
		} else if theirs := p.holds.Load(); theirs != nil && mine.lacks(theirs) {
			next[p] = want{holding: theirs}
		}
	}
	if w.of, w.rested = next, w.rested+lookPause; len(due) == 0 {
		w.breadth, w.rested = 0, pause
	}
	if w.rested < pause {
		return nil
	}
	return due
}

// keepAsking tells the peers what the builder holds, and asks them for what it lacks.
func (s *session) keepAsking() {
	var (
		w     wants
		d     = detours{}
		at    place
		stood time.Duration
	)
	for wait.For(s.ctx, lookPause) {
		rs := s.consensus.GetRoundState()
		mine, peers := holdingOf(rs), s.board.all()
		s.board.show(mine)
		mine.askOf(d.via(s, rs, mine, peers))
		if due := w.overdue(mine, peers, s.pause(s.board.quorumTrip(), mine.header.Total)); len(due) > 0 {
			s.askSome(&w, mine, due)
		}
		if stood += lookPause; mine.place != at || at.stage == beforePrevote {
			at, stood = mine.place, 0
		}
		if stood > 2*chain.ProposeTimeout(s.Genesis, 0) { // holdings don't show everything, such as which of two votes a builder has
			for _, p := range peers {
				p.asked.ring()
			}
		}
	}
}

// askSome begins with the proposer if its block is wanted, since an honest one has all of it.
func (s *session) askSome(w *wants, mine *holding, due []*peer) {
	rand.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
	// It need not be overdue itself. A nearer peer's claim comes first, and if that peer sends nothing, a second pause outlasts the round.
	proposer := s.board.peer(s.proposerOf(mine.inRound()))
	if proposer != nil && slices.ContainsFunc(due, func(p *peer) bool { return mine.lacksBlock(w.of[p].holding) }) {
		if theirs := proposer.holds.Load(); theirs != nil && mine.lacksBlock(theirs) {
			due = slices.Insert(slices.DeleteFunc(due, func(p *peer) bool { return p == proposer }), 0, proposer)
		}
	}
	w.breadth, w.rested = min(max(1, widening*w.breadth), len(s.Genesis.Builders)), 0
	mine.askOf(due[:min(w.breadth, len(due))])
}

func (h *holding) askOf(peers []*peer) {
	for _, p := range peers {
		p.mux.TrySend(consensus.StateChannel, h.note(askNote)) // it asks again if need be
	}
}

// answer is a stream's loop for what is asked for. It runs CometBFT's gossip until that has no more to send.
func (s *switchboard) answer(p *peer) {
	for p.asked.await(p.ctx) {
		if theirs := p.holds.Load(); theirs != nil {
			theirs.tell(p.state(), s.voters(theirs.height))
		}
		var loops sync.WaitGroup
		for _, routine := range []func(*consensus.Reactor, p2p.Peer, *consensus.PeerState){gossipData, gossipVotes} {
			loops.Go(func() { p.guard(func() { routine(s.reactor, &whileSending{peer: p}, p.state()) }) })
		}
		loops.Wait()
	}
}

// tell adds a peer's holding to what CometBFT knows of that peer. It takes nothing away, since what was sent may be on its way.
func (h *holding) tell(state *consensus.PeerState, validators int) {
	state.EnsureVoteBitArrays(h.height, validators)
	for kind, voters := range map[cmtproto.SignedMsgType]*big.Int{cmtproto.PrevoteType: h.prevotes, cmtproto.PrecommitType: h.precommits} {
		for i := range min(validators, voters.BitLen()) {
			if voters.Bit(i) == 1 {
				state.ApplyHasVoteMessage(&consensus.HasVoteMessage{Height: h.height, Round: h.round, Type: kind, Index: int32(i)})
			}
		}
	}
	if h.proposed != nil {
		state.SetHasProposal(&types.Proposal{Height: h.height, Round: h.round, POLRound: h.polRound, BlockID: types.BlockID{PartSetHeader: h.header}})
	}
	if state.GetRoundState().ProposalBlockPartSetHeader.Equals(h.header) {
		for i := range h.parts.BitLen() {
			if h.parts.Bit(i) == 1 {
				state.SetHasProposalBlockPart(h.height, h.round, i)
			}
		}
	}
}

// whileSending is a peer as one of the gossip loops sees it. The loop asks IsRunning before each turn, and so ends after two in which nothing was sent.
type whileSending struct {
	*peer
	seen int64
	idle int
}

func (w *whileSending) IsRunning() bool {
	if sent := w.gossiped.Load(); sent != w.seen {
		w.seen, w.idle = sent, 0
	}
	w.idle++
	return w.idle <= 2 && w.peer.IsRunning()
}
