package mesh_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func newStage(relays int) *stage.Stage { return stage.New(fixture.NewNetwork(relays, "free")) }

// rewrite passes every message through f, which returns nil to lose it.
func rewrite(s *stage.Stage, f func(from, to int, m wire.Message) wire.Message) {
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok {
			if send.Message = f(from, send.Peer, send.Message); send.Message == nil {
				return nil
			}
			return send
		}
		return e
	}
}

func withoutPushes(m wire.Message) wire.Message {
	if offer, ok := m.(*wire.Offer); ok {
		bare := *offer
		bare.Pushed = nil
		return &bare
	}
	return m
}

func convicted(s *stage.Stage) (peers []int) {
	for _, n := range s.Nodes {
		for _, h := range stage.Effects[core.Hangup](n) {
			if h.Guilty && !slices.Contains(peers, h.Peer) {
				peers = append(peers, h.Peer)
			}
		}
	}
	return peers
}

func wantEverywhere(t *testing.T, s *stage.Stage, items int, except ...int) {
	t.Helper()
	for i, n := range s.Nodes {
		if n.Machine != nil && !slices.Contains(except, i) && n.Status().Items != items {
			t.Errorf("node %d holds %d items, want %d", i, n.Status().Items, items)
		}
	}
}

func TestEachBodyIsPulledOnceByEachNode(t *testing.T) {
	const relays = 24
	s := newStage(relays)
	bodies := 0
	rewrite(s, func(_, _ int, m wire.Message) wire.Message {
		if answer, ok := m.(*wire.Segments); ok {
			bodies += len(answer.Segments)
		}
		return withoutPushes(m)
	})
	for r := range relays {
		s.Submit(r, s.Body(r))
	}
	s.Ticks(4)
	wantEverywhere(t, s, relays)
	if want := relays * relays; bodies != want { // to every other relay, and the builder
		t.Errorf("%d bodies crossed links, want %d", bodies, want)
	}
}

func TestBodiesWithoutAProofAreNeitherCoveredNorPassedOn(t *testing.T) {
	s := newStage(5)
	rewrite(s, func(from, _ int, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Proof); ok && from == 0 {
			return nil
		}
		return m
	})
	s.Submit(0, s.Body(1))
	s.Ticks(4)
	wantEverywhere(t, s, 0, 0)
}

func TestAnAlteredProofConvictsItsSender(t *testing.T) {
	s := newStage(5)
	rewrite(s, func(from, _ int, m wire.Message) wire.Message {
		if p, ok := m.(*wire.Proof); ok && from == 0 {
			altered := slices.Clone(p.Proof)
			altered[proof.Size-1]++
			return &wire.Proof{Proof: altered}
		}
		return m
	})
	s.Submit(0, s.Body(1))
	s.Ticks(3)
	wantEverywhere(t, s, 0, 0)
	if got := convicted(s); !slices.Equal(got, []int{0}) {
		t.Errorf("convicted %v, want relay 0", got)
	}
}

func TestALatePullGoesToAnotherPeerAndConvictsNobody(t *testing.T) {
	s := newStage(12)
	withholder := make(map[int]int) // for each node, the first peer that it asks never answers
	rewrite(s, func(from, to int, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Segments); ok {
			if first, asked := withholder[to]; !asked || first == from {
				withholder[to] = from
				return nil
			}
		}
		if offer, ok := m.(*wire.Offer); ok { // but an origin does hand over its own, or nobody could
			own := *offer
			own.Pushed = slices.DeleteFunc(slices.Clone(offer.Pushed), func(s *set.Segment) bool { return s.Name().Origin != from })
			return &own
		}
		return m
	})
	for r := range 9 {
		s.Submit(r, s.Body(r))
	}
	s.Ticks(6)
	wantEverywhere(t, s, 9)
	for i, n := range s.Nodes[:12] { // the builder has it all pushed by its origins
		if n.Status().LatePulls == 0 {
			t.Errorf("node %d saw no late pull", i)
		}
	}
	if got := convicted(s); got != nil {
		t.Errorf("convicted %v", got)
	}
}

