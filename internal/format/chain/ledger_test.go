package chain_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var (
	network = fixture.NewChain(4, 4, time.Second)
	commits = chaintest.Commits{Builders: 40}
)

// dawn is when the item with nonce 0 expires, and n milliseconds before item n does.
const dawn = fixture.Now + 60_000

func draft(l *chain.Ledger, at item.Time, segments ...*set.Segment) (*chain.Draft, error) {
	return l.Draft(network.ID, chain.LimitsOf(network.Genesis), 0, proof.Aggregate{Set: fixture.Must(set.Of(segments...)), Cutoff: at})
}

// Items expire, and come again in one batch and in later ones, in any shard. Whatever
// a relay is told, by its part of a settlement or by a verdict, must be what the batches did.
func TestEachItemIsIncludedOnceAndItsFateIsToldTruly(t *testing.T) {
	const nonces = 40
	rapid.Check(t, func(t *rapid.T) {
		var ledger chain.Ledger
		includedAt, ids := map[item.ID]uint64{}, make([]item.ID, nonces)
		for nonce := range ids {
			ids[nonce] = network.Body(nonce).ID()
		}
		verdicts := map[int]int{}
		for at := dawn - 10; ledger.Tip().Time < dawn+nonces; at += item.Time(rapid.IntRange(2, 15).Draw(t, "gap")) {
			var segments []*set.Segment
			for i := range rapid.IntRange(0, 6).Draw(t, "segments") {
				contents := rapid.SliceOfN(rapid.IntRange(0, nonces-1), 1, 4).Draw(t, "nonces")
				name := set.Name{Tick: fixture.Tick + set.Tick(i/4), Shard: rapid.IntRange(0, 2).Draw(t, "shard"), Origin: i % 4}
				segments = append(segments, fixture.Must(set.NewSegment(name, 0, network.Segment(0, 0, contents...).Bodies())))
			}
			d := fixture.Must(draft(&ledger, at, segments...))
			for id, body := range d.Batch.Items() {
				if includedAt[id] != 0 || body.Expiry() <= at {
					t.Fatalf("batch %d includes an item that has expired, or is in batch %d", d.Head.Height, includedAt[id])
				}
				includedAt[id] = d.Head.Height
			}
			notice := fixture.Must(chain.OpenNotice(commits.Sign(&d.Block).Bytes(), commits))
			for _, s := range segments {
				part := fixture.Must(chain.OpenPart(notice.Part(s.Name().Shard), s.Name().Shard, commits)).Settlement
				for position, body := range s.Items() {
					told := part.IncludedAt(s.Name(), position, body.Expiry())
					if live := body.Expiry() > at; !part.Settles(s) || !notice.Settlement.Settles(s) || live != (told != 0) || live && told != includedAt[body.ID()] {
						t.Fatalf("item %d of %v: told height %d, and it is in batch %d", position, s.Name(), told, includedAt[body.ID()])
					}
				}
			}
			verdict := fixture.Must(chain.OpenVerdict(ledger.Apply(d.Head, d.Batch).Verdict(notice, ids), commits))
			for nonce, id := range ids {
				if height, known := verdict.Fate(id, dawn+item.Time(nonce)); known {
					if verdicts[nonce]++; height != includedAt[id] {
						t.Fatalf("item %d: the verdict is height %d, and it is in batch %d", nonce, height, includedAt[id])
					}
				}
			}
		}
		for nonce := range nonces {
			if verdicts[nonce] != 1 {
				t.Fatalf("%d censuses speak of item %d, want 1", verdicts[nonce], nonce)
			}
		}
	})
}

func TestALedgerTellsApartItemsThatHaveOneKey(t *testing.T) {
	var twins []item.Body
	for nonce, seen := uint64(0), map[uint32]item.Body{}; twins == nil; nonce++ {
		it := item.Item{Kind: item.Transaction, Network: network.ID, Expiry: dawn, Nonce: nonce}
		body := fixture.Must(it.Encode())
		if other := seen[chain.KeyOf(body.ID())]; other != nil {
			twins = []item.Body{other, body}
		}
		seen[chain.KeyOf(body.ID())] = body
	}
	var ledger chain.Ledger
	for i, want := range []uint32{1, 1, 0} { // the first, then both twice
		s := fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick, Origin: i}, 0, slices.Concat(twins[:min(i+1, 2)]...)))
		d := fixture.Must(draft(&ledger, fixture.Now+item.Time(1000*i), s))
		if ledger.Apply(d.Head, d.Batch); d.Head.Items != want {
			t.Errorf("batch %d includes %d items, want %d", d.Head.Height, d.Head.Items, want)
		}
	}
}

