package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

func TestAfterAPowerLossFormerBuildersAreStillFormer(t *testing.T) {
	const period = 1000 * time.Second
	g, commits := fixture.NewChain(1, 1, time.Second).Genesis, chaintest.Commits{}
	g.TimeMs, g.TrustingPeriodMs = int64(fixture.Now), period.Milliseconds()
	h := chaintest.NewHistory(g, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return commits.Sign(b) })
	open := func(disk vfs.FS) *store.Roster {
		return fixture.Must(store.OpenRoster(disk, "/roster", roster.New(g), commits, func(err error) { t.Error(err) }))
	}
	disk, writes := vfs.NewCrashableMem(), 0
	running := open(disk)
	for h.Height < 50 {
		h.Add(map[uint64][]roster.Change{3: {{Node: 1, Member: fixture.Key(100).Builder("new:1")}}}[h.Height+1]...)
		if running.Finalized(h.Notices[h.Height]); !running.Synced() {
			writes++
		}
		if err := running.Sync(); err != nil {
			t.Fatal(err)
		}
		restarted := open(disk.CrashClone(vfs.CrashCloneCfg{})).Trust()
		if restarted.Amendments != h.Amendments || restarted.Former(4) != h.Former(4) || h.AsOf.Sub(restarted.AsOf) > period/100 {
			t.Errorf("at height %d, it starts from height %d", h.Height, restarted.Height)
		}
	}
	if writes > 7 {
		t.Errorf("%d of %d blocks cost a write", writes, h.Height)
	}
}

// The history's roster stands for that of another part of the node, which has made its own copies.
func TestAmendmentsThatAreOnTheDiskLeaveMemory(t *testing.T) {
	g, commits := fixture.NewChain(1, 1, time.Second).Genesis, chaintest.Commits{}
	h := chaintest.NewHistory(g, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return commits.Sign(b) })
	disk, damage := vfs.NewCrashableMem(), 0
	open := func(disk vfs.FS) *store.Roster {
		return fixture.Must(store.OpenRoster(disk, "/roster", roster.New(g), commits, func(error) { damage++ }))
	}
	s := open(disk)
	const amendments = 100
	for port := range amendments {
		h.Add(roster.Change{Node: 0, Member: fixture.Key(0).Relay(fmt.Sprint("moved:", port))})
		s.Finalized(h.Notices[h.Height])
	}
	want := fixture.Must(roster.Certificates(h.Roster.Amendments()))
	if s.Raise(h.Roster); h.Roster.Amendments()[0].Certificate.Held() == nil {
		t.Error("a certificate left memory before it was on the disk")
	}
	if err := s.Sync(); err != nil || s.Current().Number() != amendments {
		t.Fatalf("it has %d amendments: %v", s.Current().Number(), err)
	}
	s.Raise(h.Roster)
	for name, r := range map[string]*roster.Roster{"the store": s.Current(), "another part": h.Roster, "a restart": open(disk.CrashClone(vfs.CrashCloneCfg{})).Current()} {
		if slices.ContainsFunc(r.Amendments(), func(a *roster.Amendment) bool { return a.Certificate.Held() != nil }) {
			t.Errorf("%s still has certificates in memory", name)
		}
		if got, err := roster.Certificates(r.Amendments()); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s reads other certificates: %v", name, err)
		}
	}

	if err := disk.Remove(fmt.Sprintf("/roster/%020d.batch", 3)); err != nil {
		t.Fatal(err)
	}
	if got, err := roster.Certificates(s.Current().Amendments()); len(got) != 2 || err == nil || damage != 1 {
		t.Errorf("with the third file gone it read %d, and reported damage %d times: %v", len(got), damage, err)
	}
}

// The first amendment has left memory before the call, and the second comes after it.
func TestHeldAmendmentsOutliveTheirFiles(t *testing.T) {
	g, commits, disk := fixture.NewChain(1, 1, time.Second).Genesis, chaintest.Commits{}, vfs.NewMem()
	h := chaintest.NewHistory(g, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return commits.Sign(b) })
	s := fixture.Must(store.OpenRoster(disk, "/roster", roster.New(g), commits, func(error) {}))
	amend := func() error {
		h.Add(roster.Change{Node: 0, Member: fixture.Key(0).Relay(fmt.Sprint("moved:", h.Height))})
		s.Finalized(h.Notices[h.Height])
		return s.Sync()
	}
	if err := errors.Join(amend(), s.Hold(2), amend(), amend(), disk.RemoveAll("/roster")); err != nil {
		t.Fatal(err)
	}
	if got, err := roster.Certificates(s.Current().Amendments()); len(got) != 2 || err == nil {
		t.Errorf("it read %d of 3: %v", len(got), err)
	}
}

func TestADamagedAmendmentIsMendedFromItsOwnChainAlone(t *testing.T) {
	g, commits := fixture.NewChain(1, 1, time.Second).Genesis, chaintest.Commits{}
	history := func(host string) (*roster.Roster, chain.Source) {
		h := chaintest.NewHistory(g, fixture.Now, func(_ *roster.Roster, b *chain.Block) *chain.Notice { return commits.Sign(b) })
		for port := range 3 {
			h.Add(roster.Change{Node: 0, Member: fixture.Key(0).Relay(fmt.Sprint(host, ":", port))})
		}
		certificates := fixture.Must(roster.Certificates(h.Roster.Amendments()))
		return h.Roster, func(after uint32) ([][]byte, error) { return certificates[after:], nil }
	}
	own, honest := history("moved")
	_, other := history("elsewhere")
	disk := vfs.NewMem()
	s := fixture.Must(store.OpenRoster(disk, "/roster", roster.New(g), commits, func(error) {}))
	s.Raise(own)
	if err := s.Sync(); err != nil {
		t.Fatal(err)
	}
	files := fixture.Must(disk.List("/roster"))
	if err := disk.Remove("/roster/" + slices.Min(files)); err != nil {
		t.Fatal(err)
	}
	if _, err := roster.Certificates(s.Current().Amendments()); err == nil || !s.Spoilt() {
		t.Fatalf("the loss of one of %v went unnoticed", files)
	}
	if err := s.Mend(commits, other); !errors.Is(err, chain.ErrOtherChain) || !s.Spoilt() {
		t.Errorf("from another chain: %v", err)
	}
	if err := s.Mend(commits, honest); err != nil || s.Spoilt() {
		t.Errorf("from its own: %v", err)
	}
	if got, err := roster.Certificates(s.Current().Amendments()); !slices.EqualFunc(got, fixture.Must(honest(0)), bytes.Equal) {
		t.Errorf("it reads other certificates: %v", err)
	}
}