func TestRivalSegmentsDoNotHoldUpTheirRow(t *testing.T) {
	const relays, liar = 8, 7
	s := newStage(relays)
	s.Submit(0, s.Body(0))
	tick := set.DefaultCadence.At(s.Time())
	for victim := range liar {
		// Each relay is told of its own version of the liar's segments, in every row that the item might be in.
		a := s.Aggregate(s.Segment(tick-1, liar, 100+victim), s.Segment(tick, liar, 200+victim), s.Segment(tick+1, liar, 300+victim))
		offer := publish.NewSender(set.Salt{1}).Whole(a.Set, a.Cutoff)
		offer.Pushed = slices.Collect(a.Set.Segments())
		s.Post(victim, core.Disconnected{Peer: liar})
		s.Post(victim, core.Connected{Peer: liar})
		s.Post(victim, core.Received{Peer: liar, Message: offer})
		s.Post(victim, core.Received{Peer: liar, Message: &wire.Proof{Proof: a.Proof}})
	}
	rewrite(s, func(from, to int, m wire.Message) wire.Message {
		if from == liar || to == liar {
			return nil
		}
		return m
	})
	s.Ticks(4)
	wantEverywhere(t, s, 4, liar)
	if got := convicted(s); got != nil || !s.Covered(s.Body(0)) {
		t.Errorf("convicted %v, and covered is %v", got, s.Covered(s.Body(0)))
	}
}

func TestAWipedNodeCatchesUpBeforeItIsReady(t *testing.T) {
	s := newStage(6)
	for i := range 12 {
		s.Submit(i%6, s.Body(i))
		s.Ticks(1)
	}
	s.Ticks(2)
	s.Kill(0)
	s.Nodes[0].Disk = core.Recovered{}
	s.Start(0)
	rewrite(s, func(_, to int, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Proof); ok && to == 0 {
			return nil
		}
		return m
	})
	if s.Ticks(8); s.Relay(0).Status().Ready {
		t.Fatal("ready without any of its peers' proofs")
	}
	s.Intercept = nil
	s.Submit(1, s.Body(99))
	s.Ticks(4)
	wantEverywhere(t, s, 13)
	if status := s.Relay(0).Status(); !status.Ready {
		t.Errorf("not ready: %s", status.NotReady)
	}
}

// ageBeats has the first so many nodes date their beats to a victim a minute back.
func ageBeats(s *stage.Stage, relays, victim int) {
	const back = time.Minute
	rewrite(s, func(from, to int, m wire.Message) wire.Message {
		beat, ok := m.(*wire.Beat)
		if !ok {
			return m
		}
		lie := *beat
		if from < relays && to == victim {
			lie.Time = beat.Time.Add(-back)
		} else if from == victim && to < relays && beat.Echo != 0 {
			lie.Echo = beat.Echo.Add(back)
		}
		return &lie
	})
}

func TestRelaysWhoseBeatsAreAllOldKeepNobodyFromBeingReady(t *testing.T) {
	const relays, builders = 6, 4
	for _, victim := range []int{0, relays} {
		s := stage.New(fixture.NewChain(relays, builders, 0))
		s.Submit(1, s.Body(1))
		s.Ticks(4)
		s.Kill(victim)
		s.Start(victim)
		ageBeats(s, relays, victim)
		s.Ticks(18)
		if status := s.Nodes[victim].Status(); !status.Ready || status.Items != 1 {
			t.Errorf("%s has %d items, and is not ready: %s", s.Genesis.Describe(victim), status.Items, status.NotReady)
		}
	}
}

