package relay_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/machine/builder"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// timed is a stage with clocks to set, on which one builder's proposals become final.
type timed struct {
	*stage.Stage
	ledger   chain.Ledger
	last     core.Finalized
	included map[item.ID]bool
	twice    bool // some item was included
	proposer genesis.Node
	vet      func(tip, head chain.Head) // if set, it sees each block before the builders do
}

func newTimed(relays, builders int) *timed {
	n := fixture.NewChain(relays, builders, time.Second)
	n.AcceptsBehind = true // no relay pledges here, so no block becomes final
	s := &timed{Stage: stage.New(n), included: map[item.ID]bool{}, proposer: n.Genesis.Nodes() - 1}
	s.seconds(2)
	return s
}

// seconds lets time pass, and asks for a block in each second.
func (s *timed) seconds(n int) {
	for range n {
		s.Nodes[s.proposer].Effects = nil
		s.Post(s.proposer, core.Propose{Request: 1})
		s.Ticks(1)
		for _, p := range stage.Effects[core.Proposed](s.Nodes[s.proposer]) {
			if d, err := s.ledger.DraftWith(chain.Head{Time: s.watch(s.proposer).Cleared(s.ledger.Tip(), p.Aggregate.Cutoff)}, nil, s.ID, chain.LimitsOf(s.Genesis), 0, p.Aggregate); p.Refusal == nil && err == nil {
				if s.vet != nil {
					s.vet(s.ledger.Tip(), d.Head)
				}
				s.last = core.Finalized{Notice: chaintest.Commits{}.Sign(&d.Block), Census: s.ledger.Apply(d.Head, d.Batch)}
				for id := range d.Batch.Items() {
					s.twice = s.twice || s.included[id]
					s.included[id] = true
				}
				s.tellBuilders()
			}
		}
		s.Ticks(1)
	}
}

func (s *timed) watch(n genesis.Node) chain.Watch {
	return s.Nodes[n].Machine.(*builder.Builder).Watch()
}

// needsVote fails a test at any block whose cleared time a builder does not allow.
func (s *timed) needsVote(t *testing.T, n genesis.Node) {
	s.vet = func(tip, head chain.Head) {
		if watch := s.watch(n); !watch.Allows(tip, head) {
			t.Errorf("batch %d clears %v, and a voter's watch is %+v", head.Height, head.Cleared().Sub(tip.Cleared()), watch)
		}
	}
}

func (s *timed) tellBuilders() {
	for b := len(s.Genesis.Relays); b < s.Genesis.Nodes(); b++ {
		s.Post(b, s.last)
	}
}

func (s *timed) restartAll() {
	restartAll(s.Stage, func() {})
	s.tellBuilders()
}

func skewAll(s *stage.Stage, by time.Duration) {
	for _, n := range s.Nodes {
		n.Skew = by
	}
}

// offBy checks that every node is ready, with its time so far from the stage's.
func offBy(t *testing.T, s *stage.Stage, want time.Duration) {
	t.Helper()
	for i, n := range s.Nodes {
		if status := n.Status(); !status.Ready || (status.Time.Sub(s.Time())-want).Abs() > set.DefaultTick {
			t.Errorf("node %d is off by %v, want %v; its clock is %q, and it is not ready if: %q", i, status.Time.Sub(s.Time()), want, status.Clock, status.NotReady)
		}
	}
}

func TestUnderAThirdOfTheBuildersCannotSetARestartedRelaysClock(t *testing.T) {
	const relays = 10
	for _, lie := range []item.Time{600_000, -30_000, math.MaxInt64 / 4} {
		for _, peersToo := range []bool{false, true} {
			t.Run(fmt.Sprint(lie, peersToo), func(t *testing.T) {
				t.Parallel()
				s := newTimed(relays, 7)
				liars := slices.DeleteFunc(overlay.Peers(s.Genesis, 0), func(n genesis.Node) bool { return s.Genesis.IsRelay(n) && !peersToo })
				for slices.Contains(liars, s.proposer) {
					s.proposer--
				}
				body := lasting(s.Stage, 100*time.Second)
				accept(t, s.Stage, 0, body)
				s.Intercept = func(from int, e core.Effect) core.Effect {
					send, _ := e.(core.Send)
					if b, ok := send.Message.(*wire.Beat); ok && send.Peer == 0 && slices.Contains(liars, from) {
						told := *b
						told.Time, told.Sure = b.Time+lie, true
						return core.Send{Peer: 0, Message: &told}
					}
					return e
				}
				for relay := range relays {
					s.Kill(relay)
				}
				s.Start(0)
				s.Ticks(2)
				for relay := 1; relay < relays; relay++ {
					s.Start(relay)
				}
				s.seconds(12)
				if off := s.Relay(0).Status().Time.Sub(s.Time()); off.Abs() > set.DefaultTick {
					t.Errorf("the liars have set its clock off by %v", off)
				}
				s.Intercept = nil
				if s.seconds(6); !s.included[body.ID()] {
					t.Error("the item is in no batch")
				}
			})
		}
	}
}

func TestNoClockTakesAnItemOffTheDisk(t *testing.T) {
	for name, c := range map[string]struct {
		ticks             int // from its acceptance until the clocks go wrong
		before, afterward bool
	}{
		"in the log, restarted twice":           {0, true, true},
		"in the log, mended while running":      {0, true, false},
		"in the checkpoint, restarted twice":    {14, true, true},
		"in the checkpoint, mended":             {14, true, false},
		"in a fold as the clocks jump":          {1, false, true},
		"in a fold as the clocks jump and back": {1, false, false},
	} {
		for _, ahead := range []time.Duration{110 * time.Second, time.Hour} {
			t.Run(fmt.Sprint(name, ", ", ahead), func(t *testing.T) {
				t.Parallel()
				s := newStage(3)
				s.Ticks(6)
				body := lasting(s, 100*time.Second)
				accept(t, s, 0, body)
				s.Ticks(c.ticks)
				if skewAll(s, ahead); c.before {
					restartAll(s, func() {})
				}
				s.Ticks(40)
				offBy(t, s, ahead)
				if skewAll(s, 0); c.afterward {
					restartAll(s, func() {})
				}
				s.Ticks(20)
				if offBy(t, s, 0); !s.Covered(body) {
					t.Error("the item is lost")
				}
			})
		}
	}
}

