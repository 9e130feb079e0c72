package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// removedUnawares has the chain remove relay 0 while no relay hears of any block. It returns the new roster once that is in force.
func removedUnawares(t *testing.T) (*stage.Stage, *roster.Roster) {
	return replacedUnawares(t, genesis.Member{})
}

// replacedUnawares gives its seat to another key.
func replacedUnawares(t *testing.T, next genesis.Member) (*stage.Stage, *roster.Roster) {
	return unawaresIn(t, fixture.NewChain(3, 1, time.Second), next)
}

func unawaresIn(t *testing.T, network *fixture.Network, next genesis.Member, before ...func(*stage.Stage)) (*stage.Stage, *roster.Roster) {
	return changedUnawares(t, network, roster.Change{Member: next}, before...)
}

func changedUnawares(t *testing.T, network *fixture.Network, change roster.Change, before ...func(*stage.Stage)) (*stage.Stage, *roster.Roster) {
	builder := len(network.Genesis.Relays)
	s := stage.New(network)
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Message.Kind() == wire.KindNotice {
			return core.Send{Peer: send.Peer, Message: new(wire.Notice)}
		} else if ok && send.Message.Kind() == wire.KindAmendment {
			return core.Send{Peer: send.Peer, Message: new(wire.Amendment)}
		}
		return e
	}
	for _, step := range before {
		step(s)
	}
	r := roster.New(s.Genesis)
	d := fixture.Must(new(chain.Ledger).Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: s.Time()}))
	if err := d.Grant(r, s.ID, roster.AppendRequests(nil, s.RequestChange(r, change, fixture.Key(builder)))); err != nil {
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

func TestARemovedRelayAcknowledgesNoResendThatItCannotEnd(t *testing.T) {
	var body item.Body
	s, amended := unawaresIn(t, fixture.NewChain(3, 1, time.Second), genesis.Member{}, func(s *stage.Stage) {
		body = lasting(s, time.Minute)
		confirm(t, s, 0, body)
	})
	for relay := range 3 {
		s.Relay(relay).Follower().Adopt(chain.TrustIn(amended))
	}
	s.Ticks(2)
	if code := told(t, s, 0, body); code != core.CodeRemoved {
		t.Errorf("sent again, an item from before the removal gets %q", code)
	}
}

// A block that was locked through a halt keeps its date, so even a relay with all its links can hear late.
func TestASeatsNextKeyCarriesWhatTheLastAcknowledgedTooLate(t *testing.T) {
	key := fixture.Key(99)
	s, amended := replacedUnawares(t, key.Relay("next:1"))
	body := lasting(s, time.Minute)
	accept(t, s, 0, body)
	s.Ticks(2)
	s.Relay(0).Follower().Adopt(chain.TrustIn(amended))
	s.Ticks(14) // for a checkpoint
	s.Nodes[0].Key = key
	for n, node := range s.Nodes { // with no replicas
		node.Roster = amended
		s.Kill(n)
	}
	for n := range s.Nodes {
		s.Start(n)
	}
	s.Ticks(30)
	if story, _ := s.Relay(0).Story(body.ID()); !s.Covered(body) || story.State != core.StateCovered {
		t.Errorf("the builder has it: %v; its story is %+v", s.Covered(body), story)
	}
}

// removedInACut has relay 0 log an item in a cut, and the builders then remove all of its side.
// The item is from before the removal, so its segment is good, and a peer that had a seat would carry it.
func removedInACut(t *testing.T) (*stage.Stage, item.Body) { return removedAndHeard(t, true) }

// removedAndHeard is the same, but the removed relays' calls to hand on their items may never get through.
func removedAndHeard(t *testing.T, heard bool) (*stage.Stage, item.Body) {
	const side, builder = 3, 7
	s := stage.New(fixture.NewChain(builder, 1, time.Second))
	for n := side; n <= builder; n++ {
		s.Kill(n)
	}
	body := lasting(s, time.Minute)
	accept(t, s, 0, body)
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
		if _, offers := e.(bequest.Offer); offers && !heard {
			return nil
		}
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
	return s, body
}

func TestALoggedItemOfARemovedRelayIsCarriedOrCalledLost(t *testing.T) {
	for _, heard := range []bool{true, false} {
		s, body := removedAndHeard(t, heard)
		if story, _ := s.Relay(0).Story(body.ID()); s.Covered(body) != heard || !heard && story.State != core.StateLost {
			t.Errorf("an heir was reached: %v; a member has the item: %v; its relay says %q", heard, s.Covered(body), story.State)
		}
	}
}

func TestALoggedItemOfARemovedRelayIsCarried(t *testing.T) {
	if s, body := removedInACut(t); !s.Covered(body) || unproposed(t, s, body) > 0 {
		t.Error("the builder lacks it, or would not propose it")
	}
}

// Whoever has handed it on goes on running.
func TestAnItemIsCarriedThoughItsHeirRestartsAsItTakesIt(t *testing.T) {
	s, body := removedInACut(t)
	restart(s, len(s.Nodes)-1)
	if s.Ticks(22); !s.Covered(body) {
		t.Error("the builder took it, and no longer has it")
	}
}

func TestRemindersHaveNothingSentAgainAndEndWithTheItem(t *testing.T) {
	s, body := removedInACut(t)
	s.Ticks(ticksIn(body.Expiry().Sub(s.Time())) + 1)
	offers, copies := len(stage.Effects[bequest.Offer](s.Nodes[0])), len(stage.Effects[core.Covered](s.Nodes[len(s.Nodes)-1]))
	if offers < 3 || offers > 7 || copies != 1 {
		t.Errorf("after %d offers the builder has taken %d copies", offers, copies)
	}
	if s.Ticks(40); len(stage.Effects[bequest.Offer](s.Nodes[0])) > offers {
		t.Error("an item that has expired is offered")
	}
}

func TestALoggedItemIsHandedOnAgainWhenItsGiverAndItsHeirHaveRestarted(t *testing.T) {
	s, body := removedInACut(t)
	s.Kill(0)
	restart(s, len(s.Nodes)-1)
	s.Ticks(20)
	s.StartAs(0, 0)
	if s.Ticks(3); !s.Covered(body) {
		t.Error("its relay has it on its disk, and no member has it")
	}
}

func TestAnHeirThatDoesNotAnswerIsCalledAgain(t *testing.T) {
	s, body := removedInACut(t)
	s.Kill(len(s.Nodes) - 1)
	s.Ticks(24)
	s.Start(len(s.Nodes) - 1)
	if s.Ticks(3); !s.Covered(body) {
		t.Error("the builder is back, and lacks it")
	}
}

func TestNoRelayHandsOnAnotherSeatsSegment(t *testing.T) {
	const member = 3
	s, _ := removedInACut(t)
	for _, giver := range []int{0, member + 1} {
		if give(s, giver, forge(s, ripeName(s, member), 1, newItems(s))) {
			t.Errorf("relay %d may hand on a member's segment", giver)
		}
	}
	if give(s, 0, forge(s, ripeName(s, 1), 1, newItems(s))) {
		t.Error("a former key may hand on another seat's segment")
	}
}

func TestAFormerKeyGetsNothingCarriedThatIsUnproven(t *testing.T) {
	s, _ := removedInACut(t)
	next, inItsTerm := newItems(s), set.Name{Tick: s.Nodes[0].Roster.Amendments()[0].From - 1}
	proven, forged := forge(s, inItsTerm, 1, next), forge(s, inItsTerm, 1, next)
	forged[0].Under.Proof = proven[0].Under.Proof
	for _, heads := range [][]set.Head{forged[0].Under.Heads, proven[0].Under.Heads} {
		if forged[0].Under.Heads = heads; give(s, 0, forged) {
			t.Error("it may hand on a segment that is not under its proof")
		}
	}
	if !give(s, 0, proven) {
		t.Error("it may not hand on a segment that is")
	}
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
	s.giveNameAway(body, nonce)
	s.Ticks(4)
	s.Intercept = nil
}

// giveNameAway finalizes a twin's segment, which has the item with a nonce, and the name of the one that relay 0 has an item in.
func (s *saga) giveNameAway(body item.Body, nonce int) {
	n, census := s.twinsNotice(body, nonce)
	s.Post(sagaBuilder, core.Finalized{Notice: n, Census: census})
}

// twinsNotice makes that batch, and tells nobody.
func (s *saga) twinsNotice(body item.Body, nonce int) (*chain.Notice, *chain.Census) {
	story, _, _ := s.Relay(0).Tell(body.ID())
	twins := s.Aggregate(s.Segment(story.Segment.Tick, 0, nonce, 3))
	fold := proof.Fold{Inputs: []proof.Input{twins.Input()}, Output: twins.Set, Cutoff: s.Time()}
	twins.Cutoff, twins.Proof = fold.Cutoff, fixture.Must(s.Prover.Fold(fold))
	d := fixture.Must(s.ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, twins))
	n := chaintest.Commits{}.Sign(&d.Block)
	s.Records.Add(n, d.Batch)
	return n, s.ledger.Apply(d.Head, d.Batch)
}

