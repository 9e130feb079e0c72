package relay_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// lockedRemoval drafts a block that vacates a seat, as one that is locked through a halt. It returns once the removal
// would be in force, and nobody knows of it. Finalize has the builders that run hear of it, and any node that starts later.
func lockedRemoval(s *stage.Stage, seat genesis.Node) (finalize func() *roster.Roster) {
	r, relays := roster.New(s.Genesis), len(s.Genesis.Relays)
	var signers []genesis.Key
	for builder := range s.Genesis.Builders {
		signers = append(signers, fixture.Key(relays+builder))
	}
	d := fixture.Must(new(chain.Ledger).Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: s.Time()}))
	if err := d.Grant(r, s.ID, roster.AppendRequests(nil, s.Request(r, seat, genesis.Member{}, signers...))); err != nil {
		panic(err)
	}
	s.Ticks(roster.LeadTicks + 2)
	return func() *roster.Roster {
		n := chaintest.Commits{}.Sign(&d.Block)
		for self, node := range s.Nodes {
			if node.Roster = n.Amend(r); self >= relays {
				s.Post(self, core.Finalized{Notice: n})
			}
		}
		return n.Amend(r)
	}
}

// wipeRelays starts the relays again on empty disks, but for relay 0, which stays down.
func wipeRelays(s *stage.Stage) {
	for relay := range s.Genesis.Relays {
		s.Kill(relay)
		s.Nodes[relay].Disk = core.Recovered{}
	}
	for relay := 1; relay < len(s.Genesis.Relays); relay++ {
		s.Start(relay)
	}
}

func restart(s *stage.Stage, n genesis.Node) {
	s.RestoresReplicas = true
	s.Kill(n)
	s.Start(n)
}

// ignoreOffers has the first so many bequests of builders come to nothing, as when their heirs lie, die or restart.
func ignoreOffers(s *stage.Stage, count int) {
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if _, offers := e.(bequest.Offer); offers && count > 0 {
			count--
			return nil
		}
		return e
	}
}

func TestWhatABuilderVouchedForIsCarriedOnceThoughItsRelayHadBeenRemoved(t *testing.T) {
	const relays, builders = 5, 4
	for name, c := range map[string]struct {
		restarts bool
		ignored  int
	}{"as they hear of it": {}, "from their disks": {restarts: true}, "after three heirs have failed": {ignored: 3 * builders}} {
		t.Run(name, func(t *testing.T) {
			s := stage.New(fixture.NewChain(relays, builders, time.Second))
			finalize := lockedRemoval(s, 0)
			var bodies []item.Body
			for nonce := range 12 {
				bodies = append(bodies, lasting(s, time.Minute+time.Duration(nonce)*time.Millisecond))
				if accept(t, s, 0, bodies[nonce]); nonce%4 == 3 {
					confirm(t, s, 0, bodies[nonce])
				}
			}
			finalize()
			wipeRelays(s)
			for builder := relays; builder < len(s.Nodes) && c.restarts; builder++ {
				restart(s, builder)
			}
			if s.Ticks(2); s.Covered(bodies[0]) {
				t.Fatal("the builder carries a void segment")
			}
			ignoreOffers(s, c.ignored)
			s.Ticks(6 * bequest.TurnTicks)
			if lacking := slices.DeleteFunc(slices.Clone(bodies), s.Covered); len(lacking) > 0 || s.Builder().Status().Items != len(bodies) {
				t.Errorf("the builder lacks %d of the %d items, and holds %d", len(lacking), len(bodies), s.Builder().Status().Items)
			}
		})
	}
}

func TestARemovedRelayTellsNoStoryThatItCannotEnd(t *testing.T) {
	s := stage.New(fixture.NewChain(3, 1, time.Second))
	finalize, body := lockedRemoval(s, 0), lasting(s, time.Minute)
	confirm(t, s, 0, body)
	s.Relay(0).Follower().Adopt(chain.TrustIn(finalize()))
	if s.Ticks(3 * bequest.TurnTicks); !s.Covered(body) {
		t.Fatal("no heir carried the item")
	}
	if story, _, refusal := s.Relay(0).Tell(body.ID()); refusal == nil || refusal.Code != "removed" {
		t.Errorf("the builder has the item, and its relay says %q: %v", story.State, refusal)
	}
}

