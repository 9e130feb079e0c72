//go:build sweeps

package builder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/mempool/export"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// crowd is the least network in which each relay has just one builder. Some builders' folds of exports take time.
type crowd struct {
	*stage.Stage
	slow     []genesis.Node
	folds    []slowFold
	feeds    []genesis.Node // of the first builder
	sent     int
	exporter map[genesis.Seat]genesis.Node // of each relay's latest segment
	byFirst  map[item.ID]bool              // that the first builder has exported
	asked    bool
	proofs   int // from relays to the first builder
}

type slowFold struct {
	at    genesis.Node
	ends  item.Time
	event core.Event
}

const crowdRelays, firstBuilder = 160, 160

func newCrowd(slow ...genesis.Node) *crowd {
	n := fixture.NewChain(crowdRelays, 3, 0)
	n.Genesis.Shards = 16
	c := &crowd{Stage: stage.New(n), slow: slow, byFirst: map[item.ID]bool{}, exporter: map[genesis.Seat]genesis.Node{}}
	layout := overlay.NewLayout(n.Genesis)
	for relay := range crowdRelays {
		if layout.Home(relay) == firstBuilder {
			c.feeds = append(c.feeds, relay)
		}
	}
	c.Intercept = c.intercept
	return c
}

func (c *crowd) intercept(from int, effect core.Effect) core.Effect {
	switch e := effect.(type) {
	case core.Send:
		switch m := e.Message.(type) {
		case *wire.Beat:
			c.asked = c.asked || m.Leave
		case *wire.Proof:
			if from < crowdRelays && e.Peer == firstBuilder {
				c.proofs++
			}
		case *wire.Export:
			for s := range m.Set.Segments() {
				c.exporter[genesis.SeatOf(s.Name())] = from
				for _, id := range s.IDs() {
					c.byFirst[id] = c.byFirst[id] || from == firstBuilder
				}
			}
		}
	case core.Task:
		if run := e.Run; slices.Contains(c.slow, from) {
			e.Run = func(p proof.System) core.Event {
				event := run(p)
				if _, ok := event.(export.Proven); ok {
					c.folds, event = append(c.folds, slowFold{from, c.Time().Add(100 * time.Millisecond), event}), core.Wake{}
				}
				return event
			}
			return e
		}
	}
	return effect
}

// load has some relays take an item in each tick, and returns those of the last tick.
func (c *crowd) load(ticks int, relays []genesis.Node) (bodies []item.Body) {
	const step = 5 * time.Millisecond
	for range ticks {
		bodies = nil
		for _, relay := range relays {
			bodies, c.sent = append(bodies, c.Body(c.sent)), c.sent+1
			c.Submit(relay, bodies[len(bodies)-1])
		}
		for range set.DefaultTick / step {
			for c.Pass(step); len(c.folds) > 0 && c.folds[0].ends <= c.Time(); c.folds = c.folds[1:] {
				c.Post(c.folds[0].at, c.folds[0].event)
			}
		}
		for _, n := range c.Nodes {
			n.Effects = nil
		}
	}
	return bodies
}

// away counts the first builder's feeds whose latest segments another builder has exported.
func (c *crowd) away() (count int) {
	for _, feed := range c.feeds {
		if c.exporter[c.Genesis.Seat(feed)] != firstBuilder {
			count++
		}
	}
	return count
}

func TestFeedsLeaveASlowBuilderAndComeBack(t *testing.T) {
	c := newCrowd(firstBuilder)
	c.load(12, c.feeds)
	away := c.away()
	if away != len(c.feeds)-4 {
		t.Fatalf("%d of its %d feeds have left", away, len(c.feeds))
	}
	c.proofs = 0
	if c.load(1, c.feeds); c.proofs > 4+2*c.Genesis.Shards {
		t.Errorf("%d feeds still send it their proofs", c.proofs)
	}
	c.slow = nil
	c.load(len(c.feeds)+16, nil)
	bodies := c.load(1, c.feeds)
	c.load(2, c.feeds)
	if left := slices.DeleteFunc(bodies, func(b item.Body) bool { return c.byFirst[b.ID()] }); len(left) > 0 {
		t.Errorf("the builder has recovered, and left out %d feeds' next items", len(left))
	}
	if c.load(7, c.feeds); c.away() != 0 { // they have aligned with it again
		t.Errorf("other builders still export for %d of %d", c.away(), away)
	}
}

