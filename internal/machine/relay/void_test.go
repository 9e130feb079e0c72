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
	if err := d.Grant(r, s.ID, roster.AppendRequests(nil, s.Request(r, 0, next, fixture.Key(builder)))); err != nil {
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
func removedInACut(t *testing.T) (*stage.Stage, item.Body) {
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
	s, body := removedInACut(t)
	if story, _ := s.Relay(0).Story(body.ID()); !s.Covered(body) && story.State != core.StateLost {
		t.Errorf("no member has the item, and its relay says %q", story.State)
	}
}

// handOn does a node's part: it offers the relays from some number on all of its estate. It returns those that took any.
func handOn(t *testing.T, s *stage.Stage, giver, firstHeir int, declined map[item.ID]bool) (takers []int) {
	return handOnBy(t, s, new(bequest.Will), giver, firstHeir, declined)
}

func handOnBy(t *testing.T, s *stage.Stage, will *bequest.Will, giver, firstHeir int, declined map[item.ID]bool) (takers []int) {
	lots := s.Nodes[giver].Machine.(interface{ Estate() []bequest.Lot }).Estate()
	for heir := firstHeir; heir < len(s.Genesis.Relays); heir++ {
		b, ok := will.Draw(lots, heir, 0)
		if !ok {
			continue
		}
		opened, err := bequest.Open(b.Bytes(), 0, s.Prover)
		if err != nil {
			t.Fatal(err)
		}
		if s.Relay(heir).Inherit(giver, opened, declined) {
			will.Bequeathed(heir, b)
			takers = append(takers, heir)
		}
	}
	return takers
}

// bequeath has relay 0 do that, and returns how many members took items.
func bequeath(t *testing.T, s *stage.Stage, declined map[item.ID]bool) int {
	takers := handOn(t, s, 0, 3, declined)
	s.Ticks(8)
	return len(takers)
}

func TestALoggedItemOfARemovedRelayIsCarried(t *testing.T) {
	s, body := removedInACut(t)
	if takers := bequeath(t, s, nil); takers != 2 || !s.Covered(body) {
		t.Errorf("%d members took it, and the builder has it: %v", takers, s.Covered(body))
	}
}

func TestAnHeirCarriesOnceWhatIsHandedOnAgain(t *testing.T) {
	s, _ := removedInACut(t)
	bequeath(t, s, nil)
	bequeath(t, s, nil)
	if items := s.Builder().Status().Items; items != 2 {
		t.Errorf("two heirs carry %d copies of one item", items)
	}
}

// remind does a node's part for some rounds of reminders, and returns how many there were.
func remind(t *testing.T, s *stage.Stage, will *bequest.Will, giver, rounds int) (reminders int) {
	for rounds > 0 {
		heir, b, ok := will.Remind(s.Relay(giver).Estate())
		if !ok {
			rounds--
			s.Ticks(10)
		} else if reminders++; reminders > 100 {
			t.Fatal("a round does not end")
		} else if s.Nodes[heir].Machine == nil {
			will.Unanswered(heir, b)
		} else {
			s.Relay(heir).Inherit(giver, fixture.Must(bequest.Open(b.Bytes(), 0, s.Prover)), nil)
		}
	}
	return reminders
}

// Whoever has handed it on goes on running.
func TestAnItemIsCarriedThoughItsHeirsRestartAsTheyTakeIt(t *testing.T) {
	s, body := removedInACut(t)
	will := new(bequest.Will)
	for _, heir := range handOnBy(t, s, will, 0, 3, nil) {
		s.Kill(heir)
		s.Start(heir)
	}
	if remind(t, s, will, 0, 2); !s.Covered(body) {
		t.Error("two members took it, and none has it")
	}
}

func TestRemindersHaveNothingCarriedAgainAndEndWithTheItem(t *testing.T) {
	s, _ := removedInACut(t)
	will := new(bequest.Will)
	handOnBy(t, s, will, 0, 3, nil)
	if reminders, items := remind(t, s, will, 0, 4), s.Builder().Status().Items; reminders != 6 || items != 2 {
		t.Errorf("after three rounds of %d reminders in all, two heirs carry %d copies of one item", reminders, items)
	}
	s.Ticks(ticksIn(30 * time.Second))
	if reminders := remind(t, s, will, 0, 2); reminders > 0 {
		t.Errorf("%d reminders of an item that has expired", reminders)
	}
}

func TestALoggedItemIsHandedOnAgainWhenItsGiverAndItsHeirsHaveRestarted(t *testing.T) {
	s, body := removedInACut(t)
	for _, heir := range handOn(t, s, 0, 3, nil) {
		s.Kill(heir)
		s.Start(heir)
	}
	s.Kill(0)
	s.Ticks(20)
	s.StartAs(0, 0)
	s.Ticks(2)
	if bequeath(t, s, nil); !s.Covered(body) {
		t.Error("its relay has it on its disk, and no member has it")
	}
}

func TestAnHeirThatDoesNotAnswerIsReplaced(t *testing.T) {
	s, body := removedInACut(t)
	will := new(bequest.Will)
	heirs := handOnBy(t, s, will, 0, 3, nil)
	for _, heir := range heirs {
		s.Kill(heir)
	}
	remind(t, s, will, 0, 2)
	handOnBy(t, s, will, 0, slices.Max(heirs)+1, nil)
	if s.Ticks(8); !s.Covered(body) {
		t.Error("both of its heirs are down, and no other has it")
	}
}

func TestNobodyHandsOnTheSegmentOfAKeyThatHasItsSeat(t *testing.T) {
	const member, heir, builder = 3, 4, 7
	s, _ := removedInACut(t)
	accept(t, s, member, lasting(s, 50*time.Second))
	s.Ticks(14) // for a checkpoint
	b := bequest.Bequest{Input: s.Nodes[member].Disk.Column.Input()}
	for _, giver := range []int{0, builder} {
		if len(b.Segments()) == 0 || s.Relay(heir).Inherit(giver, b, nil) {
			t.Errorf("node %d may hand on a member's %d segments", giver, len(b.Segments()))
		}
	}
}

func TestAFormerKeyGetsNothingCarriedThatIsUnprovenOrDeclined(t *testing.T) {
	s, body := removedInACut(t)
	b, _ := new(bequest.Will).Draw(s.Relay(0).Estate(), 3, 0)
	if _, err := bequest.Open(b.Bytes(), 1, s.Prover); err == nil {
		t.Error("it may hand on another shard's segment")
	}
	forged := b
	forged.Open = fixture.Must(set.Of(s.Segment(b.Open.Rows()[0].Head().Tick, 0, 7)))
	for _, heads := range [][]set.Head{b.Heads, forged.Open.Heads()} {
		forged.Heads = heads
		if _, err := bequest.Open(forged.Bytes(), 0, s.Prover); err == nil {
			t.Error("it may hand on a segment that is not under its proof")
		}
	}
	if bequeath(t, s, map[item.ID]bool{body.ID(): true}); s.Covered(body) {
		t.Error("an item that the heirs' application declines is carried")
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

func TestAnItemThatATwinsSegmentHasIncludedIsNotCalledLost(t *testing.T) {
	s := newSaga(t)
	s.outrival(s.Body(1), 1)
	if story, _, _ := s.Relay(0).Tell(s.Body(1).ID()); story.State != core.StateCovered {
		t.Errorf("it is in the last batch, and its story is %+v", story)
	}
	height := s.ledger.Tip().Height
	s.blocks(6)
	if story, _, _ := s.Relay(0).Tell(s.Body(1).ID()); story.State != core.StateIncluded || story.Height != height {
		t.Errorf("it is in batch %d, which is witnessed, and its story is %+v", height, story)
	}
}

func TestARelayPutsTheItemsOfASegmentWhoseNameWentToATwinInAnother(t *testing.T) {
	s := newSaga(t)
	body := s.Body(1)
	s.outrival(body, 2)
	for peer := 1; peer < len(s.Nodes); peer++ { // new links, since the old have missed offers
		s.Post(0, core.Disconnected{Peer: peer})
		s.Post(peer, core.Disconnected{Peer: 0})
		s.Post(0, core.Connected{Peer: peer})
		s.Post(peer, core.Connected{Peer: 0})
	}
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
			s.Ticks(20)
			handOn(t, s, 0, 1, nil)
			if s.Ticks(8); !s.Covered(body) {
				t.Error("its relay runs and has it on its disk, and no member has it")
			}
		})
	}
}
