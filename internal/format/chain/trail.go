package chain

import (
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
)

// A trail is some heads, from a higher one downwards. Whoever knows the hash of the first then knows the hash of each
// one's parent. A commit is not enough for that: its signers may have left, or have forgotten the batch and replaced it.

// maxTrail bounds the notices that a builder reads for one. A longer way takes several.
const maxTrail = 256

// Trail returns the encoded heads from one height down to just above another, or as many as the records have and fit in so many bytes.
func Trail(r Records, from, to uint64, most int) (trail []byte) {
	for height := from; height > to && from-height < maxTrail; height-- {
		n := r.Notice(height)
		if n == nil {
			break
		}
		longer := n.Head.Append(trail)
		if len(longer) > most {
			break
		}
		trail = longer
	}
	return trail
}

// ParseTrail decodes a trail. Its hashes are for the caller to check.
func ParseTrail(encoded []byte) (heads []Head, _ error) {
	r := codec.NewReader(encoded)
	for r.OK() && r.More() && len(heads) < maxTrail {
		heads = append(heads, ReadHead(&r))
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: trail: %w", ErrMalformed, err)
	}
	return heads, nil
}
