package set

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/zeebo/blake3"

	"github.com/tidewater-chain/tidewater/item"
)

// RowID names a row.
type RowID struct {
	Tick  Tick
	Shard int
}

func (id RowID) String() string {
	if id.Shard == 0 {
		return fmt.Sprint(id.Tick)
	}
	return fmt.Sprintf("%d.%d", id.Tick, id.Shard)
}

// Compare orders rows by tick, and then by shard.
func (id RowID) Compare(other RowID) int {
	if id.Tick != other.Tick {
		return cmp.Compare(id.Tick, other.Tick)
	}
	return id.Shard - other.Shard
}

// Cell names an origin's cell in the row.
func (id RowID) Cell(origin int) Name { return Name{id.Tick, id.Shard, origin} }

// append adds the form that is hashed: 16 bits of shard, and 48 of tick.
func (id RowID) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(b, uint64(id.Shard)<<48|uint64(id.Tick)&(1<<48-1))
}

// Head is all that a statement says about a row.
type Head struct {
	RowID
	Root item.Hash
}

// Row is the segments of one tick in one shard, at most one for each origin.
type Row struct {
	head     Head
	origins  Bitmap
	segments []*Segment // by rising origin
}

// NewRow commits to one or more segments of one row, given by rising origin.
// It keeps the slice.
func NewRow(segments []*Segment) (*Row, error) {
	if len(segments) == 0 {
		return nil, errors.New("a row needs at least one segment")
	}
	r := &Row{head: Head{RowID: segments[0].Name().Row()}, segments: segments}
	r.origins = make(Bitmap, 0, segments[len(segments)-1].Name().Origin>>6+1)
	last := -1
	for _, s := range segments {
		name := s.Name()
		if name.Row() != r.head.RowID || name.Origin <= last || name.Origin >= MaxOrigins {
			return nil, fmt.Errorf("segment %v cannot follow origin %d in row %v", name, last, r.head.RowID)
		}
		last = name.Origin
		r.origins.Add(last)
	}
	r.head.Root = r.hash()
	return r, nil
}

// scratch holds buffers for hashing: a full row is over 100 KB, and BLAKE3 uses
// its vector code only when it is given long inputs.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

func (r *Row) hash() item.Hash {
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	b := append((*buffer)[:0], 'R')
	b = r.head.append(b)
	b = binary.BigEndian.AppendUint16(b, uint16(len(r.origins)))
	for _, w := range r.origins {
		b = binary.LittleEndian.AppendUint64(b, w)
	}
	for _, s := range r.segments {
		b = append(b, s.digest[:]...)
	}
	*buffer = b
	return blake3.Sum256(b)
}

// Hashes is how many 64-byte compressions a circuit does to open or to build the row.
func (r *Row) Hashes() int { return compressions(11 + 8*len(r.origins) + 32*len(r.segments)) }

// compressions counts BLAKE3's work: a call for each block, and one to join each further 1 KiB chunk.
func compressions(bytes int) int { return (bytes+63)/64 + (bytes-1)/1024 }

// ID returns the row's name.
func (r *Row) ID() RowID { return r.head.RowID }

// Head returns the row's name and root.
func (r *Row) Head() Head { return r.head }

// Tick returns the tick that the segments share.
func (r *Row) Tick() Tick { return r.head.Tick }

// Origins says which cells are filled; none, in a nil row. The caller must not change it.
func (r *Row) Origins() Bitmap {
	if r == nil {
		return nil
	}
	return r.origins
}

// Segments lists the segments by rising origin; none, in a nil row. The caller must not change it.
func (r *Row) Segments() []*Segment {
	if r == nil {
		return nil
	}
	return r.segments
}

// Stubs returns an equal row that keeps no bodies alive: r itself, if it has none.
func (r *Row) Stubs() *Row {
	if !slices.ContainsFunc(r.segments, func(s *Segment) bool { return !s.IsStub() }) {
		return r
	}
	stubs, segments := make([]Segment, len(r.segments)), make([]*Segment, len(r.segments))
	for i, s := range r.segments {
		stubs[i] = *Stub(s.Name(), s.digest)
		segments[i] = &stubs[i]
	}
	return &Row{head: r.head, origins: r.origins, segments: segments}
}

// Pick returns the segments that the row has from the given origins, in order.
// Its cost follows the number picked, and not the length of the row.
func (r *Row) Pick(origins Bitmap) []*Segment {
	picked, before := make([]*Segment, 0, origins.Common(r.Origins())), 0
	for i, filled := range r.Origins() {
		for wanted := filled & origins.word(i); wanted != 0; wanted &= wanted - 1 {
			below := (wanted & -wanted) - 1
			picked = append(picked, r.segments[before+bits.OnesCount64(filled&below)])
		}
		before += bits.OnesCount64(filled)
	}
	return picked
}

// Segment returns an origin's segment, or nil.
func (r *Row) Segment(origin int) *Segment {
	if !r.Origins().Has(origin) {
		return nil
	}
	return r.segments[r.origins.Rank(origin)]
}
