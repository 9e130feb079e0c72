package validator

import (
	"encoding/binary"
	"errors"
	"maps"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// join has builder 0 take up the chain at its tip, below which all is too old for its setting.
func (r *ruin) join(t *testing.T, keep int) {
	r.store(t, r.chain[tipHeight])
	r.v.Keep, r.v.Relays = keep, nil
	r.restart()
	r.v.applied, r.v.keeper.base, r.v.retention.storied = tipHeight, tipHeight-1, tipHeight
	r.v.holes.fillFrom(tipHeight - 1)
}

// owes has another builder hold every batch, and keep them for clients from a height.
func (r *ruin) owes(builder int, from uint64) {
	r.has(builder, r.chain[1:]...)
	r.other(builder).Handle(owedService, func(int, []byte) ([]byte, error) { return binary.BigEndian.AppendUint64(nil, from), nil })
}

func TestThreeBuildersThatJoinOneFetchWhatItHasOnlyLatelyServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		for builder := 2; builder <= 3; builder++ {
			newcomer := newRuin()
			newcomer.join(t, 1)
			r.other(builder).Handle(owedService, newcomer.v.answerOwed)
		}
		r.silence(3)
		r.join(t, 1)
		stop := r.run(t)
		time.Sleep(time.Minute)
		if stop(); r.v.Missing(0) == 0 {
			t.Error("the only builder that can tell what clients are owed is down, and it says that it lacks nothing")
		}
		r.owes(1, 5)
		r.other(1).Handle(belowService, func(int, []byte) ([]byte, error) { return nil, nil })
		r.v.holes.fillFrom(tipHeight - 1)
		defer r.run(t)()
		time.Sleep(time.Minute)
		if h := r.v.History(); h.Heights[0] != 5 || r.v.Missing(0) != 0 {
			t.Errorf("it has %v, and lacks %d; want all from 5", h.Heights, r.v.Missing(0))
		}
	})
}

func TestALiarThatNamesNoHeightHidesNothingThatIsOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.owes(1, 5)
		r.owes(2, 0)
		r.join(t, 1)
		defer r.run(t)()
		if time.Sleep(time.Minute); !r.v.Batches.Has(5) {
			t.Errorf("it has %v; want all from 5", r.v.Batches.Heights())
		}
	})
}

func TestAWipedBuilderLacksSomethingUntilItHasHeardWhatIsOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.owes(1, 5)
		r.owes(2, 5)
		r.services[5][owedService] = func(genesis.Node, net.Conn) {} // it hangs
		r.join(t, 1)
		defer r.run(t)()
		for range 100 {
			if r.v.Missing(0) == 0 && !r.v.Batches.Has(5) {
				t.Fatalf("it has only %v, and says that it lacks nothing", r.v.Batches.Heights())
			}
			time.Sleep(100 * time.Millisecond)
		}
		if r.v.Missing(0) != 0 {
			t.Errorf("it has %v, and says that it lacks %d", r.v.Batches.Heights(), r.v.Missing(0))
		}
	})
}

func TestBatchesCountAsMissingWhileTheirOnlyHolderIsSlowToSendThem(t *testing.T) {
	for name, lowest := range map[string]uint64{"it has many": 1, "it has one": tipHeight - 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				r.has(1, r.chain[lowest:]...)
				r.other(1).Handle(belowService, func(_ int, request []byte) ([]byte, error) {
					if below := binary.BigEndian.Uint64(request) - 1; below >= lowest {
						return binary.BigEndian.AppendUint64(nil, below), nil
					}
					return nil, nil
				})
				r.other(1).HandleFiles(batchService, func(int, []byte) (backbone.File, error) {
					return slowFile{backbone.InMemory(make([]byte, 1<<10)), 1 << 10}, nil
				})
				r.join(t, 0)
				defer r.run(t)()
				for second := range 300 {
					if time.Sleep(time.Second); r.v.Missing(0) == 0 {
						t.Fatalf("after %d s it has only %v, and says that it lacks nothing", second, r.v.Batches.Heights())
					}
				}
			})
		})
	}
}

