package follower_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// An exactJury takes as witnessed only notices that its builder has too.
type exactJury struct{ *jury }

func (j exactJury) Firm(n *chain.Notice) bool {
	same := j.builder.Kept(n.Height())
	return same != nil && same.Head == n.Head && j.jury.Firm(n)
}

// replaced returns a town whose chain has ten batches, and in which the liar has kept another fourth. The victim has just started, with one of the chain's.
func replaced(recalled uint64, wary bool) *town {
	t := newTown([2]int{builder, liar})
	t.finalize(3)
	from, third := t.ledger.Tip(), t.nodes[builder].Tip()
	t.finalize(1)
	t.tick(2)
	t.branch(from, interval)
	t.finalize(6)
	n := t.nodes[victim]
	if n.Recall(third); wary {
		n.Beware(max(recalled, third.Height()+1))
	}
	n.Recall(t.nodes[builder].Kept(recalled))
	t.links = [][2]int{{liar, victim}}
	t.tick(1)
	t.links = append(t.links, [2]int{builder, victim})
	t.tick(stallTicks)
	n.Heed(exactJury{&jury{witnessed: n.Kept(8), builder: t.nodes[builder], named: 8}})
	t.tick(1)
	return t
}

// Builders may have served batches 9 and 10 on its pledge.
func TestARelayKeepsItsTipIfOnlyALowerNoticeWasReplaced(t *testing.T) {
	if n := replaced(10, false).nodes[victim]; n.Astray() == "" || !n.KeepsTip() {
		t.Errorf("it says %q, and would go back from %d to %d", n.Astray(), n.Tip().Height(), n.Firmest().Height)
	}
}

func TestAPeerWithAReplacedNoticeCannotSendARelayAstrayAgain(t *testing.T) {
	town := replaced(10, true)
	if n := town.nodes[victim]; n.NotReady() != "" || n.Kept(4) == nil || n.Kept(4).Head != town.nodes[builder].Kept(4).Head {
		t.Errorf("it says %q, and took notices %v", n.NotReady(), n.notices)
	}
}

func TestNoPeerMakesAStartingRelayStartAgain(t *testing.T) {
	knownbug.Expect(t, 94, replaced(0, false).nodes[victim].Astray() != "", "one peer with a replaced notice has it go back")
}

func TestARelayThatHasGoneBackTakesTheReplacedBranchNoMore(t *testing.T) {
	town := replaced(0, true)
	n := town.nodes[victim]
	if town.tick(stallTicks); n.Astray() != "" || n.Tip().Height() != 10 || n.Kept(4).Head != town.nodes[builder].Kept(4).Head {
		t.Errorf("it says %q, and took notices %v", n.Astray(), n.notices)
	}
}

// byRoster refuses a commit under other amendments than its head's, as if each changed the builders.
type byRoster struct{ *roster.Roster }

func (byRoster) Under(r *roster.Roster) chain.Verifier { return byRoster{r} }

func (v byRoster) Verify(head chain.Head, commit []byte) error {
	switch known := v.InForceAfter(head.Height); {
	case head.RosterBefore() > v.Number():
		return chain.ErrOldRoster
	case head.RosterBefore() != known, known > 0 && head.Amendment != v.Amendments()[known-1].Head:
		return errors.New("other builders signed it")
	}
	return commits.Verify(head, commit)
}

func history(start time.Duration, height uint64, amendedAt ...uint64) *chaintest.History {
	h := chaintest.NewHistory(network.Genesis, fixture.Now.Add(start), func(_ *roster.Roster, b *chain.Block) *chain.Notice { return commits.Sign(b) })
	for h.Height < height {
		if slices.Contains(amendedAt, h.Height+1) {
			h.Add(roster.Change{Node: 3, Member: fixture.Key(3).Relay(string(rune('a'+h.Height)) + ":1")})
		} else {
			h.Add()
		}
	}
	return h
}

func TestARelayWhoseAmendmentWasReplacedBlamesNobodyAndGoesOver(t *testing.T) {
	for _, amendedAt := range [][]uint64{nil, {3}, {3, 5}} {
		town, old, chain := newTown([2]int{builder, victim}), history(0, 2, 1), history(time.Minute, 3*window, amendedAt...)
		for _, n := range chain.Notices[1:] {
			town.nodes[builder].Finalized(core.Finalized{Notice: n})
		}
		n := town.nodes[victim]
		n.Follower = follower.New(core.Config{Genesis: network.Genesis, Self: victim, Commits: byRoster{}}, func(e core.Effect) {
			town.queue = append(town.queue, func() { town.perform(victim, e) })
		})
		n.Adopt(old.Trust)
		n.Recall(old.Notices[2])
		n.Heed(&jury{builder: town.nodes[builder], named: chain.Height})
		town.now = chain.Time
		if town.tick(2 * stallTicks); n.blamed != nil || n.Astray() == "" || n.KeepsTip() {
			t.Errorf("where the chain has amendments at %v, it blamed %v and says %q", amendedAt, n.blamed, n.Astray())
		}
	}
}

