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

// ignoreOffers has every call to an heir fail.
func ignoreOffers(s *stage.Stage) {
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if offer, offers := e.(bequest.Offer); offers {
			s.Post(from, offer.Failure())
			return nil
		}
		return e
	}
}

// proposal returns what a builder would propose now.
func proposal(t *testing.T, s *stage.Stage, builder genesis.Node) proof.Aggregate {
	t.Helper()
	s.Nodes[builder].Effects = nil
	s.Post(builder, core.Propose{Request: 1})
	s.Ticks(1)
	p := stage.Effects[core.Proposed](s.Nodes[builder])[0]
	if p.Refusal != nil {
		t.Fatal(p.Refusal)
	}
	if err := s.Prover.Verify(p.Aggregate.Statement(), p.Aggregate.Proof); err != nil {
		t.Fatal(err)
	}
	return p.Aggregate
}

// unproposed counts those of some items that the last builder's next block would not include.
func unproposed(t *testing.T, s *stage.Stage, bodies ...item.Body) int {
	t.Helper()
	lacking := map[item.ID]bool{}
	for _, body := range bodies {
		lacking[body.ID()] = true
	}
	for id := range fixture.Must(new(chain.Ledger).Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proposal(t, s, len(s.Nodes)-1))).Batch.Items() {
		delete(lacking, id)
	}
	return len(lacking)
}

func TestWhatABuilderVouchedForIsCarriedOnceThoughItsRelayHadBeenRemoved(t *testing.T) {
	const relays, builders = 5, 4
	for name, c := range map[string]struct{ restarts, wipes bool }{"as they hear of it": {}, "from their disks": {true, false}, "from another builder's disk": {true, true}} {
		t.Run(name, func(t *testing.T) {
			s := stage.New(fixture.NewChain(relays, builders, time.Second).With(fixture.Dated))
			finalize := lockedRemoval(s, 0)
			var bodies []item.Body
			for nonce := range 12 {
				bodies = append(bodies, lasting(s, time.Minute+time.Duration(nonce)*time.Millisecond))
				if accept(t, s, 0, bodies[nonce]); nonce%4 == 3 {
					confirm(t, s, 0, bodies[nonce])
				}
			}
			if c.wipes {
				s.Ticks(4) // so that the builder which keeps its disk is among those that vouched
			}
			finalize()
			wipeRelays(s)
			for builder := relays; builder < len(s.Nodes) && c.restarts; builder++ {
				if c.wipes && builder != relays {
					s.Nodes[builder].Replicas = nil
				}
				restart(s, builder)
			}
			s.Ticks(24)
			if lacking := slices.DeleteFunc(slices.Clone(bodies), s.Covered); len(lacking) > 0 || unproposed(t, s, bodies...) > 0 {
				t.Errorf("the builder lacks %d of the %d items, or would not propose them", len(lacking), len(bodies))
			}
			if proposed := itemsIn(proposal(t, s, len(s.Nodes)-1)); proposed != len(bodies) {
				t.Errorf("the builder would propose %d items for the %d", proposed, len(bodies))
			}
		})
	}
}

func TestARemovedRelayTellsNoStoryThatItCannotEnd(t *testing.T) {
	s := stage.New(fixture.NewChain(3, 1, time.Second))
	finalize, body := lockedRemoval(s, 0), lasting(s, time.Minute)
	confirm(t, s, 0, body)
	s.Relay(0).Follower().Adopt(chain.TrustIn(finalize()))
	if s.Ticks(2); !s.Covered(body) {
		t.Fatal("the builder has dropped the item")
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
			ignoreOffers(s)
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
			s := sagaOf(t, fixture.NewChain(3, 4, time.Second).With(fixture.Dated))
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
			if s.blocks(12); s.included[body.ID()] == 0 {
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
			s := stage.New(fixture.NewChain(relays, 4, time.Second).With(fixture.NoExitQueue))
			finalize, body := lockedRemoval(s, leaver), lasting(s, time.Minute)
			confirm(t, s, 0, body)
			s.Intercept = func(from int, e core.Effect) core.Effect { // the others refuse its key
				if dial, ok := e.(core.Dial); ok && (from == leaver || dial.Peer == leaver) {
					s.Post(from, core.DialFailed{Peer: dial.Peer})
					return nil
				}
				return e
			}
			refusing := s.Intercept
			s.Intercept = func(from int, e core.Effect) core.Effect {
				if offer, ok := e.(bequest.Offer); ok {
					s.Post(from, offer.Failure())
					return nil
				}
				return refusing(from, e)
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
			s.Intercept = refusing
			if s.Ticks(4); unproposed(t, s, body) > 0 {
				t.Error("it was acknowledged, and no member has it")
			}
		})
	}
}

