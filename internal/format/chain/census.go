package chain

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/parallel"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// leafEntries are opened together. Leaves are cut by count, so no choice of IDs makes one longer.
	leafEntries = 32
	// maxCensusDepth has room for far more items than are ever alive.
	maxCensusDepth = 32
	// An entry is an ID, and the height at which it was included.
	entryBytes = 32 + 8

	// MaxInquiry bounds the items in one verdict, to about the size of its commit.
	MaxInquiry = 64
	// MaxVerdictBytes leaves a quarter for the commit, which is that of 450 builders.
	MaxVerdictBytes = 4 << 20
	// Findings are full when they have fullBytes, which is twice the longest verdict at rated load.
	fullBytes = 256 << 10
)

// Census lists every included item whose expiry a batch closes: nearly always,
// after the previous batch's time and no later than this one's. It is immutable.
//
// No later batch can include such an item, so whatever the census leaves out
// has expired for good. That is how a relay learns the fate of an item whose
// segment was never settled, and which may have been included through another
// relay. Each expiry falls in exactly one census, so one opening answers it.
// A census lacks the items of lost batches, so it can't deny one that such a batch may have included.
type Census struct {
	// batches have the items' IDs, numbered from 0. Hostile proposers can have a whole ledger expire at once, so some are the ledger's own, and not copies.
	batches []included
	entries []entry // by ID, once it is closed
	tree    tree
	// asked is nil but in one that was too large to make again whole. It then has these leaves in place of its entries.
	asked map[item.ID]placedLeaf
}

type placedLeaf struct {
	index int
	leaf  []byte
}

// entry is an item of the census, with the start of its ID.
type entry struct {
	start uint32
	item  serial
}

// add lists some of a batch's items, given by their positions. It keeps the whole batch if they are half of it, and reads only its IDs.
func (c *Census) add(height uint64, items []inclusion, positions iter.Seq[int]) {
	b, count := included{height: height, items: items}, 0
	for range positions {
		count++
	}
	if count == 0 {
		return
	}
	if n := len(c.batches); n > 0 {
		b.first = c.batches[n-1].first + serial(len(c.batches[n-1].items))
	}
	copied := 2*count < len(items)
	if copied {
		b.items = make([]inclusion, 0, count)
	}
	for i := range positions {
		id := items[i].id
		if copied {
			i, b.items = len(b.items), append(b.items, inclusion{id: id})
		}
		c.entries = append(c.entries, entry{binary.BigEndian.Uint32(id[:]), b.first + serial(i)})
	}
	c.batches = append(c.batches, b)
}

// addAll lists a copy of some items of one batch.
func (c *Census) addAll(height uint64, items []inclusion) {
	c.add(height, slices.Clone(items), func(yield func(int) bool) {
		for i := 0; i < len(items) && yield(i); i++ {
		}
	})
}

// at returns an entry's ID, and the height at which it was included.
func (c *Census) at(e entry) (id []byte, height uint64) {
	b := &c.batches[sort.Search(len(c.batches), func(i int) bool { return c.batches[i].first > e.item })-1]
	return b.items[e.item-b.first].id[:], b.height
}

func (c *Census) close() {
	var groups [][]entry
	c.entries, groups = grouped(c.entries, 256, func(e *entry) int { return int(e.start >> 24) })
	parallel.Each(len(groups), len(c.entries), func(i int) { slices.SortFunc(groups[i], c.compare) })
	c.tree = make(tree, 2<<depthFor(c.leaves()))
	const share = 64 // leaves that take turns in one buffer
	parallel.Each((c.leaves()+share-1)/share, len(c.entries), func(i int) {
		var leaf []byte
		for index := i * share; index < min(c.leaves(), (i+1)*share); index++ {
			leaf = c.appendLeaf(leaf[:0], index)
			c.tree.setLeaf(index, leaf)
		}
	})
	c.tree.join()
}

func (c *Census) compare(a, b entry) int {
	if a.start != b.start {
		return cmp.Compare(a.start, b.start)
	}
	first, _ := c.at(a)
	second, _ := c.at(b)
	return bytes.Compare(first, second)
}

// grouped is a counting sort. It returns a sorted copy, and each group's stretch of that.
func grouped[T any](values []T, count int, groupOf func(*T) int) (sorted []T, groups [][]T) {
	sizes := make([]int, count)
	for i := range values {
		sizes[groupOf(&values[i])]++
	}
	sorted, groups = make([]T, len(values)), make([][]T, count)
	for i, rest := 0, sorted; i < count; i++ {
		groups[i], rest = rest[:0:sizes[i]], rest[sizes[i]:]
	}
	for i := range values {
		group := &groups[groupOf(&values[i])]
		*group = append(*group, values[i])
	}
	return sorted, groups
}

func (c *Census) leaves() int { return max(1, (len(c.entries)+leafEntries-1)/leafEntries) }

// bound is the least ID that a leaf speaks for, which is where the one before it ends.
func (c *Census) bound(index int) []byte {
	switch index {
	case 0:
		return make([]byte, hashBytes)
	case c.leaves():
		return bytes.Repeat([]byte{0xff}, hashBytes)
	}
	id, _ := c.at(c.entries[index*leafEntries])
	return id
}

// A leaf has its count, the range of IDs that it speaks for, and each entry in that range. So it is never as long as an inner node.
func (c *Census) appendLeaf(leaf []byte, index int) []byte {
	entries := c.entries[index*leafEntries : min(len(c.entries), (index+1)*leafEntries)]
	leaf = append(append(append(leaf, byte(len(entries))), c.bound(index)...), c.bound(index+1)...)
	for _, e := range entries {
		id, height := c.at(e)
		leaf = binary.BigEndian.AppendUint64(append(leaf, id...), height)
	}
	return leaf
}