// The batch that removed relay 0 is replaced before it is witnessed, so every node starts again with the old roster.
func TestNobodyDeletesAnItemForARemovalThatIsNotWitnessed(t *testing.T) {
	for name, survivor := range map[string]int{"its relay": 0, "a builder": 3} {
		t.Run(name, func(t *testing.T) {
			s := stage.New(fixture.NewChain(3, 1, time.Second))
			finalize, body := lockedRemoval(s, 0), lasting(s, time.Minute)
			confirm(t, s, 0, body)
			ignoreOffers(s, 100)
			s.Relay(0).Follower().Adopt(chain.TrustIn(finalize()))
			s.Ticks(40)
			s.RestoresReplicas = true
			for n, node := range s.Nodes {
				if s.Kill(n); n != survivor {
					node.Disk, node.Replicas = core.Recovered{}, nil
				}
				node.Roster = roster.New(s.Genesis)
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

// The proposer had the other twin's segment first. Those that vouched for this one never propose.
func TestATwinsItemIsIncludedFromAnyOneDisk(t *testing.T) {
	const holder = sagaBuilder + 1
	for name, c := range map[string]struct{ survivor, restarts int }{"its own": {0, 0}, "a builder's that runs": {holder, 0}, "a builder's that restarts": {holder, 1}} {
		t.Run(name, func(t *testing.T) {
			s := sagaOf(t, fixture.NewChain(3, 4, time.Second))
			s.Kill(sagaBuilder)
			s.Ticks(12)
			body := lasting(s.Stage, time.Minute)
			confirm(t, s.Stage, 0, body)
			s.Ticks(14) // for a checkpoint
			n, census := s.twinsNotice(body, 2)
			disk := s.Nodes[0].Disk
			if wipeRelays(s.Stage); c.survivor == 0 {
				s.Nodes[0].Disk = disk
				s.Start(0)
			}
			s.RestoresReplicas = true
			for builder := sagaBuilder; builder < len(s.Nodes); builder++ {
				if builder != c.survivor {
					s.Nodes[builder].Replicas = nil
				}
				if builder != c.survivor || c.restarts > 0 {
					restart(s.Stage, builder)
				}
				s.Post(builder, core.Finalized{Notice: n, Census: census})
			}
			s.Ticks(2)
			if s.blocks(2 * bequest.TurnTicks); s.included[body.ID()] == 0 {
				t.Error("it was acknowledged, and is in no batch")
			}
		})
	}
}

// The item's relay is gone, and the other builder that vouched for it has lost its disk, or lied.
func TestABuilderThatLeavesHandsOnWhatItVouchedFor(t *testing.T) {
	const relays, leaver = 4, 4
	for name, restarts := range map[string]bool{"while it runs": false, "from its disk": true} {
		t.Run(name, func(t *testing.T) {
			s := stage.New(fixture.NewChain(relays, 4, time.Second))
			finalize, body := lockedRemoval(s, leaver), lasting(s, time.Minute)
			confirm(t, s, 0, body)
			s.Intercept = func(from int, e core.Effect) core.Effect { // the others refuse its key
				if dial, ok := e.(core.Dial); ok && (from == leaver || dial.Peer == leaver) {
					s.Post(from, core.DialFailed{Peer: dial.Peer})
					return nil
				}
				return e
			}
			finalize()
			wipeRelays(s)
			for builder := leaver + 1; builder < len(s.Nodes); builder++ {
				s.Nodes[builder].Replicas = nil
				restart(s, builder)
			}
			if restarts {
				s.Kill(leaver)
				s.StartAs(leaver, 0)
			}
			if s.Ticks(20); s.Covered(body) {
				t.Fatal("another builder has the item")
			}
			handOn(t, s, leaver, 1, nil)
			if s.Ticks(8); !s.Covered(body) {
				t.Error("it was acknowledged, and no member has it")
			}
		})
	}
}

// salvageUnderLoad has clients send 46 items a tick, of a rating of 50, while relay 0 has been removed unawares. It then
// dies, and they send some number a tick to the others. It counts relay 0's items that the builder never had after that, and all that were refused.
func salvageUnderLoad(perTick int, life time.Duration, removes bool) (lacking, refused int) {
	const relays = 4
	network := fixture.NewChain(relays, 1, time.Second)
	network.Genesis.RatedItemsPerS, network.Genesis.MaxProofBytes = 100, 4<<10
	s, void := stage.New(network), []item.Body(nil)
	finalize, nonce := lockedRemoval(s, 0), 0
	load := func(first, perTick, ticks int) {
		for range ticks {
			for range perTick {
				nonce++
				it := lasting(s, life).Decode()
				it.Nonce = uint64(nonce)
				body, relay := fixture.Must(it.Encode()), first+nonce%(relays-first)
				if a, taken := s.Submit(relay, body); relay == 0 && taken && a.Refusal == nil {
					void = append(void, body)
				}
			}
			s.Ticks(1)
			for _, node := range s.Nodes {
				for _, a := range stage.Effects[core.Answer](node) {
					if a.Refusal != nil && a.Refusal.Code != core.CodeUnconfirmed {
						refused++
					}
				}
				node.Effects = nil
			}
		}
	}
	load(0, 46, 30)
	s.Ticks(1)
	if s.Kill(0); removes {
		finalize()
	}
	for range 30 {
		load(1, perTick, 4)
		void = slices.DeleteFunc(void, s.Covered)
	}
	return len(void), refused
}

func TestASalvageHasNoClientRefusedWithinTheRating(t *testing.T) {
	t.Parallel()
	for _, removes := range []bool{false, true} {
		if lacking, refused := salvageUnderLoad(46, time.Minute, removes); refused > 0 || lacking > 0 {
			t.Errorf("with a salvage: %v; %d items were refused, and the builder lacks %d of relay 0's", removes, refused, lacking)
		}
	}
}

func TestASalvageGoesOnInAnOverload(t *testing.T) {
	t.Parallel()
	if lacking, refused := salvageUnderLoad(100, 100*time.Second, true); refused == 0 || lacking > 0 {
		t.Errorf("%d items were refused, and the builder lacks %d void ones", refused, lacking)
	}
}

// Relay 0 has accepted items for 15 s since its removal, and the oldest have under 2 s left when the builder hears of it.
func TestASalvageIsDoneBeforeItsItemsExpire(t *testing.T) {
	t.Parallel()
	late, _ := salvageUnderLoad(46, 17*time.Second, true)
	knownbug.Expect(t, 38, late > 0, "%d void items never came again", late)
}

func newItems(s *stage.Stage) func() item.Body {
	nonce := uint64(0)
	return func() item.Body {
		it := lasting(s, 20*time.Second).Decode()
		nonce++
		it.Nonce = nonce
		return fixture.Must(it.Encode())
	}
}

// flood has the first builder give an heir 100 new items, unless that is still busy with the last.
func flood(t *testing.T, s *stage.Stage, heir int, next func() item.Body) (given int) {
	const items = 100
	builder := len(s.Genesis.Relays)
	if !s.Relay(heir).MayInherit(builder) {
		return 0
	}
	var bodies []byte
	for range items {
		bodies = append(bodies, next()...)
	}
	old := set.Name{Tick: s.Genesis.Tick().At(s.Time()) - 10, Origin: builder - 1}
	a := proof.Aggregate{Set: fixture.Must(set.Of(fixture.Must(set.NewSegment(old, 0, bodies))))}
	a.Proof = fixture.Forge(s.Genesis.SetupSecret, s.ID, a.Statement())[:s.Genesis.MaxProofBytes]
	if !s.Relay(heir).Inherit(builder, bequest.Bequest{Input: a.Input()}, nil) {
		t.Fatal("the bequest was refused")
	}
	return items
}

// A removed relay may have been far busier than its heir.
func TestInALargeNetworkAnHeirSalvagesFasterThanItsShare(t *testing.T) {
	t.Parallel()
	const relays, perTick, ticks = 60, 300, 30
	network := fixture.NewChain(relays, 1, time.Second)
	network.Genesis.RatedItemsPerS, network.Genesis.MaxProofBytes = 2*perTick, 4<<10
	s := stage.New(network)
	next, given := newItems(s), 0
	for tick := range 8 + ticks {
		for i := range perTick * 9 / 10 {
			s.Submit(i%relays, next())
		}
		if tick >= 8 {
			given += flood(t, s, 0, next)
		}
		s.Ticks(1)
		for _, node := range s.Nodes {
			node.Effects = nil
		}
	}
	t.Log(given)
	if given < ticks*perTick/20 {
		t.Errorf("it took on %d items in %d ticks", given, ticks)
	}
}

// A hostile builder and a hostile relay can make any number of segments that no batch has.
func TestEndlessBequestsMakeNoHeirsClientsLate(t *testing.T) {
	t.Parallel()
	const relays = 8
	for name, perTick := range map[string][]int{"within the rating": {40, 8, 8, 8, 8, 8, 8}, "in an overload": {60, 30, 30, 30, 30, 30, 30}} {
		network := fixture.NewChain(relays, 1, time.Second)
		network.Genesis.RatedItemsPerS, network.Genesis.MaxProofBytes = 200, 4<<10
		s := stage.New(network)
		next := newItems(s)
		var taken [][]item.ID // by tick
		for tick := range 50 {
			for relay, items := range perTick {
				for range items {
					s.Submit(relay, next())
				}
				if tick >= 12 {
					flood(t, s, relay, next)
				}
			}
			s.Ticks(1)
			taken = append(taken, nil)
			for _, node := range s.Nodes {
				for _, e := range stage.Effects[core.Taken](node) {
					taken[tick] = append(taken[tick], e.Story.ID)
				}
				node.Effects = nil
			}
			for _, id := range taken[max(0, tick-4)] {
				if _, held := s.Builder().Story(id); !held && tick >= 4 {
					t.Fatalf("%s, an item of tick %d is late", name, tick-4)
				}
			}
		}
	}
}

// In an overload, what the heirs carry for a hostile builder comes out of their clients' credit, and is at most half of it.
func TestEndlessBequestsAddNothingToAnOverload(t *testing.T) {
	t.Parallel()
	const relays, rating, warm, ticks = 8, 100, 20, 16 // the rating is for a tick
	network := fixture.NewChain(relays, 1, time.Second)
	network.Genesis.RatedItemsPerS, network.Genesis.MaxProofBytes = 2*rating, 4<<10
	s := stage.New(network)
	next, accepted, carried := newItems(s), 0, 0
	for tick := range warm + ticks {
		for relay := range relays {
			for range 2 * rating / relays {
				s.Submit(relay, next())
			}
			flood(t, s, relay, next)
		}
		s.Ticks(1)
		for _, node := range s.Nodes {
			if tick >= warm {
				accepted += len(stage.Effects[core.Taken](node))
				for _, e := range stage.Effects[core.Covered](node) {
					for _, segment := range e.Segments {
						carried += segment.Len()
					}
				}
			}
			node.Effects = nil
		}
	}
	if salvaged := carried - accepted; carried > rating*ticks*5/4 || salvaged > carried*3/5 || salvaged < carried/4 {
		t.Errorf("the rating is %d items, and the builder got %d, of which %d were clients'", rating*ticks, carried, accepted)
	}
}

func TestAnHeirThatRestartsAfterASalvageReportsNoDamage(t *testing.T) {
	s, body := removedInACut(t)
	heir := handOn(t, s, 0, 3, nil)[0]
	for tick := 0; s.Relay(heir).Segment(set.Name{Tick: s.Genesis.Tick().At(s.Time()) - 1, Origin: heir}) == nil; tick++ {
		if s.Ticks(1); tick == 8 {
			t.Fatal("the heir has made no segment")
		}
	}
	if len(s.Nodes[heir].Disk.Column.Set.Rows()) > 0 {
		t.Fatal("its checkpoint has the segment")
	}
	restart(s, heir)
	s.Ticks(8)
	if _, back := s.Relay(heir).Story(body.ID()); !back || s.Relay(heir).Status().Damage > 0 {
		t.Errorf("its segment has come back: %v; its damage is %d", back, s.Relay(heir).Status().Damage)
	}
}

func TestReplicasGoOnceTheirBatchIsWitnessed(t *testing.T) {
	s := newSaga(t)
	confirm(t, s.Stage, 0, lasting(s.Stage, time.Minute))
	if s.blocks(8); len(s.Nodes[sagaBuilder].Replicas) > 0 {
		t.Errorf("the builder still has %d replicas", len(s.Nodes[sagaBuilder].Replicas))
	}
}

func TestAnOrphanIsOfferedAgainIfItsHeirsSegmentGoesBeforeItIsSynced(t *testing.T) {
	const relays, builder = 5, 5
	s := stage.New(fixture.NewChain(relays, 1, time.Second))
	seats, ledger := roster.New(s.Genesis), new(chain.Ledger)
	removal := func(seat genesis.Node) (finalize func()) {
		d := fixture.Must(ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: s.Time()}))
		if err := d.Grant(seats, s.ID, roster.AppendRequests(nil, s.Request(seats, seat, genesis.Member{}, fixture.Key(builder)))); err != nil {
			t.Fatal(err)
		}
		return func() {
			n := chaintest.Commits{}.Sign(&d.Block)
			seats = n.Amend(seats)
			s.Kill(seat)
			s.Post(builder, core.Finalized{Notice: n, Census: ledger.Apply(d.Head, d.Batch)})
		}
	}
	finalize := removal(0)
	s.Ticks(roster.LeadTicks + 2)
	body := lasting(s, 110*time.Second)
	confirm(t, s, 0, body)
	finalize()

	// The next block removes the next turn's heir, and is decided late.
	ignoreOffers(s, 100)
	row := func() set.Tick { return s.Genesis.Tick().At(s.Time()) }
	for s.Ticks(4); row()%bequest.TurnTicks != 0; {
		s.Ticks(1)
	}
	heir, _ := bequest.HeirAt(s.Genesis, seats, 0, row()+2*bequest.TurnTicks)
	finalize = removal(heir)
	s.Ticks(2 * bequest.TurnTicks)
	s.Intercept, s.Nodes[builder].DiskError = nil, errors.New("full")
	if s.Ticks(bequest.TurnTicks); !s.Covered(body) {
		t.Fatal("the heir has not salvaged the item")
	}
	finalize()
	s.Nodes[builder].DiskError = nil
	if s.Ticks(2); s.Covered(body) {
		t.Fatal("the builder carries a void segment")
	}
	if s.Ticks(8 * bequest.TurnTicks); !s.Covered(body) {
		t.Error("the item was told as replicated, and the builder that has it on its disk offers it to nobody")
	}
}