func TestARelayThatKeepsRestartingLetsGoOfWhatHasLongExpired(t *testing.T) {
	t.Parallel()
	s := newStage(3)
	accept(t, s, 0, lasting(s, 10*time.Second))
	for range 4 {
		s.Ticks(ticksIn(item.MaxLifetime / 2))
		s.Kill(0)
		s.Start(0)
	}
	if len(s.Nodes[0].Disk.Column.Set.Rows()) > 0 {
		t.Error("it has run for twice the longest life, and its checkpoint still has the item")
	}
}

func TestARelayThatKeepsRestartingLetsGoOfAnExpiredItemInItsLog(t *testing.T) {
	t.Parallel()
	s := newStage(3)
	accept(t, s, 0, lasting(s, 10*time.Second))
	s.Kill(0)
	s.Ticks(ticksIn(20 * time.Second))
	for range 6 {
		s.Start(0)
		s.Ticks(ticksIn(item.MaxLifetime / 3))
		s.Kill(0)
	}
	if len(s.Nodes[0].Disk.Items) > 0 {
		t.Error("it has run for twice the longest life, and its log still has the item")
	}
}

func TestShortLivesLetGoOfNoItemEarly(t *testing.T) {
	const life = 20 * time.Second
	for name, c := range map[string]struct {
		skews   []time.Duration // one for each life
		oldDisk bool            // every second life begins on the disk that the last began on
	}{
		"the clocks are far ahead":           {skews: []time.Duration{time.Hour, 2 * time.Hour, 24 * time.Hour, time.Hour, time.Hour}},
		"and its disk is put back":           {slices.Repeat([]time.Duration{time.Hour}, 9), true},
		"it seems alive in one of the lives": {skews: []time.Duration{time.Hour, time.Hour, time.Hour, time.Hour, -time.Minute, time.Hour, time.Hour, time.Hour, time.Hour}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(3)
			accept(t, s, 0, lasting(s, 100*time.Second))
			s.Ticks(14)
			var older core.Recovered
			for i, skew := range c.skews {
				skewAll(s, skew)
				restartAll(s, func() {
					if disk := &s.Nodes[0].Disk; c.oldDisk && i%2 == 0 {
						older = *disk
					} else if c.oldDisk {
						*disk = older
					}
				})
				if s.Ticks(ticksIn(life)); len(s.Nodes[0].Disk.Column.Set.Rows()) == 0 {
					t.Fatalf("the item is gone after life %d", i+1)
				}
			}
		})
	}
}

func TestAnItemThatAFastClockEndsBeforeAnyCheckpointIsKept(t *testing.T) {
	const ahead = 40 * time.Second
	s := newStage(3)
	skewAll(s, ahead)
	restartAll(s, func() {})
	s.Ticks(12)
	body := lasting(s, ahead+3500*time.Millisecond)
	accept(t, s, 0, body)
	s.Ticks(26)
	skewAll(s, 0)
	restartAll(s, func() {})
	for s.Time() < body.Expiry() && !s.Covered(body) {
		s.Ticks(1)
	}
	if !s.Covered(body) {
		t.Error("the item is lost")
	}
}

// The story is still `covered` on the disk, so only the row shows that the item's first segment can't carry it.
func TestAnItemThatAFalseTimeClosedIsClosedAgainAfterARestart(t *testing.T) {
	for before := range 12 { // so that a checkpoint comes just after the fold
		s := newTimed(4, 4)
		body := lasting(s.Stage, 100*time.Second)
		accept(t, s.Stage, 0, body)
		skewAll(s.Stage, -time.Hour) // which keeps it out of any segment until the clocks are set
		s.restartAll()
		s.Ticks(before)
		skewAll(s.Stage, time.Hour)
		s.seconds(8)
		skewAll(s.Stage, 0)
		s.restartAll()
		if s.seconds(12); !s.included[body.ID()] {
			story, _ := s.Relay(0).Story(body.ID())
			t.Errorf("with a jump at tick %d the item is in no batch, and its story is %+v", before, story)
		}
	}
}

func TestItemsThatExpiredInTheLogDoNotKeepItFromShrinking(t *testing.T) {
	const others = 160
	s := newStage(3)
	late := lasting(s, 4*time.Second)
	accept(t, s, 0, late)
	s.Kill(0)
	s.Ticks(10)
	s.Start(0)
	s.Ticks(8)
	for i := range others {
		accept(t, s, 0, s.Body(1+i))
		s.Ticks(i % 4 / 3)
	}
	s.Ticks(14)
	logged := func() bool {
		return slices.ContainsFunc(s.Nodes[0].Disk.Items, func(l core.Log) bool { return l.Bodies[0].ID() == late.ID() })
	}
	if items := len(s.Nodes[0].Disk.Items); !logged() || items > others/3 {
		t.Errorf("the log has %d items; the expired one is among them: %v", items, logged())
	}
	if s.Ticks(ticksIn(item.MaxLifetime)); len(s.Nodes[0].Disk.Items) > 0 {
		t.Errorf("the log has %d items after the longest lifetime", len(s.Nodes[0].Disk.Items))
	}
}

func TestNoClockTakesAStoryOffTheDisk(t *testing.T) {
	for _, confirmed := range []bool{false, true} {
		d := newOnFiles(t, fixture.NewNetwork(3, "free"))
		body := lasting(d.Stage, 4*time.Second)
		accept(t, d.Stage, 0, body)
		d.Ticks(30)
		accept(t, d.Stage, 0, d.Body(1)) // so that a checkpoint will be due
		d.Ticks(2)
		skewAll(d.Stage, 2*time.Hour)
		d.restart(confirmed, func([]string) {})
		d.Ticks(30)
		_, told := d.Relay(0).Story(body.ID())
		skewAll(d.Stage, 0)
		d.restart(true, func([]string) {})
		if _, kept := d.Relay(0).Story(body.ID()); !told || !kept {
			t.Errorf("with a wrong clock that peers share (%v), the story is told: %v; and after it: %v", confirmed, told, kept)
		}
	}
}

