package chain_test

import (
	"bytes"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

func TestARecountGivesTheSameVerdictInAnyRoom(t *testing.T) {
	for _, each := range []int{1, 16, 17, 64, 150} { // in two batches, so some end just with a leaf
		var ledger chain.Ledger
		records, asked := new(chaintest.Records), []item.ID{{}, {0xff, 0xff, 0xff}}
		for i, at := range []item.Time{dawn - 2000, dawn - 1000, dawn + 1000} {
			var segments []*set.Segment
			if nonces := make([]int, each); at < dawn {
				for j := range nonces {
					nonces[j] = 1 + i*each + j
				}
				segments = append(segments, network.Segment(fixture.Tick, i, nonces...))
			}
			d := fixture.Must(draft(&ledger, at, segments...))
			ledger.Apply(d.Head, d.Batch)
			records.Add(commits.Sign(&d.Block), d.Batch)
		}
		for nonce := 1; len(asked) < chain.MaxInquiry; nonce += 7 {
			asked = append(asked, network.Body(nonce).ID())
		}
		n, whole := chain.Recount(records, dawn+1)
		for _, room := range []int{1, 31, 32, 33, 2*each - 1, 2 * each} {
			_, census := chain.RecountWithin(room, records, dawn+1, asked...)
			if census == nil || census.Whole() != (room >= 2*each) || !bytes.Equal(census.Verdict(n, asked), whole.Verdict(n, asked)) {
				t.Errorf("with room for %d of %d items, the verdict is another", room, 2*each)
			}
		}
	}
}
