package prover

import (
	"fmt"
	"sync"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Entitle says where the client finds the amendments that show its relay's title to a seat, and a higher ceiling, for whenever
// the prover asks. It must be called before the first fold.
func (c *Client) Entitle(current func() *roster.Roster) { c.roster = current }

// titled is a stand-in that checks for itself, from genesis, the amendments that it is sent.
type titled struct {
	*proof.StandIn
	learning sync.Mutex
	roster   *roster.Roster
}

// Titled returns a system with which Serve also serves relays that came after genesis.
func Titled(g *genesis.Genesis, standIn *proof.StandIn) proof.System {
	return &titled{StandIn: standIn, roster: roster.New(g)}
}

// learn returns the system for the fold of a segment. It asks for the amendments, with errUnknownBase, if it has none that bear on the segment.
// A prover can outlive a branch of the chain, so the amendments that it is sent replace any that they contradict.
func (t *titled) learn(s *set.Segment, certificates [][]byte) (proof.System, error) {
	t.learning.Lock()
	defer t.learning.Unlock()
	r, g := t.roster, t.roster.Genesis()
	if len(certificates) == 0 && s.Term() > 0 && r.Title(g.RelayAt(genesis.SeatOf(s.Name())), s.Term()) == (item.Hash{}) {
		return nil, errUnknownBase
	}
	if shared := min(len(certificates), int(r.Number())); shared > 0 { // each amendment's head names the one before
		if last := codec.NewReader(certificates[shared-1]); chain.ReadHead(&last).Hash() != r.Amendments()[shared-1].Head {
			r = roster.New(g)
		}
	}
	if len(certificates) > int(r.Number()) {
		commits, err := comet.NewVerifier(g)
		if err != nil {
			return nil, err
		}
		r, err = chain.Replay(r, uint32(len(certificates)), commits, func(after uint32) ([][]byte, error) { return certificates[after:], nil })
		if err != nil {
			return nil, fmt.Errorf("%w: %w", proof.ErrNotOrigin, err)
		}
		t.roster = r
	}
	return t.WithTitles(r.Title).WithCeilings(r.Ceiling), nil
}
