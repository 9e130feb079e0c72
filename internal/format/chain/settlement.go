package chain

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	printBytes  = 4
	checkBytes  = 6  // the most that settledBytes has room for
	voidBytes   = 16 // of a void segment's digest
	repeatBytes = 6  // origin, position in the segment, and how many heights ago
)

// checked begins each part that has rows. Parts that were finalized before there were checks lack it, and no row can begin so.
var checked = []byte{0, 0}

// maxRows in one shard's part is all that a pool has room for, and twice a lifetime of the shortest ticks. Nine bytes make a row, and it can take 2 KB.
const maxRows = 512

// partsDepth has a leaf for every shard that any network may have, so a path is 224 bytes and needs no genesis to read.
var partsDepth = depthFor(set.MaxShards)

// Settlement names the segments of a batch, at ten bytes each, and its items, at eight. It is immutable.
//
// It has a part for each shard, under a root in the head. A builder has them
// all, and a relay only its own, which is enough for every story that it tells:
// a part names the repeats among its items, whichever shard they first came through.
//
// A print and a check stand for each digest. Their salt is the batch's root, which a proposer can vary. With
// prints alone it could match the two segments of a relay that runs twice, and both would pass for included.
//
// A void segment may have the name of one by the seat's next key, which must lose nothing by that.
// So it takes no name: its print is 0, which no segment has, and half of its digest stands for it.
type Settlement struct {
	head    Head
	printer *set.Printer
	rows    []SettledRow
	encoded []byte
	sieve   sieve

	shard int  // whose part was encoded, or allShards
	whole bool // one part is the whole if no other has rows, as in a network of one mesh
}

const allShards = -1

// SettledRow is what a settlement says about one row.
type SettledRow struct {
	set.RowID
	Origins set.Bitmap
	// Deferred are those of the origins whose segments have a barred item. They are in the batch, but not settled by it.
	Deferred set.Bitmap
	// Void are those of the origins whose segments were void by the roster before the batch.
	Void set.Bitmap

	digests []byte // of the void segments, by rising origin
	prints  []byte // by rising origin
	checks  []byte // likewise, or nil
	repeats []byte // the live items that an earlier batch included, in order
	tags    []byte // of the items that this batch includes, in order
}

func printerFor(root item.Hash) *set.Printer { return set.NewPrinter(set.Salt(root[:])) }

func checkOf(root item.Hash, s *set.Segment) [checkBytes]byte {
	t := tagOf(root, item.ID(s.Digest()))
	return [checkBytes]byte(t[:])
}

// settler writes a settlement's parts, from rows that are given in order.
type settler struct {
	root    item.Hash
	printer *set.Printer
	barring bool
	seats   *roster.Roster // or nil, if no segment is void
	parts   [set.MaxShards]codec.Writer
	last    [set.MaxShards]set.Tick
}

func (s *settler) add(row *set.Row, repeats, tags []byte, deferred set.Bitmap) {
	w := &s.parts[row.ID().Shard]
	if len(w.Buffer()) == 0 {
		w.Bytes(checked)
	}
	w.Tick(row.Tick(), &s.last[row.ID().Shard])
	w.Bitmap(row.Origins())
	var digests []byte
	for _, segment := range row.Segments() {
		p := s.printer.Print(segment)
		if digest := segment.Digest(); s.seats != nil && s.seats.Void(segment) {
			p, digests = 0, append(digests, digest[:voidBytes]...)
		}
		w.Prints([]set.Print{p})
	}
	w.Bytes(digests)
	for _, segment := range row.Segments() {
		check := checkOf(s.root, segment)
		w.Bytes(check[:])
	}
	w.Count(len(repeats) / repeatBytes)
	w.Bytes(repeats)
	w.Count(len(tags) / tagBytes)
	w.Bytes(tags)
	if s.barring {
		w.Bitmap(deferred)
	}
}

// finish returns the whole settlement's encoding, and its root.
func (s *settler) finish() ([]byte, item.Hash) {
	parts := make([][]byte, set.MaxShards)
	for shard := range parts {
		parts[shard] = s.parts[shard].Buffer()
	}
	return encodeWhole(parts), newTree(partsDepth, parts).root()
}

func encodeWhole(parts [][]byte) []byte {
	used, size := 0, binary.MaxVarintLen32*(2+len(parts))
	for shard, part := range parts {
		if len(part) > 0 {
			used, size = shard+1, size+len(part)
		}
	}
	w := codec.AppendTo(make([]byte, 0, size))
	w.Count(allShards + 1)
	w.Count(used)
	for _, part := range parts[:used] {
		w.Count(len(part))
		w.Bytes(part)
	}
	return w.Buffer()
}

