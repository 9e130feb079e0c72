package fold_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
	"pgregory.net/rapid"
)

const relays = 1024

var network = fixture.NewNetwork(relays, "free")

// node is relay 0's pool and folder. Its folds are real, so one that lacks a source panics.
type node struct {
	*fold.Folder
	pool   *pool.Pool
	ticks  int
	claims []fold.Claim // of this tick
	inputs int          // of the last fold
	proof.System
}

func newNode(profile string) *node {
	n := &node{pool: pool.New(network.Genesis), System: network.Prover}
	n.Folder = fold.New(n.pool, fixture.Must(proof.ProfileNamed(profile)), set.DefaultCadence.Of(0.4))
	n.pool.Advance(fixture.Tick)
	return n
}

func (n *node) row() set.Tick { return fixture.Tick + set.Tick(n.ticks) }

// receive takes a peer's verified aggregate, as a fetcher would.
func (n *node) receive(from genesis.Node, segments ...*set.Segment) {
	c := &fold.Whole{From: from, Aggregate: proof.Aggregate{Set: fixture.Must(set.Of(segments...)), Cutoff: fixture.Now}}
	c.Aggregate.Proof = fixture.Forge(network.Genesis.SetupSecret, network.ID, c.Aggregate.Statement())
	n.claims = append(n.claims, c)
	for s := range c.Aggregate.Set.Segments() {
		if r := n.pool.Row(s.Name().Row()); !r.Known.Has(s.Name().Origin) && n.Keeps(c) {
			r.Prove(s)
			n.Keep(c, []*set.Segment{s})
		}
	}
}

// Fold implements proof.System.
func (n *node) Fold(f proof.Fold) (proof.Proof, error) {
	if n.inputs = len(f.Inputs); f.Own != nil {
		n.inputs += len(f.Own.Parts)
	}
	return n.System.Fold(f)
}

// tick folds in so much time, with a segment of the node's own if own is not nil.
func (n *node) tick(own *proof.Own, takes time.Duration) {
	now := time.Duration(n.ticks) * set.DefaultTick
	n.Tick()
	most := n.Budget() - 1
	if own != nil {
		n.pool.Row(own.Segment.Name().Row()).Prove(own.Segment)
		most -= len(own.Parts)
	}
	rewrites := n.Ration(wire.SetBudget(network.Genesis)*5/8, nil, func(_ *pool.Row, added, dropped set.Bitmap) int {
		return wire.ChangeBytes + wire.RowBytes(added, dropped)
	})
	if _, task, _ := n.Start(now, fold.Plan{Cutoff: fixture.Now, Own: own, Claims: n.claims, Usual: most, Most: most, Rewrites: rewrites}); task != nil {
		n.Folded(now+takes, task.Run(n).(fold.Folded))
	}
	n.ticks, n.claims = n.ticks+1, nil
	n.pool.Advance(n.row())
}

func (n *node) live() []*set.Segment { return n.pool.Page(set.Name{}, 1<<30) }

func (n *node) settle(s *set.Segment) {
	var cell set.Bitmap
	cell.Add(s.Name().Origin)
	n.pool.Settle(s.Name().Row(), cell, func(*set.Segment) bool { return true })
}

func (n *node) unfolded(segments []*set.Segment) []*set.Segment {
	return slices.DeleteFunc(slices.Clone(segments), func(s *set.Segment) bool {
		return n.pool.Live(s.Name()) == nil || n.Aggregate().Set.Segment(s.Name()) == s
	})
}

func TestAClaimThatIsToGoFirstIsTakenBeforeOneThatAddsMore(t *testing.T) {
	n := newNode("free")
	alone := network.Segment(n.row(), 1, 0)
	n.receive(1, alone)
	n.receive(2, network.Segment(n.row(), 2, 0), network.Segment(n.row(), 3, 0))
	next, _, _ := n.Start(0, fold.Plan{
		Cutoff: fixture.Now, Claims: n.claims, Usual: 1, Most: 1,
		First: func(peer genesis.Node) bool { return peer == 1 }, Rewrites: func(set.RowID) bool { return true },
	})
	if folded := slices.Collect(next().Set.Segments()); !slices.Equal(folded, []*set.Segment{alone}) {
		t.Errorf("it has folded %d other segments", len(folded))
	}
}