// removalUnderLoad has clients send 46 items a tick, of a rating of 50, while relay 0 has been removed unawares. It then
// dies, and they send some number a tick to the others. It counts relay 0's items that the builder's next block would not include, and all that were refused.
func removalUnderLoad(t *testing.T, perTick int, life time.Duration, removes bool) (lacking, refused int) {
	const relays = 4
	network := fixture.NewChain(relays, 1, time.Second)
	network.Genesis.RatedItemsPerS, network.Genesis.MaxProofBytes, network.AcceptsBehind = 100, 4<<10, true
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
	lacking = unproposed(t, s, void[:len(void)-24]...) // the last two ticks' rows are not ripe
	load(1, perTick, 4)
	lacking += unproposed(t, s, void[len(void)-24:]...)
	for ticks := 20; ticks <= 120; ticks += 20 { // no block is decided, so each must still have those that live
		load(1, perTick, min(20, ticks-4))
		lacking += unproposed(t, s, slices.DeleteFunc(slices.Clone(void), func(b item.Body) bool { return b.Expiry() <= s.Time().Add(2*time.Second) })...)
	}
	return lacking, refused
}

func TestARemovalHasNoClientRefusedWithinTheRating(t *testing.T) {
	t.Parallel()
	for _, removes := range []bool{false, true} {
		if lacking, refused := removalUnderLoad(t, 46, time.Minute, removes); refused > 0 || lacking > 0 {
			t.Errorf("with a removal: %v; %d items were refused, and the builder lacks %d of relay 0's", removes, refused, lacking)
		}
	}
}

func TestVoidSegmentsAreProposedInAnOverload(t *testing.T) {
	t.Parallel()
	if lacking, refused := removalUnderLoad(t, 100, 100*time.Second, true); refused == 0 || lacking > 0 {
		t.Errorf("%d items were refused, and the builder lacks %d void ones", refused, lacking)
	}
}

