package api

import (
	"cmp"
	"hash/crc32"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// An answer about a few items of a batch reads only those items from its file. A file's checksum is of the whole, so each piece has a check of its own.

const (
	// An outline takes a third of a byte for each item, so these are 3 hours at rated load.
	outlinesBytes = 64 << 20
	// A batch's order takes 8 bytes for each item. Readers of pages go through the newest few.
	ordersBytes = 32 << 20
)

// An outline is what evidence needs of a batch: the tree over its leaves of IDs, and where each leaf's items are in the file.
type outline struct {
	chain.Branches
	stretches []batch.Stretch
}

func outlineOf(b *batch.Batch) (_ *outline, bytes int, _ error) {
	o := &outline{chain.IncludedIn(b).Branches(), b.Stretches(chain.LeafIDs)}
	return o, 200 + o.Bytes() + len(o.stretches)*batch.StretchBytes, nil
}

// Outlines has those of a node's batches. A server makes any that it lacks from the file, which takes about a millisecond for each 2,000 items.
type Outlines struct{ memo *memo[*outline] }

// NewOutlines returns an empty set.
func NewOutlines() *Outlines { return &Outlines{newMemo[*outline](outlinesBytes, 0)} }

// Note spares that for a batch that is in memory with its IDs, at a fortieth of the cost.
func (o *Outlines) Note(b *batch.Batch) {
	o.memo.forget(b.Height) // it may take another's place
	_, _ = o.memo.get(b.Height, func() (*outline, int, error) { return outlineOf(b) })
}

func (s *Server) readBatch(height uint64) (_ *batch.Batch, file []byte, err error) {
	if file, err = s.Builder.BatchFile(height); err != nil {
		return nil, nil, noBatch(err, height)
	}
	b, err := batch.Decode(file)
	return b, file, err
}

// spoilt is for a piece of a file that fails its check. Reading the whole has the node find out why, and mend it.
func (s *Server) spoilt(height uint64) error {
	s.Outlines.memo.forget(height)
	s.orders.forget(height)
	_, err := s.Builder.BatchFile(height)
	return noBatch(cmp.Or(err, error(core.Refuse(core.CodeNotReady, "the file of batch %d has just changed; try again", height))), height)
}

// opening returns the evidence for an item that is at some offset of a batch's file.
func (s *Server) opening(file Peek, height uint64, offset uint32, certificate []byte, id item.ID) ([]byte, error) {
	o, err := s.Outlines.memo.get(height, func() (*outline, int, error) {
		b, _, err := s.readBatch(height)
		if err != nil {
			return nil, 0, err
		}
		return outlineOf(b)
	})
	if err != nil {
		return nil, err
	}
	leaf, _ := slices.BinarySearchFunc(o.stretches, offset, func(s batch.Stretch, offset uint32) int { return cmp.Compare(s.End, offset+1) })
	if leaf < len(o.stretches) {
		if evidence, ok := o.Evidence(certificate, leaf, o.stretches[leaf].IDs(file), id); ok {
			return evidence, nil
		}
	}
	return nil, s.spoilt(height)
}

// An order is a batch's items in the order of execution, as places in its file.
type order struct {
	batch   client.Batch
	builder int
	items   []placed
}

type placed struct{ offset, sum uint32 }

func (s *Server) orderOf(height uint64) (*order, error) {
	return s.orders.get(height, func() (*order, int, error) {
		b, _, err := s.readBatch(height)
		if err != nil {
			return nil, 0, err
		}
		o := &order{client.Batch{Height: height, Time: b.Time, Items: b.Len(), Final: s.Final}, b.Builder, make([]placed, b.Len())}
		offsets := make(map[*byte]uint32, len(o.items))
		b.Locate(func(e batch.Entry, offset int) { offsets[&e.Body[0]] = uint32(offset) })
		for i, e := range b.Ordered() {
			o.items[i] = placed{offsets[&e.Body[0]], crc32.ChecksumIEEE(e.Body)}
		}
		return o, 200 + 8*len(o.items), nil
	})
}

// batchItems reads a page of a batch's items.
func (s *Server) batchItems(height, from uint64, limit int) (client.BatchContents, error) {
	file, err := s.Builder.Peek(height) // first, since it says whether the batch may be served
	if err != nil {
		return client.BatchContents{}, noBatch(err, height)
	}
	defer file.Close()
	o, err := s.orderOf(height)
	if err != nil {
		return client.BatchContents{}, err
	}
	page, rest := client.BatchContents{Batch: o.batch, Builder: o.builder, Items: []client.BatchItem{}}, o.items[min(from, uint64(len(o.items))):]
	if len(rest) > limit {
		page.Next, rest = from+uint64(limit), rest[:limit]
	}
	piece := make([]byte, item.MaxSize)
	for _, at := range rest {
		n, _ := file.ReadAt(piece, int64(at.offset)) // the last item is nearer than that to the end
		body, _, err := item.Cut(piece[:n])
		if err != nil || crc32.ChecksumIEEE(body) != at.sum {
			return page, s.spoilt(height)
		}
		page.Items = append(page.Items, client.BatchItem{ID: body.ID(), Expiry: body.Expiry(), Item: client.ContentsOf(body)})
	}
	return page, nil
}
