package set

import (
	"iter"
	"math/bits"
	"slices"
)

// Bitmap is a set of origins: origin i is bit i%64 of word i/64. Missing words
// are zero, so nil is the empty set. Only Add, Remove, Take and Strike change their receiver.
//
// A row of the largest roster is a few hundred bytes and usually dense, which
// is where plain words beat a compressed bitmap.
type Bitmap []uint64

// Has reports whether origin is in b.
func (b Bitmap) Has(origin int) bool { return b.word(origin>>6)>>(origin&63)&1 != 0 }

// Add puts origin in b.
func (b *Bitmap) Add(origin int) {
	if short := origin>>6 + 1 - len(*b); short > 0 {
		*b = append(*b, make(Bitmap, short)...)
	}
	(*b)[origin>>6] |= 1 << (origin & 63)
}

// Remove takes origin out of b.
func (b Bitmap) Remove(origin int) {
	if origin>>6 < len(b) {
		b[origin>>6] &^= 1 << (origin & 63)
	}
}

// Take removes, in place, the origins that are in c.
func (b *Bitmap) Take(c Bitmap) {
	for i := range min(len(*b), len(c)) {
		(*b)[i] &^= c[i]
	}
	*b = b.trimmed()
}

// Strike removes, in place, the origins that are in c but neither in d nor in e.
func (b Bitmap) Strike(c, d, e Bitmap) {
	for i := range b {
		b[i] &^= c.word(i) &^ (d.word(i) | e.word(i))
	}
}

// Len counts the origins in b.
func (b Bitmap) Len() int {
	n := 0
	for _, w := range b {
		n += bits.OnesCount64(w)
	}
	return n
}

// Common counts the origins that are in both b and c.
func (b Bitmap) Common(c Bitmap) int {
	n := 0
	for i := range min(len(b), len(c)) {
		n += bits.OnesCount64(b[i] & c[i])
	}
	return n
}

// Empty reports whether b has no origin.
func (b Bitmap) Empty() bool { return len(b.trimmed()) == 0 }

// Equal reports whether b and c have the same origins.
func (b Bitmap) Equal(c Bitmap) bool { return slices.Equal(b.trimmed(), c.trimmed()) }

// Within reports whether every origin of b is in c.
func (b Bitmap) Within(c Bitmap) bool {
	for i, w := range b {
		if w&^c.word(i) != 0 {
			return false
		}
	}
	return true
}

// WithinEither reports whether each origin of b is in c or in d.
func (b Bitmap) WithinEither(c, d Bitmap) bool {
	for i, w := range b {
		if w &^= c.word(i); w != 0 && w&^d.word(i) != 0 {
			return false
		}
	}
	return true
}

// End returns one more than the highest origin in b, or 0.
func (b Bitmap) End() int {
	b = b.trimmed()
	if len(b) == 0 {
		return 0
	}
	return (len(b)-1)*64 + bits.Len64(b[len(b)-1])
}

// Or returns the union.
func (b Bitmap) Or(c Bitmap) Bitmap {
	out := make(Bitmap, max(len(b), len(c)))
	for i := range out {
		out[i] = b.word(i) | c.word(i)
	}
	return out
}

// And returns the intersection.
func (b Bitmap) And(c Bitmap) Bitmap {
	out := make(Bitmap, min(len(b), len(c)))
	for i := range out {
		out[i] = b[i] & c[i]
	}
	return out.trimmed()
}

// Minus returns the origins of b that are not in c.
func (b Bitmap) Minus(c Bitmap) Bitmap {
	if b.Within(c) {
		return nil // the usual case, for rows on which two nodes already agree
	}
	out := make(Bitmap, len(b))
	for i, w := range b {
		out[i] = w &^ c.word(i)
	}
	return out.trimmed()
}

// First returns the lowest n origins of b.
func (b Bitmap) First(n int) (first Bitmap) {
	if b.Len() <= n {
		return b
	}
	for origin := range b.All() {
		if n--; n < 0 {
			break
		}
		first.Add(origin)
	}
	return first
}

// All yields the origins in rising order. The loop may Remove the origin that it was given.
func (b Bitmap) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, w := range b {
			for ; w != 0; w &= w - 1 {
				if !yield(i<<6 | bits.TrailingZeros64(w)) {
					return
				}
			}
		}
	}
}

// Rank counts the origins of b below one that it has.
func (b Bitmap) Rank(origin int) int {
	return b[:origin>>6].Len() + bits.OnesCount64(b[origin>>6]&(1<<(origin&63)-1))
}

func (b Bitmap) word(i int) uint64 {
	if uint(i) < uint(len(b)) {
		return b[i]
	}
	return 0
}

func (b Bitmap) trimmed() Bitmap {
	for len(b) > 0 && b[len(b)-1] == 0 {
		b = b[:len(b)-1]
	}
	return b
}
