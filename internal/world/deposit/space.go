package deposit

import (
	"log/slog"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// logBytes of the disk are left free for the relay's log. If the log takes them, the next pieces make as many free again.
const logBytes = 64 << 20

// A space is the disk that a vault shares with its relay's log. A full one would stop both for good, since only a new piece makes another old.
type space struct {
	disk           vfs.FS
	path           string
	log            *slog.Logger
	shelves, bytes atomic.Int64
	warning        rate.Sometimes
}

// share is what the disk has for each shelf. They are equal, so no dealer crowds another out.
func (s *space) share() int {
	usage, err := s.disk.GetDiskUsage(s.path)
	if err != nil || usage.TotalBytes == 0 { // it is unknown
		return math.MaxInt
	}
	return int((int64(usage.AvailBytes) + s.bytes.Load() - logBytes) / s.shelves.Load())
}

func (s *space) warn() {
	s.warning.Do(func() {
		s.log.Warn("the disk is too small to keep batches' pieces for ten minutes, so the oldest go early; free some space")
	})
}
