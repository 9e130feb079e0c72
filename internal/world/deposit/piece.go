package deposit

import (
	"bytes"
	"encoding/binary"

	"github.com/klauspost/reedsolomon"
	"github.com/zeebo/blake3"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/parallel"
	"github.com/tidewater-chain/tidewater/item"
)

// A piece is a label, its index as a byte, its share of the code, the path from that to the label's root, and a seal, which
// is a hash of the label and the index. No secret goes into it, so any holder of the builder's seat can check it.
const labelBytes, sealBytes = 2 + 4 + 4 + hashBytes, hashBytes

const hashBytes = 32

// A label is what the pieces of one deal have in common. A height may be dealt again, to other relays or with another commit.
type label struct {
	Pieces       uint16
	Notice, File uint32 // their sizes
	Root         item.Hash
}

// pieceBytes is the size of one with a share, in a deal of so many.
func pieceBytes(share, count int) int {
	return labelBytes + 1 + share + chain.PathBytes(count) + sealBytes
}

// A layout is a deal's label and the size of its shares, which say how many of them rebuild the rest.
type layout struct {
	label
	size int
}

func (l layout) needed() int { return ceilDiv(int(l.Notice)+int(l.File), l.size) }

func (l layout) code() (reedsolomon.Encoder, error) {
	return reedsolomon.New(l.needed(), int(l.Pieces)-l.needed(), reedsolomon.WithMaxGoroutines(parallel.Cores()))
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

// half of a group always rebuild a batch.
func half(pieces int) int { return ceilDiv(pieces, 2) }

// fewest may be enough. Where groups overlap they share their losses, so that none is spared by luck, and a third make up for that.
func fewest(pieces int, overlap bool) int {
	if overlap {
		return ceilDiv(pieces, 3)
	}
	return half(pieces)
}

// ShareBytes is what each relay of a group keeps of so many bytes.
func ShareBytes(bytes, group int, overlap bool) int {
	return max(ceilDiv(bytes, half(group)), min(ceilDiv(bytes, fewest(group, overlap)), cheapPiece))
}

// leaf binds a share to its height. It is no inner node of the tree, which has 64 bytes.
func leaf(height uint64, share []byte) []byte {
	hash := blake3.Sum256(share)
	return binary.BigEndian.AppendUint64(hash[:], height)
}

// cut returns a height's pieces, each in memory of its own, so that a slow relay holds up no more than its own.
func cut(height uint64, notice, file []byte, count int, overlap bool) ([][]byte, error) {
	size := ShareBytes(len(notice)+len(file), count, overlap)
	l := label{Pieces: uint16(count), Notice: uint32(len(notice)), File: uint32(len(file))}
	pieces, shares, leaves, items := make([][]byte, count), make([][]byte, count), make([][]byte, count), len(file)/item.TypicalSize
	parallel.Each(count, items, func(i int) {
		pieces[i] = make([]byte, labelBytes+1+size, pieceBytes(size, count))
		pieces[i][labelBytes], shares[i] = byte(i), pieces[i][labelBytes+1:]
		ofNotice := copy(shares[i], notice[min(i*size, len(notice)):])
		copy(shares[i][ofNotice:], file[min(max(0, i*size-len(notice)), len(file)):]) // zeros follow its end
	})
	code, err := layout{l, size}.code()
	if err == nil {
		err = code.Encode(shares)
	}
	parallel.Each(count, items, func(i int) { leaves[i] = leaf(height, shares[i]) })
	var paths [][]byte
	l.Root, paths = chain.Paths(count, func(i int) []byte { return leaves[i] })
	for i, piece := range pieces {
		_, _ = binary.Encode(piece, binary.BigEndian, l)
		pieces[i] = append(append(piece, paths[i]...), sealFor([labelBytes]byte(piece), i)...)
	}
	return pieces, err
}

func sealFor(label [labelBytes]byte, index int) []byte {
	seal := blake3.Sum256(append(label[:], byte(index)))
	return seal[:]
}

// A puzzle is the shares of one height that have come back, by their deals. Those of a deal that has been rebuilt are nil.
type puzzle map[layout][][]byte

// add ignores a piece that is not of the deal that its label names, and returns each deal once, when it has enough. A liar can make one up, but spoils no other.
func (p puzzle) add(height uint64, piece []byte) (notice, file []byte) {
	var l layout
	if _, err := binary.Decode(piece, binary.BigEndian, &l.label); err != nil || l.Pieces > maxGroup {
		return nil, nil
	}
	if l.size = len(piece) - pieceBytes(0, int(l.Pieces)); l.size <= 0 {
		return nil, nil
	}
	index, share, path := int(piece[labelBytes]), piece[labelBytes+1:][:l.size], piece[labelBytes+1+l.size:len(piece)-sealBytes]
	if index >= int(l.Pieces) || chain.Climb(index, leaf(height, share), path) != l.Root {
		return nil, nil
	}
	shares, met := p[l]
	if !met {
		shares = make([][]byte, l.Pieces)
	} else if shares == nil {
		return nil, nil
	}
	p[l], shares[index] = shares, share
	if l.lacks(shares) > 0 {
		return nil, nil
	}
	p[l] = nil
	if code, err := l.code(); err != nil || code.ReconstructData(shares) != nil {
		return nil, nil
	}
	whole := bytes.Join(shares[:l.needed()], nil)
	return bytes.Clone(whole[:l.Notice]), whole[l.Notice:][:l.File]
}

func (l layout) lacks(shares [][]byte) int {
	lacking := l.needed()
	for _, share := range shares {
		lacking -= min(1, len(share))
	}
	return lacking
}

// shortBy reports whether so many more pieces could complete some deal.
func (p puzzle) shortBy(pieces int) bool {
	for l, shares := range p {
		if shares != nil && l.lacks(shares) <= pieces {
			return true
		}
	}
	return false
}