func TestGroundIDsMakeNoVerdictLong(t *testing.T) {
	const ground = 200
	var bodies []byte
	var ids []item.ID
	for crumb := (item.Item{Kind: item.Transaction, Network: network.ID, Expiry: fixture.Now + 1}); len(ids) < ground; crumb.Nonce++ {
		if body := fixture.Must(crumb.Encode()); body.ID()[0] == 0 && body.ID()[1] < 16 {
			bodies, ids = append(bodies, body...), append(ids, body.ID())
		}
	}
	var ledger chain.Ledger
	d := fixture.Must(draft(&ledger, fixture.Now, fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick}, 0, bodies))))
	ledger.Apply(d.Head, d.Batch)
	d = fixture.Must(draft(&ledger, fixture.Now+60_000))
	notice := commits.Sign(&d.Block)
	encoded := ledger.Apply(d.Head, d.Batch).Verdict(notice, ids[:chain.MaxInquiry])
	if height, _ := fixture.Must(chain.OpenVerdict(encoded, commits)).Fate(ids[0], fixture.Now+1); height != 1 || len(encoded)-len(notice.Commit) > 300<<10 {
		t.Errorf("a verdict of %d bytes has the first item at height %d", len(encoded), height)
	}
}

func TestAVerdictSpeaksOfAnItemHoweverManyIDsAreNearIt(t *testing.T) {
	const ground, segments = 250, 5
	crumb := item.Item{Kind: item.Transaction, Network: network.ID, Expiry: fixture.Now + 1}
	var crowd []*set.Segment
	for origin := range segments {
		var bodies []byte
		for found := 0; found < ground; crumb.Nonce++ {
			if body := fixture.Must(crumb.Encode()); body.ID()[0] == 0 && body.ID()[1] < 16 {
				bodies, found = append(bodies, body...), found+1
			}
		}
		crowd = append(crowd, fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick, Origin: origin}, 0, bodies)))
	}
	var ledger chain.Ledger
	d := fixture.Must(draft(&ledger, fixture.Now, crowd...))
	ledger.Apply(d.Head, d.Batch)
	d = fixture.Must(draft(&ledger, fixture.Now+60_000))
	census, notice := ledger.Apply(d.Head, d.Batch), commits.Sign(&d.Block)
	want := map[item.ID]uint64{{}: 0, {0xff}: 0}
	for _, s := range crowd {
		for _, id := range s.IDs() {
			want[id] = 1
			id[len(id)-1]--
			want[id] = 0
		}
	}
	for ids := range slices.Chunk(slices.Collect(maps.Keys(want)), chain.MaxInquiry) {
		verdict := fixture.Must(chain.OpenVerdict(census.Verdict(notice, ids), commits))
		for _, id := range ids {
			if height, known := verdict.Fate(id, fixture.Now+1); !known || height != want[id] {
				t.Fatalf("among %d others, item %v is told as at height %d, known: %v", ground*segments, id, height, known)
			}
		}
	}
	// Another leaf is as true, and lacks the item.
	included, far := crowd[0].IDs()[0], item.ID{0xff, 1, 2, 3}
	lie := bytes.Replace(census.Verdict(notice, []item.ID{far}), far[:], included[:], 1)
	if _, err := chain.OpenVerdict(lie, commits); !errors.Is(err, chain.ErrMalformed) {
		t.Errorf("the opening of another leaf gave %v", err)
	}
}

func TestASettlementDoesNotSettleARival(t *testing.T) {
	d := fixture.Must(draft(new(chain.Ledger), fixture.Now, network.Segment(fixture.Tick, 1, 1)))
	for _, other := range []*set.Segment{
		network.Segment(fixture.Tick, 1, 2), network.Segment(fixture.Tick, 2, 1), network.Segment(fixture.Tick+1, 1, 1),
	} {
		if d.Settlement.Settles(other) {
			t.Errorf("%v is settled", other.Name())
		}
	}
}

