package observe

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

// A seal names a batch before it has a height.
type seal struct {
	builder genesis.Node
	claimed item.Time
}

// A listing is a batch on a builder's list. One that is still listed after a
// restart is not fetched again.
type listing struct {
	builder genesis.Node
	height  uint64
	time    item.Time
}

// Sealed notes the true time at which a builder sealed the batch with some timestamp.
func (b *Builders) Sealed(builder genesis.Node, claimed item.Time, at record.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	put(&b.sealed, seal{builder, claimed}, at)
}

func (l *life) see(b client.Batch, at record.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, announced := l.seen[listing{l.builder, b.Height, b.Time}]; !announced {
		put(&l.seen, listing{l.builder, b.Height, b.Time}, at)
	}
}

// checkBatches goes by the builder's list, and not by its stream, which lacks the
// batches that it stored just before a crash.
func (l *life) checkBatches(ctx context.Context) {
	for from := uint64(0); ctx.Err() == nil; {
		page, err := l.api.Batches(ctx, from, 0)
		for i := 0; err == nil && i < len(page.Batches); i++ {
			if err = l.checkBatch(ctx, page.Batches[i]); err == nil {
				from = page.Batches[i].Height + 1
			}
		}
		if denied(err) {
			l.Recorder.Problem("a builder would not list its batches: " + err.Error())
			return
		}
		if err != nil || page.Next != 0 {
			wait.For(ctx, retryDelay)
			continue
		}
		select {
		case <-l.announced:
		case <-ctx.Done():
		}
	}
}

// checkBatch fails only if it should be tried again.
func (l *life) checkBatch(ctx context.Context, listed client.Batch) error {
	l.mu.Lock()
	known := l.listed[listing{l.builder, listed.Height, listed.Time}]
	l.mu.Unlock()
	if known {
		return nil
	}
	entry := record.Batch{
		Builder: l.builder, Height: listed.Height, Final: listed.Final,
		Timestamp: record.At(listed.Time.Sub(l.Clock.Start())), Sealed: record.Never, Seen: l.Clock.Now(),
	}
	entry.Listed = entry.Seen
	if l.LargeBatches != nil && listed.Final && listed.Items > l.LargeBatches.Items {
		return l.checkLarge(ctx, listed, entry)
	}
	return l.fetchAndOpen(ctx, listed, entry)
}

func (l *life) fetchAndOpen(ctx context.Context, listed client.Batch, entry record.Batch) error {
	file, err := l.api.BatchFile(ctx, listed.Height)
	if err != nil && !denied(err) {
		return err
	}
	digest := sha256.Sum256(file)
	entry.Digest = binary.BigEndian.Uint64(digest[:])

	l.mu.Lock()
	put(&l.listed, listing{l.builder, listed.Height, listed.Time}, true)
	// With a chain all builders serve the same file, and one check of it will do.
	entry.Opened = err != nil || !l.opened[entry.Digest]
	put(&l.opened, entry.Digest, true)
	l.mu.Unlock()

	if entry.Opened && err == nil {
		err = l.open(file, &entry)
	}
	entry.Failure = text(err)
	l.record(listed, entry)
	return nil
}

func (l *life) record(listed client.Batch, entry record.Batch) {
	l.mu.Lock()
	if at, announced := l.seen[listing{l.builder, listed.Height, listed.Time}]; announced {
		entry.Seen = at
	}
	sealer := l.builder
	if entry.Final && entry.Opened {
		sealer = entry.Proposer
	}
	if at, here := l.sealed[seal{sealer, listed.Time}]; here {
		entry.Sealed = at
	}
	l.mu.Unlock()
	l.Recorder.Batch(entry)
}

func (l *life) open(file []byte, entry *record.Batch) error {
	b, _, failure := batch.Open(file, l.Network, l.Verifier, nil)
	if failure != nil { // it may still have items to account for
		var err error
		if b, err = batch.Decode(file); err != nil {
			return err
		}
	}
	entry.Timestamp, entry.Proposer = record.At(b.Time.Sub(l.Clock.Start())), l.Relays+b.Builder
	for id := range b.Items() {
		if number, planned := l.Index.Lookup(id); planned {
			entry.Items = append(entry.Items, number)
		} else {
			entry.Foreign++
		}
	}
	return failure
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}
