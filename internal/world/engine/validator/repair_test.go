package validator

import (
	"encoding/binary"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// The builder's loop asks for the history, and must never wait for a disk.
func TestADiskThatHangsOverADamagedFileHoldsUpNoQuestion(t *testing.T) {
	hung, resume := make(chan struct{}), make(chan struct{})
	var stored atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && stored.Load() {
			close(hung)
			<-resume
		}
		return nil
	}))
	v := &Validator{applied: 1, Config: Config{Batches: fixture.Must(store.OpenBatches(disk, "batches")), Damaged: func(string, error) {}}}
	if err := v.Batches.Put(1, []byte("batch")); err != nil {
		t.Fatal(err)
	}
	stored.Store(true)
	var running sync.WaitGroup
	defer running.Wait()
	defer close(resume)
	running.Go(func() { v.discard(v.Batches, 1, errors.New("damaged")) })
	<-hung
	answer := make(chan History, 1)
	running.Go(func() { answer <- v.History() })
	select {
	case h := <-answer:
		if !h.Awaits(1) {
			t.Errorf("the batch is about to go, and the history does not await it: %+v", h)
		}
	case <-time.After(20 * time.Second):
		t.Error("the question waits for the disk")
	}
}

func TestABatchWithNoNoticeIsNotServedUntilTheChainsComes(t *testing.T) {
	for name, ofTheChain := range map[string]bool{"it is the chain's": true, "it was replaced": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				r.v.Relays = nil
				own := map[bool]*chain.Draft{true: r.chain[forkHeight], false: r.rival}[ofTheChain]
				r.store(t, r.chain[forkHeight+1:]...)
				r.restart()
				if err := r.v.put(own.Batch); err != nil || r.v.fetchHeads(t.Context(), 1) == nil || r.v.Linked(forkHeight) {
					t.Errorf("nothing says whose batch it has, and it serves that: %v", err)
				}
				if err := r.v.putNotice(r.notice(r.chain[forkHeight])); err != nil {
					t.Fatal(err)
				}
				if r.fillBelow(t, forkHeight+1); r.v.Batches.Has(forkHeight) != ofTheChain || !r.v.Linked(forkHeight) {
					t.Errorf("the notice has come, and it serves %v", r.v.Batches.Heights())
				}
			})
		})
	}
}

// As after a kill while it went over to the chain's branch.
func TestABatchThatWasReplacedIsNoDamage(t *testing.T) {
	for name, find := range map[string]func(*testing.T, *ruin){
		"as it takes up the chain": func(t *testing.T, r *ruin) {
			r.hasHeads(1, r.chain[1:]...)
			_ = r.v.fetchHeads(t.Context(), forkHeight)
		},
		"as it checks a notice": func(t *testing.T, r *ruin) {
			_ = r.v.confirm(t.Context(), r.notice(r.rival))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				r.store(t, r.chain[forkHeight+1:]...)
				r.restart()
				r.store(t, r.rival)
				r.v.Damaged = func(what string, err error) { t.Errorf("it reports damage to %s: %v", what, err) }
				if find(t, r); r.v.Batches.Has(forkHeight) {
					t.Error("it keeps the batch that was replaced")
				}
			})
		})
	}
}

// Its operator goes by that before the builder that has the older ones leaves.
func TestANewBuilderCountsTheBatchesThatItHasYetToFetch(t *testing.T) {
	v := &Validator{applied: 5, holes: holes{filling: 3}, Config: Config{Batches: fixture.Must(store.OpenBatches(vfs.NewMem(), "batches"))}}
	v.Notices = v.Batches
	for _, height := range []uint64{4, 5} {
		if err := v.Batches.Put(height, []byte("batch")); err != nil {
			t.Fatal(err)
		}
	}
	if got := v.Missing(0); got != 3 {
		t.Errorf("it lacks 3, and says %d", got)
	}
}