func TestALedgerRefusesWhatNoBatchMayHold(t *testing.T) {
	var ledger chain.Ledger
	first := fixture.Must(draft(&ledger, fixture.Now))
	ledger.Apply(first.Head, first.Batch)
	later, whole := fixture.Now+1000, network.Segment(fixture.Tick, 0, 1)
	for name, err := range map[string]error{
		"a time that stands still":   second(draft(&ledger, fixture.Now)),
		"a stub":                     second(draft(&ledger, later, set.Stub(whole.Name(), whole.Digest()))),
		"an item beyond the horizon": second(draft(&ledger, later, network.Segment(fixture.Tick, 0, 71_001))),
	} {
		if !errors.Is(err, chain.ErrUnfit) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func second[T any](_ T, err error) error { return err }

func TestAVerdictCannotHideAnInclusion(t *testing.T) {
	var ledger, blank chain.Ledger
	first := fixture.Must(draft(&ledger, fixture.Now, network.Segment(fixture.Tick, 0, 1)))
	ledger.Apply(first.Head, first.Batch)
	emptyCensus := blank.Apply(first.Head, first.Batch)
	closing := fixture.Must(draft(&ledger, dawn+1))

	lie := emptyCensus.Verdict(commits.Sign(&closing.Block), []item.ID{network.Body(1).ID()})
	if _, err := chain.OpenVerdict(lie, commits); !errors.Is(err, chain.ErrMalformed) {
		t.Errorf("an opening of another census gave %v", err)
	}
	if new(chain.Ledger).Apply(closing.Head, closing.Batch) != nil {
		t.Error("a ledger that missed the first batch made a census")
	}
}

func TestOnlyTheHeadsOwnBatchMatchesIt(t *testing.T) {
	d := fixture.Must(new(chain.Ledger).Draft(network.ID, chain.LimitsOf(network.Genesis), 0, network.Aggregate(network.Segment(fixture.Tick, 0, 1, 2))))
	open := func(b *batch.Batch) error {
		return second(d.Head.Open(fixture.Must(b.MarshalBinary()), network.ID, network.Prover, d.Batch))
	}
	if err := open(d.Batch); err != nil {
		t.Fatal(err)
	}
	// All but the last of these still verify by themselves. It must not pass for the body that was hashed.
	for name, alter := range map[string]func(*batch.Batch){
		"an item left out": func(b *batch.Batch) { b.Parts[0].Entries[1].Body = nil },
		"another height":   func(b *batch.Batch) { b.Height++ },
		"another builder":  func(b *batch.Batch) { b.Builder++ },
		"another body":     func(b *batch.Batch) { b.Parts[0].Entries[1].Body = network.Body(3) },
	} {
		b := new(batch.Batch)
		if err := b.UnmarshalBinary(fixture.Must(d.Batch.MarshalBinary())); err != nil {
			t.Fatal(err)
		}
		if alter(b); open(b) == nil {
			t.Errorf("a batch with %s matches", name)
		}
	}
}

func TestTimeliness(t *testing.T) {
	for _, c := range []struct {
		age      item.Time
		round    int
		endorsed bool
		want     bool
	}{
		{1000, 0, false, true}, {1001, 0, false, false}, {-1000, 0, false, true}, {-1001, 0, false, false}, {-5500, 9, false, true}, {-5501, 9, false, false},
		{1000, 2, false, true}, {1001, 2, false, false}, {5000, 12, false, false}, {3_600_000, 1, true, true},
	} {
		p := chain.Proposal{Round: c.round, Arrived: fixture.Now + c.age, Endorsed: c.endorsed}
		if p.Head.Time = fixture.Now; p.Timely(set.DefaultCadence) != c.want {
			t.Errorf("%+v: timely is %v", c, p.Timely(set.DefaultCadence))
		}
	}
}

func TestALongWayLetsNoProposerDateABlockBack(t *testing.T) {
	const way = 5 * time.Second
	g, passes := network.Genesis, false
	for round := range 12 {
		hostile := chain.Proposal{Round: round, Arrived: fixture.Now + 1001}
		if hostile.Head.Time = fixture.Now; hostile.Timely(g.Tick()) {
			t.Errorf("in round %d a block may be over two ticks old", round)
		}
		honest := chain.Proposal{Round: round, Arrived: fixture.Now.Add(way)}
		honest.Head.Time = fixture.Now.Add(chain.Lead(g, chain.ProposeTimeout(g, round)))
		passes = passes || honest.Timely(g.Tick())
	}
	if !passes {
		t.Error("no honest block is timely either, and the chain halts")
	}
}

func TestABlockThatIsDatedAheadIsHeldUntilATickBeforeItsTime(t *testing.T) {
	for _, c := range []struct{ early, hold time.Duration }{
		{500 * time.Millisecond, 0}, {time.Second, 500 * time.Millisecond}, {3 * time.Second, 2500 * time.Millisecond}, {-time.Second, 0},
		{time.Hour, time.Hour - 500*time.Millisecond},
	} {
		if hold := chain.Hold(set.DefaultCadence, fixture.Now.Add(c.early), fixture.Now); hold != c.hold {
			t.Errorf("%+v: it is held for %v", c, hold)
		}
	}
}

// credulous lets the fuzzer reach the decoders behind the commit.
type credulous struct{}

func (credulous) Verify(chain.Head, []byte) error { return nil }

func (c credulous) Under(*roster.Roster) chain.Verifier { return c }

func FuzzOpen(f *testing.F) {
	var ledger chain.Ledger
	s := network.Segment(fixture.Tick, 3, 1)
	d := fixture.Must(draft(&ledger, fixture.Now, s))
	notice := chain.NewNotice(&d.Block, nil)
	f.Add(notice.Bytes())
	f.Add(notice.Part(0))
	f.Add(d.Settlement.Bytes()[3:]) // its one part
	f.Add(ledger.Apply(d.Head, d.Batch).Verdict(notice, s.IDs()))
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = chain.OpenNotice(data, credulous{})
		_, _ = chain.OpenVerdict(data, credulous{})
		if parsed, err := chain.SettlementOf(data); err == nil {
			parsed.Settles(s)
			parsed.IncludedAt(s.Name(), 0, s.Expiry())
			_ = slices.Collect(parsed.Names())
		}
	})
}

