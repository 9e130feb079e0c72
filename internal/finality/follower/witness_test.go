package follower_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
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

// A jury takes a node's notices as witnessed up to one, and has the builders' word for one of another node's.
type jury struct {
	builder   *node
	witnessed *chain.Notice
	named     uint64
}

func (j *jury) Witnessed() *chain.Notice { return j.witnessed }

func (*jury) Dealt() uint64 { return math.MaxUint64 }

func (*jury) Disputed() *chain.Notice { return nil }

func (*jury) Lacks(uint64) uint64 { return 0 }

func (*jury) Told(int, wire.Mark, uint64) {}

func (*jury) Now() item.Time { return 0 }

func (j *jury) Firm(n *chain.Notice) bool {
	named := j.builder.Kept(j.named)
	return n != nil && (n.Height() <= j.witnessed.Height() || named != nil && named.Head == n.Head)
}

func (j *jury) Alarmed() bool                           { return false }
func (j *jury) Allege(passes func(wire.Mark) bool) bool { return j.Attest(passes) }

func (j *jury) Attest(passes func(wire.Mark) bool) bool {
	n := j.builder.Kept(j.named)
	if n == nil {
		return false
	}
	hash := n.Head.Hash()
	return passes(wire.Mark{Height: n.Height(), Time: n.Head.Time, Hash: [wire.MarkBytes]byte(hash[:])})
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
		relay.Heed(&jury{witnessed: relay.Tip(), builder: town.nodes[builder], named: uint64(c.from + c.second)})
		town.branch(heads[c.from], heads[c.first].Time.Sub(fixture.Now)+time.Second)
		town.finalize(c.second - 1)
		if town.tick(stallTicks); relay.NotReady() == "" || relay.Fork() == "" {
			t.Errorf("%s: the relay is ready, or raises no alarm", name)
		}
		if len(relay.blamed) > 0 || slices.ContainsFunc(relay.notices[len(had):], func(h uint64) bool { return h <= uint64(c.first)+1 }) {
			t.Errorf("%s: it blamed %v, and took notices %v", name, relay.blamed, relay.notices[len(had):])
		}
	}
}

func TestOnlyWhatIsWitnessedDecidesBetweenTwoBranches(t *testing.T) {
	for name, c := range map[string]struct {
		second                 int    // batches after the third, where the first chain has five
		witnessed, first       uint64 // in the second chain, and in the first
		astray, forks, contest bool
	}{
		"the first is longer":         {second: 2, witnessed: 4, first: 3, astray: true},
		"both have one height":        {second: 5, witnessed: 8, first: 3, astray: true},
		"the second has overtaken it": {second: 6, witnessed: 9, first: 3, astray: true},
		"only what both have is":      {second: 2, witnessed: 3, first: 3, contest: true},
		"both are witnessed":          {second: 2, witnessed: 4, first: 4, forks: true},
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
		relay.Heed(&jury{witnessed: relay.Kept(c.witnessed), builder: stale, named: c.first})
		stale.Heed(&jury{witnessed: stale.Kept(c.first), builder: relay, named: c.witnessed})
		town.links = [][2]int{{0, 1}}
		town.tick(2 * stallTicks)
		for _, n := range []*node{stale, relay} {
			if (n.Fork() != "") != c.forks || (n.Astray() != "") != (c.astray && n == stale) || !c.astray && (n.Contest() != "") != c.contest || len(n.blamed) > 0 {
				t.Errorf("%s: on the first chain (%v) a relay says %q, %q and %q, and blames %v", name, n == stale, n.Fork(), n.Astray(), n.Contest(), n.blamed)
			}
		}
		if c.astray && (relay.NotReady() != "" || relay.Contest() != "" || stale.Firmest().Height != 3) {
			t.Errorf("%s: the witnessed side says %q and %q, and the other goes back to %d", name, relay.NotReady(), relay.Contest(), stale.Firmest().Height)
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
