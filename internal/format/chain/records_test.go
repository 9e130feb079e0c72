package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// recorded has item n in batch n, for 1 to 3. Batch 4 is too late for item 1, and batch 5 for the rest.
func recorded() *chaintest.Records {
	var ledger chain.Ledger
	records := new(chaintest.Records)
	for i, at := range []item.Time{dawn - 50_000, dawn - 40_000, dawn - 30_000, dawn + 1, dawn + 10} {
		var segments []*set.Segment
		if i < 3 {
			segments = append(segments, network.Segment(fixture.Tick+set.Tick(i), 0, i+1))
		}
		d := fixture.Must(draft(&ledger, at, segments...))
		ledger.Apply(d.Head, d.Batch)
		records.Add(commits.Sign(&d.Block), d.Batch)
	}
	return records
}

func TestACensusIsMadeAgainOnlyFromEveryBatchThatMatters(t *testing.T) {
	for lacks := range 4 {
		records := recorded()
		records.Batches = records.Batches[lacks:]
		for nonce, want := range map[int]uint64{1: 1, 2: 2, 3: 3, 4: 0} {
			body := network.Body(nonce)
			n, census := chain.Recount(records, body.Expiry())
			if needs := min(nonce, 2); (census == nil) != (lacks >= needs) {
				t.Fatalf("without %d batches, for item %d, a census was made: %v", lacks, nonce, census != nil)
			} else if census == nil {
				continue
			}
			verdict := fixture.Must(chain.OpenVerdict(census.Verdict(n, []item.ID{body.ID()}), commits))
			if height, known := verdict.Fate(body.ID(), body.Expiry()); !known || height != want {
				t.Errorf("item %d is told as in batch %d, known: %v", nonce, height, known)
			}
		}
	}
	if _, census := chain.Recount(recorded(), dawn+11); census != nil {
		t.Error("a census was made for an expiry that no batch has closed")
	}
}

func TestNoChangeToFindingsShowsAFalseInclusion(t *testing.T) {
	ids := []item.ID{network.Body(2).ID(), network.Body(4).ID()}
	records, short := recorded(), chaintest.Commits{Builders: 0}
	for i := range records.Batches {
		n := records.Batches[i].Notice
		records.Batches[i].Notice = short.Sign(&chain.Block{Head: n.Head, Settlement: n.Settlement})
	}
	encoded, _ := new(chain.BatchCache).Findings(records, ids)
	if f := fixture.Must(chain.OpenFindings(encoded, short)); len(f) != 1 {
		t.Fatalf("the findings are %+v", f)
	}
	for at := range encoded {
		flipped := slices.Clone(encoded)
		flipped[at] ^= 1
		for _, changed := range [][]byte{encoded, flipped, encoded[:at]} {
			f, err := chain.OpenFindings(changed, short)
			if err == nil && slices.ContainsFunc(f, func(in chain.Found) bool { return in.Head.Height != 2 || in.Bodies[0].ID() != ids[0] }) {
				t.Fatalf("with a change at byte %d, the findings are %+v", at, f)
			}
		}
	}
}

// fateOf is an item's, for a stated expiry, just after the newest batch is witnessed.
func fateOf(r chain.Records, id item.ID, stated item.Time, owed time.Duration) (chain.Fate, chain.Scope) {
	_, last, _ := r.Span()
	tip, _ := r.Head(last)
	fates, scope := chain.Survey{Questions: []chain.Question{{ID: id, Expiry: stated}}, Pooled: make([]item.Time, 1), Witnessed: tip, Owed: owed, Now: tip.Time}.Fates(r)
	return fates[0], scope
}

// denies reports whether a builder's word would let a relay say 404 of an item whose expiry it doesn't know.
func denies(r chain.Records, id item.ID, owed time.Duration) bool {
	fate, scope := fateOf(r, id, 0, owed)
	return fate.Outcome == chain.Unseen && scope.Current && scope.Whole
}

func TestABuilderDeniesNoItemOfABatchThatItKeepsHoweverOld(t *testing.T) {
	var ledger chain.Ledger
	records, ids := new(chaintest.Records), []item.ID{network.Body(1).ID()}
	for i, segments := range [][]*set.Segment{{network.Segment(fixture.Tick, 0, 1)}, nil, nil, nil, nil, nil} {
		d := fixture.Must(draft(&ledger, dawn-50_000+item.Time(i)*100_000, segments...))
		ledger.Apply(d.Head, d.Batch)
		records.Add(commits.Sign(&d.Block), d.Batch)
	}
	for _, records.LongServed = range []uint64{0, 1, 6} {
		if denies(records, ids[0], 0) || !denies(records, item.ID{1}, 0) {
			t.Errorf("with %d batches served for long, it denies an included item, or not another", records.LongServed)
		}
	}
}

func TestABuilderDeniesNoUnknownItemWhileOlderBatchesAreBeingFetched(t *testing.T) {
	var ledger chain.Ledger
	records, ids := new(chaintest.Records), []item.ID{network.Body(1).ID()}
	for i, segments := range [][]*set.Segment{{network.Segment(fixture.Tick, 0, 1)}, nil, nil, nil, nil, nil} {
		d := fixture.Must(draft(&ledger, dawn-50_000+item.Time(i)*100_000, segments...))
		if ledger.Apply(d.Head, d.Batch); i > 0 {
			records.Add(commits.Sign(&d.Block), d.Batch)
		}
	}
	for fetching, denied := range map[bool]bool{true: false, false: true} {
		if records.Fetching = fetching; denies(records, ids[0], 0) != denied {
			t.Errorf("it lacks the first batch, is fetching that: %v, and denies its item: %v", fetching, !denied)
		}
	}
}

