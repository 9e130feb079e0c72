package chain

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
)

// Found is evidence that one batch includes some items.
type Found struct {
	Head   Head
	Bodies []item.Body

	commit   []byte
	openings []opened
}

// A BatchCache has room for MaxCachedBytes, which is three batches of 200,000 items. An item takes its ID and a little of the tree.
const MaxCachedBytes, cachedItemBytes = 20 << 20, 33

// A BatchCache has the IDs of the batches that a builder has lately given evidence from. It is not safe for concurrent use.
//
// Clients ask about the same few batches, and every inquiry waits while one is read and hashed.
// Invariant: evidence from a cached batch hashes nothing, and reads only the items that it shows.
type BatchCache struct {
	recent []cached // the last to be used comes first
}

type cached struct {
	head Head
	*Included
}

// get returns no IDs if the batch or its notice can't be read.
func (cache *BatchCache) get(r Records, height uint64) (*Notice, *Included) {
	n := r.Notice(height)
	if n == nil {
		return nil, nil
	}
	c := cached{head: n.Head}
	if i := slices.IndexFunc(cache.recent, func(c cached) bool { return c.head == n.Head }); i >= 0 {
		c = cache.recent[i]
		cache.recent = slices.Delete(cache.recent, i, i+1)
	} else if b := r.Batch(height); b != nil {
		c.Included = IncludedIn(b)
	}
	if c.Included == nil || c.Root() != n.Head.Included { // it was replaced between the two reads
		return nil, nil
	}
	room := MaxCachedBytes - cachedItemBytes*int(c.head.Items)
	cache.recent = slices.Insert(slices.DeleteFunc(cache.recent, func(older cached) bool {
		room -= cachedItemBytes * int(older.head.Items)
		return room < 0
	}), 0, c)
	return n, c.Included
}

// Findings encodes the evidence of those of some items that a builder's batches include, but for any that come after the answer is full.
// It also returns the lowest height that it names, if there is any.
func (cache *BatchCache) Findings(r Records, ids []item.ID) (encoded []byte, lowest uint64) {
	places, _ := r.Places(ids) // evidence is true of whatever was found
	w, written := codec.AppendTo(nil), make(map[uint64]bool)
	lowest = math.MaxUint64
	for _, id := range ids { // in the order asked, so that the first is never left out
		if place, found := places[id]; found && !written[place.Height] && len(w.Buffer()) < fullBytes {
			if n, included := cache.get(r, place.Height); included != nil {
				included.writeFound(&w, n, places)
			}
			written[place.Height], lowest = true, min(lowest, place.Height)
		}
	}
	return w.Buffer(), lowest
}

func (in *Included) writeFound(w *codec.Writer, n *Notice, places map[item.ID]Place) {
	bodies := make(map[int]item.Body)
	for id, place := range places {
		if place.Height != n.Height() {
			continue
		}
		if position, ok := in.position(id); ok {
			bodies[position] = place.Body
		}
	}
	if len(bodies) == 0 {
		return
	}
	w.Bytes(n.Certificate())
	w.Count(len(bodies))
	leaf := -1
	for _, position := range slices.Sorted(maps.Keys(bodies)) {
		w.Bytes(bodies[position])
		leaf = in.writeOpening(w, position, leaf)
	}
}

// OpenFindings decodes what BatchCache.Findings returned, and checks it.
func OpenFindings(encoded []byte, v Verifier) (findings []Found, _ error) {
	r := codec.NewReader(encoded)
	for r.OK() && r.More() {
		head, commit := readCertified(&r)
		found, count := Found{Head: head, commit: commit}, r.Count("items", MaxInquiry, item.HeaderSize)
		if count == 0 || len(findings) == MaxInquiry {
			r.Failf("batch %d is named for no item, or is one too many", head.Height)
		}
		var last opened
		for range count {
			if body := r.Body(); r.OK() {
				last = readOpening(&r, head, body.ID(), last)
				found.Bodies, found.openings = append(found.Bodies, body), append(found.openings, last)
			}
		}
		if !r.OK() {
			break
		}
		if err := v.Verify(head, commit); err != nil {
			return nil, err
		}
		findings = append(findings, found)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: findings: %w", ErrMalformed, err)
	}
	return findings, nil
}
