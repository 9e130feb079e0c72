package node

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

func unlisted(o *Options) { o.Address = "elsewhere:1" }

func TestOfTwoRelaysWithOneKeyOnlyTheOneAtItsAddressAccepts(t *testing.T) {
	w := newNetwork(t)
	w.start(1, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.NewMem())
	listed, stop := w.start(0, vfs.NewMem())
	w.eventually("readiness", listed.Ready)
	other, _ := w.start(0, vfs.NewMem(), unlisted)
	w.awaitStatus("the twin's refusal", other, func(s client.Status) bool { return strings.Contains(s.NotReady, "another process") })
	if p := client.AsProblem(w.offer(t.Context(), other)); p == nil || p.Code != "not_ready" {
		t.Errorf("the twin answers %v", p)
	}
	w.awaitCovered(builder, w.submit(listed))
	stop()
	w.eventually("the twin to take over", other.Ready)
}

func TestARelayThatCannotReachItsTwinAcceptsNothing(t *testing.T) {
	w := newNetwork(t)
	w.start(1, vfs.NewMem())
	w.start(theBuilder, vfs.NewMem())
	reaching := func(only string) func(*Options) {
		return func(o *Options) {
			o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if address != only {
					return nil, errors.New("no route")
				}
				return w.dial(ctx, address)
			}
		}
	}
	listed, _ := w.start(0, vfs.NewMem(), reaching(w.Genesis.Relays[1].Address))
	w.submit(listed)
	other, _ := w.start(0, vfs.NewMem(), unlisted, reaching(w.Genesis.Builders[0].Address))
	var err error
	w.eventually("its acceptance, or its word that it has a twin", func(ctx context.Context) error {
		if err = w.offer(ctx, other); err != nil && !strings.Contains(fixture.Must(other.Status(t.Context())).NotReady, "another process") {
			return err
		}
		return nil
	})
	knownbug.Expect(t, 39, err == nil, "both processes accept items")
}
