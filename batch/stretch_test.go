package batch_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func TestStretchesGiveEveryIncludedItemOnceAndInOrder(t *testing.T) {
	for seed := range uint64(200) {
		random, b := rand.New(rand.NewPCG(seed, 0)), &batch.Batch{Proof: make([]byte, proof.Size)}
		for i := range random.IntN(12) {
			p := batch.Part{Name: set.Name{Tick: set.Tick(1000 + i/2), Origin: i}, Title: set.Title{Term: set.Term(random.IntN(2))}}
			for range random.IntN(6) {
				body := fixture.Must(item.Item{Kind: item.Transaction, Nonce: random.Uint64(), Payload: make([]byte, random.IntN(300))}.Encode())
				if p.Entries = append(p.Entries, batch.Entry{ID: body.ID()}); random.IntN(3) > 0 {
					p.Entries[len(p.Entries)-1].Body = body
				}
			}
			b.Parts = append(b.Parts, p)
		}
		var want []item.ID
		for id := range b.Items() {
			want = append(want, id)
		}
		file, each := fixture.Must(b.MarshalBinary()), 1+random.IntN(7)
		var got [][]item.ID
		for _, s := range b.Stretches(each) {
			got = append(got, s.IDs(bytes.NewReader(file)))
			s.IDs(bytes.NewReader(file[:s.Start+9])) // damage must not make it panic
		}
		if !slices.EqualFunc(got, slices.Collect(slices.Chunk(want, each)), slices.Equal) {
			t.Fatalf("seed %d: %d stretches of %d are not the batch's %d items", seed, len(got), each, len(want))
		}
	}
}
