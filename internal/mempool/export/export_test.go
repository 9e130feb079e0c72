package export_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/export"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const feeds = 40

var network = fixture.NewChain(feeds, 4, time.Second)

// builder is an exporter's Owner. Its folds are real, and run when the test says.
type builder struct {
	*export.Exporter
	proof.System
	tasks   []core.Task
	now     time.Duration
	inputs  int
	exports []proof.Aggregate
}

func newBuilder() *builder {
	b := &builder{System: network.Prover}
	b.Exporter = export.New(network.Genesis, 4, false, b)
	return b
}

func (b *builder) Emit(e core.Effect)         { b.tasks = append(b.tasks, e.(core.Task)) }
func (b *builder) Time() item.Time            { return fixture.Now.Add(b.now) }
func (b *builder) Steady() time.Duration      { return b.now }
func (b *builder) UntilTick() time.Duration   { return 100 * time.Millisecond }
func (b *builder) Within(d time.Duration) int { return int(d / (5 * time.Millisecond)) }
func (b *builder) Price(inputs int) time.Duration {
	return time.Duration(inputs) * 5 * time.Millisecond
}
func (b *builder) Urgent(*set.Segment) bool                   { return false }
func (b *builder) Exported(a proof.Aggregate, _ []fold.Claim) { b.exports = append(b.exports, a) }

func (b *builder) Fold(f proof.Fold) (proof.Proof, error) {
	b.inputs += len(f.Inputs)
	return b.System.Fold(f)
}

func (b *builder) prove() {
	for ; len(b.tasks) > 0; b.tasks = b.tasks[1:] {
		b.Proven(b.tasks[0].Run(b).(export.Proven))
	}
}

func (b *builder) add(feed genesis.Node, segments ...*set.Segment) {
	b.Add(claim(feed, segments...), segments, nil, nil)
}

func claim(feed genesis.Node, segments ...*set.Segment) fold.Claim {
	c := &fold.Whole{From: feed, Aggregate: proof.Aggregate{Set: fixture.Must(set.Of(segments...))}}
	c.Aggregate.Proof = fixture.Forge(network.Genesis.SetupSecret, network.ID, c.Aggregate.Statement())
	return c
}

var bulk = slices.Repeat(network.Body(0), 200)

func TestEachFeedHasItsShareWhateverTheOthersBring(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, honest, row := newBuilder(), network.Segment(fixture.Tick, 0, 0), fixture.Tick
		if rapid.Bool().Draw(t, "aligned") {
			b = newAligned(8)
		}
		before := rapid.IntRange(0, 30).Draw(t, "claims before the honest one")
		for i := range before + 10 {
			if i == before {
				b.add(0, honest)
			}
			feed, segments := rapid.IntRange(1, 4).Draw(t, "feed"), make([]*set.Segment, rapid.IntRange(1, 2).Draw(t, "segments"))
			for j := range segments {
				segments[j], row = fixture.Must(set.NewSegment(set.Name{Tick: row, Origin: feed}, 0, bulk)), row-1
			}
			b.add(feed, segments...)
			b.prove()
		}
		b.Tick()
		b.at(0, export.FirstCut)
		b.prove()
		a := b.exports[0]
		if a.Set.Segment(honest.Name()) != honest || network.Prover.Verify(a.Statement(), a.Proof) != nil {
			t.Fatal("the honest feed's segment is not under the export's proof")
		}
		if size := wire.Size(&wire.Export{Set: a.Set}); size > wire.MaxExportBytes(network.Genesis) || b.inputs > 2*(2*5) { // two for each feed, and at worst as many parts
			t.Fatalf("five feeds cost %d bytes and %d inputs", size, b.inputs)
		}
	})
}

func TestFeedsAreFoldedAsTheyComeAndLittleIsLeftForTheTick(t *testing.T) {
	b := newBuilder()
	for feed := range feeds - 3 {
		b.add(feed, network.Segment(fixture.Tick, feed, 0))
		b.prove()
	}
	b.inputs = 0
	b.Tick()
	if b.prove(); len(b.exports[0].Set.Rows()[0].Segments()) != feeds-3 || b.inputs != 7+1 {
		t.Errorf("the export has %d segments, and its last fold had %d inputs", len(b.exports[0].Set.Rows()[0].Segments()), b.inputs)
	}
}

func TestExportsNeverQueueAndWhatIsStaleIsLeftToTheMesh(t *testing.T) {
	b := newBuilder()
	b.add(0, network.Segment(fixture.Tick, 0, 0))
	b.Tick()
	b.add(1, network.Segment(fixture.Tick, 1, 0))
	for range 3 {
		if b.Tick() {
			t.Fatal("an export was closed while the last was being proven")
		}
	}
	b.prove()
	b.Tick()
	if b.prove(); len(b.exports) != 2 || b.exports[1].Proof != nil {
		t.Errorf("%d exports, want the first and an empty one", len(b.exports))
	}
}

