package chain_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

const period = time.Hour

var (
	soon, late = fixture.Now.Add(time.Minute), fixture.Now.Add(period + time.Minute)

	move    = roster.Change{Node: 0, Member: fixture.Key(0).Relay("moved:1")}
	rekey   = roster.Change{Node: 2, Member: fixture.Key(100).Builder("new:1")}
	removal = roster.Change{Node: 1}
)

// handOver has the only builder give way in block 3, and so sign up to block 4. A relay moves in block 7, and the tip is block 9.
func handOver(third roster.Change) *chaintest.History {
	g := *fixture.NewChain(2, 1, time.Second).Genesis
	g.TimeMs, g.TrustingPeriodMs = int64(fixture.Now), period.Milliseconds()
	h := chaintest.NewHistory(&g, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return commits.Sign(b) })
	for height := 1; height <= 9; height++ {
		h.Add(map[int][]roster.Change{3: {third}, 7: {move}}[height]...)
	}
	return h
}

func TestWhatIsBelievedOfAHeadThatItsBuildersSigned(t *testing.T) {
	h := handOver(rekey)
	amending := func(head *chain.Head) { head.Roster, head.Grants = head.Roster+1, "x" }
	for name, c := range map[string]struct {
		trusted, height uint64
		alter           func(*chain.Head)
		now             item.Time
		want            error
	}{
		"the next":                             {trusted: 8, height: 9},
		"one far ahead":                        {trusted: 3, height: 7},
		"an older one of the present builders": {trusted: 9, height: 5},
		"the old builders' last, in its turn":  {trusted: 3, height: 4},
		"the trusted one, however old":         {trusted: 4, height: 4, now: late},
		"an amendment's, by its hash":          {trusted: 9, height: 3, now: late},

		"one after an unknown amendment":   {trusted: 5, height: 8, want: chain.ErrOldRoster},
		"the next, after too long":         {trusted: 8, height: 9, now: late, want: chain.ErrExpired},
		"an older one, after too long":     {trusted: 9, height: 8, now: late, want: chain.ErrExpired},
		"the first, after too long":        {trusted: 0, height: 1, now: late, want: chain.ErrExpired},
		"one that would prolong the trust": {trusted: 8, height: 9, alter: func(h *chain.Head) { h.Time = late }, want: chain.ErrEarly},

		"a true one of former builders":   {trusted: 9, height: 2, want: chain.ErrFormerBuilders},
		"their last":                      {trusted: 5, height: 4, want: chain.ErrFormerBuilders},
		"another in place of their last":  {trusted: 4, height: 4, alter: func(h *chain.Head) { h.Items++ }, want: chain.ErrForged},
		"theirs, with a time of today":    {trusted: 9, height: 1, alter: func(h *chain.Head) { h.Time = soon }, want: chain.ErrForged},
		"theirs, with an amendment":       {trusted: 6, height: 4, alter: amending, want: chain.ErrForged},
		"theirs, without the amendment":   {trusted: 9, height: 4, alter: func(h *chain.Head) { h.Roster = 0 }, want: chain.ErrForged},
		"theirs, in place of a true one":  {trusted: 9, height: 3, alter: func(h *chain.Head) { h.Grants = "x" }, want: chain.ErrForged},
		"theirs, before the one it cites": {trusted: 9, height: 4, alter: func(h *chain.Head) { h.Time = fixture.Now }, want: chain.ErrForged},

		"a higher one that is no later":     {trusted: 5, height: 7, alter: func(h *chain.Head) { h.Time = fixture.Now }, want: chain.ErrForked},
		"the next, of another parent":       {trusted: 8, height: 9, alter: func(h *chain.Head) { h.Parent[0]++ }, want: chain.ErrForked},
		"one after another amendment":       {trusted: 7, height: 9, alter: func(h *chain.Head) { h.Amendment[0]++ }, want: chain.ErrForked},
		"an amendment at an older height":   {trusted: 9, height: 8, alter: amending, want: chain.ErrForked},
		"one that has forgotten amendments": {trusted: 7, height: 9, alter: func(h *chain.Head) { h.Roster-- }, want: chain.ErrForked},
	} {
		head, trust := h.Notices[c.height].Head, h.At(c.trusted)
		if c.alter != nil {
			c.alter(&head)
		}
		if err := trust.Check(head, max(c.now, soon)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestTrustNeverGoesBackOrAcross(t *testing.T) {
	h, other := handOver(rekey), handOver(removal)
	for a := range h.Height + 1 {
		for b := range h.Height + 1 {
			if merged, err := h.At(a).Merge(h.At(b)); err != nil || merged.Checkpoint != h.At(max(a, b)).Checkpoint {
				t.Errorf("heights %d and %d make %d, %v", a, b, merged.Height, err)
			}
			if merged, err := h.At(a).Merge(other.At(b)); min(a, b) >= 3 && (err == nil || merged.Checkpoint != h.At(a).Checkpoint) {
				t.Errorf("height %d gave way to height %d of another chain", a, b)
			}
		}
	}
}

func TestOnlyACheckpointLeadsOnFromAnOldGenesis(t *testing.T) {
	h, other := handOver(rekey), handOver(removal)
	renewed := h.At(8).Checkpoint
	renewed.AsOf = late
	for name, c := range map[string]struct {
		from       chain.Trust
		checkpoint chain.Checkpoint
		source     *chaintest.History
		now        item.Time
		height     uint64
		want       error
	}{
		"a young genesis":            {h.At(0), chain.Checkpoint{}, h, soon, 9, nil},
		"an old one":                 {h.At(0), chain.Checkpoint{}, h, late, 0, chain.ErrExpired},
		"a checkpoint":               {h.At(0), renewed, h, late, 9, nil},
		"one that is too old itself": {h.At(0), h.At(8).Checkpoint, h, late, 8, chain.ErrExpired},
		"one that has been passed":   {h.At(8), h.At(1).Checkpoint, h, soon, 9, nil},
		"a false history up to it":   {h.At(0), renewed, other, soon, 0, chain.ErrOtherChain},
		"a node that was misled":     {other.At(7), renewed, h, soon, 7, chain.ErrOtherChain},
	} {
		if got, err := c.from.CatchUp(c.checkpoint, commits, c.now, c.source.Source); !errors.Is(err, c.want) || got.Height != c.height {
			t.Errorf("%s: it came to height %d, and %v", name, got.Height, err)
		}
	}
}

func TestAnAmendmentCannotBeSwappedUnderLaterOnes(t *testing.T) {
	h, other := handOver(rekey), handOver(roster.Change{Node: 2, Member: genesis.Member{Address: "evil:1", MemberKey: rekey.Member.MemberKey, ValidatorKey: rekey.Member.ValidatorKey}})
	if _, err := chain.OpenAmendment(other.At(3).Roster, h.Notices[7].Certificate(), commits); err == nil {
		t.Error("the true second amendment followed a false first one")
	}
}

func TestACheckpointSurvivesCopyingOrFails(t *testing.T) {
	for _, starts := range [][]uint64{nil, {1, 1<<64 - 1, 7}} {
		want := handOver(rekey).Checkpoint.Naming(starts...)
		var got chain.Checkpoint
		text := []byte(want.String())
		if err := got.UnmarshalText(text); err != nil || got != want || !slices.Equal(got.Starts(), starts) {
			t.Fatalf("got %+v, %v", got, err)
		}
		for i := range text {
			text[i] ^= 1
			if got.UnmarshalText(text) == nil || got.UnmarshalText(text[:i]) == nil {
				t.Errorf("it was taken with byte %d changed, or cut there", i)
			}
			text[i] ^= 1
		}
	}
}

func TestACheckpointThat5d0383a8PrintedIsReadAndNamesNoStart(t *testing.T) {
	const saved = "5:AAAAAAAAAAUAAAGi_e_QTwAAAaL979BPkna3_IJr_hk9sVlVCNiEXtgqwBEYYypUBBztOuJABNYAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA4XZWYQwUOMg-xR2M"
	var c chain.Checkpoint
	if err := c.UnmarshalText([]byte(saved)); err != nil || c.Height != 5 || len(c.Starts()) > 0 || c.String() != saved {
		t.Errorf("got %+v, %v", c, err)
	}
}

func TestAHistoryThatEndsBeforeTheCheckpointIsOnlyTooShort(t *testing.T) {
	h := handOver(rekey)
	short := func(after uint32) ([][]byte, error) {
		return [][]byte{h.Notices[3].Certificate(), h.Notices[6].Certificate()}[min(after, 1):], nil
	}
	if _, err := chain.Replay(h.At(0).Roster, 2, commits, short); !errors.Is(err, chain.ErrOldRoster) || errors.Is(err, chain.ErrMalformed) {
		t.Errorf("got %v", err)
	}
}
