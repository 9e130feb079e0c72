package proof_test

import (
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// processTime is the kernel's account of the whole process: not the clock that the stand-in reads.
func processTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestProfilesCostWhatIsPublished(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name           string
		inputs, hashes int
		check, fold    time.Duration
	}{
		{"core", 9, 60_000, 10 * ms, 10_150 * ms},
		{"laptop", 9, 60_000, 9 * ms, 1100 * ms},
		{"laptop", 2, 0, 9 * ms, 303 * ms},
		{"laptop", 1, 0, 9 * ms, 134 * ms},
		{"leanvm", 2, 0, 13100 * time.Microsecond, 134 * ms},
		{"leanvm", 16, 0, 13100 * time.Microsecond, 540 * ms},
		{"flock", 2, 0, 8500 * time.Microsecond, 178 * ms},
		{"flock", 9, 60_000, 8500 * time.Microsecond, 903 * ms},
		{"rated", 9, 60_000, ms, 50_750 * time.Microsecond},
		{"rated*4", 9, 60_000, 2_165_048, 203 * ms},
		{"free", 9, 60_000, 0, 0},
	} {
		p := fixture.Must(proof.ProfileNamed(c.name))
		if got := p.FoldCost(c.inputs, c.hashes); got != c.fold || p.Check != c.check {
			t.Errorf("%+v: got %v to check and %v to fold", c, p.Check, got)
		}
	}
	if _, err := proof.ProfileNamed("fast"); err == nil {
		t.Error("an unknown profile was accepted")
	}
}

func TestAFoldIsChargedForEveryInputAndEveryRowThatItOpens(t *testing.T) {
	rated := fixture.Must(proof.ProfileNamed("rated"))
	n := fixture.NewNetwork(2, "rated")
	ours, theirs, still := n.Segment(tick, 0, 1), n.Segment(tick, 1, 2), n.Segment(tick-1, 0, 3)
	f := proof.Fold{
		Inputs: []proof.Input{n.Aggregate(still, ours).Input(), n.Aggregate(theirs).Input()},
		Output: of(still, ours, theirs),
	}
	// Roots over 2, 1 and 2 heads; two rows of one digest opened, and one of two built.
	const hashes = 2 + 1 + 2 + 1 + 1 + 2
	for range 2 { // a second time costs as much
		before := n.Prover.Charged()
		fixture.Must(n.Prover.Fold(f))
		if got, want := n.Prover.Charged()-before, rated.FoldCost(2, hashes); got != want {
			t.Errorf("charged %v, want %v", got, want)
		}
	}
}

// A sleep, or a spin on the wall clock, would be cheaper with more provers than cores.
func TestCostIsPaidInCPUTimeOnABusyMachine(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	prover := fixture.Must(proof.NewStandIn(fixture.NewNetwork(1, "core").Genesis))
	start := processTime()
	var all sync.WaitGroup
	for range 16 {
		all.Go(func() { _ = prover.Verify(set.Statement{}, nil) }) // a failed check costs as much
	}
	all.Wait()
	if used, asked := processTime()-start, 16*prover.Profile().Check; used < asked || prover.Charged() != asked {
		t.Errorf("used %v and charged %v, want %v", used, prover.Charged(), asked)
	}
}

// ratedFold is a tick at 4,000 relays: nine inputs of 30 rows with 3,400
// segments each, that differ in the five youngest, and one new segment.
func ratedFold(n *fixture.Network) proof.Fold {
	const rows, young, origins, inputs = 30, 5, 3400, 9
	prove := func(f proof.Fold) proof.Input {
		return proof.Aggregate{Set: f.Output, Proof: fixture.Must(n.Prover.Fold(f))}.Input()
	}
	part := n.Part(n.Body(0))
	var all []*set.Segment
	whole := prove(proof.Fold{})
	for row := range set.Tick(rows) {
		merge := proof.Fold{Inputs: []proof.Input{whole}}
		for origin := range origins {
			name := set.Name{Tick: tick - rows + row, Origin: origin}
			s := fixture.Must(set.NewSegment(name, 0, n.Body(0)))
			own := &proof.Own{Segment: s, Parts: []proof.Part{part}, Signature: n.Sign(s)}
			merge.Inputs, all = append(merge.Inputs, prove(proof.Fold{Own: own, Output: of(s)})), append(all, s)
		}
		merge.Output = of(all...)
		whole = prove(merge)
	}
	f := proof.Fold{Own: n.Own(n.Segment(tick, 0, 1, 2))}
	f.Output = of(append(all, f.Own.Segment)...)
	for input := range inputs {
		var held []*set.Segment
		for _, s := range all {
			if s.Name().Tick < tick-young || (s.Name().Origin+input)%inputs < 2 {
				held = append(held, s)
			}
		}
		f.Inputs = append(f.Inputs, prove(proof.Fold{Inputs: []proof.Input{whole}, Output: of(held...)}))
	}
	return f
}

