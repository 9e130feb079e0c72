package validator

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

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
