package validator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// A group is builder 0's relays, with the blocks whose pieces they had before it started.
type group struct {
	*ruin
	had map[uint64]*chain.Draft

	mu        sync.Mutex
	dealt     []uint64
	fullAt    uint64 // they have no room for this height or any below
	dealing   func(height uint64)
	refused   uint64
	refusal   error
	awayUntil time.Time
	heads     []*chain.Draft // that some relay has
}

func (r *ruin) group(had ...*chain.Draft) *group {
	g := &group{ruin: r, had: make(map[uint64]*chain.Draft)}
	for _, d := range had {
		g.had[d.Head.Height] = d
	}
	r.v.Deposits = g
	return g
}

func (g *group) Deal(_ context.Context, height uint64, _, _ []byte) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Now().Before(g.awayUntil) {
		return errors.New("they are away")
	}
	if height == g.refused {
		return g.refusal
	}
	if g.dealt = append(g.dealt, height); g.dealing != nil {
		g.dealing(height)
	}
	return nil
}

func (g *group) Restore(ctx context.Context, height uint64, notice, file []byte) (full bool, _ error) {
	if height <= g.fullAt {
		return true, nil
	}
	return false, g.Deal(ctx, height, notice, file)
}

func (g *group) Withdraw(_ context.Context, height uint64, fits func(notice, file []byte) bool) (notice, file []byte) {
	time.Sleep(100 * time.Millisecond)
	if d := g.had[height]; d != nil && !time.Now().Before(g.awayUntil) {
		if notice, file = g.notice(d).Bytes(), fixture.Must(d.Batch.MarshalBinary()); !fits([]byte("made up"), []byte("made up")) && fits(notice, file) {
			return notice, file
		}
	}
	return nil, nil
}

func (g *group) Below(_ context.Context, height uint64) (below uint64) {
	for h := range g.had {
		if h < height && !time.Now().Before(g.awayUntil) {
			below = max(below, h)
		}
	}
	return below
}

func (g *group) Survey(ctx context.Context, height uint64) (uint64, error) {
	if time.Now().Before(g.awayUntil) {
		return 0, errors.New("they are away")
	}
	return g.Below(ctx, height), nil
}

func (g *group) Heads(_ context.Context, top uint64, helps func([]byte) bool) bool {
	return !time.Now().Before(g.awayUntil) && helps(headsOf(g.heads).Down(top, 3, headsBytes))
}

func headsOf(drafts []*chain.Draft) chain.Heads {
	return func(height uint64) (chain.Head, bool) {
		if i := slices.IndexFunc(drafts, func(d *chain.Draft) bool { return d.Head.Height == height }); i >= 0 {
			return drafts[i].Head, true
		}
		return chain.Head{}, false
	}
}

func (g *group) InReach(context.Context, uint64) bool { return !time.Now().Before(g.awayUntil) }

func (g *group) Mending() func(context.Context, uint64, []byte, []byte) bool { return nil }

// store puts blocks on builder 0's disk.
func (r *ruin) store(t *testing.T, drafts ...*chain.Draft) {
	for _, d := range drafts {
		if r.v.put(d.Batch) != nil || r.v.putNotice(r.notice(d)) != nil {
			t.Fatal("the disk fails")
		}
	}
}

// restart has builder 0 take up what is on its disk.
func (r *ruin) restart() { r.v = New(r.v.Config) }

func (r *ruin) run(t *testing.T) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { r.v.Run(ctx) })
	return func() {
		cancel()
		running.Wait()
		time.Sleep(2 * holdOut) // for the others to notice
		synctest.Wait()         // for calls that it has abandoned, which read r.services
	}
}

// Pieces at a height that is not witnessed may be those of a batch that was replaced.
func TestABuilderDealsWhatItStoppedTooSoonToDeal(t *testing.T) {
	for witnessed, want := range map[uint64][]uint64{tipHeight: {tipHeight}, tipHeight - 2: {tipHeight - 1, tipHeight}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			g := r.group(r.chain[1:tipHeight]...)
			r.store(t, r.chain[1:]...)
			r.v.Witnessed = func() uint64 { return witnessed }
			r.restart()
			stop := r.run(t)
			time.Sleep(time.Minute)
			if stop(); !slices.Equal(slices.Sorted(slices.Values(g.dealt)), want) || r.v.Dealt() != tipHeight {
				t.Errorf("its relays lack only batch %d, %d is witnessed, and it deals %v", tipHeight, witnessed, g.dealt)
			}
		})
	}
}