// adversary outbids an honest peer in every tick, with more news than that has.
type adversary struct {
	News   int
	Rivals bool // it also has another version of the first of the honest peer's segments
}

func (a adversary) claim(peer genesis.Node, row set.Tick, honest []*set.Segment) (segments []*set.Segment) {
	for i := range a.News {
		segments = append(segments, network.Segment(row, 10*peer+i, 0))
	}
	if a.Rivals {
		segments = append(segments, network.Segment(honest[0].Name().Tick, honest[0].Name().Origin, 1))
	}
	return segments
}

func TestALiveSegmentIsAlwaysCoveredAndNoCoverWaitsForEver(t *testing.T) {
	adversaries := rapid.Custom(func(t *rapid.T) adversary {
		return adversary{News: rapid.IntRange(3, 5).Draw(t, "news"), Rivals: rapid.Bool().Draw(t, "rivals")}
	})
	rapid.Check(t, func(t *rapid.T) {
		n := newNode(rapid.SampledFrom([]string{"laptop", "rated*8", "rated"}).Draw(t, "prover"))
		plans, busy := rapid.SliceOfN(adversaries, 1, 4).Draw(t, "adversaries"), rapid.Bool().Draw(t, "has clients")
		honest := []*set.Segment{network.Segment(n.row(), 1, 0), network.Segment(n.row(), 2, 0)}
		n.receive(1, honest...)
		// Its cover is overdue after two ticks. It is the oldest, and a fold of one peer gives it every other turn.
		for range 2 + 2 {
			for i, a := range plans {
				n.receive(2+i, a.claim(2+i, n.row(), honest)...)
			}
			if rapid.Bool().Draw(t, "a block") {
				n.settle(rapid.SampledFrom(n.live()).Draw(t, "settled"))
			}
			var own *proof.Own
			if busy {
				own = network.Own(network.Segment(n.row(), 0, 0))
			}
			budget := n.Budget()
			if n.tick(own, 0); n.inputs > budget {
				t.Fatalf("a fold had %d inputs, and the budget was %d", n.inputs, budget)
			}
			for _, s := range n.live() {
				if c, ok := n.Coverage(s); !ok || c.Verify(s.IDs()[0], network.Prover) != nil {
					t.Fatalf("%v is live under no proof", s.Name())
				}
			}
		}
		if left := n.unfolded(honest); len(left) > 0 {
			t.Fatalf("%v is still not folded", left[0].Name())
		}
	})
}

func TestOnePeersCoversDoNotWaitBehindAllOfAnothers(t *testing.T) {
	n := newNode("laptop") // which folds two covers a tick
	for i := range 20 {
		n.receive(2, network.Segment(n.row()-1, 10+i, 0))
	}
	honest := []*set.Segment{network.Segment(n.row(), 1, 0)}
	n.receive(1, honest...)
	for range 3 {
		n.receive(3, network.Segment(n.row(), 3, 0), network.Segment(n.row(), 4, 0)) // these add most
		n.receive(4, network.Segment(n.row(), 5, 0), network.Segment(n.row(), 6, 0))
		n.tick(nil, 0)
	}
	if len(n.unfolded(honest)) > 0 {
		t.Error("the honest peer's one cover has not had its turn")
	}
}

func TestTheBudgetFollowsHowFastFoldsReallyAre(t *testing.T) {
	n := newNode("rated")
	budgetAfter := func(takes time.Duration) int {
		for range 20 {
			n.receive(1, network.Segment(n.row(), 1, 0))
			n.tick(nil, takes)
		}
		return n.Budget()
	}
	if idle, busy, again := n.Budget(), budgetAfter(100*time.Millisecond), budgetAfter(10*time.Millisecond); busy > idle/4 || again < idle-1 {
		t.Errorf("the budget went from %d to %d on a busy machine, and then to %d", idle, busy, again)
	}
}

func TestAFoldChangesNoMoreThanOneOfferCanTell(t *testing.T) {
	const rows = 200
	n, sender := newNode("rated"), publish.NewSender(set.Salt{})
	var old []*set.Segment
	for i := range rows * relays / 8 {
		old = append(old, network.Segment(n.row()-set.Tick(i%rows), 1+i/rows*8, 0))
	}
	n.receive(1, old...)
	for len(n.unfolded(old)) > 0 {
		n.tick(nil, 0)
		if sender.Offer(n.Aggregate().Set, fixture.Now, wire.SetBudget(network.Genesis)*3/4, nil); !sender.Current(n.Aggregate().Set) || n.ticks > 4 {
			t.Fatalf("fold %d does not fit an offer, or is one too many", n.ticks)
		}
	}
	if n.ticks < 2 {
		t.Error("the test's set fits one offer")
	}
}