// holed has lost batch 2, so its run begins above that. It has all else.
type holed struct{ *chaintest.Records }

func (h holed) Span() (first, last uint64, current bool) {
	_, last, current = h.Records.Span()
	return 3, last, current
}

func TestABuilderTellsAndShowsAnItemBelowALostBatch(t *testing.T) {
	records, body := holed{recorded()}, network.Body(1)
	evidence, _ := new(chain.BatchCache).Findings(records, []item.ID{body.ID()})
	if found := fixture.Must(chain.OpenFindings(evidence, commits)); len(found) != 1 || found[0].Head.Height != 1 || found[0].Bodies[0].ID() != body.ID() {
		t.Errorf("it shows %+v", found)
	}
	for _, owed := range []time.Duration{0, time.Hour} {
		if fate, _ := fateOf(records, body.ID(), body.Expiry(), owed); fate != (chain.Fate{Outcome: chain.Final, Expiry: body.Expiry(), Height: 1}) {
			t.Errorf("if fates are owed for %v, it says %+v", owed, fate)
		}
	}
}

func TestABuilderDeniesNoItemWhoseTagALostBatchHas(t *testing.T) {
	var ledger chain.Ledger
	lost := fixture.Must(draft(&ledger, dawn-50_000, network.Segment(fixture.Tick, 0, 1)))
	records := &chaintest.Records{Tags: []*chain.Notice{commits.Sign(&lost.Block)}}
	ledger.Skip(lost.Head, records.Tags...)
	next := fixture.Must(draft(&ledger, dawn-40_000))
	records.Add(commits.Sign(&next.Block), next.Batch)
	for nonce, want := range map[int]chain.Outcome{1: chain.Untold, 2: chain.Unseen} {
		body := network.Body(nonce)
		if fate, _ := fateOf(records, body.ID(), body.Expiry(), time.Minute); fate.Outcome != want || denies(records, body.ID(), time.Minute) != (nonce == 2) {
			t.Errorf("of item %d it says %+v", nonce, fate)
		}
	}
}

// Batch 1 is lost with its tags. It was witnessed long after its date, so its stories are owed until it has long been served.
func TestABuilderDeniesNoUnknownItemJustAboveALostBatchThatWasWitnessedLate(t *testing.T) {
	var ledger chain.Ledger
	ledger.Skip(fixture.Must(draft(&ledger, dawn-50_000, network.Segment(fixture.Tick, 0, 1))).Head)
	records, ids := new(chaintest.Records), []item.ID{network.Body(1).ID()}
	for i := range item.Time(10) {
		d := fixture.Must(draft(&ledger, dawn+i*100_000))
		ledger.Apply(d.Head, d.Batch)
		records.Add(commits.Sign(&d.Block), d.Batch)
	}
	for served, denied := range map[uint64]bool{0: false, 1: true} {
		if records.LongServed = served; denies(records, ids[0], 11*time.Minute) != denied {
			t.Errorf("with %d batches served for long, it denies the item: %v", served, !denied)
		}
	}
}

// mended finds a batch damaged as it searches, and has it again by the end.
type mended struct {
	*chaintest.Records
	discards uint64
}

func (m *mended) Discards() uint64 { return m.discards }

func (m *mended) Places([]item.ID) (map[item.ID]chain.Place, error) {
	m.discards++
	return nil, nil
}

func TestABuilderThatMayHavePassedOverABatchDeniesNothing(t *testing.T) {
	if got, scope := fateOf(&mended{Records: recorded()}, network.Body(1).ID(), dawn, time.Hour); got.Told() || scope.Current {
		t.Errorf("it says %+v", got)
	}
}

// readRecords counts the batches that are read.
type readRecords struct {
	*chaintest.Records
	read int
}

func (r *readRecords) Batch(height uint64) *batch.Batch {
	r.read++
	return r.Records.Batch(height)
}

func TestACensusIsMadeAgainOnlyIfNoTrueCopyWasKept(t *testing.T) {
	records, body := &readRecords{Records: recorded()}, network.Body(2)
	records.Censuses = map[uint64][]byte{}
	recount := func() (read int) {
		records.read = 0
		n, census := chain.Recount(records, body.Expiry())
		verdict := fixture.Must(chain.OpenVerdict(census.Verdict(n, []item.ID{body.ID()}), commits))
		if height, known := verdict.Fate(body.ID(), body.Expiry()); !known || height != 2 {
			t.Fatalf("the item is told as in batch %d, known: %v", height, known)
		}
		return records.read
	}
	if first, again := recount(), recount(); first == 0 || again > 0 {
		t.Fatalf("it read %d batches, and then %d", first, again)
	}
	for at := range records.Censuses[5] {
		if records.Censuses[5][at] ^= 1; recount() == 0 {
			t.Fatalf("it believed a copy that is damaged at byte %d", at)
		}
	}
}

// A builder that has pruned the batches below a head rules out only the expiries after this.
func TestNoEarlierBatchHasAnItemThatExpiresAfterAHeadsExpiriesBelow(t *testing.T) {
	records := recorded()
	for i, later := range records.Batches {
		for _, earlier := range records.Batches[:i] {
			for _, body := range earlier.Batch.Items() {
				if bound := later.Notice.Head.ExpiriesBelow(); body.Expiry() > bound {
					t.Errorf("an item of batch %d expires at %d, and head %d says %d", earlier.Batch.Height, body.Expiry(), i+1, bound)
				}
			}
		}
	}
}
