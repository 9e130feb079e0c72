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
	// censusDepth makes 4,096 buckets: at rated load, 2 KB each.
	censusDepth   = 12
	censusBuckets = 1 << censusDepth
	// An entry is an ID, and the height at which it was included.
	entryBytes = 32 + 8

	// MaxInquiry bounds the items in one verdict, to about the size of its commit.
	MaxInquiry = 64
	// MaxVerdictBytes leaves a quarter for the commit, which is that of 450 builders.
	MaxVerdictBytes = 4 << 20
	// A verdict is full when its buckets have fullBytes, which is twice what MaxInquiry have at rated load.
	fullBytes = 256 << 10
)

// Census lists every included item that expired after the previous batch's
// time and no later than this one's. It is immutable.
//
// No later batch can include such an item, so whatever the census leaves out
// has expired for good. That is how a relay learns the fate of an item whose
// segment was never settled, and which may have been included through another
// relay. Each expiry falls in exactly one census, so one opening answers it.
// A census lacks the items of lost batches, so it can't deny one that such a batch may have included.
type Census struct {
	buckets [censusBuckets][]byte // entries, by the top bits of the ID and then in the chain's order
	tree    tree
}

func bucketOf(id item.ID) int { return int(binary.BigEndian.Uint16(id[:]) >> (16 - censusDepth)) }

func (c *Census) add(id item.ID, height uint64) {
	bucket := &c.buckets[bucketOf(id)]
	*bucket = binary.BigEndian.AppendUint64(append(*bucket, id[:]...), height)
}

func (c *Census) close() { c.tree = newTree(censusDepth, c.buckets[:]) }

// Root commits to the census.
func (c *Census) Root() item.Hash { return c.tree.root() }

// Size is about how many bytes of memory the census holds.
func (c *Census) Size() int {
	size := 32*len(c.tree) + 24*len(c.buckets)
	for _, bucket := range c.buckets {
		size += cap(bucket)
	}
	return size
}

// Verdict returns evidence of the fate of at most MaxInquiry items. The notice
// is the one whose head binds the census. An item is left out if somebody has
// ground so many IDs into its bucket that the verdict could be too long to send,
// and so are those that come after the verdict is full.
func (c *Census) Verdict(n *Notice, ids []item.ID) []byte {
	const maxBucketBytes = MaxVerdictBytes * 3 / 4 / MaxInquiry
	opened := 0
	ids = slices.DeleteFunc(slices.Clone(ids), func(id item.ID) bool {
		size := len(c.buckets[bucketOf(id)])
		if size > maxBucketBytes || opened >= fullBytes {
			return true
		}
		opened += size
		return false
	})
	w := writeCertified(n.Head, n.Commit)
	w.Count(len(ids))
	for _, id := range ids {
		bucket := c.buckets[bucketOf(id)]
		w.Bytes(id[:])
		w.Count(len(bucket) / entryBytes)
		w.Bytes(bucket)
		w.Bytes(c.tree.path(bucketOf(id)))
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
	const pathBytes = 32 * censusDepth
	r := codec.NewReader(encoded)
	head, commit := readCertified(&r)
	verdict := &Verdict{head: head, heights: make(map[item.ID]uint64)}
	for range r.Count("items", MaxInquiry, pathBytes) {
		id := r.Hash()
		bucket := r.Bytes(entryBytes * r.Count("entries", MaxVerdictBytes, entryBytes))
		if climb(bucketOf(id), bucket, r.Bytes(pathBytes)) != head.Census {
			r.Failf("the opening for item %v is not in census %d", id, head.Height)
		}
		verdict.heights[id] = heightIn(bucket, id[:])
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

func heightIn(bucket, id []byte) uint64 {
	for entry := range slices.Chunk(bucket, entryBytes) {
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

// Closes reports whether this is the first batch too late for an item with that expiry.
func (h Head) Closes(expiry item.Time) bool { return h.Previous < expiry && expiry <= h.Time }
