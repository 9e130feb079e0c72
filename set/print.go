package set

import (
	"encoding/binary"

	"github.com/zeebo/blake3"
)

// Print is a short stand-in for a digest. It tells apart two segments with one
// name, which only a hostile origin makes. It is never 0.
type Print uint32

// Salt keys prints. An origin that doesn't know it can't aim for a collision.
type Salt [16]byte

// Printer computes prints under one salt. It is a multilinear hash, so any two
// digests collide under about one salt in 2^32, at eight multiplications each.
type Printer [8]uint64

// NewPrinter expands a salt.
func NewPrinter(salt Salt) *Printer {
	var p Printer
	key := blake3.Sum512(append([]byte{'P'}, salt[:]...))
	for i := range p {
		p[i] = binary.LittleEndian.Uint64(key[8*i:])
	}
	return &p
}

// Print returns the print of a segment's digest.
func (p *Printer) Print(s *Segment) Print {
	var sum uint64
	for i, k := range p {
		sum += k * uint64(binary.LittleEndian.Uint32(s.digest[4*i:]))
	}
	return max(1, Print(sum>>32))
}
