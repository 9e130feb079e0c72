package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
)

// jammable is a machine that steps only while a channel has room.
type jammable struct {
	core.Machine
	jam chan struct{}
}

func (m jammable) Step(now core.Now, event core.Event) []core.Effect {
	m.jam <- struct{}{}
	<-m.jam
	return m.Machine.Step(now, event)
}

func TestAStuckLoopFailsTheProbeOfLiveness(t *testing.T) {
	w, jam := newNetwork(t), make(chan struct{}, 1)
	relay, _ := w.start(0, vfs.NewMem(), func(o *Options) {
		o.Machine = func(m core.Machine, _ core.Config) core.Machine { return jammable{m, jam} }
	})
	w.eventually("liveness", relay.Live)
	func() {
		jam <- struct{}{}
		defer func() { <-jam }()
		w.eventually("a failing probe", func(ctx context.Context) error {
			if err := relay.Live(ctx); client.AsProblem(err) == nil {
				return errors.Join(errors.New("it tells of no problem"), err)
			}
			return nil
		})
	}()
	w.eventually("liveness again", relay.Live)
}

func TestALoopThatIsStuckInItsFirstStepFailsItToo(t *testing.T) {
	w, jam := newNetwork(t), make(chan struct{}, 1)
	jam <- struct{}{}
	defer func() { <-jam }()
	relay, _ := w.start(0, vfs.NewMem(), func(o *Options) {
		o.Machine = func(m core.Machine, _ core.Config) core.Machine { return jammable{m, jam} }
	})
	time.Sleep(12 * time.Second)
	if err := relay.Live(t.Context()); client.AsProblem(err) == nil {
		t.Errorf("it tells of no problem: %v", err)
	}
}

func TestStrangersGetOnlyTheDescriptorsThatTheDiskAndPeersLeave(t *testing.T) {
	g := &genesis.Genesis{Relays: make([]genesis.Member, 4000), Builders: make([]genesis.Member, 40)}
	for _, c := range []struct {
		builder bool
		limit   int
		want    descriptors
	}{
		{false, 256, descriptors{}}, {false, 1024, descriptors{144, 48}}, {false, 16384, descriptors{2048, p2p.MaxHandshakes}},
		{true, 1024, descriptors{}}, {true, 4096, descriptors{1020, 680}}, {true, 16384, descriptors{2048, p2p.MaxHandshakes}},
	} {
		if got, err := shareDescriptors(g, c.builder, c.limit, 2048); got != c.want || errors.Is(err, ErrFewDescriptors) != (got == descriptors{}) {
			t.Errorf("%+v: got %+v, %v", c, got, err)
		}
	}
}

func TestWithFewDescriptorsANodeCutsIdleClientsOff(t *testing.T) {
	const spare, clients = 200, 400
	w := newNetwork(t)
	relay, _ := w.start(0, vfs.NewMem(), func(o *Options) { o.OpenFiles = func() int { return diskDescriptors + spare } })
	w.eventually("liveness", relay.Live)
	var open atomic.Int32
	hold := func(conn net.Conn) {
		defer open.Add(-1)
		_, _ = io.WriteString(conn, "GET /livez HTTP/1.1\r\nHost: relay\r\n\r\n")
		_, _ = io.Copy(io.Discard, conn)
	}
	open.Store(clients)
	for range clients {
		conn := fixture.Must(virtual.Dial(t.Context(), strings.TrimPrefix(relay.URL(), "http://")))
		defer conn.Close()
		go hold(conn)
		time.Sleep(time.Millisecond) // a full backlog refuses a dial
	}
	w.eventually("room for the disk", func(ctx context.Context) error {
		if open.Load() > spare {
			return fmt.Errorf("%d clients are connected", open.Load())
		}
		return relay.Live(ctx)
	})
}
