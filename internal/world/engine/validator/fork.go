package validator

import (
	"context"
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
)

// A builder that was away takes up the tip, and only then fetches what leads there from the batch that it knew to be witnessed.
//
// Invariant: that batch stays the firm one until the backfill has looked for the link. So a restart meanwhile forgets no fork.
// Nor is anything above it served until then, or until a quorum know of no rival, so that the builder does not call both branches final.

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

// Unlinked reports whether the builder has leapt from the firm batch, or is about to, and can't yet tell that the tip is of no other branch.
func (v *Validator) Unlinked(firm uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return firm > 0 && (v.fork != "" || v.leaping || v.base > firm && v.linked != firm && (v.filling != 0 || v.unanswered))
}

// noteLeap comes before the keeper fetches anything for a tip. It leaps if what it has is too old to bear on that.
func (v *Validator) noteLeap(tip chain.Head) {
	from := max(v.Witnessed(), v.ledger.Tip().Height)
	if tip.Height <= from+1 {
		return
	}
	if own, has := v.storedHead(from); has && tip.Bygone(own, 0) {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.leaping = true
	}
}

// askForRivals spares clients the wait for the backfill, which can be as long as the builder was away.
// A quorum have signed the tip, so if it is of another branch and they still have the link, no quorum is without a rival of the firm batch.
func (v *Validator) askForRivals(ctx context.Context) {
	firm := v.Witnessed()
	if !v.Unlinked(firm) {
		return
	}
	own, has := v.storedHead(firm)
	if !has || v.answeredBy(ctx, chain.Quorum(v.Roster.Current().Builders())-1, headService, own, true) {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.linked = firm
	}
}

// checkFirm is for the end of each pass of the backfill.
func (v *Validator) checkFirm() {
	if v.Firm == nil {
		return
	}
	height, firm := v.Witnessed(), v.Firm()
	own, has := v.storedHead(height)
	next, known := v.storedHead(height + 1)
	v.mu.Lock()
	defer v.mu.Unlock()
	switch {
	case known && next.Parent == firm:
		v.linked = height
	case has && known && own.Hash() == firm:
		v.fork = fmt.Sprintf("%v: batch %d is witnessed as %v, and batch %d, %v, comes after %v", chain.ErrForked, height, firm, height+1, next.Hash(), next.Parent)
	}
}

// compareFirm follows it, for a leap whose link has not come. A fork still shows if so many builders that one is honest have a rival of the firm batch as witnessed.
func (v *Validator) compareFirm(ctx context.Context) {
	height := v.Witnessed()
	v.mu.Lock()
	leapt := height > 0 && v.base > height && v.fork == ""
	v.mu.Unlock()
	if !leapt || v.Firm == nil {
		return
	}
	own, has := v.storedHead(height)
	if _, known := v.storedHead(height + 1); known || !has || own.Hash() != v.Firm() {
		return
	}
	holders := map[item.Hash]int{}
	for _, head := range v.firmHeads(ctx, own) {
		if head.Height != height || head.Hash() == own.Hash() {
			continue
		}
		if holders[head.Hash()]++; holders[head.Hash()] > (v.Roster.Current().Builders()-1)/3 {
			v.mu.Lock()
			v.fork = fmt.Sprintf("%v: batch %d is witnessed as %v, and over a third of the builders have it witnessed as %v", chain.ErrForked, height, own.Hash(), head.Hash())
			v.mu.Unlock()
		}
	}
}

// firmHeads asks the other builders once for what they have as witnessed at a head's height. One that names none has a head of height 0.
func (v *Validator) firmHeads(ctx context.Context, like chain.Head) []chain.Head {
	ctx, cancel := context.WithTimeout(ctx, veryLate*answerTime)
	defer cancel()
	var height codec.Writer
	height.Uint(like.Height)
	others := v.seatedOthers()
	heads, _ := inParallel(len(others), func(i int) (chain.Head, error) {
		reply, err := v.Backbone.Call(ctx, others[i], firmService, height.Buffer(), 2*len(like.Append(nil)))
		if head, malformed := chain.ParseHead(reply); err == nil && malformed == nil {
			return head, nil
		}
		return chain.Head{}, nil
	})
	return heads
}
