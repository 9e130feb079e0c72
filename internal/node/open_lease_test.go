//go:build sweeps && !realtime

package node

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// A mortal machine can be paused, and does nothing once it is dead.
type mortal struct {
	core.Machine
	pause *atomic.Int64
	dead  *atomic.Bool
}

func (m mortal) Step(now core.Now, event core.Event) []core.Effect {
	if m.dead.Load() {
		return nil
	}
	time.Sleep(time.Duration(m.pause.Swap(0)))
	return m.Machine.Step(now, event)
}

// In a halt, a relay that spares its log is paused until its lease is over. Its writes then stall, and it is killed with no power cut.
func TestABusyRelayThatIsPausedAndThenKilledReportsNoDamage(t *testing.T) {
	const pause, stall = 8 * time.Second, 4 * time.Second
	n := fixture.NewChain(2, 4, time.Second).With(rated(20_000))
	w, disk, killed := networkOf(t, n), vfs.NewCrashableMem(), make(chan struct{})
	var paused atomic.Int64
	var stalled, dead atomic.Bool
	relay, stop := w.start(0, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if stalled.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			<-killed
		}
		return nil
	})), func(o *Options) {
		o.Machine = func(m core.Machine, _ core.Config) core.Machine { return mortal{m, &paused, &dead} }
	})
	for _, n := range []int{1, 2, 3} {
		w.start(n, vfs.NewMem())
	}
	_, stopThird := w.start(4, vfs.NewMem())
	_, stopFourth := w.start(5, vfs.NewMem())
	w.awaitHeight(relay, 3)
	stopThird()
	stopFourth()

	var clients sync.WaitGroup
	for nonce := range 1440 {
		body := w.liveBody(nonce)
		clients.Go(func() { _, _ = relay.Submit(t.Context(), body, w.Part(body).Proof) })
		time.Sleep(5 * time.Millisecond)
	}
	if strings.Contains(string(fixture.Must(relay.Metrics(t.Context()))), "tidewater_spared_submissions_total 0\n") {
		t.Fatal("it has spared no item")
	}
	stalled.Store(true)
	paused.Store(int64(pause))
	time.Sleep(pause + stall)
	dead.Store(true)
	left := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	close(killed)
	stop()
	clients.Wait()

	relay, _ = w.start(0, left)
	w.eventually("readiness", relay.Ready)
	time.Sleep(2 * time.Second)
	damage := fixture.Must(relay.Status(t.Context())).Damage
	knownbug.Expect(t, 2189, damage > 0, "its disk has lost nothing, and it reports damage in %d places", damage)
}
