package comet

import (
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/types"
)

const (
	// keptHeights stay on the disk, so that a notice which every builder has lost can be decided again.
	keptHeights = 32
	// keptRounds have their blocks in the log. Of earlier rounds it has the votes, and only the blocks that are locked or endorsed.
	keptRounds = 4
	// readAttempts are made before consensus goes on without the log.
	readAttempts = 8
)

// WAL is the disk under the consensus log. A store.WAL is one.
type WAL interface {
	Read(height uint64) ([][]byte, error)
	Readable(height uint64) bool
	Replace(height uint64, records [][]byte) error
	Append(records [][]byte) error
	Prune(oldest uint64) error
}

// consensusLog has, in order, the messages and timeouts that have moved consensus on at one height.
// A session begins by going through them again. They stay in memory from one session to the next.
//
// Invariant: all that led to a signature is durable before that is let out, and before a lock is recorded. So no lock outlives its block.
// Only verified votes and the parts of signed proposals get in, so a peer can't choose the log's size.
type consensusLog struct {
	disk WAL

	// writing is held while the disk is used, and comes before mu. So consensus can add entries during a sync.
	writing sync.Mutex
	height  int64
	saved   int  // of the entries are in the height's file. With 0 that must be written afresh.
	partial bool // some of the height's records could not be read

	mu      sync.Mutex
	entries []*entry
}

// entry is a message of CometBFT's own log, in its encoding.
type entry struct {
	encoded []byte
	// For a block's part, these are where consensus put it, and in which round.
	parts *types.PartSet
	round int32
}

// open moves to a height, unless the log is there already. It reports what it could not read, and goes on without.
func (l *consensusLog) open(height int64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if height == l.height && !l.partial {
		return nil
	}
	records, err := l.disk.Read(uint64(height))
	for attempt := 1; err != nil && attempt < readAttempts; attempt++ {
		time.Sleep(retryPause)
		records, err = l.disk.Read(uint64(height))
	}
	l.height, l.entries, l.saved, l.partial = height, nil, 0, err != nil
	for _, record := range records {
		l.entries = append(l.entries, &entry{encoded: record})
	}
	_ = l.disk.Prune(uint64(max(0, height-keptHeights))) // the next height tries again
	return err
}

// readable reports whether records that could not be read can be now, for which a new session is needed.
func (l *consensusLog) readable() bool {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.partial && l.disk.Readable(uint64(l.height))
}

func (l *consensusLog) list() []*entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries)
}

func (l *consensusLog) add(e *entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, e)
}

// drop reports whether there was anything to drop.
func (l *consensusLog) drop(unwanted func(*entry) bool) bool {
	if !slices.ContainsFunc(l.list(), unwanted) {
		return false
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries, l.saved = slices.DeleteFunc(l.entries, unwanted), 0
	return true
}

// sync makes the entries durable. An error costs nothing but another call.
func (l *consensusLog) sync() (err error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	var records [][]byte
	for _, e := range l.list()[l.saved:] {
		records = append(records, e.encoded)
	}
	switch {
	case len(records) == 0:
	case l.saved == 0:
		err = l.disk.Replace(uint64(l.height), records)
	default:
		err = l.disk.Append(records)
	}
	if l.saved += len(records); err != nil {
		l.saved = 0
	}
	return err
}
