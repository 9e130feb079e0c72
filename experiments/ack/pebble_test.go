package main

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// proofLog is what "log first" needs from a disk.
type proofLog struct {
	put    func(core.Log) error
	forget func(through uint64) error
	close  func() error
}

func openStore(disk vfs.FS, dir string, n *fixture.Network) proofLog {
	log, _, err := store.OpenLog(disk, dir, n.ID, slog.Default())
	fixture.Must(log, err)
	result := make(chan error)
	done := func(err error) { result <- err }
	return proofLog{
		put: func(e core.Log) error { log.Append(e, done); return <-result },
		forget: func(through uint64) error {
			log.Checkpoint(core.Checkpoint{Through: through}, 0, done)
			return <-result
		},
		close: log.Close,
	}
}

func openPebble(memtableBytes uint64) func(vfs.FS, string, *fixture.Network) proofLog {
	key := func(seq uint64) []byte { return binary.BigEndian.AppendUint64(nil, seq) }
	return func(disk vfs.FS, dir string, _ *fixture.Network) proofLog {
		options := &pebble.Options{FS: disk, MemTableSize: memtableBytes}
		options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
		db := fixture.Must(pebble.Open(dir, options))
		return proofLog{
			put: func(e core.Log) error {
				return db.Set(key(e.Seq), slices.Concat[[]byte](e.Bodies[0], e.Proof), pebble.Sync)
			},
			forget: func(through uint64) error { return db.DeleteRange(key(0), key(through+1), pebble.Sync) },
			close:  db.Close,
		}
	}
}

// BenchmarkProofLog syncs proofs one at a time, and forgets them as the busiest
// relay would. journal/log.md has the results.
func BenchmarkProofLog(b *testing.B) {
	const perCheckpoint, unfolded = 320, 80
	n := fixture.NewNetwork(1, "free")
	for _, c := range []struct {
		name string
		open func(vfs.FS, string, *fixture.Network) proofLog
	}{{"store", openStore}, {"pebble-4MB", openPebble(4 << 20)}, {"pebble-64MB", openPebble(64 << 20)}, {"pebble-256MB", openPebble(256 << 20)}} {
		b.Run(c.name, func(b *testing.B) {
			disk := &meteredFS{FS: vfs.Default}
			log := c.open(disk, b.TempDir(), n)
			entry := core.Log{Bodies: []item.Body{n.Body(0)}, Proof: n.Part(n.Body(0)).Proof}
			var res result
			for b.Loop() {
				entry.Seq++
				start := time.Now()
				err := log.put(entry)
				res.answers = append(res.answers, time.Since(start))
				if err == nil && entry.Seq%perCheckpoint == 0 {
					err = log.forget(entry.Seq - unfolded)
				}
				if err != nil {
					b.Fatal(err)
				}
			}
			if err := log.close(); err != nil {
				b.Fatal(err)
			}
			slices.Sort(res.answers)
			b.ReportMetric(float64(disk.written.Load())/float64(b.N*(len(entry.Bodies[0])+len(entry.Proof))), "bytes/byte")
			b.ReportMetric(res.answer(0.5).Seconds()*1e3, "p50-ms")
			b.ReportMetric(res.answer(0.99).Seconds()*1e3, "p99-ms")
		})
	}
}
