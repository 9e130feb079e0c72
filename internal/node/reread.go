package node

import (
	"context"
	"time"

	"github.com/tidewater-chain/tidewater/internal/wait"
)

// A machine takes what its disk holds only as it starts. So a node that went on without a file of items begins a new life once it can read that file.

// rereadEvery doubles with each such life, so that a sector which comes and goes can't keep the node from serving.
const rereadEvery = time.Second

// awaitMending returns a channel that is closed once a new life would find more on the disk than this one has.
func (n *node) awaitMending(ctx context.Context) <-chan struct{} {
	mended := make(chan struct{})
	go func() {
		for wait.For(ctx, rereadEvery<<n.opts.rereads) {
			if n.role.mended() {
				close(mended)
				return
			}
		}
	}()
	return mended
}

func (r *relayRole) mended() bool { return r.disk.Mended() }

func (b *builderRole) mended() bool { return b.replicas.Mended() }
