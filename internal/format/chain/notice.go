package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
	"github.com/zeebo/blake3"
)

// ErrMalformed means that bytes are not what they claim to be.
var ErrMalformed = errors.New("chain data is malformed")

// Head is the part of a block that a commit vouches for directly. It binds all the rest.
type Head struct {
	Height   uint64    // from 1
	Time     item.Time // always rises; with no Leap it is the batch's date, and every expiry up to it is closed
	Previous item.Time // the Time of the batch before, or 0
	Builder  uint32    // the index of the one that sealed it
	Items    uint32    // how many the batch includes

	// LastExpiry is the latest of any item that this batch or an earlier one included, or 0. It leaves out what the end of a far run has closed.
	LastExpiry item.Time
	// Lost is the latest batch that the builders have had to go on without. No census denies what could be in it.
	// Barred is the latest of which they still lack the tags too. This batch includes nothing that could be in it, but a later one may.
	Lost, Barred Loss

	Root       item.Hash // of the batch's set
	Included   item.Hash // see Included
	Settlement item.Hash // of its parts, one for each shard
	Census     item.Hash
	Parent     item.Hash // the hash of the head before, or zeros

	Roster    uint32    // counts the roster's amendments, with this block's
	Grants    string    // this block's amendment, encoded; empty if it has none
	Amendment item.Hash // the hash of the last earlier head that has one, or zeros

	Order item.Hash // of the batch's order, or zeros for the default

	Leap Leap
}

// A Loss is a finalized batch, with all below it, that the builders have given up.
type Loss struct {
	Height uint64
	Until  item.Time // no item of that batch, or of an earlier one, expires after this
}

// HeadBytes is the length of an encoded head, with the default order and no leap, until the roster first changes.
const HeadBytes = 8*8 + 2*4 + 5*32

// extended is the bit of an encoded Builder that says that Roster and the two fields after it follow the rest.
// In Items, it says that Order comes next.
const extended = 1 << 31

// leapt is the bit of an encoded Items that says that Leap comes after all of those.
const leapt = 1 << 30

// fixedHead is the part of a head that is always encoded.
type fixedHead struct {
	Height                                     uint64
	Time, Previous                             item.Time
	Builder, Items                             uint32
	LastExpiry                                 item.Time
	Lost, Barred                               Loss
	Root, Included, Settlement, Census, Parent item.Hash
}

// Statement is what the batch's proof is about.
func (h Head) Statement() set.Statement { return set.Statement{Root: h.Root, Cutoff: h.Date()} }

// tooLateFor reports whether the batch may not include an item with that expiry.
func (h Head) tooLateFor(expiry item.Time) bool {
	return expiry <= max(h.Date(), h.Barred.Until) || h.Closed(expiry)
}

func (h Head) bars() bool { return h.Barred != Loss{} }

// Hash names the head, and so the whole block.
func (h Head) Hash() item.Hash { return blake3.Sum256(h.Append(nil)) }

// Append encodes the head's fields in order, big-endian.
func (h Head) Append(b []byte) []byte {
	fixed := fixedHead{h.Height, h.Time, h.Previous, h.Builder, h.Items, h.LastExpiry, h.Lost, h.Barred, h.Root, h.Included, h.Settlement, h.Census, h.Parent}
	if h.Roster > 0 {
		fixed.Builder |= extended
	}
	if h.Ordered() {
		fixed.Items |= extended
	}
	if h.Leap != (Leap{}) {
		fixed.Items |= leapt
	}
	b, _ = binary.Append(b, binary.BigEndian, fixed) // fails only on a type with no fixed size
	w := codec.AppendTo(b)
	if h.Roster > 0 {
		w.Uint(uint64(h.Roster))
		w.Count(len(h.Grants))
		w.Bytes([]byte(h.Grants))
		w.Bytes(h.Amendment[:])
	}
	if h.Ordered() {
		w.Bytes(h.Order[:])
	}
	if h.Leap != (Leap{}) {
		h.Leap.write(&w)
	}
	return w.Buffer()
}

// ParseHead decodes exactly one head.
func ParseHead(b []byte) (Head, error) {
	r := codec.NewReader(b)
	h := ReadHead(&r)
	if err := r.Finish(); err != nil {
		return Head{}, fmt.Errorf("%w: head: %w", ErrMalformed, err)
	}
	return h, nil
}