func TestASlowBuilderTakesBackTheFeedsOfOneThatDies(t *testing.T) {
	c := newCrowd(firstBuilder)
	c.load(12, c.feeds)
	away := c.away()
	c.Kill(firstBuilder + 1)
	bodies := c.load(1, c.feeds)
	c.load(3, nil)
	if lacking := slices.DeleteFunc(bodies, c.Covered); away == 0 || len(lacking) > 0 {
		t.Errorf("%d feeds had left, and the third builder lacks %d items", away, len(lacking))
	}
}

func TestNoFeedIsAskedToLeaveWhileMostBuildersAreSlow(t *testing.T) {
	c := newCrowd(firstBuilder, firstBuilder+1, firstBuilder+2)
	if c.load(8, everyRelay()); c.asked {
		t.Error("some feed was")
	}
}

func TestABuilderThatComesBackToABacklogTakesItsFeedsOnlyOnceItHasSettled(t *testing.T) {
	c := newCrowd()
	var all []genesis.Node
	for relay := range crowdRelays {
		all = append(all, relay)
	}
	c.Kill(firstBuilder)
	c.load(40, all)
	c.Start(firstBuilder)
	if c.load(10, c.feeds); c.away() != len(c.feeds) || !c.Nodes[firstBuilder].Status().Ready {
		t.Errorf("it exports for %d feeds, and says %q", len(c.feeds)-c.away(), c.Nodes[firstBuilder].Status().NotReady)
	}
	if c.load(30, c.feeds); c.away() != 0 {
		t.Errorf("other builders still export for %d of its feeds", c.away())
	}
}

// Its line carries half of what it is sent, or nothing.
func TestABuilderThatLosesGroundGivesUpItsFeedsAtOnceAndNoExport(t *testing.T) {
	const step, ticks = 5 * time.Millisecond, 5
	for _, cut := range []bool{false, true} {
		c := newCrowd()
		c.load(2, everyRelay())
		var queue []slowFold
		began, declined, starved := c.Time(), map[genesis.Node]bool{}, false
		c.Intercept = func(from int, effect core.Effect) core.Effect {
			e, ok := effect.(core.Send)
			if beat, isBeat := e.Message.(*wire.Beat); isBeat && from == firstBuilder {
				if starved = starved || beat.Starved; e.Peer < crowdRelays && !beat.Subscribed {
					declined[e.Peer] = true
				}
			}
			if !ok || e.Peer != firstBuilder {
				return effect
			}
			if !cut {
				queue = append(queue, slowFold{ends: c.Time().Add(c.Time().Sub(began)), event: core.Received{Peer: from, Message: e.Message}})
			}
			return nil
		}
		for range ticks * set.DefaultTick / step {
			for c.Pass(step); len(queue) > 0 && queue[0].ends <= c.Time(); queue = queue[1:] {
				c.Post(firstBuilder, queue[0].event)
			}
		}
		if kept := len(c.feeds) - len(declined); kept <= 2*c.Genesis.Shards == cut || !cut && !starved {
			t.Errorf("in a cut: %v; after %d ticks it takes proofs from %d of %d feeds, and has asked for every export: %v", cut, ticks, kept, len(c.feeds), starved)
		}
	}
}

func everyRelay() (all []genesis.Node) {
	for relay := range crowdRelays {
		all = append(all, relay)
	}
	return all
}
