package node

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
)

func TestARelayIsLiveWhileItReadsItsLog(t *testing.T) {
	virtual.Exempt() // it asks a port that the node opens itself
	w, ports := newLoneChain(t), fixture.Must(launch.ReservePorts(1))
	t.Cleanup(ports.Release)
	address := fmt.Sprint("127.0.0.1:", ports.First)
	reading, finish := context.WithCancel(t.Context())
	defer finish()
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, "manifest") {
			<-reading.Done()
		}
		return nil
	}))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		opts := Options{
			Role: "relay", Genesis: w.Genesis, Key: fixture.Key(0), Dir: w.folder(0), API: address, Log: slog.New(slog.DiscardHandler),
			Seams: Seams{Disposable: true, Dial: w.dial, Listen: w.listen, FS: disk},
		}
		if err := Run(t.Context(), opts); err != nil {
			t.Errorf("it was told to stop, and ended with %v", err)
		}
	})
	relay := client.NewNode(address, nil)
	w.eventually("/livez", relay.Live)
	_, asked := relay.Story(t.Context(), w.liveBody(1).ID())
	for _, err := range []error{relay.Ready(t.Context()), w.offer(t.Context(), relay), asked} {
		if p := client.AsProblem(err); p == nil || !p.Refused() || !strings.Contains(p.Detail, "reading its disk") {
			t.Errorf("got %v", err)
		}
	}
	finish()
	w.awaitStatus("its machine, on the same socket", relay, func(s client.Status) bool { return s.Role == "relay" })
}
