package index

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func TestHeightsAreRightWhateverIsDamaged(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		disk := vfs.NewMem()
		x := open(disk, "")
		all, included := []item.ID{account(1), account(2)}, map[item.ID]uint64{}
		for height := uint64(1); height <= 3; height++ {
			for _, body := range x.finalize(height, 4, 3) {
				all, included[body.ID()] = append(all, body.ID()), height
			}
		}
		ids, want := rapid.SliceOf(rapid.SampledFrom(all)).Draw(r, "ids"), map[item.ID]uint64{}
		for _, id := range ids {
			if included[id] > 0 {
				want[id] = included[id]
			}
		}
		fixture.Must(x.Find(t.Context(), Query{}, 1)) // makes every table
		folder := rapid.SampledFrom([]string{"", "tables", "batches"}).Draw(r, "damaged")
		x = x.damaged(r, folder)
		defer x.Close()
		hits, err := x.Locate(t.Context(), ids)
		got := map[item.ID]uint64{}
		for id, hit := range hits {
			got[id] = hit.Height
		}
		if err != nil && folder != "batches" || err == nil && !maps.Equal(got, want) {
			r.Fatalf("got %v and %v, want %v", got, err, want)
		}
	})
}

// withAbsent indexes some batches, and returns 64 IDs that are in none.
func (x *Index) withAbsent(tb testing.TB, batches uint64, items int) (ids []item.ID) {
	for height := range batches {
		x.finalize(height+1, items, items)
	}
	fixture.Must(x.Find(tb.Context(), Query{}, 1))
	for n := range 64 {
		ids = append(ids, account(n))
	}
	return ids
}

func TestASearchOpensNoFileForAbsentItems(t *testing.T) {
	opens := 0
	x := open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen {
			opens++
		}
		return nil
	})), "")
	ids := x.withAbsent(t, 3, 10)
	opens = 0
	if found := fixture.Must(x.Locate(t.Context(), ids)); len(found) != 0 || opens != 0 {
		t.Fatalf("found %d items in %d opens, want none", len(found), opens)
	}
}