func TestABuilderPrunesThoughItRestartsMoreOftenThanOnceAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.store(t, r.chain[1:]...)
		r.v.Keep, r.v.Witnessed = 1, func() uint64 { return tipHeight }
		const life = 50 * time.Second
		for ran := life; ran < 25*time.Minute; ran += life {
			r.restart()
			r.v.retention.storied = tipHeight // as if they were old
			stop := r.run(t)
			time.Sleep(life)
			if stop(); ran < 11*time.Minute && !r.v.Batches.Has(1) {
				t.Fatalf("batch 1 is gone, and was served for %v", ran)
			}
		}
		if r.v.Batches.Has(1) {
			t.Error("batch 1 has been served for 24 minutes, and is still kept")
		}
	})
}

func TestNoFailedReadLeavesAReplacedBatchToBeServed(t *testing.T) {
	for name, c := range map[string]struct{ noticeFailures, batchFailures int32 }{
		"its notice, once": {1, 0}, "its notice, twice": {2, 0}, "its notice, always": {1000, 0}, "its notice and itself": {1000, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				var noticeFailures, batchFailures atomic.Int32
				r.v.Notices, r.v.Batches, r.v.Relays = failingAtFork(&noticeFailures), failingAtFork(&batchFailures), nil
				r.has(1, r.chain[1:]...)
				r.store(t, r.rival)
				r.store(t, r.chain[forkHeight+1:]...)
				r.restart()
				noticeFailures.Store(c.noticeFailures)
				batchFailures.Store(c.batchFailures)
				if err := r.v.fetchHeads(t.Context(), forkHeight); err != nil || r.v.Batches.Has(forkHeight) {
					t.Errorf("it serves %v: %v", r.v.Batches.Heights(), err)
				}
				time.Sleep(2 * holdOut) // for the others to notice
			})
		})
	}
}

// failingAtFork is a folder in which so many reads at forkHeight fail.
func failingAtFork(failures *atomic.Int32) *store.Batches {
	return fixture.Must(store.OpenBatches(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, "03.batch") && failures.Add(-1) >= 0 {
			return errors.New("input/output error")
		}
		return nil
	})), "/"))
}

// joinWithNewcomers has builders 2 and 3 join as builder 0 does.
func (r *ruin) joinWithNewcomers(t *testing.T) {
	for builder := 2; builder <= 3; builder++ {
		newcomer := newRuin()
		newcomer.join(t, 1)
		r.other(builder).Handle(owedService, newcomer.v.answerOwed)
	}
	r.join(t, 1)
}

func TestABuilderDeniesNoOlderBatchUntilItHasHeardWhatIsOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.joinWithNewcomers(t)
		present := maps.Clone(r.services[3])
		r.silence(3)
		stop := r.run(t)
		for second := range 120 {
			if h := r.v.History(); !h.Awaits(5) {
				t.Errorf("the only builder that can tell is down, and after %d s it would deny batch 5: %+v", second, h)
				break
			}
			time.Sleep(time.Second)
		}
		stop()
		maps.Copy(r.services[3], present)
		r.owes(1, tipHeight)
		r.v.holes.fillFrom(tipHeight - 1)
		defer r.run(t)()
		if time.Sleep(time.Second); r.v.History().Awaits(5) {
			t.Errorf("no older batch is owed, and it has %+v", r.v.History())
		}
	})
}

func TestBuildersThatHaveLostOldBatchesDoNotOutvoteTheOneThatOwesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		for builder := 2; builder <= 3; builder++ {
			damaged := newRuin()
			damaged.join(t, 1)
			damaged.v.retention.servedLong = 4 // by its note, which it has kept
			r.other(builder).Handle(owedService, damaged.v.answerOwed)
		}
		r.join(t, 1)
		r.owes(1, 5)
		if err := r.v.learnOwed(t.Context()); err != nil || r.v.retention.owed != 5 {
			t.Errorf("batches from 5 are owed, and it has heard of those from %d: %v", r.v.retention.owed, err)
		}
	})
}

func TestWhatIsOwedStaysSoWhenItsOnlyHolderGoesDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.joinWithNewcomers(t)
		r.owes(1, 5)
		if err := r.v.learnOwed(t.Context()); err != nil {
			t.Fatal(err)
		}
		if r.silence(3); r.v.learnOwed(t.Context()) == nil {
			t.Error("it is content with the newcomers' word")
		}
		defer r.run(t)()
		time.Sleep(2 * time.Minute)
		h := r.v.History()
		if h.Hole() != tipHeight-1 {
			t.Errorf("batches from 5 are owed, and it has %+v", h)
		}
		if h.Filling == 0 && !h.Unanswered {
			t.Errorf("it would tell a relay that no older batch has an item: %+v", h)
		}
	})
}