// The replaced branch may be the longer and the later, if the one that it had replaced came back and was witnessed.
func TestAWaryRelayTakesNothingOfAReplacedBranchWhateverItsLength(t *testing.T) {
	for length := 1; length <= 9; length++ {
		for _, delay := range []time.Duration{interval, -time.Second} {
			town := newTown([2]int{builder, liar})
			town.finalize(3)
			from, third := town.ledger.Tip(), town.nodes[builder].Tip()
			town.finalize(length)
			town.tick(2)
			town.branch(from, delay)
			town.finalize(5)
			n := town.nodes[victim]
			n.Recall(third)
			n.Beware(4)
			n.Heed(&jury{builder: town.nodes[builder], named: 6})
			town.links = [][2]int{{liar, victim}}
			town.tick(stallTicks + 10)
			if len(n.notices) > 0 && slices.Max(n.notices) > 3 {
				t.Errorf("of %d replaced notices, it took %v", length, n.notices)
			}
			town.links = append(town.links, [2]int{builder, victim})
			if town.tick(stallTicks + 10); n.Astray() != "" || n.Tip().Head != town.nodes[builder].Tip().Head || n.Kept(4) == nil {
				t.Errorf("beside %d replaced notices, it took %v and says %q", length, n.notices, n.Astray())
			}
		}
	}
}

func TestAWaryRelayTakesNoReplacedAmendment(t *testing.T) {
	for _, amendedAt := range [][]uint64{nil, {3}, {3, 5}} {
		town, old, chain := newTown([2]int{liar, victim}), history(0, 8, 1), history(time.Minute, 8, amendedAt...)
		for self, h := range map[int]*chaintest.History{builder: chain, liar: old, victim: nil} {
			n := town.nodes[self]
			n.Follower = follower.New(core.Config{Genesis: network.Genesis, Self: self, Commits: byRoster{}}, func(e core.Effect) {
				town.queue = append(town.queue, func() { town.perform(self, e) })
			})
			for height := 1; h != nil && height < len(h.Notices); height++ {
				n.Finalized(core.Finalized{Notice: h.Notices[height]})
			}
		}
		if amendedAt != nil { // it has the witnessed notice too, which shows that there is something to ask for
			town.nodes[liar].tamper = func(m wire.Message) wire.Message {
				if m.Kind() == wire.KindNotice {
					return &wire.Notice{Encoded: chain.Notices[8].Part(0)}
				}
				return m
			}
		}
		n := town.nodes[victim]
		n.Beware(1)
		n.Heed(&jury{builder: town.nodes[builder], named: 8})
		town.now = chain.Time
		town.tick(3)
		town.links = append(town.links, [2]int{builder, victim})
		town.tick(2 * stallTicks)
		if n.Astray() != "" || n.Tip().Height() != 8 {
			t.Errorf("where the chain has amendments at %v, it took notices %v and says %q", amendedAt, n.notices, n.Astray())
		}
	}
}

// A builder is back with a fourth batch that was replaced, and its engine goes on with the chain's fifth.
func TestATornBuilderRaisesNoAlarmUnlessNeitherBranchIsWitnessed(t *testing.T) {
	for named, goesOver := range map[uint64]bool{3: false, 6: true} {
		town := newTown([2]int{builder, 0})
		town.finalize(3)
		from := town.ledger.Tip()
		town.finalize(1)
		old := town.nodes[builder].Tip()
		town.branch(from, time.Second)
		town.finalize(2)
		town.tick(3)
		fifth := town.nodes[builder].Kept(5)
		town.links = nil
		town.restart(builder)
		n := town.nodes[builder]
		n.Heed(&jury{builder: town.nodes[0], named: named})
		n.Finalized(core.Finalized{Notice: old})
		n.Finalized(core.Finalized{Notice: fifth})
		if why := n.NotReady(); n.Alarm() != "" || why == "" || strings.Contains(why, chain.ErrForked.Error()) {
			t.Errorf("before it has heard from anybody, it says %q and %q", n.Alarm(), why)
		}
		if town.tick(1); (n.Astray() != "") != goesOver || n.Alarm() != "" {
			t.Errorf("where batch %d is witnessed, it says %q and %q", named, n.Astray(), n.Alarm())
		}
		if town.tick(stallTicks); !goesOver && n.Alarm() == "" {
			t.Error("neither is witnessed, and it never tells its operator")
		}
	}
}

