package comet

import (
	"slices"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/crypto/tmhash"
)

// What a builder sends directly never reaches one that it is cut off from, who would then wait a pause at each step of each round.
//
// Invariant: while a builder hears of one that it can't hear, it is always asking an honest peer.

// redialTime is left for a new stream. A builder ends all of its streams whenever it begins a session.
const redialTime = 2 * redialPause

// A gap is the lack of a working stream with one builder.
type gap struct {
	age   time.Duration
	until int64 // the height after the last in which others heard that builder, or 0
}

// detours has the gaps by builder. It belongs to keepAsking.
type detours map[int]gap

// via takes one look, and returns the peers to ask without a pause: the nearest, and too many for all to be hostile.
func (d detours) via(s *session, rs *cstypes.RoundState, mine *holding, peers []*peer) []*peer {
	var unheard []int
	for _, builder := range s.others() {
		if p := s.board.peer(builder); p == nil || p.echoes.silent() {
			unheard = append(unheard, builder)
		} else {
			delete(d, builder)
		}
	}
	if len(unheard) == 0 || len(peers) == 0 {
		return nil
	}
	needed, proposer := false, s.proposerOf(mine.inRound())
	seats := electorate(s.Verifier.roster(), uint64(rs.Height-1))
	for _, builder := range unheard {
		voter, _ := rs.Validators.GetByAddress(tmhash.SumTruncated(seats[builder].ValidatorKey))
		shows := func(h *holding) bool {
			return h != nil && h.inRound() == mine.inRound() && (builder == proposer && h.proposed != nil || h.hasVoteOf(int(voter)))
		}
		g := d[builder]
		if shows(mine) && g.until >= rs.Height || !shows(mine) && slices.ContainsFunc(peers, func(p *peer) bool { return shows(p.holds.Load()) }) {
			g.until = rs.Height + 1 // what it has itself may have come before the stream ended, and so begins no detour
		}
		g.age += lookPause
		d[builder], needed = g, needed || g.until >= rs.Height && g.age > redialTime
	}
	if !needed {
		return nil
	}
	return nearestFirst(peers)[:min(len(peers), (rs.Validators.Size()-1)/3+1)]
}

func (h *holding) hasVoteOf(voter int) bool {
	return voter >= 0 && h.prevotes.Bit(voter)|h.precommits.Bit(voter) == 1
}
