package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// copyFileBytes is a few seconds of a relay's copies.
const copyFileBytes = 4 << 20

// Copies is a journal of the segments that a node keeps for its peers, in a folder of its own. It is safe for concurrent use.
type Copies struct {
	journal *journal

	mu      sync.Mutex
	waiting []copyRequest // the machine bounds them
	writing bool
	closed  bool
	running sync.WaitGroup
}

type copyRequest struct {
	core.Copy
	done func(error)
}

// OpenCopies returns the copies that are intact and have not been replaced, by rising Seq. It writes nothing, so a
// node can start on a full disk, and takes no lock: the caller has that of the folder above. Damage is logged and passed over.
func OpenCopies(disk vfs.FS, path string, logger *slog.Logger) (*Copies, []core.Copy, error) {
	dir := folder{disk, path}
	m := &manifest{dir: dir}
	c := &Copies{journal: &journal{dir: dir, manifest: m, suffix: ".copies", fileBytes: copyFileBytes}}
	if err := m.load(); err != nil && !isDamage(err) {
		return nil, nil, fmt.Errorf("open the copies in %s: %w", path, err)
	}
	var found []core.Copy
	var through uint64
	damage, err := c.journal.replay(func(payload []byte) (uint64, error) {
		one, err := decodeCopy(payload)
		if err == nil {
			found, through = append(found, one), max(through, one.Through)
		}
		return one.Seq, err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("open the copies in %s: %w", path, err)
	}
	for _, err := range damage {
		logger.Error("the disk lost copies of other relays' items", "error", err)
	}
	found = slices.DeleteFunc(found, func(one core.Copy) bool { return one.Seq <= through })
	slices.SortFunc(found, func(a, b core.Copy) int { return cmp.Compare(a.Seq, b.Seq) })
	return c, found, nil
}

// Append syncs a copy, and then deletes those that it replaces. It doesn't block: done is called once, on another goroutine.
func (c *Copies) Append(one core.Copy, done func(error)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		go done(ErrClosed)
		return
	}
	if c.waiting = append(c.waiting, copyRequest{one, done}); !c.writing {
		c.writing = true
		c.running.Go(func() {
			for group := c.next(); len(group) > 0; group = c.next() {
				c.commit(group)
			}
		})
	}
}

func (c *Copies) next() (group []copyRequest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	group, c.waiting, c.writing = c.waiting, nil, len(c.waiting) > 0
	return group
}

// commit gives space back even when it fails, if nothing need take the place of what goes. Or else a disk that the copies had filled would stay full.
func (c *Copies) commit(group []copyRequest) {
	records := make([]record, len(group))
	for i, request := range group {
		records[i] = copyRecord(request.Copy)
	}
	err := c.journal.dir.make()
	if err == nil {
		err = c.journal.append(records)
	}
	for _, request := range group {
		request.done(err)
	}
	for _, request := range group {
		if request.Through > 0 && (err == nil || len(request.Segments) == 0) {
			c.prune(request.Through)
		}
	}
}

// prune has no use for errors: a file that stays is deleted next time, and one that is still listed is only reported as lost.
func (c *Copies) prune(through uint64) {
	j := c.journal
	if spent := j.spent(through); len(spent) > 0 {
		_ = j.manifest.commit(func() {
			for _, file := range spent {
				delete(j.manifest.lengths, file.id)
			}
		})
		_ = j.remove(spent)
		_ = j.dir.sync() // or a power cut would bring them back
	}
}

// Close finishes the writes that are waiting. Their done functions must not be blocked on the caller.
func (c *Copies) Close() {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	c.running.Wait()
	c.journal.close()
	c.journal.manifest.close()
}

// copyRecord has the open rows as stubs, then the segments and their ages, and the proof last.
func copyRecord(c core.Copy) record {
	w := codec.AppendTo(nil)
	w.Uint(c.Seq)
	w.Uint(c.Through)
	w.Int(int64(c.Cutoff))
	w.Count(len(c.Heads))
	var last set.Tick
	for _, h := range c.Heads {
		w.Row(h.RowID, &last)
		w.Bytes(h.Root[:])
	}
	var stubs []*set.Segment
	for _, row := range c.Open.Rows() {
		stubs = append(stubs, row.Stubs().Segments()...)
	}
	w.Segments(stubs)
	w.Segments(c.Segments)
	w.Count(len(c.Ages))
	for _, age := range c.Ages {
		w.Uint(uint64(min(age, item.MaxLifetime).Milliseconds()))
	}
	return record{rank: c.Seq, parts: [][]byte{w.Buffer(), c.Proof}}
}

func decodeCopy(payload []byte) (c core.Copy, err error) {
	r := codec.NewReader(payload)
	c.Seq, c.Through, c.Cutoff = r.Uint(), r.Uint(), item.Time(r.Int())
	var last set.Tick
	for range r.Count("heads", len(payload), len(item.Hash{})) {
		c.Heads = append(c.Heads, set.Head{RowID: r.Row(&last, set.MaxShards), Root: r.Hash()})
	}
	limits := codec.SegmentLimits{Origins: set.MaxOrigins, Items: math.MaxUint16, Bytes: len(payload)}
	stubs := r.Segments(limits)
	c.Segments = r.Segments(limits)
	for range r.Count("ages", len(c.Segments), 1) {
		c.Ages = append(c.Ages, time.Duration(r.Index("milliseconds of age", int(item.MaxLifetime.Milliseconds())+1))*time.Millisecond)
	}
	c.Proof = slices.Clone(r.Rest())
	if err := r.Finish(); err != nil {
		return core.Copy{}, err
	}
	c.Open, err = set.Of(stubs...)
	return c, err
}
