package batch_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func bid(sender int, nonce, fee, amount uint64) batch.Entry {
	body := fixture.Must(item.Item{Kind: item.Transaction, Sender: item.Hash{byte(sender), byte(sender >> 8)}, Nonce: nonce, Fee: fee, Amount: amount}.Encode())
	return batch.Entry{ID: body.ID(), Body: body}
}

func idsOf(entries []batch.Entry) (ids []item.ID) {
	for _, e := range entries {
		ids = append(ids, e.ID)
	}
	return ids
}

func TestAHighFeeWaitsForItsSendersEarlierNonces(t *testing.T) {
	second, first, other, cheap := bid(1, 2, 90, 0), bid(1, 1, 10, 0), bid(2, 7, 50, 0), bid(3, 0, 5, 0)
	b := &batch.Batch{Parts: []batch.Part{{Entries: []batch.Entry{cheap, second, {ID: item.ID{1}}}}, {Entries: []batch.Entry{first, other}}}}
	for _, c := range []struct {
		order batch.Order
		want  []batch.Entry
	}{
		{batch.Order{}, []batch.Entry{other, first, second, cheap}},
		{batch.Order{Rest: batch.ByAge}, []batch.Entry{cheap, second, first, other}},
		{batch.Order{Top: []item.ID{cheap.ID, first.ID}}, []batch.Entry{cheap, first, second, other}},
	} {
		if b.Order = c.order; !slices.Equal(idsOf(b.Ordered()), idsOf(c.want)) {
			t.Errorf("%+v gives %v, want %v", c.order, idsOf(b.Ordered()), idsOf(c.want))
		}
	}
}

// With no two fees alike, the default is the usual auction: again and again, the best of each sender's next item.
func TestTheDefaultOrderIsAnAuctionAmongSendersNextItems(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var waiting []batch.Entry
		for i, fee := range rapid.SliceOfDistinct(rapid.Uint64(), rapid.ID).Draw(t, "fees") {
			waiting = append(waiting, bid(rapid.IntRange(0, 3).Draw(t, "sender"), uint64(i), fee, 0))
		}
		b := &batch.Batch{Parts: []batch.Part{{Entries: rapid.Permutation(waiting).Draw(t, "places")}}}
		var want []item.ID
		for len(waiting) > 0 {
			best, seen := 0, map[item.Hash]bool{}
			for i, e := range waiting {
				if !seen[e.Body.Sender()] && e.Body.Fee() > waiting[best].Body.Fee() {
					best = i
				}
				seen[e.Body.Sender()] = true
			}
			want = append(want, waiting[best].ID)
			waiting = slices.Delete(waiting, best, best+1)
		}
		if got := idsOf(b.Ordered()); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestAnOrderMayOnlyPermuteTheItems(t *testing.T) {
	one, three := entry(1).ID, entry(3).ID
	for name, c := range map[string]struct {
		order batch.Order
		want  error
	}{
		"two at the top":           {batch.Order{Top: []item.ID{three, one}, Rest: batch.ByAge}, nil},
		"one named twice":          {batch.Order{Top: []item.ID{one, three, one}}, batch.ErrOrder},
		"a stranger":               {batch.Order{Top: []item.ID{one, entry(9).ID}}, batch.ErrOrder},
		"one that is not included": {batch.Order{Top: []item.ID{entry(-60_000).ID}}, batch.ErrOrder},
		"an unknown rule":          {batch.Order{Rest: batch.ByAge + 1}, batch.ErrOrder},
		"too long a top":           {batch.Order{Top: make([]item.ID, batch.MaxTop+1)}, batch.ErrMalformed},
	} {
		b := sealed()
		b.Order = c.order
		file := fixture.Must(b.MarshalBinary())
		opened, _, err := batch.Open(file, network.ID, network.Prover, nil)
		if !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
		if err == nil && (!bytes.Equal(fixture.Must(opened.MarshalBinary()), file) || !slices.Equal(idsOf(opened.Ordered()), []item.ID{three, one, entry(2).ID})) {
			t.Errorf("%s: it came back as %+v", name, opened.Order)
		}
	}
	if _, err := batch.Decode(append(fixture.Must(sealed().MarshalBinary()), byte(batch.ByFee))); !errors.Is(err, batch.ErrMalformed) {
		t.Errorf("a second file for the default order: %v", err)
	}
}

// BenchmarkOrder is what a rated block's order costs a voter, if it is the longest, and a reader.
func BenchmarkOrder(b *testing.B) {
	entries, random := make([]batch.Entry, 200_000), rand.New(rand.NewPCG(1, 1))
	for i := range entries {
		entries[i] = bid(random.IntN(50_000), random.Uint64N(100), random.Uint64N(1000), uint64(i))
	}
	block, longest := &batch.Batch{Parts: []batch.Part{{Entries: entries}}}, batch.Order{Top: idsOf(entries[:batch.MaxTop])}
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			fixture.Must(0, longest.Fits(block))
		}
	})
	b.Run("sort", func(b *testing.B) {
		for b.Loop() {
			block.Ordered()
		}
	})
}
