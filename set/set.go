package set

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/blake3"

	"github.com/tidewater-chain/tidewater/item"
)

// Statement is a proof's whole public input. It says that every item under
// Root is valid; the proof covers those that expire after Cutoff.
type Statement struct {
	Root   item.Hash
	Cutoff item.Time
}

// Root commits to rows, given in order.
func Root(heads []Head) item.Hash {
	b := append(make([]byte, 0, 1+40*len(heads)), 'T')
	for _, h := range heads {
		b = append(h.append(b), h.Root[:]...)
	}
	return blake3.Sum256(b)
}

// RootHashes is how many 64-byte compressions a circuit does for Root.
func RootHashes(rows int) int { return compressions(1 + 40*rows) }

// Set is a grid of segments. The zero value is the empty set.
type Set struct {
	rows []*Row // in order
}

// FromRows returns the set of these rows, which must be in order. It keeps the slice.
func FromRows(rows []*Row) (Set, error) {
	for i := 1; i < len(rows); i++ {
		if rows[i].ID().Compare(rows[i-1].ID()) <= 0 {
			return Set{}, fmt.Errorf("row %v cannot follow row %v", rows[i].ID(), rows[i-1].ID())
		}
	}
	return Set{rows}, nil
}

// Of returns the set of these segments, in any order. Of two with one name, the first is kept.
func Of(segments ...*Segment) (Set, error) {
	type entry struct { // so that sorting a block's worth doesn't visit each segment again and again
		Name
		index int
	}
	entries := make([]entry, len(segments))
	for i, s := range segments {
		entries[i] = entry{s.Name(), i}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(a.Compare(b.Name), a.index-b.index) })
	entries = slices.CompactFunc(entries, func(a, b entry) bool { return a.Name == b.Name })
	sorted := make([]*Segment, len(entries))
	for i, e := range entries {
		sorted[i] = segments[e.index]
	}
	var s Set
	for len(sorted) > 0 {
		n := 1
		for n < len(sorted) && sorted[n].Name().Row() == sorted[0].Name().Row() {
			n++
		}
		row, err := NewRow(sorted[:n:n])
		if err != nil {
			return Set{}, err
		}
		s.rows, sorted = append(s.rows, row), sorted[n:]
	}
	return s, nil
}

// Rows lists the rows in order. The caller must not change it.
func (s Set) Rows() []*Row { return s.rows }

// Row returns the row with a name, or nil.
func (s Set) Row(id RowID) *Row {
	i, found := slices.BinarySearchFunc(s.rows, id, func(r *Row, id RowID) int { return r.head.Compare(id) })
	if !found {
		return nil
	}
	return s.rows[i]
}

// Filter returns the set of the rows that keep picks.
func (s Set) Filter(keep func(*Row) bool) Set {
	return Set{slices.DeleteFunc(slices.Clone(s.rows), func(r *Row) bool { return !keep(r) })}
}

// Segment returns the segment with a name, or nil.
func (s Set) Segment(n Name) *Segment { return s.Row(n.Row()).Segment(n.Origin) }

// Segments yields every segment, in order.
func (s Set) Segments() iter.Seq[*Segment] {
	return func(yield func(*Segment) bool) {
		for _, r := range s.rows {
			for _, segment := range r.segments {
				if !yield(segment) {
					return
				}
			}
		}
	}
}

// Heads lists the rows' heads.
func (s Set) Heads() []Head {
	heads := make([]Head, len(s.rows))
	for i, r := range s.rows {
		heads[i] = r.head
	}
	return heads
}

// Statement returns the statement of the set at a cutoff.
func (s Set) Statement(cutoff item.Time) Statement {
	return Statement{Root: Root(s.Heads()), Cutoff: cutoff}
}
