package chain_test

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// However far its gap has narrowed, a ledger derives what it would have at each earlier stage, and in the end what one that lost nothing does.
func TestALedgerConcedesEachGapThatItHasHadAndNoOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var whole, holed chain.Ledger
		next := func(at item.Time) proof.Aggregate {
			nonces := rapid.SliceOfN(rapid.IntRange(0, 60), 1, 12).Draw(t, "nonces")
			return proof.Aggregate{Set: fixture.Must(set.Of(network.Segment(fixture.Tick, 0, nonces...))), Cutoff: at}
		}
		limits, lost := chain.LimitsOf(network.Genesis), rapid.IntRange(0, 5).Draw(t, "lost")
		var history []*chain.Draft
		for i := range 6 {
			d := fixture.Must(whole.Draft(network.ID, limits, 0, next(dawn+item.Time(3*i))))
			history = append(history, d)
			if whole.Apply(d.Head, d.Batch); i == lost {
				holed.Skip(d.Head)
			} else {
				holed.Apply(d.Head, d.Batch)
			}
		}
		proposal := next(dawn + 30)
		own := func(l *chain.Ledger) chain.Head { return fixture.Must(l.Draft(network.ID, limits, 0, proposal)).Head }
		derives := func(head chain.Head) bool {
			return fixture.Must(holed.DraftWith(head, nil, network.ID, limits, 0, proposal)).Head == head
		}
		var proposed []chain.Head
		for holed.Gap().Height != 0 {
			proposed = append(proposed, own(&holed))
			for _, head := range proposed {
				if !derives(head) {
					t.Fatalf("with the gap %+v it doesn't concede %+v", holed.Gap(), head.Lost)
				}
			}
			more := chain.Loss{Height: proposed[0].Lost.Height + 1, Until: dawn + 61}
			if said := fixture.Must(holed.DraftWith(chain.Head{Lost: more}, nil, network.ID, limits, 0, proposal)).Head.Lost; said != holed.Gap() {
				t.Fatalf("it concedes %+v, and only ever lacked %+v", said, proposed[0].Lost)
			}
			if top := history[holed.Gap().Height-1]; rapid.Bool().Draw(t, "only the notice") && holed.Gap() != top.Head.Loss() {
				holed.Narrow(top.Head, nil)
			} else {
				holed.Narrow(top.Head, top.Batch)
			}
		}
		if own(&holed) != own(&whole) || len(proposed) > 0 && derives(proposed[0]) {
			t.Fatal("with nothing missing, it differs from a ledger that lost nothing")
		}
	})
}

func TestAVerdictDeniesNothingThatALostBatchMayHaveIncluded(t *testing.T) {
	var whole, holed chain.Ledger
	body := network.Body(1)
	holed.Skip(fixture.Must(draft(&whole, fixture.Now, network.Segment(fixture.Tick, 0, 1))).Head)
	d := fixture.Must(draft(&holed, body.Expiry()+1))
	encoded := holed.Apply(d.Head, d.Batch).Verdict(commits.Sign(&d.Block), []item.ID{body.ID()})
	if height, known := fixture.Must(chain.OpenVerdict(encoded, commits)).Fate(body.ID(), body.Expiry()); known {
		t.Errorf("the verdict is height %d, and the item was in batch 1", height)
	}
}

// Given the notices of what it skips, a ledger includes and repeats just what one that lost nothing does. It bars only what lies below them.
func TestTagsStandInForALostBatch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var whole, holed chain.Ledger
		next := func(at item.Time) proof.Aggregate {
			var segments []*set.Segment
			for shard := range 3 {
				segments = append(segments, cell(fixture.Tick, shard, 0, rapid.IntRange(0, 30).Draw(t, "nonce")))
			}
			return proof.Aggregate{Set: fixture.Must(set.Of(segments...)), Cutoff: at}
		}
		limits := chain.LimitsOf(network.Genesis)
		var notices []*chain.Notice // newest first
		for i := range 5 {
			d := fixture.Must(whole.Draft(network.ID, limits, 0, next(dawn+item.Time(2*i))))
			whole.Apply(d.Head, d.Batch)
			var parts []*chain.Notice
			for shard := range 3 {
				if chain.Join(parts...) != nil {
					t.Fatalf("%d parts of three make a whole", shard)
				}
				parts = append(parts, fixture.Must(chain.OpenPart(commits.Sign(&d.Block).Part(shard), shard, commits)))
			}
			notices = slices.Insert(notices, 0, chain.Join(parts...))
		}
		known := rapid.IntRange(0, len(notices)).Draw(t, "known")
		holed.Skip(notices[0].Head, notices[:known]...)
		proposal, first := next(dawn+10), holed.Blank()
		claim := chain.Head{Barred: notices[0].Head.Loss()}
		if said := fixture.Must(holed.DraftWith(claim, nil, network.ID, limits, 0, proposal)).Head.Barred; said != first {
			t.Fatalf("it concedes the bar %+v, and only ever lacked %+v", said, first)
		}
		want := fixture.Must(whole.Draft(network.ID, limits, 0, proposal))
		for _, n := range notices[known:] {
			for id, body := range fixture.Must(holed.Draft(network.ID, limits, 0, proposal)).Batch.Items() {
				if _, fresh := maps.Collect(want.Batch.Items())[id]; !fresh || body.Expiry() <= holed.Blank().Until {
					t.Fatalf("with the blank %+v it includes item %v", holed.Blank(), id)
				}
			}
			holed.Recall(n)
		}
		if got := fixture.Must(holed.Draft(network.ID, limits, 0, proposal)).Head; got.Barred != (chain.Loss{}) || got.Included != want.Head.Included || got.Settlement != want.Head.Settlement {
			t.Fatalf("with every tag it derives %+v, want %+v", got, want.Head)
		}
	})
}

