package comet

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// CometBFT sends each part and each vote to every peer that isn't known to have it, though all builders have streams with each other.
//
// Invariant: unless a builder asks, it is sent a vote only by the voter, and a part only by the proposer or by
// the one builder to which the proposer has dealt that part. Whatever this fails to bring is asked for: see wants.go.

// directParts is the most that a proposer sends to all builders together, rather than have them wait for a second hop. It is 4 MB.
const directParts = 64

// lateParts is the most that it sends when it is too late for voters to ask for a stripe. That is 200 ms of a line of 1 Gbit/s,
// and any more would come no sooner than what they ask for, and hold up the stripes and the exports besides.
const lateParts = 384

// A parcel sends something if the peer's state allows, and reports whether it is done with.
// CometBFT drops what comes before its round, so a parcel waits until the peer has said that it is there.
type parcel func(*peer, *cstypes.PeerRoundState) (done bool)

// An outbox has the parcels of the latest round for one peer.
type outbox struct {
	bell

	mu      sync.Mutex
	round   step
	parcels []parcel
}

func (o *outbox) post(round step, p parcel) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if round != o.round {
		o.round, o.parcels = round, nil
	}
	o.parcels = append(o.parcels, p)
	o.ring()
}

// empty keeps the parcels that must wait, in their order.
func (o *outbox) empty(to *peer) {
	o.mu.Lock()
	round, parcels := o.round, o.parcels
	o.parcels = nil
	o.mu.Unlock()

	at := to.state().GetRoundState() // once, so that no part passes its proposal
	parcels = slices.DeleteFunc(parcels, func(p parcel) bool { return p(to, at) })

	o.mu.Lock()
	defer o.mu.Unlock()
	if round == o.round {
		o.parcels = append(parcels, o.parcels...)
	}
}

// deliver is a stream's loop for all that is sent unasked.
func (s *switchboard) deliver(p *peer) {
	pings := time.NewTicker(pingPause)
	defer pings.Stop()
	p.sendBytes(consensus.StateChannel, p.echoes.ping())
	for told := (*holding)(nil); ; {
		p.outbox.empty(p)
		if mine := s.holds.Load(); mine != told {
			told = mine
			p.sendBytes(consensus.StateChannel, mine.note(holdingNote))
		}
		select {
		case <-p.outbox.bell:
		case <-pings.C:
			p.sendBytes(consensus.StateChannel, p.echoes.ping())
		case <-p.ctx.Done():
			return
		}
	}
}

// spread is for the consensus goroutine, just before it handles a message that is new to it.
func (s *session) spread(logged consensus.WALMessage, message consensus.Message) {
	switch m := message.(type) {
	case *consensus.VoteMessage:
		if bytes.Equal(m.Vote.ValidatorAddress, s.self) && isOwn(logged) {
			s.sendVote(m.Vote)
		}
	case *consensus.BlockPartMessage:
		s.spreadPart(m, isOwn(logged))
	}
}

// isOwn reports whether a message came from no peer.
func isOwn(logged consensus.WALMessage) bool {
	encoded, err := consensus.WALToProto(logged)
	return err == nil && encoded.GetMsgInfo().PeerID == ""
}

func (s *session) sendVote(vote *types.Vote) {
	envelope := p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote.ToProto()}}
	round := step{Height: vote.Height, Round: vote.Round}
	for _, p := range s.board.all() {
		p.outbox.post(round, func(p *peer, at *cstypes.PeerRoundState) bool {
			if round.after(roundOf(at)) {
				return false
			}
			if at.Height == vote.Height || at.Height == vote.Height+1 && at.Step == cstypes.RoundStepNewHeight && vote.Type == cmtproto.PrecommitType {
				p.Send(envelope)
			}
			return true
		})
	}
}

func roundOf(at *cstypes.PeerRoundState) step { return step{Height: at.Height, Round: at.Round} }

