package comet

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// A voter can't tell a block that was dated back from one that was long on its way, but it can time the way.
//
// Invariant: the delay that a voter allows for is that to over a third of the builders, so hostile ones alone can't add to it.

const (
	// echoChannel is beside the reactor's, so an echo waits for the same line and the same cores as a proposal.
	echoChannel  = 0x30
	echoInterval = 2 * time.Second

	// An echo is one of these, and then a uint64 that only the asker reads.
	echoAsked, echoAnswered = 0, 1
	echoBytes               = 1 + 8
)

func (p *peer) keepTiming() {
	for ok := true; ok; ok = wait.For(p.ctx, echoInterval) {
		p.mux.TrySend(echoChannel, binary.BigEndian.AppendUint64([]byte{echoAsked}, uint64(time.Since(p.began))))
	}
}

func (s *switchboard) hearEcho(from *peer, echo []byte) {
	switch {
	case len(echo) != echoBytes || echo[0] > echoAnswered:
		from.fail(errors.New("a malformed echo"))
	case echo[0] == echoAsked:
		wait.For(from.ctx, s.budgets[from.builder].Charge(pingCost))
		from.mux.TrySend(echoChannel, append([]byte{echoAnswered}, echo[1:]...))
	default:
		from.roundTrip.Store(int64(time.Since(from.began)) - int64(binary.BigEndian.Uint64(echo[1:])))
	}
}

// delay is chain.Proposal.Delay, for some voters of which this builder may be one. Those with no stream add nothing to it.
func (s *switchboard) delay(voters []int) time.Duration {
	trips := make([]time.Duration, len(voters))
	for i, builder := range voters {
		if p := s.peers.Get(idOf(builder)); p != nil {
			trips[i] = time.Duration(p.(*peer).roundTrip.Load())
		}
	}
	slices.Sort(trips)
	return trips[chain.Quorum(len(trips))-1] / 2
}
