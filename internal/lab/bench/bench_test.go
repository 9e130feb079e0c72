package bench

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// testStage is the rated roster at a tenth of the rated load. Nothing is played on it.
var testStage = sync.OnceValue(func() *stage {
	s := must(newStage(Config{Prover: "free", Rate: 2000, Pending: 20_000}, nowhere))
	if err := s.close(); err != nil {
		panic(err)
	}
	return s
})

func count(s set.Set) (items int) {
	for segment := range s.Segments() {
		items += segment.Len()
	}
	return items
}

// ideal is the peer that holds what the subject should.
func ideal(s *stage) *peer { return &peer{stage: s, self: s.subject, routes: s.toSubject} }

func TestTheLoadIsWhatWasAskedFor(t *testing.T) {
	s, at := testStage(), now()
	if got := count(ideal(s).holds(at)); got < 19_000 || got > 22_000 {
		t.Errorf("the subject would hold %d items, want about 20,000", got)
	}
	roots := make(map[item.Hash]bool)
	for _, p := range s.peers[:8] {
		roots[p.holds(at).Statement(at).Root] = true
	}
	if len(roots) != 8 {
		t.Errorf("8 peers hold %d different sets; they should be out of step", len(roots))
	}
	for _, p := range s.peers {
		if slices.MaxFunc(p.routes, func(a, b route) int { return int(a.took - b.took) }).took+set.DefaultTick > longestRoute {
			t.Errorf("a route to node %d is longer than longestRoute", p.self)
		}
	}
}

func TestARelayInAShardHoldsItsPartAndHasFourSubscribers(t *testing.T) {
	s := must(newStage(Config{Prover: "free", Rate: 2000, Pending: 20_000, Shards: 16, FanIn: 4}, nowhere))
	if err := s.close(); err != nil {
		t.Fatal(err)
	}
	if got := count(ideal(s).holds(now())); got < 20_000/16*3/4 || got > 20_000/16*3/2 {
		t.Errorf("the subject would hold %d items, want about a sixteenth of 20,000", got)
	}
	if subscribers := slices.DeleteFunc(slices.Clone(s.peers), func(p *peer) bool { return !p.subscribes }); len(subscribers) != 4+1 {
		t.Errorf("%d peers take the subject's proofs, want four relays and a builder", len(subscribers))
	}
}

func TestViewCatchesABadRelay(t *testing.T) {
	s := testStage()
	swap := func(held set.Set, with func(*set.Segment) []*set.Segment) set.Set {
		all := slices.Collect(held.Segments())
		middle := len(all) / 2
		return must(set.Of(slices.Replace(all, middle, middle+1, with(all[middle])...)...))
	}
	for name, c := range map[string]struct {
		change   func(*set.Segment) []*set.Segment
		badProof bool
		err      string
		complete bool
	}{
		"honest":       {change: func(s *set.Segment) []*set.Segment { return []*set.Segment{s} }, complete: true},
		"leaves out":   {change: func(*set.Segment) []*set.Segment { return nil }},
		"alters":       {change: func(s *set.Segment) []*set.Segment { return []*set.Segment{set.Stub(s.Name(), item.Hash{1})} }, err: "root"},
		"cannot prove": {change: func(s *set.Segment) []*set.Segment { return []*set.Segment{s} }, badProof: true, err: "does not verify"},
	} {
		t.Run(name, func(t *testing.T) {
			at := now()
			held := swap(ideal(s).holds(at), c.change)
			p := fixture.Forge(s.genesis.SetupSecret, s.world.network, held.Statement(at))
			if c.badProof {
				p[0]++
			}
			v := &view{stage: s, rows: make(map[set.RowID]viewRow)}
			v.offered(publish.NewSender(set.Salt{}).Whole(held, at))
			err := v.proved(p, at)
			if (err != nil) != (c.err != "") || err != nil && !strings.Contains(err.Error(), c.err) {
				t.Errorf("got error %v, want %q", err, c.err)
			}
			if complete := v.coveredAt.Load() != 0; complete != c.complete {
				t.Errorf("complete is %v", complete)
			}
		})
	}
}

func TestViewCatchesAShortAnswer(t *testing.T) {
	s, at := testStage(), now()
	v := &view{stage: s}
	offer := publish.NewSender(set.Salt{}).Whole(ideal(s).holds(at), at)
	segments := publish.Answer(v.pull(offer, func(origin int) bool { return origin < 20 }), ideal(s).find, wire.MaxSegmentsBytes(v.genesis), 0).Segments
	if err := v.answered(&wire.Segments{Segments: segments[1:]}); err == nil || !strings.Contains(err.Error(), "left out 1 ") {
		t.Errorf("got %v", err)
	}
}

func TestSummaryAndItsStableKeys(t *testing.T) {
	var samples []sample
	for i := range 101 {
		n := uint64(i)
		s := sample{cpu: time.Duration(i) * 100 * time.Millisecond, reading: reading{prover: 0.06 * float64(i)}, in: 1000 * n, setBytes: []uint64{n, 7 * n}}
		if i > 50 { // two slow ticks in a hundred
			s.loopCPU, s.longestStep, s.longestEvent = 1, 0.001*float64(100-i), fmt.Sprint("event", i)
			s.cpu += time.Duration(min(i-50, 2)) * 50 * time.Millisecond
		}
		samples = append(samples, s)
	}
	line := string(must(json.Marshal(summarize(samples))))
	want := `{"tick_ms_p99":150,"cores_without_prover":0.082,"rss_mb":0,"in_bytes_per_s":2000,"set_bytes_per_link_tick":7,"tick_ms_p50":100,`
	if !strings.HasPrefix(line, want) || !strings.Contains(line, `"loop_cores":0.02,"loop_busy_share":0,"longest_step_ms":49,"longest_step":"event51"`) {
		t.Errorf("got  %s\nwant %s", line, want)
	}
}

func TestPlotIsWellFormed(t *testing.T) {
	r := Result{Role: "relay", ProofBytesPerLinkTick: 131072, RSSMB: 217}
	svg := series{Points: []point{{1000, r}, {4000, r}}}.plot()
	if err := xml.Unmarshal(svg, new(struct{})); err != nil || bytes.Contains(svg, []byte("NaN")) || !bytes.Contains(svg, []byte(">217<")) {
		t.Errorf("%v in\n%s", err, svg)
	}
}
