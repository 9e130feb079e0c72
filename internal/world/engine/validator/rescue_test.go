package validator

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// The line carries several batches a second, and the others prune one, from 5 s on.
func TestAnArchiveFetchesFirstWhatTheOthersAreAboutToPrune(t *testing.T) {
	const heights, batchesPerS = 200, 7
	synctest.Test(t, func(t *testing.T) {
		r, full, ledger := newRuin(), newRuin(), new(chain.Ledger)
		var last *chain.Draft
		for range heights {
			last = r.draft(ledger)
			ledger.Apply(last.Head, last.Batch)
			full.store(t, last)
		}
		full.v.Keep = heights
		full.restart()
		full.v.applied = heights
		full.v.walkTo(1)
		line := make(chan struct{}, 1)
		for service, serve := range full.services[2] {
			for n := 3; n <= 5; n++ {
				r.services[n][service] = func(_ genesis.Node, conn net.Conn) {
					serve(n, lineConn{conn, line, batchesPerS * (full.v.Batches.Size(heights) + full.v.Notices.Size(heights))})
				}
			}
		}
		r.store(t, last)
		r.v.Relays = nil
		r.restart()
		r.v.ledger, r.v.applied, r.v.Now = ledger, heights, func() item.Time { return last.Head.Time }
		r.v.holes.fillFrom(1)
		defer r.run(t)()
		time.Sleep(5 * time.Second)
		for oldest := uint64(2); oldest <= heights; oldest++ {
			time.Sleep(time.Second)
			full.v.Batches.Prune(oldest)
		}
		if stored := r.v.Batches.Heights(); len(stored) != heights {
			t.Errorf("it has only %d batches, from %d", len(stored), stored[0])
		}
	})
}

// Their dates are old, as if most relays had been away for long. Nobody is left who knows when they became final.
func TestWipedBuildersRebuildWhateverRelaysStillHavePiecesOf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.group(r.chain[5:]...)
		r.join(t, 1)
		defer r.run(t)()
		time.Sleep(time.Minute)
		if h := r.v.History(); h.Heights[0] != 5 || h.Wanted != 5 || r.v.Missing(0) != 0 {
			t.Errorf("it has %+v, and lacks %d; want all from 5", h, r.v.Missing(0))
		}
	})
}

// The second of two outages has ended a far run, and closed all its expiries.
func TestAYoungBatchIsWantedThoughItsExpiriesWereClosedAtOnce(t *testing.T) {
	const now, away = fixture.Now, 20 * time.Minute
	young := chain.Head{Height: 50, Previous: now.Add(-3 * time.Minute), Time: now.Add(-3*time.Minute + time.Second), LastExpiry: now.Add(-2 * time.Minute)}
	young.Leap = chain.Leap{Date: young.Time, Before: now.Add(-away), Cleared: now.Add(-away + time.Second)}
	tip := chain.Head{Height: 100, Time: now, Leap: chain.Leap{Date: now, Cleared: now, Ended: chain.Loss{Height: 60, Until: now.Add(-away)}}}
	v := &Validator{tip: &chain.Notice{Head: tip}, Config: Config{Keep: 5}}
	if !tip.BygoneBelow(young, 11*time.Minute) || !v.wantsUnder(&young, young.Height-1) {
		t.Error("it takes a batch of three minutes ago for pruned")
	}
}

func TestADamagedFileThatNobodyElseHasIsKeptAndMissed(t *testing.T) {
	for _, folder := range []string{"batches", "notices"} {
		t.Run(folder, func(t *testing.T) {
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				open := func(name string) *store.Batches {
					return fixture.Must(store.OpenBatches(vfs.Default, filepath.Join(dir, name)))
				}
				r := newRuin()
				r.v.Batches, r.v.Notices = open("batches"), open("notices")
				r.store(t, r.chain[1:]...)
				r.join(t, 0)
				r.v.walkTo(1)
				stop := r.run(t)
				third := filepath.Join(dir, folder, "00000000000000000003")
				fixture.Must(0, os.Truncate(third+".batch", 100))
				time.Sleep(time.Minute)
				if kept := fixture.Must(filepath.Glob(third + "*")); len(kept) != 1 || r.v.Missing(0) != 1 {
					t.Errorf("it keeps %v, and says that it lacks %d", kept, r.v.Missing(0))
				}
				stop()
				r.has(1, r.chain[3])
				r.v.refill(3)
				defer r.run(t)()
				time.Sleep(3 * maxRepairPause)
				if kept := fixture.Must(filepath.Glob(third + "*")); !slices.Equal(kept, []string{third + ".batch"}) || r.v.Missing(0) != 0 {
					t.Errorf("a sound copy is to be had, and it keeps %v, and lacks %d", kept, r.v.Missing(0))
				}
			})
		})
	}
}

func TestABuilderKnowsWhoKeepsMoreThanItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		for i, keep := range []int{0, 5, 6} {
			other := newRuin()
			other.v.Keep = keep
			r.other(i+1).Handle(keptService, other.v.answerKept)
		}
		r.join(t, 5)
		defer r.run(t)()
		if time.Sleep(time.Second); !slices.Equal(r.v.OutkeptBy(), []int{1, 3}) {
			t.Errorf("it names %v", r.v.OutkeptBy())
		}
	})
}

func TestABuilderMendsItsNewestNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.store(t, r.chain[1:]...)
		r.join(t, 0)
		r.v.walkTo(1)
		var witnessed atomic.Uint64
		r.v.Witnessed = witnessed.Load
		defer r.run(t)()
		time.Sleep(time.Minute)
		r.v.discard(r.v.Notices, tipHeight, os.ErrNotExist)
		time.Sleep(time.Second)
		witnessed.Store(tipHeight)
		time.Sleep(maxRepairPause)
		if !r.v.Notices.Has(tipHeight) || r.v.Missing(0) != 0 {
			t.Errorf("it has the notices %v, and lacks %d batches", r.v.Notices.Heights(), r.v.Missing(0))
		}
	})
}