// trusting leaves the proof's check, which has its own price, out of a benchmark.
type trusting struct{ proof.System }

func (trusting) Verify(set.Statement, proof.Proof) error { return nil }

// BenchmarkRatedBlock is a builder's work on one block at rated load: 200,000
// items in 68,000 segments, with 800,000 in the ledger of which 200,000 expire.
func BenchmarkRatedBlock(b *testing.B) {
	const rows, origins, items, lifetimeBlocks = 20, 3400, 200_000, 4
	body, nonce := network.Body(0).Decode(), uint64(0)
	var ledger chain.Ledger
	next := func() proof.Aggregate {
		at := max(fixture.Now, ledger.Tip().Time+10_000)
		bodies := make([][]byte, rows*origins)
		for i := range items {
			nonce++
			body.Nonce, body.Expiry = nonce, at+10_000*lifetimeBlocks-item.Time(i%10_000)
			bodies[i%len(bodies)] = append(bodies[i%len(bodies)], fixture.Must(body.Encode())...)
		}
		segments := make([]*set.Segment, len(bodies))
		for i := range segments {
			segments[i] = fixture.Must(set.NewSegment(set.Name{Tick: set.DefaultCadence.At(at) - set.Tick(i/origins), Origin: i % origins}, 3, bodies[i]))
		}
		return proof.Aggregate{Set: fixture.Must(set.Of(segments...)), Cutoff: at, Proof: make(proof.Proof, proof.Size)}
	}
	for range lifetimeBlocks {
		d := fixture.Must(ledger.Draft(network.ID, chain.LimitsOf(network.Genesis), 0, next()))
		ledger.Apply(d.Head, d.Batch)
	}
	var drafting, encoding, opening, afresh, applying time.Duration
	timed := func(total *time.Duration, work func()) {
		began := time.Now()
		work()
		*total += time.Since(began)
	}
	var d *chain.Draft
	for b.Loop() {
		a := next()
		timed(&drafting, func() { d = fixture.Must(ledger.Draft(network.ID, chain.LimitsOf(network.Genesis), 0, a)) })
		var file []byte
		timed(&encoding, func() { file = fixture.Must(d.Batch.MarshalBinary()) })
		timed(&opening, func() { fixture.Must(d.Head.Open(file, network.ID, trusting{}, d.Batch)) })
		timed(&afresh, func() { fixture.Must(d.Head.Open(file, network.ID, trusting{}, nil)) })
		timed(&applying, func() { ledger.Apply(d.Head, d.Batch) })
	}
	for unit, total := range map[string]time.Duration{"draft-ms": drafting, "encode-ms": encoding, "open-ms": opening, "open-afresh-ms": afresh, "apply-ms": applying} {
		b.ReportMetric(float64(total.Milliseconds())/float64(b.N), unit)
	}
	b.ReportMetric(float64(len(commits.Sign(&d.Block).Bytes())), "notice-B")
}
