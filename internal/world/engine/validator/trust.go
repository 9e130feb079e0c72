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
	if child := v.ownNotice(height + 1); child != nil {
		return byHash{v.Verifier, child.Head.Parent}, nil
	}
	return nil, fmt.Errorf("%w, and the notice above it is not here", chain.ErrFormerBuilders)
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
