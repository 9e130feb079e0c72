package validator

import (
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// A builder that was away takes up the tip, and only then fetches what leads there from the batch that it knew to be witnessed.
//
// Invariant: that batch stays the firm one until the backfill has looked for the link. So a restart meanwhile forgets no fork.

// Fork returns the evidence that the tip does not come after the firm batch, or "".
func (v *Validator) Fork() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.fork
}

// Passed reports whether a later witnessed height may take the firm one's place.
func (v *Validator) Passed(firm, later uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return firm == 0 || v.fork == "" && later <= v.applied && (v.base <= firm || v.filling == 0 && !v.unanswered)
}

// checkFirm is for the end of each pass of the backfill.
func (v *Validator) checkFirm() {
	if v.Firm == nil {
		return
	}
	height, firm := v.Witnessed(), v.Firm()
	own, has := v.storedHead(height)
	if next, known := v.storedHead(height + 1); has && known && own.Hash() == firm && next.Parent != firm {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.fork = fmt.Sprintf("%v: batch %d is witnessed as %v, and batch %d, %v, comes after %v", chain.ErrForked, height, firm, height+1, next.Hash(), next.Parent)
	}
}
