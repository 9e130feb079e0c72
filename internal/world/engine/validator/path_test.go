package validator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// BenchmarkABlocksPath times what stands between one block and the next at a builder, on a real disk and with a full ledger: the proposer's
// draft, a voter's whole check with its sync, and the keeper's turn. The network and the prover are left out. Run it with -benchtime 3x.
func BenchmarkABlocksPath(b *testing.B) {
	for _, c := range []struct{ perS, seconds int }{{20_000, 1}, {20_000, 10}, {100_000, 2}, {100_000, 10}} {
		b.Run(fmt.Sprintf("%d a second/%d s", c.perS, c.seconds), func(b *testing.B) {
			p := newPath(b, c.perS, time.Duration(c.seconds)*time.Second)
			for range 60 / c.seconds {
				p.apply(p.draft(p.next()))
			}
			spent := map[string]float64{}
			for b.Loop() {
				a := p.next()
				runtime.GC() // of the benchmark's own garbage
				last := readMeters()
				lap := func(step string) {
					now := readMeters()
					for unit := range now {
						spent[step+unit] += now[unit] - last[unit]
					}
					last = readMeters()
				}
				d := p.draft(a)
				lap("draft")
				if err := p.v.Vet(b.Context(), chain.Proposal{Block: d.Block, Arrived: p.now}); err != nil {
					b.Fatal(err)
				}
				lap("vet")
				fixture.Must(p.v.keep(b.Context(), d.Head))
				p.apply(d)
				lap("apply")
			}
			for unit, total := range spent {
				b.ReportMetric(total/float64(b.N), unit)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

// readMeters has the time, the process's CPU time and its allocation so far, by their units.
func readMeters() map[string]float64 {
	var usage syscall.Rusage
	var memory runtime.MemStats
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on a bad argument
	runtime.ReadMemStats(&memory)
	return map[string]float64{"-ms": float64(time.Now().UnixMicro()) / 1e3, "-cpu-ms": float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e6, "-MB": float64(memory.TotalAlloc) / 1e6}
}

// A path is a builder whose pool always has the next block's segments.
type path struct {
	Pool
	v        *Validator
	perTick  int
	interval time.Duration
	now      item.Time
	held     []*set.Segment
}

func newPath(b *testing.B, perS int, interval time.Duration) *path {
	r := newRuin()
	g := *r.Genesis
	g.RatedItemsPerS, g.BlockIntervalMs = perS, interval.Milliseconds()
	p := &path{v: r.v, perTick: perS / 2, interval: interval, now: fixture.Now}
	r.v.Limits, r.v.Pool, r.v.Prover, r.v.Now = chain.LimitsOf(&g), p, anyProof{r.Prover}, func() item.Time { return p.now }
	r.v.Batches = fixture.Must(store.OpenBatches(vfs.Default, b.TempDir()))
	return p
}

func (p *path) Segments(context.Context, *chain.Settlement) ([]*set.Segment, error) {
	return p.held, nil
}

// next draws an interval's items, which live for 25 to 60 s, from 4,000 origins by Zipf 0.5.
func (p *path) next() proof.Aggregate {
	const origins = 4000
	first, payload := p.v.Tick.At(p.now), make([]byte, item.TypicalSize-item.HeaderSize)
	p.now, p.held = p.now.Add(p.interval), nil
	for tick := first; tick < p.v.Tick.At(p.now); tick++ {
		bodies := map[set.Name][]byte{}
		for range p.perTick {
			at, life := rand.Float64(), 25*time.Second+rand.N(35*time.Second)
			origin := int(at * at * origins)
			name := set.Name{Tick: tick, Shard: origin % 16, Origin: origin / 16}
			it := item.Item{Kind: item.Transaction, Network: p.v.Network, Expiry: p.now.Add(life), Nonce: rand.Uint64(), Payload: payload}
			bodies[name] = append(bodies[name], fixture.Must(it.Encode())...)
		}
		for name, all := range bodies {
			p.held = append(p.held, fixture.Must(set.NewListedSegment(name, set.Title{}, 0, all)))
		}
	}
	return proof.Aggregate{Set: fixture.Must(set.Of(p.held...)), Cutoff: p.now, Proof: make(proof.Proof, proof.Size)}
}

func (p *path) draft(a proof.Aggregate) *chain.Draft {
	return fixture.Must(p.v.ledger.Draft(p.v.Network, p.v.Limits, 0, a))
}

func (p *path) apply(d *chain.Draft) { p.v.ledger.Apply(d.Head, d.Batch) }
