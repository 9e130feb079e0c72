package builder

import (
	"iter"

	"github.com/tidewater-chain/tidewater/set"
)

// A proposal after a halt looks at some 400,000 segments. A map of their names would miss the cache at each, so these tables are arrays.

// bySeat has a value for each origin.
type bySeat[T any] [][]T

// at is good until the next call.
func (t *bySeat[T]) at(name set.Name) *T { return grown(grown((*[][]T)(t), name.Shard), name.Origin) }

func (t bySeat[T]) all() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, shard := range t {
			for i := range shard {
				if !yield(&shard[i]) {
					return
				}
			}
		}
	}
}

// byCell has a value for each name. It is quickest if neighbours are asked for in a row.
type byCell[T any] struct {
	rows   map[set.RowID]*[]T
	lastID set.RowID
	last   *[]T
}

func (t *byCell[T]) row(id set.RowID) *[]T {
	if t.last == nil || id != t.lastID {
		t.lastID, t.last = id, t.rows[id]
	}
	return t.last
}

// at is good until the next call.
func (t *byCell[T]) at(name set.Name) *T {
	if t.rows == nil {
		t.rows = map[set.RowID]*[]T{}
	}
	if t.row(name.Row()) == nil {
		t.last = new([]T)
		t.rows[name.Row()] = t.last
	}
	return grown(t.last, name.Origin)
}

func (t *byCell[T]) get(name set.Name) (value T) {
	if row := t.row(name.Row()); row != nil && name.Origin < len(*row) {
		return (*row)[name.Origin]
	}
	return value
}

func grown[T any](list *[]T, i int) *T {
	if i >= len(*list) {
		*list = append(*list, make([]T, i+1-len(*list))...)
	}
	return &(*list)[i]
}