// A hostile builder passes on old pledges, for a batch that both branches have.
func TestAnOldPledgeLeadsNoWaryRelayBackToTheReplacedBranch(t *testing.T) {
	town := newTown([2]int{builder, liar}, [2]int{liar, victim})
	town.finalize(3)
	third := town.nodes[builder].Tip()
	town.finalize(2)
	from := town.ledger.Tip()
	town.finalize(1)
	town.tick(stallTicks)
	town.links = [][2]int{{liar, victim}}
	town.branch(from, time.Second)
	n := town.nodes[victim]
	n.Heed(&jury{witnessed: third, builder: town.nodes[builder], named: 6})
	if town.tick(1); n.Astray() == "" {
		t.Fatal("it keeps the replaced batch")
	}
	parted := n.Parted()
	town.restart(victim)
	n.Recall(third)
	n.Beware(parted)
	n.Heed(&jury{builder: town.nodes[liar], named: 4})
	if town.tick(stallTicks); n.Tip().Height() != 4 {
		t.Errorf("builders have named batch 4, and it has gone on to %d", n.Tip().Height())
	}
}

func TestAWitnessedBatchIsNotPassedUntilHashesLeadFromItToTheNext(t *testing.T) {
	for _, linked := range []bool{false, true} {
		town := replaced(10, linked)
		if n := town.nodes[victim]; n.Passed(town.nodes[liar].Kept(3).Head.Checkpoint(), 8) != linked {
			t.Errorf("with notices %v, of which the fourth is the chain's: %v, it is not so", n.notices, linked)
		}
	}
}

// A splitJury has over a third of the builders on the other side, and no quorum on either.
type splitJury struct{ *jury }

func (splitJury) Attest(func(wire.Mark) bool) bool { return false }

func TestAForkThatLeavesNeitherSideAQuorumRaisesTheAlarm(t *testing.T) {
	meet := func(witnessed, named uint64) *node {
		town := newTown([2]int{builder, 0})
		town.finalize(3)
		from := town.ledger.Tip()
		town.finalize(3)
		town.tick(stallTicks)
		relay := town.nodes[0]
		relay.Heed(splitJury{&jury{witnessed: relay.Kept(witnessed), builder: town.nodes[builder], named: named}})
		town.branch(from, interval)
		town.finalize(1)
		town.tick(2 * stallTicks)
		return relay
	}
	if relay := meet(6, 5); relay.Forked() == "" || relay.NotReady() == "" {
		t.Error("both branches are witnessed, and the relay is ready, or raises no alarm")
	}
	if relay := meet(3, 5); relay.Forked() != "" || relay.Astray() != "" {
		t.Errorf("its own branch is not witnessed, and without a quorum it says %q and %q", relay.Forked(), relay.Astray())
	}
	if relay := meet(6, 0); relay.Alarm() != "" {
		t.Errorf("no builder names the rival, whose commit any peer may have kept, and it says %q", relay.Alarm())
	}
}

func TestAnEvenForkRaisesTheAlarmThoughTheShorterBranchHasAnAmendment(t *testing.T) {
	meet := func(witnessed, named uint64) *node {
		town, own, other := newTown([2]int{builder, victim}), history(0, 8), history(time.Minute, 5, 3)
		for _, n := range other.Notices[1:] {
			town.nodes[builder].Finalized(core.Finalized{Notice: n})
		}
		town.nodes[builder].Adopt(other.Trust)
		n := town.nodes[victim]
		n.Follower = follower.New(core.Config{Genesis: network.Genesis, Self: victim, Commits: byRoster{}}, func(e core.Effect) {
			town.queue = append(town.queue, func() { town.perform(victim, e) })
		})
		n.Recall(own.Notices[8])
		if witnessed > 0 {
			n.Rely(own.Notices[witnessed].Head.Checkpoint())
		}
		n.Heed(splitJury{&jury{builder: town.nodes[builder], named: named}})
		town.now = other.Time
		town.tick(2 * stallTicks)
		return n
	}
	if meet(8, 5).Forked() == "" {
		t.Error("both branches are witnessed, and the relay raises no alarm")
	}
	if meet(8, 0).Forked() != "" || meet(0, 5).Forked() != "" {
		t.Error("only one branch is witnessed, and the relay says that the chain has forked")
	}
}
