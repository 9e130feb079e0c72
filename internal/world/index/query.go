package index

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// Field is what items are found by.
type Field int

// The fields. Target is a transaction's recipient, or a blob's root.
const (
	ID Field = iota
	Sender
	Target
	fields
)

func (f Field) of(id item.ID, body item.Body) item.Hash {
	switch f {
	case Sender:
		return body.Sender()
	case Target:
		return body.Target()
	}
	return id
}

// A Place is where an item is in the chain. Offset orders the items of one batch.
type Place struct {
	Height uint64
	Offset uint32
}

// A Hit is an included item.
type Hit struct {
	Place
	Body item.Body
}

// A Query asks for the items whose Field has a Value, newest first.
type Query struct {
	Field Field
	Value item.Hash
	// Before, unless it is zero, is the last hit of the previous page.
	Before Place
	// Since lets the search pass over older batches that are not indexed yet.
	Since item.Time
}

// Matches reports whether an item's field has the value.
func (q Query) Matches(body item.Body) bool {
	if q.Field == ID {
		return body.ID() == q.Value
	}
	return q.Field.of(item.ID{}, body) == q.Value
}

// Find returns up to limit hits. It fails rather than pass over a stored batch.
func (x *Index) Find(ctx context.Context, q Query, limit int) (hits []Hit, err error) {
	err = x.read(ctx, q.Since, func(r *reader) (err error) {
		hits, err = r.find(q, limit)
		return err
	})
	return hits, err
}

// Locate is Find for many IDs.
func (x *Index) Locate(ctx context.Context, ids []item.ID) (found map[item.ID]Hit, err error) {
	if len(ids) == 0 {
		return nil, nil
	}
	err = x.read(ctx, 0, func(r *reader) error {
		all := make(map[item.ID]Hit)
		for _, id := range ids {
			hits, err := r.find(Query{Field: ID, Value: id}, 1)
			if err != nil {
				return err
			}
			if len(hits) > 0 {
				all[id] = hits[0]
			}
		}
		found = all
		return nil
	})
	return found, err
}

// misleads is the height of a batch whose file doesn't have what the database says.
type misleads uint64

func (m misleads) Error() string { return fmt.Sprintf("batch %d or its index is damaged", uint64(m)) }

// A reader is one search's view, and the file that it read last.
type reader struct {
	*view
	index  *Index
	file   *store.Peek
	height uint64
}

func (r *reader) close() {
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}

func (r *reader) find(q Query, limit int) (hits []Hit, err error) {
	print := r.db.printOf(q.Field, &q.Value)
	entries, err := r.db.entries(print)
	if err != nil {
		return nil, err
	}
	for _, e := range r.newestFirst(entries, q.Before.Height) {
		height, listed := e.height, []listing{{offset: e.offset}}
		if q.Field != ID {
			if listed, err = r.db.listings(e.entry, print); err != nil {
				return nil, err
			}
		}
		for _, l := range slices.Backward(listed) {
			if height == q.Before.Height && l.offset >= q.Before.Offset {
				continue
			}
			body := r.body(height, l.offset)
			if body == nil {
				return nil, misleads(height)
			}
			id := body.ID()
			if q.Field == ID && r.db.printOf(ID, &id) != print || q.Field != ID && l.check != checkOf(&id) {
				return nil, misleads(height)
			}
			if q.Field.of(id, body) != q.Value {
				continue
			}
			if r.index.Withheld != nil {
				if err := r.index.Withheld(height); err != nil {
					return nil, err
				}
			}
			if hits = append(hits, Hit{Place{height, l.offset}, body}); len(hits) == limit {
				return hits, nil
			}
		}
	}
	return hits, nil
}

type placedEntry struct {
	entry
	height uint64
}

// newestFirst returns the entries of the stored batches, up to a height unless that is 0. A busy account has one for every batch.
func (r *reader) newestFirst(entries []entry, upTo uint64) []placedEntry {
	placed := make([]placedEntry, 0, len(entries))
	for _, e := range slices.Backward(entries) { // which is nearly always their order already
		if height, stored := r.heights[e.serial]; stored && (upTo == 0 || height <= upTo) {
			placed = append(placed, placedEntry{e, height})
		}
	}
	slices.SortFunc(placed, func(a, b placedEntry) int { return cmp.Compare(b.height, a.height) })
	return placed
}

// body reads an item from its batch's file, or returns nil.
func (r *reader) body(height uint64, offset uint32) item.Body {
	if r.file == nil || r.height != height {
		r.close()
		file, err := r.index.batches.Peek(height)
		if err != nil {
			return nil
		}
		r.file, r.height = &file, height
	}
	data := make([]byte, item.MaxSize)
	n, _ := r.file.ReadAt(data, int64(offset)) // the last item is nearer than that to the end
	body, _, _ := item.Cut(data[:n])
	return body
}

// An identity tells a batch's file from any other of its height.
type identity struct {
	Time  item.Time
	Bytes int64
	Start uint32 // a checksum that reaches into the proof, which is of the batch's set
}

func (x *Index) identify(height uint64) (identity, error) {
	file, err := x.batches.Peek(height)
	if err != nil {
		return identity{}, err
	}
	defer file.Close()
	start := make([]byte, 1024)
	n, err := file.ReadAt(start, 0)
	if n < batch.TimeWithin {
		return identity{}, fmt.Errorf("the file has only %d bytes: %w", n, err)
	}
	return identity{batch.TimeOf(start), int64(x.batches.Size(height)), crc32.ChecksumIEEE(start)}, nil
}
