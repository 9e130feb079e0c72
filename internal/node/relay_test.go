package node

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/item"
)

func (w *network) offer(ctx context.Context, relay *client.Node) error {
	it := w.Body(0).Decode()
	it.Expiry = item.TimeOf(time.Now().Add(100 * time.Second))
	body := fixture.Must(it.Encode())
	_, err := relay.Submit(ctx, body, w.Part(body).Proof)
	return err
}

// No sync of an item ever succeeds here, so no race can excuse a success.
func TestNoClientIsToldOfSuccessBeforeTheSync(t *testing.T) {
	for name, sync := range map[string]func(context.Context) error{
		"it hangs": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
		"it fails": func(context.Context) error { return errorfs.ErrInjected },
	} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t)
			var reached atomic.Bool
			relay, _ := w.start(0, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".items") {
					reached.Store(true)
					return sync(t.Context())
				}
				return nil
			})))
			w.start(1, vfs.NewMem())
			w.eventually("a refusal by the disk", func(ctx context.Context) error {
				err := w.offer(ctx, relay)
				if err == nil {
					t.Fatal("an item was accepted that is not synced")
				}
				if p := client.AsProblem(err); p != nil && p.Code == "disk_failing" && reached.Load() {
					return nil
				}
				return err
			})
		})
	}
}

func TestTwoRelaysWithOneKeyAreNoticedByThemselvesAndTheirPeers(t *testing.T) {
	w := newNetwork(t)
	peer, _ := w.start(1, vfs.NewMem())
	w.start(theBuilder, vfs.NewMem())
	first, _ := w.start(0, vfs.NewMem())
	w.submit(first)
	second, _ := w.start(0, vfs.NewMem())
	reports := func(ctx context.Context, node *client.Node, who string) bool {
		status, _ := node.Status(ctx)
		metrics, _ := node.Metrics(ctx)
		return slices.Equal(status.Twins, []int{0}) && strings.Contains(string(metrics), fmt.Sprintf("tidewater_twins{of=%q} 1\n", who))
	}
	w.eventually("the reports", func(ctx context.Context) error {
		_, _ = w.offer(ctx, first), w.offer(ctx, second) // each is ready only while it has the links
		if own, others := reports(ctx, first, "self") && reports(ctx, second, "self"), reports(ctx, peer, "peer"); !own || !others {
			return fmt.Errorf("by both of them: %v; by their peer: %v", own, others)
		}
		return nil
	})
}

func TestNoNodeStartsOnAFolderOfAnotherFormat(t *testing.T) {
	w := newNetwork(t)
	if err := os.WriteFile(filepath.Join(w.dir, "FORMAT"), []byte("tidewater data format 999, checksum 2274966e\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, n := range []int{0, theBuilder} {
		ended, end := context.WithCancel(t.Context())
		end() // only the start matters
		err := Run(ended, Options{
			Genesis: w.Genesis, Key: fixture.Key(n), Dir: w.dir, Log: slog.New(slog.DiscardHandler),
			Seams: Seams{Dial: w.dial, Listen: w.listen, APIListener: fixture.Must(virtual.Listen())},
		})
		if err == nil || !strings.Contains(err.Error(), "format 999") {
			t.Errorf("%s: %v", w.Genesis.Describe(n), err)
		}
	}
}

// No client comes once it is not ready, so it has to find out by itself that the disk has room.
func TestARelayThatCannotLogIsNotReadyAndComesBackByItself(t *testing.T) {
	for _, how := range []string{"full", "hung"} {
		t.Run(how, func(t *testing.T) {
			w := newNetwork(t)
			var failing atomic.Bool
			mended, mend := context.WithCancel(t.Context())
			defer mend()
			relay, _ := w.start(0, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind != errorfs.OpFileWrite || !failing.Load() || mended.Err() != nil {
					return nil
				} else if how == "full" {
					return syscall.ENOSPC
				}
				<-mended.Done()
				return nil
			})))
			w.start(1, vfs.NewMem())
			w.eventually("readiness", relay.Ready)

			failing.Store(true)
			byDisk := func(err error) error {
				if p := client.AsProblem(err); p == nil || p.Code != "disk_failing" || p.RetryAfterMs == 0 {
					return errUnready
				}
				return nil
			}
			w.eventually("a refusal to retry", func(ctx context.Context) error { return byDisk(w.offer(ctx, relay)) })
			w.eventually("/readyz", func(ctx context.Context) error { return byDisk(relay.Ready(ctx)) })
			w.awaitStatus("its reason", relay, func(s client.Status) bool { return !s.Ready && strings.Contains(s.NotReady, "disk") })
			mend()
			w.eventually("readiness again", relay.Ready)
		})
	}
}
