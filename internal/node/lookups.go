package node

import (
	"context"
	"path/filepath"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/internal/world/index"
)

// lookups is the index of a builder's finalized batches, and the goroutine that keeps it up to date.
type lookups struct {
	*index.Index
	outlines *api.Outlines
	close    func() error
}

func openLookups(b *builderRole) *lookups {
	if err := b.opts.FS.RemoveAll(filepath.Join(b.opts.Dir, "index")); err != nil { // a table for each batch, up to format 3
		b.log.Warn("cannot delete an earlier version's index", "err", err)
	}
	x := index.New(b.batches, b.opts.FS, filepath.Join(b.opts.Dir, "lookups"), b.chainFile, b.log)
	outlines := api.NewOutlines()
	x.Recent, x.Withheld, x.Indexed = b.chain.app.Recent, b.unlinked, outlines.Note
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { x.Run(ctx) })
	return &lookups{x, outlines, func() error {
		stop()
		running.Wait()
		return x.Close()
	}}
}
