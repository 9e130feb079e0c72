package index

import (
	"crypto/subtle"
	"io"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/item"
)

// A key for each item would have Pebble compare and copy each a dozen times, and delete it again. So a key is a bucket, whose
// entries Pebble moves as one piece, and drops as it goes. journal/one-index.md has the race.
//
//	entry    u32 the end of a print, u32 serial, u32 an item's offset in the batch's file, or for an account the number of its page
//	listing  u64 an account's print, u32 an item's offset, u32 the start of its ID
//
// An account has one entry for each batch, however many items it has there, so that a busy one fills no bucket.
const (
	// Items and accounts each have 2^bucketBits buckets. With 16 million items, a bucket is 3 KB.
	bucketBits               = 16
	entryBytes, listingBytes = 12, 16
	// A page ends with the account that takes it past pageBytes.
	pageBytes = 4 << 10
)

// A fingerprint is a keyed hash of a field's value, so nobody can aim at a bucket. All but its last 32 bits are the bucket.
type fingerprint uint64

const printBits = 1 + bucketBits + 32

// printOf is a CBC-MAC of two blocks.
func (db *database) printOf(f Field, value *item.Hash) fingerprint {
	return db.printWith(new([16]byte), f, value)
}

func (db *database) printWith(block *[16]byte, f Field, value *item.Hash) fingerprint {
	*block = [16]byte(value[:16])
	db.cipher.Encrypt(block[:], block[:])
	subtle.XORBytes(block[:], block[:], value[16:])
	block[0] ^= byte(f)
	db.cipher.Encrypt(block[:], block[:])
	return fingerprint(be.Uint64(block[:])>>(65-printBits) | uint64(min(f, 1))<<(printBits-1))
}

func (p fingerprint) bucketKey() [4]byte {
	return [4]byte{keyBucket, byte(p >> 48), byte(p >> 40), byte(p >> 32)}
}

func pageKey(s serial, number uint32) []byte { return be.AppendUint32(keyOf(keyPage, s), number) }

func checkOf(id *item.ID) uint32 { return be.Uint32(id[:]) }

type entry struct {
	serial serial
	offset uint32
}

type listing struct {
	print         fingerprint
	offset, check uint32
}

// listingsOf has each item under each field, by print and then in the batch's order.
func (db *database) listingsOf(b *batch.Batch) []listing {
	all, block := make([]listing, 0, int(fields)*b.Len()), new([16]byte)
	b.Locate(func(e batch.Entry, offset int) {
		for f := range fields {
			value := f.of(e.ID, e.Body)
			all = append(all, listing{db.printWith(block, f, &value), uint32(offset), checkOf(&e.ID)})
		}
	})
	// A radix sort is stable, and passes over the listings five times where one by comparison would take twenty.
	const digitBits = 10
	spare := make([]listing, len(all))
	for shift := 0; shift < printBits; shift += digitBits {
		var starts [1<<digitBits + 1]int
		for _, l := range all {
			starts[l.print>>shift%(1<<digitBits)+1]++
		}
		for i := range 1 << digitBits {
			starts[i+1] += starts[i]
		}
		for _, l := range all {
			start := &starts[l.print>>shift%(1<<digitBits)]
			spare[*start], *start = l, *start+1
		}
		all, spare = spare, all
	}
	return all
}

// layOut returns a batch's pages and entries, ready to commit. Adding to a batch of Pebble's that is not indexed never fails.
// Pebble sorts a large batch, which costs little if the keys are in order already. So all the pages come first.
func (db *database) layOut(s serial, b *batch.Batch) *pebble.Batch {
	all := db.listingsOf(b)
	w := db.NewBatchWithSize(len(all)*(entryBytes+listingBytes) + pageBytes)
	cut(s, all, func(number uint32, page []byte) { _ = w.Set(pageKey(s, number), page, nil) }, func([4]byte, []byte) {})
	cut(s, all, func(uint32, []byte) {}, func(key [4]byte, bucket []byte) { _ = w.Merge(key[:], bucket, nil) })
	return w
}

// cut makes sorted listings into pages and buckets, each of which is valid during its call.
func cut(s serial, all []listing, takePage func(number uint32, page []byte), takeBucket func(key [4]byte, bucket []byte)) {
	var bucket, page []byte
	var pages uint32
	for i, l := range all {
		last := i+1 == len(all)
		account, ends, offset := l.print>>(printBits-1) != 0, last || all[i+1].print != l.print, l.offset
		if account {
			page, offset = be.AppendUint32(be.AppendUint32(be.AppendUint64(page, uint64(l.print)), l.offset), l.check), pages
		}
		if !account || ends {
			bucket = be.AppendUint32(be.AppendUint32(be.AppendUint32(bucket, uint32(l.print)), uint32(s)), offset)
		}
		if last || ends && len(page) >= pageBytes {
			takePage(pages, page)
			page, pages = page[:0], pages+1
		}
		if key := l.print.bucketKey(); last || all[i+1].print.bucketKey() != key {
			takeBucket(key, bucket)
			bucket = bucket[:0]
		}
	}
}

// entries returns those that have a print, of stored batches and others.
func (db *database) entries(p fingerprint) (found []entry, err error) {
	key := p.bucketKey()
	err = db.get(key[:], func(bucket []byte) {
		for ; len(bucket) >= entryBytes; bucket = bucket[entryBytes:] {
			if be.Uint32(bucket) == uint32(p) {
				found = append(found, entry{serial(be.Uint32(bucket[4:])), be.Uint32(bucket[8:])})
			}
		}
	})
	return found, err
}

// listings returns the items of an account's entry, in the batch's order.
func (db *database) listings(e entry, p fingerprint) (found []listing, err error) {
	err = db.get(pageKey(e.serial, e.offset), func(page []byte) {
		for l := range slices.Chunk(page, listingBytes) {
			if be.Uint64(l) == uint64(p) {
				found = append(found, listing{p, be.Uint32(l[8:]), be.Uint32(l[12:])})
			}
		}
	})
	return found, err
}

// A merger joins a bucket's pieces. Serials only rise, so the entries below the floor are at its start.
type merger struct {
	floor  uint32
	buffer []byte
	start  int // the bucket is the buffer from here on, since Pebble nearly always adds older pieces
}

var mergers = sync.Pool{New: func() any { return new(merger) }}

func (db *database) merge(_, value []byte) (pebble.ValueMerger, error) {
	m := mergers.Get().(*merger)
	m.floor, m.start = db.floor.Load(), len(m.buffer)
	return m, m.MergeOlder(value)
}

func (m *merger) MergeNewer(value []byte) error {
	m.buffer, m.start = slices.Concat(m.buffer[m.start:], value), 0
	return nil
}

func (m *merger) MergeOlder(value []byte) error {
	dead := sort.Search(len(value)/entryBytes, func(i int) bool { return be.Uint32(value[i*entryBytes+4:]) >= m.floor })
	value = value[dead*entryBytes:]
	if room := len(value) + len(m.buffer); m.start < len(value) {
		m.buffer, m.start = append(make([]byte, room), m.buffer[m.start:]...), room
	}
	m.start -= len(value)
	copy(m.buffer[m.start:], value)
	return nil
}

func (m *merger) Finish(bool) ([]byte, io.Closer, error) { return m.buffer[m.start:], m, nil }

func (m *merger) Close() error {
	mergers.Put(m)
	return nil
}
