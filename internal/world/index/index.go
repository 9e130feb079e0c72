// Package index finds items in a builder's finalized batches, by ID, sender or recipient.
//
// Each batch has a table on disk, made once from its file and deleted with it. So
// the index holds nothing in memory while the disk has room, asks nothing of the builder's loop, and can
// be lost: a table that is missing or damaged is made again.
package index

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// pause is between the passes that look for new batches. A query doesn't wait for one.
const pause = time.Second

// maxUnwritten tables that the disk has refused are kept in memory. A full disk takes no more batches either, so there are few.
const maxUnwritten = 4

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
		return body.Decode().Target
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
	// Since spares the search the batches that are older.
	Since item.Time
}

// Matches reports whether an item's field has the value.
func (q Query) Matches(body item.Body) bool {
	if q.Field == ID {
		return body.ID() == q.Value
	}
	return q.Field.of(item.ID{}, body) == q.Value
}

// Index is safe for concurrent use.
type Index struct {
	// Recent may return a stored batch that is still in memory, which spares reading and hashing it. Set it before Run.
	Recent func(height uint64) *batch.Batch
	// Withheld, if set, says why nothing of a stored batch may be shown, or returns nil.
	Withheld func(height uint64) error

	batches, tables *store.Batches
	load            func(height uint64) ([]byte, error)
	log             *slog.Logger
	building        chan struct{} // one batch at a time is in memory

	mu        sync.Mutex
	unwritten map[uint64][]byte
}

// New returns the index of batches, which keeps its files in tables. It reads a whole
// batch only with load, so that whoever repairs batches gets to hear of a damaged one.
func New(batches, tables *store.Batches, load func(height uint64) ([]byte, error), log *slog.Logger) *Index {
	return &Index{batches: batches, tables: tables, load: load, log: log, building: make(chan struct{}, 1), unwritten: map[uint64][]byte{}}
}

// Run indexes batches as they come, and prunes as they go, until ctx ends.
func (x *Index) Run(ctx context.Context) {
	failed := make(map[uint64]bool) // these are left to the queries that need them
	for wait.For(ctx, pause) {
		heights, indexed := x.batches.Heights(), x.tables.Heights()
		if len(heights) > 0 {
			x.tables.Prune(heights[0])
		}
		x.flush()
		for _, height := range slices.Backward(heights) {
			if _, done := slices.BinarySearch(indexed, height); done || failed[height] {
				continue
			}
			began := time.Now()
			if _, err := x.build(ctx, height, false); err != nil && ctx.Err() == nil {
				x.log.Warn("cannot index a batch", "height", height, "err", err)
				failed[height] = true
			}
			if !wait.For(ctx, 4*time.Since(began)) { // a backlog takes a fifth of a core
				return
			}
		}
	}
}

