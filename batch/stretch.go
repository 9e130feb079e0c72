package batch

import (
	"io"
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A Stretch is a run of a batch's included items, which can be read from the file without the rest.
type Stretch struct {
	Start, End uint32 // from the first item's body to the end of the last one's

	tick  set.Tick // of the first item's part
	left  uint32   // how many entries of that part follow the first item
	items uint32
}

// StretchBytes is what one takes in memory.
const StretchBytes = 24

// Stretches cuts the batch's items, as Items yields them, into runs of so many.
func (b *Batch) Stretches(items int) (all []Stretch) {
	w, count := codec.Measure(), 0
	b.encodeStart(&w)
	for i := range b.Parts {
		p, position := &b.Parts[i], -1
		b.encodePart(&w, i, func(e Entry, offset int) {
			for position++; p.Entries[position].Body == nil; position++ {
			}
			if count%items == 0 {
				all = append(all, Stretch{Start: uint32(offset), tick: p.Name.Tick, left: uint32(len(p.Entries) - position - 1)})
			}
			last := &all[len(all)-1]
			last.End, last.items, count = uint32(offset+len(e.Body)), last.items+1, count+1
		})
	}
	return all
}

var stretchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// IDs reads and hashes the stretch's items. If the file is damaged they are wrong or too few, so the caller must check them.
func (s Stretch) IDs(file io.ReaderAt) (ids []item.ID) {
	buffer := stretchBuffers.Get().(*[]byte)
	defer stretchBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], int(s.End-s.Start))
	piece := (*buffer)[:s.End-s.Start]
	n, _ := file.ReadAt(piece, int64(s.Start))
	r := codec.NewReader(piece[:n])
	ids = append(make([]item.ID, 0, s.items), r.SharedBody().ID())
	for left := int(s.left); r.OK() && r.More(); left-- {
		for ; left == 0 && r.OK(); left = r.Index("entries", anyNetwork.Items+1) {
			r.Name(&s.tick, anyNetwork.Origins)
			r.Label()
		}
		if r.Bool() {
			ids = append(ids, r.SharedBody().ID())
		} else {
			r.Hash()
		}
	}
	return ids
}
