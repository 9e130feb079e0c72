package node

import (
	"context"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// A relay's return takes about half a second of CPU, here and at its peers, and a dozen at once make the machine's other relays late.
// So a relay whose start has had to queue for a core draws a turn within the time that its return has to spare. See journal/a-gentle-return.md.
//
// Invariant: a relay answers its clients while it waits, and the wait counts towards its 10 s.

// A machine is crowded if a start has queued for crowdedAt of the time that it has run.
const crowdedAt = 0.25

// theftStep is how often a relay that waits looks at what its host takes.
const theftStep = 250 * time.Millisecond

var errCrowded = core.Refuse(core.CodeNotReady, "its machine is crowded, so it waits for its turn to start")

// crowding is how long the process has waited for a core, over how long it has had one. It is 0 where the kernel doesn't say.
func crowding() float64 {
	threads, _ := procfs.AllThreads(os.Getpid())
	var ran, queued uint64
	for _, thread := range threads {
		stat, _ := thread.Schedstat() // of a thread that may have ended
		ran, queued = ran+stat.RunningNanoseconds, queued+stat.WaitingNanoseconds
	}
	return float64(queued) / float64(max(1, ran))
}

// drawTurn is for a process that has just started. It takes half of the time to spare, since the relay may then have to wait for an input's turn.
func drawTurn(g *genesis.Genesis, crowding float64) time.Duration {
	if crowding < crowdedAt {
		return 0
	}
	return time.Duration(rand.Float64() * float64(mesh.Leisure(g, 0)/2))
}

// awaitTurn returns how long it has waited. The chain waits for a builder, so that takes no turn.
// Nor does a relay with an empty folder, which may need all of its time to get its own segments back. Nor does a gateway, which has 3 s.
func (n *node) awaitTurn(ctx context.Context, clients net.Listener) time.Duration {
	turn := n.opts.turn
	if n.opts.turn = 0; turn == 0 || !n.opts.Genesis.IsRelay(n.self) || !store.Claimed(n.opts.FS, n.opts.Dir) || store.Busy(n.opts.FS, n.opts.Dir) {
		return 0
	}
	n.log.Info("its machine is crowded, so it waits for its turn to start", "wait", turn.Round(time.Millisecond))
	defer n.serveMeanwhile(ctx, clients, errCrowded)()
	stolen := n.opts.stolen
	if stolen == nil {
		stolen = func() float64 { return 0 }
	}
	return waitWhileAffordable(ctx, n.opts.Genesis, turn, stolen)
}

// waitWhileAffordable brings a turn forward by as much as theft will lengthen the return.
func waitWhileAffordable(ctx context.Context, g *genesis.Genesis, turn time.Duration, stolen func() float64) (waited time.Duration) {
	for waited < turn-mesh.Leisure(g, 0)+mesh.Leisure(g, stolen()) {
		step := min(turn-waited, theftStep)
		if !wait.For(ctx, step) {
			break
		}
		waited += step
	}
	return waited
}

// watchTheft returns the share of the machine's time that its host has taken since the call. It is 0 where the kernel doesn't say.
func watchTheft() func() float64 {
	read := func() (stolen, all float64) {
		kernel, err := procfs.NewDefaultFS()
		if err != nil {
			return 0, 0
		}
		stat, _ := kernel.Stat()
		t := stat.CPUTotal
		return t.Steal, t.Steal + t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Iowait + t.Idle
	}
	stolenBefore, before := read()
	return func() float64 {
		stolen, all := read()
		return (stolen - stolenBefore) / max(theftStep.Seconds(), all-before)
	}
}
