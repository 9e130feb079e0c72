package store

import (
	"errors"
	"fmt"
	"sync"
	"time"
)

const probeFile = "probe"

// trouble is how the last write of items went, and the one that is under way.
type trouble struct {
	mu    sync.Mutex
	err   error
	since time.Time // when the oldest item of the write under way came; zero if there is none
}

func (t *trouble) watch(since time.Time, write func() error) error {
	t.mu.Lock()
	t.since = since
	t.mu.Unlock()
	err := write()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.err, t.since = err, time.Time{}
	return err
}

// Trouble returns nil unless the last Append or Probe failed, or one has waited for longer than patience.
func (l *Log) Trouble(patience time.Duration) error {
	t := &l.trouble
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.err == nil && !t.since.IsZero() && time.Since(t.since) > patience {
		return fmt.Errorf("a write has taken over %v", patience)
	}
	return t.err
}

// Probe finds out whether so many bytes could be logged, and calls done as Append does. It does
// nothing if items are being written, since they will tell. No client need come for a relay to see that its disk has room again.
func (l *Log) Probe(bytes int, done func(error)) {
	select {
	case l.probes <- func() { done(l.trouble.watch(time.Now(), func() error { return l.probe(bytes) })) }:
	default:
	}
}

func (l *Log) probe(bytes int) error {
	return errors.Join(l.dir.write(probeFile, make([]byte, bytes)), l.dir.remove(probeFile))
}