// ReadHead decodes a head that other fields may follow.
func ReadHead(r *codec.Reader) Head {
	var f fixedHead
	_, _ = binary.Decode(r.Bytes(HeadBytes), binary.BigEndian, &f) // the reader reports a head that is cut short
	h := Head{f.Height, f.Time, f.Previous, f.Builder &^ extended, f.Items &^ (extended | leapt), f.LastExpiry, f.Lost, f.Barred, f.Root, f.Included, f.Settlement, f.Census, f.Parent, 0, "", item.Hash{}, item.Hash{}, Leap{}}
	if f.Builder&extended != 0 {
		if h.Roster = uint32(r.Index("roster", math.MaxInt32)); h.Roster == 0 {
			r.Failf("a head is extended for a roster that has not changed")
		}
		h.Grants = string(r.Bytes(r.Count("bytes of grants", roster.MaxGrantBytes, 1)))
		h.Amendment = r.Hash()
	}
	if f.Items&extended != 0 {
		if h.Order = r.Hash(); !h.Ordered() {
			r.Failf("a head is extended for the default order")
		}
	}
	if f.Items&leapt != 0 {
		h.Leap = readLeap(r)
	}
	return h
}

// Notice tells a node which segments a finalized batch has settled. It has no
// proof in it: the builders checked that, and Commit is their word. Builders
// have it whole, and a relay with its own shard's part of the settlement alone.
type Notice struct {
	Head       Head
	Commit     []byte
	Settlement *Settlement

	encoded []byte
	block   atomic.Pointer[Block] // see TakeBlock

	mu    sync.Mutex
	parts map[int][]byte // those that have been asked for, each encoded once
}

// NewNotice joins a finalized block with its commit.
func NewNotice(b *Block, commit []byte) *Notice {
	return &Notice{Head: b.Head, Commit: commit, Settlement: b.Settlement, encoded: encodeNotice(b.Head, commit, b.Settlement.encoded)}
}

// With has the notice bring its block to the App, which can then make the batch from its pool though it never vetted it.
func (n *Notice) With(b *Block) *Notice {
	n.block.Store(b)
	return n
}

// TakeBlock returns that block once, and otherwise nil. A notice is kept for minutes, and must not keep the proof with it.
func (n *Notice) TakeBlock() *Block { return n.block.Swap(nil) }

func encodeNotice(head Head, commit, settlement []byte) []byte {
	w := writeCertified(head, commit)
	w.Bytes(settlement)
	return w.Buffer()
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

// Part returns the encoding of the notice for one shard's relays, or nil if
// this one is only another shard's. The caller must not change it.
func (n *Notice) Part(shard int) []byte {
	switch {
	case n.Settlement.shard == shard:
		return n.encoded
	case !n.Settlement.Whole():
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.parts == nil {
		n.parts = make(map[int][]byte)
	}
	if n.parts[shard] == nil {
		n.parts[shard] = encodeNotice(n.Head, n.Commit, n.Settlement.part(shard))
	}
	return n.parts[shard]
}

// Join returns the whole notice that some parts of one make, or nil while any that has rows is missing.
// They must all have the same head.
func Join(notices ...*Notice) *Notice {
	if len(notices) == 0 {
		return nil
	}
	parts := make([][]byte, set.MaxShards)
	for _, n := range notices {
		_, own, _, _ := cutParts(n.Settlement.encoded) // it has been parsed before
		for shard, part := range own {
			if len(part) > 0 {
				parts[shard] = part
			}
		}
	}
	settlement, err := ParseSettlement(notices[0].Head, encodeWhole(parts))
	if err != nil {
		return nil
	}
	return NewNotice(&Block{Head: notices[0].Head, Settlement: settlement}, notices[0].Commit)
}

// OpenNotice decodes a notice, whole or any shard's, and checks that it was finalized. It keeps the slice.
func OpenNotice(encoded []byte, v Verifier) (*Notice, error) {
	r := codec.NewReader(encoded)
	head, commit := readCertified(&r)
	rest := r.Rest()
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: notice: %w", ErrMalformed, err)
	}
	if err := v.Verify(head, commit); err != nil {
		return nil, err
	}
	settlement, err := parseSettlement(head, rest)
	if err != nil {
		return nil, err
	}
	return &Notice{Head: head, Commit: commit, Settlement: settlement, encoded: encoded}, nil
}

// OpenPart is OpenNotice for a relay. Another shard's notice is as true as its own,
// but would pass for a batch that settles nothing of this one.
func OpenPart(encoded []byte, shard int, v Verifier) (*Notice, error) {
	n, err := OpenNotice(encoded, v)
	if err == nil && n.Settlement.shard != shard {
		return nil, fmt.Errorf("%w: notice %d is not the one for shard %d", ErrMalformed, n.Height(), shard)
	}
	return n, err
}

func writeCertified(head Head, commit []byte) codec.Writer {
	w := codec.AppendTo(head.Append(nil))
	w.Count(len(commit))
	w.Bytes(commit)
	return w
}

func readCertified(r *codec.Reader) (head Head, commit []byte) {
	return ReadHead(r), r.Bytes(r.Count("bytes in the commit", math.MaxInt32, 1))
}
