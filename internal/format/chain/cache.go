package chain

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
)

// A BatchCache has room for MaxCachedBytes, which is three batches of 200,000 items. An item takes its ID, its position and a little of the tree.
const MaxCachedBytes, cachedItemBytes, cachedSeatBytes = 24 << 20, 40, 80

// A BatchCache has the IDs of the batches in which searches have lately found items. It is not safe for concurrent use.
//
// Relays that restart together ask about the same few batches, and every search waits while one is read and hashed.
// Invariant: a search of a cached batch hashes nothing, and reads only the items that it shows.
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
	head     item.Hash
	included *Included
	bySeat   [][]int32 // each seat's, in order
	bytes    int
}

func contentsOf(b *batch.Batch, head item.Hash) *contents {
	c, seats, position := &contents{head: head, included: IncludedIn(b)}, make(map[genesis.Seat]int), int32(0)
	for _, p := range b.Parts {
		seat := genesis.Seat{Shard: p.Name.Shard, Origin: p.Name.Origin}
		i, known := seats[seat]
		if !known {
			i, seats[seat], c.bySeat = len(c.bySeat), len(c.bySeat), append(c.bySeat, nil)
		}
		for _, e := range p.Entries {
			if e.Body != nil {
				c.bySeat[i], position = append(c.bySeat[i], position), position+1
			}
		}
	}
	c.bytes = int(position)*cachedItemBytes + (1+len(seats))*cachedSeatBytes
	return c
}

func (c *contents) id(position int32) item.ID {
	return item.ID(c.included.leaves[position/leafIDs][int(position)%leafIDs*hashBytes:])
}

// shown adds to the positions of the items that were asked for those of some others that came through the same relays.
// One that has lost its disk will be asked about those next, and they cost little beside the commit and the leaves.
func (c *contents) shown(ids []item.ID) (positions []int32) {
	var starts [1 << 16]bool // so that nearly every other ID takes one look
	for _, id := range ids {
		starts[binary.BigEndian.Uint16(id[:])] = true
	}
	asked := func(position int32) bool {
		id := c.id(position)
		return starts[binary.BigEndian.Uint16(id[:])] && slices.Contains(ids, id)
	}
	var candidates []int32
	for _, ofSeat := range c.bySeat {
		if slices.ContainsFunc(ofSeat, asked) {
			candidates = append(candidates, ofSeat...)
		}
	}
	slices.Sort(candidates)
	others, leaves := 0, 0
	for _, position := range candidates {
		if asked(position) || others < maxFound-MaxInquiry && leaves < maxOtherLeaves {
			if len(positions) == 0 || positions[len(positions)-1]/leafIDs != position/leafIDs {
				leaves++
			}
			if positions = append(positions, position); !asked(position) {
				others++
			}
		}
	}
	return positions
}

// writeFound writes nothing unless it can read every body.
func (c *contents) writeFound(w *codec.Writer, r Records, n *Notice, asked []item.ID, since item.Time) {
	positions := c.shown(asked)
	ids := make([]item.ID, len(positions))
	for i, position := range positions {
		ids[i] = c.id(position)
	}
	places, err := r.Places(ids, since)
	if err != nil || len(ids) == 0 || len(places) < len(ids) {
		return
	}
	w.Bytes(n.Certificate())
	w.Count(len(positions))
	leaf := -1
	for i, position := range positions {
		w.Bytes(places[ids[i]].Body)
		leaf = c.included.writeOpening(w, int(position), leaf)
	}
}
