package ingress

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// The end of a client's wait is left for the reply. That is little, since on busy machines the last
	// vouchers need all the rest. A relay that has lately been woken late leaves more: see journal/two-acknowledgements.md.
	replyTime = 100 * time.Millisecond
	// slowReplyTime is the least that it leaves once a wake has been wakeSlack late.
	slowReplyTime = replyTime + replyWakes*wakeSlack
	// lookEvery is how soon a waiting client is answered once a fate or a notice has settled its item, however long the tick is.
	lookEvery = 125 * time.Millisecond
	// replicateWithin is the most that a logged item needs in a healthy network: up to a tick until its segment closes, and the rest for the builders and their vouchers.
	replicateWithin set.Ticks = 2.5
	// growingPart is the slack for that in a leap: see tooLate.
	growingPart = 8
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
	slowest    peak
}

// A peak is the longest of some recent times. It falls by one part in peakFading of the time that passes.
type peak struct{ length, at time.Duration }

const peakFading = 20

func (p peak) read(now time.Duration) time.Duration { return max(0, p.length-(now-p.at)/peakFading) }

func (p *peak) note(length, now time.Duration) { *p = peak{max(length, p.read(now)), now} }

// taken is for a submission whose items the relay has on its disk, or knows to be included.
func (in *Ingress) taken(q *request) {
	if in.withdraw(q); in.awaitsDisk(q) {
		return
	}
	stories, _ := in.receipts(q)
	in.mesh.Emit(core.Taken{Request: q.Request, Stories: stories, Repeat: !q.took})
	switch {
	case q.Ack == core.AckLogged || in.replicated(q, !q.took && in.repeats >= maxRepeats):
		in.answer(q, nil)
	case !q.took && in.repeats >= maxRepeats:
		in.answer(q, core.ErrUnconfirmed)
	default:
		q.Bodies, q.Proof, q.vetting, q.deadline = nil, nil, nil, q.began+in.holdTime()
		if in.confirming = append(in.confirming, q); !q.took {
			in.repeats++
		}
		in.lookAgainFor(q)
	}
}

// replicated reports whether all of a submission's items are, and notes the first that is not. Unless the answer can wait no longer, none may be a suspect either.
func (in *Ingress) replicated(q *request, due bool) bool {
	for _, q.awaited = range q.ids {
		if receipt := in.status.Receipt(q.awaited); !receipt.Replicated || receipt.Suspect && !due {
			return false
		}
	}
	return true
}

func (in *Ingress) holdTime() time.Duration {
	return core.ReplicatedWithin(in.cfg.Genesis.Tick()) - in.stalls.replyTime()
}

// tooLate reports whether a request for replicated has less time left than vouchers have lately taken.
// It would probably end unconfirmed, and have the room of one that could succeed.
// While items wait for credit to rise, each segment is larger than those that were timed, and takes longer.
// Few may have been timed yet, and those the quickest, so the waits that have not ended count too.
func (in *Ingress) tooLate(q *request) bool {
	now := in.mesh.Steady()
	takes := in.slowest.read(now)
	if ofCredit(q.obstacle) {
		takes = max(takes, in.longestWait())
	}
	if q.obstacle == core.CodeNoCredit {
		takes += takes / growingPart
	}
	return q.Ack != core.AckLogged && now+takes > q.came+in.holdTime()
}

// longestWait is that of the first client who still waits for vouchers.
func (in *Ingress) longestWait() time.Duration {
	if i := slices.IndexFunc(in.confirming, func(q *request) bool { return q.took }); i >= 0 {
		return min(in.mesh.Steady()-in.confirming[i].tookAt, in.cfg.Genesis.Tick().Of(replicateWithin))
	}
	return 0
}

// Confirm answers the clients whose items are replicated, or whose time is up. A story that is
// undecided says nothing of replicas, so a relay that may have forgotten an inclusion catches up before it answers.
func (in *Ingress) Confirm() {
	in.confirming = slices.DeleteFunc(in.confirming, func(q *request) bool {
		q.deadline = min(q.deadline, q.began+in.holdTime()) // the relay may have become slow since
		switch {
		case in.replicated(q, in.mesh.Steady() >= q.deadline):
			in.answer(q, nil)
		case in.mesh.Steady() >= q.deadline:
			in.answer(q, core.ErrUnconfirmed)
		default:
			in.lookAgainFor(q)
			return false
		}
		if !q.took {
			in.repeats--
		} else {
			in.slowest.note(min(in.mesh.Steady()-q.tookAt, in.cfg.Genesis.Tick().Of(replicateWithin)), in.mesh.Steady())
		}
		return true
	})
}

func (in *Ingress) lookAgainFor(q *request) {
	in.mesh.WakeBy(min(q.deadline, in.mesh.Steady()+lookEvery))
}

// Awaits reports whether a client waits to hear that an item which passes a test is replicated.
func (in *Ingress) Awaits(passes func(item.ID) bool) bool {
	return in.anyWaits(func(q *request) bool { return passes(q.awaited) })
}

// AwaitsFirst is Awaits for the submissions that the relay logged, and not their repeats.
func (in *Ingress) AwaitsFirst(passes func(item.ID) bool) bool {
	return in.anyWaits(func(q *request) bool { return q.took && passes(q.awaited) })
}

func (in *Ingress) anyWaits(passes func(*request) bool) bool {
	return slices.ContainsFunc(in.confirming, passes) || slices.ContainsFunc(in.unsaved, passes)
}
