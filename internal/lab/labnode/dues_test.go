package labnode

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// gratis passes every proof, and folds to "own".
type gratis struct{ proof.System }

func (gratis) Verify(set.Statement, proof.Proof) error { return nil }
func (gratis) Fold(proof.Fold) (proof.Proof, error)    { return proof.Proof("own"), nil }

func TestANodeOwesForEachProofThatItMakesOrUses(t *testing.T) {
	d := &dues{profile: proof.Profile{Check: time.Millisecond, Base: 100 * time.Millisecond, PerInput: 10 * time.Millisecond}}
	message := func(p string) wire.Message { return &wire.Proof{Proof: proof.Proof(p)} }
	receive := func(p string) { d.step(core.Received{Message: message(p)}, nil) }
	task := func(work func(proof.System)) {
		effects := []core.Effect{core.Task{Run: func(p proof.System) core.Event { work(p); return nil }}}
		d.step(core.Wake{}, effects)
		effects[0].(core.Task).Run(gratis{})
	}
	owes := func(ms int64, what string) {
		t.Helper()
		if early, got := d.take(), d.take(); early != 0 || got != ms {
			t.Errorf("%s: %d ms at once and %d a sample later, want 0 and %d", what, early, got, ms)
		}
	}
	for _, p := range []string{"checked", "trusted", "shown", "passed", "ignored"} {
		receive(p)
	}
	owes(0, "proofs that were only received")
	task(func(p proof.System) { _ = p.Verify(set.Statement{}, proof.Proof("checked")) })
	owes(1, "a check")
	task(func(p proof.System) {
		_, _ = p.Fold(proof.Fold{Inputs: []proof.Input{{Proof: proof.Proof("checked")}, {Proof: proof.Proof("trusted")}}})
	})
	owes(121, "a fold of two, of which one was never checked")
	d.sent(message("own"))
	owes(0, "sending what that fold made")
	d.sent(message("unpaid"))
	d.sent(message("unpaid"))
	owes(110, "sending, twice, a proof that no task made")
	d.sent(message("passed"))
	d.used(proof.Proof("shown"))
	owes(2, "passing on one unchecked proof, and showing another")
}