// BenchmarkCalibration compares the CPU time that each profile asks for with
// what the process uses. journal/stand-in.md has the results.
func BenchmarkCalibration(b *testing.B) {
	for _, profile := range []string{"free", "rated", "laptop", "core"} {
		b.Run(profile, func(b *testing.B) {
			n := fixture.NewNetwork(4000, profile)
			prover, fold := fixture.Must(proof.NewStandIn(n.Genesis)), ratedFold(n)
			parts := n.Own(n.Segment(tick, 0, 1, 2, 3, 4)).Parts
			runtime.GC()
			calibrate(b, "check", prover, func() error { return prover.VerifyItem(parts[0].IDs[0], parts[0].Proof) })
			calibrate(b, "bundle", prover, func() error { _, err := prover.Bundle(parts); return err })
			calibrate(b, "tick", prover, func() error { _, err := prover.Fold(fold); return err })
		})
	}
}

func calibrate(b *testing.B, name string, prover *proof.StandIn, work func() error) {
	b.Run(name, func(b *testing.B) {
		asked, used := prover.Charged(), processTime()
		for b.Loop() {
			if err := work(); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric((prover.Charged()-asked).Seconds()*1e3/float64(b.N), "asked-ms/op")
		b.ReportMetric((processTime()-used).Seconds()*1e3/float64(b.N), "cpu-ms/op")
	})
}

func TestAFoldIsChargedForTheOriginsSignature(t *testing.T) {
	n := fixture.NewNetwork(2, "rated")
	own := n.Own(n.Segment(tick, 0, 1))
	// The item's list and the segment's, its body of 300 bytes, the signature, the row and the root.
	const hashes = 1 + 1 + 5 + 3931 + 1 + 1
	before := n.Prover.Charged()
	fixture.Must(n.Prover.Fold(proof.Fold{Own: own, Output: of(own.Segment)}))
	if got, want := n.Prover.Charged()-before, n.Prover.Profile().FoldCost(1, hashes); got != want {
		t.Errorf("charged %v, want %v", got, want)
	}
}

func BenchmarkSigning(b *testing.B) {
	for name, sign := range map[string]proof.Signer{
		"real":      proof.NewSigner(network.ID, fixture.Key(0)),
		"simulated": network.Prover.SimulatedSigner(0),
	} {
		b.Run(name, func(b *testing.B) {
			for i := set.Tick(0); b.Loop(); i++ { // how long ML-DSA takes depends on the message
				sign(set.Stub(set.Name{}, set.Digest(set.Name{Tick: i}, set.Title{}, 0, nil)))
			}
		})
	}
}

// Folds are long enough to leave Go's scheduler, and those with leisure give way to the others.
func TestFoldsArePaidInCPUTimeHoweverTheyAreScheduled(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	n := fixture.NewNetwork(1, "rated")
	input := n.Aggregate(n.Segment(tick, 0, 1))
	for _, leisure := range []time.Duration{0, time.Millisecond, time.Second} {
		prover, start := fixture.Must(proof.NewStandIn(n.Genesis)), processTime()
		var all sync.WaitGroup
		for range 16 {
			all.Go(func() {
				fixture.Must(prover.Fold(proof.Fold{Inputs: []proof.Input{input.Input()}, Output: input.Set, Cutoff: input.Cutoff, Leisure: leisure}))
			})
		}
		all.Wait()
		if used, least := processTime()-start, 16*prover.Profile().FoldCost(1, 0); used < prover.Charged() || prover.Charged() < least {
			t.Errorf("with %v of leisure: used %v and charged %v, want at least %v", leisure, used, prover.Charged(), least)
		}
	}
}
