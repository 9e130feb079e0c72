package prover

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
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
	roster   atomic.Pointer[roster.Roster]
	learning sync.Mutex
}

// Titled returns a system with which Serve also serves relays that came after genesis.
func Titled(g *genesis.Genesis, standIn *proof.StandIn) proof.System {
	t := new(titled)
	t.roster.Store(roster.New(g))
	t.StandIn = standIn.WithTitles(func(relay genesis.Node, term set.Term) item.Hash { return t.roster.Load().Title(relay, term) }).
		WithCeilings(func(tick set.Tick) int { return t.roster.Load().Ceiling(tick) })
	return t
}

// learn asks for the amendments, with errUnknownBase, if it has none that bear on a segment.
func (t *titled) learn(s *set.Segment, certificates [][]byte) error {
	t.learning.Lock()
	defer t.learning.Unlock()
	r, name := t.roster.Load(), s.Name()
	relay := r.Genesis().RelayAt(genesis.Seat{Shard: name.Shard, Origin: name.Origin})
	untitled := s.Term() > 0 && r.Title(relay, s.Term()) == item.Hash{}
	if len(certificates) == 0 && untitled {
		return errUnknownBase
	}
	if len(certificates) <= int(r.Number()) {
		return nil
	}
	commits, err := comet.NewVerifier(r.Genesis())
	if err != nil {
		return err
	}
	r, err = chain.Replay(r, uint32(len(certificates)), commits, func(after uint32) ([][]byte, error) { return certificates[after:], nil })
	if t.roster.Store(r); err != nil {
		return fmt.Errorf("%w: %w", proof.ErrNotOrigin, err)
	}
	return nil
}