// repeatKey orders repeats as the items are ordered.
func repeatKey(origin, position int) uint32 { return uint32(origin)<<16 | uint32(position) }

func appendRepeat(b []byte, origin, position int, heightsAgo uint64) []byte {
	b = binary.BigEndian.AppendUint32(b, repeatKey(origin, position))
	return binary.BigEndian.AppendUint16(b, uint16(heightsAgo))
}

// ParseSettlement decodes the whole settlement that a head binds. It keeps the slice.
func ParseSettlement(head Head, encoded []byte) (*Settlement, error) {
	s, err := parseSettlement(head, encoded)
	if err == nil && s.shard != allShards {
		return nil, fmt.Errorf("%w: only shard %d's part of settlement %d", ErrMalformed, s.shard, head.Height)
	}
	return s, err
}

// cutParts splits an encoding: all the parts, or one with its path. The others are nil.
func cutParts(encoded []byte) (shard int, parts [][]byte, path []byte, err error) {
	r := codec.NewReader(encoded)
	readPart := func() []byte { return r.Bytes(r.Count("bytes in a part", len(encoded), 1)) }
	shard, parts = r.Index("shard", set.MaxShards+1)-1, make([][]byte, set.MaxShards)
	if shard == allShards {
		for i := range r.Count("parts", set.MaxShards, 1) {
			parts[i] = readPart()
		}
	} else {
		parts[shard], path = readPart(), r.Bytes(hashBytes*partsDepth)
	}
	return shard, parts, path, r.Finish()
}

// errRows means that a settlement is its head's, and doesn't decode.
var errRows = fmt.Errorf("%w: settlement", ErrMalformed)

func parseSettlement(head Head, encoded []byte) (*Settlement, error) {
	shard, parts, path, err := cutParts(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: settlement: %w", ErrMalformed, err)
	}
	s := &Settlement{head: head, printer: printerFor(head.Root), encoded: encoded, shard: shard}
	s.whole = newTree(partsDepth, parts).root() == head.Settlement
	if shard == allShards && !s.whole || shard != allShards && Climb(shard, parts[shard], path) != head.Settlement {
		return nil, fmt.Errorf("%w: the settlement is not that of batch %d", ErrMalformed, head.Height)
	}
	for shard, part := range parts {
		if err := s.readRows(shard, part); err != nil {
			return nil, fmt.Errorf("%w of shard %d: %w", errRows, shard, err)
		}
	}
	slices.SortFunc(s.rows, func(a, b SettledRow) int { return a.Compare(b.RowID) })
	return s, nil
}

func (s *Settlement) readRows(shard int, part []byte) error {
	part, hasChecks := bytes.CutPrefix(part, checked)
	r, earlier := codec.NewReader(part), len(s.rows)
	for last, before := set.Tick(0), set.Tick(-1); r.More(); before = last {
		row := SettledRow{RowID: set.RowID{Tick: r.Tick(&last), Shard: shard}, Origins: r.Bitmap(set.MaxOrigins)}
		row.Origins = slices.Clone(row.Origins) // it was read into room for every origin, 2 KB, and is kept for minutes
		row.prints = r.Bytes(printBytes * row.Origins.Len())
		row.findVoid()
		row.digests = r.Bytes(voidBytes * row.Void.Len())
		if hasChecks {
			row.checks = r.Bytes(checkBytes * row.Origins.Len())
		}
		row.repeats = r.Bytes(repeatBytes * r.Count("repeats", len(part), repeatBytes))
		row.tags = r.Bytes(tagBytes * r.Count("tags", len(part), tagBytes))
		if s.head.bars() {
			row.Deferred = slices.Clone(r.Bitmap(set.MaxOrigins))
		}
		if row.Origins.Empty() || row.Tick <= before {
			r.Failf("row %v is empty or out of order", row.RowID)
		}
		if s.rows = append(s.rows, row); len(s.rows)-earlier > maxRows {
			r.Failf("over %d rows", maxRows)
		}
	}
	return r.Finish()
}

func (r *SettledRow) findVoid() {
	prints := r.prints
	for origin := range r.Origins.All() {
		if len(prints) < printBytes {
			return
		}
		if binary.BigEndian.Uint32(prints) == 0 {
			r.Void.Add(origin)
		}
		prints = prints[printBytes:]
	}
}

