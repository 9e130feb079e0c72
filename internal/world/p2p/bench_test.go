package p2p

import (
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/proof"
)

// reportCPU returns a function that reports the process's CPU time since, which is both ends'.
func reportCPU(b *testing.B) func() {
	used := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := used()
	return func() { b.ReportMetric(float64((used()-before).Microseconds())/float64(b.N), "cpu-µs/op") }
}

// BenchmarkLinkTick is one link's messages in a tick. It pauses before each, since
// on a real link much of their cost is that of waking up.
func BenchmarkLinkTick(b *testing.B) {
	w := newNetwork(b)
	from, to := w.start(0, unspaced), w.start(1, unspaced)
	link, _ := w.link(from, to)
	tick := []wire.Message{&wire.Beat{}, &wire.Offer{}, &wire.Pull{}, &wire.Proof{Proof: make([]byte, proof.Size)}}
	defer reportCPU(b)()
	for b.Loop() {
		for _, m := range tick {
			time.Sleep(time.Millisecond)
			link.Send(m)
			<-to.Events()
		}
	}
}

func BenchmarkHandshake(b *testing.B) {
	w := newNetwork(b)
	from, to := w.start(0), w.start(1)
	to.door.spare = edge.NewTurns(math.MaxInt, 1)
	defer reportCPU(b)()
	for b.Loop() {
		link, _ := w.link(from, to)
		link.Hangup()
		w.expect(from, Down)
		w.expect(to, Down)
	}
}
