package chain

import (
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
)

// A BatchCache has room for MaxCachedBytes, which is two or three batches of 200,000 items. An item takes cachedItemBytes beside its body.
const MaxCachedBytes, cachedItemBytes = 256 << 20, 160

// A BatchCache has the batches in which searches have lately found items. It is not safe for concurrent use.
//
// Relays that restart together ask about the same few batches, and every search waits while one is read and hashed.
// Invariant: a search of a cached batch costs what it finds, whatever the size of the batch.
type BatchCache struct {
	recent []*contents // the last to be used comes first
}

// get returns no contents if the batch or its notice can't be read.
func (cache *BatchCache) get(r Records, height uint64) (*Notice, *contents) {
	n := r.Notice(height)
	if n == nil {
		return nil, nil
	}
	var c *contents
	head := n.Head.Hash()
	if i := slices.IndexFunc(cache.recent, func(c *contents) bool { return c.head == head }); i >= 0 {
		c = cache.recent[i]
		cache.recent = slices.Delete(cache.recent, i, i+1)
	} else if b := r.Batch(height); b != nil {
		c = contentsOf(b, head)
	}
	if c == nil || c.included.Root() != n.Head.Included { // it was replaced between the two reads
		return nil, nil
	}
	room := MaxCachedBytes - c.bytes
	cache.recent = slices.Insert(slices.DeleteFunc(cache.recent, func(older *contents) bool {
		room -= older.bytes
		return room < 0
	}), 0, c)
	return n, c
}

// contents is the items that one batch includes, by their positions under its head.
type contents struct {
	head      item.Hash
	included  *Included
	bodies    []item.Body
	seats     []genesis.Seat // of their segments
	positions map[item.ID]int
	bySeat    map[genesis.Seat][]int
	bytes     int
}

func contentsOf(b *batch.Batch, head item.Hash) *contents {
	items := b.Len()
	c := &contents{
		head: head, included: IncludedIn(b), bodies: make([]item.Body, 0, items), seats: make([]genesis.Seat, 0, items),
		positions: make(map[item.ID]int, items), bySeat: make(map[genesis.Seat][]int), bytes: len(b.Proof),
	}
	for _, p := range b.Parts {
		seat := genesis.Seat{Shard: p.Name.Shard, Origin: p.Name.Origin}
		for _, e := range p.Entries {
			if c.bytes += len(e.Body) + cachedItemBytes; e.Body != nil { // a body keeps the whole file in memory
				c.positions[e.ID], c.bySeat[seat] = len(c.bodies), append(c.bySeat[seat], len(c.bodies))
				c.bodies, c.seats = append(c.bodies, e.Body), append(c.seats, seat)
			}
		}
	}
	return c
}

// writeFound adds to the items that were asked for some others that came through the same relays. One that
// has lost its disk will be asked about those next, and they cost little beside the commit and the leaves.
func (c *contents) writeFound(w *codec.Writer, n *Notice, ids []item.ID) {
	asked, seats := make(map[int]bool), make(map[genesis.Seat]bool)
	var candidates, positions []int
	for _, id := range ids {
		if position, ok := c.positions[id]; ok {
			seat := c.seats[position]
			if asked[position] = true; !seats[seat] {
				seats[seat], candidates = true, append(candidates, c.bySeat[seat]...)
			}
		}
	}
	slices.Sort(candidates)
	others, leaves := 0, 0
	for _, position := range candidates {
		if asked[position] || others < maxFound-MaxInquiry && leaves < maxOtherLeaves {
			if len(positions) == 0 || positions[len(positions)-1]/leafIDs != position/leafIDs {
				leaves++
			}
			if positions = append(positions, position); !asked[position] {
				others++
			}
		}
	}
	w.Bytes(n.Certificate())
	w.Count(len(positions))
	leaf := -1
	for _, position := range positions {
		w.Bytes(c.bodies[position])
		leaf = c.included.writeOpening(w, position, leaf)
	}
}