// Taken are the origins whose cells the batch settles, so that no node wants a segment for them any more.
func (r *SettledRow) Taken() set.Bitmap {
	taken := r.Origins.Minus(r.Deferred)
	taken.Take(r.Void)
	return taken
}

// Whole reports whether every shard's part is here.
func (s *Settlement) Whole() bool { return s.whole }

// part encodes one shard's part of a whole settlement.
func (s *Settlement) part(shard int) []byte {
	_, parts, _, _ := cutParts(s.encoded) // it has been parsed before
	var w codec.Writer
	w.Count(shard + 1)
	w.Count(len(parts[shard]))
	w.Bytes(parts[shard])
	w.Bytes(newTree(partsDepth, parts).path(shard))
	return w.Buffer()
}

// Bytes returns the settlement's encoding. The caller must not change it.
func (s *Settlement) Bytes() []byte { return s.encoded }

// Rows lists the rows in order. The caller must not change it.
func (s *Settlement) Rows() []SettledRow { return s.rows }

// Names yields the names of the settled segments, in order.
func (s *Settlement) Names() iter.Seq[set.Name] {
	return func(yield func(set.Name) bool) {
		for _, row := range s.rows {
			for origin := range row.Origins.All() {
				if !yield(row.Cell(origin)) {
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

// noRow is never changed.
var noRow SettledRow

func (s *Settlement) row(id set.RowID) *SettledRow {
	i, found := slices.BinarySearchFunc(s.rows, id, func(r SettledRow, id set.RowID) int { return r.Compare(id) })
	if !found {
		return &noRow
	}
	return &s.rows[i]
}

// Settles reports whether the batch has a segment, and leaves nothing of it to carry.
func (s *Settlement) Settles(segment *set.Segment) bool {
	return s.Has(segment) && !s.Defers(segment.Name())
}

// Defers reports whether the batch has a segment of that name, and has barred some live item of it.
func (s *Settlement) Defers(name set.Name) bool {
	return s.head.bars() && s.row(name.Row()).Deferred.Has(name.Origin)
}

// HasRival reports whether the batch has given this segment's name to another.
func (s *Settlement) HasRival(segment *set.Segment) bool {
	row, origin := s.row(segment.Name().Row()), segment.Name().Origin
	return row.Origins.Has(origin) && !row.Void.Has(origin) && !s.Has(segment)
}

// Has reports whether this very segment is in the batch, and not a rival of the same name.
func (s *Settlement) Has(segment *set.Segment) bool {
	row, origin := s.row(segment.Name().Row()), segment.Name().Origin
	if !row.Origins.Has(origin) {
		return false
	}
	if row.Void.Has(origin) {
		digest := segment.Digest()
		return [voidBytes]byte(row.digests[voidBytes*row.Void.Rank(origin):]) == [voidBytes]byte(digest[:])
	}
	rank := row.Origins.Rank(origin)
	return set.Print(binary.BigEndian.Uint32(row.prints[printBytes*rank:])) == s.printer.Print(segment) &&
		(row.checks == nil || [checkBytes]byte(row.checks[checkBytes*rank:]) == checkOf(s.head.Root, segment))
}

// HasDigest is Has for a caller that has not kept the segment. It goes by the check alone, and is false in a part that has none.
func (s *Settlement) HasDigest(name set.Name, digest item.Hash) bool {
	row := s.row(name.Row())
	if !row.Origins.Has(name.Origin) || row.checks == nil {
		return false
	}
	tag := tagOf(s.head.Root, item.ID(digest))
	return bytes.HasPrefix(row.checks[checkBytes*row.Origins.Rank(name.Origin):], tag[:checkBytes])
}

// IncludedAt returns the height at which an item of one of the batch's segments was
// included. It returns 0 for an item that the batch barred or was too late for, which is not to
// say that it was never included: only a [Verdict] can say that.
func (s *Settlement) IncludedAt(segment set.Name, position int, expiry item.Time) uint64 {
	if s.head.tooLateFor(expiry) {
		return 0
	}
	repeats, key := s.row(segment.Row()).repeats, repeatKey(segment.Origin, position)
	i, found := sort.Find(len(repeats)/repeatBytes, func(i int) int {
		return cmp.Compare(key, binary.BigEndian.Uint32(repeats[i*repeatBytes:]))
	})
	if !found {
		return s.head.Height
	}
	return s.head.Height - uint64(binary.BigEndian.Uint16(repeats[i*repeatBytes+4:]))
}
