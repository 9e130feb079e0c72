package node

import (
	"context"
	"path/filepath"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/world/index"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// lookups is the index of a builder's finalized batches, and the goroutine that keeps it up to date.
type lookups struct {
	*index.Index
	close func() error
}

func openLookups(b *builderRole) (*lookups, error) {
	tables, err := store.OpenBatches(b.opts.FS, filepath.Join(b.opts.Dir, "index"))
	if err != nil {
		return nil, err
	}
	x := index.New(b.batches, tables, b.chainFile, b.log)
	x.Recent, x.Withheld = b.chain.app.Recent, b.unlinked
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { x.Run(ctx) })
	return &lookups{x, func() error {
		stop()
		running.Wait()
		return tables.Close()
	}}, nil
}
