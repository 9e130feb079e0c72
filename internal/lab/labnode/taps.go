package labnode

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/shaper"
	"github.com/tidewater-chain/tidewater/internal/lab/tap"
	"github.com/tidewater-chain/tidewater/internal/lab/usage"
	"github.com/tidewater-chain/tidewater/internal/quiet"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// meters hold what has happened since the last sample.
type meters struct {
	honest, hostile, builders, clients shaper.Meter
	injected, pending                  atomic.Int64
	prover                             bill
	dues                               dues
	loop                               loopMeter
	chain                              chainMeter
}

type loopMeter struct {
	mu   sync.Mutex
	loop record.Loop
}

func (m *loopMeter) add(event string, cpu, took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.loop.Add(event, cpu, took)
}

func (m *loopMeter) take() (loop record.Loop) {
	m.mu.Lock()
	defer m.mu.Unlock()
	loop, m.loop = m.loop, record.Loop{}
	return loop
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

func (s *subject) newTap() *tap.Tap {
	return tap.New(tap.Observer{
		LinkUp:   func(peer genesis.Node) { s.notes.add(s.stepBegan, Note{Kind: LinkUp, Peer: peer}) },
		LinkDown: func(peer genesis.Node) { s.notes.add(s.stepBegan, Note{Kind: LinkDown, Peer: peer}) },
		SetSent: func(peer genesis.Node, bytes int) {
			s.notes.add(s.stepBegan, Note{Kind: SetSent, Peer: peer, Bytes: bytes})
		},
		ProofSent: func(peer genesis.Node, isItemProof bool) {
			kind := ProofSent
			if isItemProof {
				kind = ItemProofSent
			}
			s.notes.add(time.Now(), Note{Kind: kind, Peer: peer})
		},
		Injected: func(items int) { s.meters.injected.Add(int64(items)) },
		Amended: func(a record.Amendment) {
			if !s.hostile(s.self) {
				s.notes.add(s.stepBegan, Note{Kind: Amended, Amendment: &a})
			}
		},
	})
}

// bill sets what the prover charged beside the CPU time that it used. The two are
// entered together, so no reading finds a charge that is still being paid.
type bill struct {
	mu            sync.Mutex
	charged, used time.Duration
	checks        time.Duration // of what was charged
}

func (s *subject) watchProver(operation func() time.Duration) {
	s.meters.prover.add(timed(operation, s.prover.Profile()))
}

// timed runs one operation of the prover, which returns its price. No fold is as cheap as a check.
func timed(operation func() time.Duration, profile proof.Profile) (p payment) {
	used := quiet.CPUTime(func() { p.Charged = operation() })
	p.Used, p.Check = used, p.Charged == profile.Check
	return p
}

func (b *bill) add(p payment) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.charged, b.used = b.charged+p.Charged, b.used+p.Used
	if p.Check {
		b.checks += p.Charged
	}
}

// take returns the whole milliseconds since it was last called. What is left of
// the charge is carried over, and the time used is rounded up, so rounding fails nobody.
func (b *bill) take() (chargedMs, checksMs, usedMs int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	chargedMs, checksMs, usedMs = b.charged.Milliseconds(), b.checks.Milliseconds(), (b.used + time.Millisecond - 1).Milliseconds()
	b.charged, b.checks, b.used = b.charged%time.Millisecond, b.checks%time.Millisecond, 0
	return chargedMs, checksMs, usedMs
}

// left is for a link to call once it has written a message.
func (s *subject) left(peer genesis.Node, message wire.Message) {
	s.tap.Left(peer, message)
	s.meters.dues.sent(message)
}

// A witness is a machine that can show the proof which covers a segment.
type witness interface {
	Cover(*set.Segment) (*batch.Coverage, bool)
}

// watchProposals notes the true time at which each of the chain's batches is sealed. It wraps another wrapper, or nil.
func (s *subject) watchProposals(inner func(chain.App) chain.App) func(chain.App) chain.App {
	return func(app chain.App) chain.App {
		if inner != nil {
			app = inner(app)
		}
		return proposer{app, s}
	}
}

