package chain

import (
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
