package chain

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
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
	entries []entry // until it is closed
	// A leaf has its count, the range of IDs that it speaks for, and each entry in that range. So it is never as long as an inner node.
	leaves [][]byte
	tree   tree
}

type entry struct {
	id     item.ID
	height uint64
}

func (c *Census) add(id item.ID, height uint64) { c.entries = append(c.entries, entry{id, height}) }

func (c *Census) close() {
	slices.SortFunc(c.entries, func(a, b entry) int { return bytes.Compare(a.id[:], b.id[:]) })
	from := make([]byte, hashBytes)
	for rest := c.entries; len(rest) > 0 || c.leaves == nil; {
		count, below := min(len(rest), leafEntries), bytes.Repeat([]byte{0xff}, hashBytes)
		if count < len(rest) {
			below = rest[count].id[:]
		}
		leaf := append(append(append(make([]byte, 0, leafBytes(count)), byte(count)), from...), below...)
		for _, e := range rest[:count] {
			leaf = binary.BigEndian.AppendUint64(append(leaf, e.id[:]...), e.height)
		}
		c.leaves, rest, from = append(c.leaves, leaf), rest[count:], below
	}
	c.entries, c.tree = nil, newTree(depthFor(len(c.leaves)), c.leaves)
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

// Root commits to the census.
func (c *Census) Root() item.Hash { return c.tree.root() }

// Size is about how many bytes of memory the census holds.
func (c *Census) Size() int { return 32*len(c.tree) + (24+leafBytes(leafEntries))*len(c.leaves) }

// Verdict returns evidence of the fate of at most MaxInquiry items. The notice is the one whose head binds the census.
func (c *Census) Verdict(n *Notice, ids []item.ID) []byte {
	w := writeCertified(n.Head, n.Commit)
	w.Count(depthFor(len(c.leaves)))
	w.Count(len(ids))
	for _, id := range ids {
		index, _ := slices.BinarySearchFunc(c.leaves, id, locate)
		index = min(index, len(c.leaves)-1) // for the ID of all ones, which no item has
		w.Bytes(id[:])
		w.Count(index)
		w.Bytes(c.leaves[index])
		w.Bytes(c.tree.path(index))
	}
	return w.Buffer()
}

// Verdict is what a finalized census says about some items.
type Verdict struct {
	head    Head
	heights map[item.ID]uint64
}

// OpenVerdict decodes what Census.Verdict returned, and checks all of it.
func OpenVerdict(encoded []byte, v Verifier) (*Verdict, error) {
	r := codec.NewReader(encoded)
	head, commit := readCertified(&r)
	verdict := &Verdict{head: head, heights: make(map[item.ID]uint64)}
	depth := r.Index("depth", maxCensusDepth)
	for range r.Count("items", MaxInquiry, hashBytes) {
		id, index, count := r.Hash(), r.Index("leaf", 1<<depth), r.Byte()
		leaf := append([]byte{count}, r.Bytes(leafBytes(int(count))-1)...)
		if path := r.Bytes(hashBytes * depth); !r.OK() || locate(leaf, id) != 0 || climb(index, leaf, path) != head.Census {
			r.Failf("the opening for item %v is not in census %d", id, head.Height)
			break
		}
		verdict.heights[id] = heightIn(leaf[leafBytes(0):], id[:])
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
	_, opened := v.heights[id]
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
	height, known = v.heights[id]
	return height, known && v.head.Closes(expiry) && (height != 0 || expiry > v.head.Lost.Until)
}
