package validator

import (
	"context"
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// verifierFor returns what another builder's notice of a height must pass, given any part of it that is here. Former
// builders' signatures show nothing, so their notices are fetched from the top down, each by its hash in the one above.
func (v *Validator) verifierFor(height uint64, part *chain.Notice) (chain.Verifier, error) {
	if part != nil {
		return byHash{v.Verifier, part.Head.Hash()}, nil
	}
	if trust := v.Roster.Trust(); !trust.Former(height) {
		return trust.Verifier(v.Verifier, v.Now()), nil
	}
	if child := v.ownNotice(height + 1); child != nil {
		return byHash{v.Verifier, child.Head.Parent}, nil
	}
	return nil, fmt.Errorf("%w, and the notice above it is not here", chain.ErrFormerBuilders)
}

// placed says why another builder's head is not to be taken for the chain's, or returns nil. Its commit is not enough, since it may
// have been replaced. The notice above must name it; or if that is gone, so many builders that one is honest must have it as witnessed.
// Otherwise it is as if the sender lacked it, which may be an honest one that was away.
func (v *Validator) placed(ctx context.Context, head chain.Head) error {
	tip := v.Tip()
	if own := v.ownNotice(head.Height); head.Height > tip.Height() || own != nil && own.Head == head {
		return nil
	}
	if child := v.ownNotice(head.Height + 1); child != nil && child.Head.Parent == head.Hash() {
		return nil
	} else if child != nil || head.Height == tip.Height() {
		return errLacks
	}
	if oneIsHonest := (v.Roster.Current().Builders()-1)/3 + 1; v.heldBy(ctx, oneIsHonest, firmService, head) {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.unplaced = max(v.unplaced, head.Height)
	return errLacks
}

// byHash checks the commit too, since it will be served to others.
type byHash struct {
	chain.Verifier
	hash item.Hash
}

func (b byHash) Verify(head chain.Head, commit []byte) error {
	if head.Hash() != b.hash {
		return fmt.Errorf("batch %d (%v) is not the one in the chain (%v)", head.Height, head.Hash(), b.hash)
	}
	return b.Verifier.Verify(head, commit)
}
