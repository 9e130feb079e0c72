package follower_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/follower"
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
		n.Beware()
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

func TestARelayThatHasGoneBackTakesTheReplacedBranchNoMore(t *testing.T) {
	n := replaced(0, true).nodes[victim]
	knownbug.Expect(t, 94, n.Astray() != "", "one peer has it start again once more")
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

func TestARelayWhoseAmendmentWasReplacedBlamesNobodyAndGoesOver(t *testing.T) {
	history := func(start time.Duration, height uint64, amendedAt ...uint64) *chaintest.History {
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
