package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/machine/builder"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A relay's segments reach only a hostile builder, which passes on the second and not the first. Then the relay's disk is lost.
func TestAReplicatedItemWaitsForNoSegmentThatOneDiskCanLose(t *testing.T) {
	const hostile = sagaBuilder + 3
	s := withFourBuilders(t)
	s.blocks(4)
	carries := []wire.Kind{wire.KindOffer, wire.KindProof, wire.KindExport, wire.KindSegments, wire.KindHave}
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && from == 0 && slices.Contains(carries, send.Message.Kind()) {
			return nil
		}
		return e
	}
	first, second := lasting(s.Stage, 100*time.Second), lasting(s.Stage, 90*time.Second)
	accept(t, s.Stage, 0, first)
	s.Ticks(1)
	sent, _ := s.Submit(0, second)
	a := proof.Aggregate{Set: fixture.Must(set.Of(s.segmentOf(second)))}
	for builder := sagaBuilder; builder < hostile; builder++ {
		s.Post(builder, core.Received{Peer: hostile, Message: &wire.Export{Set: a.Set}})
		s.Post(builder, core.Received{Peer: hostile, Message: &wire.Proof{Proof: fixture.Forge(s.Genesis.SetupSecret, s.ID, a.Statement())}})
	}
	code := answer(t)(s.Await(0, sent.Request))
	s.Kill(0)
	s.Intercept = nil
	s.blocks(40)
	if code != "" || s.included[second.ID()] == 0 {
		t.Errorf("its relay answered %q, and the item is in none of %d honest blocks", code, s.ledger.Tip().Height-6)
	}
}

// Or else the later item's safety would rest on other disks than those that vouched for it.
func TestABuilderVouchesForNoSegmentWhoseLinkItLacks(t *testing.T) {
	s := withFourBuilders(t)
	s.blocks(4)
	name, body := set.Name{Tick: s.Genesis.Tick().At(s.Time())}, lasting(s.Stage, 100*time.Second)
	lacked := set.NewLink(name.Tick, name.Tick-1, s.Time().Add(15*time.Second), s.Genesis.Tick())
	s.Kill(0)
	s.Nodes[0].Disk.Column = s.Aggregate(fixture.Must(set.NewSegment(name, 0, body, lacked)))
	s.Start(0)
	for _, lapsed := range []bool{false, true} {
		s.Ticks(24)
		if story, _, _ := s.Relay(0).Tell(body.ID()); story.Replicated != lapsed {
			t.Errorf("the link has lapsed: %v; the story is %+v", lapsed, story)
		}
	}
}

// A thief leaves a segment that links to itself, which no honest builder proposes. The seat then gets a new key.
func TestASeatsNextKeyWaitsForNoSegmentOfTheLast(t *testing.T) {
	key := fixture.Key(99)
	s, amended := unawaresIn(t, fixture.NewChain(3, 1, time.Second), key.Relay("next:1"), func(s *stage.Stage) {
		name := set.Name{Tick: s.Genesis.Tick().At(s.Time())}
		a := s.Aggregate(fixture.Must(set.NewSegment(name, 0, lasting(s, 119*time.Second), set.Link{0, 0xff})))
		s.Kill(0)
		s.Nodes[0].Disk.Column = a
		s.Start(0)
		s.Ticks(8)
	})
	s.Kill(0)
	s.Nodes[0].Key, s.Nodes[0].Disk = key, core.Recovered{}
	for n, node := range s.Nodes {
		if node.Roster = amended; n == 1 || n == 2 {
			s.Relay(n).Follower().Adopt(chain.TrustIn(amended))
		}
	}
	s.Intercept = nil
	s.Ticks(2)
	s.Start(0)
	s.RecallAsWitnessed(0, amended)
	s.Ticks(30)
	body := lasting(s, time.Minute)
	accept(t, s, 0, body)
	s.Ticks(8)
	s.Nodes[3].Effects = nil
	s.Post(3, core.Propose{Request: 1, Had: func(set.Name, set.Term) bool { return false }})
	s.Ticks(1)
	if p := stage.Effects[core.Proposed](s.Nodes[3])[0]; !s.Covered(body) || p.Refusal != nil || itemsIn(p.Aggregate) == 0 {
		t.Errorf("the builder has the item: %v; it proposes %d items: %v", s.Covered(body), itemsIn(p.Aggregate), p.Refusal)
	}
}

// One twin's segment links to one that died with it. The other twin's has the same name and no link, and its builder is down.
func TestASegmentThatMustWaitKeepsNoRivalOutOfABlock(t *testing.T) {
	for _, linked := range []bool{false, true} {
		s := withFourBuilders(t)
		s.Kill(0)
		name, body := ripeName(s.Stage, 0), lasting(s.Stage, time.Minute)
		var links []set.Link
		if linked {
			links = append(links, set.NewLink(name.Tick, name.Tick-1, s.Time().Add(90*time.Second), s.Genesis.Tick()))
		}
		show := func(builder int, segment *set.Segment) {
			a := proof.Aggregate{Set: fixture.Must(set.Of(segment))}
			s.Post(builder, core.Received{Peer: sagaBuilder + 3, Message: &wire.Export{Set: a.Set}})
			s.Post(builder, core.Received{Peer: sagaBuilder + 3, Message: &wire.Proof{Proof: fixture.Forge(s.Genesis.SetupSecret, s.ID, a.Statement())}})
		}
		waits, free := fixture.Must(set.NewSegment(name, 0, lasting(s.Stage, 100*time.Second), links...)), fixture.Must(set.NewSegment(name, 0, body))
		show(sagaBuilder, waits)
		show(sagaBuilder+2, waits)
		show(sagaBuilder+1, free)
		s.Ticks(2)
		show(sagaBuilder+1, waits)
		show(sagaBuilder, free)
		s.Ticks(20)
		if s.blocks(20); s.included[body.ID()] == 0 {
			t.Errorf("the item is in none of 20 blocks; its rival has a link: %v", linked)
		}
	}
}

