package chain

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
	"github.com/zeebo/blake3"
)

const (
	printBytes  = 4
	repeatBytes = 6 // origin, position in the segment, and how many heights ago
)

// Settlement names the segments of a batch, at four bytes each. It is immutable.
//
// A print stands for each digest. Its salt is the batch's root, which nobody
// knows until the digests are fixed; and only a hostile origin has a second
// segment under one name, so at worst it costs that origin its own segment.
type Settlement struct {
	head    Head
	printer *set.Printer
	rows    []SettledRow
	encoded []byte
}

// SettledRow is the part of a settlement that concerns one tick.
type SettledRow struct {
	Tick    set.Tick
	Origins set.Bitmap

	prints  []byte // by rising origin
	repeats []byte // the live items that an earlier batch included, in order
}

func printerFor(root item.Hash) *set.Printer { return set.NewPrinter(set.Salt(root[:])) }

func writeRow(w *codec.Writer, last *set.Tick, row *set.Row, printer *set.Printer, repeats []byte) {
	w.Tick(row.Tick(), last)
	w.Bitmap(row.Origins())
	for _, s := range row.Segments() {
		w.Prints([]set.Print{printer.Print(s)})
	}
	w.Count(len(repeats) / repeatBytes)
	w.Bytes(repeats)
}

// repeatKey orders repeats as the items are ordered.
func repeatKey(origin, position int) uint32 { return uint32(origin)<<16 | uint32(position) }

func appendRepeat(b []byte, origin, position int, heightsAgo uint64) []byte {
	b = binary.BigEndian.AppendUint32(b, repeatKey(origin, position))
	return binary.BigEndian.AppendUint16(b, uint16(heightsAgo))
}

// ParseSettlement decodes the settlement that a head binds. It keeps the slice.
func ParseSettlement(head Head, encoded []byte) (*Settlement, error) {
	if blake3.Sum256(encoded) != head.Settlement {
		return nil, fmt.Errorf("%w: the settlement is not that of batch %d", ErrMalformed, head.Height)
	}
	const minRowBytes = 3 + printBytes
	r := codec.NewReader(encoded)
	rows := make([]SettledRow, r.Count("rows", MaxSegments, minRowBytes))
	var last set.Tick
	for i := range rows {
		row := &rows[i]
		row.Tick, row.Origins = r.Tick(&last), r.Bitmap(set.MaxOrigins)
		row.prints = r.Bytes(printBytes * row.Origins.Len())
		row.repeats = r.Bytes(repeatBytes * r.Count("repeats", MaxItems, repeatBytes))
		if row.Origins.Empty() || i > 0 && row.Tick <= rows[i-1].Tick {
			r.Failf("row %d is empty or out of order", row.Tick)
		}
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: settlement: %w", ErrMalformed, err)
	}
	return &Settlement{head: head, printer: printerFor(head.Root), rows: rows, encoded: encoded}, nil
}

// Bytes returns the settlement's encoding. The caller must not change it.
func (s *Settlement) Bytes() []byte { return s.encoded }

// Rows lists the rows by rising tick. The caller must not change it.
func (s *Settlement) Rows() []SettledRow { return s.rows }

// Names yields the names of the settled segments, in order.
func (s *Settlement) Names() iter.Seq[set.Name] {
	return func(yield func(set.Name) bool) {
		for _, row := range s.rows {
			for origin := range row.Origins.All() {
				if !yield(set.Name{Tick: row.Tick, Origin: origin}) {
					return
				}
			}
		}
	}
}

// Len counts the settled segments.
func (s *Settlement) Len() (n int) {
	for _, row := range s.rows {
		n += len(row.prints) / printBytes
	}
	return n
}

func (s *Settlement) row(tick set.Tick) *SettledRow {
	i, found := slices.BinarySearchFunc(s.rows, tick, func(r SettledRow, t set.Tick) int { return cmp.Compare(r.Tick, t) })
	if !found {
		return &SettledRow{}
	}
	return &s.rows[i]
}

// Settles reports whether this very segment is in the batch, and not a rival of the same name.
func (s *Settlement) Settles(segment *set.Segment) bool {
	row, origin := s.row(segment.Name().Tick), segment.Name().Origin
	if !row.Origins.Has(origin) {
		return false
	}
	return set.Print(binary.BigEndian.Uint32(row.prints[printBytes*row.Origins.Rank(origin):])) == s.printer.Print(segment)
}

// IncludedAt returns the height at which an item of a settled segment was
// included. It returns 0 for an item that had expired by then, which is not to
// say that it was never included: only a [Verdict] can say that.
func (s *Settlement) IncludedAt(segment set.Name, position int, expiry item.Time) uint64 {
	if expiry <= s.head.Time {
		return 0
	}
	repeats, key := s.row(segment.Tick).repeats, repeatKey(segment.Origin, position)
	i, found := sort.Find(len(repeats)/repeatBytes, func(i int) int {
		return cmp.Compare(key, binary.BigEndian.Uint32(repeats[i*repeatBytes:]))
	})
	if !found {
		return s.head.Height
	}
	return s.head.Height - uint64(binary.BigEndian.Uint16(repeats[i*repeatBytes+4:]))
}
