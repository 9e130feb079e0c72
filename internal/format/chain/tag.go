package chain

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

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
	return s.sieve.passes(s.rows, want) && slices.ContainsFunc(s.rows, func(row SettledRow) bool { return bytes.Contains(row.tags, want[:]) && hasTag(row.tags, want) }) // the first is far quicker
}

// MayIncludeAmong returns those of some items of which MayInclude is true. It reads the tags once at most, or a few times quickly.
func (s *Settlement) MayIncludeAmong(ids []item.ID) (found []item.ID) {
	const few = 8
	wanted := make(map[tag]item.ID)
	for _, id := range ids {
		if t := tagOf(s.head.Root, id); s.sieve.passes(s.rows, t) {
			wanted[t], found = id, append(found, id)
		}
	}
	if len(found) <= few {
		return slices.DeleteFunc(found, func(id item.ID) bool { return !s.MayInclude(id) })
	}
	found = nil
	for _, row := range s.rows {
		for t := range slices.Chunk(row.tags, tagBytes) {
			if id, ok := wanted[tag(t)]; ok {
				found = append(found, id)
			}
		}
	}
	return found
}

// A sieve is a Bloom filter of a settlement's tags, at two bytes each, and is made when it is first needed.
// A relay looks for each new item in 20 MB of tags at the rated load, and so reads only about one part in 200 of them.
type sieve struct {
	once  sync.Once
	words []uint64
}

// place needs no hash, since a tag is one.
func (f *sieve) place(t tag) (word *uint64, mask uint64) {
	return &f.words[binary.BigEndian.Uint32(t[:])%uint32(len(f.words))], 1<<(t[4]%64) | 1<<(t[5]%64) | 1<<(t[6]%64) | 1<<(t[7]%64)
}

// passes is true of every tag in the rows, which must be the same in each call.
func (f *sieve) passes(rows []SettledRow, want tag) bool {
	f.once.Do(func() {
		tags := 0
		for _, row := range rows {
			tags += len(row.tags) / tagBytes
		}
		f.words = make([]uint64, 1+tags/4)
		for _, row := range rows {
			for t := range slices.Chunk(row.tags, tagBytes) {
				word, mask := f.place(tag(t))
				*word |= mask
			}
		}
	})
	word, mask := f.place(want)
	return *word&mask == mask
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