// relink gives relay 0 new links, since the old have missed offers.
func (s *saga) relink() {
	for peer := 1; peer < len(s.Nodes); peer++ {
		s.Post(0, core.Disconnected{Peer: peer})
		s.Post(peer, core.Disconnected{Peer: 0})
		s.Post(0, core.Connected{Peer: peer})
		s.Post(peer, core.Connected{Peer: 0})
	}
}

func TestAnItemThatATwinsSegmentHasIncludedIsNotCalledLost(t *testing.T) {
	s := newSaga(t)
	s.outrival(s.Body(1), 1)
	if story, _, _ := s.Relay(0).Tell(s.Body(1).ID()); story.State != core.StateCovered {
		t.Errorf("it is in the last batch, and its story is %+v", story)
	}
	height := s.ledger.Tip().Height
	s.relink()
	s.blocks(6)
	if story, _, _ := s.Relay(0).Tell(s.Body(1).ID()); story.State != core.StateIncluded || story.Height != height {
		t.Errorf("it is in batch %d, which is witnessed, and its story is %+v", height, story)
	}
}

// The relay's links have missed offers, so no repeat of the item reaches a builder. The story must end 25 s after its expiry.
func TestAnItemThatATwinsSegmentHasIncludedEndsSoWithoutARepeat(t *testing.T) {
	s := newSaga(t)
	body := s.Body(1)
	s.outrival(body, 1)
	height := s.ledger.Tip().Height
	said, last := s.hear(body, int(body.Expiry().Sub(s.Time())/time.Second)+25)
	if slices.Contains(said, core.StateLost) || slices.Contains(said, core.StateExpired) || !last.Final || last.Height != height {
		t.Errorf("it is in batch %d. The relay said %q, and in the end %+v", height, said, last)
	}
}

