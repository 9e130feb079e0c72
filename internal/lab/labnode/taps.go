package labnode

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/shaper"
	"github.com/tidewater-chain/tidewater/internal/lab/tap"
	"github.com/tidewater-chain/tidewater/internal/lab/usage"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
)

// meters hold what has happened since the last sample.
type meters struct {
	honest, hostile, builders, clients shaper.Meter
	setBytes                           atomic.Int64 // the most on one link in one tick
	pending                            atomic.Int64
}

func (s *subject) meter(peer genesis.Node) *shaper.Meter {
	switch {
	case s.plan.IsBuilder(s.self) && s.plan.IsBuilder(peer):
		return &s.meters.builders
	case s.hostile(peer):
		return &s.meters.hostile
	}
	return &s.meters.honest
}

func (s *subject) watch(m core.Machine) core.Machine {
	w := &watched{subject: s}
	w.Machine = tap.New(m, tap.Observer{
		LinkUp:   func(peer genesis.Node) { s.notes.add(w.began, Note{Kind: LinkUp, Peer: peer}) },
		LinkDown: func(peer genesis.Node) { s.notes.add(w.began, Note{Kind: LinkDown, Peer: peer}) },
		ProofSent: func(peer genesis.Node, isItemProof bool) {
			kind := ProofSent
			if isItemProof {
				kind = ItemProofSent
			}
			s.notes.add(time.Now(), Note{Kind: kind, Peer: peer})
		},
		SetSent: func(bytes int) { s.meters.setBytes.Store(max(s.meters.setBytes.Load(), int64(bytes))) },
	})
	return w
}

// watched notes the true time at which each batch is sealed, and the size of the pool.
type watched struct {
	core.Machine
	*subject
	// began is when the current step did. A link that is admitted and the one that
	// makes room for it change at that one moment, as they do in the simulator.
	began   time.Time
	counted time.Duration // when the pool was last counted, by the steady clock
}

func (w *watched) Step(now core.Now, event core.Event) []core.Effect {
	w.began = time.Now()
	effects := w.Machine.Step(now, event)
	for _, effect := range effects {
		if sealed, ok := effect.(core.Sealed); ok && sealed.Batch != nil {
			w.notes.add(time.Now(), Note{Kind: Sealed, Claimed: sealed.Batch.Time})
		}
	}
	if now.Steady-w.counted >= time.Second/2 {
		w.counted = now.Steady
		w.meters.pending.Store(int64(w.Status().Items))
	}
	return effects
}

// sample notes what the node used, at the end of each second of the run.
func (s *subject) sample(ctx context.Context, clock record.Clock) {
	m := &s.meters
	var spent, charged time.Duration
	for next := time.Duration(0); clock.SleepUntil(ctx, next); {
		now := clock.Elapsed()
		fromHostile, cpu, proving := m.hostile.In.Swap(0), usage.ProcessCPU(), s.prover.Charged()
		sample := record.Sample{
			Node: s.self, Second: int(now/time.Second) - 1,
			In: m.honest.In.Swap(0) + fromHostile, InHostile: fromHostile,
			Out:     m.honest.Out.Swap(0) + m.hostile.Out.Swap(0),
			Uploads: m.clients.In.Swap(0), SetBytes: m.setBytes.Swap(0), Pending: m.pending.Load(),
			CPUMs: cpu.Milliseconds() - spent.Milliseconds(), ProverMs: proving.Milliseconds() - charged.Milliseconds(),
			RSSKB: usage.ProcessRSS() >> 10,
		}
		// The first reading only marks where the first sample begins.
		if next > 0 {
			s.notes.add(time.Now(), Note{Kind: Sampled, Sample: &sample})
		}
		spent, charged, next = cpu, proving, now.Truncate(time.Second)+time.Second
	}
}