func TestABuilderThatHasYetToCatchUpCountsEveryBatchThatItHasHeardOf(t *testing.T) {
	v := &Validator{Config: Config{Batches: fixture.Must(store.OpenBatches(vfs.NewMem(), "batches"))}}
	v.Notices = v.Batches
	if got := v.Missing(234); got != 234 {
		t.Errorf("it lacks 234, and says %d", got)
	}
}

// No block comes meanwhile, as when the disks are full.
func TestBatchesThatAreWitnessedLateAreKeptFromThen(t *testing.T) {
	for name, lives := range map[string][]int{"in one life": {10, 2}, "across restarts": {0, 5, 5, 2}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				r.store(t, r.chain[1:]...)
				var witnessed atomic.Uint64
				r.v.Keep, r.v.Witnessed = 1, witnessed.Load
				start := func() (stop func()) {
					r.restart()
					r.v.retention.storied = tipHeight // as if they were old
					return r.run(t)
				}
				stop := start()
				time.Sleep(15*time.Minute + time.Second)
				witnessed.Store(tipHeight)
				for _, minutes := range lives {
					if !r.v.Batches.Has(1) {
						t.Error("batch 1 is gone, and has not been served for 11 minutes")
					}
					if height := r.v.Served(); height != 0 {
						t.Errorf("searches may leave out the batches up to %d", height)
					}
					if len(lives) > 2 {
						stop()
						stop = start()
					}
					time.Sleep(time.Duration(minutes)*time.Minute + time.Second)
				}
				if stop(); r.v.Batches.Has(1) {
					t.Error("batch 1 has been served for 12 minutes, and is still kept")
				}
				if height := r.v.Served(); height != tipHeight {
					t.Errorf("searches still go down to batch %d", height)
				}
			})
		})
	}
}

func TestEachBatchIsKeptFromWhenItselfWasWitnessed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.store(t, r.chain[1:]...)
		var witnessed atomic.Uint64
		r.v.Keep, r.v.Witnessed = 1, witnessed.Load
		r.restart()
		r.v.retention.storied = tipHeight // as if they were old
		defer r.run(t)()
		for _, height := range []uint64{2, 5, tipHeight} { // five minutes apart
			witnessed.Store(height)
			time.Sleep(5 * time.Minute)
		}
		if heights := r.v.Batches.Heights(); heights[0] != 3 {
			t.Errorf("only batches 1 and 2 have been served for 11 minutes, and it keeps %v", heights)
		}
	})
}

func TestANewBuilderFetchesWhatTheOthersHaveOnlyLatelyServed(t *testing.T) {
	for name, c := range map[string]struct {
		claims []uint64
		oldest uint64
	}{"two say so": {[]uint64{5, 5, tipHeight}, 5}, "one lies": {[]uint64{1, 5, 5}, 5}, "only the liar says so": {[]uint64{1, tipHeight, tipHeight}, tipHeight}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				for i, claim := range c.claims {
					r.has(i+1, r.chain[1:]...)
					r.other(i+1).Handle(owedService, func(int, []byte) ([]byte, error) { return binary.BigEndian.AppendUint64(nil, claim), nil })
				}
				r.store(t, r.chain[tipHeight])
				r.v.Keep = 1
				r.restart()
				r.v.applied, r.v.keeper.base, r.v.retention.storied = tipHeight, tipHeight-1, tipHeight // as if the rest were old
				r.v.holes.fillFrom(tipHeight - 1)
				defer r.run(t)()
				time.Sleep(time.Minute)
				if h := r.v.History(); h.Heights[0] != c.oldest || h.Wanted != c.oldest || r.v.Missing(0) != 0 {
					t.Errorf("it has %+v, and lacks %d; want all from %d", h, r.v.Missing(0), c.oldest)
				}
			})
		})
	}
}