func TestNoBatchCountsAsDealtWhileAnEarlierOneWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		g := r.group()
		g.refused, g.refusal = 3, errors.New("too few relays have it")
		r.store(t, r.chain[1:]...)
		r.restart()
		stop := r.run(t)
		defer stop()
		if time.Sleep(time.Minute); r.v.Dealt() != 2 {
			t.Errorf("its relays refuse batch 3, and it has dealt up to %d", r.v.Dealt())
		}
		g.mu.Lock()
		g.refused = 0
		g.mu.Unlock()
		if time.Sleep(2 * time.Second); r.v.Dealt() != tipHeight {
			t.Errorf("they have been back for 2 s, and it has dealt up to %d", r.v.Dealt())
		}
	})
}

// Its relays have been away for longer than a horizon.
func TestNoBatchThatAwaitsItsWitnessesIsPassedOverForItsAge(t *testing.T) {
	for name, c := range map[string]struct {
		onDisk                  bool
		witnessed, fullAt, from uint64
	}{"it has them": {true, 2, 0, 3}, "it must fetch them": {false, 0, 0, 1}, "relays have no room for all": {true, 0, 5, 6}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			r.longAfter()
			tip, g := uint64(len(r.chain)-1), r.group()
			r.has(1, r.chain[1:]...)
			r.store(t, r.chain[map[bool]uint64{true: 1, false: tip}[c.onDisk]:]...)
			g.fullAt, r.v.Witnessed = c.fullAt, func() uint64 { return c.witnessed }
			r.restart()
			g.dealing = func(height uint64) {
				if r.v.Dealt() >= height {
					t.Errorf("%s: batch %d counted as dealt before it was", name, height)
				}
			}
			stop := r.run(t)
			time.Sleep(time.Minute)
			if stop(); r.v.Dealt() != tip || len(g.dealt) != int(tip-c.from+1) || slices.Min(g.dealt) != c.from {
				t.Errorf("%s: it has dealt %v, and counts up to %d", name, g.dealt, r.v.Dealt())
			}
		})
	}
}

func TestNothingNewIsDealtWhileRelaysHaveABatchThatTheBuilderLacks(t *testing.T) {
	for name, c := range map[string]struct {
		replaced bool
		away     time.Duration
	}{"all come back": {}, "the pieces of one are of no use": {replaced: true}, "the relays come late": {away: 20 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			r.longAfter()
			tip, g := uint64(len(r.chain)-1), r.group(r.chain[1:tipHeight+1]...)
			if g.awayUntil = time.Now().Add(c.away); c.replaced {
				g.had[forkHeight] = r.rival
			}
			r.store(t, r.chain[tipHeight+1:]...)
			r.v.Relays = nil
			r.hasHeads(1, r.chain[1:]...)
			r.restart()
			g.dealing = func(height uint64) {
				if !r.v.Batches.Has(1) {
					t.Errorf("%s: it deals batch %d, which may push out the only pieces of batch 1", name, height)
				}
			}
			stop := r.run(t)
			time.Sleep(time.Minute)
			if stop(); r.v.Dealt() != tip {
				t.Errorf("%s: it has dealt up to %d, and has %v", name, r.v.Dealt(), r.v.Batches.Heights())
			}
		})
	}
}

// fillBelow has builder 0, with the chain from a height up, fill in what it can.
func (r *ruin) fillBelow(t *testing.T, height int) {
	r.store(t, r.chain[height:]...)
	r.restart()
	r.v.applied = tipHeight
	_ = r.v.backfill(t.Context()) // some are lost
	time.Sleep(2 * holdOut)
}

func TestThePiecesOfAReplacedBatchAreNotTakenForTheChains(t *testing.T) {
	for name, from := range map[string]int{"the next notice is here": forkHeight + 1, "it is gone": forkHeight + 2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				r.group(r.rival)
				r.v.Relays, r.v.Damaged = nil, func(what string, err error) { t.Errorf("it reports damage to %s: %v", what, err) }
				if r.fillBelow(t, from); r.v.Batches.Has(forkHeight) {
					t.Error("it serves the batch that was replaced")
				}
			})
		})
	}
}

