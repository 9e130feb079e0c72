package node

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestANodeBlamesItsLineOnlyIfHalfOfItsLinksAreSlow(t *testing.T) {
	far, queued, backlogged := core.LinkStatus{RoundTripMs: 340, LeastRoundTripMs: 300}, core.LinkStatus{RoundTripMs: 200, LeastRoundTripMs: 20}, core.LinkStatus{QueueBytes: 2 << 20}
	for own, cases := range map[bool][][]core.LinkStatus{
		false: {{far, far, far}, {queued}, {queued, backlogged, far, far, far}},
		true:  {{queued, backlogged, far, far}},
	} {
		for _, links := range cases {
			if why := judgeSpeed(&core.Status{Links: links, Disk: new(core.DiskStatus)}); (why != "") != own || links[0].Slow == (links[0].LeastRoundTripMs == 300) {
				t.Errorf("%+v: %q", links, why)
			}
		}
	}
}

func TestTheNodeWithTheSlowDiskSaysSoAndItsPeerDoesNot(t *testing.T) {
	w := newNetwork(t)
	relay, _ := w.start(0, vfs.NewMem())
	w.start(1, vfs.NewMem())
	builder, _ := w.start(theBuilder, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			time.Sleep(300 * time.Millisecond)
		}
		return nil
	})))
	w.eventually("the builder's word on its disk", func(ctx context.Context) error {
		w.submit(relay)
		if status, err := builder.Status(ctx); !strings.Contains(status.Slow, "disk") {
			return fmt.Errorf("it says %+v, %v", status.Disk, err)
		}
		return nil
	})
	if status := fixture.Must(relay.Status(t.Context())); status.Slow != "" {
		t.Errorf("the relay says that %s", status.Slow)
	}
}