func TestBatchesCountAsMissingUntilEveryBuilderHasSaidThatItLacksThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.v.Relays = nil
		present := maps.Clone(r.services[5])
		r.silence(5)
		r.store(t, r.chain[tipHeight])
		r.restart()
		r.v.applied, r.v.keeper.base = tipHeight, tipHeight-1
		r.v.retention.pruned = tipHeight // or else they would count whatever the others say
		r.v.saveServings()
		r.v.holes.fillFrom(tipHeight - 1)
		stop := r.run(t)
		time.Sleep(5 * time.Minute)
		if stop(); r.v.Missing(0) != tipHeight-1 {
			t.Errorf("a builder that is down may have %d batches, and it says that it lacks %d", tipHeight-1, r.v.Missing(0))
		}
		maps.Copy(r.services[5], present)
		r.v.holes.fillFrom(tipHeight - 1)
		stop = r.run(t)
		time.Sleep(5 * time.Minute)
		if stop(); r.v.Missing(0) != 0 {
			t.Errorf("all have pruned them, and it says that it lacks %d", r.v.Missing(0))
		}
	})
}

// The rest are older than the relays' pieces, and every builder has lost them.
func TestBatchesThatABuilderIsSetToKeepCountAsMissingThoughNobodyHasThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.v.Relays, r.v.Keep = nil, 1000
		r.store(t, r.chain[tipHeight])
		r.restart()
		r.v.applied, r.v.keeper.base = tipHeight, tipHeight-1
		r.v.holes.fillFrom(tipHeight - 1)
		defer r.run(t)()
		if time.Sleep(5 * time.Minute); r.v.Missing(0) != tipHeight-1 {
			t.Errorf("it lacks %d batches, and says %d", tipHeight-1, r.v.Missing(0))
		}
	})
}

func TestAWipedArchiveCountsTheBatchesThatOnlyItHad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.v.Relays = nil
		r.store(t, r.chain[tipHeight])
		r.restart()
		r.v.applied, r.v.keeper.base = tipHeight, tipHeight-1
		r.v.holes.fillFrom(tipHeight - 1)
		defer r.run(t)()
		if time.Sleep(5 * time.Minute); r.v.Missing(0) != tipHeight-1 {
			t.Errorf("it is set to keep all, has only %v, and misses %d", r.v.Batches.Heights(), r.v.Missing(0))
		}
	})
}

func TestAVacantSeatIsNotWaitedForToSayWhatItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.v.Relays = nil
		r.Genesis.Builders[3] = genesis.Member{}
		r.v.Roster = fixture.Must(store.OpenRoster(vfs.NewMem(), "/", roster.New(r.Genesis), r.commits, nil))
		r.silence(5)
		r.store(t, r.chain[tipHeight])
		r.restart()
		r.v.applied, r.v.keeper.base = tipHeight, tipHeight-1
		r.v.retention.pruned = tipHeight // or else they would count whatever the others say
		r.v.saveServings()
		r.v.holes.fillFrom(tipHeight - 1)
		defer r.run(t)()
		if time.Sleep(5 * time.Minute); r.v.Missing(0) != 0 {
			t.Errorf("all have pruned them, and it says that it lacks %d", r.v.Missing(0))
		}
	})
}

// The disk is too full for the witnessed height to be saved.
func TestBatchesAreKeptFromWhenTheyWereServedThoughThatIsNotOnTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.store(t, r.chain[1:]...)
		r.v.Keep, r.v.Shown = 1, func() uint64 { return tipHeight }
		r.restart()
		r.v.retention.storied = tipHeight // as if they were old
		defer r.run(t)()
		if time.Sleep(13 * time.Minute); r.v.Batches.Has(1) {
			t.Error("batch 1 has been served for 13 minutes, and is still kept")
		}
	})
}

func TestAnArchiveThatHasFetchedWhatItOncePrunedWouldMissThatAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		for height := 1; height <= tipHeight; height++ {
			r.store(t, r.chain[height])
		}
		r.restart()
		r.v.applied, r.v.keeper.base = tipHeight, tipHeight-1
		r.v.retention.pruned = tipHeight
		r.v.saveServings()
		r.v.retention.pruned = 0
		stop := r.run(t)
		time.Sleep(5 * time.Minute)
		stop()
		if r.v.loadServings(); r.v.unmissed() > 1 {
			t.Errorf("it has %v, and its next life would take a loss below %d for pruning", r.v.Batches.Heights(), r.v.unmissed())
		}
	})
}
