package export_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/export"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
	"pgregory.net/rapid"
)

func newAligned(cores int) *builder {
	b := &builder{System: network.Prover}
	b.Exporter = export.New(network.Genesis, cores, true, aligned{b})
	return b
}

// aligned is a builder whose ticks are on the whole ones of its clock.
type aligned struct{ *builder }

func (b aligned) UntilTick() time.Duration { return set.DefaultTick - b.now%set.DefaultTick }

// at moves to some time after the start of a tick, which may be that start.
func (b *builder) at(tick int, after set.Ticks) {
	if b.now = network.Genesis.Tick().Of(after) + time.Duration(tick)*set.DefaultTick; after == 0 {
		b.Tick()
	} else {
		b.Wake()
	}
}

func (b *builder) offer(feed genesis.Node, tick int) *set.Segment {
	s := network.Segment(fixture.Tick+set.Tick(tick), feed, tick)
	b.Expect(feed, s)
	return s
}

func (b *builder) sizes() (sizes []int) {
	b.prove()
	for _, a := range b.exports {
		sizes = append(sizes, len(slices.Collect(a.Set.Segments())))
	}
	return sizes
}

func TestAnExportLeavesWhenTheFeedsThatOfferedHaveLanded(t *testing.T) {
	b := newAligned(8)
	b.at(0, 0)
	quick, slow := b.offer(0, 0), b.offer(1, 0)
	b.add(0, quick)
	if b.at(0, export.FirstCut+0.01); len(b.sizes()) != 0 {
		t.Fatal("the export left without a feed that had offered a segment")
	}
	if b.add(1, slow); !slices.Equal(b.sizes(), []int{2}) {
		t.Fatalf("once both had landed, the exports had %v segments", b.sizes())
	}
	if a := b.exports[0]; network.Prover.Verify(a.Statement(), a.Proof) != nil {
		t.Error("the export's proof is not valid")
	}
}

func TestAFeedThatOffersAndNeverProvesHoldsUpFewExportsAndNoneForLong(t *testing.T) {
	const ticks = 64
	b, held := newAligned(8), 0
	for tick := range ticks {
		b.at(tick, 0)
		b.offer(1, tick)
		b.add(0, b.offer(0, tick))
		if b.at(tick, export.FirstCut); len(b.sizes()) == tick {
			held++
		}
		if b.at(tick, export.LastCut); len(b.sizes()) != tick+1 {
			t.Fatalf("export %d had not left by the last cut", tick)
		}
	}
	if held == 0 || held > ticks/8 {
		t.Errorf("it held up %d of %d exports", held, ticks)
	}
}

func TestFeedsThatAllLandAfterTheCutGetAFewPlacesAndTheRestWaitOneTick(t *testing.T) {
	const timely = 4
	b := newAligned(8)
	b.at(0, 0)
	for feed := range feeds {
		if feed == timely { // their part is still being folded
			b.at(0, export.FirstCut)
		}
		b.add(feed, network.Segment(fixture.Tick, feed, 0))
	}
	b.prove()
	b.at(1, 0)
	b.at(1, export.FirstCut)
	if want := []int{timely + 12, feeds - timely - 12}; !slices.Equal(b.sizes(), want) {
		t.Errorf("the exports had %v segments, want %v", b.sizes(), want)
	}
}

// A flood on the builder's line, like anything else that delays feeds, only changes when their proofs land.
func TestWheneverFeedsLandEachIsFoldedOnceWithinTheCores(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cores := rapid.IntRange(1, 16).Draw(t, "cores")
		b, times := newAligned(cores), rapid.SliceOfN(rapid.IntRange(1, 99), feeds, feeds).Draw(t, "landings")
		b.at(0, 0)
		var segments []*set.Segment
		for feed := range feeds {
			segments = append(segments, b.offer(feed, 0))
		}
		slices.Sort(times)
		for feed, at := range times {
			b.at(0, set.Ticks(at)/100)
			if b.add(feed, segments[feed]); len(b.tasks) > max(cores-1, min(cores, 2))+1 { // and the root
				t.Fatalf("%d folds run at once on %d cores", len(b.tasks), cores)
			}
			if rapid.Bool().Draw(t, "the folds end") {
				b.prove()
			}
		}
		b.at(1, 0)
		b.at(1, export.LastCut)
		b.prove()
		if at, waits := b.NextCut(); waits && at <= b.now { // as a builder does after each step
			b.Wake()
		}
		if sizes := b.sizes(); len(sizes) != 2 || sizes[0]+sizes[1] != feeds || b.inputs > feeds*3/2 {
			t.Fatalf("the exports had %v segments, for %d inputs", sizes, b.inputs)
		}
	})
}

func TestAnAlignedBuilderWhoseProverLagsQueuesOneExportAtMost(t *testing.T) {
	b := newAligned(8)
	for tick := range 6 {
		b.now = time.Duration(tick) * set.DefaultTick
		if due := b.Tick(); due != (tick < 2) {
			t.Fatalf("at tick %d, another export is due: %v", tick, due)
		}
		b.add(0, b.offer(0, tick))
		b.at(tick, export.FirstCut)
	}
	if sizes := b.sizes(); !slices.Equal(sizes, []int{1, 2}) {
		t.Errorf("the exports had %v segments, want the first, and a feed's two inputs", sizes)
	}
}

func TestOnlyABuilderWithCoresToSpareAligns(t *testing.T) {
	g := &genesis.Genesis{Relays: make([]genesis.Member, 4000), Builders: make([]genesis.Member, 40), Shards: 16}
	rated, _ := proof.ProfileNamed("rated")
	for cores, want := range map[int]bool{2: false, 6: false, 7: true, 8: true} {
		if export.Aligns(g, rated, cores) != want {
			t.Errorf("with %d cores for 100 feeds, it aligns: %v", cores, !want)
		}
	}
}

func TestPartsAreWideWhileManyProofsAreToCome(t *testing.T) {
	b := newAligned(4)
	b.at(0, 0)
	var segments []*set.Segment
	for feed := range feeds {
		segments = append(segments, b.offer(feed, 0))
	}
	for feed, s := range segments {
		b.add(feed, s)
		b.prove()
	}
	if b.at(0, export.FirstCut); !slices.Equal(b.sizes(), []int{feeds}) || b.inputs > feeds*5/4 {
		t.Errorf("the exports had %v segments, for %d inputs", b.sizes(), b.inputs)
	}
}

func TestWhatOtherBuildersHandOnHasRoomOfItsOwn(t *testing.T) {
	b, taken := newAligned(8), 0
	b.at(0, 0)
	heavy := fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick, Origin: 1}, 0, slices.Repeat(bulk, 2)))
	if b.Forward(claim(feeds, heavy), []*set.Segment{heavy}) {
		t.Errorf("a latecomer of %d bytes is forwarded", len(heavy.Bodies()))
	}
	for feed := 2; feed < feeds; feed++ {
		if s := network.Segment(fixture.Tick, feed, 0); b.Forward(claim(feeds, s), []*set.Segment{s}) {
			taken++
		}
	}
	b.add(0, network.Segment(fixture.Tick, 0, 0))
	if b.at(0, export.FirstCut); taken != 4 || !slices.Equal(b.sizes(), []int{taken + 1}) {
		t.Errorf("%d were taken, and the exports had %v segments", taken, b.sizes())
	}
}
