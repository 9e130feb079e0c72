package validator

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// sampleTime of an answer shows its rate.
	sampleTime = 2 * answerTime
	// goodBytesPerS is well below what a new connection brings in that time over a good line, even from far away.
	goodBytesPerS = 2 * usefulBytes
	// nearTie times as long still counts as no slower. Of two equal answers, each seems ahead just as its own bytes come.
	nearTie = 1.25
	// longestRest bounds what a liar gains by seeming to be the quicker.
	longestRest = 4 * holdOut
	// startKeptFor outlasts any pause between two tries.
	startKeptFor = 3 * maxRepairPause
)

// line is this builder's own, with the batches that are on their way over it. No call lasts long, since a slow liar looks like a slow honest builder.
//
// Invariant: what a builder has sent of a batch is not asked of it again, so a batch comes in the end however often its calls are cut off.
// The start of one builder's answer is never joined to the rest of another's, so a liar spoils only its own.
//
// Where the line is thin, a builder is asked for one batch or notice at a time, and of two that send the same batch the slower rests, once.
type line struct {
	mu      sync.Mutex
	senders map[int]*sender
}

type sender struct {
	calls      int
	thin       bool // its last answer was slow, or stalled
	stalledAt  time.Time
	heardUntil time.Time // none of its transfers rests before then
	transfers  map[string]*transfer
}

// A transfer is one builder's sending of one batch, over any number of calls.
type transfer struct {
	line  *line
	from  *sender
	batch string // the request for it, or "" if only a notice is sent

	// These are under line.mu. Only whoever has taken it writes them.
	taken     bool
	start     []byte // from the calls that have ended
	grewAt    time.Time
	restUntil time.Time
	arriving  arrival
}

// An arrival is an answer that has begun, or the zero value.
type arrival struct {
	began       time.Time
	bytes, size int
}

func (a arrival) bytesPerS() float64 { return float64(a.bytes) / time.Since(a.began).Seconds() }

func (a arrival) secondsLeft() float64 { return float64(a.size-a.bytes) / a.bytesPerS() }

// of is called with l.mu held.
func (l *line) of(builder int) *sender {
	if l.senders == nil {
		l.senders = make(map[int]*sender)
	}
	if l.senders[builder] == nil {
		l.senders[builder] = &sender{transfers: make(map[string]*transfer)}
	}
	return l.senders[builder]
}

// take returns a transfer that is the caller's until it is released. If another caller has the builder's, it is a new one, which is not kept.
func (l *line) take(builder int, request []byte) *transfer {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := &transfer{line: l, from: l.of(builder), batch: string(request)}
	if kept := t.from.transfers[t.batch]; kept == nil {
		t.from.transfers[t.batch] = t
	} else if !kept.taken {
		t = kept
	}
	t.taken = true
	return t
}

// forNotice returns a transfer that only takes its turn.
func (l *line) forNotice(builder int) *transfer {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &transfer{line: l, from: l.of(builder)}
}

// release keeps the start for a later call, if all of its sender's are within so many bytes.
func (t *transfer) release(room int) {
	t.line.mu.Lock()
	defer t.line.mu.Unlock()
	for _, kept := range t.from.transfers {
		room -= len(kept.start)
	}
	if t.taken = false; (len(t.start) == 0 || room < 0) && t.from.transfers[t.batch] == t {
		delete(t.from.transfers, t.batch)
	}
}

// begin reports whether a call may be made now. If so, end must follow.
func (t *transfer) begin() bool {
	t.line.mu.Lock()
	defer t.line.mu.Unlock()
	inTurn := t.from.thin && (t.batch != "" || time.Now().After(t.from.heardUntil)) // a notice that would be lost waits for no batch
	if t.rests() || inTurn && t.from.calls > 0 {
		return false
	}
	for _, other := range t.from.transfers {
		if inTurn && other.taken && other.lead() > t.lead() && !other.rests() {
			return false
		}
	}
	t.from.calls++
	return true
}

// stall is for a call that took long, and brought nothing. So many may share the line that none gets a whole record through.
func (t *transfer) stall() {
	t.line.mu.Lock()
	defer t.line.mu.Unlock()
	t.from.thin, t.from.stalledAt = true, time.Now()
}

// stalledSince reports whether some call to the builder has. It may be down, so the others don't each wait to find that out.
func (t *transfer) stalledSince(then time.Time) bool {
	t.line.mu.Lock()
	defer t.line.mu.Unlock()
	return t.from.stalledAt.After(then)
}

// arrived takes some bytes of an answer, and reports whether to go on listening.
func (t *transfer) arrived(bytes, size int) bool {
	t.line.mu.Lock()
	defer t.line.mu.Unlock()
	a := &t.arriving
	if a.bytes == 0 {
		a.began = time.Now()
	}
	if a.bytes, a.size = a.bytes+bytes, size; time.Since(a.began) < sampleTime {
		t.from.thin = t.from.thin && a.bytes < goodBytesPerS
		return true
	}
	t.from.thin = a.bytesPerS() < goodBytesPerS
	if t.from.thin && t.restUntil.IsZero() && t.comesWithin(nearTie*a.secondsLeft()) {
		t.restUntil = time.Now().Add(time.Duration(min(a.secondsLeft(), longestRest.Seconds()) * float64(time.Second)))
	}
	return !t.rests()
}

// lead is how many bytes more of the batch have come from this builder than from any other.
func (t *transfer) lead() int {
	most := 0
	for _, s := range t.line.senders {
		if other := s.transfers[t.batch]; s != t.from && other != nil {
			most = max(most, len(other.start)+other.arriving.bytes)
		}
	}
	return len(t.start) - most
}

// rests is called with line.mu held, as are lead and comesWithin.
func (t *transfer) rests() bool {
	return time.Now().Before(t.restUntil) && time.Now().After(t.from.heardUntil) && t.comesWithin(longestRest.Seconds())
}

// comesWithin reports whether another builder is sending the batch so fast that it needs under so many seconds more.
func (t *transfer) comesWithin(seconds float64) bool {
	for _, s := range t.line.senders {
		if other := s.transfers[t.batch]; s != t.from && other != nil && other.arriving.bytes > 0 && !time.Now().Before(other.restUntil) &&
			time.Since(other.arriving.began) >= sampleTime && other.arriving.secondsLeft() < seconds {
			return true
		}
	}
	return false
}

// end takes what a call has brought, and returns all that has come. That is kept if there is more to ask for.
func (t *transfer) end(brought []byte, more bool) []byte {
	all := brought
	if len(brought) == 0 {
		all = t.start
	} else if more || len(t.start) > 0 {
		all = slices.Concat(t.start, brought)
	}
	t.line.mu.Lock()
	defer t.line.mu.Unlock()
	t.from.calls--
	if t.start, t.arriving = nil, (arrival{}); more {
		t.start = all
	}
	if len(brought) > 0 {
		t.grewAt = time.Now()
	}
	return all
}

// hear has some builders rest no longer, for as long as they may be waited for.
func (l *line) hear(builders []int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, builder := range builders {
		l.of(builder).heardUntil = time.Now().Add(holdOut)
	}
}

// unfinished reports whether a batch has come in part.
func (l *line) unfinished() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.senders {
		for _, t := range s.transfers {
			if len(t.start) > 0 {
				return true
			}
		}
	}
	return false
}

// forget drops the starts of the batch that a request is for, if any, and those that have long ceased to grow.
func (l *line) forget(request []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.senders {
		maps.DeleteFunc(s.transfers, func(batch string, t *transfer) bool {
			return batch == string(request) || !t.taken && time.Since(t.grewAt) > startKeptFor
		})
	}
}
