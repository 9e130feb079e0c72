package prover

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/usage"
	"github.com/tidewater-chain/tidewater/proof"
)

// BenchmarkSocket compares an unmetered stand-in with the same behind the socket.
// The CPU time is that of both ends. journal/real-provers.md has the results.
func BenchmarkSocket(b *testing.B) {
	part := network.Part(network.Body(1))
	for _, where := range []string{"here", "socket"} {
		run := func(name string, work func(b *testing.B, system proof.System) (calls int)) {
			b.Run(name+"/"+where, func(b *testing.B) {
				system := proof.System(network.Prover)
				if where == "socket" {
					system = connect(b, network.ID, system, network.Genesis)
				}
				before := usage.ProcessCPU()
				calls := work(b, system)
				b.ReportMetric((usage.ProcessCPU()-before).Seconds()*1e3/float64(calls), "cpu-ms/op")
			})
		}
		run("check", func(b *testing.B, system proof.System) int {
			for b.Loop() {
				if err := system.VerifyItem(part.IDs[0], part.Proof); err != nil {
					b.Fatal(err)
				}
			}
			return b.N
		})
		for _, shape := range []struct {
			name            string
			origins, inputs int
		}{{"tick-in-a-shard", 250, 5}, {"tick-in-one-mesh", 4000, 9}} {
			// Going back and forth between two ticks changes as much as going on would.
			folds := [2]proof.Fold{steadyTick(60, shape.origins, shape.inputs, 0), steadyTick(60, shape.origins, shape.inputs, 1)}
			var known bases
			first := witnessBytes(encodeFold(network.ID, folds[0].Trimmed(), &known))
			next := witnessBytes(encodeFold(network.ID, folds[1].Trimmed(), &known))
			run(shape.name, func(b *testing.B, system proof.System) int {
				for i := 0; b.Loop(); i++ {
					fixture.Must(system.Fold(folds[i%2]))
				}
				b.ReportMetric(float64(first)/1000, "first-KB")
				b.ReportMetric(float64(next)/1000, "next-KB")
				return b.N
			})
		}
	}
}