func TestAfterALossAVerdictTellsOnlyOfLaterBatches(t *testing.T) {
	var whole, holed chain.Ledger
	included, never, lost := network.Body(1), network.Body(2), network.Body(3)
	first := fixture.Must(draft(&whole, fixture.Now, network.Segment(fixture.Tick, 0, 3)))
	holed.Skip(first.Head, commits.Sign(&first.Block))
	d := fixture.Must(draft(&holed, fixture.Now+10, network.Segment(fixture.Tick, 1, 1)))
	holed.Apply(d.Head, d.Batch)
	d = fixture.Must(draft(&holed, lost.Expiry()))
	encoded := holed.Apply(d.Head, d.Batch).Verdict(commits.Sign(&d.Block), []item.ID{included.ID(), never.ID()})
	verdict := fixture.Must(chain.OpenVerdict(encoded, commits))
	if height, known := verdict.Fate(included.ID(), included.Expiry()); !known || height != 2 {
		t.Errorf("of the item of batch 2 it says %d, %v", height, known)
	}
	if _, known := verdict.Fate(never.ID(), never.Expiry()); known {
		t.Error("a census denies an item that a lost batch may have had; only a search by the tags can")
	}
}

func TestABarLastsOnlyUntilTheTagsComeAndDropsNoSegment(t *testing.T) {
	var whole, holed chain.Ledger
	lost := fixture.Must(draft(&whole, fixture.Now, network.Segment(fixture.Tick, 0, 2)))
	holed.Skip(lost.Head)
	mixed, clear := network.Segment(fixture.Tick, 1, 1, 2, 3), network.Segment(fixture.Tick, 2, 4)
	barred := fixture.Must(draft(&holed, fixture.Now+10, mixed, clear))
	if s := fixture.Must(chain.OpenPart(commits.Sign(&barred.Block).Part(0), 0, commits)).Settlement; barred.Head.Items != 2 || !s.Has(mixed) || s.Settles(mixed) || !s.Settles(clear) {
		t.Fatalf("under the bar it includes %d items, and has the rows %+v", barred.Head.Items, s.Rows())
	}
	holed.Apply(barred.Head, barred.Batch)
	holed.Recall(commits.Sign(&lost.Block))
	d := fixture.Must(draft(&holed, fixture.Now+20, mixed))
	for position, want := range []uint64{3, 1, 2} {
		if got := d.Settlement.IncludedAt(mixed.Name(), position, network.Body(1+position).Expiry()); got != want || !d.Settlement.Settles(mixed) {
			t.Errorf("with the tags, item %d is in batch %d, want %d", 1+position, got, want)
		}
	}
}

// Nothing is left that could tell the two items apart, so to include one is to risk including the other twice.
func TestAnItemIsIncludedThoughEveryCopyOfABatchAndOfItsTagsIsGone(t *testing.T) {
	var whole, holed chain.Ledger
	holed.Skip(fixture.Must(draft(&whole, fixture.Now, network.Segment(fixture.Tick, 0, 2))).Head)
	d := fixture.Must(draft(&holed, fixture.Now+10, network.Segment(fixture.Tick, 1, 1, 2)))
	if _, again := maps.Collect(d.Batch.Items())[network.Body(2).ID()]; again {
		t.Fatal("an item is included twice")
	}
	knownbug.Expect(t, 18, d.Head.Items == 0, "it bars an item that was in no batch")
}

// Every relay of a shard is sent every tag, so they count against its bound on bytes.
func TestAnItemAddsFewBytesToANotice(t *testing.T) {
	const sample, most = 1000, 9
	noticeBytes := func(nonce func(i int) int) int {
		var segments []*set.Segment
		for i := range sample + 1 {
			segments = append(segments, cell(fixture.Tick, 0, i, nonce(i)))
		}
		return len(commits.Sign(&fixture.Must(draft(new(chain.Ledger), fixture.Now, segments...)).Block).Part(0))
	}
	if added := noticeBytes(func(i int) int { return i }) - noticeBytes(func(int) int { return 0 }); added > most*sample {
		t.Errorf("%d items add %d bytes, want at most %d each", sample, added, most)
	}
}
