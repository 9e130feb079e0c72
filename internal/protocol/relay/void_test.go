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
	"github.com/tidewater-chain/tidewater/item"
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

// The batch that removed relay 0 is replaced before it is witnessed, so every node starts again with the old roster.
func TestNobodyDeletesAnItemForARemovalThatIsNotWitnessed(t *testing.T) {
	for name, survivor := range map[string]int{"its relay": 0, "a keeper": 1} {
		t.Run(name, func(t *testing.T) {
			s, amended := removedUnawares(t)
			body := lasting(s, time.Minute)
			confirm(t, s, 0, body)
			s.Relay(survivor).Follower().Adopt(chain.TrustIn(amended))
			s.Ticks(40) // for checkpoints and merges
			s.RestoresCopies, s.Intercept = true, nil
			for n, node := range s.Nodes {
				if s.Kill(n); n != survivor {
					node.Copies = nil
				}
				if n != 0 || survivor != 0 {
					node.Disk = core.Recovered{}
				}
			}
			for n := range s.Nodes {
				s.Start(n)
			}
			if s.Ticks(20); !s.Covered(body) {
				t.Error("the item is gone")
			}
		})
	}
}

func TestARelayThatWasRemovedUnawaresAcceptsNothing(t *testing.T) {
	s, _ := removedUnawares(t)
	knownbug.Expect(t, 38, told(t, s, 0, s.Body(1)) == "", "two peers that had not heard either gave receipts, and it acknowledged an item that it can't have included")
}

// The item is from before the removal, so its segment is good, and a keeper that had a seat would carry it.
func TestAnItemWhoseKeepersAreRemovedWithItsRelayIsCarriedOrCalledLost(t *testing.T) {
	const side, builder = 3, 7
	s := stage.New(fixture.NewChain(builder, 1, time.Second))
	for n := side; n <= builder; n++ {
		s.Kill(n)
	}
	body := lasting(s, time.Minute)
	confirm(t, s, 0, body)
	r := roster.New(s.Genesis)
	var requests []byte
	for relay := range side {
		requests = roster.AppendRequests(requests, s.Request(r, relay, genesis.Member{}, fixture.Key(builder)))
	}
	d := fixture.Must(new(chain.Ledger).Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: s.Time()}))
	if err := d.Grant(r, s.ID, requests); err != nil {
		t.Fatal(err)
	}
	amended := chaintest.Commits{}.Sign(&d.Block).Amend(r)
	s.Ticks(roster.LeadTicks + 2)
	s.Intercept = func(from int, e core.Effect) core.Effect { // the others refuse their keys
		if dial, ok := e.(core.Dial); ok && from < side != (dial.Peer < side) {
			s.Post(from, core.DialFailed{Peer: dial.Peer})
			return nil
		}
		return e
	}
	for n := range s.Nodes {
		if s.Nodes[n].Roster = amended; n < side {
			s.Relay(n).Follower().Adopt(chain.TrustIn(amended))
		} else {
			s.Start(n)
		}
	}
	s.Ticks(20)
	story, _ := s.Relay(0).Story(body.ID())
	knownbug.Expect(t, 38, !s.Covered(body) && story.State != core.StateLost, "no member has the item, and its relay says %q", story.State)
}

// outrival has relay 0 accept an item, and a batch give that segment's name to one that has the item with a nonce.
func (s *saga) outrival(body item.Body, nonce int) {
	s.Intercept = func(from int, e core.Effect) core.Effect { // nobody hears of relay 0's segments
		if send, ok := e.(core.Send); ok && from == 0 {
			switch send.Message.(type) {
			case *wire.Offer, *wire.Proof:
				return nil
			}
		}
		return e
	}
	accept(s.t, s.Stage, 0, body)
	s.Ticks(2)
	story, _, _ := s.Relay(0).Tell(body.ID())
	twins := s.Aggregate(s.Segment(story.Segment.Tick, 0, nonce, 3))
	fold := proof.Fold{Inputs: []proof.Input{twins.Input()}, Output: twins.Set, Cutoff: s.Time()}
	twins.Cutoff, twins.Proof = fold.Cutoff, fixture.Must(s.Prover.Fold(fold))
	d := fixture.Must(s.ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, twins))
	n := chaintest.Commits{}.Sign(&d.Block)
	s.Records.Add(n, d.Batch)
	s.Post(sagaBuilder, core.Finalized{Notice: n, Census: s.ledger.Apply(d.Head, d.Batch)})
	s.Ticks(4)
	s.Intercept = nil
}

func TestAnItemThatATwinsSegmentHasIncludedIsNotCalledLost(t *testing.T) {
	s := newSaga(t)
	s.outrival(s.Body(1), 1)
	if story, _, _ := s.Relay(0).Tell(s.Body(1).ID()); story.State != core.StateIncluded || story.Height != s.ledger.Tip().Height {
		t.Errorf("it is in the last batch, and its story is %+v", story)
	}
}

func TestAnItemWhoseSegmentsNameWentToATwinIsCalledLostAndTakenAgain(t *testing.T) {
	s := newSaga(t)
	body := s.Body(1)
	s.outrival(body, 2)
	if story, _, _ := s.Relay(0).Tell(body.ID()); story.State != core.StateLost {
		t.Errorf("no builder will ask for the item, and its story is %+v", story)
	}
	for peer := 1; peer < len(s.Nodes); peer++ { // new links, since the old have missed offers
		s.Post(0, core.Disconnected{Peer: peer})
		s.Post(peer, core.Disconnected{Peer: 0})
		s.Post(0, core.Connected{Peer: peer})
		s.Post(peer, core.Connected{Peer: 0})
	}
	s.Submit(0, body)
	if _, last := s.hear(body, 20); !last.Final || last.Height == 0 || last.Height != s.included[body.ID()] {
		t.Errorf("it was sent again, and is in batch %d; its story is %+v", s.included[body.ID()], last)
	}
}
