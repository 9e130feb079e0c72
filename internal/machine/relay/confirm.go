package relay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// The end of a client's wait is left for its upload and the reply. That is little, since on busy machines the last
	// vouchers need all the rest. A relay that has lately been woken late leaves more: see journal/two-acknowledgements.md.
	replyTime, slowReplyTime = 100 * time.Millisecond, 250 * time.Millisecond
	// lookEvery is how soon a waiting client is answered once a search or a notice has settled its item, however long the tick is.
	lookEvery = 125 * time.Millisecond
	// maxRepeats bounds the submissions that wait for vouchers and took no room.
	maxRepeats = 256
)

// confirmation is the clients whose items are on the relay's disk, and who wait to hear that those are replicated.
//
// Invariant: waiting causes no work. Vouchers come unasked, and a client whose time runs out
// is told that its item is unconfirmed. The item is carried all the same.
type confirmation struct {
	confirming []*request
	repeats    int // among those
}

// taken is for a submission whose item the relay has on its disk, or knows to be included.
func (r *Relay) taken(q *request) {
	r.withdraw(q)
	r.stories.date(q.id, q.Body.Expiry())
	story := r.stories.receipt(q.id)
	r.mesh.Emit(core.Taken{Request: q.Request, Story: story, Repeat: !q.took})
	switch {
	case q.Ack == core.AckLogged || story.Replicated:
		r.answer(q, nil)
	case !q.took && r.repeats >= maxRepeats:
		r.answer(q, core.ErrUnconfirmed)
	default:
		q.Proof, q.deadline = nil, q.came+r.holdTime()
		if r.confirming = append(r.confirming, q); !q.took {
			r.repeats++
		}
		r.lookAgainFor(q)
	}
}

func (r *Relay) holdTime() time.Duration {
	if r.mesh.Steady() < r.slowUntil {
		return core.ReplicatedWithin(r.cfg.Genesis.Tick()) - slowReplyTime
	}
	return core.ReplicatedWithin(r.cfg.Genesis.Tick()) - replyTime
}

// vouched is for one of the relay's own segments, once over a third of the builders have synced it.
func (r *Relay) vouched(segment *set.Segment) {
	for _, id := range segment.IDs() {
		if s := r.stories.byID[id]; s != nil {
			s.vouched = true
		}
	}
	r.answerConfirming()
}

// replicated reports whether enough builders will keep the item: they have vouched for it, or it is in a witnessed batch.
// Their votes alone won't do, since they delete a batch that is replaced.
func (s *story) replicated() bool {
	if s.State == core.StateIncluded {
		return s.Final || s.vouched
	}
	return s.vouched && s.pending()
}

// answerConfirming answers those whose items are replicated, or whose time is up. A story that is
// undecided says nothing of replicas, so a relay that may have forgotten an inclusion catches up before it answers.
func (r *Relay) answerConfirming() {
	r.confirming = slices.DeleteFunc(r.confirming, func(q *request) bool {
		switch {
		case r.stories.receipt(q.id).Replicated:
			r.answer(q, nil)
		case r.mesh.Steady() >= q.deadline:
			r.answer(q, core.ErrUnconfirmed)
		default:
			r.lookAgainFor(q)
			return false
		}
		if !q.took {
			r.repeats--
		}
		return true
	})
}

func (r *Relay) lookAgainFor(q *request) { r.mesh.WakeBy(min(q.deadline, r.mesh.Steady()+lookEvery)) }
