package validator

import (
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
	if hash, known := v.hashAt(height); known {
		return byHash{v.Verifier, hash}, nil
	}
	return nil, fmt.Errorf("%w, and the heads above it are not here", chain.ErrFormerBuilders)
}

// placed says why another builder's head is not to be taken for the chain's, or returns nil. The heads above it must name it.
// Otherwise it is as if the sender lacked it, which may be an honest one that was away.
func (v *Validator) placed(head chain.Head) error {
	hash, known := v.hashAt(head.Height)
	if known && hash == head.Hash() || head.Height > v.Tip().Height() {
		return nil
	}
	if !known {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.holes.unplaced = max(v.holes.unplaced, head.Height)
	}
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
