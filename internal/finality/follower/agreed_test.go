package follower

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// Of four builders, one is hostile and one has left. They ask an honest one too, so that a quorum has spoken.
func TestLiarsShortOfAQuorumChooseNoFate(t *testing.T) {
	h := New(core.Config{Genesis: fixture.NewChain(3, 4, time.Second).Genesis}, nil)
	unseen, pending := chain.Fate{Outcome: chain.Unseen}, chain.Fate{Outcome: chain.Pending, Expiry: 1}
	fates := []chain.Fate{
		{}, unseen, pending, {Outcome: chain.Pending, Expiry: 2}, {Outcome: chain.Pruned, Expiry: 1},
		{Outcome: chain.Never, Expiry: 1}, {Outcome: chain.Final, Expiry: 1, Height: 9}, {Outcome: chain.Final, Expiry: 2, Height: 9},
	}
	for _, truth := range fates {
		for _, lie := range fates {
			var want chain.Fate
			if lie == truth || lie == unseen && truth.Outcome == chain.Pending { // as honest builders say of an item on its way
				want = lie
			}
			denials := []wire.Denial{{Fates: []chain.Fate{lie}}, {Fates: []chain.Fate{lie}}, {Fates: []chain.Fate{truth}}}
			if got := h.agreed(denials, 0); got != want {
				t.Errorf("the liars say %+v, the honest builder %+v, and the relay %+v", lie, truth, got)
			}
		}
	}
}

func TestBuildersThatKeepDifferentAmountsOfHistoryHaveAnOldItemToldAsPruned(t *testing.T) {
	h := New(core.Config{Genesis: fixture.NewChain(3, 4, time.Second).Genesis}, nil)
	const owedFrom = 100
	final, never := chain.Fate{Outcome: chain.Final, Expiry: 1, Height: 9}, chain.Fate{Outcome: chain.Never, Expiry: 1}
	pruned, unseen := chain.Fate{Outcome: chain.Pruned, Expiry: 1}, chain.Fate{Outcome: chain.Unseen}
	recent, lie := chain.Fate{Outcome: chain.Final, Expiry: owedFrom, Height: 9}, chain.Fate{Outcome: chain.Pruned, Expiry: owedFrom}
	for _, c := range []struct {
		words  []chain.Fate
		pruned bool
	}{
		{[]chain.Fate{final, final, pruned, pruned}, true},
		{[]chain.Fate{never, never, pruned, pruned}, true},
		{[]chain.Fate{final, final, unseen, unseen}, true}, // the question had no expiry
		{[]chain.Fate{final, pruned, pruned}, true},
		{[]chain.Fate{final, final, pruned}, false}, // a liar may have held the fourth back
		{[]chain.Fate{pruned, pruned, {}}, false},
		{[]chain.Fate{recent, lie, lie}, false},
		{[]chain.Fate{recent, pruned, pruned}, false},
		{[]chain.Fate{unseen, pruned, pruned}, false},
	} {
		var denials []wire.Denial
		for _, word := range c.words {
			denials = append(denials, wire.Denial{Fates: []chain.Fate{word}})
		}
		stated := item.Time(1)
		if c.words[0] == recent || c.words[0] == unseen {
			stated = owedFrom
		} else if c.words[len(c.words)-1] == unseen {
			stated = 0
		}
		if got := h.splitByPruning(denials, 0, stated, owedFrom); got != c.pruned {
			t.Errorf("builders say %+v, and pruned is %v", c.words, got)
		}
	}
}

// anyKeys has every denial's tag hold.
type anyKeys struct{ h *Follower }

func (anyKeys) PledgeTag(int, wire.Pledge) (wire.Tag, bool) { return wire.Tag{}, true }

func (anyKeys) DenialTag(int, *wire.Inquiry, wire.Denial) (wire.Tag, bool) { return wire.Tag{}, true }

func (k anyKeys) MemberKey(n int) item.Hash { return k.h.Roster().Latest(n).MemberKey }

type deafJury struct{ Jury }

func (deafJury) Told(int, wire.Mark, uint64) {}

func (deafJury) Firm(*chain.Notice) bool { return false }

func (deafJury) Witnessed() *chain.Notice { return nil }

// The relay knows batch 9 to be witnessed. A liar and a builder that lags are enough for `unseen`, and must not be for more.
func TestARelaySaysMissedOnlyIfAQuorumHaveSearchedUpToALaterDate(t *testing.T) {
	firm := chain.Head{Height: 9, Time: 32000}
	unseen, decided := chain.Fate{Outcome: chain.Unseen}, chain.Fate{Outcome: chain.Pending, Height: 8}
	for name, c := range map[string]struct {
		expiry  item.Time
		through uint64
		third   chain.Fate
		missed  bool
	}{
		"all have searched":         {1000, 9, unseen, true},
		"the item lives":            {33000, 9, unseen, false},
		"it has only just expired":  {3000, 9, unseen, false},
		"no expiry is stated":       {0, 9, unseen, false},
		"one lags":                  {1000, 7, unseen, false},
		"one has it in a new batch": {1000, 9, decided, false},
	} {
		h := New(core.Config{Genesis: fixture.NewChain(3, 4, time.Second).Genesis}, nil)
		h.keys, h.jury = anyKeys{h}, deafJury{}
		denial := func(builder int, through uint64, f chain.Fate) wire.Denial {
			return wire.Denial{Builder: builder, Scope: chain.Scope{Through: through, Current: true, Whole: true}, Fates: []chain.Fate{f}}
		}
		q := &inquiry{asked: &wire.Inquiry{Questions: []chain.Question{{Expiry: c.expiry}}}, by: new(peer), tip: firm.Height, firm: firm}
		got := h.asker.told(q, []wire.Denial{denial(3, 9, unseen), denial(4, c.through, unseen), denial(5, 9, c.third)}).Answers[0].Reply
		if got.Outcome != chain.Unseen || got.Missed != c.missed {
			t.Errorf("%s: the relay says %+v", name, got)
		}
	}
}
