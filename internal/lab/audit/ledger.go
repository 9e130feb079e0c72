package audit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// ledger sets what the records say beside what the plan intended.
type ledger struct {
	sends []send  // the planned ones by Seq, and then clients' later tries
	items []entry // by item number

	planned int
	tries   map[try]int     // where each later try is among the sends
	triesOf map[int32][]int // likewise, by item
}

type try struct {
	seq int32
	nth int16
}

// send is a planned submission and its answer. One whose item the relay took counts as accepted from
// that sync, and is owed all that an accepted item is, even if the client was never told so.
type send struct {
	item, relay     int32
	sent, answered  record.Time
	outcome         record.Outcome
	ack             core.Ack
	retry, recorded bool
	code            core.Code // of a refusal or a rejection

	told   record.Time // when the client had its reply
	toldAs record.Outcome
}

func (s *send) turnedDown() bool {
	return s.outcome != record.Accepted && s.outcome != record.Unanswered
}

// unconfirmed reports whether the client was refused an item that the relay had taken.
func (s *send) unconfirmed() bool { return s.outcome == record.Accepted && s.toldAs == record.Refused }

// replicated reports whether the client was told that over a third of the builders had synced the item.
func (s *send) replicated() bool { return s.ack == core.AckReplicated && s.toldAs == record.Accepted }

// meant is when the client meant to make this try.
func (s *send) meant(e *entry) record.Time {
	if s.retry {
		return s.sent
	}
	return e.intended
}

// entry is an item and its fate.
type entry struct {
	intended, expiry record.Time
	included         record.Time // when a finalized batch with it was first seen, or never
	witnessed        record.Time // when that batch was first seen to be, or never
	heard            record.Time // when its wallet heard `final`, or never
	height           uint64
	first            int32 // its first send; a duplicate follows it
	bundled          int16 // as in scenario.Send
	copies           uint8
	defect           scenario.Defect
}

func newLedger(plan *scenario.Plan) *ledger {
	l := &ledger{tries: map[try]int{}, triesOf: map[int32][]int{}}
	for s := range plan.Sends() {
		l.sends = append(l.sends, send{item: s.Item, relay: s.Relay, ack: s.Ack})
		if !s.Duplicate {
			l.items = append(l.items, entry{intended: record.At(s.At), expiry: record.At(s.Expiry), included: never, witnessed: never, heard: never, first: s.Seq, bundled: s.Bundled, defect: s.Defect})
		}
		l.items[s.Item].copies++
	}
	l.planned = len(l.sends)
	return l
}

// find returns one try at a planned send, or nil if no answer to it has been entered.
func (l *ledger) find(seq int32, nth int16) *send {
	if nth == 0 {
		return &l.sends[seq]
	}
	if i, known := l.tries[try{seq, nth}]; known {
		return &l.sends[i]
	}
	return nil
}

// enter takes in a record's answers and finalized batches. It may be called again
// when the record has grown.
func (l *ledger) enter(r *record.Record) {
	for _, a := range r.Answers {
		if first := l.sends[a.Seq]; l.find(a.Seq, a.Try) == nil {
			l.tries[try{a.Seq, a.Try}], l.triesOf[first.item] = len(l.sends), append(l.triesOf[first.item], len(l.sends))
			l.sends = append(l.sends, send{item: first.item, relay: a.Relay, ack: first.ack, retry: true})
		}
		s := l.find(a.Seq, a.Try)
		s.sent, s.answered, s.outcome, s.recorded = a.Sent, a.Answered, a.Outcome, true
		s.code, s.told, s.toldAs = core.Code(a.Code), a.Answered, a.Outcome
		if a.Taken {
			s.answered, s.outcome = max(a.Sent, a.Answered-a.Waited), record.Accepted
		}
	}
	for _, f := range r.Finals {
		l.items[f.Item].heard = min(l.items[f.Item].heard, f.Heard)
	}
	firstSeen := firstSeenFinal(r.Batches)
	witnessed := firstWitnessed(r.Batches)
	for _, b := range r.Batches {
		if !b.Final {
			continue
		}
		for _, item := range b.Items {
			if e := &l.items[item]; e.included == never || b.Height <= e.height {
				e.included, e.witnessed, e.height = firstSeen[b.Height], witnessed[b.Height], b.Height
			}
		}
	}
}

// firstSeenFinal gives, by height, when any builder first announced a finalized batch.
func firstSeenFinal(batches []record.Batch) map[uint64]record.Time {
	return earliestFinal(batches, func(b record.Batch) record.Time { return b.Seen })
}

// firstWitnessed gives, by height, when a batch was first seen to be final for clients.
func firstWitnessed(batches []record.Batch) map[uint64]record.Time {
	return earliestFinal(batches, func(b record.Batch) record.Time { return max(b.Seen, b.Listed, b.Witnessed) })
}

// earliestFinal gives, by height, the earliest of some time of the finalized batches.
func earliestFinal(batches []record.Batch, when func(record.Batch) record.Time) map[uint64]record.Time {
	first := map[uint64]record.Time{}
	for _, b := range batches {
		if at, ok := first[b.Height]; b.Final && (!ok || when(b) < at) {
			first[b.Height] = when(b)
		}
	}
	return first
}

// sendsOf lists every try at sending an item, for reading only.
func (l *ledger) sendsOf(e *entry) []send {
	sends := slices.Clip(l.sends[e.first:][:e.copies])
	for _, i := range l.triesOf[sends[0].item] {
		sends = append(sends, l.sends[i])
	}
	return sends
}

// acknowledged returns when a valid item was first accepted, or never.
func (l *ledger) acknowledged(e *entry) record.Time {
	at := never
	for _, s := range l.sendsOf(e) {
		if s.outcome == record.Accepted && e.defect == scenario.Valid {
			at = min(at, s.answered)
		}
	}
	return at
}

// gone is when the network stopped owing the item to anybody.
func (e *entry) gone() record.Time { return min(e.expiry, e.included) }
