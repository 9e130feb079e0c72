package export_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/export"
	"github.com/tidewater-chain/tidewater/internal/protocol/fold"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
	"pgregory.net/rapid"
)

const feeds = 40

var network = fixture.NewChain(feeds, 4, time.Second)

// builder is an exporter's Owner. Its folds are real, and run when the test says.
type builder struct {
	*export.Exporter
	proof.System
	tasks   []core.Task
	inputs  int
	exports []proof.Aggregate
}

func newBuilder() *builder {
	b := &builder{System: network.Prover}
	b.Exporter = export.New(network.Genesis, 4, b)
	return b
}

func (b *builder) Emit(e core.Effect)                         { b.tasks = append(b.tasks, e.(core.Task)) }
func (b *builder) Time() item.Time                            { return fixture.Now }
func (b *builder) UntilTick() time.Duration                   { return 100 * time.Millisecond }
func (b *builder) Within(d time.Duration) int                 { return int(d / (5 * time.Millisecond)) }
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
	c := &fold.Whole{From: feed, Aggregate: proof.Aggregate{Set: fixture.Must(set.Of(segments...))}}
	c.Aggregate.Proof = fixture.Forge(network.Genesis.SetupSecret, network.ID, c.Aggregate.Statement())
	b.Add(c, segments, nil, nil)
}

var bulk = slices.Repeat(network.Body(0), 200)

func TestEachFeedHasItsShareWhateverTheOthersBring(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, honest, row := newBuilder(), network.Segment(fixture.Tick, 0, 0), fixture.Tick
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
		b.prove()
		a := b.exports[0]
		if a.Set.Segment(honest.Name()) != honest || network.Prover.Verify(a.Statement(), a.Proof) != nil {
			t.Fatal("the honest feed's segment is not under the export's proof")
		}
		if size := wire.Size(&wire.Export{Set: a.Set}); size > wire.MaxExportBytes || b.inputs > 2*(2*5) { // two for each feed, and at worst as many parts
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