func TestNoticesThatComeBeforeTheTimeIsLearntAreApplied(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Minute} {
		s := newTimed(3, 1)
		body := lasting(s.Stage, 100*time.Second)
		accept(t, s.Stage, 0, body)
		s.Ticks(14) // a checkpoint has it
		s.Kill(0)
		s.seconds(3)
		s.Nodes[0].Skew = skew
		s.Start(0)
		s.seconds(15)
		if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateIncluded || s.Relay(0).Status().Items > 0 {
			t.Errorf("started %v wrong, it holds %d items, and says %+v", skew, s.Relay(0).Status().Items, story)
		}
	}
}

func TestTheNetworkFollowsItsWallClocksOnlyIfAllHaveJumped(t *testing.T) {
	for _, size := range [][2]int{{1, 1}, {3, 1}, {1, 4}, {8, 4}} {
		for _, by := range []time.Duration{30 * time.Second, -30 * time.Second} {
			t.Run(fmt.Sprint(size, by), func(t *testing.T) {
				t.Parallel()
				s := stage.New(fixture.NewChain(size[0], size[1], 0))
				for _, relays := range []bool{true, false} {
					for i, n := range s.Nodes {
						if n.Skew = 0; s.Genesis.IsRelay(i) == relays {
							n.Skew = by
						}
					}
					s.Ticks(10)
					offBy(t, s, 0)
					skewAll(s, 0)
					s.Ticks(2)
				}
				skewAll(s, by)
				s.Ticks(16)
				offBy(t, s, by)
				body := lasting(s, by+10*time.Second)
				accept(t, s, 0, body)
				if s.Ticks(6); !s.Covered(body) {
					t.Error("an item is not covered by the new time")
				}
			})
		}
	}
}

func TestAMomentsJumpOfEveryWallClockDatesNoBatch(t *testing.T) {
	s := newTimed(4, 4)
	skewAll(s.Stage, 20*time.Second)
	body := lasting(s.Stage, 100*time.Second)
	accept(t, s.Stage, 0, body)
	s.seconds(2)
	if code := answer(t)(s.Submit(1, lasting(s.Stage, 10*time.Second))); code != core.CodeNotReady {
		t.Errorf("a valid item got %q", code)
	}
	if tip := s.ledger.Tip(); tip.Date() > s.Time() {
		t.Fatalf("batch %d is dated %v ahead", tip.Height, tip.Date().Sub(s.Time()))
	}
	skewAll(s.Stage, 0)
	if s.seconds(12); !s.included[body.ID()] {
		t.Error("the item is in no batch")
	}
}

func TestANameThatAFastClockSignedIsPassedOver(t *testing.T) {
	const ahead = item.MaxLifetime + 30*time.Second // so that the segment itself is gone when its row comes
	s := newStage(2)
	used := map[set.Name]item.Hash{}
	name := func(body item.Body) {
		t.Helper()
		a, _ := s.Submit(0, body)
		if s.Ticks(1); a.Refusal == nil {
			story, _ := s.Relay(0).Story(body.ID())
			if segment := s.Relay(0).Segment(story.Segment); segment != nil {
				if digest, before := used[story.Segment]; before && digest != segment.Digest() {
					t.Fatalf("it has signed two segments as %v", story.Segment)
				}
				used[story.Segment] = segment.Digest()
			}
		}
	}
	skewAll(s, ahead)
	restartAll(s, func() {})
	s.Ticks(8)
	for range 16 {
		name(lasting(s, ahead+time.Minute))
	}
	until := s.Time().Add(ahead)
	skewAll(s, 0)
	restartAll(s, func() {})
	s.Ticks(8)
	accept(t, s, 0, lasting(s, time.Minute))
	s.Ticks(ticksIn(item.MaxLifetime + 10*time.Second))
	restartAll(s, func() {})
	for s.Time() < until.Add(10*time.Second) {
		name(lasting(s, time.Minute))
	}
	accept(t, s, 0, lasting(s, time.Minute))
}

func TestANameThatNoCheckpointHadCostsNoItemWhenItIsSignedAgain(t *testing.T) {
	const ahead = 20 * time.Second
	s := newTimed(4, 1)
	skewAll(s.Stage, ahead)
	s.restartAll()
	s.Ticks(8)
	bodies := []item.Body{lasting(s.Stage, ahead+time.Minute)}
	accept(t, s.Stage, 0, bodies[0])
	s.Ticks(2)
	if story, _ := s.Relay(0).Story(bodies[0].ID()); story.State != core.StateCovered || len(s.Nodes[0].Disk.Names) > 0 {
		t.Fatalf("the story is %+v, and the disk has the names %v", story, s.Nodes[0].Disk.Names)
	}
	s.Kill(0)
	s.Ticks(14) // the builder has the segment
	skewAll(s.Stage, 0)
	s.restartAll()
	s.Ticks(8)
	for range ticksIn(ahead) {
		bodies = append(bodies, lasting(s.Stage, time.Minute))
		accept(t, s.Stage, 0, bodies[len(bodies)-1])
		s.Ticks(1)
	}
	s.seconds(12)
	for i, body := range bodies {
		if !s.included[body.ID()] || s.twice {
			t.Errorf("item %d is included: %v; some item twice: %v", i, s.included[body.ID()], s.twice)
		}
	}
	for i, n := range s.Nodes {
		if status := n.Status(); len(status.Bans)+len(status.Twins) > 0 {
			t.Errorf("node %d has the bans %v, and reports the twins %v", i, status.Bans, status.Twins)
		}
	}
}