func TestARelayPutsTheItemsOfASegmentWhoseNameWentToATwinInAnother(t *testing.T) {
	s := newSaga(t)
	body := s.Body(1)
	s.outrival(body, 2)
	s.relink()
	if _, last := s.hear(body, 20); !last.Final || last.Height == 0 || last.Height != s.included[body.ID()] {
		t.Errorf("it is in batch %d; its story is %+v", s.included[body.ID()], last)
	}
}

func TestARemovedRelayHandsOnWhatItHadOnlyLogged(t *testing.T) {
	for name, restarts := range map[string]bool{"while it runs": false, "as it starts": true} {
		t.Run(name, func(t *testing.T) {
			s, amended := removedUnawares(t)
			body := lasting(s, time.Minute)
			accept(t, s, 0, body)
			s.Intercept = func(from int, e core.Effect) core.Effect { // the others refuse its key
				if dial, ok := e.(core.Dial); ok && (from == 0 || dial.Peer == 0) {
					s.Post(from, core.DialFailed{Peer: dial.Peer})
					return nil
				}
				return e
			}
			if restarts {
				s.Kill(0)
				s.Nodes[0].Roster = amended
				s.StartAs(0, 0)
			}
			for relay := range s.Genesis.Relays {
				s.Relay(relay).Follower().Adopt(chain.TrustIn(amended))
			}
			if s.Ticks(8); unproposed(t, s, body) > 0 {
				t.Error("its relay runs and has it on its disk, and no member has it")
			}
		})
	}
}

func TestAFormerKeyGetsNothingCarriedThatIsDeclined(t *testing.T) {
	s, amended := removedUnawares(t)
	next := newItems(s)
	bodies := []item.Body{next(), next(), next()}
	for _, body := range bodies {
		accept(t, s, 0, body)
	}
	s.Declined = map[item.ID]bool{bodies[1].ID(): true}
	for relay := range s.Genesis.Relays {
		s.Relay(relay).Follower().Adopt(chain.TrustIn(amended))
	}
	if s.Ticks(24); s.Covered(bodies[1]) || unproposed(t, s, bodies[1]) == 0 {
		t.Error("an item that the relays' applications decline is carried")
	}
	if unproposed(t, s, bodies[0], bodies[2]) > 0 {
		t.Error("the other items of its segment are not")
	}
}