// Relay 0 has accepted items for 15 s since its removal, and the oldest have under 2 s left when the builder hears of it.
func TestTheNextBlockHasAllThatARemovedRelayAccepted(t *testing.T) {
	t.Parallel()
	late, _ := removalUnderLoad(t, 46, 17*time.Second, true)
	if late > 0 {
		t.Errorf("it lacks %d items", late)
	}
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

// forge proves a segment of so many new items, as any holder of its seat's key can.
func forge(s *stage.Stage, name set.Name, items int, next func() item.Body) []bequest.Asset {
	var bodies []byte
	for range items {
		bodies = append(bodies, next()...)
	}
	segment := fixture.Must(set.NewSegment(name, 0, bodies))
	a := proof.Aggregate{Set: fixture.Must(set.Of(segment))}
	a.Proof = fixture.Forge(s.Genesis.SetupSecret, s.ID, a.Statement())[:s.Genesis.ProofSizes().Most]
	return bequest.Under(nil, a.Input(), []*set.Segment{segment})
}

// give offers assets to the last builder under a seat's first key, and reports whether that holds the first of them a tick later.
func give(s *stage.Stage, giver genesis.Node, assets []bequest.Asset) bool {
	bequest.Offer{Assets: assets}.Make(s.CallHeir(bequest.Giver{Seat: giver}, len(s.Nodes)-1))
	s.Ticks(1)
	return slices.ContainsFunc(s.Builder().Orphans(assets[0].Name()), func(o *set.Segment) bool { return o.Digest() == assets[0].Digest() })
}

func ripeName(s *stage.Stage, origin int) set.Name {
	return set.Name{Tick: s.Genesis.Tick().At(s.Time()) - 10, Origin: origin}
}

func itemsIn(a proof.Aggregate) (items int) {
	for s := range a.Set.Segments() {
		items += s.Len()
	}
	return items
}

// A hostile builder and a hostile relay can make any number of segments that no voter has.
func TestEndlessBequestsTakeASmallPartOfABlockAndKeepNoItemOut(t *testing.T) {
	t.Parallel()
	const mostDoubtful = 2048
	if items := blockAmidBequests(t, ignoreOffers); items > mostDoubtful {
		t.Errorf("the block has %d items that no voter has", items)
	}
	// The builder passes on the relay's allowance: about 2.4 bundles, and 4 ticks of the rating, of which a twentieth comes back in each tick.
	const allowance = 625*24/10 + 4*500 + 30*500/20
	if items := blockAmidBequests(t, func(*stage.Stage) {}); items > mostDoubtful+allowance {
		t.Errorf("the block has %d of the hostile relay's items", items)
	}
}

// blockAmidBequests returns how many items a block has beside the honest ones.
func blockAmidBequests(t *testing.T, prepare func(*stage.Stage)) int {
	const relays, hostileRelay, hostileBuilder = 4, 3, 4
	network := fixture.NewChain(relays, 4, time.Second)
	network.Genesis.RatedItemsPerS, network.Genesis.MaxProofBytes = 1000, 4<<10
	s := stage.New(network)
	prepare(s)
	next, honest := newItems(s), []item.Body(nil)
	for range 24 {
		honest = append(honest, next())
		if accept(t, s, 0, honest[len(honest)-1]); !give(s, hostileBuilder, forge(s, ripeName(s, hostileRelay), 500, next)) {
			t.Fatal("the bequest was refused")
		}
	}
	honest = append(honest, next())
	give(s, hostileBuilder+1, forge(s, ripeName(s, 1), 1, func() item.Body { return honest[len(honest)-1] }))
	s.Ticks(3)
	if lacking := unproposed(t, s, honest...); lacking > 0 {
		t.Errorf("the block lacks %d honest items", lacking)
	}
	return itemsIn(proposal(t, s, len(s.Nodes)-1)) - len(honest)
}

// A thief has the key of relay 0, which has been removed. It dates its segments within that key's term.
func TestAFormerKeyGivesNoMoreThanOneRelayCanHold(t *testing.T) {
	t.Parallel()
	const relays, rating, ticks, each = 4, 8, 160, 64 // the rating is for a tick
	network := fixture.NewChain(relays, 1, time.Second)
	network.Genesis.RatedItemsPerS, network.Genesis.MaxProofBytes = 2*rating, 4<<10
	s := stage.New(network)
	name := ripeName(s, 0)
	lockedRemoval(s, 0)()
	s.Kill(0)
	s.Ticks(1)
	next, given := newItems(s), 0
	for range ticks {
		if give(s, 0, forge(s, name, each, next)) {
			given += each
		}
	}
	held := rating * ticksIn(item.MaxLifetime) * 5 / 4
	if given < held || given > held+s.Genesis.SegmentCeiling()+each {
		t.Errorf("the builder took %d items, and a relay can hold %d", given, held)
	}
}

// A thief has the key of relay 0, and a hostile builder helps it. After a halt, that builder may claim to have vouched meanwhile.
func TestNoBatchHasWhatARemovedKeySignsAfterItsTerm(t *testing.T) {
	t.Parallel()
	const accomplice = sagaBuilder + 1
	for _, halt := range []int{0, 30} {
		s := sagaOf(t, fixture.NewChain(3, 4, time.Second).With(fixture.Dated))
		s.Kill(0)
		seats, limits := roster.New(s.Genesis), chain.LimitsOf(s.Genesis)
		d := fixture.Must(s.ledger.Draft(s.ID, limits, 0, proof.Aggregate{Cutoff: s.Time()}))
		if err := d.Grant(seats, s.ID, roster.AppendRequests(nil, s.Request(seats, 0, genesis.Member{}, fixture.Key(3), fixture.Key(5), fixture.Key(6)))); err != nil {
			t.Fatal(err)
		}
		s.Ticks(1 + halt)
		removal := core.Finalized{Notice: chaintest.Commits{}.Sign(&d.Block), Census: s.ledger.Apply(d.Head, d.Batch)}
		for builder := sagaBuilder; builder < len(s.Nodes); builder++ {
			s.Post(builder, removal)
		}
		s.blocks(1)
		seats = removal.Notice.Amend(seats)
		from, end := seats.Amendments()[0].From, seats.Amendments()[0].From
		if halt > 0 {
			end = s.Genesis.Tick().At(s.ledger.Tip().Date()) + 6
		}
		s.blocks(10)
		next := newItems(s.Stage)
		for _, tick := range []set.Tick{from - 1, from, end - 1, end} {
			for giver, until := range map[genesis.Node]set.Tick{0: from, accomplice: end} {
				assets := forge(s.Stage, set.Name{Tick: tick}, 1, next)
				d, err := s.ledger.DraftWith(chain.Head{}, seats, s.ID, limits, 0, proof.Aggregate{Set: assets[0].Under.Open, Cutoff: s.Time()})
				if err == nil {
					checkName(t, d.Settlement, assets[0].Segment, s.Segment(tick, 0, 9), tick < from)
				}
				if taken := give(s.Stage, giver, assets); taken != (tick < until) || (err == nil) != (tick < end) {
					t.Errorf("after a halt of %d ticks, the builder takes from node %d a segment of %d ticks after the term: %v; and a block with it gives %v", halt, giver, tick-from, taken, err)
				}
			}
		}
	}
}

// checkName checks whether a settled segment takes its name. The seat's next key may need a void one's.
func checkName(t *testing.T, s *chain.Settlement, settled, next *set.Segment, takes bool) {
	t.Helper()
	if !s.Settles(settled) || s.Has(next) || s.HasRival(next) != takes || s.Rows()[0].Taken().Has(0) != takes {
		t.Errorf("a segment that should take its name: %v, is settled as %+v", takes, s.Rows())
	}
}

// The builder was cut off with relay 0, and the chain had gone on without them.
func TestWhatABuilderVouchedForTooLateGoesThroughAnotherRelay(t *testing.T) {
	s := stage.New(fixture.NewChain(3, 1, time.Second))
	var ledger chain.Ledger
	seats := roster.New(s.Genesis)
	var missed []core.Finalized
	for _, requests := range [][]byte{roster.AppendRequests(nil, s.Request(seats, 0, genesis.Member{}, fixture.Key(3))), nil} {
		d := fixture.Must(ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, proof.Aggregate{Cutoff: s.Time()}))
		if requests != nil && d.Grant(seats, s.ID, requests) != nil {
			t.Fatal("the removal is not granted")
		}
		missed = append(missed, core.Finalized{Notice: chaintest.Commits{}.Sign(&d.Block), Census: ledger.Apply(d.Head, d.Batch)})
		s.Ticks(7)
	}
	body := lasting(s, time.Minute)
	confirm(t, s, 0, body)
	s.Kill(0)
	for _, e := range missed {
		s.Post(3, e)
	}
	s.Ticks(8)
	d, err := ledger.DraftWith(chain.Head{}, missed[0].Notice.Amend(seats), s.ID, chain.LimitsOf(s.Genesis), 0, proposal(t, s, 3))
	if err != nil || d.Head.Items != 1 {
		t.Errorf("the next block lacks the item, or is unfit: %v", err)
	}
}