func TestTheChainTakesNoFarDateThatNoClientBearsOut(t *testing.T) {
	s := newTimed(4, 4)
	body := lasting(s.Stage, 100*time.Second)
	accept(t, s.Stage, 0, body)
	skewAll(s.Stage, time.Hour)
	s.restartAll()
	s.seconds(15)
	if tip := s.ledger.Tip(); tip.Date() > s.Time() {
		t.Fatalf("batch %d is dated %v ahead", tip.Height, tip.Date().Sub(s.Time()))
	}
	if code := answer(t)(s.Submit(1, lasting(s.Stage, time.Minute))); code != core.CodeNotReady {
		t.Errorf("a valid item got %q", code)
	}
	if story, _ := s.Relay(0).Story(body.ID()); story.State == core.StateUndecided && story.Expiry > s.Time() {
		t.Errorf("by that date the item is past its expiry: %+v", story)
	}
	s.Post(s.proposer, core.Seal{Request: 1})
	s.Ticks(1)
	if sealed := stage.Effects[core.Sealed](s.Nodes[s.proposer]); len(sealed) != 1 || sealed[0].Refusal == nil || !s.Builder().InDoubt() {
		t.Errorf("by that date a builder denies items, or seals for its owner: %+v", sealed)
	}
	skewAll(s.Stage, 0)
	for range 8 {
		s.Ticks(1)
		if _, held := s.Builder().Story(body.ID()); !held && !s.Builder().InDoubt() {
			t.Error("with its clock set back, a builder denies the item before it has come again")
		}
	}
	s.seconds(8)
	if story, _ := s.Relay(0).Story(body.ID()); !s.included[body.ID()] || story.State != core.StateIncluded {
		t.Errorf("included: %v; the story is %+v", s.included[body.ID()], story)
	}
}

func TestAnExpiredItemBearsNoDateOut(t *testing.T) {
	s := newTimed(4, 4)
	accept(t, s.Stage, 0, lasting(s.Stage, 100*time.Second))
	skewAll(s.Stage, time.Hour)
	s.restartAll()
	asked := 0
	s.Intercept = func(from int, e core.Effect) core.Effect {
		switch e := e.(type) {
		case core.Covered: // it stays in the pool until the next tick
			asked++
			s.Post(from, core.Propose{Request: 1})
		case core.Proposed:
			if e.Refusal == nil {
				t.Errorf("builder %d proposes a batch that is dated %v ahead", from, e.Aggregate.Cutoff.Sub(s.Time()))
			}
		}
		return e
	}
	if s.Ticks(20); asked == 0 {
		t.Error("the item came to no builder")
	}
}

// To the nodes this is the same as an outage of an hour.
func TestTheFirstItemStartsTheChainAfterALongOutage(t *testing.T) {
	s := newTimed(4, 4)
	skewAll(s.Stage, time.Hour)
	s.restartAll()
	s.seconds(5)
	body := lasting(s.Stage, time.Hour+10*time.Second)
	accept(t, s.Stage, 0, body)
	if s.seconds(4); !s.included[body.ID()] {
		t.Error("the item is in no batch")
	}
}

func TestAnIdleChainGoesOnAfterALongOutageOfAllNodes(t *testing.T) {
	ends := func(keepsUptime bool) bool {
		s := newTimed(4, 4)
		body := lasting(s.Stage, 10*time.Second)
		accept(t, s.Stage, 0, body)
		s.KeepsUptime = keepsUptime
		restartAll(s.Stage, func() { s.Ticks(280) })
		s.tellBuilders()
		s.seconds(25)
		return s.ledger.Tip().Closed(body.Expiry())
	}
	if !ends(true) {
		t.Error("25 s after its nodes have returned, the chain has not closed an expiry")
	}
	knownbug.Expect(t, 13, !ends(false), "nor has it 25 s after their machines have restarted")
}

func TestAnItemThatAFalseTimeLeftInNoBatchDoesNotWaitForThatTime(t *testing.T) {
	t.Parallel()
	const ahead = time.Minute
	for _, restart := range []bool{false, true} {
		s := startedAhead(ahead)
		near, far := lasting(s.Stage, ahead+30*time.Second), lasting(s.Stage, item.MaxLifetime+35*time.Second) // in one segment
		accept(t, s.Stage, 0, near)
		accept(t, s.Stage, 0, far)
		s.Ticks(20) // until a checkpoint has it
		if skewAll(s.Stage, 0); restart {
			s.restartAll()
		}
		s.Ticks(12) // until the nodes have followed their clocks
		if s.seconds(6); !s.included[near.ID()] || s.included[far.ID()] {
			t.Errorf("with restart %v, 12 s after the clocks were mended the item is included: %v, and the one that no row may have yet: %v", restart, s.included[near.ID()], s.included[far.ID()])
		}
		if s.seconds(18); !s.included[far.ID()] {
			t.Errorf("with restart %v, an item is in no batch 5 s after a row could have it", restart)
		}
		s.seconds(30) // past the first segment's tick
		for _, body := range []item.Body{near, far} {
			if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateIncluded || s.twice {
				t.Errorf("with restart %v, the story is %+v; some item is in two batches: %v", restart, story, s.twice)
			}
		}
	}
}

// startedAhead has every node restart with its clock so far ahead.
func startedAhead(ahead time.Duration) *timed {
	s := newTimed(4, 4)
	skewAll(s.Stage, ahead)
	s.restartAll()
	s.seconds(6)
	return s
}

// Bug 2275.
func TestAnItemThatAFalseTimeHasPassedDoesNotWaitForThatTimeEither(t *testing.T) {
	t.Parallel()
	const ahead = time.Minute
	for _, restart := range []bool{false, true} {
		s := startedAhead(ahead)
		body := lasting(s.Stage, ahead+8*time.Second)
		accept(t, s.Stage, 0, body)
		s.Ticks(24)
		if story, _ := s.Relay(0).Story(body.ID()); story.State != core.StateUndecided {
			t.Fatalf("by the false time the story is %+v", story)
		}
		if skewAll(s.Stage, 0); restart {
			s.restartAll()
		}
		s.Ticks(12) // until the nodes have followed their clocks
		if s.seconds(6); !s.included[body.ID()] {
			t.Errorf("with restart %v, the item is in no batch 12 s after the clocks were mended", restart)
		}
	}
}

func TestAnItemInTheLogIsNotBundledWithOneThatMustWaitForItsRow(t *testing.T) {
	t.Parallel()
	const ahead = time.Minute
	s := startedAhead(ahead)
	var near []item.Body
	for i := range time.Duration(16) {
		life := ahead + 30*time.Second + i*time.Millisecond
		if i%4 == 0 {
			life += 80 * time.Second
		}
		body := lasting(s.Stage, life)
		if accept(t, s.Stage, 0, body); i%4 != 0 {
			near = append(near, body)
		}
	}
	skewAll(s.Stage, 0)
	s.restartAll()
	s.seconds(12)
	if late := slices.DeleteFunc(near, func(b item.Body) bool { return s.included[b.ID()] }); len(late) > 0 {
		t.Errorf("12 s after the clocks were mended, %d items that a row may have are in no batch", len(late))
	}
}

