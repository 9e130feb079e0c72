package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
)

// LeafIDs are hashed together. That is 8 KiB: enough for BLAKE3's vector code,
// and little beside the commit that every opening comes with.
const LeafIDs = 256

// Certificate returns the head and its commit: all that shows a client that a quorum committed a batch.
func (n *Notice) Certificate() []byte {
	w := writeCertified(n.Head, n.Commit)
	return w.Buffer()
}

// OpenCertificate returns a certificate's head, if that was finalized.
func OpenCertificate(encoded []byte, v Verifier) (Head, error) {
	n, err := ParseCertificate(encoded)
	if err != nil {
		return Head{}, err
	}
	return n.Head, v.Verify(n.Head, n.Commit)
}

// ParseCertificate returns a notice with no settlement, and checks no signature.
func ParseCertificate(encoded []byte) (*Notice, error) {
	r := codec.NewReader(encoded)
	head, commit := readCertified(&r)
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: certificate: %w", ErrMalformed, err)
	}
	return &Notice{Head: head, Commit: commit}, nil
}

// Included is the IDs that a batch includes, in order, under the root that its head has. It is immutable.
type Included struct {
	leaves [][]byte
	tree   tree
}

// IncludedIn commits to a batch's items.
func IncludedIn(b *batch.Batch) *Included {
	ids := make([]byte, 0, hashBytes*b.Len())
	for id := range b.Items() {
		ids = append(ids, id[:]...)
	}
	leaves := slices.Collect(slices.Chunk(ids, LeafIDs*hashBytes))
	return &Included{leaves, newTree(depthFor(len(leaves)), leaves)}
}

// Root is the head's Included.
func (in *Included) Root() item.Hash { return in.tree.root() }

// Evidence returns the file that shows that an item was included, given the
// batch's certificate, or false if the batch does not include it.
func (in *Included) Evidence(certificate []byte, id item.ID) ([]byte, bool) {
	position, ok := in.position(id)
	if !ok {
		return nil, false
	}
	return opened{position, in.leaves[position/LeafIDs], in.tree.path(position / LeafIDs)}.evidence(certificate, id), true
}

// Branches is an Included without its IDs, and a hundredth of its size.
type Branches struct{ tree tree }

// Branches keeps none of the IDs in memory.
func (in *Included) Branches() Branches { return Branches{in.tree} }

// Bytes is what they take.
func (b Branches) Bytes() int { return len(b.tree) * hashBytes }

// Evidence is Included.Evidence for a caller that has the IDs of the item's leaf. It returns false unless they are those under the certificate's head.
func (b Branches) Evidence(certificate []byte, leaf int, ids []item.ID, id item.ID) ([]byte, bool) {
	o := opened{position: leaf*LeafIDs + slices.Index(ids, id), leaf: make([]byte, 0, hashBytes*len(ids)), path: b.tree.path(leaf)}
	for i := range ids {
		o.leaf = append(o.leaf, ids[i][:]...)
	}
	if n, err := ParseCertificate(certificate); err != nil || o.position < leaf*LeafIDs || Climb(leaf, o.leaf, o.path) != n.Head.Included {
		return nil, false
	}
	return o.evidence(certificate, id), true
}

// Evidence is Included.Evidence for one of the bodies.
func (f Found) Evidence(i int) []byte {
	return f.openings[i].evidence((&Notice{Head: f.Head, Commit: f.commit}).Certificate(), f.Bodies[i].ID())
}

func (o opened) evidence(certificate []byte, id item.ID) []byte {
	w := codec.AppendTo(make([]byte, 0, len(certificate)+len(o.leaf)+len(o.path)+2*hashBytes))
	w.Bytes([]byte(batch.InclusionMagic))
	w.Count(len(certificate))
	w.Bytes(certificate)
	w.Bytes(id[:])
	w.Count(o.position)
	w.Bytes(o.leaf)
	w.Bytes(o.path)
	return w.Buffer()
}

func (in *Included) position(id item.ID) (int, bool) {
	for i, leaf := range in.leaves {
		for at := 0; at < len(leaf); at += hashBytes {
			if item.ID(leaf[at:]) == id {
				return i*LeafIDs + at/hashBytes, true
			}
		}
	}
	return 0, false
}

// writeOpening leaves out a leaf whose index is that of the opening before, and returns its own.
func (in *Included) writeOpening(w *codec.Writer, position, before int) (index int) {
	if w.Count(position); position/LeafIDs != before {
		w.Bytes(in.leaves[position/LeafIDs])
		w.Bytes(in.tree.path(position / LeafIDs))
	}
	return position / LeafIDs
}

// opened is an item's position, with its leaf and the path from that; or the zero value.
type opened struct {
	position   int
	leaf, path []byte
}

// readOpening fails the reader unless what comes next shows that a head's batch includes an item.
func readOpening(r *codec.Reader, head Head, id item.ID, o opened) opened {
	items, under := int(head.Items), true
	position := r.Index("position", items)
	if index, leaves := position/LeafIDs, (items+LeafIDs-1)/LeafIDs; o.leaf == nil || o.position/LeafIDs != index {
		o.leaf, o.path = r.Bytes(hashBytes*min(LeafIDs, items-index*LeafIDs)), r.Bytes(hashBytes*depthFor(leaves))
		under = r.OK() && Climb(index, o.leaf, o.path) == head.Included
	}
	if o.position = position; r.OK() && (!under || item.ID(o.leaf[position%LeafIDs*hashBytes:]) != id) {
		r.Failf("item %v is not under the head of batch %d", id, head.Height)
	}
	return o
}

// OpenEvidence checks what Included.Evidence returned, and returns the item and the head of its batch.
func OpenEvidence(file []byte, v Verifier) (item.ID, Head, error) {
	r := codec.NewReader(file)
	if string(r.Bytes(len(batch.InclusionMagic))) != batch.InclusionMagic {
		return item.ID{}, Head{}, errors.New("the file is not evidence of inclusion")
	}
	head, err := OpenCertificate(r.Bytes(r.Count("bytes in the certificate", len(file), 1)), v)
	if err != nil {
		return item.ID{}, Head{}, err
	}
	id := r.Hash()
	readOpening(&r, head, id, opened{})
	if err := r.Finish(); err != nil {
		return item.ID{}, Head{}, fmt.Errorf("%w: evidence: %w", ErrMalformed, err)
	}
	return id, head, nil
}
