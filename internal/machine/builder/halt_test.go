//go:build sweeps

package builder

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// lasting is a halt of the rated network that has outlasted some life, so that as much expires as comes. Nobody has one segment in 50,
// so nearly all the others wait for links. A third of the builders are down, so no excess is vouched for. Others want the backlog.
func lasting(life, items int) *scene {
	s := newScene(halt{relays: 4000, shards: 16, ticks: life, life: life, items: items, lost: 0.02, excess: 0.04, away: 15, askers: 15})
	for s.pass(1); s.notReady() != ""; {
		s.pass(1)
	}
	s.pass(max(24, life/3)) // until its disk and its aggregate have the backlog, and the gaps are old
	return s
}

// Bug 2120. A step's work is counted, and not timed: see scene.step.
func TestATickDoesLittleMoreForTenTimesTheBacklog(t *testing.T) {
	const ticks = 8
	small := lasting(11, 1).pass(ticks)
	s := lasting(110, 1)
	large := s.pass(ticks)
	if held := s.mesh.Pool().Total().Segments; held < 400_000 || s.notReady() != "" || s.hangups != nil {
		t.Fatalf("it holds %d segments, has hung up for %q, and is not ready since %q", held, s.hangups, s.notReady())
	}
	if large.work > 2*small.work || large.mostWork > 2*small.mostWork {
		t.Errorf("a tick's work is %d, and %d in one step. With a tenth of the backlog it is %d and %d", large.work/ticks, large.mostWork, small.work/ticks, small.mostWork)
	}
}

// The builder's steps take no time here, so this shows only that the protocol's own limits allow it.
func TestAReturningBuilderGetsTheOldestRowsFirstAndAllInTenSeconds(t *testing.T) {
	const ticks = 110
	s := newScene(halt{relays: 4000, shards: 16, ticks: ticks, life: 2 * ticks, items: 3})
	first := s.tick() - ticks
	for s.mesh.Pool().Total().Segments < s.all.Total().Segments*2/3 {
		s.pass(1)
	}
	lacking := 0
	for id, row := range s.rows {
		if id.Tick < first+ticks/3 {
			lacking += row.Origins().Minus(s.mesh.Pool().Find(id).Live).Len()
		}
	}
	if lacking > s.relays {
		t.Errorf("with two thirds of the backlog, it lacks %d segments of the oldest third", lacking)
	}
	for s.notReady() != "" && s.now < time.Minute {
		s.pass(1)
	}
	if s.now > 10*time.Second {
		t.Errorf("it was ready after %v", s.now)
	}
}

// With no help from its feeds, a backlog takes longer to come than a segment takes to be stranded.
func TestNothingIsStrandedBehindWhatOtherBuildersHaveAnnounced(t *testing.T) {
	for lost, stranded := range map[float64]bool{0: false, 0.02: true} {
		s := newScene(halt{relays: 4000, shards: 16, ticks: 40, life: 220, items: 3, lost: lost, selfish: true})
		if s.pass(32); s.mesh.Pool().Total().Segments > s.all.Total().Segments*9/10 {
			t.Fatal("it has caught up")
		}
		if got := s.pass(4).listed; got > 0 != stranded {
			t.Errorf("when nobody has %v of the segments, it lists %d to the others", lost, got)
		}
	}
}

// finalize has the builder apply as large a block as there can be, of the oldest segments that wait for none.
func (s *scene) finalize() {
	limits, stopped := chain.LimitsOf(s.cfg.Genesis), map[set.Name]bool{}
	var segments []*set.Segment
	for _, segment := range s.all.Page(set.Name{}, s.all.Total().Items) {
		name, waits := segment.Name(), false
		for _, link := range segment.Links() {
			to, until := link.Target(name, s.cfg.Genesis.Tick())
			waits = until > s.time() && (stopped[to] || s.all.Live(to) == nil)
		}
		if stopped[name] = waits || (len(segments)+1)*s.items > limits.Items || len(segments) == limits.Segments; !stopped[name] {
			segments = append(segments, segment)
		}
	}
	draft := fixture.Must(new(chain.Ledger).Draft(s.net.ID, limits, 0, proof.Aggregate{Set: fixture.Must(set.Of(segments...)), Cutoff: s.time()}))
	notice := chaintest.Commits{}.Sign(&draft.Block)
	s.after(0, func() { s.step(core.Finalized{Notice: notice}) })
}

// BenchmarkAHalt reports the CPU time of a builder's loop with a backlog of the pool's limit, of twice that, and of a tenth of each.
// No step should take 50 ms, and no tick twice as long as with a tenth of its backlog. Run it with -benchtime 1x.
func BenchmarkAHalt(b *testing.B) {
	const ticks = 16
	for _, life := range []int{11, 22, 110, 220} {
		b.Run(fmt.Sprintf("segments=%d", life*4000), func(b *testing.B) {
			s := lasting(life, 3)
			steady := s.pass(ticks)
			s.finalize()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(ms(steady.cpu)/ticks, "ms/tick")
			b.ReportMetric(ms(steady.longest), "ms/longest-step")
			b.ReportMetric(ms(s.pass(ticks).longest), "ms/longest-after-a-block")
		})
	}
}

// BenchmarkAReturn reports when a builder is ready, if its loop is so many times slower than this machine.
func BenchmarkAReturn(b *testing.B) {
	for _, slowness := range []float64{1, 2, 4} {
		b.Run(fmt.Sprintf("slowness=%v", slowness), func(b *testing.B) {
			s := newScene(halt{relays: 4000, shards: 16, ticks: 110, life: 220, items: 3, slowness: slowness})
			var cpu, longest time.Duration
			for s.now == 0 || s.notReady() != "" && s.now < time.Minute {
				t := s.pass(1)
				cpu, longest = cpu+t.cpu, max(longest, t.longest)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(s.now.Seconds(), "s/return")
			b.ReportMetric(ms(cpu), "ms/loop")
			b.ReportMetric(ms(longest), "ms/longest-step")
		})
	}
}
