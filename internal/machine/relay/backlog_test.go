package relay_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// A stopwatch measures a machine's steps.
type stopwatch struct {
	core.Machine
	total, longest time.Duration
}

func (m *stopwatch) Step(now core.Now, event core.Event) []core.Effect {
	defer func(began time.Time) {
		m.total, m.longest = m.total+time.Since(began), max(m.longest, time.Since(began))
	}(time.Now())
	return m.Machine.Step(now, event)
}

// measure reports what relay 0's steps cost while some ticks pass.
func (s *saga) measure(b *testing.B, phase string, ticks int) {
	node := s.Nodes[0]
	watch := &stopwatch{Machine: node.Machine}
	node.Machine = watch
	runtime.GC()
	s.Ticks(ticks)
	node.Machine = watch.Machine
	b.ReportMetric(watch.total.Seconds()*1000/float64(ticks), phase+"-ms/tick")
	b.ReportMetric(watch.longest.Seconds()*1000, phase+"-longest-ms")
}

// A gateway takes 24 bundles a second until it is behind. It then holds them through the halt, and until they have expired.
func BenchmarkAGatewaysBacklog(b *testing.B) {
	const bundles, bundleEvery, life = 768, 40 * time.Millisecond, 50 * time.Second
	for _, size := range []int{100, 1000} {
		b.Run(fmt.Sprint(bundles*size), func(b *testing.B) {
			for b.Loop() {
				s := sagaOf(nil, fixture.NewChain(3, 1, time.Second).With(func(g *genesis.Genesis) { g.RatedItemsPerS, g.SegmentItems = 30_000, 15_000 }))
				s.blocks(4)
				s.Kill(1) // one peer is enough, and halves the memory
				it := s.Body(0).Decode()
				for range bundles {
					bodies := make([]item.Body, size)
					for i := range bodies {
						it.Nonce, it.Expiry = it.Nonce+1, s.Time().Add(life)
						bodies[i] = fixture.Must(it.Encode())
					}
					s.Post(0, core.Submitted{Request: it.Nonce, Ack: core.AckLogged, Bodies: bodies, Proof: s.Prover.VouchAll(item.IDs(bodies))})
					s.Pass(bundleEvery)
				}
				if s.Ticks(16); s.Relay(0).Status().Items < bundles*size*9/10 {
					b.Fatalf("the relay has only %d items", s.Relay(0).Status().Items)
				}
				s.measure(b, "held", 16)
				s.measure(b, "expiring", 80)
			}
		})
	}
}

// Bug 2231. A relay that has just started in a shard can't rule out that its new items are included, until a quorum has caught up.
func TestInAHaltARelayDoesNotKeepAskingAboutItsWholeBacklog(t *testing.T) {
	const backlog = 200
	s, _ := restartedInAShard(t)
	s.Records.Stale = true
	var last item.Body
	for range backlog {
		s.Pass(10 * time.Millisecond)
		last = lasting(s.Stage, 70*time.Second)
		accept(t, s.Stage, 0, last)
	}
	s.Ticks(40)
	asked := 0
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && from == 0 {
			if inquiry, ok := send.Message.(*wire.Inquiry); ok && inquiry.Asker == 0 {
				asked += len(inquiry.Questions)
			}
		}
		return e
	}
	if s.Ticks(60); asked > 3*backlog {
		t.Errorf("in 30 s it asked %d questions about %d items", asked, backlog)
	}
	s.wantState(last, core.StateUndecided)
	s.Records.Stale = false
	s.Ticks(8)
	s.wantState(last, core.StateCovered)
}

func (s *saga) wantState(body item.Body, want core.State) {
	s.t.Helper()
	if story, _, refusal := s.Relay(0).Tell(body.ID()); story.State != want {
		s.t.Errorf("want %s; the story is %+v, %v", want, story, refusal)
	}
}
