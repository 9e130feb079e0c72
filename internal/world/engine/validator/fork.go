package validator

import (
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// A builder that was away takes up the tip, and only then fetches the heads that lead there from the batch that it knew to be witnessed.
//
// Invariant: that batch stays the firm one, and nothing above it is served, until those heads have come. So a restart meanwhile forgets no fork.
// If they are lost, the builder serves nothing below the break. So it never serves two branches as one chain.

// Fork returns the evidence that the tip does not come after the firm batch, or "".
func (v *Validator) Fork() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.ancestry.fork
}

// forks reports whether the tip's chain has another head in the firm batch's place, and keeps the evidence.
func (v *Validator) forks(height uint64, hash item.Hash) bool {
	if v.Firm == nil || height != v.Witnessed() {
		return false
	}
	firm := v.Firm()
	if firm == hash || height != v.Witnessed() { // or a later batch has just become the firm one
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.ancestry.fork = fmt.Sprintf("%v: batch %d is witnessed as %v, and batch %d comes after %v", chain.ErrForked, height, firm, height+1, hash)
	v.ancestry.rival = true
	return true
}

// Rival reports whether a mark names a batch that hashes show to be of another branch than the firm batch.
func (v *Validator) Rival(m wire.Mark) bool {
	head, linked := v.Head(m.Height)
	hash := head.Hash()
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.ancestry.rival && linked && m.Hash == [wire.MarkBytes]byte(hash[:])
}

// foresee follows a trail down to the firm batch before any of its heads displaces the builder's own.
// In a fork, the batches above the firm one were not replaced, and operators may choose their branch.
func (v *Validator) foresee(trail []byte) {
	low := v.lowest()
	for r := codec.NewReader(trail); r.OK() && r.More() && low.Height > v.Witnessed()+1; {
		if head := chain.ReadHead(&r); head.Hash() == low.Parent {
			low = head
		}
	}
	v.forks(low.Height-1, low.Parent)
}

// sparesOwn fails while storing a batch would delete one that is set aside, and the tip may be of another branch than the firm batch.
func (v *Validator) sparesOwn(height uint64) error {
	if !v.Batches.HasStaged(height) {
		return nil
	}
	firm := v.Witnessed()
	if v.walkTo(firm); height > firm && v.Unlinked(firm) {
		return fmt.Errorf("%w: it keeps another batch %d until the heads lead down to batch %d", ErrBehind, height, firm)
	}
	return nil
}

// Passed reports whether a later witnessed height may take the firm one's place.
func (v *Validator) Passed(firm, later uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return firm == 0 || later <= v.applied && !v.ancestry.unlinked(firm)
}

// Unlinked reports whether the builder has leapt from the firm batch, and is still seeking the heads in between, or has found a fork.
func (v *Validator) Unlinked(firm uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.ancestry.unlinked(firm)
}

// Severed is Unlinked, and stays true if those heads are lost.
func (v *Validator) Severed(firm uint64) bool {
	return firm > 0 && (v.Fork() != "" || v.lowest().Height > firm)
}

func (a *ancestry) unlinked(firm uint64) bool {
	return firm > 0 && (a.fork != "" || a.low.Height > firm && a.low.Height != a.severedAt+1)
}

// Linked reports whether hashes lead from the tip down to a height. During a leap, those from the firm batch will do.
func (v *Validator) Linked(height uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return height >= v.linkedFrom(height)
}

// linkedFrom returns the lowest height of the stretch that a height is in, or else one above it. The caller holds v.mu.
func (v *Validator) linkedFrom(height uint64) uint64 {
	a := &v.ancestry
	if height < a.low.Height && height <= a.earlier.top.Height {
		if firm := v.Witnessed(); v.ancestry.unlinked(firm) && a.earlier.low.Height <= firm && firm <= a.earlier.top.Height {
			return a.earlier.low.Height
		}
	}
	return a.low.Height
}
