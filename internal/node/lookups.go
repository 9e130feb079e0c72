package node

import (
	"context"
	"path/filepath"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/world/index"
)

// lookups is the index of a builder's finalized batches, and the goroutine that keeps it up to date.
type lookups struct {
	*index.Index
	close func() error
}

func openLookups(b *builderRole) *lookups {
	if err := b.opts.FS.RemoveAll(filepath.Join(b.opts.Dir, "index")); err != nil { // a table for each batch, up to format 3
		b.log.Warn("cannot delete an earlier version's index", "err", err)
	}
	x := index.New(b.batches, b.opts.FS, filepath.Join(b.opts.Dir, "lookups"), b.chainFile, b.log)
	x.Recent, x.Withheld = b.chain.app.Recent, b.unlinked
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { x.Run(ctx) })
	return &lookups{x, func() error {
		stop()
		running.Wait()
		return x.Close()
	}}
}
