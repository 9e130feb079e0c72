package p2p

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

const (
	// maxQueueBytes is five seconds of everything that the network carries at
	// rated load. A peer that is further behind is better off starting afresh.
	// Queued messages share their bodies with the pool, and cost little.
	maxQueueBytes = 32 << 20

	// maxQueueMessages bounds a queue of messages too small to fill it.
	maxQueueMessages = 1 << 14

	// maxRunBytes holds a proof and an offer, which thus cost one write.
	maxRunBytes = 256 << 10
)

// Bulk reports whether messages of a kind may be large and many, and so give way to all others.
func Bulk(kind wire.Kind) bool {
	return kind == wire.KindSegments || kind == wire.KindNotice || kind == wire.KindVerdict
}

// A sendQueue is what a link has yet to write.
//
// Invariant: a message that is not bulk waits for no bulk message but the one that
// is being written. Order is kept within each of the two classes, and not between them.
type sendQueue struct {
	mu           sync.Mutex
	urgent, bulk []queued
	unsentBytes  int // of both, and of what the writer has taken
}

type queued struct {
	message    wire.Message
	frameBytes int
}

func frameOf(m wire.Message) queued { return queued{m, prefixBytes + wire.Size(m)} }

// push fails with ErrBacklog if the queue is full.
func (s *sendQueue) push(m wire.Message) error {
	q := frameOf(m)
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes, messages := s.unsentBytes+q.frameBytes, len(s.urgent)+len(s.bulk)+1
	if bytes > maxQueueBytes || messages > maxQueueMessages {
		return fmt.Errorf("%w: %d bytes of %d, %d messages of %d", ErrBacklog, bytes, maxQueueBytes, messages, maxQueueMessages)
	}
	if s.unsentBytes = bytes; Bulk(m.Kind()) {
		s.bulk = append(s.bulk, q)
	} else {
		s.urgent = append(s.urgent, q)
	}
	return nil
}

// putBack puts an urgent message that was taken and not written ahead of all others.
func (s *sendQueue) putBack(m wire.Message) {
	q := frameOf(m)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.urgent, s.unsentBytes = slices.Insert(s.urgent, 0, q), s.unsentBytes+q.frameBytes
}

// take removes the messages for one write: the urgent ones that fit a run, or else one bulk message.
func (s *sendQueue) take() (run []queued, size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, room := &s.urgent, maxRunBytes
	if len(s.urgent) == 0 {
		from, room = &s.bulk, 0
	}
	n := 0
	for n < len(*from) && (n == 0 || size+(*from)[n].frameBytes <= room) {
		size += (*from)[n].frameBytes
		n++
	}
	run, *from = (*from)[:n:n], (*from)[n:]
	return run, size
}

// done ends a write of size bytes.
func (s *sendQueue) done(size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsentBytes -= size
}

func (s *sendQueue) bytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unsentBytes
}