func TestBatchesComeBackFromBelowSomeThatWereNeverDealt(t *testing.T) {
	const dealt = tipHeight - 3
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.group(r.chain[1 : dealt+1]...)
		if r.fillBelow(t, tipHeight); !r.v.Batches.Has(dealt) || !r.v.Batches.Has(1) {
			t.Errorf("relays have every notice, and the pieces up to %d, and it has %v", dealt, r.v.Batches.Heights())
		}
	})
	for name, c := range map[string]struct{ lowestHead, want int }{"relays have the heads": {dealt + 1, dealt + 1}, "one is lost": {dealt + 2, 1}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			r.group(r.chain[1:dealt+1]...).heads, r.v.Relays = r.chain[c.lowestHead:], nil
			if r.fillBelow(t, tipHeight); len(r.v.Batches.Heights()) != c.want {
				t.Errorf("the notices above its pieces are gone, %s, and it has %v", name, r.v.Batches.Heights())
			}
		})
	}
}

func TestAHoleIsAwaitedWhileTheRelaysThatCouldFillItAreAway(t *testing.T) {
	for name, dealt := range map[string]bool{"they have it": true, "they lack it": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				g := r.group(r.chain[1])
				if g.awayUntil = time.Now().Add(2 * time.Minute); !dealt {
					clear(g.had)
				}
				r.has(1, r.chain[2:]...)
				defer r.run(t)()
				for _, tip := range []int{1, tipHeight} { // it hears first from a relay that is behind
					if err := r.v.Finalize(r.notice(r.chain[tip])); err != nil {
						t.Fatal(err)
					}
					time.Sleep(25 * time.Second)
				}
				for ; time.Now().Before(g.awayUntil); time.Sleep(time.Second) {
					if h := r.v.History(); h.Applied != tipHeight || h.Filling != 1 {
						t.Fatalf("it has not heard from its relays, and would list %+v", h)
					}
				}
				time.Sleep(linkTime)
				if h := r.v.History(); h.Filling != 0 || (h.Hole() == 0) != dealt {
					t.Errorf("they have been back for %v, and its history is %+v", linkTime, h)
				}
			})
		})
	}
}

// The keeper may take a while over the batches above, and a pass that finds nothing to do is the last.
func TestTheBackfillKeepsTryingForWhatTheKeeperHasSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.store(t, r.chain[2:]...)
		r.restart()
		if r.v.keeper.base = 1; r.v.backfill(t.Context()) == nil {
			t.Error("it lacks batch 1, and is content")
		}
		time.Sleep(2 * holdOut)
	})
}

// A patient group's deal waits out the end of a cut, as a dial does.
type patient struct{ *group }

func (p patient) Deal(ctx context.Context, height uint64, notice, file []byte) error {
	if left := time.Until(p.awayUntil); left < 3*time.Second {
		time.Sleep(left)
	}
	return p.group.Deal(ctx, height, notice, file)
}

func (p patient) Restore(ctx context.Context, height uint64, notice, file []byte) (full bool, _ error) {
	return false, p.Deal(ctx, height, notice, file)
}

func TestRelaysThatReturnDuringADealKeepTheOnlyPiecesOfABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.longAfter()
		g := r.group(r.chain[1 : tipHeight+1]...)
		r.v.Deposits, r.v.Relays, g.awayUntil = patient{g}, nil, time.Now().Add(20*time.Second)
		r.store(t, r.chain[tipHeight+1:]...)
		r.hasHeads(1, r.chain[1:]...)
		r.restart()
		g.dealing = func(height uint64) {
			if !r.v.Batches.Has(1) {
				t.Errorf("it deals batch %d, which may push out the only pieces of batch 1", height)
			}
		}
		defer r.run(t)()
		if time.Sleep(time.Minute); r.v.Dealt() != uint64(len(r.chain)-1) {
			t.Errorf("it has dealt up to %d, and has %v", r.v.Dealt(), r.v.Batches.Heights())
		}
	})
}