func TestTheWaitForATurnCountsTowardsTheTenSecondsOfAReturn(t *testing.T) {
	const relays, builders = 6, 4
	s := stage.New(fixture.NewChain(relays, builders, 0))
	s.Kill(0)
	s.Nodes[0].Waited = mesh.Leisure(s.Genesis, 0)
	s.Start(0)
	ageBeats(s, relays, 0)
	if s.Pass(9*time.Second - s.Nodes[0].Waited); !s.Nodes[0].Status().Ready {
		t.Errorf("after 9 s in all, %s", s.Nodes[0].Status().NotReady)
	}
}

func TestTheRingsCloseOverDeadRelaysAndOpenAgain(t *testing.T) {
	const relays, dead = 40, 32
	s := newStage(relays)
	before := linksOf(s, relays-1)
	for r := range dead {
		s.Kill(r)
	}
	s.Ticks(4)
	s.Submit(relays-1, s.Body(1))
	s.Ticks(4)
	wantEverywhere(t, s, 1)
	for r := range dead {
		s.Start(r)
	}
	s.Ticks(10)
	wantEverywhere(t, s, 1)
	if after := linksOf(s, relays-1); !slices.Equal(before, after) {
		t.Errorf("the links were %v, and are %v", before, after)
	}
}

// A receiver that applies offers to a plain map ends up with the sender's set.
func TestOffersAgreeWithAPlainModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sender, printer := publish.NewSender(set.Salt{7}), set.NewPrinter(set.Salt{7})
		model := make(map[set.Name]set.Print)
		names := rapid.Custom(func(t *rapid.T) set.Name {
			return set.Name{Tick: set.Tick(rapid.IntRange(1, 4).Draw(t, "tick")), Origin: rapid.IntRange(0, 130).Draw(t, "origin")}
		})
		for range 5 {
			var segments []*set.Segment
			for _, n := range rapid.SliceOf(names).Draw(t, "set") {
				segments = append(segments, set.Stub(n, item.Hash{byte(n.Tick), byte(n.Origin)}))
			}
			next := fixture.Must(set.Of(segments...))
			for _, change := range sender.Whole(next, 0).Rows {
				applyChange(model, change)
			}
			count := 0
			for s := range next.Segments() {
				if count++; model[s.Name()] != printer.Print(s) {
					t.Fatalf("the receiver lacks %v", s.Name())
				}
			}
			if count != len(model) {
				t.Fatalf("the receiver has %d segments, want %d", len(model), count)
			}
		}
	})
}

func applyChange(model map[set.Name]set.Print, change wire.RowChange) {
	for n := range model {
		if n.Tick == change.Tick && (change.Root == item.Hash{} || change.Dropped.Has(n.Origin)) {
			delete(model, n)
		}
	}
	for i, origin := range slices.Collect(change.Added.All()) {
		model[set.Name{Tick: change.Tick, Origin: origin}] = change.Prints[i]
	}
}

func TestANewLinkGetsNoProofAtTheVeryEndOfATick(t *testing.T) {
	s := newStage(2)
	s.Submit(0, s.Body(0))
	s.Ticks(2)
	builder, relay := len(s.Nodes)-1, s.Nodes[0]
	s.Kill(builder)
	s.Ticks(2)

	// The stage began at a steady time of 0 and has run whole ticks, so the relay's next is at its phase.
	elapsed := s.Time().Sub(fixture.Now)
	late := elapsed + overlay.Phase(s.Genesis, 0) - 10*time.Millisecond
	for _, effect := range relay.Step(core.Now{Steady: late, Wall: fixture.Now.Add(late)}, core.Connected{Peer: builder}) {
		if send, ok := effect.(core.Send); ok {
			if _, ok := send.Message.(*wire.Proof); ok {
				t.Error("a proof went out 10 ms before the next tick")
			}
		}
	}
}

