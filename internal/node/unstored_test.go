package node

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/tidewater-chain/tidewater/client"
)

func TestWithNoChainAFullDiskCostsNoItemItsBatch(t *testing.T) {
	w := newNetwork(t)
	relay, _ := w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	var full atomic.Bool
	builder, _ := w.start(theBuilder, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && full.Load() {
			return syscall.ENOSPC
		}
		return nil
	})))
	w.eventually("readiness", builder.Ready)
	full.Store(true)
	id := w.submit(relay.WithAck(client.AckLogged))
	w.eventually("a write that fails", func(ctx context.Context) error {
		metrics, err := builder.Metrics(ctx)
		if err == nil && strings.Contains(string(metrics), "\ntidewater_disk_errors_total 0\n") {
			return errors.New("there has been none")
		}
		return err
	})
	full.Store(false)
	w.awaitSealed(builder, id)
}
