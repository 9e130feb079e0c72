package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/proof"
)

// removedUnawares has the chain remove relay 0 while no relay hears of any block. It returns the new roster once that is in force.
func removedUnawares(t *testing.T) (*stage.Stage, *roster.Roster) {
	const builder = 3
	s := stage.New(fixture.NewChain(3, 1, time.Second))
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Message.Kind() == wire.KindNotice {
			return core.Send{Peer: send.Peer, Message: new(wire.Notice)}
		} else if ok && send.Message.Kind() == wire.KindAmendment {
			return core.Send{Peer: send.Peer, Message: new(wire.Amendment)}
		}
		return e
	}
	r := roster.New(s.Genesis)
	d := fixture.Must(new(chain.Ledger).Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: s.Time()}))
	if err := d.Grant(r, s.ID, roster.AppendRequests(nil, s.Request(r, 0, genesis.Member{}, fixture.Key(builder)))); err != nil {
		t.Fatal(err)
	}
	n := chaintest.Commits{}.Sign(&d.Block)
	s.Post(builder, core.Finalized{Notice: n})
	s.Ticks(roster.LeadTicks + 2)
	return s, n.Amend(r)
}

func TestARelayThatHearsLateOfItsRemovalSaysThatItsItemsAreLost(t *testing.T) {
	for name, restarts := range map[string]bool{"while it runs": false, "as it starts": true} {
		t.Run(name, func(t *testing.T) {
			s, amended := removedUnawares(t)
			accept(t, s, 0, s.Body(1))
			s.Ticks(14) // its checkpoint has the segment
			accept(t, s, 0, s.Body(2))
			if restarts {
				s.Kill(0)
				s.Nodes[0].Roster = amended
				s.StartAs(0, 0)
			} else {
				s.Relay(0).Follower().Adopt(chain.TrustIn(amended))
			}
			s.Ticks(4)
			for nonce := 1; nonce <= 2; nonce++ {
				if story, _ := s.Relay(0).Story(s.Body(nonce).ID()); story.State != core.StateLost {
					t.Errorf("item %d can't be included through this relay, which says %+v", nonce, story)
				}
				if code := answer(t)(s.Submit(0, s.Body(nonce))); code != core.CodeNotReady {
					t.Errorf("sent again, item %d gets %q", nonce, code)
				}
			}
		})
	}
}

func TestARelayThatWasRemovedUnawaresAcceptsNothing(t *testing.T) {
	s, _ := removedUnawares(t)
	code := answer(t)(s.Submit(0, s.Body(1)))
	knownbug.Expect(t, 38, code == "", "it accepted an item that it can't have included")
}
