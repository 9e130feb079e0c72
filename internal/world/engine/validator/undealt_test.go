package validator

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// Or else nothing would be final again. Relays hear that the builder lacks it: see witness.Tally.NoteStored.
func TestALostBatchHoldsUpNoLaterDealAndIsNotInTheHistory(t *testing.T) {
	const lost = 3
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		g := r.group(r.chain[1:lost]...)
		r.store(t, slices.Concat(r.chain[1:lost], r.chain[lost+1:])...)
		r.v.Witnessed = func() uint64 { return lost - 1 }
		r.restart()
		stop := r.run(t)
		time.Sleep(time.Minute)
		if stop(); r.v.Batches.Has(lost) || slices.Contains(g.dealt, lost) {
			t.Fatalf("it has %v, and has dealt %v", r.v.Batches.Heights(), g.dealt)
		}
		if stored := r.v.History().Heights; r.v.Dealt() <= lost || len(stored) == 0 || stored[0] != lost+1 {
			t.Errorf("nobody has batch %d. It has dealt up to %d, and vouches for %v", lost, r.v.Dealt(), stored)
		}
	})
}

// A distant group's pieces take half of the time that a builder would be given to send the batch.
type distant struct{ *group }

func (d distant) Withdraw(ctx context.Context, height uint64, fits func(notice, file []byte) bool) (notice, file []byte) {
	if !wait.For(ctx, holdOut/2) {
		return nil, nil
	}
	return d.group.Withdraw(ctx, height, fits)
}

func TestABatchWhosePiecesAreSlowIsNotSkipped(t *testing.T) {
	const slow = 3
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.v.Deposits = distant{r.group(r.chain[slow])}
		r.store(t, slices.Concat(r.chain[1:slow], r.chain[slow+1:])...)
		r.restart()
		stop := r.run(t)
		time.Sleep(3 * time.Minute)
		if stop(); !r.v.Batches.Has(slow) {
			t.Errorf("its relays have the pieces of batch %d, and it ends with %v", slow, r.v.Batches.Heights())
		}
		if r.v.keeper.base == slow {
			t.Errorf("it went on without batch %d, whose pieces were on their way", slow)
		}
	})
}

func TestPiecesThatFailToComeHoldTheChainUpOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.v.Deposits = distant{r.group()}
		began := time.Now()
		r.v.keeper.behindSince.Store(&began)
		for height := range uint64(5) {
			r.v.withdraw(t.Context(), height+1, func(_, _ []byte) bool { return false })
		}
		if took := time.Since(began); took > holdOut/2+time.Second {
			t.Errorf("five batches that no relay has took %v, and one takes %v", took, holdOut/2)
		}
	})
}

// Remnants are pieces that show in a survey, and are too few to rebuild anything.
type remnants struct{ *group }

func (remnants) Withdraw(context.Context, uint64, func(_, _ []byte) bool) (notice, file []byte) {
	return nil, nil
}

func TestTheWaitForLostBatchesBeforeANewDealDoesNotGrowWithTheirNumber(t *testing.T) {
	var waits []time.Duration
	for _, lost := range []int{1, tipHeight - 2} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			r.v.Deposits = remnants{r.group(r.chain[1 : lost+1]...)}
			r.silence(5) // as a spare seat is
			r.store(t, r.chain[lost+1:]...)
			for _, d := range r.chain[1 : lost+1] {
				if err := r.v.putNotice(r.notice(d)); err != nil {
					t.Fatal(err)
				}
			}
			r.v.Witnessed = func() uint64 { return tipHeight - 1 }
			r.restart()
			began := time.Now()
			defer r.run(t)()
			for r.v.Dealt() < tipHeight {
				if time.Sleep(time.Second); time.Since(began) > 10*time.Minute {
					t.Fatalf("with %d batches lost, nothing is dealt again", lost)
				}
			}
			waits = append(waits, time.Since(began))
		})
	}
	knownbug.Expect(t, 1221, waits[1] > waits[0]+gapTime, "a deal waits %v for one lost batch, and %v for %d", waits[0], waits[1], tipHeight-2)
}

// A far group takes a second over each deal.
type far struct{ *group }

func (f far) Deal(ctx context.Context, height uint64, notice, file []byte) error {
	time.Sleep(time.Second)
	return f.group.Deal(ctx, height, notice, file)
}

func (f far) Restore(ctx context.Context, height uint64, notice, file []byte) (full bool, _ error) {
	return false, f.Deal(ctx, height, notice, file)
}

func TestBatchesThatHaveWaitedAreDealtAtOnce(t *testing.T) {
	for name, old := range map[string]bool{"young ones": false, "those from over a horizon ago": true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			if old {
				r.longAfter()
			}
			r.v.Deposits = far{r.group()}
			r.store(t, r.chain[1:]...)
			r.restart()
			defer r.run(t)()
			if time.Sleep(4 * time.Second); r.v.Dealt() != uint64(len(r.chain)-1) {
				t.Errorf("%s: in the time of four deals it has dealt up to %d of %d", name, r.v.Dealt(), len(r.chain)-1)
			}
		})
	}
}

// A careful group counts only the deals that may replace a relay's piece at once.
type careful struct{ *group }

func (careful) Restore(context.Context, uint64, []byte, []byte) (full bool, _ error) {
	return false, nil
}

// Bug 2241. Its last life may have cut them for another group.
func TestAWipedBuilderReplacesNoPieceOfAFinalBatchAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		g := r.group(r.chain[1:]...)
		r.v.Deposits, r.v.Witnessed = careful{g}, func() uint64 { return tipHeight - 1 }
		r.restart()
		r.wantApplied(t, tipHeight, time.Minute)
		if r.v.Dealt() != tipHeight || !slices.Equal(g.dealt, []uint64{tipHeight}) {
			t.Errorf("only batch %d is not final. It has dealt up to %d, and %v as new", tipHeight, r.v.Dealt(), g.dealt)
		}
	})
}

// Bug 2243. A batch and its pieces take four times its bytes, and the collector lets the heap double.
func TestTheBatchesThatAreTriedAtOnceTakeLittleMemory(t *testing.T) {
	const each, most = 1 << 20, 128 << 20
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		r.group()
		r.store(t, r.chain[1])
		r.restart()
		window := slices.Repeat([]earlyDeal{{undealt: undealt{head: r.chain[1].Head}, bytes: each}}, dealsAtOnce)
		var trying sync.WaitGroup
		r.v.tryEarly(t.Context(), window, &trying)
		trying.Wait()
		if tried := slices.IndexFunc(window, func(e earlyDeal) bool { return e.dealt == nil }); tried < 2 || 2*4*tried*each > most {
			t.Errorf("it tries %d batches of 1 MB at once", tried)
		}
	})
}
