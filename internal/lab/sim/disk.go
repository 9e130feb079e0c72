package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/memlog"
	"github.com/tidewater-chain/tidewater/item"
)

// syncTime is one fsync on a cloud machine's network disk.
const syncTime = 4 * time.Millisecond

var errDiskFull = errors.New("no space left on device")

// A disk is a relay's log and a builder's replicas, with group commit: one sync runs at a time, and
// covers all that was written before it began.
type disk struct {
	clock   *actor
	durable contents
	endings memlog.Endings // of the life that runs
	dirty   []write        // in order; the first syncing of them are being synced
	syncing int
	crashes int // voids the sync that a crash interrupted
	full    bool
	slower  time.Duration // each sync, by a fault
	// device, if set, is shared with the machine's other nodes. A write puts about one proof through it.
	device     *rental
	writeBytes int
}

type write struct {
	apply func(*contents)
	done  func(error)
	bytes int // beyond a proof
}

// contents is what a disk holds. Its slices are only ever appended to or
// replaced, so a snapshot need not copy them.
type contents struct {
	core.Recovered
	replicas memlog.Replicas
}

func (c contents) snapshot() contents {
	c.Items, c.Stories = slices.Clip(c.Items), slices.Clip(c.Stories)
	c.replicas = slices.Clip(c.replicas)
	return c
}

// recover returns the contents as a starting relay reads them.
func (c contents) recover() core.Recovered {
	newest := make(map[item.ID]int, len(c.Stories))
	for i, story := range c.Stories {
		newest[story.ID] = i
	}
	r := c.Recovered
	r.Items, r.Stories = slices.Clone(c.Items), nil
	for i, story := range c.Stories {
		if newest[story.ID] == i {
			r.Stories = append(r.Stories, story)
		}
	}
	return r
}

func (d *disk) log(entry core.Log, done func(error)) {
	d.write(write{func(c *contents) { c.Items = append(c.Items, entry) }, done, max(0, bytesOf(entry.Bodies)-item.MaxSize)})
}

// checkpointSyncs come in a row: the stories; the segments' file and its name; the checkpoint and its name; and the manifest.
const checkpointSyncs = 6

// checkpoint takes all its syncs only at a relay that spares its log, since nothing else waits for one.
func (d *disk) checkpoint(point core.Checkpoint, done func(error)) {
	if point.SparesUntil == 0 || point.StoriesOnly {
		d.lastSync(point, done)
		return
	}
	bytes := 0
	for s := range point.Column.Set.Segments() {
		if d.durable.Column.Set.Segment(s.Name()) == nil {
			bytes += len(s.Bodies())
		}
	}
	var step func(left, bytes int)
	step = func(left, bytes int) {
		if left == 1 {
			d.lastSync(point, done)
			return
		}
		d.write(write{func(*contents) {}, func(error) { step(left-1, 0) }, bytes - d.writeBytes})
	}
	step(checkpointSyncs, bytes)
}

func (d *disk) lastSync(point core.Checkpoint, done func(error)) {
	d.write(write{func(c *contents) {
		c.Column, c.Through, c.Names, c.Lapsed, c.Spent, c.SparesUntil = point.Column, point.Through, point.Names, point.Lapsed, point.Spent, point.SparesUntil
		c.Stories = append(c.Stories, point.Stories...)
		d.endings.Note(point.Stories)
		c.Items = slices.DeleteFunc(slices.Clone(c.Items), func(l core.Log) bool { return l.Seq <= point.Through })
	}, done, 0})
}

func (d *disk) replicate(one core.Replica, done func(error)) {
	w := write{func(c *contents) { c.replicas.Apply(one, nil) }, done, 0}
	if d.device != nil {
		w.bytes = replicaBytes(one) - d.writeBytes
	}
	d.write(w)
}

func (d *disk) write(w write) {
	if d.full {
		done := w.done
		w = write{func(*contents) {}, func(error) { done(errDiskFull) }, 0}
	}
	d.dirty = append(d.dirty, w)
	d.sync()
}

func (d *disk) sync() {
	if d.syncing > 0 || len(d.dirty) == 0 {
		return
	}
	d.syncing = len(d.dirty)
	crashes := d.crashes
	d.flush(func() {
		if crashes != d.crashes {
			return
		}
		synced := d.dirty[:d.syncing]
		d.dirty, d.syncing = d.dirty[d.syncing:], 0
		for _, w := range synced {
			w.apply(&d.durable)
		}
		d.sync()
		for _, w := range synced {
			w.done(nil)
		}
	})
}

// flush calls done when the writes that are being synced are durable.
func (d *disk) flush(done func()) {
	settle := func() { d.clock.after(syncTime+d.slower, done) }
	if d.device == nil {
		settle()
		return
	}
	bytes := 0
	for _, w := range d.dirty[:d.syncing] {
		bytes += d.writeBytes + w.bytes
	}
	d.device.write(float64(bytes), settle)
}

// crash ends the writing process. What it had not synced survives in the
// kernel, unless the power went too.
func (d *disk) crash(powerLost bool) {
	if !powerLost {
		for _, w := range d.dirty {
			w.apply(&d.durable)
		}
	}
	d.dirty, d.syncing = nil, 0
	d.crashes++
}
