package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/machine/builder"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// plant makes segments live at one builder of withHostile's, as far as their credit goes.
func plant(s *stage.Stage, builder genesis.Node, segments ...*set.Segment) {
	a := proof.Aggregate{Set: fixture.Must(set.Of(segments...))}
	from := hostileBuilder + (builder-hostileBuilder+1)%len(s.Genesis.Builders)
	s.Post(builder, core.Received{Peer: from, Message: &wire.Export{Set: a.Set}})
	s.Post(builder, core.Received{Peer: from, Message: &wire.Proof{Proof: fixture.Forge(s.Genesis.SetupSecret, s.ID, a.Statement())}})
}

// decide makes a builder's proposal the next batch. It takes a tick.
func decide(t *testing.T, s *stage.Stage, ledger *chain.Ledger, proposer genesis.Node) set.Set {
	t.Helper()
	return finalize(s, ledger, proposal(t, s, proposer))
}

func finalize(s *stage.Stage, ledger *chain.Ledger, a proof.Aggregate) set.Set {
	d := fixture.Must(ledger.Draft(s.ID, chain.LimitsOf(s.Genesis), 0, a))
	e := core.Finalized{Notice: chaintest.Commits{}.Sign(&d.Block), Census: ledger.Apply(d.Head, d.Batch)}
	for builder := len(s.Genesis.Relays); builder < len(s.Nodes); builder++ {
		s.Post(builder, e)
	}
	return a.Set
}

// rivalry returns what has the hostile tenth give each builder another version of this tick's segments, within the rating.
// That is almost twice what a builder may bequeath.
func rivalry(s *stage.Stage, links ...set.Link) func() {
	var bodies []byte
	for nonce := range 300 {
		it := lasting(s, time.Minute).Decode()
		it.Nonce, it.Payload = uint64(nonce), make([]byte, item.MaxPayload)
		bodies = append(bodies, fixture.Must(it.Encode())...)
	}
	return func() {
		for builder := hostileBuilder; builder < len(s.Nodes); builder++ {
			var versions []*set.Segment
			for _, origin := range hostileTenth {
				name := set.Name{Tick: s.Genesis.Tick().At(s.Time()), Origin: origin}
				versions = append(versions, fixture.Must(set.NewSegment(name, uint16(builder), bodies, links...)))
			}
			plant(s, builder, versions...)
		}
	}
}

// Relay 0's twins have died. Two builders of four vouched for each one's last segment, so both said `replicated`.
func TestHostileRivalsKeepOutNothingThatWasVouchedFor(t *testing.T) {
	t.Parallel()
	for _, siege := range []int{20, 22} { // so that each twin's segment is the first to be proposed
		includeTwinsAmidRivals(t, siege)
	}
}

func includeTwinsAmidRivals(t *testing.T, siege int) {
	const within = 12 // blocks, of a tick each
	s := withHostile()
	s.Kill(0)
	attack, next := rivalry(s), newItems(s)
	var ledger chain.Ledger
	var owed []*set.Segment
	for block := range siege + within {
		if block == siege {
			name := set.Name{Tick: s.Genesis.Tick().At(s.Time())}
			owed = []*set.Segment{forge(s, name, 1000, next)[0].Segment, forge(s, name, 1000, next)[0].Segment}
			for i := range s.Genesis.Builders {
				plant(s, hostileBuilder+i, owed[i/2])
			}
		} else {
			attack()
		}
		decided := decide(t, s, &ledger, hostileBuilder+block%4)
		owed = slices.DeleteFunc(owed, func(o *set.Segment) bool { return decided.Segment(o.Name()) == o })
	}
	if len(owed) > 0 {
		t.Errorf("after %d blocks, %d of the two segments are in none", within, len(owed))
	}
}

func TestABuilderVouchesForNoMoreRivalsThanItCanPassOn(t *testing.T) {
	t.Parallel()
	s := withHostile()
	attack, last := rivalry(s), s.Nodes[len(s.Nodes)-1]
	var ledger chain.Ledger
	for range 16 {
		attack()
		decide(t, s, &ledger, hostileBuilder)
	}
	last.Effects = nil
	common := forge(s, set.Name{Tick: s.Genesis.Tick().At(s.Time()), Origin: hostileTenth[0]}, 1, newItems(s))[0].Segment
	for builder := hostileBuilder; builder < len(s.Nodes); builder++ {
		plant(s, builder, common)
	}
	for range 7 {
		s.Ticks(1)
		attack()
	}
	var synced []*set.Segment
	for _, r := range stage.Effects[core.Replica](last) {
		synced = append(synced, r.Segments...)
	}
	if !slices.Contains(synced, common) {
		t.Error("it has not vouched for the segment that every builder was given")
	}
	for _, vouched := range synced {
		holders, same := 0, func(held *set.Segment) bool { return held != nil && held.Digest() == vouched.Digest() }
		for _, node := range s.Nodes[hostileBuilder:] {
			if b := node.Machine.(*builder.Builder); slices.ContainsFunc(append(b.Orphans(vouched.Name()), b.Segment(vouched.Name())), same) {
				holders++
			}
		}
		if holders < chain.Quorum(len(s.Genesis.Builders)) {
			t.Errorf("it has vouched for a segment that only %d builders hold", holders)
		}
	}
}

