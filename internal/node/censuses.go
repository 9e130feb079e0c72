package node

import (
	"context"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// maxUnsavedCensuses may wait for the disk. Any more are made again from the batches, if a relay ever asks.
const maxUnsavedCensuses = 4

// censuses is a builder's censuses on its disk, so that no inquiry makes it read a horizon of batches.
// Nothing waits for a write, and a file is believed only if a head binds it. So any may be lost.
type censuses struct {
	files   *store.Batches // nil if the folder could not be opened
	unsaved chan unsavedCensus
}

type unsavedCensus struct {
	height uint64
	census *chain.Census
}

func (c censuses) keep(height uint64, census *chain.Census) {
	if c.files == nil || !census.Storable() {
		return
	}
	select {
	case c.unsaved <- unsavedCensus{height, census}:
	default:
	}
}

func (c censuses) get(height uint64) (encoded []byte) {
	if c.files != nil {
		encoded, _ = c.files.Get(height)
	}
	return encoded
}

func (c censuses) close() error {
	if c.files == nil {
		return nil
	}
	return c.files.Close()
}

// run writes them, and deletes those that are below every notice.
func (c censuses) run(ctx context.Context, notices *store.Batches) {
	for {
		select {
		case <-ctx.Done():
			return
		case u := <-c.unsaved:
			if heights := notices.Heights(); len(heights) > 0 {
				c.files.Prune(heights[0])
			}
			_ = c.files.Put(u.height, u.census.Encode())
		}
	}
}