func TestARecapTakesThePlaceOfItsBuildersCoversAndOfNoOthers(t *testing.T) {
	n := newNode("rated")
	var segments []*set.Segment
	for origin := range 5 {
		segments = append(segments, network.Segment(fixture.Tick, origin, 0))
		n.receive(7+origin/4, segments[origin]) // four from one peer, and one from another
	}
	rival := network.Segment(fixture.Tick, 3, 1)
	n.receive(7, segments[0], segments[1], segments[2], rival, segments[4])
	n.Recap(n.claims[len(n.claims)-1].(*fold.Whole))
	for peer, want := range map[genesis.Node]int{7: 2, 8: 1} {
		if _, covers := n.Leftovers(peer, 0, 1<<20); covers != want {
			t.Errorf("peer %d has %d covers, want %d", peer, covers, want)
		}
	}
	n.claims = nil
	if n.tick(nil, time.Millisecond); n.inputs > 3 || len(n.unfolded(segments)) > 0 {
		t.Errorf("a fold of %d inputs left out %v", n.inputs, n.unfolded(segments))
	}
}

func TestACoverKeepsNoBodiesAndOnlyTheRowsThatItIsFor(t *testing.T) {
	n := newNode("rated")
	old, beside, needed := network.Segment(fixture.Tick-1, 1, 0), network.Segment(fixture.Tick, 1, 1), network.Segment(fixture.Tick, 2, 2)
	n.receive(7, old, beside)
	n.receive(8, old, beside, needed)
	w := n.claims[1].(*fold.Whole)
	n.Trim(w, false)
	if kept := slices.Collect(w.Aggregate.Set.Segments()); len(kept) != 2 || !kept[0].IsStub() || !kept[1].IsStub() {
		t.Errorf("it keeps %v", kept)
	}
	if c, ok := n.Coverage(needed); !ok || c.Verify(needed.IDs()[0], network.Prover) != nil {
		t.Error("it no longer covers its cell")
	}
	n.claims = nil
	if n.tick(nil, time.Millisecond); len(n.unfolded(n.live())) > 0 {
		t.Error("it could not be folded")
	}
}

func TestASmallFreshSegmentIsNotCrowdedOutOfAnExtract(t *testing.T) {
	n, small := newNode("rated"), network.Segment(fixture.Tick-1, 9, 0)
	large := fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick, Origin: 1}, 0, slices.Repeat(network.Body(0), 100)))
	n.receive(7, small, large)
	wanted := []wire.Cells{{RowID: small.Name().Row()}, {RowID: large.Name().Row()}}
	wanted[0].Origins.Add(9)
	wanted[1].Origins.Add(1)
	if e, _ := n.Extract(wanted, nil, 4, wire.Weight(large)); !slices.Contains(e.Segments, small) {
		t.Errorf("the extract has only %v", e.Segments)
	}
}

func TestAGatheringInsistsOnlyOnOldRowsAndWithinItsInputs(t *testing.T) {
	const peers, usual = 8, 2
	for most, want := range map[int]int{5: 5, 100: peers + usual} {
		n := newNode("free")
		for peer := 1; peer <= peers; peer++ {
			n.receive(peer, network.Segment(n.row()-1, peer, 0))
			n.receive(peer, network.Segment(n.row(), peer, 0), network.Segment(n.row(), peers+peer, 0))
		}
		var wanted []wire.Cells
		for _, r := range n.pool.Rows() {
			wanted = append(wanted, wire.Cells{RowID: r.ID, Origins: r.Live})
		}
		g := n.Gather(wanted, nil, usual)
		if n.Insist(g, n.row()-1, nil, most); len(g.Inputs) != want || g.LeftOut() != (want == most) {
			t.Errorf("it took %d inputs of %d, want %d; some old segment is left out: %v", len(g.Inputs), most, want, g.LeftOut())
		}
	}
}
