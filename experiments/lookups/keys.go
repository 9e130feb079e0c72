package main

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// keys is the usual use of Pebble. It is flattered: it prunes nothing, and reads no hit from its batch.
type keys struct{ *pebble.DB }

func openKeys(disk vfs.FS, dir string) keys {
	o := &pebble.Options{FS: disk, DisableWAL: true, CacheSize: 96 << 20, MemTableSize: 8 << 20, FormatMajorVersion: pebble.FormatTableFormatV6}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return keys{fixture.Must(pebble.Open(dir, o))}
}

func (x keys) add(b *batch.Batch) {
	w := x.NewBatch()
	var key, place []byte
	b.Locate(func(e batch.Entry, offset int) {
		it := e.Body.Decode()
		place = binary.BigEndian.AppendUint64(place[:0], b.Height<<32|uint64(offset))
		key = append(append(key[:0], 'i'), e.ID[:8]...)
		fixture.Must(0, w.Set(key, place, nil))
		for field, account := range [...]item.Hash{it.Sender, it.Target} {
			key = append(append(append(key[:0], byte(field)), account[:8]...), place...)
			fixture.Must(0, w.Set(key, nil, nil))
		}
	})
	fixture.Must(0, w.Commit(pebble.NoSync))
}

func (x keys) count(ids []item.ID) (found int) {
	for _, id := range ids {
		if _, closer, err := x.Get(append([]byte{'i'}, id[:8]...)); err == nil {
			found += fixture.Must(1, closer.Close())
		}
	}
	return found
}
