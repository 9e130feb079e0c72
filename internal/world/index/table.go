package index

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/item"
)

// A table is one batch's index, a hash table that is read a bucket at a time:
//
//	i64  the batch's time, and u32 its checksum
//	for each field and each bucket, a slot: u32 where its entries start, u32 where they end, u32 a checksum of the slot's place and the entries
//	entries: u32 the hash of the field's value, u32 the item's offset in the batch's file, u32 the hash of its ID
//
// Whatever is read is checked, the item too, so damage is never taken for absence.
const (
	// bucketBits gives a rated batch a hundred entries, or about 1 KB, in each bucket.
	bucketBits = 11
	slots      = int(fields) << bucketBits

	headerBytes = 12
	slotBytes   = 12
	entryBytes  = 12
	// maxBucketBytes keeps a damaged slot from asking for gigabytes. It is above the items of any batch.
	maxBucketBytes = batch.MaxFileBytes / item.HeaderSize * entryBytes
)

var (
	errDamaged = errors.New("the index or its batch is damaged")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	be         = binary.BigEndian
)

func hashOf(value *item.Hash) uint32 { return crc32.Checksum(value[:], castagnoli) }

func slotOf(f Field, hash uint32) int { return int(f)<<bucketBits | int(hash>>(32-bucketBits)) }

func checksum(height uint64, slot int, data []byte) uint32 {
	return crc32.Update(^uint32(height*uint64(slots+1)+uint64(slot)), castagnoli, data)
}

// A row is what the table has of one item.
type row struct {
	offset uint32
	hashes [fields]uint32
}

func rowsOf(b *batch.Batch) []row {
	rows := make([]row, 0, b.Len())
	var value item.Hash // outside the loop, since hashing moves it to the heap
	b.Locate(func(e batch.Entry, offset int) {
		r := row{offset: uint32(offset)}
		for f := range fields {
			value = f.of(e.ID, e.Body)
			r.hashes[f] = hashOf(&value)
		}
		rows = append(rows, r)
	})
	return rows
}

// tableOf indexes a batch's file. It counts each bucket's entries, and then writes them in place.
func tableOf(height uint64, b *batch.Batch) []byte {
	rows := rowsOf(b)
	var sizes [slots]int
	for _, r := range rows {
		for f, hash := range r.hashes {
			sizes[slotOf(Field(f), hash)] += entryBytes
		}
	}
	const headBytes = headerBytes + slots*slotBytes
	table, buckets, start := make([]byte, headBytes+len(rows)*int(fields)*entryBytes), make([][]byte, slots), headBytes
	for slot, size := range sizes {
		buckets[slot], start = table[start:start], start+size
	}
	for _, r := range rows {
		for f, hash := range r.hashes {
			bucket := &buckets[slotOf(Field(f), hash)]
			*bucket = be.AppendUint32(be.AppendUint32(be.AppendUint32(*bucket, hash), r.offset), r.hashes[ID])
		}
	}
	head := be.AppendUint64(table[:0], uint64(b.Time))
	head, start = be.AppendUint32(head, checksum(height, slots, head)), headBytes
	for slot, bucket := range buckets {
		head = be.AppendUint32(be.AppendUint32(head, uint32(start)), uint32(start+len(bucket)))
		head, start = be.AppendUint32(head, checksum(height, slot, bucket)), start+len(bucket)
	}
	return table
}

// table reads one height's table.
type table struct {
	file   io.ReaderAt
	height uint64
}

func (t table) read(offset, length int) ([]byte, error) {
	data := make([]byte, length)
	if n, err := t.file.ReadAt(data, int64(offset)); n < length {
		return nil, errors.Join(errDamaged, err)
	}
	return data, nil
}

func (t table) time() (item.Time, error) {
	header, err := t.read(0, headerBytes)
	if err != nil || checksum(t.height, slots, header[:8]) != be.Uint32(header[8:]) {
		return 0, errDamaged
	}
	return item.Time(be.Uint64(header)), nil
}

// An entry points at an item.
type entry struct{ offset, idHash uint32 }

// entries lists, in the batch's order, the items whose field may have a value.
func (t table) entries(f Field, value item.Hash) (found []entry, err error) {
	hash := hashOf(&value)
	slot, err := t.read(headerBytes+slotOf(f, hash)*slotBytes, slotBytes)
	if err != nil {
		return nil, err
	}
	start, end := int(be.Uint32(slot)), int(be.Uint32(slot[4:]))
	if end < start || end-start > maxBucketBytes {
		return nil, errDamaged
	}
	bucket, err := t.read(start, end-start)
	if err != nil || checksum(t.height, slotOf(f, hash), bucket) != be.Uint32(slot[8:]) {
		return nil, errDamaged
	}
	for e := range slices.Chunk(bucket, entryBytes) {
		if be.Uint32(e) == hash {
			found = append(found, entry{be.Uint32(e[4:]), be.Uint32(e[8:])})
		}
	}
	return found, nil
}

// body reads the item from its batch's file.
func (e entry) body(file io.ReaderAt) (item.Body, error) {
	data := make([]byte, item.MaxSize)
	n, _ := file.ReadAt(data, int64(e.offset)) // the last item is nearer than that to the end
	body, _, err := item.Cut(data[:n])
	if err != nil || hashOf(new(body.ID())) != e.idHash {
		return nil, errDamaged
	}
	return body, nil
}