// No block shows up rivals that link to nothing.
func TestRivalsThatLinkToNothingHoldUpNothingThatWasVouchedFor(t *testing.T) {
	t.Parallel()
	if left := twinsThatExpire(20, 6*time.Second, set.Link{100, 0xff}); left > 0 {
		t.Errorf("%d of the two segments have expired", left)
	}
}

func TestABurstOfRivalsOutlastsNothingThatWasVouchedFor(t *testing.T) {
	t.Parallel()
	if left := twinsThatExpire(8, 6*time.Second); left > 0 {
		t.Errorf("%d of the two segments have expired, through 12 honest blocks", left)
	}
}

// twinsThatExpire plants two twins' segments after so many ticks of hostile rivals, with a block in each tick.
// The only honest builder that has the second gets no turn.
func twinsThatExpire(siege int, life time.Duration, links ...set.Link) int {
	s := withHostile()
	s.Kill(0)
	attack, newItem := rivalry(s, links...), newItems(s)
	next := func() item.Body {
		it := newItem().Decode()
		it.Expiry = s.Time().Add(life)
		return fixture.Must(it.Encode())
	}
	var ledger chain.Ledger
	var owed []*set.Segment
	for block := range siege + int(life/set.DefaultTick) {
		if block == siege {
			name := set.Name{Tick: s.Genesis.Tick().At(s.Time())}
			owed = []*set.Segment{forge(s, name, 1000, next)[0].Segment, forge(s, name, 1000, next)[0].Segment}
			for i := range s.Genesis.Builders {
				plant(s, hostileBuilder+i, owed[i/3])
			}
		} else {
			attack()
		}
		proposer := hostileBuilder + block%3
		s.Nodes[proposer].Effects = nil
		s.Post(proposer, core.Propose{Request: 1, Had: func(name set.Name, least set.Term) bool { return ledger.Had(name, least, s.Genesis.Tick()) }})
		s.Ticks(1)
		decided := finalize(s, &ledger, stage.Effects[core.Proposed](s.Nodes[proposer])[0].Aggregate)
		owed = slices.DeleteFunc(owed, func(o *set.Segment) bool { return holds(decided, o) })
	}
	return len(owed)
}

// strand has a hostile builder and one honest one vouch for two items, after which their relay logs a third.
// The relay then crashes with no checkpoint, the honest builder loses its disk, and the hostile one passes on only the second item.
func (s *saga) strand(t *testing.T) (first, second item.Body, passOn func(to ...int)) {
	const hostile, wiped = sagaBuilder + 1, sagaBuilder + 2
	s.blocks(4)
	carries := []wire.Kind{wire.KindOffer, wire.KindProof, wire.KindExport, wire.KindSegments, wire.KindHave}
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && slices.Contains(carries, send.Message.Kind()) {
			return nil
		}
		return withoutCheckpoints(from, e)
	}
	first, second = lasting(s.Stage, time.Minute), lasting(s.Stage, 30*time.Second)
	var segment *set.Segment
	for _, body := range []item.Body{first, second} {
		sent, _ := s.Submit(0, body)
		segment = s.segmentOf(body)
		s.export(segment, sagaBuilder, wiped, hostile)
		if code := answer(t)(s.Await(0, sent.Request)); code != "" {
			t.Fatalf("the relay answered %q", code)
		}
	}
	accept(t, s.Stage, 0, lasting(s.Stage, 40*time.Second))
	s.Kill(0)
	for _, n := range []int{wiped, hostile} {
		s.Kill(n)
		s.Nodes[n].Replicas = nil
		s.Start(n)
	}
	s.Intercept = nil
	s.Ticks(12)
	passOn = func(to ...int) { s.export(segment, hostile, to...) }
	passOn(sagaBuilder, wiped, sagaBuilder+3)
	s.Ticks(4)
	if _, held := s.Nodes[sagaBuilder].Machine.(*builder.Builder).Story(second.ID()); !held {
		t.Fatal("the proposer lacks the second item")
	}
	return first, second, passOn
}

// The relay could return with the first item at any time, so order and inclusion conflict.
func TestADeliveredItemWaitsForNoSegmentThatEveryHonestBuilderLacks(t *testing.T) {
	s := withFourBuilders(t)
	_, second, _ := s.strand(t)
	s.blocks(25)
	knownbug.Expect(t, 560, s.included[second.ID()] == 0, "every honest builder had the item, and it has expired")
}

// The hostile builder gives the relay its second segment back. That waits for the first, whose item is now only in the log.
func TestARestartLinksToNoSegmentThatWaitsForOneWhichTheRelayLacks(t *testing.T) {
	s := withFourBuilders(t)
	first, second, passOn := s.strand(t)
	s.Start(0)
	s.Ticks(1)
	passOn(0)
	if s.blocks(55); s.included[first.ID()] == 0 || s.included[second.ID()] < s.included[first.ID()] {
		t.Errorf("the items are in batches %d and %d, where 0 is none", s.included[first.ID()], s.included[second.ID()])
	}
}

// export has one builder send a segment to some others.
func (s *saga) export(segment *set.Segment, from int, to ...int) {
	a := proof.Aggregate{Set: fixture.Must(set.Of(segment))}
	for _, n := range to {
		s.Post(n, core.Received{Peer: from, Message: &wire.Export{Set: a.Set}})
		s.Post(n, core.Received{Peer: from, Message: &wire.Proof{Proof: fixture.Forge(s.Genesis.SetupSecret, s.ID, a.Statement())}})
	}
}
