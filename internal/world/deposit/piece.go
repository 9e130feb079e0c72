package deposit

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"io"

	"github.com/klauspost/reedsolomon"
	"github.com/zeebo/blake3"
)

// A piece is a label, its index as a byte, its share of the code, and a seal over all that and the height.
const labelBytes, sealBytes = 2 + 4 + 4 + 32, 32

// A label is what the pieces of one deal have in common. A height may be dealt again, to other relays or with another commit.
type label struct {
	Pieces       uint16
	Notice, File uint32 // their sizes
	Hash         [32]byte
}

// A layout is a deal's label and the size of its shares, which say how many of them rebuild the rest.
type layout struct {
	label
	size int
}

func (l layout) needed() int { return ceilDiv(int(l.Notice+l.File), l.size) }

func (l layout) code() (reedsolomon.Encoder, error) {
	return reedsolomon.New(l.needed(), int(l.Pieces)-l.needed(), reedsolomon.WithMaxGoroutines(1))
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

// A sealKey is a builder's own secret. So it tells its pieces from forgeries with nothing from its disk.
type sealKey [32]byte

func (k *sealKey) seal(height uint64, unsealed []byte) []byte {
	h, _ := blake3.NewKeyed(k[:]) // it has the right length
	_, _ = h.Write(binary.BigEndian.AppendUint64(nil, height))
	_, _ = h.Write(unsealed)
	return h.Sum(nil)
}

// cut returns a height's pieces, each in memory of its own, so that a slow relay holds up no more than its own.
func (k *sealKey) cut(height uint64, notice, file []byte, count int, overlap bool) ([][]byte, error) {
	size := ShareBytes(len(notice)+len(file), count, overlap)
	l, hash := label{Pieces: uint16(count), Notice: uint32(len(notice)), File: uint32(len(file))}, blake3.New()
	_, _ = hash.Write(notice)
	_, _ = hash.Write(file)
	hash.Sum(l.Hash[:0])
	pieces, shares, data := make([][]byte, count), make([][]byte, count), io.MultiReader(bytes.NewReader(notice), bytes.NewReader(file))
	for i := range pieces {
		pieces[i] = make([]byte, labelBytes+1+size, labelBytes+1+size+sealBytes)
		_, _ = binary.Encode(pieces[i], binary.BigEndian, l)
		pieces[i][labelBytes], shares[i] = byte(i), pieces[i][labelBytes+1:]
		_, _ = io.ReadFull(data, shares[i]) // zeros follow its end
	}
	code, err := layout{l, size}.code()
	if err == nil {
		err = code.Encode(shares)
	}
	for i, piece := range pieces {
		pieces[i] = append(piece, k.seal(height, piece)...)
	}
	return pieces, err
}

// A puzzle is the shares of one height that have come back, by their deals.
type puzzle map[layout][][]byte

// add ignores a piece that is not genuine, and returns what was dealt once it has enough.
func (p puzzle) add(k *sealKey, height uint64, piece []byte) (notice, file []byte) {
	end := len(piece) - sealBytes
	if end <= labelBytes || subtle.ConstantTimeCompare(k.seal(height, piece[:end]), piece[end:]) == 0 {
		return nil, nil
	}
	l := layout{size: end - labelBytes - 1}
	_, _ = binary.Decode(piece, binary.BigEndian, &l.label)
	if p[l] == nil {
		p[l] = make([][]byte, l.Pieces)
	}
	shares := p[l]
	shares[piece[labelBytes]] = piece[labelBytes+1 : end]
	have := 0
	for _, share := range shares {
		have += min(1, len(share))
	}
	if have < l.needed() {
		return nil, nil
	}
	if code, err := l.code(); err != nil || code.ReconstructData(shares) != nil {
		return nil, nil
	}
	whole := bytes.Join(shares[:l.needed()], nil)
	return bytes.Clone(whole[:l.Notice]), whole[l.Notice:][:l.File]
}
