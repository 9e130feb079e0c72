package verify_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet/comettest"
	"github.com/tidewater-chain/tidewater/item"
)

func TestWhatAWalletConcludesAsTheBuildersAreReplaced(t *testing.T) {
	g, start := fixture.NewChain(2, 3, time.Second).Genesis, item.TimeOf(time.Now().Add(-time.Minute))
	g.TimeMs, g.TrustingPeriodMs = int64(start), time.Hour.Milliseconds()
	keys := []genesis.Key{fixture.Key(2), fixture.Key(3), fixture.Key(4), fixture.Key(102), fixture.Key(103)}
	h := chaintest.NewHistory(g, start, comettest.Signer(keys...))
	evidence := func(height uint64) []byte { // whoever has that height's keys can make it
		block, _ := h.Draft(height)
		included := chain.IncludedIn(&batch.Batch{Parts: []batch.Part{{Entries: []batch.Entry{{Body: item.Body{0}}}}}})
		block.Head.Items, block.Head.Included = 1, included.Root()
		file, _ := included.Evidence(h.Sign(h.Roster, block).Certificate(), item.ID{})
		return file
	}
	check := func(what string, c verify.Checkpoint, height uint64, final bool, want error) {
		t.Helper()
		v := fixture.Must(fixture.Must(verify.New(g)).Trusting(c, h.Source))
		if got, err := v.SignedOnly().Inclusion(evidence(height), item.ID{}); !errors.Is(err, want) || got.Final != final || err == nil && !final && got.Caveat == "" {
			t.Errorf("%s: got %+v, %v", what, got, err)
		}
	}
	replace := func(seat genesis.Node) {
		h.Add(roster.Change{Node: seat, Member: fixture.Key(100 + seat).Builder("new:1")})
		h.Add()
		h.Add()
	}
	h.Add()
	h.Add()
	check("with no checkpoint", verify.Checkpoint{}, 1, false, nil)
	check("before the checkpoint", h.Checkpoint, 1, false, nil)
	check("after it", h.Checkpoint, 3, false, nil)

	first := h.Checkpoint
	replace(2)
	check("two of three are left", h.Checkpoint, 1, false, nil)
	replace(3)
	check("one of three is left", h.Checkpoint, 1, false, verify.ErrFormerBuilders)
	check("the same, by an older checkpoint and the history since", first, 1, false, verify.ErrUnknown)
	check("the present builders'", first, h.Height+1, false, nil)
}

