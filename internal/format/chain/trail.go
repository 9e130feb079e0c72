package chain

import (
	"errors"
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
)

// A trail is some heads, from a higher one downwards. Whoever knows the hash of the first then knows the hash of each
// one's parent. A commit is not enough for that: its signers may have left, or have forgotten the batch and replaced it.

// maxTrail bounds the heads that a builder reads for one. A longer way takes several.
const maxTrail = 256

// Heads returns the head of a height, or false.
type Heads func(height uint64) (Head, bool)

// Down returns the encoded heads from a height downwards, until one is missing, or there are so many, or no more fit in so many bytes.
func (get Heads) Down(from, count uint64, bytes int) (trail []byte) {
	for height := from; height > 0 && from-height < count; height-- {
		head, found := get(height)
		longer := head.Append(trail)
		if !found || len(longer) > bytes {
			break
		}
		trail = longer
	}
	return trail
}

// Trail returns the encoded heads from one height down to just above another, or as many as the records have and fit in so many bytes.
func Trail(r Records, from, to uint64, most int) []byte {
	return Heads(r.Head).Down(from, min(from-min(from, to), maxTrail), most)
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

// A TrailSource returns a trail that begins at a height, of at least one head and at most so many. It need not be honest.
type TrailSource func(from uint64, most int) ([]byte, error)

// ErrUntraced is for a TrailSource that fails or lies.
var ErrUntraced = errors.New("the heads since then were not supplied")

// Trace judges a head that is below the trusted one. It follows hashes down to it from the next amendment, or
// from the trusted head, and fails if they lead to another.
func (t Trust) Trace(head Head, source TrailSource) error {
	_, above := t.around(head.Height)
	height, hash := above.Height, above.Head
	for height > head.Height {
		encoded, err := source(height, int(min(height-head.Height, maxTrail)))
		heads, _ := ParseTrail(encoded)
		if err == nil && (len(heads) == 0 || heads[0].Hash() != hash) {
			err = ErrMalformed
		}
		if err != nil {
			return fmt.Errorf("batch %d: %w: batch %d: %v", head.Height, ErrUntraced, height, err)
		}
		for ; len(heads) > 0 && height > head.Height && heads[0].Hash() == hash; heads = heads[1:] {
			height, hash = height-1, heads[0].Parent
		}
	}
	switch {
	case hash == head.Hash():
		return nil
	case t.Former(head.Height):
		return fmt.Errorf("batch %d: %w", head.Height, ErrForged)
	}
	return fmt.Errorf("batch %d was replaced: the chain has another at its height", head.Height)
}
