package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// tableSuffix ends as the journal's does, so that `*.stories` is all of a relay's stories.
	tableSuffix = "-ended.stories"
	// bucketStories make a read of 2 KB, and one read in vain for each 2,000 tables that lack an item.
	bucketStories = 32
)

// A table is a file of ended stories that is never changed. It is a hash table: a frame for each bucket, after one for the head.
// Only the head is kept in memory, at a little over 2 bytes a story, and it tells almost surely whether the file has an item.
type table struct {
	number           uint64
	rank             uint64    // as in the journal
	earliest, latest item.Time // of the expiries
	salt             uint64    // so that no client can fill one bucket
	buckets          []bucket  // and one more, for the end
	prints           []uint16  // of the items, in the order of the file
	start            int64     // of the first bucket
	damaged          atomic.Bool
}

// A bucket is where its stories begin, among the prints and in the file.
type bucket struct{ print, offset uint32 }

func tableName(number uint64) string { return fmt.Sprintf("%012d%s", number, tableSuffix) }

// Busy reports whether a relay's folder has a table, which it has only if the relay has lately taken over 80 items a second.
func Busy(disk vfs.FS, path string) bool {
	names, _ := folder{disk, path}.list(tableSuffix) // OpenLog reports any error
	return len(names) > 0
}

func (t *table) name() string { return tableName(t.number) }

func (t *table) hash(id item.ID) (bucket int, print uint16) {
	h := binary.LittleEndian.Uint64(id[:]) * t.salt
	return int(h >> 32 * uint64(len(t.buckets)-1) >> 32), uint16(h >> 16)
}

// spans reports whether the table could have an item with some expiry, or with any for 0.
func (t *table) spans(expiry item.Time) bool {
	return len(t.buckets) > 0 && (expiry == 0 || expiry >= t.earliest && expiry <= t.latest)
}

// mayHave reads nothing.
func (t *table) mayHave(id item.ID) bool {
	b, print := t.hash(id)
	return slices.Contains(t.prints[t.buckets[b].print:t.buckets[b+1].print], print)
}

// writeTable makes a table durable, whole or not at all.
func (d folder) writeTable(number, rank uint64, endings []filing) (*table, error) {
	t := &table{number: number, rank: rank, earliest: math.MaxInt64, salt: rand.Uint64() | 1, buckets: make([]bucket, len(endings)/bucketStories+2)}
	places := make([][]int32, len(t.buckets)-1)
	for i, e := range endings {
		b, _ := t.hash(e.id)
		places[b], t.earliest, t.latest = append(places[b], int32(i)), min(t.earliest, e.expiry), max(t.latest, e.expiry)
		t.rank = max(t.rank, uint64(e.expiry), uint64(e.renewed))
	}
	t.prints = make([]uint16, 0, len(endings))
	records := make([][][]byte, len(places))
	var stories []core.Story
	for b := range places {
		stories = stories[:0]
		for _, i := range places[b] {
			_, print := t.hash(endings[i].id)
			stories, t.prints = append(stories, endings[i].story(endings[i].id)), append(t.prints, print)
		}
		records[b] = storiesRecord(stories).parts
		t.buckets[b+1] = bucket{uint32(len(t.prints)), t.buckets[b].offset + uint32(headerBytes+lengthOf(records[b]))}
	}
	f, head := newFramer(t.name()), t.encodeHead()
	t.start = int64(headerBytes + len(head))
	parts := f.frame([][]byte{head})
	for b, r := range records {
		f.written = t.start + int64(t.buckets[b].offset)
		parts = append(parts, f.frame(r)...)
	}
	return t, d.install("table."+partial, t.name(), parts...)
}

func (t *table) encodeHead() []byte {
	w := codec.AppendTo(nil)
	w.Uint(t.rank)
	w.Int(int64(t.earliest))
	w.Int(int64(t.latest))
	w.Uint(t.salt)
	w.Count(len(t.buckets) - 1)
	for b, next := range t.buckets[1:] {
		w.Uint(uint64(next.print - t.buckets[b].print))
		w.Uint(uint64(next.offset - t.buckets[b].offset))
	}
	head, _ := binary.Append(w.Buffer(), binary.LittleEndian, t.prints) // they have a fixed size
	return head
}

func (t *table) decodeHead(head []byte) error {
	r := codec.NewReader(head)
	t.rank, t.earliest, t.latest, t.salt = r.Uint(), item.Time(r.Int()), item.Time(r.Int()), r.Uint()
	buckets := make([]bucket, 1+r.Count("buckets", len(head), 2))
	for b := range buckets[1:] {
		buckets[b+1] = bucket{buckets[b].print + uint32(r.Uint()), buckets[b].offset + uint32(r.Uint())}
	}
	prints := r.Bytes(2 * int(buckets[len(buckets)-1].print))
	if err := r.Finish(); err != nil {
		return fmt.Errorf("%s is in a format that this version can't read: %w", t.name(), err)
	}
	t.buckets, t.prints, t.start = buckets, make([]uint16, len(prints)/2), int64(headerBytes+len(head))
	_, err := binary.Decode(prints, binary.LittleEndian, t.prints)
	return err
}

// loadHead reads none of the stories. After an error the table has none.
func (t *table) loadHead(dir folder) error {
	head, err := t.readFrame(dir, 0)
	if errors.Is(err, syscall.EIO) { // of this file, or of the whole disk?
		if _, err = dir.read(t.name()); err == nil {
			head, err = t.readFrame(dir, 0)
		}
	}
	if err != nil {
		return err
	}
	return t.decodeHead(head)
}

// find reads an item's bucket.
func (t *table) find(dir folder, id item.ID) (_ core.Story, found bool, _ error) {
	b, _ := t.hash(id)
	payload, err := t.readFrame(dir, t.start+int64(t.buckets[b].offset))
	if err != nil {
		return core.Story{}, false, err
	}
	stories, err := decodeStories(payload)
	if i := slices.IndexFunc(stories, func(s core.Story) bool { return s.ID == id }); i >= 0 && err == nil {
		return stories[i], true, nil
	}
	return core.Story{}, false, err
}

// readFrame opens the file each time, since a gateway has hundreds, and its descriptors are for clients.
func (t *table) readFrame(dir folder, offset int64) ([]byte, error) {
	file, err := dir.fs.Open(dir.join(t.name()))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	payload, err := newFramer(t.name()).readAt(file, offset)
	if payload == nil && (err == nil || errors.Is(err, io.EOF)) {
		err = &CorruptError{File: dir.join(t.name()), Offset: offset, Bytes: headerBytes}
	}
	return payload, err
}

// readAt returns the payload of the frame at an offset, or nil if that is not intact.
func (f framer) readAt(file vfs.File, offset int64) ([]byte, error) {
	start := make([]byte, headerBytes)
	if n, err := file.ReadAt(start, offset); n < len(start) {
		return nil, err
	}
	h, ok := f.parseHeader(start, offset)
	if !ok {
		return nil, nil
	}
	payload := make([]byte, h.length)
	if n, err := file.ReadAt(payload, offset+headerBytes); n < len(payload) {
		return nil, err
	} else if !h.matches(payload) {
		return nil, nil
	}
	return payload, nil
}
