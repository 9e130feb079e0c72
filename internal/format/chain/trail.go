package chain

import (
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
)

// A Trail leads, hash by hash, from a head that former builders signed to one whose signatures count.
// Whoever believes its last head may believe all that it Passes.
type Trail struct {
	Last    Head
	parents map[item.Hash]bool
}

// TrailFrom returns the encoded trail from a height, or nil if it needs none, or the records lack it, or it has over so many bytes.
func TrailFrom(r Records, height uint64, t Trust, most int) (trail []byte) {
	var last *Notice
	for ; t.Former(height) && height < t.Height; height++ {
		if last = r.Notice(height + 1); last == nil {
			return nil
		}
		if trail = last.Head.Append(trail); len(trail)+len(last.Commit) > most {
			return nil
		}
	}
	if last == nil {
		return nil
	}
	w := codec.AppendTo(nil)
	w.Count(len(last.Commit))
	w.Bytes(last.Commit)
	w.Bytes(trail)
	return w.Buffer()
}

// OpenTrail decodes a trail, and checks its hashes and its last head's commit.
func OpenTrail(encoded []byte, v Verifier) (*Trail, error) {
	r := codec.NewReader(encoded)
	commit := r.Bytes(r.Count("bytes in the commit", len(encoded), 1))
	t := &Trail{Last: ReadHead(&r)}
	t.parents = map[item.Hash]bool{t.Last.Parent: true}
	for r.OK() && r.More() {
		next := ReadHead(&r)
		if next.Parent != t.Last.Hash() {
			r.Failf("head %d does not follow the one before it", next.Height)
		}
		t.Last, t.parents[next.Parent] = next, true
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: trail: %w", ErrMalformed, err)
	}
	if err := v.Verify(t.Last, commit); err != nil {
		return nil, err
	}
	return t, nil
}

// Passes reports whether a head is before the last, in its chain. A nil trail passes none.
func (t *Trail) Passes(h Head) bool { return t != nil && t.parents[h.Hash()] }