func leafBytes(entries int) int { return 1 + 2*hashBytes + entries*entryBytes }

// locate is 0 if a leaf speaks for an ID, and otherwise says on which side of it the leaf is.
func locate(leaf []byte, id item.ID) int {
	switch from, below := leaf[1:][:hashBytes], leaf[1+hashBytes:][:hashBytes]; {
	case bytes.Compare(below, id[:]) <= 0:
		return -1
	case bytes.Compare(from, id[:]) > 0:
		return 1
	}
	return 0
}

// Storable reports whether the census is worth a file, and can be read back in less memory than a recount may take.
func (c *Census) Storable() bool { return 0 < len(c.entries) && len(c.entries) <= MaxRecounted/4 }

// Encode is for a builder's own disk, if the census is storable.
func (c *Census) Encode() []byte {
	w := codec.AppendTo(make([]byte, 0, len(c.entries)*entryBytes))
	for _, e := range c.entries {
		id, height := c.at(e)
		w.Bytes(id)
		w.Uint(height)
	}
	return w.Buffer()
}

// decodeCensus returns nil unless that is the census which a head binds.
func decodeCensus(encoded []byte, head Head) *Census {
	byHeight := make(map[uint64][]inclusion)
	for r := codec.NewReader(encoded); r.OK() && r.More(); {
		id, height := r.Hash(), r.Uint()
		byHeight[height] = append(byHeight[height], inclusion{id: id})
	}
	c := new(Census)
	for height, items := range byHeight {
		c.addAll(height, items)
	}
	if c.close(); c.Root() != head.Census {
		return nil
	}
	return c
}

// Root commits to the census.
func (c *Census) Root() item.Hash { return c.tree.root() }

// Size is about how many bytes of memory the census holds, with what it shares.
func (c *Census) Size() int {
	size := hashBytes*len(c.tree) + 8*cap(c.entries)
	for _, b := range c.batches {
		size += (hashBytes + 4) * cap(b.items)
	}
	return size
}

// Verdict returns evidence of the fate of at most MaxInquiry items. The notice is the one whose head binds the census.
func (c *Census) Verdict(n *Notice, ids []item.ID) []byte {
	w := writeCertified(n.Head, n.Commit)
	w.Count(depthFor(len(c.tree) / 2))
	w.Count(len(ids))
	for _, id := range ids {
		at := c.leafOf(id)
		w.Bytes(id[:])
		w.Count(at.index)
		w.Bytes(at.leaf)
		w.Bytes(c.tree.path(at.index))
	}
	return w.Buffer()
}

// Whole reports whether the census speaks of any item, and not only of those that it was made again for.
func (c *Census) Whole() bool { return c.asked == nil }

func (c *Census) leafOf(id item.ID) placedLeaf {
	if !c.Whole() {
		return c.asked[id]
	}
	index := sort.Search(c.leaves()-1, func(i int) bool { return bytes.Compare(c.bound(i+1), id[:]) > 0 })
	return placedLeaf{index, c.appendLeaf(nil, index)}
}

// Verdict is what a finalized census says about some items, and about every other ID that their leaves speak for.
type Verdict struct {
	head   Head
	leaves [][]byte // in order
}

// OpenVerdict decodes what Census.Verdict returned, and checks all of it.
func OpenVerdict(encoded []byte, v Verifier) (*Verdict, error) {
	r := codec.NewReader(encoded)
	head, commit := readCertified(&r)
	verdict := &Verdict{head: head}
	depth := r.Index("depth", maxCensusDepth)
	for range r.Count("items", MaxInquiry, hashBytes) {
		id, index, count := r.Hash(), r.Index("leaf", 1<<depth), r.Byte()
		leaf := append([]byte{count}, r.Bytes(leafBytes(int(count))-1)...)
		if path := r.Bytes(hashBytes * depth); !r.OK() || locate(leaf, id) != 0 || Climb(index, leaf, path) != head.Census {
			r.Failf("the opening for item %v is not in census %d", id, head.Height)
			break
		}
		if i, again := slices.BinarySearchFunc(verdict.leaves, id, locate); !again {
			verdict.leaves = slices.Insert(verdict.leaves, i, leaf)
		}
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: verdict: %w", ErrMalformed, err)
	}
	if err := v.Verify(head, commit); err != nil {
		return nil, err
	}
	return verdict, nil
}

// Head is that of the batch whose census it is.
func (v *Verdict) Head() Head { return v.head }

// Omits reports whether the verdict leaves out an item that its census is for.
func (v *Verdict) Omits(id item.ID, expiry item.Time) bool {
	_, opened := slices.BinarySearchFunc(v.leaves, id, locate)
	return !opened && v.head.Closes(expiry)
}

func heightIn(entries, id []byte) uint64 {
	for entry := range slices.Chunk(entries, entryBytes) {
		if height, found := bytes.CutPrefix(entry, id); found {
			return binary.BigEndian.Uint64(height)
		}
	}
	return 0
}

// Fate returns the height at which an item was included, or 0 if it never was
// and never will be. It returns false if the verdict does not speak of the item.
func (v *Verdict) Fate(id item.ID, expiry item.Time) (height uint64, known bool) {
	i, opened := slices.BinarySearchFunc(v.leaves, id, locate)
	if !opened {
		return 0, false
	}
	height = heightIn(v.leaves[i][leafBytes(0):], id[:])
	return height, v.head.Closes(expiry) && (height != 0 || expiry > v.head.Lost.Until)
}