func TestARiderCostsNoInputAndIsExportedWhateverItsCarrierDoes(t *testing.T) {
	rider, own := network.Segment(fixture.Tick, 0, 0), network.Segment(fixture.Tick, 1, 0)
	for name, c := range map[string]struct {
		carried []*set.Segment // in the carrier's proof, if that comes
		inputs  int
	}{
		"it has the segment": {[]*set.Segment{rider, own}, 1},
		"it leaves it out":   {[]*set.Segment{own}, 2},
		"it has a rival":     {[]*set.Segment{network.Segment(fixture.Tick, 0, 1), own}, 2},
		"it sends nothing":   {nil, 1},
	} {
		b := newBuilder()
		b.Add(claim(0, rider), []*set.Segment{rider}, nil, &export.Ride{Carrier: 1, Until: fixture.Now.Add(time.Second)})
		b.Tick() // too soon for the carrier
		if b.prove(); c.carried != nil {
			b.Add(claim(1, c.carried...), []*set.Segment{own}, nil, nil)
		}
		b.now = time.Second
		b.Tick()
		b.prove()
		if a := b.exports[1]; a.Set.Segment(rider.Name()) != rider || b.inputs != c.inputs || c.carried != nil && a.Set.Segment(own.Name()) != own {
			t.Errorf("%s: %d inputs proved %v", name, b.inputs, slices.Collect(a.Set.Segments()))
		}
	}
}

// gatewayAt returns a function that gives an exporter so many segments from a feed with a tenth of the rating, and counts those of its next export.
func gatewayAt(rating int) func(segments int) int {
	g := *network.Genesis
	g.RatedItemsPerS, g.Builders = rating, make([]genesis.Member, 40)
	g.SegmentItems = g.AmpleCeiling()
	b := newBuilder()
	b.Exporter, b.System = export.New(&g, 4, false, b), trusting{}
	bodies, row := slices.Repeat(network.Body(0), rating/20), fixture.Tick
	return func(segments int) int {
		for range segments {
			row++
			b.add(0, fixture.Must(set.NewSegment(set.Name{Tick: row}, 0, bodies)))
		}
		b.Tick()
		b.prove()
		return len(b.exports[len(b.exports)-1].Set.Rows())
	}
}

func TestUnderAHeavyRatingAnExportHasRoomForAGatewaysFirstSegments(t *testing.T) {
	if exported := gatewayAt(100_000); exported(1) != 1 || exported(2) != 2 {
		t.Error("they were left to the mesh")
	}
}

func TestAnExportMakesRoomForASteadyGatewayAndNotForABurst(t *testing.T) {
	exported := gatewayAt(40_000)
	if exported(1) > 0 {
		t.Error("a feed's first burst took more than an export's usual room")
	}
	for range 10 {
		exported(1)
	}
	if usual, missed, both := exported(1), exported(0), exported(2); usual != 1 || missed != 0 || both != 2 {
		t.Errorf("exports had %d, %d and %d segments, want 1, 0 and 2", usual, missed, both)
	}
}

// The flood's segment just fits an export, and lands first, with enough small ones for a part.
func TestAFloodTakesNoRoomFromAGatewayThatLandsAfterIt(t *testing.T) {
	g := *network.Genesis
	g.RatedItemsPerS, g.Builders = 5000, make([]genesis.Member, 7)
	g.SegmentItems = g.AmpleCeiling()
	of := func(feed genesis.Node, bytes int) *set.Segment {
		return fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick, Origin: feed}, 0, slices.Repeat(network.Body(0), bytes/len(network.Body(0)))))
	}
	for _, withGateway := range []bool{false, true} {
		b := newBuilder()
		b.Exporter, b.System = export.New(&g, 4, false, b), trusting{}
		flood, gateway := of(1, 1100<<10), of(0, 200<<10)
		b.add(1, flood)
		for feed := 2; feed < 20; feed++ {
			b.add(feed, network.Segment(fixture.Tick, feed, 0))
			b.prove()
		}
		want := flood
		if withGateway {
			b.add(0, gateway)
			want = gateway
		}
		b.Tick()
		b.prove()
		if b.exports[0].Set.Segment(want.Name()) != want {
			t.Errorf("the export lacks the segment of feed %d", want.Name().Origin)
		}
	}
}

func TestNoSteadyFeedMakesAnExportsCopiesFillTheLine(t *testing.T) {
	g := *network.Genesis
	g.RatedItemsPerS, g.Builders = 20_000, make([]genesis.Member, 40)
	g.SegmentItems = g.AmpleCeiling()
	const ticks, lineInTick = 20, 125e6 / 2
	for _, segments := range []int{1, 2} {
		b := newBuilder()
		b.Exporter, b.System = export.New(&g, 4, false, b), trusting{}
		bodies := slices.Repeat(network.Body(0), g.SegmentItems*item.MaxSize/len(network.Body(0))/segments)
		for i := range ticks * segments {
			if b.add(0, fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick + set.Tick(i)}, 0, bodies))); (i+1)%segments == 0 {
				b.Tick()
				b.prove()
			}
		}
		sent := 0
		for _, e := range b.exports {
			sent += len(e.Set.Rows()) * len(bodies) * len(g.Builders)
		}
		if share := float64(sent) / ticks / lineInTick; share > 0.5 {
			t.Errorf("with %d segments a tick, the copies take %.0f%% of the line", segments, 100*share)
		}
	}
}

// trusting proves any fold.
type trusting struct{ proof.System }

func (trusting) Fold(proof.Fold) (proof.Proof, error) { return proof.Proof{1}, nil }
