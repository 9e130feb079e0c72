//go:build sweeps && !realtime

package node

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

// A fleet is four relays and then four builders, each with a wall clock that can be set while it runs.
type fleet struct {
	*network
	apis  [8]*client.Node
	stops [8]func()
	disks [8]vfs.FS
	leads [8]atomic.Int64
}

func newFleet(t *testing.T, interval time.Duration) *fleet {
	f := &fleet{network: networkOf(t, fixture.NewChain(4, 4, interval))}
	for n := range f.disks {
		f.disks[n] = vfs.NewMem()
		f.up(n)
	}
	f.awaitLaunch(f.apis[:]...)
	f.awaitFile(f.apis[4], 3)
	return f
}

func (f *fleet) up(nodes ...int) {
	for _, n := range nodes {
		f.apis[n], f.stops[n] = f.start(n, f.disks[n], func(o *Options) {
			o.Wall = func() time.Time { return time.Now().Add(time.Duration(f.leads[n].Load())) }
		})
	}
}

func (f *fleet) down(nodes ...int) {
	for _, n := range nodes {
		f.stops[n]()
	}
}

func (f *fleet) setClocks(lead time.Duration, nodes ...int) {
	for _, n := range nodes {
		f.leads[n].Store(int64(lead))
	}
}

// restartFast leaves some nodes running with fast clocks, and the others down.
func (f *fleet) restartFast(lead time.Duration, nodes ...int) {
	f.down(0, 1, 2, 3, 4, 5, 6, 7)
	f.setClocks(lead, nodes...)
	f.up(nodes...)
	f.eventually("readiness", f.apis[0].Ready)
}

func (f *fleet) awaitTrueTime() {
	for _, node := range f.apis {
		f.awaitStatus("the true time", node, func(s client.Status) bool { return s.Ready && s.Time.Sub(item.TimeOf(time.Now())).Abs() < time.Second })
	}
}

// listen returns a function that reads a builder's events, as far as a final batch.
func (f *fleet) listen(builder *client.Node, cursor string, names ...string) (upTo func(height uint64) []client.Event) {
	var stream *client.Stream
	f.eventually("the stream", func(context.Context) (err error) {
		stream, err = builder.StreamBodies(f.t.Context(), client.Filter{Events: append(names, client.EventBatch)}, cursor)
		return err
	})
	f.t.Cleanup(func() { stream.Close() })
	heard := make(chan client.Event, 1000)
	go func() {
		defer close(heard)
		for e, err := stream.Next(); err == nil; e, err = stream.Next() {
			heard <- e
		}
	}()
	return func(height uint64) (events []client.Event) {
		for e := range heard {
			if events = append(events, e); e.Batch != nil && e.Batch.Height >= height {
				return events
			}
		}
		f.t.Fatalf("the stream ended before batch %d", height)
		return nil
	}
}

func TestARestartedBuildersStreamSkipsNoBatchThatBecomesFinal(t *testing.T) {
	f := newFleet(t, 4*time.Second)
	f.down(2, 3)
	time.Sleep(160 * time.Second)
	final := witnessedBy(fixture.Must(f.apis[4].Status(t.Context())))
	f.down(4)
	f.up(4)
	f.eventually("readiness", f.apis[4].Ready)
	time.Sleep(2 * time.Second)
	upTo := f.listen(f.apis[4], client.FromNow)
	f.up(2, 3)
	first := upTo(final + 1)
	skipped := first[len(first)-1].Batch.Height - (final + 1)
	gap := slices.ContainsFunc(first, func(e client.Event) bool { return e.Gap != nil })
	knownbug.Expect(t, 2184, skipped > 0 && !gap, "%d batches became final with no event and no gap", skipped)
}

func TestARelayBlamesNoBuildersForAHaltOfWitnesses(t *testing.T) {
	f := newFleet(t, time.Second)
	f.down(1, 2, 3)
	time.Sleep(20 * time.Second)
	halted := func(s client.Status) bool { return s.Chain.Halt != nil }
	if halt := f.awaitStatus("the halt", f.apis[4], halted).Chain.Halt; halt.WaitsFor != "witnesses" {
		t.Fatalf("a builder says %+v", halt)
	}
	halt := f.awaitStatus("the halt", f.apis[0], halted).Chain.Halt
	knownbug.Expect(t, 2188, halt.WaitsFor != "witnesses", "the builders decide a batch each second, and the relay waits for %s", halt.WaitsFor)
}

func TestAnItemThatExpiredByAFastClockIsSentOnceTheClockIsRight(t *testing.T) {
	const blocks = 10
	f := newFleet(t, time.Second)
	f.restartFast(time.Minute, 0, 1)
	relay := f.apis[0].WithAck(client.AckLogged)
	short, long := f.sendLiving(relay, 1, 68*time.Second), f.sendLiving(relay, 2, 110*time.Second)
	time.Sleep(12 * time.Second)
	f.up(2, 3, 4, 5, 6, 7)
	f.setClocks(0, 0, 1)
	f.awaitTrueTime()
	f.awaitFile(f.apis[4], f.awaitFate(f.apis[4], long, client.StateIncluded).Height+blocks)
	if state := f.stateAt(f.apis[4], client.About(short)[0]); state != client.StateIncluded {
		t.Errorf("%d blocks after its relay's next item, it is %s", blocks, state)
	}
}