func TestARelayThatHearsOfNoBlockForATrustingPeriodAcceptsNothing(t *testing.T) {
	const period = 20 * time.Second
	network := fixture.NewChain(3, 1, time.Second)
	network.Genesis.TimeMs, network.Genesis.TrustingPeriodMs = int64(fixture.Now), period.Milliseconds()
	s := sagaOf(t, network)
	s.Ticks(ticksIn(period) - 8)
	accept(t, s.Stage, 0, lasting(s.Stage, time.Minute))
	s.Ticks(8)
	if code := answer(t)(s.Submit(0, lasting(s.Stage, time.Minute))); code != core.CodeNotReady {
		t.Errorf("it answers %q", code)
	}
}

// Three twins signed each of 20 names. Every builder had other versions, and the twins are gone.
func TestEachBlockTakesAnotherTwinsSegmentsWhoeverProposes(t *testing.T) {
	t.Parallel()
	if left := includeTwins(t, 20, 0); left > 0 {
		t.Errorf("%d items are in no batch", left)
	}
}

// These would fill ten blocks more, if no proposer knew that the voters hold them.
func TestBusyTwinsTakeNoMoreBlocksOnceEveryBuilderHasTheirSegments(t *testing.T) {
	t.Parallel()
	if left := includeTwins(t, 500, 12); left > 0 {
		t.Errorf("%d items are in no batch", left)
	}
}

