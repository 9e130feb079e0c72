package chain_test

import (
	"slices"
	"testing"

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
	found := chain.LookUp(records, ids, dawn)
	encoded, _ := found.Evidence(records, new(chain.BatchCache))
	f := fixture.Must(chain.OpenFindings(encoded, short))
	if len(f.Included) != 1 || !slices.Equal(found.Absence.Absent, ids[1:]) || found.Absence.Through != 5 {
		t.Fatalf("the findings are %+v", f)
	}
	for at := range encoded {
		flipped := slices.Clone(encoded)
		flipped[at] ^= 1
		for _, changed := range [][]byte{encoded, flipped, encoded[:at]} {
			f, err := chain.OpenFindings(changed, short)
			if err == nil && slices.ContainsFunc(f.Included, func(in chain.Found) bool { return in.Head.Height != 2 || in.Bodies[0].ID() != ids[0] }) {
				t.Fatalf("with a change at byte %d, the findings are %+v", at, f)
			}
		}
	}
}

func TestAnUndatedSearchGoesDownToWhatHasLongBeenServed(t *testing.T) {
	var ledger chain.Ledger
	records, ids := new(chaintest.Records), []item.ID{network.Body(1).ID()}
	for i, segments := range [][]*set.Segment{{network.Segment(fixture.Tick, 0, 1)}, nil, nil, nil, nil, nil} {
		d := fixture.Must(draft(&ledger, dawn-50_000+item.Time(i)*100_000, segments...))
		ledger.Apply(d.Head, d.Batch)
		records.Add(commits.Sign(&d.Block), d.Batch)
	}
	for served, denied := range map[uint64]int{0: 0, 1: 0, 6: 1} {
		records.LongServed = served
		if got := chain.LookUpUndated(records, ids, ledger.Tip().Time).Absence.Absent; len(got) != denied {
			t.Errorf("with %d batches served for long, it denies %d items", served, len(got))
		}
	}
}

func TestAnUndatedSearchDeniesNothingWhileOlderBatchesAreBeingFetched(t *testing.T) {
	var ledger chain.Ledger
	records, ids := new(chaintest.Records), []item.ID{network.Body(1).ID()}
	for i, segments := range [][]*set.Segment{{network.Segment(fixture.Tick, 0, 1)}, nil, nil, nil, nil, nil} {
		d := fixture.Must(draft(&ledger, dawn-50_000+item.Time(i)*100_000, segments...))
		if ledger.Apply(d.Head, d.Batch); i > 0 {
			records.Add(commits.Sign(&d.Block), d.Batch)
		}
	}
	for fetching, denied := range map[bool]int{true: 0, false: 1} {
		records.Fetching = fetching
		if got := chain.LookUpUndated(records, ids, ledger.Tip().Time).Absence.Absent; len(got) != denied {
			t.Errorf("it lacks the first batch, is fetching that: %v, and denies %d items", fetching, len(got))
		}
	}
}

// holed has lost batch 2, so its run begins above that. It has all else.
type holed struct{ *chaintest.Records }

func (h holed) Span() (first, last uint64, current bool) {
	_, last, current = h.Records.Span()
	return 3, last, current
}

func TestASearchShowsAnItemBelowALostBatch(t *testing.T) {
	records, body := holed{recorded()}, network.Body(1)
	got := chain.LookUp(records, []item.ID{body.ID()}, dawn-50_000)
	evidence, _ := got.Evidence(records, new(chain.BatchCache))
	found := fixture.Must(chain.OpenFindings(evidence, commits)).Included
	if len(found) != 1 || found[0].Head.Height != 1 || found[0].Bodies[0].ID() != body.ID() || len(got.Tagged)+len(got.Untagged)+len(got.Absence.Absent) > 0 {
		t.Errorf("it shows %d batches, and says %+v and %+v", len(found), got.Traced, got.Absence)
	}
}

func TestASearchDeniesNoItemWhoseTagALostBatchHas(t *testing.T) {
	var ledger chain.Ledger
	lost := fixture.Must(draft(&ledger, dawn-50_000, network.Segment(fixture.Tick, 0, 1)))
	records := &chaintest.Records{Tags: []*chain.Notice{commits.Sign(&lost.Block)}}
	ledger.Skip(lost.Head, records.Tags...)
	next := fixture.Must(draft(&ledger, dawn-40_000))
	records.Add(commits.Sign(&next.Block), next.Batch)
	ids := []item.ID{network.Body(1).ID(), network.Body(2).ID()}
	if got := chain.LookUp(records, ids, dawn-50_000); got.Tagged[ids[0]] != 1 || !slices.Equal(got.Absence.Absent, ids[1:]) {
		t.Errorf("it says %+v and %+v", got.Traced, got.Absence)
	}
}

// Batch 1 is lost with its tags. It was witnessed long after its date, so its stories are owed until it has long been served.
func TestAnUndatedSearchDeniesNothingJustAboveALostBatchThatWasWitnessedLate(t *testing.T) {
	var ledger chain.Ledger
	ledger.Skip(fixture.Must(draft(&ledger, dawn-50_000, network.Segment(fixture.Tick, 0, 1))).Head)
	records, ids := new(chaintest.Records), []item.ID{network.Body(1).ID()}
	for i := range item.Time(10) {
		d := fixture.Must(draft(&ledger, dawn+i*100_000))
		ledger.Apply(d.Head, d.Batch)
		records.Add(commits.Sign(&d.Block), d.Batch)
	}
	for served, denied := range map[uint64]int{0: 0, 1: 1} {
		records.LongServed = served
		if got := chain.LookUpUndated(records, ids, ledger.Tip().Time-660_000).Absence.Absent; len(got) != denied {
			t.Errorf("with %d batches served for long, it denies %d items", served, len(got))
		}
	}
}

// mended finds a batch damaged as it searches, and has it again by the end.
type mended struct {
	*chaintest.Records
	discards uint64
}

func (m *mended) Discards() uint64 { return m.discards }

func (m *mended) Places([]item.ID, item.Time) (map[item.ID]chain.Place, error) {
	m.discards++
	return nil, nil
}

func TestASearchThatMayHavePassedOverABatchDeniesNothing(t *testing.T) {
	if got := chain.LookUp(&mended{Records: recorded()}, []item.ID{network.Body(1).ID()}, dawn).Absence; got != nil {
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