func TestAnItemThatHasAnEarlierSegmentIsNotGivenUpWithItsFirst(t *testing.T) {
	t.Parallel()
	const ahead = item.MaxLifetime + 30*time.Second
	s := startedAhead(ahead)
	body := lasting(s.Stage, ahead+30*time.Second)
	accept(t, s.Stage, 0, body)
	s.Ticks(20)
	skewAll(s.Stage, 0)
	s.restartAll()
	for tick := range ticksIn(ahead - 5*time.Second) { // with no block
		s.Ticks(1)
		if story, _ := s.Relay(0).Story(body.ID()); story.State == core.StateLost {
			t.Fatalf("after %d ticks its story is %+v", tick, story)
		}
	}
	if s.seconds(4); !s.included[body.ID()] {
		t.Error("it is in no batch")
	}
}

func TestTheChainGoesOnPastAFalseDate(t *testing.T) {
	for name, c := range map[string]struct{ before, afterward bool }{
		"taken at a restart": {true, false}, "taken while running": {false, false}, "mended at a restart": {true, true},
	} {
		for _, ahead := range []time.Duration{time.Minute, time.Hour} {
			t.Run(fmt.Sprint(name, ", ", ahead), func(t *testing.T) {
				t.Parallel()
				s := newTimed(4, 4)
				short, long := lasting(s.Stage, 55*time.Second), lasting(s.Stage, 110*time.Second) // in one segment
				accept(t, s.Stage, 0, short)
				accept(t, s.Stage, 0, long)
				alone := lasting(s.Stage, 54*time.Second)
				accept(t, s.Stage, 1, alone)
				s.Ticks(2)
				if skewAll(s.Stage, ahead); c.before {
					s.restartAll()
				}
				s.seconds(6)
				shared := lasting(s.Stage, ahead+30*time.Second) // by a client with the same error
				accept(t, s.Stage, 2, shared)
				if s.seconds(4); !s.included[shared.ID()] {
					t.Fatal("no batch has taken the false date")
				}
				height := s.ledger.Tip().Height
				if skewAll(s.Stage, 0); c.afterward {
					s.restartAll()
				}
				if s.seconds(12); s.ledger.Tip().Height <= height+2 {
					t.Fatalf("the chain waits at height %d for its last date, which is %v ahead", height, s.ledger.Tip().Date().Sub(s.Time()))
				}
				fresh := lasting(s.Stage, 10*time.Second)
				accept(t, s.Stage, 0, fresh)
				s.Submit(3, shared)
				s.seconds(8)
				for i, c := range []struct {
					relay int
					body  item.Body
				}{{0, short}, {0, long}, {1, alone}, {0, fresh}} {
					if story, _ := s.Relay(c.relay).Story(c.body.ID()); !s.included[c.body.ID()] || story.State != core.StateIncluded {
						t.Errorf("item %d is included: %v; its story is %+v", i, s.included[c.body.ID()], story)
					}
				}
				if s.twice {
					t.Error("an item is in two batches")
				}
			})
		}
	}
}

func TestBuildersThatRestartOnMachinesThatStayedUpCloseExpiriesOnTime(t *testing.T) {
	late := func(keepsUptime bool) time.Duration {
		s := newTimed(8, 4)
		for b := len(s.Genesis.Relays); b < s.Genesis.Nodes(); b++ {
			s.Kill(b)
		}
		s.Ticks(60)
		s.KeepsUptime = keepsUptime
		for b := len(s.Genesis.Relays); b < s.Genesis.Nodes(); b++ {
			s.Start(b)
		}
		s.tellBuilders()
		s.seconds(12)
		return s.Time().Sub(s.ledger.Tip().Cleared())
	}
	if by := late(true); by > 2*time.Second {
		t.Errorf("expiries are closed %v late", by)
	}
	by := late(false)
	knownbug.Expect(t, 13, by > 2*time.Second, "after their machines have restarted, expiries are closed %v late", by)
}

func TestRelaysThatStayUpLetAnIdleChainGoOnAfterALongOutageOfItsBuilder(t *testing.T) {
	s := newTimed(4, 1)
	s.Kill(s.proposer)
	s.Ticks(280)
	s.Start(s.proposer)
	s.tellBuilders()
	tip := s.ledger.Tip()
	if s.seconds(12); s.ledger.Tip() == tip {
		t.Error("it has made no block")
	}
}

// Every node restarts an hour ahead, and the builders hear the hostile relays first.
func TestTheFirstRelaysThatBuildersHearCannotVouchForAFalseTime(t *testing.T) {
	t.Parallel()
	const relays, honest = 16, 15
	lost := func(hostile int) bool {
		s := newTimed(relays, 4)
		body := lasting(s.Stage, 100*time.Second)
		accept(t, s.Stage, honest, body)
		s.Intercept = func(from int, e core.Effect) core.Effect {
			send, _ := e.(core.Send)
			if b, ok := send.Message.(*wire.Beat); ok && from < hostile {
				told := *b
				told.Sure, told.Anchored = true, true
				return core.Send{Peer: send.Peer, Message: &told}
			}
			return e
		}
		for n := range s.Nodes {
			s.Kill(n)
		}
		skewAll(s.Stage, time.Hour)
		for n := range s.Nodes {
			if n < hostile || n >= relays {
				s.Start(n)
			}
		}
		s.tellBuilders()
		s.Ticks(8)
		for n := hostile; n < relays; n++ {
			s.Start(n)
		}
		s.seconds(10)
		skewAll(s.Stage, 0)
		s.seconds(20)
		return !s.included[body.ID()]
	}
	if lost(2) {
		t.Error("on the word of two relays, the chain has closed the expiry of an item that was alive")
	}
	if lost(honest) {
		t.Error("on the word of most relays, the chain has closed the expiry of an item that was alive")
	}
}

