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
	"github.com/tidewater-chain/tidewater/internal/protocol/keep"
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

func TestARemovedRelayTellsNoStoryThatItCannotEnd(t *testing.T) {
	s, amended := removedUnawares(t)
	body := lasting(s, time.Minute)
	confirm(t, s, 0, body)
	for relay := range 3 {
		s.Relay(relay).Follower().Adopt(chain.TrustIn(amended))
	}
	if s.Ticks(14); !s.Covered(body) {
		t.Fatal("its keepers did not carry the item")
	}
	if story, _, refusal := s.Relay(0).Tell(body.ID()); refusal == nil || refusal.Code != "removed" {
		t.Errorf("the builder has the item, and its relay says %q: %v", story.State, refusal)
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

func TestTheKeepersCarryWhatARelayAcknowledgedAfterItsRemoval(t *testing.T) {
	for name, restart := range map[string]bool{"as they hear of it": false, "as they start": true} {
		t.Run(name, func(t *testing.T) {
			s, amended := removedUnawares(t)
			var bodies []item.Body
			for nonce := range 12 {
				bodies = append(bodies, lasting(s, time.Minute+time.Duration(nonce)*time.Millisecond))
				if accept(t, s, 0, bodies[nonce]); nonce%4 == 3 {
					confirm(t, s, 0, bodies[nonce])
				}
			}
			s.Kill(0)
			for keeper := 1; keeper <= 2; keeper++ {
				if s.RestoresCopies, s.Nodes[keeper].Roster = true, amended; restart {
					s.Kill(keeper)
					s.Start(keeper)
				} else {
					s.Relay(keeper).Follower().Adopt(chain.TrustIn(amended))
				}
			}
			s.Ticks(14)
			for nonce, body := range bodies {
				if !s.Covered(body) {
					t.Errorf("item %d was acknowledged, and the builder lacks it", nonce)
				}
			}
		})
	}
}

// A block that was locked through a halt keeps its date, so even a relay with all its links can hear late.
func TestASeatsNextKeyCarriesWhatTheLastAcknowledgedTooLate(t *testing.T) {
	key := fixture.Key(99)
	s, amended := replacedUnawares(t, key.Relay("next:1"))
	body := lasting(s, time.Minute)
	confirm(t, s, 0, body)
	s.Relay(0).Follower().Adopt(chain.TrustIn(amended))
	s.Ticks(14) // for a checkpoint
	s.Nodes[0].Key = key
	for n, node := range s.Nodes { // with no copies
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

// removedWithItsKeepers has relay 0 acknowledge an item in a cut, and the builders then remove all of its side.
// The item is from before the removal, so its segment is good, and a keeper that had a seat would carry it.
func removedWithItsKeepers(t *testing.T) (*stage.Stage, item.Body) { return removedFrom(t, 0) }

// removedFrom is that, but the relays below the first keep their seats.
func removedFrom(t *testing.T, first int) (*stage.Stage, item.Body) {
	const side, builder = 3, 7
	s := stage.New(fixture.NewChain(builder, 1, time.Second))
	for n := side; n <= builder; n++ {
		s.Kill(n)
	}
	body := lasting(s, time.Minute)
	confirm(t, s, 0, body)
	r := roster.New(s.Genesis)
	var requests []byte
	for relay := first; relay < side; relay++ {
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

func TestAnItemWhoseKeepersAreRemovedWithItsRelayIsCarriedOrCalledLost(t *testing.T) {
	s, body := removedWithItsKeepers(t)
	if story, _ := s.Relay(0).Story(body.ID()); !s.Covered(body) && story.State != core.StateLost {
		t.Errorf("no member has the item, and its relay says %q", story.State)
	}
}

// handOn does a node's part: it offers the relays from some number on all of its estate. It returns those that took any.
func handOn(t *testing.T, s *stage.Stage, giver, firstHeir int, declined map[item.ID]bool) (takers []int) {
	return handOnBy(t, s, new(keep.Will), giver, firstHeir, declined)
}

func handOnBy(t *testing.T, s *stage.Stage, will *keep.Will, giver, firstHeir int, declined map[item.ID]bool) (takers []int) {
	lots := s.Nodes[giver].Machine.(interface{ Estate() []keep.Lot }).Estate()
	for heir := firstHeir; heir < len(s.Genesis.Relays); heir++ {
		b, ok := will.Draw(lots, heir, 0)
		if !ok {
			continue
		}
		opened, err := keep.OpenBequest(b.Bytes(), 0, s.Prover)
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

// bequeath has some removed relays do that, and returns how many members took items.
func bequeath(t *testing.T, s *stage.Stage, givers []int, declined map[item.ID]bool) int {
	takers := map[int]bool{}
	for _, giver := range givers {
		for _, heir := range handOn(t, s, giver, 3, declined) {
			takers[heir] = true
		}
	}
	s.Ticks(8)
	return len(takers)
}

func TestAnItemWhoseKeepersAreRemovedWithItsRelayIsCarried(t *testing.T) {
	s, body := removedWithItsKeepers(t)
	if takers := bequeath(t, s, []int{0, 1, 2}, nil); takers != 2 || !s.Covered(body) {
		t.Errorf("%d members took it, and the builder has it: %v", takers, s.Covered(body))
	}
}

func TestAnItemWhoseKeepersAreRemovedIsCarriedThoughItsRelayHasStopped(t *testing.T) {
	for name, restart := range map[string]bool{"by a keeper that runs": false, "from a keeper's disk": true} {
		t.Run(name, func(t *testing.T) {
			s, body := removedWithItsKeepers(t)
			if s.Kill(0); restart {
				s.RestoresCopies = true
				s.Kill(1)
				s.StartAs(1, 0)
				s.Ticks(2)
			}
			if bequeath(t, s, []int{1}, nil); !s.Covered(body) {
				t.Error("it was acknowledged, and no member has it")
			}
		})
	}
}

func TestAnHeirCarriesOnceWhatSeveralHandOn(t *testing.T) {
	s, _ := removedWithItsKeepers(t)
	bequeath(t, s, []int{0, 1, 2}, nil)
	bequeath(t, s, []int{0}, nil)
	if items := s.Builder().Status().Items; items != 2 {
		t.Errorf("two heirs carry %d copies of one item", items)
	}
}

func TestABuilderHandsOnAVoidSegmentThatOnlyItKeeps(t *testing.T) {
	const builder = 3
	s, amended := removedUnawares(t)
	s.Kill(1)
	s.Kill(2)
	s.RestoresCopies = true
	for _, n := range []int{0, builder} { // so that neither has heard
		s.Kill(n)
	}
	s.Start(0)
	s.Start(builder)
	s.Ticks(20)
	body := lasting(s, time.Minute)
	confirm(t, s, 0, body)
	s.Kill(0)
	s.Kill(builder)
	for n := 1; n <= builder; n++ {
		s.Nodes[n].Roster = amended
		s.Start(n)
	}
	if s.Ticks(20); s.Covered(body) {
		t.Fatal("the builder carries a void segment")
	}
	for range 4 { // a bequest has one copy
		handOn(t, s, builder, 1, nil)
		s.Ticks(2)
	}
	if !s.Covered(body) {
		t.Error("it was acknowledged, and no relay has it")
	}
}

// remind does a node's part for some rounds of reminders, and returns how many there were.
func remind(t *testing.T, s *stage.Stage, will *keep.Will, giver, rounds int) (reminders int) {
	for rounds > 0 {
		heir, b, ok := will.Remind(s.Relay(giver).Estate())
		if !ok {
			rounds--
			s.Ticks(10)
		} else if reminders++; reminders > 100 {
			t.Fatal("a round does not end")
		} else {
			s.Relay(heir).Inherit(giver, fixture.Must(keep.OpenBequest(b.Bytes(), 0, s.Prover)), nil)
		}
	}
	return reminders
}

// Whoever has handed it on goes on running.
func TestAnItemIsCarriedThoughItsHeirsRestartAsTheyTakeIt(t *testing.T) {
	s, body := removedWithItsKeepers(t)
	will := new(keep.Will)
	for _, heir := range handOnBy(t, s, will, 0, 3, nil) {
		s.Kill(heir)
		s.Start(heir)
	}
	if remind(t, s, will, 0, 2); !s.Covered(body) {
		t.Error("two members took it, and none has it")
	}
}

func TestRemindersHaveNothingCarriedAgainAndEndWithTheItem(t *testing.T) {
	s, _ := removedWithItsKeepers(t)
	will := new(keep.Will)
	handOnBy(t, s, will, 0, 3, nil)
	if reminders, items := remind(t, s, will, 0, 4), s.Builder().Status().Items; reminders != 6 || items != 2 {
		t.Errorf("after three rounds of %d reminders in all, two heirs carry %d copies of one item", reminders, items)
	}
	s.Ticks(ticksIn(30 * time.Second))
	if reminders := remind(t, s, will, 0, 2); reminders > 0 {
		t.Errorf("%d reminders of an item that has expired", reminders)
	}
}

func TestAnItemIsCarriedThoughItsGiverStopsAndItsHeirsRestartAsTheyTakeIt(t *testing.T) {
	s, body := removedWithItsKeepers(t)
	for _, heir := range handOn(t, s, 0, 3, nil) {
		s.Kill(heir)
		s.Start(heir)
	}
	for giver := range 3 {
		s.Kill(giver)
	}
	s.Ticks(20)
	knownbug.Expect(t, 38, !s.Covered(body), "two members took it, and none has it")
}

func TestAnItemWhoseKeepersAreRemovedIsCarriedThoughItsRelayIsDownAndHasItsSeat(t *testing.T) {
	s, body := removedFrom(t, 1)
	s.Kill(0)
	if bequeath(t, s, []int{1, 2}, nil); !s.Covered(body) {
		t.Error("both of its keepers run, and no member has it")
	}
}

func TestNoBuilderHandsOnTheSegmentOfARelayThatIsDownAndHasItsSeat(t *testing.T) {
	const keeper, heir, builder = 1, 3, 7
	s, _ := removedFrom(t, keeper)
	s.Kill(0)
	if b, ok := new(keep.Will).Draw(s.Relay(keeper).Estate(), heir, 0); !ok || s.Relay(heir).Inherit(builder, b, nil) {
		t.Errorf("there is such a segment: %v; or a builder may hand it on", ok)
	}
}

func TestNobodyHandsOnTheSegmentOfAKeyThatHasItsSeat(t *testing.T) {
	const member, heir, builder = 3, 4, 7
	s, _ := removedWithItsKeepers(t)
	accept(t, s, member, lasting(s, 50*time.Second))
	s.Ticks(14) // for a checkpoint
	b := keep.Bequest{Input: s.Nodes[member].Disk.Column.Input()}
	for _, giver := range []int{0, builder} {
		if len(b.Segments()) == 0 || s.Relay(heir).Inherit(giver, b, nil) {
			t.Errorf("node %d may hand on a member's %d segments", giver, len(b.Segments()))
		}
	}
}

func TestAFormerKeyGetsNothingCarriedThatIsUnprovenOrDeclined(t *testing.T) {
	s, body := removedWithItsKeepers(t)
	b, _ := new(keep.Will).Draw(s.Relay(0).Estate(), 3, 0)
	if _, err := keep.OpenBequest(b.Bytes(), 1, s.Prover); err == nil {
		t.Error("it may hand on another shard's segment")
	}
	forged := b
	forged.Open = fixture.Must(set.Of(s.Segment(b.Open.Rows()[0].Head().Tick, 0, 7)))
	for _, heads := range [][]set.Head{b.Heads, forged.Open.Heads()} {
		forged.Heads = heads
		if _, err := keep.OpenBequest(forged.Bytes(), 0, s.Prover); err == nil {
			t.Error("it may hand on a segment that is not under its proof")
		}
	}
	if bequeath(t, s, []int{0}, map[item.ID]bool{body.ID(): true}); s.Covered(body) {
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
	story, _, _ := s.Relay(0).Tell(body.ID())
	twins := s.Aggregate(s.Segment(story.Segment.Tick, 0, nonce, 3))
	fold := proof.Fold{Inputs: []proof.Input{twins.Input()}, Output: twins.Set, Cutoff: s.Time()}
	twins.Cutoff, twins.Proof = fold.Cutoff, fixture.Must(s.Prover.Fold(fold))
	d := fixture.Must(s.ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, twins))
	n := chaintest.Commits{}.Sign(&d.Block)
	s.Records.Add(n, d.Batch)
	s.Post(sagaBuilder, core.Finalized{Notice: n, Census: s.ledger.Apply(d.Head, d.Batch)})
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

// keptFromTheBuilder has relay 0 acknowledge an item that only relays have, and the builder get no more of any.
func (s *saga) keptFromTheBuilder() item.Body {
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Peer == sagaBuilder {
			switch send.Message.(type) {
			case *wire.Offer, *wire.Proof, *wire.Export:
				return nil
			}
		}
		return e
	}
	body := lasting(s.Stage, time.Minute)
	confirm(s.t, s.Stage, 0, body)
	return body
}

func TestATwinsItemIsIncludedFromAnyOneDisk(t *testing.T) {
	for name, survivor := range map[string]int{"its own": 0, "a keeper's": 1} {
		t.Run(name, func(t *testing.T) {
			s := newSaga(t)
			body := s.keptFromTheBuilder()
			s.Ticks(20) // for a checkpoint and a merge
			s.giveNameAway(body, 2)
			for relay := range sagaBuilder { // before the notice has come
				if s.Kill(relay); relay != survivor {
					s.Nodes[relay].Disk, s.Nodes[relay].Copies = core.Recovered{}, nil
				}
			}
			s.RestoresCopies, s.Intercept = true, nil
			s.Start(survivor)
			s.Start(2)
			s.Ticks(2)
			if s.blocks(14); s.included[body.ID()] == 0 {
				t.Error("it was acknowledged, and is in no batch")
			}
		})
	}
}

func TestAKeeperThatRestartsAfterASalvageReportsNoDamage(t *testing.T) {
	s, amended := removedUnawares(t)
	body := lasting(s, time.Minute)
	confirm(t, s, 0, body)
	s.Kill(0)
	s.RestoresCopies = true
	holdBack[core.Checkpoint](s, 1)
	s.Nodes[1].Roster = amended
	s.Relay(1).Follower().Adopt(chain.TrustIn(amended))
	s.Ticks(4)
	s.Kill(1)
	s.Start(1)
	s.Ticks(8)
	if _, back := s.Relay(1).Story(body.ID()); !back || s.Relay(1).Status().Damage > 0 {
		t.Errorf("its segment has come back: %v; its damage is %d", back, s.Relay(1).Status().Damage)
	}
}

// Clients send 92% of the rating throughout. Each keeper carries all of the void items.
func TestASalvageHasNoClientRefusedWithinTheRating(t *testing.T) {
	const relays, perTick = 4, 46
	refused := func(salvage bool) (refused int) {
		network := fixture.NewChain(relays, 1, time.Second)
		network.Genesis.RatedItemsPerS = 100
		s, amended := unawaresIn(t, network, genesis.Member{})
		nonce := 0
		load := func(first, ticks int) {
			for range ticks {
				for range perTick {
					nonce++
					it := lasting(s, time.Minute).Decode()
					it.Nonce = uint64(nonce)
					s.Submit(first+nonce%(relays-first), fixture.Must(it.Encode()))
				}
				s.Ticks(1)
			}
		}
		load(0, 30)
		s.Kill(0)
		for keeper := 1; keeper < relays && salvage; keeper++ {
			s.Relay(keeper).Follower().Adopt(chain.TrustIn(amended))
		}
		load(1, 30)
		for _, node := range s.Nodes {
			for _, a := range stage.Outcomes(node) {
				if a.Refusal != nil {
					refused++
				}
			}
		}
		return refused
	}
	if n := refused(false); n > 0 {
		t.Errorf("with no salvage, %d items were refused", n)
	}
	n := refused(true)
	knownbug.Expect(t, 167, n > 0, "%d items were refused", n)
}
