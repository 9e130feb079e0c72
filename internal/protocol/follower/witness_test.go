package follower_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/follower"
)

// stallTicks is longer than a node waits before it examines its peers' tips.
const stallTicks = 80

// restart gives a node a new follower, which has forgotten everything.
func (t *town) restart(self int) {
	t.nodes[self].Follower = follower.New(core.Config{Genesis: network.Genesis, Self: self, Commits: commits}, func(e core.Effect) {
		t.queue = append(t.queue, func() { t.perform(self, e) })
	})
	for _, n := range t.nodes {
		n.Forget(self)
	}
}

// branch makes the builder go on from an earlier batch, or from none.
func (t *town) branch(from chain.Head, after time.Duration) {
	t.restart(builder)
	t.ledger = chain.Ledger{}
	t.ledger.Apply(from, new(batch.Batch))
	d := t.draft()
	d.Head.Time = d.Head.Time.Add(after)
	t.ledger.Apply(d.Head, d.Batch)
	t.nodes[builder].Finalized(core.Finalized{Notice: commits.Sign(&d.Block)})
}

func TestABuilderLearnsTheHeightFromItsRelays(t *testing.T) {
	town := newTown([2]int{builder, 0}, [2]int{builder, 1})
	town.finalize(30)
	town.tick(2)
	tip := town.nodes[0].Tip()
	for _, n := range []int{0, 1, builder} {
		town.restart(n)
	}
	town.nodes[1].Recall(tip) // only one relay's disk is left
	for b := town.nodes[builder]; !b.Surveyed(); town.tick(1) {
	}
	if got := town.nodes[builder].Tip().Height(); got != 30 {
		t.Errorf("its survey ended at height %d, want 30", got)
	}
}

func TestOnlyAMajorityOfItsRelaysCanKeepABuilderWaiting(t *testing.T) {
	for liars, want := range []bool{true, true, false, false} {
		town := newTown([2]int{builder, 0}, [2]int{builder, 1}, [2]int{builder, 2})
		for _, n := range town.nodes[:liars] {
			n.Recall(commits.Sign(&town.draft().Block))
			n.tamper = func(wire.Message) wire.Message { return nil }
		}
		if town.tick(stallTicks); town.nodes[builder].Surveyed() != want {
			t.Errorf("with %d of 3 that claim a height and show nothing, surveyed is %v", liars, !want)
		}
	}
	alone := newTown()
	if alone.tick(stallTicks); alone.nodes[builder].Surveyed() {
		t.Error("it surveyed no relay at all")
	}
}

func TestANodeThatMeetsASecondChainIsNotReady(t *testing.T) {
	for name, c := range map[string]struct{ first, from, second int }{
		"another batch at its height":     {first: 5, from: 4, second: 1},
		"a branch that has overtaken it":  {first: 5, from: 3, second: 4},
		"a chain that began again":        {first: 5, second: 2},
		"one far below what it still has": {first: 3 * window, second: 1},
	} {
		town := newTown([2]int{builder, 0})
		heads := []chain.Head{{}}
		for range c.first {
			town.finalize(1)
			heads = append(heads, town.ledger.Tip())
		}
		relay := town.nodes[0]
		if town.tick(stallTicks); relay.NotReady() != "" {
			t.Fatalf("%s: on one chain: %s", name, relay.NotReady())
		}
		had := slices.Clone(relay.notices)
		town.branch(heads[c.from], heads[c.first].Time.Sub(fixture.Now)+time.Second)
		town.finalize(c.second - 1)
		if town.tick(stallTicks); relay.NotReady() == "" {
			t.Errorf("%s: the relay is ready", name)
		}
		if len(relay.blamed) > 0 || slices.ContainsFunc(relay.notices[len(had):], func(h uint64) bool { return h <= uint64(c.first)+1 }) {
			t.Errorf("%s: it blamed %v, and took notices %v", name, relay.blamed, relay.notices[len(had):])
		}
	}
}

func TestOnlyTheSideThatWasNeverWitnessedStopsForASecondChain(t *testing.T) {
	for name, c := range map[string]struct {
		second    int    // batches after the third, where the first chain has five
		witnessed uint64 // or 0, if that is disputed
		stops     bool
	}{
		"the first is longer":           {second: 2, witnessed: 4},
		"both have one height":          {second: 5, witnessed: 8},
		"the second has overtaken it":   {second: 6, witnessed: 9},
		"only what both have is":        {second: 2, witnessed: 3, stops: true},
		"both are said to be witnessed": {second: 2, stops: true},
	} {
		town := newTown([2]int{builder, 0}, [2]int{builder, 1})
		town.finalize(3)
		town.tick(stallTicks)
		from := town.ledger.Tip()
		town.links = town.links[:1]
		town.finalize(5)
		town.tick(stallTicks)
		town.links = [][2]int{{builder, 1}}
		town.branch(from, 6*interval)
		town.finalize(c.second - 1)
		town.tick(stallTicks)

		stale, relay := town.nodes[0], town.nodes[1]
		relay.Heed(func(int) *chain.Notice { return relay.Kept(c.witnessed) })
		stale.Heed(func(int) *chain.Notice { return stale.Kept(3) })
		town.links = [][2]int{{0, 1}}
		town.tick(stallTicks)
		if (relay.Fork() != "") != c.stops || stale.Fork() == "" || len(relay.blamed) > 0 {
			t.Errorf("%s: the first chain's relay says %q; the second's says %q, and blames %v", name, stale.Fork(), relay.Fork(), relay.blamed)
		}
	}
}

func TestAPeerThatIsOnlyBehindIsNoFork(t *testing.T) {
	town := newTown([2]int{builder, 0}, [2]int{builder, 1})
	town.finalize(2)
	town.tick(1)
	town.links = town.links[:1]
	town.finalize(3 * window)
	town.tick(stallTicks)
	town.links = append(town.links, [2]int{0, 1})
	town.tick(stallTicks)
	for i, n := range town.nodes {
		if n.NotReady() != "" {
			t.Errorf("node %d: %s", i, n.NotReady())
		}
	}
}

func TestUninvitedFeedsCannotHoldUpABuilder(t *testing.T) {
	town := newTown()
	h := town.nodes[builder]
	h.Heard(0, 0)
	for liar := 1; liar < relays; liar++ {
		h.Chosen(liar, false)
		h.Heard(liar, 100)
	}
	h.tamper = func(wire.Message) wire.Message { return nil }
	if town.tick(stallTicks); !h.Surveyed() {
		t.Error("it still waits for them")
	}
}