// build returns the table that it has made, if any, even if the disk has refused that.
func (x *Index) build(ctx context.Context, height uint64, again bool) ([]byte, error) {
	select {
	case x.building <- struct{}{}:
		defer func() { <-x.building }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if _, done := slices.BinarySearch(x.tables.Heights(), height); done && !again {
		return nil, nil
	}
	if x.Recent != nil && !again { // the second time, it may be the batch's file that is damaged
		if b := x.Recent(height); b != nil {
			return x.put(height, tableOf(height, b))
		}
	}
	file, err := x.load(height)
	if err != nil {
		return nil, err
	}
	b, err := batch.Decode(file)
	if err != nil {
		return nil, err
	}
	return x.put(height, tableOf(height, b))
}

func (x *Index) put(height uint64, made []byte) ([]byte, error) {
	err := x.tables.Put(height, made)
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.unwritten[height] = made; err == nil {
		delete(x.unwritten, height)
	} else if len(x.unwritten) > maxUnwritten {
		delete(x.unwritten, slices.Min(slices.Collect(maps.Keys(x.unwritten))))
	}
	return made, err
}

// flush tries the disk again. A table that is of a replaced batch by now is found out like any other.
func (x *Index) flush() {
	x.mu.Lock()
	maps.DeleteFunc(x.unwritten, func(height uint64, _ []byte) bool { return !x.batches.Has(height) })
	unwritten := maps.Clone(x.unwritten)
	x.mu.Unlock()
	for height, made := range unwritten {
		_, _ = x.put(height, made)
	}
}

// Discards changes whenever a batch goes, other than by pruning. Find passes over such a one, which may be back by the time that it returns.
func (x *Index) Discards() uint64 { return x.batches.Discards() }

// Find returns up to limit hits. It fails rather than pass over a stored batch.
func (x *Index) Find(ctx context.Context, q Query, limit int) (hits []Hit, err error) {
	for _, height := range slices.Backward(x.batches.Heights()) {
		if q.Before.Height != 0 && height > q.Before.Height {
			continue
		}
		found, tooOld, err := x.searchStored(ctx, height, q.Since, func(t table) ([]Hit, error) { return x.read(t, q, limit-len(hits)) })
		if err != nil {
			return nil, err
		}
		if hits = append(hits, found...); tooOld || len(hits) == limit {
			break
		}
	}
	return hits, nil
}

// Heights returns the newest batch that has each of some items, as Find would, but opens each table once for all of them.
func (x *Index) Heights(ctx context.Context, ids []item.ID, since item.Time) (map[item.ID]uint64, error) {
	heights, left := make(map[item.ID]uint64), slices.Clone(ids)
	seek := func(t table) (hits []Hit, err error) {
		for _, id := range left {
			found, err := x.read(t, Query{Field: ID, Value: id}, 1)
			if err != nil {
				return nil, err
			}
			hits = append(hits, found...)
		}
		return hits, nil
	}
	for _, height := range slices.Backward(x.batches.Heights()) {
		if len(left) == 0 {
			break
		}
		found, tooOld, err := x.searchStored(ctx, height, since, seek)
		if err != nil {
			return nil, err
		}
		if tooOld {
			break
		}
		for _, hit := range found {
			heights[hit.Body.ID()] = height
		}
		left = slices.DeleteFunc(left, func(id item.ID) bool { _, found := heights[id]; return found })
	}
	return heights, nil
}

// A seeker finds hits in one table.
type seeker func(table) ([]Hit, error)

// searchStored searches one batch, which has no hits if it is no longer stored.
func (x *Index) searchStored(ctx context.Context, height uint64, since item.Time, seek seeker) (hits []Hit, tooOld bool, err error) {
	hits, tooOld, err = x.searchOrMend(ctx, height, since, seek)
	if len(hits) > 0 && err == nil && x.Withheld != nil {
		err = x.Withheld(height)
	}
	switch {
	case err == nil:
		return hits, tooOld, nil
	case x.batches.Has(height):
		return nil, false, fmt.Errorf("batch %d: %w", height, err)
	}
	return nil, false, nil
}

func (x *Index) searchOrMend(ctx context.Context, height uint64, since item.Time, seek seeker) (hits []Hit, tooOld bool, err error) {
	x.mu.Lock()
	made := x.unwritten[height]
	x.mu.Unlock()
	if hits, tooOld, err = x.search(height, made, since, seek); err == nil {
		return hits, tooOld, ctx.Err()
	}
	_, indexed := slices.BinarySearch(x.tables.Heights(), height)
	if errors.Is(err, errDamaged) {
		x.log.Warn("indexing a batch again", "height", height, "err", err)
	}
	if made, err = x.build(ctx, height, indexed || made != nil); made == nil && err != nil {
		return nil, false, err
	}
	return x.search(height, made, since, seek)
}

// search goes by the disk's table, unless it is given one.
func (x *Index) search(height uint64, made []byte, since item.Time, seek seeker) (hits []Hit, tooOld bool, err error) {
	t := table{bytes.NewReader(made), height}
	if made == nil {
		file, err := x.tables.Peek(height)
		if err != nil {
			return nil, false, err
		}
		defer file.Close()
		t.file = file
	}
	at, err := t.time()
	if err == nil {
		err = x.sealedAt(height, at)
	}
	if err != nil || at < since {
		return nil, err == nil, err
	}
	hits, err = seek(t)
	return hits, false, err
}

// sealedAt fails unless a table's time is that of the stored batch, which may have replaced the one that was indexed.
func (x *Index) sealedAt(height uint64, at item.Time) error {
	file, err := x.batches.Peek(height)
	if err != nil {
		return err
	}
	defer file.Close()
	var start [batch.TimeWithin]byte
	if _, err := file.ReadAt(start[:], 0); err != nil || batch.TimeOf(start[:]) != at {
		return errDamaged
	}
	return nil
}

// read fetches the items that a table points at, last first, and keeps those that really match.
func (x *Index) read(t table, q Query, limit int) (hits []Hit, err error) {
	entries, err := t.entries(q.Field, q.Value)
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	height := t.height
	file, err := x.batches.Peek(height)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for _, e := range slices.Backward(entries) {
		if len(hits) == limit || height == q.Before.Height && e.offset >= q.Before.Offset {
			continue
		}
		body, err := e.body(file)
		if err != nil {
			return nil, err
		}
		if q.Matches(body) {
			hits = append(hits, Hit{Place{height, e.offset}, body})
		}
	}
	return hits, nil
}
