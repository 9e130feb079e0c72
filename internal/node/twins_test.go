package node

import (
	"context"
	"errors"
	"net"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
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

// Each twin dials again as soon as it loses a link, and only one of them has the item.
func TestATwinHandsOnItsItemsWhileTheOtherWantsItsLinks(t *testing.T) {
	for name, address := range map[string]string{"displaced": "", "neither is at the address": "here:1"} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t)
			disk := vfs.NewCrashableMem()
			relay, stop := w.start(0, disk)
			_, stopPeer := w.start(1, vfs.NewMem())
			id := w.submit(relay.WithAck(client.AckLogged))
			synced := disk.CrashClone(vfs.CrashCloneCfg{})
			stopPeer()
			stop()

			w.start(1, vfs.NewMem())
			builder, _ := w.start(theBuilder, vfs.NewMem())
			other, _ := w.start(0, vfs.NewMem(), func(o *Options) { o.Address = address })
			w.eventually("readiness", other.Ready)
			began := fixture.Must(builder.Status(t.Context())).Ticks
			w.start(0, synced, unlisted)
			w.awaitSealed(builder, id)
			if s := fixture.Must(builder.Status(t.Context())); s.Ticks-began > 30 || len(s.Bans) > 0 {
				t.Errorf("it took %d ticks, and the builder has the bans %v", s.Ticks-began, s.Bans)
			}
		})
	}
}

// The twin at the address signs every name, so each segment that the other makes may lose its name too.
func TestADisplacedTwinsItemsGetPastABusyTwin(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Second} {
		t.Run(interval.String(), func(t *testing.T) {
			w := networkOf(t, fixture.NewChain(2, 1, interval))
			var healed atomic.Bool
			behindACut := func(o *Options) {
				o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
					if !healed.Load() && address != w.Genesis.Member(1).Address {
						return nil, errors.New("it is cut off")
					}
					return w.dial(ctx, address)
				}
			}
			home, builderAddress := w.Genesis.Member(0).Address, w.Genesis.Member(theBuilder).Address
			w.start(1, vfs.NewMem(), behindACut)
			builder, _ := w.start(theBuilder, vfs.Default, w.reaching(0))
			busy, _ := w.start(0, vfs.NewMem(), w.routed(map[string]string{home: home, builderAddress: builderAddress}))
			other, _ := w.start(0, vfs.NewMem(), unlisted, behindACut)
			var load sync.WaitGroup
			t.Cleanup(load.Wait)
			load.Go(func() {
				for wait.For(t.Context(), 200*time.Millisecond) {
					_ = w.offer(t.Context(), busy.WithAck(client.AckLogged)) // it may refuse in the other's turns
				}
			})
			w.eventually("readiness", busy.Ready)
			var ids []item.ID
			for range 4 {
				time.Sleep(time.Second + time.Millisecond) // so that no item is one of the load
				ids = append(ids, w.submit(other.WithAck(client.AckLogged)))
			}
			healed.Store(true)
			began := fixture.Must(builder.Status(t.Context())).Ticks
			for _, id := range ids {
				w.eventually("the item's arrival", func(ctx context.Context) error {
					_, err := builder.Story(ctx, id)
					return err
				})
			}
			took := fixture.Must(builder.Status(t.Context())).Ticks - began
			if took > 40 {
				t.Errorf("it took %d ticks", took)
			}
		})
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

// The address leads each twin to itself, so neither can know of the other, and both sign the same names. Both then lose their disks.
func TestAllThatTwinsToldAsReplicatedIsIncluded(t *testing.T) {
	w := networkOf(t, fixture.NewChain(2, 2, 200*time.Millisecond))
	w.start(1, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.Default)
	w.start(theBuilder+1, vfs.Default)
	reaching := func(self string, builder genesis.Node) func(*Options) {
		address := w.Genesis.Member(builder).Address
		return w.routed(map[string]string{w.Genesis.Member(0).Address: self, address: address})
	}
	first, stopFirst := w.start(0, vfs.NewMem(), func(o *Options) { o.Address = "here:1" }, reaching("here:1", theBuilder))
	second, stopSecond := w.start(0, vfs.NewMem(), unlisted, reaching("elsewhere:1", theBuilder+1))
	twins := []*client.Node{first, second}
	var replicated []item.ID
	w.eventually("two replicated segments of one name", func(ctx context.Context) error {
		stories, errs := make([]client.Story, 2), make([]error, 2)
		var both sync.WaitGroup
		for i, twin := range twins {
			body := w.liveBody(len(replicated) + i)
			both.Go(func() { stories[i], errs[i] = twin.Submit(ctx, body, w.Part(body).Proof) })
		}
		if both.Wait(); errors.Join(errs...) != nil {
			return errors.Join(errs...)
		}
		if replicated = append(replicated, stories[0].ID, stories[1].ID); !reflect.DeepEqual(stories[0].Segment, stories[1].Segment) {
			return errUnready
		}
		return nil
	})
	stopFirst()
	stopSecond()
	w.start(0, vfs.NewMem()) // to witness
	for _, id := range replicated {
		w.awaitFinal(builder, id)
	}
}
