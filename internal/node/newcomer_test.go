package node

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// A seatChange is what becomes of the only builder's seat while a relay is cut off.
type seatChange struct {
	key     int
	address string
}

// handsOnAfter requires a relay's item to be included once the relay can reach the changed builder alone, which by then wants no more links.
func handsOnAfter(t *testing.T, c seatChange, takesCalls bool) {
	const away, seat = 2, 3 // the builder dials the other relays first
	w := networkOf(t, fixture.NewChain(3, 1, 200*time.Millisecond).With(fixture.NoExitQueue))
	w.Genesis.Member(seat).Address = "old:1"
	disk := vfs.NewCrashableMem()
	relay, stopRelay := w.start(away, disk)
	_, stopPeer := w.start(1, vfs.NewMem())
	id := w.submit(relay.WithAck(client.AckLogged))
	synced := disk.CrashClone(vfs.CrashCloneCfg{})
	stopRelay()
	stopPeer()

	var healed atomic.Bool
	dials := func(open func(address string) bool) func(*Options) {
		return func(o *Options) {
			o.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if !open(address) {
					return nil, errors.New("it is cut off")
				}
				return w.dial(ctx, address)
			}
		}
	}
	notTheRelay := func(address string) bool { return address != w.Genesis.Member(away).Address }
	w.start(1, vfs.Default, dials(notTheRelay))
	w.start(0, vfs.Default, dials(notTheRelay))
	builder, stop := w.start(seat, vfs.Default, givingUpOn(away))
	w.awaitHeight(builder, 1)
	q := w.Request(roster.New(w.Genesis), seat, fixture.Key(c.key).Builder(c.address), fixture.Key(seat))
	if err := builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		t.Fatal(err)
	}
	seen := w.awaitStatus("the amendment", builder, func(s client.Status) bool { return s.Roster > 0 })
	w.awaitStatus("some ticks", builder, func(s client.Status) bool { return s.Ticks > seen.Ticks+4 })
	stop()
	builder, _ = w.start(seat, vfs.Default, givingUpOn(away), func(o *Options) { o.Key = fixture.Key(c.key) },
		dials(func(address string) bool { return notTheRelay(address) || takesCalls && healed.Load() }))
	w.start(away, synced, dials(func(address string) bool { return address == c.address && healed.Load() }))
	w.awaitStatus("some blocks", builder, func(s client.Status) bool { return s.Ready && s.Ticks > 20 })
	healed.Store(true)
	w.awaitFinal(builder, id)
}

func TestARelayThatTakesNoCallsFindsABuilderWhoseKeyHasChanged(t *testing.T) {
	handsOnAfter(t, seatChange{key: 100, address: "old:1"}, false)
}

func TestABuilderWithANewKeyAndAddressFindsARelayThatWasCutOff(t *testing.T) {
	handsOnAfter(t, seatChange{key: 100, address: "new:1"}, true)
}

func TestABuilderThatHasMovedFindsARelayThatWasCutOff(t *testing.T) {
	handsOnAfter(t, seatChange{key: 3, address: "new:1"}, true)
}
