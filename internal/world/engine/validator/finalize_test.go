package validator

import (
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// A lone sequencer keeps no other record of what it has signed.
func TestACommitIsShownToNobodyUntilItIsOnTheDisk(t *testing.T) {
	g, commits := fixture.NewChain(1, 1, time.Second).Genesis, chaintest.Commits{Builders: 1}
	h := chaintest.NewHistory(g, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return commits.Sign(b) })
	h.Add()
	failing := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	v := &Validator{keeper: keeper{changed: make(chan struct{})}, Config: Config{
		Batches: fixture.Must(store.OpenBatches(vfs.NewMem(), "/")), Heads: fixture.Must(store.OpenHeads(vfs.NewMem(), "/", nil)),
		Roster:  fixture.Must(store.OpenRoster(vfs.NewMem(), "roster", roster.New(g), commits, func(err error) { t.Error(err) })),
		Notices: fixture.Must(store.OpenBatches(errorfs.Wrap(vfs.NewMem(), failing), "notices")),
	}}
	failing.On()
	if err := v.Finalize(h.Notices[1]); err == nil || v.Roster.Trust().Certificate() != nil {
		t.Fatalf("with a disk that fails, it shows the commit of batch %d: %v", v.Roster.Trust().Height, err)
	}
	failing.Off()
	if err := v.Finalize(h.Notices[1]); err != nil || v.Roster.Trust().Certificate() == nil {
		t.Errorf("with a disk that works, it shows no commit: %v", err)
	}
}

// A builder that starts with the amendment and no notice can't vote, and nobody may have a notice to give it.
func TestAnAmendmentIsSavedOnlyAfterItsNotice(t *testing.T) {
	g, commits := fixture.NewChain(2, 1, time.Second).Genesis, chaintest.Commits{Builders: 1}
	h := chaintest.NewHistory(g, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return commits.Sign(b) })
	h.Add(roster.Change{Node: 0})
	disks := map[string]vfs.FS{"roster": vfs.NewMem(), "notices": vfs.NewMem()}
	for _, step := range []struct {
		stopsAt    string
		amendments uint32
	}{{"notices", 0}, {"roster", 1}} {
		failing, flaky := &errorfs.Toggle{Injector: errorfs.ErrInjected}, maps.Clone(disks)
		flaky[step.stopsAt] = errorfs.Wrap(disks[step.stopsAt], failing)
		start := func() *Validator {
			v := &Validator{keeper: keeper{changed: make(chan struct{})}, Config: Config{
				Batches: fixture.Must(store.OpenBatches(vfs.NewMem(), "/")), Heads: fixture.Must(store.OpenHeads(vfs.NewMem(), "/", nil)),
				Roster:   fixture.Must(store.OpenRoster(flaky["roster"], "roster", roster.New(g), commits, func(err error) { t.Error(err) })),
				Notices:  fixture.Must(store.OpenBatches(flaky["notices"], "notices")),
				Verifier: commits,
			}}
			v.resume()
			return v
		}
		v := start()
		failing.On()
		if v.Finalize(h.Notices[1]) == nil {
			t.Fatal("no write failed")
		}
		failing.Off()
		_, _ = v.Roster.Close(), v.Notices.Close()
		v = start()
		if got := v.Roster.Current().Number(); got != step.amendments || v.Tip().Height() != uint64(got) {
			t.Fatalf("stopped at its %s, it starts with %d amendments, at height %d", step.stopsAt, got, v.Tip().Height())
		}
		_, _ = v.Roster.Close(), v.Notices.Close()
	}
}
