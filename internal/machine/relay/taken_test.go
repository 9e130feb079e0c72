package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/machine/builder"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A contest has three relays and four builders, which decide no block. Relay 0 has a twin.
type contest struct{ *stage.Stage }

var contestBuilders = []genesis.Node{3, 4, 5, 6}

// signRivals gives some builders the twin's segments for the ticks that relay 0 may name next.
func (s contest) signRivals(life time.Duration, builders ...genesis.Node) proof.Aggregate {
	var rivals []*set.Segment
	for ahead := range set.Tick(2) {
		name := set.Name{Tick: s.Genesis.Tick().At(s.Time()) + ahead}
		rivals = append(rivals, fixture.Must(set.NewSegment(name, 0, lasting(s.Stage, life))))
	}
	a := s.Aggregate(rivals...)
	for i, to := range builders {
		s.export(builders[(i+1)%len(builders)], to, a)
	}
	return a
}

func (s contest) export(from, to genesis.Node, a proof.Aggregate) {
	s.Post(to, core.Received{Peer: from, Message: &wire.Export{Cutoff: a.Cutoff, Set: a.Set}})
	s.Post(to, core.Received{Peer: from, Message: &wire.Proof{Proof: a.Proof}})
	s.Settle()
}

func (s contest) buildersWithout(body item.Body) (lacking []genesis.Node) {
	for _, n := range contestBuilders {
		if _, covered := s.Nodes[n].Machine.(*builder.Builder).Coverage(body.ID()); !covered {
			lacking = append(lacking, n)
		}
	}
	return lacking
}

func TestAnItemReachesTheBuildersThoughItsRivalIsInNoNotice(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 0} {
		for _, life := range []time.Duration{2 * time.Second, 90 * time.Second} {
			s := contest{stage.New(fixture.NewChain(3, 4, interval))}
			s.signRivals(life, contestBuilders...)
			body := lasting(s.Stage, time.Minute)
			accept(t, s.Stage, 0, body)
			if s.Ticks(3); len(s.buildersWithout(body)) < len(contestBuilders) {
				t.Fatal("no rival had its name")
			}
			if s.Ticks(15); s.buildersWithout(body) != nil {
				t.Errorf("with blocks every %v, and a rival that lives for %v, the builders %v lack the item", interval, life, s.buildersWithout(body))
			}
		}
	}
}

// A fast clock and a crash leave the same: the relay has signed a name twice, and its peers give back the segment that its disk lacks.
func TestARestartedRelayCarriesASavedSegmentWhoseRivalCameBackFirst(t *testing.T) {
	s := contest{stage.New(fixture.NewChain(3, 4, time.Second))}
	s.Kill(0)
	s.Ticks(4)
	body := lasting(s.Stage, time.Minute)
	saved := fixture.Must(set.NewSegment(set.Name{Tick: s.Genesis.Tick().At(s.Time())}, 0, body))
	s.Nodes[0].Disk = core.Recovered{Checkpoint: core.Checkpoint{Column: s.Aggregate(saved)}}
	rivals := s.signRivals(90*time.Second, contestBuilders...)
	s.Ticks(4)
	var diskCheck []core.Task
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if task, ok := e.(core.Task); ok && from == 0 && diskCheck == nil {
			diskCheck = append(diskCheck, task)
			return nil
		}
		return e
	}
	s.Start(0)
	s.Ticks(4)
	for _, from := range contestBuilders {
		s.export(from, 0, rivals)
	}
	if s.Relay(0).Segment(saved.Name()) == nil {
		t.Fatal("the rival has not come back")
	}
	s.Post(0, diskCheck[0].Run(s.Prover))
	if s.Ticks(8); s.buildersWithout(body) != nil {
		t.Errorf("the builders %v lack the item", s.buildersWithout(body))
	}
}

func TestForgedVouchersHaveNoItemSentTwice(t *testing.T) {
	s := stage.New(fixture.NewChain(3, 4, time.Second))
	s.Intercept = func(_ int, e core.Effect) core.Effect {
		if send, ok := e.(core.Send); ok && send.Peer == 0 && send.Message.Kind() == wire.KindVouchers {
			forged := new(wire.Vouchers)
			for _, v := range send.Message.(*wire.Vouchers).List {
				v.Tag[0]++
				forged.List = append(forged.List, v)
			}
			return core.Send{Peer: 0, Message: forged}
		}
		return e
	}
	accept(t, s, 0, lasting(s, time.Minute))
	if s.Ticks(30); s.Relay(0).Status().Segments != 1 {
		t.Errorf("the relay has made %d segments for one item", s.Relay(0).Status().Segments)
	}
}

func TestWithNoChainATwinsReplicatedItemReachesEveryBuilder(t *testing.T) {
	s := contest{stage.New(fixture.NewChain(3, 4, 0))}
	rivals := s.signRivals(90*time.Second, contestBuilders[2:]...)
	body := lasting(s.Stage, time.Minute)
	confirm(t, s.Stage, 0, body)
	s.Ticks(6)
	late := s.buildersWithout(body)
	if s.Ticks(24); s.buildersWithout(body) != nil {
		t.Errorf("the builders %v lack the item", s.buildersWithout(body))
	}
	rival := slices.Collect(rivals.Set.Segments())[0].IDs()[0]
	for _, n := range contestBuilders {
		times := map[item.ID]int{}
		for _, e := range stage.Effects[core.Sealed](s.Nodes[n]) {
			if err := e.Batch.Verify(s.ID, s.Prover); err != nil {
				t.Error(err)
			}
			for id := range e.Batch.Items() {
				times[id]++
			}
		}
		for _, id := range []item.ID{body.ID(), rival} {
			s.Nodes[n].Effects = nil
			s.Post(n, core.Seal{Request: 1, Choice: core.Choice{IDs: []item.ID{id}}})
			s.Settle()
			if refusal := stage.Effects[core.Sealed](s.Nodes[n])[0].Refusal; times[id] != 1 || refusal != nil {
				t.Errorf("builder %d has sealed a twin's item %d times, and answers %v when it is listed", n, times[id], refusal)
			}
		}
	}
	knownbug.Expect(t, 710, late != nil, "the builders %v lack the item after six ticks", late)
}
