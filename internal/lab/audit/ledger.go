package audit

import (
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
)

// ledger sets what the records say beside what the plan intended.
type ledger struct {
	sends []send  // by Seq
	items []entry // by item number
}

// send is a planned submission and its answer. One whose item the relay took counts as accepted from
// that sync, and is owed all that an accepted item is, even if the client was never told so.
type send struct {
	item, relay    int32
	sent, answered record.Time
	outcome        record.Outcome
	ack            core.Ack
	recorded       bool
	code           core.Code // of a refusal or a rejection

	told   record.Time // when the client had its reply
	toldAs record.Outcome
}

func (s *send) turnedDown() bool {
	return s.outcome != record.Accepted && s.outcome != record.Unanswered
}

// unconfirmed reports whether the client was refused an item that the relay had taken.
func (s *send) unconfirmed() bool { return s.outcome == record.Accepted && s.toldAs == record.Refused }

// entry is an item and its fate.
type entry struct {
	intended, expiry record.Time
	included         record.Time // when a finalized batch with it was first seen, or never
	height           uint64
	first            int32 // its first send; a duplicate follows it
	copies           uint8
	defect           scenario.Defect
}

func newLedger(plan *scenario.Plan) *ledger {
	l := &ledger{}
	for s := range plan.Sends() {
		l.sends = append(l.sends, send{item: s.Item, relay: s.Relay, ack: s.Ack})
		if !s.Duplicate {
			l.items = append(l.items, entry{intended: record.At(s.At), expiry: record.At(s.Expiry), included: never, first: s.Seq, defect: s.Defect})
		}
		l.items[s.Item].copies++
	}
	return l
}

// enter takes in a record's answers and finalized batches. It may be called again
// when the record has grown.
func (l *ledger) enter(r *record.Record) {
	for _, a := range r.Answers {
		s := &l.sends[a.Seq]
		s.sent, s.answered, s.outcome, s.recorded = a.Sent, a.Answered, a.Outcome, true
		s.code, s.told, s.toldAs = core.Code(a.Code), a.Answered, a.Outcome
		if a.Taken {
			s.answered, s.outcome = max(a.Sent, a.Answered-a.Waited), record.Accepted
		}
	}
	firstSeen := firstSeenFinal(r.Batches)
	for _, b := range r.Batches {
		if !b.Final {
			continue
		}
		for _, item := range b.Items {
			if e := &l.items[item]; e.included == never || b.Height <= e.height {
				e.included, e.height = firstSeen[b.Height], b.Height
			}
		}
	}
}

// firstSeenFinal gives, by height, when any builder first announced a finalized batch.
func firstSeenFinal(batches []record.Batch) map[uint64]record.Time {
	first := map[uint64]record.Time{}
	for _, b := range batches {
		if seen, ok := first[b.Height]; b.Final && (!ok || b.Seen < seen) {
			first[b.Height] = b.Seen
		}
	}
	return first
}

func (l *ledger) sendsOf(e *entry) []send { return l.sends[e.first:][:e.copies] }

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
