package node

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/internal/core"
)

// A timedDisk measures the syncs of every file and folder that is opened through it.
type timedDisk struct {
	vfs.FS
	seconds prometheus.Histogram
	synced  func(path string, took time.Duration)

	mu       sync.Mutex
	mean     time.Duration // of about the last eight
	underWay map[*time.Time]bool
}

func timeSyncs(fs vfs.FS, synced func(string, time.Duration)) *timedDisk {
	if earlier, ok := fs.(*timedDisk); ok { // that of the node's last life
		return earlier
	}
	return &timedDisk{FS: fs, synced: synced, underWay: map[*time.Time]bool{}, seconds: prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "tidewater_disk_sync_seconds", Help: "Time for a sync of a file or a folder.",
		Buckets: []float64{.001, .0025, .01, .025, .1, .25, 1, 2.5},
	})}
}

func (d *timedDisk) timed(path string, sync func() error) error {
	began := time.Now()
	d.mu.Lock()
	d.underWay[&began] = true
	d.mu.Unlock()
	err := sync()
	took := time.Since(began)
	d.seconds.Observe(took.Seconds())
	d.synced(path, took)
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.underWay, &began)
	d.mean += (took - d.mean) / 8
	return err
}

// syncTime is that of the last few syncs, or of one that has yet to end if that is longer.
func (d *timedDisk) syncTime() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	longest := d.mean
	for began := range d.underWay {
		longest = max(longest, time.Since(*began))
	}
	return longest
}

func (d *timedDisk) status(dir string) *core.DiskStatus {
	space, _ := d.GetDiskUsage(dir) // a size of 0 says that it is unknown
	return &core.DiskStatus{SyncMs: milliseconds(d.syncTime()), FreeBytes: space.AvailBytes, SizeBytes: space.TotalBytes}
}

func (d *timedDisk) Unwrap() vfs.FS { return d.FS }

func (d *timedDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return d.timing(name)(d.FS.Create(name, c))
}

func (d *timedDisk) OpenReadWrite(name string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.timing(name)(d.FS.OpenReadWrite(name, c, options...))
}

func (d *timedDisk) ReuseForWrite(from, to string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return d.timing(to)(d.FS.ReuseForWrite(from, to, c))
}

func (d *timedDisk) OpenDir(name string) (vfs.File, error) { return d.timing(name)(d.FS.OpenDir(name)) }

// timing wraps what opening a path has returned.
func (d *timedDisk) timing(path string) func(vfs.File, error) (vfs.File, error) {
	return func(file vfs.File, err error) (vfs.File, error) {
		if err != nil {
			return nil, err
		}
		return &timedFile{file, d, path}, nil
	}
}

type timedFile struct {
	vfs.File
	disk *timedDisk
	path string
}

func (f *timedFile) Sync() error     { return f.disk.timed(f.path, f.File.Sync) }
func (f *timedFile) SyncData() error { return f.disk.timed(f.path, f.File.SyncData) }