func TestAnItemThatIsAnnouncedAfterAClockIsSetBackGetsAnEnding(t *testing.T) {
	f := newFleet(t, time.Second)
	f.down(6, 7)
	short := f.bodyFor(1, 35*time.Second)
	bundle := []item.Body{short, f.bodyFor(2, 110*time.Second)}
	f.eventually("the bundle", func(ctx context.Context) error {
		return failure(f.apis[0].SubmitBundle(ctx, bundle, f.Prover.VouchAll(item.IDs(bundle))))
	})
	time.Sleep(9 * time.Second) // until a checkpoint has the bundle, so that the relay puts it in no second segment
	f.restartFast(40*time.Second, 0, 1, 2, 3, 4, 5)
	f.awaitCovered(f.apis[4], bundle[1].ID())
	upTo := f.listen(f.apis[4], client.FromNow, client.EventBodies, client.EventExpired)
	time.Sleep(3 * time.Second)
	f.setClocks(0, 0, 1, 2, 3, 4, 5)
	time.Sleep(short.Expiry().Sub(item.TimeOf(time.Now())) + 2*time.Second)
	f.up(6, 7)
	f.awaitFate(f.apis[4], short, client.StateNever)

	var announced, ended bool
	isShort := func(b item.Body) bool { return bytes.Equal(b, short) }
	for _, e := range upTo(f.awaitHeight(f.apis[4], 0) + 8) {
		announced = announced || e.Bodies != nil && slices.ContainsFunc(e.Bodies.Items, isShort)
		ended = ended || announced && (e.Expired != nil && slices.ContainsFunc(e.Expired.Items, isShort) || e.Gap != nil && e.Gap.Reason != client.GapInItems)
	}
	knownbug.Expect(t, 2276, announced && !ended, "the item was announced, its fate is never, and the stream has neither its ending nor a gap")
}

// A block takes four ticks here, so that the one with the first rival also has the next link.
func TestAfterHoldsAtARelayThatHadAFastClockAndThenLostItsDisk(t *testing.T) {
	f := newFleet(t, 2*time.Second)
	f.restartFast(30*time.Second, 0, 1, 2, 3, 4, 5)
	began, nonce := time.Now(), 0
	for ; time.Since(began) < 20*time.Second; nonce++ {
		f.sendLiving(f.apis[0], nonce, 110*time.Second)
		time.Sleep(time.Second) // so that only some of its next life's segments have rivals
	}
	f.down(0)
	f.setClocks(0, 0, 1, 2, 3, 4, 5)
	f.disks[0] = f.wipe(0)
	f.up(0, 6, 7)
	f.awaitTrueTime()

	var links [][2]item.Body
	for last := item.Body(nil); time.Since(began) < 53*time.Second; nonce++ {
		relay, body := f.apis[0], f.liveBody(nonce)
		if last != nil {
			relay = relay.After(last.ID())
		}
		if failure(relay.Submit(t.Context(), body, f.Part(body).Proof)) != nil {
			body = nil
			time.Sleep(100 * time.Millisecond)
		} else if last != nil {
			links = append(links, [2]item.Body{last, body})
		}
		last = body
	}
	broken := 0
	for _, link := range links {
		if f.awaitFate(f.apis[6], link[1], client.StateIncluded).Height < f.awaitFate(f.apis[6], link[0], client.StateIncluded).Height {
			broken++
		}
	}
	knownbug.Expect(t, 2277, broken > 0, "%d of %d items are in an earlier batch than the one that they follow", broken, len(links))
}

// The command `roster submit` sends its request again and again, and believes a rejection unless the node shows the amendment.
func TestAFollowerRejectsNoGrantedRequestThatItDoesNotShow(t *testing.T) {
	f := newFleet(t, time.Second)
	follower, _ := f.startFollower(vfs.NewMem(), from(f.apis[4]))
	f.awaitSynced(follower)
	before := fixture.Must(follower.History(t.Context(), 0))
	f.down(0, 1)
	moved := *f.Genesis.Member(3)
	moved.Address = "new:1"
	request := fixture.Must(json.Marshal(f.Request(roster.New(f.Genesis), 3, moved, fixture.Key(3))))
	f.eventually("the request", func(ctx context.Context) error { return follower.RequestChange(ctx, request) })
	f.awaitStatus("the amendment", f.apis[4], func(s client.Status) bool { return s.Roster == 1 })
	p := client.AsProblem(follower.RequestChange(t.Context(), request))
	shown, _ := follower.History(t.Context(), 0)
	knownbug.Expect(t, 2187, p != nil && !p.Refused() && len(shown) <= len(before), "it shows no amendment, and says %v", p)
}
