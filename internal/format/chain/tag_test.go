package chain

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/item"
)

func TestTheEndsOfTwoTagsAreNoTag(t *testing.T) {
	id := item.ID{1}
	for offset := range tagBytes + 1 {
		tags, want := make([]byte, 2*tagBytes), tagOf(item.Hash{}, id)
		copy(tags[offset:], want[:])
		if s := (&Settlement{rows: []SettledRow{{tags: tags}}}); s.MayInclude(id) != (offset%tagBytes == 0) {
			t.Errorf("at offset %d it counts: %v", offset, s.MayInclude(id))
		}
	}
}

func TestASettlementFindsEachOfItsItemsAndNoOther(t *testing.T) {
	const included = 3000
	ids, rows := make([]item.ID, 2*included), make([]SettledRow, 3)
	for i := range ids {
		if ids[i] = (item.ID{byte(i), byte(i >> 8)}); i < included {
			row, tag := &rows[i*len(rows)/included], tagOf(item.Hash{}, ids[i])
			row.tags = append(row.tags, tag[:]...)
		}
	}
	s := &Settlement{rows: rows}
	for _, atOnce := range []int{1, 7, len(ids)} {
		var found []item.ID
		for some := range slices.Chunk(ids, atOnce) {
			found = append(found, s.MayIncludeAmong(some)...)
		}
		if !slices.Equal(found, ids[:included]) {
			t.Errorf("asked for %d at once, it finds %d of %d", atOnce, len(found), included)
		}
	}
}
