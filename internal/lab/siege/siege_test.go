package siege

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/machine/builder"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/internal/quiet"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	relays, builders, shards = 4000, 40, 16
	self                     = relays
	// oneWay is half of the shortest round trip of the rated network.
	oneWay = 10 * time.Millisecond
	// A benchmark's attack begins after calmTicks.
	calmTicks = 20
)

var network = sync.OnceValue(func() *fixture.Network {
	n := fixture.NewChain(relays, builders, interval)
	n.Genesis.Shards, n.Genesis.FanIn, n.Genesis.Prover = shards, 4, "rated"
	return n
})

// siege is the builder, its peers, and the virtual time between them.
type siege struct {
	testing.TB
	g       *genesis.Genesis
	builder *builder.Builder
	decoder *wire.Decoder
	prover  prover
	peers   map[genesis.Node]*peer
	calm    int // ticks
	shards  int
	grid

	now, wakeAt time.Duration
	agenda      []appointment // latest first

	spent, longest map[string]time.Duration // by kind of step
	sent           int                      // bytes
	stale          int                      // segments that it announced, though they had expired before it started
}

type appointment struct {
	at time.Duration
	do func()
}

// prover passes everything, and adds up the price.
type prover struct {
	proof.System
	profile proof.Profile
	price   time.Duration
}

func (p *prover) Verify(set.Statement, proof.Proof) error {
	p.price += p.profile.Check
	return nil
}

func (p *prover) Fold(f proof.Fold) (proof.Proof, error) {
	p.price += p.profile.FoldCost(len(f.Inputs), 0)
	return make(proof.Proof, proof.Size), nil
}

// newSiege begins one, whose attack waits for so many ticks.
func newSiege(tb testing.TB, a attack, calm int) *siege {
	n, g := network(), *network().Genesis
	if a.oneMesh {
		g.Shards, g.FanIn = 1, 8
	}
	s := &siege{TB: tb, calm: calm, shards: g.ShardCount(), g: &g, decoder: wire.NewDecoder(&g), peers: map[genesis.Node]*peer{}}
	s.decoder.Listed, s.prover.profile = true, fixture.Must(proof.NewStandIn(s.g)).Profile()
	s.builder = builder.New(core.Config{Genesis: s.g, Network: n.ID, Self: self, Keyring: vouch.Simulated{Self: self, Derives: true}, Profile: s.prover.profile, Commits: founders{}, Cores: 8})
	s.forget()
	s.step(core.Wake{})
	s.cast(a)
	for _, node := range slices.Sorted(maps.Keys(s.peers)) {
		s.step(core.Connected{Peer: node})
		s.after(overlay.Phase(s.g, node), s.peers[node].tick)
	}
	return s
}

func (s *siege) forget() {
	s.spent, s.longest, s.prover.price, s.sent = map[string]time.Duration{}, map[string]time.Duration{}, 0, 0
}

func (s *siege) time() item.Time { return fixture.Now.Add(s.now) }

func (s *siege) row() set.Tick { return s.g.Tick().At(s.time()) }

func (s *siege) after(d time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(s.agenda, s.now+d, func(a appointment, at time.Duration) int { return cmp.Compare(at, a.at) })
	s.agenda = slices.Insert(s.agenda, i, appointment{s.now + d, do})
}

func (s *siege) run(ticks int) {
	for end := s.now + time.Duration(ticks)*s.g.Tick().Length(); s.now < end; {
		next := s.agenda[len(s.agenda)-1]
		s.agenda, s.now = slices.Delete(s.agenda, len(s.agenda)-1, len(s.agenda)), next.at
		next.do()
	}
}

func (s *siege) step(event core.Event) {
	var effects []core.Effect
	took := quiet.CPUTime(func() { effects = s.builder.Step(core.Now{Steady: s.now, Wall: s.time()}, event) })
	kind := core.Kind(event)
	s.spent[kind], s.longest[kind] = s.spent[kind]+took, max(s.longest[kind], took)
	for _, effect := range effects {
		s.apply(effect)
	}
}

func (s *siege) apply(effect core.Effect) {
	switch e := effect.(type) {
	case core.WakeAt:
		if e.Steady != s.wakeAt {
			s.wakeAt = e.Steady
			s.after(e.Steady-s.now, func() { s.step(core.Wake{}) })
		}
	case core.Task:
		before := s.prover.price
		event := e.Run(&s.prover)
		s.after(s.prover.price-before, func() { s.step(event) })
	case core.Send:
		s.sent += wire.Size(e.Message)
		s.after(oneWay, func() { s.peers[e.Peer].hear(e.Message) })
	case core.Covered:
		for _, segment := range e.Segments {
			if segment.Expiry() < fixture.Now {
				s.stale++
			}
		}
	case core.Proposed:
		s.judge(e)
	case core.Hangup:
		s.Fatalf("the builder hung up on %d: %s", e.Peer, e.Reason)
	}
}

// say has a message decoded, so that it is legal and shares no memory with any other.
func (s *siege) say(from genesis.Node, m wire.Message) {
	m, err := s.decoder.Decode(wire.Append(nil, m))
	if err != nil {
		s.Fatal(err)
	}
	s.after(oneWay, func() { s.step(core.Received{Peer: from, Message: m}) })
}

func heap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / 1e6
}

func (s *siege) report(b *testing.B, over time.Duration) {
	var spent time.Duration
	var kinds string
	for _, kind := range slices.Sorted(maps.Keys(s.spent)) {
		if spent += s.spent[kind]; s.spent[kind] > over/200 || s.longest[kind] > 10*time.Millisecond {
			kinds += fmt.Sprintf(" %s %.3f (%d ms);", kind, s.spent[kind].Seconds()/over.Seconds(), s.longest[kind].Milliseconds())
		}
	}
	s.Logf("%s ready %v, %d segments", kinds, s.builder.Status().Ready, s.builder.Status().Segments)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(spent.Seconds()/over.Seconds(), "loop-cores")
	b.ReportMetric(slices.Max(slices.Collect(maps.Values(s.longest))).Seconds()*1000, "longest-ms")
	b.ReportMetric(s.prover.price.Seconds()/over.Seconds(), "prover-cores")
	b.ReportMetric(float64(s.late), "late-cells")
	b.ReportMetric(float64(s.unproposed), "unproposed-cells")
	b.ReportMetric(float64(s.private)/1e6, "private-MB")
	b.ReportMetric(float64(s.unserved), "unserved-ticks")
	b.ReportMetric(float64(s.sent)/1e6/over.Seconds(), "sent-MB/s")
}

func BenchmarkSiege(b *testing.B) { besiege(b, false) }

func BenchmarkOneMesh(b *testing.B) { besiege(b, true) }

func besiege(b *testing.B, oneMesh bool) {
	for _, a := range attacks {
		a.oneMesh = oneMesh
		b.Run(a.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			defer debug.SetGCPercent(debug.SetGCPercent(-1)) // or a step would help to collect its peers' garbage
			calm := calmTicks
			if a.atStart {
				calm = 0
			}
			s := newSiege(b, a, calm)
			for _, block := range history() {
				s.step(block)
			}
			s.run(calm)
			s.forget()
			began, most := s.now, 0.0
			for b.Loop() {
				s.run(1)
				if s.audit(); s.row()%2 == 0 {
					most = max(most, heap())
				}
				if s.row()%8 == 0 {
					s.step(core.Propose{})
				}
			}
			s.report(b, s.now-began)
			b.ReportMetric(most, "heap-MB")
		})
	}
}