// Together they are a third of the builders.
func TestAHostileBuilderAndTheFeedsOfOneOtherCannotVouchForAFalseTime(t *testing.T) {
	t.Parallel()
	const relays, hostile, misled = 8, 8, 9
	s := newTimed(relays, 4)
	body := lasting(s.Stage, 100*time.Second)
	accept(t, s.Stage, 0, body)
	s.Intercept = func(from int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		if b, ok := send.Message.(*wire.Beat); ok && (from == hostile || from < relays && send.Peer == misled) {
			told := *b
			told.Sure, told.Anchored = true, true
			return core.Send{Peer: send.Peer, Message: &told}
		}
		return e
	}
	skewAll(s.Stage, time.Hour)
	s.KeepsUptime = true // which bears out no false time
	s.restartAll()
	s.Ticks(8)
	s.seconds(10)
	skewAll(s.Stage, 0)
	if s.seconds(20); !s.included[body.ID()] {
		t.Error("the chain has closed the expiry of an item that was alive")
	}
}

// The chain may need that builder's vote, and would otherwise wait for its turn.
func TestBuildersThatStayUpVouchForTheTimeOfOneThatRestartsWithItsRelays(t *testing.T) {
	for stayed, want := range []bool{false, false, true, true} {
		s := newTimed(8, 4)
		for n := range s.Genesis.Nodes() - stayed {
			s.Kill(n)
		}
		s.Ticks(20)
		for n := range s.Genesis.Nodes() - stayed {
			s.Start(n)
		}
		s.tellBuilders()
		s.Ticks(20)
		if watch := s.watch(len(s.Genesis.Relays)); watch.Anchored != want {
			t.Errorf("with %d of 4 builders up throughout, its watch is %+v", stayed, watch)
		}
	}
}

// One builder stays up through an outage of the rest, and is too few to vouch for them.
func TestABuilderThatStayedUpProposesWhatThoseThatCameBackAllow(t *testing.T) {
	s := newTimed(8, 4)
	s.seconds(2)
	for n := range s.proposer {
		s.Kill(n)
	}
	s.Ticks(300)
	for n := range s.proposer {
		s.Start(n)
	}
	s.tellBuilders()
	s.Ticks(20)
	accept(t, s.Stage, 0, lasting(s.Stage, time.Minute))
	s.needsVote(t, len(s.Genesis.Relays))
	tip := s.ledger.Tip()
	if s.seconds(1); s.ledger.Tip() == tip {
		t.Error("it proposed nothing")
	}
}

// Every builder's steady clock has seen the halt, so it is no outage. If one restarts in it, the others ask no more than that one allows.
func TestAHaltSoonAfterAnOutagePutsNoExpiryOffFurther(t *testing.T) {
	s := newTimed(4, 4)
	voter, behind := len(s.Genesis.Relays), func() time.Duration { return s.ledger.Tip().Date().Sub(s.ledger.Tip().Cleared()) }
	skewAll(s.Stage, 5*time.Second)
	s.restartAll()
	s.needsVote(t, voter)
	s.seconds(10)
	was := behind()
	s.Ticks(90)
	if s.seconds(2); was == 0 || behind() > was {
		t.Errorf("expiries were closed %v late, and after a halt of 45 s, %v", was, behind())
	}
	s.Ticks(20)
	s.Kill(voter)
	s.Start(voter)
	s.tellBuilders()
	s.Ticks(4)
	s.seconds(2)
}

// Builders that have lost their disks can wait long for a relay. They all see that time pass, though each has seen another share of it.
func TestAWaitForTheFirstBlockAfterAnOutagePutsNoExpiryOffFurther(t *testing.T) {
	const outage, apart = 5 * time.Second, 10 * time.Second
	s := newTimed(4, 4)
	voter := s.Genesis.Nodes() - 1
	skewAll(s.Stage, outage)
	s.restartAll()
	s.Ticks(int(apart / s.Genesis.Tick().Length()))
	s.Kill(voter)
	s.Start(voter)
	s.tellBuilders()
	s.needsVote(t, voter)
	s.Ticks(60)
	s.seconds(2)
	if behind := s.ledger.Tip().Date().Sub(s.ledger.Tip().Cleared()); behind < outage+apart || behind > outage+apart+5*time.Second {
		t.Errorf("the last builder was back %v after the outage began, and expiries are closed %v late", outage+apart, behind)
	}
}

// A builder that restarts late in the others' trial of their time takes their word, so that they need not wait for its own.
func TestTheTrialOfATimeEndsForAllBuildersTogether(t *testing.T) {
	s := newTimed(4, 4)
	skewAll(s.Stage, time.Minute)
	s.restartAll()
	s.seconds(110)
	late := len(s.Genesis.Relays)
	s.Kill(late)
	s.Start(late)
	s.tellBuilders()
	s.needsVote(t, late)
	s.seconds(15)
	if tip := s.ledger.Tip(); tip.Cleared() != tip.Date() {
		t.Errorf("expiries are still closed %v late", tip.Date().Sub(tip.Cleared()))
	}
}

// To the nodes this is the same as a sleep of a minute, after which stories must end some time.
func TestTheChainGoesOnPastANearFalseDateThatOutlastsItsTrial(t *testing.T) {
	s := newTimed(1, 1)
	skewAll(s.Stage, time.Minute)
	s.seconds(130)
	height, last := s.ledger.Tip().Height, lasting(s.Stage, time.Minute+10*time.Second)
	accept(t, s.Stage, 0, last)
	skewAll(s.Stage, 0)
	s.seconds(20)
	knownbug.Expect(t, 13, s.ledger.Tip().Height <= height+6, "the chain waits for its last date, which is %v ahead", s.ledger.Tip().Date().Sub(s.Time()))
	if code := answer(t)(s.Submit(0, lasting(s.Stage, 10*time.Second))); code != core.CodeNotReady {
		t.Errorf("an item that no batch can include got %q", code)
	}
	s.seconds(50)
	body := lasting(s.Stage, 10*time.Second)
	accept(t, s.Stage, 0, body)
	if s.seconds(4); !s.included[body.ID()] || !s.included[last.ID()] {
		t.Error("that date has passed, and the chain has not gone on, or has left out what was accepted last before the wait")
	}
}

