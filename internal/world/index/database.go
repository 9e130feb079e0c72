package index

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/batch"
)

// The database's keys:
//
//	'a' u32 serial, u32 number   a page of one batch's listings (layout.go)
//	'b' u24 bucket               the entries of all batches, oldest first; Pebble's merge operator joins them
//	'm' u32 serial               a mark: u64 the batch's height, and its file's identity
//	'n'                          u32 the next serial, and the key for prints
const keyPage, keyBucket, keyMark, keyNext = 'a', 'b', 'm', 'n'

const (
	// maxUnwritten batches are indexed in memory while the disk refuses writes. A full disk takes no more batches either, so there are few.
	maxUnwritten = 4
	// cacheBytes is for Pebble's own tables of contents, beside its memtables.
	cacheBytes = 32 << 20
	// A lookup reads a block of each recent table, and each block that is not in the cache takes one of its locks alone.
	// With less than cacheBytesPerCore Pebble has 4 such locks in all, and with as much it has 4 for each core.
	cacheBytesPerCore = 16 << 20
	memtableBytes     = 8 << 20
	maxOpenFiles      = 128
)

var be = binary.BigEndian

// A serial numbers one indexing of one batch. Entries name that and not the height, so those of a batch that was replaced mean nothing.
type serial uint32

type mark struct {
	serial serial
	height uint64
	identity

	checked  bool // against the file that the store placed at placedAt
	placedAt uint64
}

// A database may be read concurrently. Its other methods, and its marks, are for one writer.
type database struct {
	*pebble.DB
	disk    *patientFS
	key     [aes.BlockSize]byte
	cipher  cipher.Block
	damaged atomic.Bool

	marks     map[uint64]*mark // by height
	next      serial
	unwritten int

	// Merges drop the entries below the floor. It rises only once the disk has no mark below it, so no mark outlives its entries.
	floor   atomic.Uint32
	raised  serial
	flushed <-chan struct{} // raised is on the disk
}

// openDatabase begins again with an empty folder if it is told to, or can't read what is there.
func openDatabase(disk vfs.FS, dir string, cache int64, afresh bool, log *slog.Logger) (*database, error) {
	if afresh {
		if err := disk.RemoveAll(dir); err != nil {
			return nil, err
		}
	}
	db := &database{disk: &patientFS{FS: disk}, marks: make(map[uint64]*mark)}
	var err error
	if !db.disk.unlessStuck(func() { db.DB, err = pebble.Open(dir, db.options(cache, log)) }) {
		if err == nil { // the writes that were abandoned seemed to succeed, so it has its lock
			_ = db.Close()
		}
		return nil, db.disk.refusal()
	}
	if err == nil {
		if err = db.readMarks(); err != nil {
			db.close()
		}
	}
	if err != nil && !afresh {
		log.Warn("cannot read the index, and makes it again", "err", err)
		return openDatabase(disk, dir, cache, true, log)
	}
	return db, err
}

func (db *database) options(cache int64, log *slog.Logger) *pebble.Options {
	spoil := func(err error) {
		if !db.damaged.Swap(true) {
			log.Warn("the index is damaged, and will be made again", "err", err)
		}
	}
	o := &pebble.Options{
		FS: db.disk, Logger: logger{log}, FormatMajorVersion: pebble.FormatTableFormatV6,
		Merger:        &pebble.Merger{Name: "tidewater.entries", Merge: db.merge},
		EventListener: &pebble.EventListener{BackgroundError: spoil, DataCorruption: func(c pebble.DataCorruptionInfo) { spoil(c.Details) }},
		DisableWAL:    true, // the batches are the log
		CacheSize:     cache, MemTableSize: memtableBytes, MaxOpenFiles: maxOpenFiles,
		// A query may be the one that writes, so no write waits. maxUnwritten bounds the memory.
		MemTableStopWritesThreshold: 1 << 10, L0StopWritesThreshold: math.MaxInt32,
		L0CompactionThreshold: 12, LBaseMaxBytes: 64 << 20, FlushSplitBytes: 1 << 30, DisableTableStats: true,
	}
	o.TargetFileSizes[0] = 16 << 20
	o.Experimental.ReadSamplingMultiplier = -1                                                          // no reader causes a compaction
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone }) // it is nearly all hashes
	return o
}