// When lines are full, more links to relays would fill them further. But the link to a builder is an item's short way.
func TestABuilderThatLagsGetsASubstituteAndARelayKeepsItsPlace(t *testing.T) {
	s := stage.New(fixture.NewChain(24, 4, time.Second))
	before := linksOf(s, 0)
	rewrite(s, func(from, to int, m wire.Message) wire.Message {
		if b, ok := m.(*wire.Beat); ok && to == 0 && slices.Contains(before, from) && b.Echo != 0 {
			late := *b
			late.Time, late.Echo = b.Time.Add(-2*time.Second), b.Echo.Add(-2*time.Second)
			return &late
		}
		return m
	})
	s.Ticks(2)
	after, relays := linksOf(s, 0), len(before)-overlay.MaxBuilderLinks
	if len(after) != len(before) || !slices.Equal(after[:relays], before[:relays]) || slices.Equal(after, before) {
		t.Errorf("relay 0 had the links %v, and has %v now that all of those lag", before, after)
	}
	s.Nodes[0].Effects = nil
	if s.Ticks(8); stage.Effects[core.Hangup](s.Nodes[0]) != nil {
		t.Errorf("the substitutes did not last: %v", stage.Effects[core.Hangup](s.Nodes[0]))
	}
}

func linksOf(s *stage.Stage, node int) (peers []int) {
	for _, l := range s.Nodes[node].Status().Links {
		peers = append(peers, l.Peer)
	}
	return peers
}

// The origin feeds two of the builders, and no other relay passes anything on.
func TestAnItemNeedsNoHonestRelayButItsOrigin(t *testing.T) {
	const relays, builders = 8, 4
	n := fixture.NewChain(relays, builders, time.Second)
	n.Genesis.Shards = 2
	s := stage.New(n)
	rewrite(s, func(from, _ int, m wire.Message) wire.Message {
		if from > 0 && from < relays && m.Kind() != wire.KindBeat {
			return nil
		}
		return m
	})
	s.Submit(0, s.Body(0))
	s.Ticks(6)
	for builder := relays; builder < relays+builders; builder++ {
		if items := s.Nodes[builder].Status().Items; items != 1 {
			t.Errorf("node %d holds %d items after six ticks", builder, items)
		}
	}
}

func TestPeersThatLieAboutTheTimeCannotMakeASetOutgrowItsLimit(t *testing.T) {
	s := newStage(4)
	rewrite(s, func(_, to int, m wire.Message) wire.Message {
		if b, ok := m.(*wire.Beat); ok && to == 0 {
			lie := *b
			lie.Time = b.Time.Add(time.Hour)
			return &lie
		}
		return m
	})
	for range wire.MaxRows + 20 {
		it := s.Body(0).Decode()
		it.Expiry = s.Time().Add(5 * time.Second)
		s.Submit(1, fixture.Must(it.Encode()))
		s.Ticks(1)
	}
	if status := s.Relay(0).Status(); status.Clock != "disputed" || status.Segments < wire.MaxRows-10 || convicted(s) != nil {
		t.Errorf("with its clock %s it holds %d segments, and %v were convicted", status.Clock, status.Segments, convicted(s))
	}
}

func TestAStandbyBringsWhatSilentInputsDoNot(t *testing.T) {
	n := fixture.NewNetwork(64, "free")
	n.Genesis.FanIn = 4
	s := stage.New(n)
	usedAs := func(use string) (peers []int) {
		for _, l := range s.Nodes[0].Status().Links {
			if l.Use == use {
				peers = append(peers, l.Peer)
			}
		}
		return peers
	}
	inputs, standbys := usedAs("input"), usedAs("standby")
	if len(inputs) != 4 || len(standbys) != 4 || *s.Nodes[0].Status().Shard != 0 {
		t.Fatalf("the inputs are %v, and the standbys %v", inputs, standbys)
	}
	rewrite(s, func(from, to int, m wire.Message) wire.Message {
		if to == 0 && slices.Contains(inputs, from) {
			return nil
		}
		return m
	})
	s.Submit(inputs[0], s.Body(0))
	if s.Ticks(4); s.Nodes[0].Status().Items != 1 || len(usedAs("standby")) > 2 {
		t.Errorf("it holds %d items, with the inputs %v", s.Nodes[0].Status().Items, usedAs("input"))
	}
}
