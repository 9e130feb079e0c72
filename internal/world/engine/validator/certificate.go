package validator

import "context"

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