func TestAWalletJudgesOldEvidenceByTheHeadsSinceThen(t *testing.T) {
	g, start := fixture.NewChain(1, 1, time.Second).Genesis, item.TimeOf(time.Now().Add(-time.Minute))
	g.TimeMs, g.TrustingPeriodMs = int64(start), time.Hour.Milliseconds()
	sign := comettest.Signer(fixture.Key(1), fixture.Key(100))
	included := chain.IncludedIn(&batch.Batch{Parts: []batch.Part{{Entries: []batch.Entry{{Body: item.Body{0}}}}}})
	including := func(r *roster.Roster, b *chain.Block) *chain.Notice {
		b.Head.Items, b.Head.Included = 1, included.Root()
		return sign(r, b)
	}
	truth, forgery := chaintest.NewHistory(g, start, including), chaintest.NewHistory(g, start+1, including)
	for range 7 {
		truth.Add()
		forgery.Add()
	}
	truth.Add(roster.Change{Node: 1, Member: fixture.Key(100).Builder("new:1")})
	forgery.Add()
	truth.Add()
	headsOf := func(h *chaintest.History) func(uint64, int) ([]byte, error) {
		return func(from uint64, most int) (trail []byte, _ error) {
			for i := range uint64(min(most, 3)) {
				trail = h.Notices[from-i].Head.Append(trail)
			}
			return trail, nil
		}
	}
	spliced := func(from uint64, _ int) ([]byte, error) {
		return forgery.Notices[from-1].Head.Append(truth.Notices[8].Head.Append(nil)), nil
	}
	gone := func(uint64, int) ([]byte, error) { return nil, errors.New("pruned") }
	v := fixture.Must(fixture.Must(verify.New(g)).Trusting(truth.Checkpoint, truth.Source))
	for name, c := range map[string]struct {
		of    *chaintest.History
		heads func(uint64, int) ([]byte, error)
		want  error
	}{
		"true evidence":                {truth, headsOf(truth), nil},
		"false evidence":               {forgery, headsOf(truth), chain.ErrForged},
		"with the forgers' heads":      {forgery, headsOf(forgery), verify.ErrUnknown},
		"with theirs below a true one": {forgery, spliced, verify.ErrUnknown},
		"true, with their heads":       {truth, headsOf(forgery), verify.ErrUnknown},
		"true, with none":              {truth, gone, verify.ErrUnknown},
	} {
		file, _ := included.Evidence(c.of.Notices[1].Certificate(), item.ID{})
		if got, err := v.Tracing(c.heads).Inclusion(file, item.ID{}); !errors.Is(err, c.want) || got.Final != (c.want == nil) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

// Builders that forget a batch before it is witnessed sign another at its height.
func TestAReplacedBatchIsNotFinal(t *testing.T) {
	g, start := fixture.NewChain(1, 1, time.Second).Genesis, item.TimeOf(time.Now().Add(-time.Minute))
	g.TimeMs = int64(start)
	included := chain.IncludedIn(&batch.Batch{Parts: []batch.Part{{Entries: []batch.Entry{{Body: item.Body{0}}}}}})
	including := func(r *roster.Roster, b *chain.Block) *chain.Notice {
		b.Head.Items, b.Head.Included = 1, included.Root()
		return comettest.Signer(fixture.Key(1))(r, b)
	}
	truth, replaced := chaintest.NewHistory(g, start, including), chaintest.NewHistory(g, start+1, including)
	replaced.Add()
	for range 4 {
		truth.Add()
	}
	offline := fixture.Must(fixture.Must(verify.New(g)).Trusting(truth.Checkpoint, truth.Source))
	judge := func(v *verify.Verifier, of *chaintest.History) (bool, error) {
		file, _ := included.Evidence(of.Notices[1].Certificate(), item.ID{})
		got, err := v.SignedOnly().Inclusion(file, item.ID{})
		return got.Final, err
	}
	online := offline.Tracing(func(from uint64, _ int) ([]byte, error) { return truth.Notices[from].Head.Append(nil), nil })
	if final, err := judge(online, truth); !final || err != nil {
		t.Errorf("the chain's own batch: %v, %v", final, err)
	}
	if final, err := judge(online, replaced); final || err == nil || errors.Is(err, verify.ErrUnknown) {
		t.Errorf("the replaced one: %v, %v", final, err)
	}
	withheld := offline.Tracing(func(uint64, int) ([]byte, error) { return nil, errors.New("withheld") })
	if final, err := judge(withheld, replaced); final || !errors.Is(err, verify.ErrUnknown) {
		t.Errorf("with the heads withheld: %v, %v", final, err)
	}
	if final, err := judge(offline, replaced); final || err != nil {
		t.Errorf("offline: %v, %v", final, err)
	}
	own := fixture.Must(fixture.Must(verify.New(g)).Trusting(truth.At(1).Checkpoint, truth.Source))
	if final, err := judge(own, truth); !final || err != nil {
		t.Errorf("the checkpoint's own batch: %v, %v", final, err)
	}

	// Whoever serves the history and the heads can take both from the replaced branch.
	for range 5 {
		replaced.Add()
	}
	misled := fixture.Must(fixture.Must(verify.New(g)).Trusting(truth.Checkpoint, replaced.Source))
	if final, err := judge(misled.Tracing(func(from uint64, _ int) ([]byte, error) { return replaced.Notices[from].Head.Append(nil), nil }), replaced); final {
		t.Errorf("by the replaced branch's own heads: %v, %v", final, err)
	}
}