func (db *database) readMarks() (err error) {
	rand.Read(db.key[:])
	if err := db.get([]byte{keyNext}, func(value []byte) { db.next, db.key = serial(be.Uint32(value)), [aes.BlockSize]byte(value[4:]) }); err != nil {
		return err
	}
	if db.cipher, err = aes.NewCipher(db.key[:]); err != nil {
		return err
	}
	marks, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{keyMark}, UpperBound: []byte{keyMark + 1}})
	if err != nil {
		return err
	}
	for ok := marks.First(); ok && err == nil; ok = marks.Next() {
		m := &mark{serial: serial(be.Uint32(marks.Key()[1:])), height: be.Uint64(marks.Value())}
		_, err = binary.Decode(marks.Value()[8:], be, &m.identity)
		db.marks[m.height] = m
	}
	return errors.Join(err, marks.Close())
}

// get calls use with a key's value, if it has one.
func (db *database) get(key []byte, use func(value []byte)) error {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	if err == nil {
		use(value)
		err = closer.Close()
	}
	if err != nil {
		db.damaged.Store(true)
		return errDamaged
	}
	return nil
}

func keyOf(kind byte, s serial) []byte { return be.AppendUint32([]byte{kind}, uint32(s)) }

func (db *database) hasRoom() bool { return db.unwritten < maxUnwritten || !db.disk.stuck() }

// add writes a batch and its mark at once.
func (db *database) add(m *mark, b *batch.Batch) error {
	if !db.hasRoom() {
		return errBehind
	}
	if db.unwritten++; !db.disk.stuck() {
		db.unwritten = 0
	}
	m.serial, db.next = db.next, db.next+1
	w := db.layOut(m.serial, b)
	value, err := binary.Append(be.AppendUint64(nil, m.height), be, m.identity)
	err = errors.Join(err,
		w.Set(keyOf(keyMark, m.serial), value, nil),
		w.Set([]byte{keyNext}, append(be.AppendUint32(nil, uint32(db.next)), db.key[:]...), nil),
		w.Commit(pebble.NoSync))
	if err == nil {
		db.marks[m.height] = m
	}
	return err
}

// save forgets the batches that were indexed before a serial, and has Pebble write out what is in memory.
func (db *database) save(floor serial) {
	if db.flushed != nil {
		select {
		case <-db.flushed:
			db.floor.Store(uint32(db.raised))
		default:
			return
		}
	}
	var err error
	if floor > db.raised {
		maps.DeleteFunc(db.marks, func(_ uint64, m *mark) bool { return m.serial < floor })
		for _, kind := range []byte{keyMark, keyPage} {
			err = errors.Join(err, db.DeleteRange(keyOf(kind, db.raised), keyOf(kind, floor), pebble.NoSync))
		}
		db.raised = floor
	}
	if err == nil {
		db.flushed, err = db.AsyncFlush()
	}
	if err != nil {
		db.damaged.Store(true)
	}
}

// close leaves behind whatever the disk won't take.
func (db *database) close() {
	db.disk.unlessStuck(func() {
		if !db.damaged.Load() {
			_ = db.Flush() // or else the next life indexes those batches again
		}
		_ = db.Close()
	})
}

// logger leaves out Pebble's progress. Its errors come as events too.
type logger struct{ *slog.Logger }

func (logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, args ...any) {
	l.Warn("the index has failed", "err", fmt.Sprintf(format, args...))
}

// Fatalf is for a broken invariant of Pebble's own, since patientFS lets it see no write fail.
func (logger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