// One builder had the twin's segment. It has passed that on amid many bequests of rivals, and never proposes.
func TestRivalsThatEveryHeirHoldsKeepNoOtherOrphanOut(t *testing.T) {
	t.Parallel()
	const giver, bequests = hostileBuilder, 24
	s := withHostile()
	s.Kill(0)
	next := newItems(s)
	bequeath := func(assets []bequest.Asset) {
		for heir := giver + 1; heir < len(s.Nodes); heir++ {
			bequest.Offer{Assets: assets}.Make(s.CallHeir(bequest.Giver{Seat: giver}, heir))
		}
		s.Ticks(1)
	}
	for range bequests {
		bequeath(crumbs(s, hostileTenth, 1, 1, next))
	}
	twins := forge(s, ripeName(s, 0), 600, next)
	bequeath(twins)
	if s.Ticks(5); proposal(t, s, len(s.Nodes)-1).Set.Segment(twins[0].Name()) == nil {
		t.Error("the next block lacks the twin's segment")
	}
}

func TestTinyOrphansPushOutNoOtherOriginsOrphan(t *testing.T) {
	t.Parallel()
	s := withHostile()
	s.Kill(0)
	next := func() item.Body { return lasting(s, time.Minute) }
	twins := forge(s, ripeName(s, 0), 1, next)
	give(s, hostileBuilder, twins)
	for range 56 {
		give(s, hostileBuilder, crumbs(s, hostileTenth, 200, 1, next))
	}
	if len(s.Builder().Orphans(twins[0].Name())) == 0 {
		t.Error("the builder has forgotten the twin's segment")
	}
}

// amidBequests offers each relay so many items in each tick, of a rating of 100. A hostile builder and a hostile relay meanwhile give every
// builder eight times the rating. It makes a block in every other tick, and reports what the relays accepted in a tick, and the items in its block.
func amidBequests(t *testing.T, perTick []int, ticks int, report func(s *stage.Stage, tick int, accepted []item.ID, decided int)) {
	const relays, giver = 8, 8
	network := fixture.NewChain(relays, 4, time.Second)
	network.Genesis.RatedItemsPerS, network.Genesis.MaxProofBytes = 200, 4<<10
	s := stage.New(network)
	next := newItems(s)
	var ledger chain.Ledger
	for tick := range ticks {
		for relay, items := range perTick {
			for range items {
				s.Submit(relay, next())
			}
		}
		offer := bequest.Offer{Assets: crumbs(s, []int{relays - 1}, 20, 40, next)}
		for heir := giver + 1; heir < len(s.Nodes); heir++ {
			if offer.Make(s.CallHeir(bequest.Giver{Seat: giver}, heir)).Failed {
				t.Fatal("the bequest was refused")
			}
		}
		decided := 0
		if tick%2 == 0 {
			s.Ticks(1)
		} else {
			decided = itemsIn(proof.Aggregate{Set: decide(t, s, &ledger, len(s.Nodes)-1)})
		}
		var accepted []item.ID
		for _, node := range s.Nodes {
			for _, e := range stage.Effects[core.Taken](node) {
				accepted = append(accepted, e.Stories[0].ID)
			}
			node.Effects = nil
		}
		report(s, tick, accepted, decided)
	}
}

func TestEndlessBequestsMakeNoClientLate(t *testing.T) {
	t.Parallel()
	for name, perTick := range map[string][]int{"within the rating": {40, 8, 8, 8, 8, 8, 8}, "in an overload": {60, 30, 30, 30, 30, 30, 30}} {
		uncovered := map[item.ID]int{}
		amidBequests(t, perTick, 50, func(s *stage.Stage, tick int, accepted []item.ID, _ int) {
			for _, id := range accepted {
				uncovered[id] = tick
			}
			for id, since := range uncovered {
				if _, held := s.Builder().Story(id); held {
					delete(uncovered, id)
				} else if tick == since+4 {
					t.Fatalf("%s, an item of tick %d is late", name, since)
				}
			}
		})
	}
}

func TestEndlessBequestsAddNothingToAnOverload(t *testing.T) {
	t.Parallel()
	const rating, warm, ticks = 100, 20, 16 // the rating is for a tick
	clients, carried := 0, 0
	amidBequests(t, slices.Repeat([]int{29}, 7), warm+ticks, func(_ *stage.Stage, tick int, accepted []item.ID, decided int) {
		if tick >= warm {
			clients, carried = clients+len(accepted), carried+decided
		}
	})
	if carried > rating*ticks*5/4 || clients < rating*ticks*9/10 || carried <= clients {
		t.Errorf("the rating is %d items, and the blocks had %d, of which %d were clients'", rating*ticks, carried, clients)
	}
}