// spreadPart passes on only what consensus is about to take, so a hostile proposer can't have honest builders send each other junk.
func (s *session) spreadPart(m *consensus.BlockPartMessage, own bool) {
	rs := s.consensus.RoundState
	parts, round := rs.ProposalBlockParts, step{Height: rs.Height, Round: rs.Round}
	if m.Height != rs.Height || rs.Proposal == nil || !parts.HasHeader(rs.Proposal.BlockID.PartSetHeader) || !adds(parts, m.Part) {
		return
	}
	var to []*peer
	if own {
		to = s.deal(&rs).takers(m.Part.Index)
	} else if proposer := s.board.peer(s.proposerOf(round)); proposer != nil {
		if dealt := proposer.dealt.Load(); dealt != nil && dealt.step == round && dealt.has(m.Part.Index) {
			to = slices.DeleteFunc(s.board.all(), func(p *peer) bool { return p == proposer })
		}
	}
	for _, p := range to {
		p.outbox.post(round, s.parcelOf(&rs, m.Part))
	}
	if parts.Count()+1 == parts.Total() { // consensus now checks the block, and shows nothing until it is done
		whole := holdingOf(&rs)
		whole.parts.SetBit(whole.parts, int(m.Part.Index), 1)
		s.board.show(whole)
	}
}

func (s *session) proposerOf(round step) int {
	turns := chain.Turns(s.Verifier.roster(), uint64(round.Height))
	return turns[int(round.Round)%len(turns)]
}

// parcelOf sends a round's proposal and then a part, if any, unless the peer is known to have them.
func (s *session) parcelOf(rs *cstypes.RoundState, part *types.Part) parcel {
	round := step{Height: rs.Height, Round: rs.Round}
	return func(p *peer, at *cstypes.PeerRoundState) bool {
		if roundOf(at) != round {
			return roundOf(at).after(round)
		}
		state := p.state()
		if !state.GetRoundState().Proposal {
			state.SendProposalSetHasProposal(s.board.reactor.Logger, rs, at)
		}
		now := state.GetRoundState()
		if part != nil && roundOf(now) == round && now.ProposalBlockPartSetHeader.Equals(rs.Proposal.BlockID.PartSetHeader) && !now.ProposalBlockParts.GetIndex(int(part.Index)) {
			state.SendPartSetHasPart(part, now)
		}
		return true
	}
}

// A dealing is to whom a proposer sends the parts of one proposal.
type dealing struct {
	proposal *types.Proposal
	bearers  []*peer // of the stripes, in order
	direct   []*peer // these get every part
}

func (d *dealing) takers(part uint32) []*peer {
	if len(d.bearers) == 0 || d.direct != nil {
		return d.direct
	}
	return []*peer{d.bearers[int(part)%len(d.bearers)]}
}

// deal is for the consensus goroutine of a proposer. The first call for a proposal sends that to all, and names the stripes.
func (s *session) deal(rs *cstypes.RoundState) *dealing {
	d := &s.dealing
	if d.proposal == rs.Proposal {
		return d
	}
	*d = dealing{proposal: rs.Proposal}
	peers, parts, round := s.board.all(), int(rs.ProposalBlockParts.Total()), step{Height: rs.Height, Round: rs.Round}
	small := parts*len(peers) <= directParts
	if !small {
		d.bearers = bearersAmong(peers, rs.Height, parts)
	}
	if len(d.bearers) == 0 || parts*len(peers) <= lateParts && !s.leavesTimeToAsk(rs) {
		d.direct = peers
	}
	for first, p := range d.bearers {
		note := stripe{round, first, len(d.bearers)}.note()
		p.outbox.post(round, func(p *peer, _ *cstypes.PeerRoundState) bool {
			p.sendBytes(consensus.DataChannel, note) // the parts' channel, so that it comes before them
			return true
		})
	}
	for _, p := range peers {
		p.outbox.post(round, s.parcelOf(rs, nil))
	}
	return d
}

// leavesTimeToAsk reports whether voters could miss a stripe, ask for it and have it, before they give up on the round.
func (s *session) leavesTimeToAsk(rs *cstypes.RoundState) bool {
	left := s.config.Propose(rs.Round) - s.patience - max(0, time.Since(s.timing.began))
	trip := s.board.quorumTrip()
	return trip != unmeasured && left > s.pause(trip, rs.ProposalBlockParts.Total())+2*lookPause+2*trip
}

// bearersAmong picks a builder for each part, or as many as there are, from the nearer half of those that have reached the height.
// So the first hop is short, and no builder bears over twice its share. The heights take turns within that half.
func bearersAmong(peers []*peer, height int64, parts int) []*peer {
	ready := slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return p.state().GetHeight() != height })
	if 2*len(ready) < len(peers) { // too few to share the work, and the others are about to come
		ready = peers
	}
	near := nearestFirst(ready)[:(len(peers)+1)/2]
	turn := int(height) * parts % len(near)
	return slices.Concat(near[turn:], near[:turn])[:min(parts, len(near))]
}
