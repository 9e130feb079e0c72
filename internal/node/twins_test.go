package node

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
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

func TestATwinWithNothingToHandOnSeldomTakesTheOthersLinks(t *testing.T) {
	w := newNetwork(t)
	w.start(1, vfs.NewMem())
	w.start(theBuilder, vfs.NewMem())
	listed, _ := w.start(0, vfs.NewMem())
	w.eventually("readiness", listed.Ready)
	var dials atomic.Int32
	other, _ := w.start(0, vfs.NewMem(), unlisted, func(o *Options) {
		o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if address == w.Genesis.Member(theBuilder).Address {
				dials.Add(1)
			}
			return w.dial(ctx, address)
		}
	})
	since := w.awaitStatus("the twin's refusal", other, func(s client.Status) bool { return strings.Contains(s.NotReady, "another process") }).Ticks
	before, began := dials.Load(), time.Now()
	w.awaitStatus("some ticks", other, func(s client.Status) bool { return s.Ticks > since+20 })
	if made, took := dials.Load()-before, time.Since(began); made > 3+int32(took/(4*time.Second)) {
		t.Errorf("it dialled the builder %d times in %v", made, took)
	}
}

// routed lets a node dial only some addresses, each of which leads to the listener that it names.
func (w *network) routed(routes map[string]string) func(*Options) {
	return func(o *Options) {
		o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if routes[address] == "" {
				return nil, errors.New("no route")
			}
			return w.dial(ctx, routes[address])
		}
	}
}

func (w *network) reaching(only genesis.Node) func(*Options) {
	address := w.Genesis.Member(only).Address
	return w.routed(map[string]string{address: address})
}

// acceptsBesideItsTwin waits for a relay to accept an item, or to say that it has a twin.
func (w *network) acceptsBesideItsTwin(relay *client.Node) bool {
	var err error
	w.eventually("its acceptance, or its word that it has a twin", func(ctx context.Context) error {
		if err = w.offer(ctx, relay); err != nil && !strings.Contains(fixture.Must(relay.Status(w.t.Context())).NotReady, "another process") {
			return err
		}
		return nil
	})
	return err == nil
}

func TestARelayThatCannotReachItsTwinAcceptsNothing(t *testing.T) {
	w := newNetwork(t)
	w.start(1, vfs.NewMem())
	w.start(theBuilder, vfs.NewMem())
	listed, stop := w.start(0, vfs.NewMem(), w.reaching(1))
	w.submit(listed)
	other, _ := w.start(0, vfs.NewMem(), unlisted, w.reaching(theBuilder))
	if w.acceptsBesideItsTwin(other) {
		t.Error("both processes accept items")
	}
	stop()
	w.eventually("the twin to take over", other.Ready)
}

func TestOfTwinsThatTheirAddressDoesNotTellApartOnlyOneAccepts(t *testing.T) {
	w := newNetwork(t)
	w.start(1, vfs.NewMem())
	w.start(theBuilder, vfs.NewMem())
	home, peer, builder := w.Genesis.Member(0).Address, w.Genesis.Member(1).Address, w.Genesis.Member(theBuilder).Address
	first, _ := w.start(0, vfs.NewMem(), w.routed(map[string]string{home: home, peer: peer}))
	w.submit(first)
	second, _ := w.start(0, vfs.NewMem(), unlisted, w.routed(map[string]string{home: "elsewhere:1", builder: builder}))
	knownbug.Expect(t, 39, w.acceptsBesideItsTwin(second), "the address leads each to itself, and both accept items")
}