type proposer struct {
	chain.App
	*subject
}

// A batch that is done early counts as sealed a tick before its date, by the true clock, or when its proposer votes for it if that is sooner.
func (p proposer) Propose(ctx context.Context, lead time.Duration) (*chain.Block, error) {
	block, err := p.App.Propose(ctx, lead)
	if err == nil {
		p.notes.add(time.Now().Add(p.early(block.Head)), Note{Kind: Sealed, Claimed: block.Head.Date()})
	}
	return block, err
}

func (p proposer) Vet(ctx context.Context, proposal chain.Proposal) error {
	err := p.App.Vet(ctx, proposal)
	if err == nil && p.early(proposal.Head) > 0 {
		p.notes.add(time.Now(), Note{Kind: Sealed, Claimed: proposal.Head.Date()})
	}
	return err
}

func (p proposer) early(head chain.Head) time.Duration {
	return max(0, time.Until(time.UnixMilli(int64(head.Date())))-p.plan.Tick().Length())
}

// watched notes the true time at which each batch is sealed, the size of the pool, and what the node owes its prover.
type watched struct {
	core.Machine
	*subject
	witness        witness       // nil for a relay
	counted, asked time.Duration // when the pool was last counted and the witness asked, by the steady clock
}

func (w *watched) Step(now core.Now, event core.Event) []core.Effect {
	w.stepBegan = time.Now()
	effects := w.Machine.Step(now, event)
	w.meters.dues.step(event, effects)
	for _, effect := range effects {
		switch e := effect.(type) {
		case core.Sealed:
			if e.Batch != nil {
				w.notes.add(time.Now(), Note{Kind: Sealed, Claimed: e.Batch.Time})
			}
		case core.Covered:
			w.askWitness(now, e.Segments)
		}
	}
	if now.Steady-w.counted >= time.Second/2 {
		w.counted = now.Steady
		w.meters.pending.Store(int64(w.Status().Items))
	}
	return effects
}

// askWitness finds out, ten times a second at most, which proof an announcement rests on.
func (w *watched) askWitness(now core.Now, segments []*set.Segment) {
	if w.witness == nil || len(segments) == 0 || now.Steady-w.asked < time.Second/10 {
		return
	}
	w.asked = now.Steady
	if evidence, ok := w.witness.Cover(segments[0]); ok {
		w.meters.dues.used(evidence.Proof)
	}
}

// sample notes what the node used, at the end of each second of the run.
func (s *subject) sample(ctx context.Context, clock record.Clock) {
	m := &s.meters
	var spent time.Duration
	for next := time.Duration(0); clock.SleepUntil(ctx, next); {
		now := clock.Elapsed()
		fromHostile, cpu := m.hostile.In.Swap(0), usage.ProcessCPU()
		sample := record.Sample{
			Node: s.self, Second: int(now/time.Second) - 1,
			In: m.honest.In.Swap(0) + fromHostile, InHostile: fromHostile,
			Out:     m.honest.Out.Swap(0) + m.hostile.Out.Swap(0),
			Uploads: m.clients.In.Swap(0), Injected: m.injected.Swap(0), Pending: m.pending.Load(),
			CPUMs: cpu.Milliseconds() - spent.Milliseconds(), RSSKB: usage.ProcessRSS() >> 10, Loop: m.loop.take(), Chain: m.chain.take(),
		}
		sample.ProverOwedMs = m.dues.take()
		sample.ProverMs, sample.ChecksMs, sample.ProverUsedMs = m.prover.take()
		if s.plan.Network.ProverSocket {
			sample.CPUMs += sample.ProverUsedMs // it is counted as the node's, wherever it runs
		}
		// The first reading only marks where the first sample begins.
		if next > 0 {
			s.notes.add(time.Now(), Note{Kind: Sampled, Sample: &sample})
		} else {
			m.dues.take()
		}
		spent, next = cpu, now.Truncate(time.Second)+time.Second
	}
}
