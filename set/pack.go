package set

import (
	"bytes"
	"math/bits"
)

// Pack replaces each segment with an equal one that shares no memory with it.
//
// Those of one row whose lifetimes are within a factor of two get one allocation
// between them, which stays until the last of them goes. So packing at most
// doubles how long a segment that is kept until it expires takes memory, and
// the garbage collector has a few thousand objects to visit instead of two a segment.
func Pack(segments []*Segment, cadence Cadence) {
	type class struct {
		row          RowID
		lifetimeBits int
	}
	places := make(map[class][]int)
	for i, s := range segments {
		c := class{row: s.Name().Row()}
		if !s.IsStub() {
			c.lifetimeBits = bits.Len64(uint64(s.expiry - cadence.Start(c.row.Tick)))
		}
		places[c] = append(places[c], i)
	}
	for _, group := range places {
		parts := make([][]byte, len(group))
		for i, place := range group {
			parts[i] = segments[place].bodies
		}
		copies, bodies, f := make([]Segment, len(group)), bytes.Join(parts, nil), alone
		if len(group) > 1 {
			f = packed
		}
		for i, place := range group {
			copies[i] = *segments[place]
			if size := len(parts[i]); size > 0 {
				copies[i].bodies, bodies = bodies[:size:size], bodies[size:]
				copies[i].setForm(f)
			}
			segments[place] = &copies[i]
		}
	}
}

// Packed reports whether the segment's bodies share memory with another's, and so keep it.
func (s *Segment) Packed() bool { return s.form() == packed }

// Unpacked returns an equal segment that keeps no other's bodies: s itself, if it is not packed.
func (s *Segment) Unpacked() *Segment {
	if !s.Packed() {
		return s
	}
	single := *s
	single.bodies = bytes.Clone(s.bodies)
	single.setForm(alone)
	return &single
}
