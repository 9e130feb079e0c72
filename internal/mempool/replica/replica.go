// Package replica has a builder hold on its own disk what it has covered, so that it can vouch for it.
//
// Invariant: a segment that has been reported as synced is on the disk under a verified proof, until a witnessed batch settles it
// or closes its expiry, or else until the builder has run for the longest lifetime and the pool no longer has it.
// With a chain, or if it has yet to expire, it stays for longestLead more, since the clock that covered it may have been ahead.
// No wall clock deletes anything. Whenever the pool lacks the segment, as after a restart, it is made live again.
// If it can't be, since it is void or another has its name, the builder holds it as an orphan (package orphan).
//
// The disk is a log. Each record is some segments and a proof that the builder already had, so a sync waits for no proving,
// and nothing is ever rewritten (write.go). Space comes back from the log's front (retain.go). Only a start or a fault has it read (restore.go).
package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/orphan"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Log is a builder's replicas.
type Log struct {
	mesh    *mesh.Mesh
	cfg     core.Config
	synced  func([]*set.Segment)
	orphans *orphan.Pool

	records []*record // by rising Seq
	odometer
	writer
	retention
	reader
}

// record is what the builder remembers of a replica that is on the disk, or on its way. The proof is only on the disk.
type record struct {
	seq      uint64
	segments []*set.Segment // that were neither settled nor expired at the last review
	settled  *chain.Notice  // the newest that has settled one of the others
	expiry   item.Time      // the latest of those that have expired, or 0
	reviewAt uint64         // in ticks
	writing  bool
	reread   bool // the disk has something that the builder wants back
}

// New returns a log that carries on from the disk in a config. It reports segments to synced, each time that they are written.
func New(cfg core.Config, m *mesh.Mesh, orphans *orphan.Pool, synced func([]*set.Segment)) *Log {
	l := &Log{mesh: m, cfg: cfg, synced: synced, writer: writer{unsynced: cells{}}, orphans: orphans}
	if cfg.Replicas != nil {
		l.inherited = cfg.Replicas.Last()
	}
	l.last = l.inherited
	return l
}

// Tick is for each tick. The log is read back only while mayRestore holds, since a builder's peers bring nearly all of it sooner.
func (l *Log) Tick(mayRestore bool) {
	l.tickWriter()
	l.trim()
	l.mayRestore = mayRestore
	l.restore()
}

// Handle reports whether an event was the log's.
func (l *Log) Handle(event core.Event) bool {
	switch e := event.(type) {
	case core.ReplicaSynced:
		l.written(e)
	case paged:
		l.paged(e)
	case restored:
		l.restored(e)
	default:
		return false
	}
	return true
}

func (l *Log) search(seq uint64) (int, bool) {
	return slices.BinarySearchFunc(l.records, seq, func(r *record, seq uint64) int { return cmp.Compare(r.seq, seq) })
}

func (l *Log) live(s *set.Segment) bool {
	live := l.mesh.Live(s.Name())
	return live == s || live != nil && live.Digest() == s.Digest()
}

// odometer numbers the replicas by the milliseconds for which the builder has run, over all its lives. So a replica's
// age is known from its Seq alone, however short those lives are. A crash or an older disk can only make an age too low.
type odometer struct {
	inherited uint64 // the highest Seq of earlier lives
	last      uint64
	started   bool
	start     time.Duration
}

func (o *odometer) read(now time.Duration) uint64 {
	if !o.started {
		o.started, o.start = true, now
	}
	return o.inherited + uint64((now - o.start).Milliseconds())
}

func (o *odometer) next(now time.Duration) uint64 {
	o.last = max(o.last+1, o.read(now))
	return o.last
}
