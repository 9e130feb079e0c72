package chain

import (
	"bytes"
	"slices"

	"github.com/zeebo/blake3"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const tagBytes = 8

// A tag stands for an included item in a notice. Relays keep notices, so
// builders that have lost a batch can still tell which items not to include again.
//
// It is salted with the batch's root. A bare prefix of the ID would let anybody make two items with one tag in 2^32
// tries. Now it takes 2^64 over the batch's items, 2^47 for a rated one, and costs one item, and only if that batch is
// lost. To hit somebody else's item, a proposer must make those tries in its own turn.
//
// So a tag that is missing shows that a batch lacks an item, but a tag that matches never tells a client that it has one.
type tag [tagBytes]byte

func tagOf(root item.Hash, id item.ID) tag {
	var salted [2 * hashBytes]byte
	copy(salted[:], root[:])
	copy(salted[hashBytes:], id[:])
	sum := blake3.Sum256(salted[:])
	return tag(sum[:])
}

// Tags reports whether the batch includes an item by way of some segment of a row.
func (s *Settlement) Tags(row set.RowID, id item.ID) bool {
	return hasTag(s.row(row).tags, tagOf(s.head.Root, id))
}

func hasTag(tags []byte, want tag) bool {
	for t := range slices.Chunk(tags, tagBytes) {
		if tag(t) == want {
			return true
		}
	}
	return false
}

// MayInclude is true of each item that the batch includes by way of the parts that are here, and hardly ever of another.
func (s *Settlement) MayInclude(id item.ID) bool {
	want := tagOf(s.head.Root, id)
	return slices.ContainsFunc(s.rows, func(row SettledRow) bool { return bytes.Contains(row.tags, want[:]) && hasTag(row.tags, want) }) // the first is far quicker
}

// MayIncludeAmong returns those of some items of which MayInclude is true. It reads the tags once.
func (s *Settlement) MayIncludeAmong(ids []item.ID) (found []item.ID) {
	if len(ids) == 1 && !s.MayInclude(ids[0]) { // which is quicker
		return nil
	}
	wanted := make(map[tag]item.ID, len(ids))
	for _, id := range ids {
		wanted[tagOf(s.head.Root, id)] = id
	}
	for _, row := range s.rows {
		for t := range slices.Chunk(row.tags, tagBytes) {
			if id, ok := wanted[tag(t)]; ok {
				found = append(found, id)
			}
		}
	}
	return found
}

// recalled is a batch that is known only by its notice.
type recalled struct {
	height uint64
	root   item.Hash
	until  item.Time // none of its items expires after this
	tags   map[tag]struct{}
}

func recall(s *Settlement) recalled {
	r := recalled{s.head.Height, s.head.Root, min(s.head.LastExpiry, s.head.Date().Add(Horizon)), make(map[tag]struct{})}
	for _, row := range s.rows {
		for t := range slices.Chunk(row.tags, tagBytes) {
			r.tags[tag(t)] = struct{}{}
		}
	}
	return r
}

func (r recalled) includes(id item.ID, expiry item.Time) bool {
	if expiry > r.until || len(r.tags) == 0 {
		return false
	}
	_, found := r.tags[tagOf(r.root, id)]
	return found
}
