package relay_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// blindSaga has relay 0 wiped, after another shard had Body(500) included.
func blindSaga(t *testing.T) *saga {
	n := fixture.NewChain(3, 1, time.Second)
	n.Genesis.Shards, n.Genesis.RatedItemsPerS = 2, 20_000
	s := sagaOf(t, n)
	accept(t, s.Stage, 1, s.Body(500))
	s.blocks(1)
	s.forgetting(s.Body(5000), true)
	s.blocks(8)
	return s
}

func (s *saga) sendThousand(first int) core.Answer {
	bodies := bodiesFrom(s.Stage, first, item.MaxBundle)
	s.Post(0, core.Submitted{Request: 1 << 40, Bodies: bodies, Proof: s.Prover.VouchAll(item.IDs(bodies))})
	answer, _ := s.Await(0, 1<<40)
	return answer
}

func TestARelayThatHasJustStartedConfirmsAFullBundleInTime(t *testing.T) {
	if a := blindSaga(t).sendThousand(1000); a.Refusal != nil || len(a.Stories) != item.MaxBundle {
		t.Errorf("the answer is %v, with %d stories", a.Refusal, len(a.Stories))
	}
}

func TestNoSiftClearsAnIncludedItemWhateverItsGathererSays(t *testing.T) {
	for _, forged := range []bool{false, true} {
		s, sifts := blindSaga(t), 0
		s.Intercept = func(_ int, e core.Effect) core.Effect {
			send, _ := e.(core.Send)
			switch verdict, ok := send.Message.(*wire.Verdict); {
			case !ok || send.Peer != 0:
			case !verdict.ForFates: // so that only sifts tell anything
				return core.Send{Peer: 0, Message: new(wire.Verdict)}
			case len(verdict.Denials) > 0:
				if sifts++; forged {
					verdict.Denials[0].Absent = 1<<64 - 1
				}
			}
			return e
		}
		a := s.sendThousand(0)
		pending := func(nonce int) bool {
			story, _, refusal := s.Relay(0).Tell(s.Body(nonce).ID())
			return refusal == nil && (story.State == core.StateAccepted || story.State == core.StateCovered)
		}
		if included, other := pending(500), pending(0); sifts == 0 || a.Refusal != core.ErrUnconfirmed || included || other == forged {
			t.Errorf("forged %v: after %d sifts the answer is %v; the included item is pending %v, and a new one %v", forged, sifts, a.Refusal, included, other)
		}
	}
}