func TestAJumpThatIsSoonTakenBackCostsNoNodeItsReadiness(t *testing.T) {
	for _, by := range []time.Duration{2 * time.Second, time.Hour, -time.Minute} {
		s := newTimed(4, 4)
		s.seconds(4)
		for tick := range 12 {
			if skewAll(s.Stage, 0); tick < 4 {
				skewAll(s.Stage, by)
			}
			s.Ticks(1)
			offBy(t, s.Stage, 0)
		}
	}
}

func TestNoItemThatExpiredDuringASleepIsAcceptedWhileTheJumpIsOnTrial(t *testing.T) {
	s := newTimed(4, 4)
	skewAll(s.Stage, 30*time.Second)
	s.Ticks(4)
	if code := answer(t)(s.Submit(0, lasting(s.Stage, 20*time.Second))); code != core.CodeNotReady {
		t.Errorf("an item that has expired by every wall clock got %q", code)
	}
}

func TestNoBuilderHoldsARelayAtATimeThatAllHaveLeft(t *testing.T) {
	for name, c := range map[string]struct{ from, to time.Duration }{"a sleep": {0, time.Minute}, "a mended source": {time.Hour, 0}} {
		t.Run(name, func(t *testing.T) {
			s := newTimed(6, 4)
			skewAll(s.Stage, c.from)
			s.restartAll()
			s.seconds(6)
			liar := slices.Min(slices.DeleteFunc(overlay.Peers(s.Genesis, 0), s.Genesis.IsRelay))
			s.Intercept = func(from int, e core.Effect) core.Effect {
				send, _ := e.(core.Send)
				if b, ok := send.Message.(*wire.Beat); ok && from == liar && s.Genesis.IsRelay(send.Peer) {
					told := *b
					told.Time, told.Lead, told.Sure = s.Time().Add(c.from), 0, true
					return core.Send{Peer: send.Peer, Message: &told}
				}
				return e
			}
			skewAll(s.Stage, c.to)
			s.seconds(15)
			offBy(t, s.Stage, c.to)
		})
	}
}

func TestPeersCannotConfirmAWrongClockThatTheOnlyBuilderDenies(t *testing.T) {
	const wrong = 30 * time.Second
	s := newTimed(8, 1)
	s.Intercept = func(from int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		if b, ok := send.Message.(*wire.Beat); ok && send.Peer == 0 && s.Genesis.IsRelay(from) {
			told := *b
			told.Time = b.Time.Add(wrong)
			return core.Send{Peer: 0, Message: &told}
		}
		return e
	}
	s.Kill(0)
	s.Nodes[0].Skew = wrong
	s.Start(0)
	s.seconds(10)
	offBy(t, s.Stage, 0)
}

// tellTime has some nodes tell relay 0 that they are sure of a time, which is so far from the true one.
func tellTime(s *stage.Stage, off time.Duration, liar func(genesis.Node) bool) {
	s.Intercept = func(from int, e core.Effect) core.Effect {
		send, _ := e.(core.Send)
		if b, ok := send.Message.(*wire.Beat); ok && send.Peer == 0 && liar(from) {
			told := *b
			told.Time, told.Lead, told.Sure = s.Time().Add(off), 0, true
			return core.Send{Peer: 0, Message: &told}
		}
		return e
	}
}

func TestNorDoAllOfARelaysBuildersWhereNoBatchStandsForThem(t *testing.T) {
	for _, by := range []time.Duration{time.Minute, -time.Minute} {
		s := stage.New(fixture.NewChain(8, 7, 0))
		s.Ticks(4)
		liars := slices.DeleteFunc(overlay.Peers(s.Genesis, 0), s.Genesis.IsRelay)
		tellTime(s, 0, func(n genesis.Node) bool { return slices.Contains(liars, n) })
		skewAll(s, by)
		s.Ticks(40)
		if off := s.Relay(0).Status().Time.Sub(s.Time()); (off - by).Abs() > set.DefaultTick {
			t.Errorf("all clocks have jumped by %v, and the relay's time by %v", by, off)
		}
	}
}

func TestNoBatchIsDatedByTheOldTimeJustAfterASleep(t *testing.T) {
	const slept = 30 * time.Second
	s := newTimed(4, 4)
	before := s.ledger.Tip()
	skewAll(s.Stage, slept)
	for range 8 {
		if s.seconds(1); s.ledger.Tip() != before {
			break
		}
	}
	if tip := s.ledger.Tip(); tip == before || tip.Date() <= s.Time() {
		t.Errorf("batch %d is dated %v ago", tip.Height, s.Time().Add(slept).Sub(tip.Date()))
	}
}

// All of the relay's peers lie too, and the other of its two builders is honest.
func TestAHostileBuilderCannotConfirmARelaysWrongClock(t *testing.T) {
	for _, builders := range []int{4, 10} {
		for _, wrong := range []time.Duration{30 * time.Second, -30 * time.Second} {
			s := newTimed(8, builders)
			liar := slices.Min(slices.DeleteFunc(overlay.Peers(s.Genesis, 0), s.Genesis.IsRelay))
			tellTime(s.Stage, wrong, func(n genesis.Node) bool { return n == liar || s.Genesis.IsRelay(n) })
			s.restartWrong(wrong)
			s.seconds(10)
			offBy(t, s.Stage, 0)
		}
	}
}

// A relay must be ready in 10 s, so its peers decide if it has not heard a third of the builders by then.
func TestNorCanTheyWhereTicksAreLong(t *testing.T) {
	t.Parallel()
	n := fixture.NewChain(48, 40, 0)
	n.Genesis.TickMs = 3000
	s := &timed{Stage: stage.New(n)}
	s.Ticks(40)
	liar := slices.Min(slices.DeleteFunc(overlay.Peers(s.Genesis, 0), s.Genesis.IsRelay))
	tellTime(s.Stage, time.Minute, func(n genesis.Node) bool { return n == liar || n%4 == 1 || s.Genesis.IsRelay(n) })
	s.restartWrong(time.Minute)
	wrong := func() bool { return s.Relay(0).Status().Time.Sub(s.Time()) > 30*time.Second }
	believed := false
	for range 40 {
		s.Ticks(1)
		believed = believed || wrong() && s.Relay(0).Status().Ready
	}
	if wrong() {
		t.Error("it has not learnt the time in 20 s")
	}
	knownbug.Expect(t, 87, believed, "it was ready with its wrong clock meanwhile")
}

