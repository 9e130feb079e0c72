package validator

import (
	"context"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// Notice returns the notice of a height if this builder has it, or nil.
func (v *Validator) Notice(height uint64) *chain.Notice { return v.ownNotice(height) }

// Certificate returns the head and the commit of a finalized height, from another builder if need be.
func (v *Validator) Certificate(ctx context.Context, height uint64) ([]byte, error) {
	if n := v.ownNotice(height); n != nil {
		return n.Certificate(), nil
	}
	n, err := v.notice(ctx, height)
	if err != nil {
		return nil, err
	}
	return n.Certificate(), nil
}
