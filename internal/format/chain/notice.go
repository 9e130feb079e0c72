package chain

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
	"github.com/zeebo/blake3"
)

// MaxNoticeBytes holds the settlement of the largest batch, even if all of its
// items were included before, and the signatures of 150 builders.
const MaxNoticeBytes = 4 << 20

// ErrMalformed means that bytes are not what they claim to be.
var ErrMalformed = errors.New("chain data is malformed")

// Head is the part of a block that a commit vouches for directly. It binds all the rest.
type Head struct {
	Height   uint64 // from 1
	Time     item.Time
	Previous item.Time // the Time of the batch before, or 0
	Builder  uint32    // the index of the one that sealed it
	Items    uint32    // how many the batch includes

	Root       item.Hash // of the batch's set
	Included   item.Hash // see Included
	Settlement item.Hash
	Census     item.Hash
}

// HeadBytes is the length of an encoded head.
const HeadBytes = 3*8 + 2*4 + 4*32

// Statement is what the batch's proof is about.
func (h Head) Statement() set.Statement { return set.Statement{Root: h.Root, Cutoff: h.Time} }

// Hash names the head, and so the whole block.
func (h Head) Hash() item.Hash { return blake3.Sum256(h.Append(nil)) }

// Append encodes the head's fields in order, big-endian.
func (h Head) Append(b []byte) []byte {
	b, _ = binary.Append(b, binary.BigEndian, h) // fails only on a type with no fixed size
	return b
}

// ParseHead decodes exactly one head.
func ParseHead(b []byte) (h Head, err error) {
	if len(b) != HeadBytes {
		return h, fmt.Errorf("%w: a head of %d bytes, not %d", ErrMalformed, len(b), HeadBytes)
	}
	_, err = binary.Decode(b, binary.BigEndian, &h)
	return h, err
}

// Notice tells a node which segments a finalized batch has settled. It has no
// proof in it: the builders checked that, and Commit is their word.
type Notice struct {
	Head       Head
	Commit     []byte
	Settlement *Settlement

	encoded []byte
}

// NewNotice joins a finalized block with its commit.
func NewNotice(b *Block, commit []byte) *Notice {
	w := writeCertified(b.Head, commit)
	w.Count(len(b.Settlement.encoded))
	w.Bytes(b.Settlement.encoded)
	return &Notice{Head: b.Head, Commit: commit, Settlement: b.Settlement, encoded: w.Buffer()}
}

// Height returns the batch's height, or 0 for a nil notice: the tip of a chain that has not begun.
func (n *Notice) Height() uint64 {
	if n == nil {
		return 0
	}
	return n.Head.Height
}

// Bytes returns the notice's encoding. The caller must not change it.
func (n *Notice) Bytes() []byte { return n.encoded }

// OpenNotice decodes a notice and checks that it was finalized. It keeps the slice.
func OpenNotice(encoded []byte, v Verifier) (*Notice, error) {
	r := codec.NewReader(encoded)
	head, commit := readCertified(&r)
	rows := r.Bytes(r.Count("bytes in the settlement", MaxNoticeBytes, 1))
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: notice: %w", ErrMalformed, err)
	}
	if err := v.Verify(head, commit); err != nil {
		return nil, err
	}
	settlement, err := ParseSettlement(head, rows)
	if err != nil {
		return nil, err
	}
	return &Notice{Head: head, Commit: commit, Settlement: settlement, encoded: encoded}, nil
}

func writeCertified(head Head, commit []byte) codec.Writer {
	w := codec.AppendTo(head.Append(nil))
	w.Count(len(commit))
	w.Bytes(commit)
	return w
}

func readCertified(r *codec.Reader) (head Head, commit []byte) {
	head, _ = ParseHead(r.Bytes(HeadBytes)) // the reader reports a head that is cut short
	return head, r.Bytes(r.Count("bytes in the commit", MaxNoticeBytes, 1))
}