func (s *timed) restartWrong(by time.Duration) {
	s.Kill(0)
	s.Nodes[0].Skew = by
	s.Start(0)
}

// Its peers and its own builders lie, so it hears no denial until it has left those builders.
func TestARelayThatOnlyLiarsAnswerLearnsTheTimeOnceItsItemsAreLate(t *testing.T) {
	const wrong = 30 * time.Second
	s := newTimed(8, 7)
	own := overlay.Peers(s.Genesis, 0)
	tellTime(s.Stage, wrong, func(n genesis.Node) bool { return slices.Contains(own, n) || s.Genesis.IsRelay(n) })
	s.restartWrong(wrong)
	s.seconds(8)
	status := s.Relay(0).Status()
	knownbug.Expect(t, 87, status.Ready && status.Time.Sub(s.Time()) > set.DefaultTick, "the relay is ready, and %v ahead", status.Time.Sub(s.Time()))
	body := lasting(s.Stage, wrong+10*time.Second)
	accept(t, s.Stage, 0, body)
	s.seconds(5)
	for range 33 {
		if s.seconds(1); s.Relay(0).Status().Time.Sub(s.Time()).Abs() > set.DefaultTick {
			t.Fatalf("the relay is %v ahead", s.Relay(0).Status().Time.Sub(s.Time()))
		}
	}
	if !s.included[body.ID()] {
		t.Error("its item is in no batch, though its tick has come")
	}
}

func TestARelayWhosePeersConfirmedAWrongClockLearnsTheTimeWhenBuildersComeInReach(t *testing.T) {
	const wrong = time.Hour
	s := newTimed(8, 4)
	tellTime(s.Stage, wrong, s.Genesis.IsRelay)
	for b := len(s.Genesis.Relays); b < s.Genesis.Nodes(); b++ {
		s.Kill(b)
	}
	s.restartWrong(wrong)
	if s.Ticks(20); s.Relay(0).Status().Clock != "ok" {
		t.Fatal("its peers have not confirmed its clock")
	}
	for b := len(s.Genesis.Relays); b < s.Genesis.Nodes(); b++ {
		s.Start(b)
	}
	s.tellBuilders()
	s.seconds(20)
	offBy(t, s.Stage, 0)
}

// A machine with no battery starts at the time when it stopped, which is that of the last batch that it knows.
func TestTheDateOfAnOldBatchDoesNotBearOutASlowClock(t *testing.T) {
	for _, hostileBuilder := range []bool{false, true} {
		s := newTimed(8, 4)
		s.seconds(6)
		for b := len(s.Genesis.Relays); b < s.Genesis.Nodes(); b++ {
			s.Kill(b)
		}
		s.Ticks(60)
		wrong := s.ledger.Tip().Date().Sub(s.Time())
		liar := slices.Min(slices.DeleteFunc(overlay.Peers(s.Genesis, 0), s.Genesis.IsRelay))
		tellTime(s.Stage, wrong, func(n genesis.Node) bool { return hostileBuilder && n == liar || s.Genesis.IsRelay(n) })
		s.restartWrong(wrong)
		s.Ticks(20)
		for b := len(s.Genesis.Relays); b < s.Genesis.Nodes(); b++ {
			s.Start(b)
		}
		s.tellBuilders()
		s.seconds(20)
		offBy(t, s.Stage, 0)
	}
}

// In a large network its dials are rationed. Here each builder is slow to answer instead.
func TestARelayWithAWrongClockReachesAThirdOfTheBuildersHoweverLongThatTakes(t *testing.T) {
	t.Parallel()
	s := newTimed(24, 19)
	dialled := map[genesis.Node]item.Time{}
	s.Intercept = func(from int, e core.Effect) core.Effect {
		if dial, ok := e.(core.Dial); ok && from == 0 {
			dialled[dial.Peer] = s.Time()
		}
		send, _ := e.(core.Send)
		if b, ok := send.Message.(*wire.Beat); ok && send.Peer == 0 && !s.Genesis.IsRelay(from) && s.Time().Sub(dialled[from]) < 5*time.Second {
			told := *b
			told.Sure = false
			return core.Send{Peer: 0, Message: &told}
		}
		return e
	}
	s.restartWrong(time.Minute)
	s.seconds(30)
	offBy(t, s.Stage, 0)
}

// Its wall clock is wrong, so nothing keeps its steady one in step: here the others' gain a second on it.
func TestALearntTimeIsLearntAgainAsItDrifts(t *testing.T) {
	for _, node := range []genesis.Node{0, 4} {
		s := stage.New(fixture.NewChain(4, 4, 0))
		s.Ticks(8)
		s.Kill(node)
		s.Nodes[node].Skew = time.Hour
		s.Start(node)
		s.Ticks(20)
		for gained := time.Duration(0); gained < time.Second; gained += 2 * time.Millisecond {
			skewAll(s, gained)
			s.Nodes[node].Skew = time.Hour
			s.Ticks(1)
			if status := s.Nodes[node].Status(); !status.Ready || (status.Time.Sub(s.Time())-gained).Abs() > set.DefaultTick {
				t.Fatalf("when the others have gained %v, node %d has gained %v, and is not ready if: %q", gained, node, status.Time.Sub(s.Time()), status.NotReady)
			}
		}
	}
}

// Its peers may all be hostile, and its own clock the right one.
func TestARelayWhoseClockItsPeersDenyAcceptsNothingUntilABuilderTellsTheTime(t *testing.T) {
	s := newTimed(8, 4)
	for b := len(s.Genesis.Relays); b < s.Genesis.Nodes(); b++ {
		s.Kill(b)
	}
	s.restartWrong(time.Minute)
	if s.Ticks(40); s.Relay(0).Status().Ready {
		t.Error("it is ready on its peers' word")
	}
	for b := len(s.Genesis.Relays); b < s.Genesis.Nodes(); b++ {
		s.Start(b)
	}
	s.tellBuilders()
	s.seconds(10)
	offBy(t, s.Stage, 0)
}
