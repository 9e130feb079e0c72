package ingress

import (
	"slices"
	"time"
)

const (
	// paceSpan is how much of the disk's recent work sets the length of its queue. An item waits for the sync
	// that is under way and then for its own, so at this length both fit in AnswerWithin. A shorter stall costs hardly a refusal.
	paceSpan = 750 * time.Millisecond
	// syncedInTime leaves an item the rest of AnswerWithin for its check.
	syncedInTime = AnswerWithin - syncWithin
	// paceSlack more may wait than that, so that the queue finds out when the disk can do more. They are 2 MB.
	paceSlack = 16
	// With over deepQueue waiting, which are 32 MB, the disk lacks bandwidth and not syncs. A longer queue would
	// write no more, and would cost memory and its clients' time. So beyond that it has one deepPart of the span's work.
	deepQueue, deepPart = 256, 4
)

// logPace measures the log's delay, so that a relay on a slow disk refuses items before it queues them.
// Otherwise the queue stays full, and every write ends after its client has been refused.
//
// Invariant: while writes are slow, no more wait than the disk has lately synced in time, and a few.
type logPace struct {
	waiting []write         // oldest first
	inTime  []time.Duration // when such writes ended, within paceSpan of the last write's end
	last    time.Duration   // how long that write took
}

type write struct {
	seq   uint64
	asked time.Duration
}

func (p *logPace) began(seq uint64, now time.Duration) {
	p.waiting = append(p.waiting, write{seq, now})
}

func (p *logPace) ended(seq uint64, now time.Duration) {
	i := slices.IndexFunc(p.waiting, func(w write) bool { return w.seq == seq })
	p.last, p.waiting = now-p.waiting[i].asked, slices.Delete(p.waiting, i, i+1)
	old, _ := slices.BinarySearch(p.inTime, now-paceSpan)
	if p.inTime = p.inTime[old:]; p.last <= syncedInTime {
		p.inTime = append(p.inTime, now)
	}
}

// behind reports whether one more item would be synced too late.
func (p *logPace) behind(now time.Duration) bool {
	most := min(len(p.inTime), max(deepQueue, len(p.inTime)/deepPart))
	return len(p.waiting) >= most+paceSlack && max(p.last, now-p.waiting[0].asked) > syncWithin
}