func TestBusyTwinsSegmentsReachEveryBuilderByTheNextBlock(t *testing.T) {
	t.Parallel()
	left := includeTwins(t, 500, 0)
	knownbug.Expect(t, 520, left > 0, "%d items need further blocks", left)
}

// includeTwins makes a block for each twin, with a pause of some ticks after the first. It counts the items that those lack.
func includeTwins(t *testing.T, each, pause int) (left int) {
	const twins, names = 3, 20
	network := fixture.NewChain(3, twins+1, time.Second).With(fixture.Dated)
	network.Genesis.RatedItemsPerS = 4000
	s := sagaOf(t, network)
	var bodies []item.Body
	newItem, first := newItems(s.Stage), ripeName(s.Stage, 0)
	next := func() item.Body { bodies = append(bodies, newItem()); return bodies[len(bodies)-1] }
	s.Kill(0)
	for twin := range twins {
		var column []*set.Segment
		for i := range names {
			column = append(column, forge(s.Stage, set.Name{Tick: first.Tick - set.Tick(i)}, each, next)[0].Segment)
		}
		a := proof.Aggregate{Set: fixture.Must(set.Of(column...))}
		a.Proof = fixture.Forge(s.Genesis.SetupSecret, s.ID, a.Statement())
		s.Post(sagaBuilder+twin, core.Received{Peer: sagaBuilder + twins, Message: &wire.Export{Cutoff: a.Cutoff, Set: a.Set}})
		s.Post(sagaBuilder+twin, core.Received{Peer: sagaBuilder + twins, Message: &wire.Proof{Proof: a.Proof}})
	}
	s.Ticks(2)
	s.blocks(1)
	s.Ticks(pause)
	s.blocks(twins - 1)
	included := func(b item.Body) bool { return s.included[b.ID()] != 0 }
	bodies = slices.DeleteFunc(bodies, included)
	left = len(bodies)
	if s.blocks(8); len(slices.DeleteFunc(bodies, included)) > 0 {
		t.Error("some items are never included")
	}
	if len(s.Builder().Orphans(first)) > 0 || itemsIn(proposal(t, s.Stage, sagaBuilder)) > 0 {
		t.Error("a builder still holds a segment that has been settled")
	}
	return left
}

func TestReplicasGoOnceTheirBatchIsWitnessed(t *testing.T) {
	s := newSaga(t)
	confirm(t, s.Stage, 0, lasting(s.Stage, time.Minute))
	if s.blocks(8); len(s.Nodes[sagaBuilder].Replicas) > 0 {
		t.Errorf("the builder still has %d replicas", len(s.Nodes[sagaBuilder].Replicas))
	}
}
