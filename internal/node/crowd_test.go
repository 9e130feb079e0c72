package node

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
)

func TestTurnsAreSpreadOverTheTimeThatAReturnCanSpare(t *testing.T) {
	draw := func(tick time.Duration, crowding float64) (turns []time.Duration) {
		for range 1000 {
			turns = append(turns, drawTurn(&genesis.Genesis{TickMs: tick.Milliseconds()}, crowding))
		}
		return turns
	}
	for _, tick := range []time.Duration{genesis.ShortestTick, 500 * time.Millisecond} {
		if turns := draw(tick, 1); slices.Min(turns) > 250*time.Millisecond || slices.Max(turns) < 1500*time.Millisecond || slices.Max(turns) > 1750*time.Millisecond {
			t.Errorf("with a tick of %v, the turns are from %v to %v", tick, slices.Min(turns), slices.Max(turns))
		}
	}
	if last := slices.Max(draw(time.Second, 1)); last > 0 {
		t.Errorf("with a long tick, a relay waits %v", last)
	}
	if last := slices.Max(draw(500*time.Millisecond, 0.05)); last > 0 {
		t.Errorf("on a quiet machine, a relay waits %v", last)
	}
}

func TestARobbedMachineHasLessTimeToSpare(t *testing.T) {
	const turn = 3 * time.Second
	for stolen, want := range map[float64]time.Duration{0: turn, 0.2: 1500 * time.Millisecond, 0.4: 0, 1: 0} {
		if waited := waitWhileAffordable(t.Context(), &genesis.Genesis{}, turn, func() float64 { return stolen }); waited != want {
			t.Errorf("with %v stolen it waits %v, want %v", stolen, waited, want)
		}
	}
}

func TestAGatewayWaitsForNoTurn(t *testing.T) {
	w, disk := newNetwork(t), vfs.NewMem()
	w.start(1, vfs.NewMem())
	w.start(theBuilder, vfs.NewMem())
	var dir string
	relay, stop := w.start(0, disk, func(o *Options) { dir = o.Dir })
	w.eventually("its first life", relay.Ready)
	stop()
	fixture.Must(disk.Create(disk.PathJoin(dir, "000000000001-ended.stories"), vfs.WriteCategoryUnspecified)).Close()
	relay, _ = w.start(0, disk, func(o *Options) { o.turn = time.Hour })
	w.eventually("its return", relay.Ready)
}

func TestOnlyARelayThatComesBackWaitsForItsTurnAndItAnswersMeanwhile(t *testing.T) {
	virtual.Exempt() // only a real socket can be lent
	w, disks := newNetwork(t), []vfs.FS{vfs.NewMem(), vfs.NewMem(), vfs.NewMem()}
	const endless, short = time.Hour, time.Second
	waited := make(chan time.Duration, 1)
	start := func(n genesis.Node, turn time.Duration) (*client.Node, func()) {
		return w.start(n, disks[n], func(o *Options) { o.turn = turn })
	}
	relay, stopRelay := start(0, endless)
	start(1, endless)
	_, stopBuilder := start(theBuilder, endless)
	w.eventually("a relay with an empty folder", relay.Ready)

	stopBuilder()
	builder, _ := start(theBuilder, endless)
	w.eventually("a builder that comes back", builder.Ready)

	stopRelay()
	relay, stopRelay = start(0, endless)
	w.eventually("/livez", relay.Live)
	if answer := fixture.Must(http.Get(relay.URL() + "/livez")); answer.Body.Close() != nil || !answer.Close {
		t.Error("its client keeps a connection that the end of the wait will reset")
	}
	if p := client.AsProblem(w.offer(t.Context(), relay)); p == nil || !p.Refused() || !strings.Contains(p.Detail, "its turn") {
		t.Errorf("while it waits, a relay answers %v", p)
	}
	stopRelay()

	relay, _ = w.start(0, disks[0], func(o *Options) {
		o.turn, o.Machine = short, func(m core.Machine, cfg core.Config) core.Machine { waited <- cfg.Waited; return m }
	})
	w.eventually("its turn", func(ctx context.Context) error {
		err := relay.Ready(ctx)
		if err != nil && client.AsProblem(err) == nil {
			t.Errorf("a request got no answer: %v", err)
		}
		return err
	})
	if got := <-waited; got != short {
		t.Errorf("its machine was told of a wait of %v", got)
	}
}
