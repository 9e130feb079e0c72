package ingress

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// AnswerWithin leaves time for the upload and the reply inside the client's patience.
	AnswerWithin = 1250 * time.Millisecond
	// syncWithin is the least that the disk is given, after an item has waited for room.
	syncWithin = 250 * time.Millisecond
	// checkedWithin is the most that a client has waited by then, however late its submission was read. The sync and a slow reply follow.
	checkedWithin = core.ClientPatience - syncWithin - slowReplyTime
	// checksPerCore are under way at once. That keeps the lane busy while their results
	// come back, and is all that a client may find ahead of it once it has its turn.
	checksPerCore = 4
)

type request struct {
	core.Submitted
	ids        []item.ID
	bytes      int // of the items
	deadline   time.Duration
	waitEnds   time.Duration // for room
	came       time.Duration // at the relay's socket, from when its wait for room counts
	began      time.Duration // its client's wait, from when the time for an answer counts
	repeat     bool          // the relay had each item when it came, or was logging it, so the proof is never checked
	queued     *fair.Entry[*request]
	checked    bool
	vetting    boundary.Vetting
	held       bool      // until builders have said whether its items are new
	obstacle   core.Code // while it is in the lobby
	lent       bool      // a builder has lent all the credit for it
	undeclared bool      // it has been admitted, and has yet to count as demand
	awaited    item.ID   // an item that keeps it from its answer: one that is not logged yet, and then one that is not replicated
	took       bool      // room, and a place in the log
	spared     uint64    // its Seq, if the log was spared it
	tookAt     time.Duration
	answered   bool // or logged, and so out of the intake
}

func (q *request) isBundle() bool { return len(q.ids) > 1 }

// An entry is on its way to the log.
type entry struct {
	core.Log
	from *request
}

type itemChecked struct {
	*request
	err error
}

// Wasted implements core.Check.
func (e itemChecked) Wasted() bool { return e.repeat || e.err != nil }

func (in *Ingress) submitted(e core.Submitted) {
	q, now := &request{Submitted: e, ids: item.IDs(e.Bodies)}, in.mesh.Steady()
	for _, body := range e.Bodies {
		q.bytes += len(body)
	}
	unread := in.stalls.unreadFor(q.Sent)
	q.came, q.began = now-unread, now-max(q.Waited, unread)
	q.deadline = min(now+AnswerWithin, max(now+syncWithin, q.began+checkedWithin))
	q.waitEnds = min(q.came+AnswerWithin, q.deadline)
	if refusal := in.screen(q); refusal != nil {
		in.answer(q, refusal)
		return
	}
	q.repeat = !slices.ContainsFunc(q.ids, func(id item.ID) bool { return !in.beingLogged(id) && !in.status.Standing(id).Saved })
	q.vetting = in.status.Vet(q.ids, q.Bodies, q.Objection != nil)
	if q.Objection != nil && !q.repeat && !q.vetting.Doubtful() && !slices.ContainsFunc(q.ids, func(id item.ID) bool { return in.status.Standing(id).Known }) {
		in.object(q)
		return
	}
	in.requests = append(in.requests, q)
	if q.repeat && (!q.vetting.Doubtful() || !slices.ContainsFunc(q.ids, func(id item.ID) bool { return !in.beingLogged(id) })) {
		q.checked = true
		in.joins(q)
		return
	}
	// A repeat that is looked for among the tags passes admission, since it takes no room. So here it must wait with its like.
	if q.repeat {
		q.Source = q.Source.In(core.Wasteful)
	}
	var evicted []*request
	q.queued, evicted = in.unchecked.Push(q.Source, core.Places(len(q.ids)), q)
	for _, loser := range evicted {
		in.answer(loser, core.ErrCrowded)
	}
	in.startChecks()
}

// object passes on the application's objection, unless a copy that it let through may yet be accepted.
func (in *Ingress) object(q *request) {
	declined := cmp.Or(q.Objection.Item, q.ids[0])
	if slices.ContainsFunc(in.requests, func(other *request) bool { return other.Objection == nil && slices.Contains(other.ids, declined) }) {
		in.answer(q, core.Refuse(core.CodeNotReady, "this relay has yet to decide on another copy of the item; send it again"))
	} else {
		in.answer(q, q.Objection)
	}
}

// startChecks takes the waiting proofs in turn by source.
func (in *Ingress) startChecks() {
	for ; in.checks < checksPerCore*max(1, in.cfg.Cores) && in.unchecked.Size() > 0; in.checks++ {
		q, _ := in.unchecked.Pop()
		vetting := q.vetting
		in.mesh.Emit(core.Task{Lane: core.LaneItem, Run: func(system proof.System) core.Event {
			e := itemChecked{request: q}
			if !q.repeat {
				e.err = proof.VerifyItems(system, q.ids, q.Proof)
			}
			if e.err == nil {
				vetting.Look()
			}
			return e
		}})
	}
}

// itemChecked admits an item. Only now may it take a token, so bad proofs use up nobody's share.
func (in *Ingress) itemChecked(e itemChecked) {
	in.checks--
	defer in.startChecks()
	q := e.request
	q.checked, q.awaited = true, q.ids[0]
	switch {
	case q.answered:
	case proof.Failed(e.err):
		in.answer(q, core.RefuseForProver(e.err))
	case e.err != nil && q.isBundle():
		in.answer(q, core.Reject(core.CodeBadProof, "the proof does not verify for these %d items; fold the proofs of exactly these, in this order", len(q.ids)))
	case e.err != nil:
		in.answer(q, core.Reject(core.CodeBadProof, "the proof does not verify for item %v; prove this exact body, for this network", q.ids[0]))
	default:
		in.proceed(q)
	}
}

// proceed is for a submission with a good proof. It holds one whose items an earlier life may have seen included.
func (in *Ingress) proceed(q *request) {
	if q.held = q.vetting.Waits(); !q.held && !in.joins(q) {
		in.admit(q)
	}
}

// Resume is for each tick, and for when builders have told of some items.
func (in *Ingress) Resume() {
	for _, q := range slices.Clone(in.requests) {
		if q.held && !q.answered {
			in.proceed(q)
		}
	}
	in.Confirm()
}

// joins reports whether a submission needs no room, since the relay has each of its items already or is logging it.
func (in *Ingress) joins(q *request) bool {
	saved := true
	for _, id := range q.ids {
		if in.status.Standing(id).Saved {
			continue
		}
		if saved, q.awaited = false, id; !in.beingLogged(id) {
			return false
		}
	}
	if saved {
		in.taken(q)
	}
	return true
}

// take accepts a submission for good. A bundle's proof is of all its items, so those that the relay has are logged and carried again.
func (in *Ingress) take(q *request) {
	if in.leaveLobby(q); in.joins(q) {
		return
	}
	q.took, q.tookAt, q.deadline = true, in.mesh.Steady(), max(q.deadline, in.mesh.Steady()+syncWithin)
	if !q.lent {
		in.gate.Take(len(q.ids))
	}
	in.window.take(len(q.ids))
	in.shares.Note(q.Source, len(q.ids), true)
	if in.cfg.Genesis.FeeMarket {
		in.paid.note(in.meanFee(q), len(q.ids))
	}
	seq := in.outbox.Reserve(len(q.ids))
	in.gate.Holding(in.outbox.Backlog().Unclosed)
	e := entry{core.Log{Seq: seq, Bodies: q.Bodies, Proof: q.Proof, Follows: in.outbox.Followed()}, q}
	if in.spares(q) {
		in.spare(e)
		return
	}
	in.logging[seq] = e
	for _, id := range q.ids {
		in.writing[id] = seq
	}
	in.logPace.began(seq, in.mesh.Steady())
	in.mesh.Emit(e.Log)
}

func (in *Ingress) beingLogged(id item.ID) bool { return in.writing[id] != 0 }

// logged goes on for everyone who sent those items with a good proof.
func (in *Ingress) logged(e core.Logged) {
	written := in.logging[e.Seq]
	delete(in.logging, e.Seq)
	in.logPace.ended(e.Seq, in.mesh.Steady())
	var waiting []*request
	for _, q := range in.requests {
		if q == written.from || q.checked && !q.took && in.writing[q.awaited] == e.Seq {
			waiting = append(waiting, q)
		}
	}
	for _, id := range written.from.ids {
		if in.writing[id] == e.Seq {
			delete(in.writing, id)
		}
	}
	if e.Err != nil {
		in.outbox.Cancel(e.Seq)
		in.gate.Away()
	} else {
		in.enqueue(written)
	}
	for _, q := range waiting {
		switch {
		case e.Err != nil:
			in.answer(q, core.Refuse(core.CodeDisk, "this relay cannot write its log (%v); try another", e.Err))
		case q.took || !q.isBundle():
			in.taken(q)
		default:
			in.joins(q)
		}
	}
}

func (in *Ingress) enqueue(written entry) {
	var fresh []item.ID
	soonest := item.Time(math.MaxInt64)
	for i, id := range written.from.ids {
		if !in.status.Standing(id).Saved {
			fresh, soonest = append(fresh, id), min(soonest, written.Bodies[i].Expiry())
		}
	}
	in.outbox.Enqueue(written.Log, soonest, written.from.spared != 0)
	written.from.vetting.Took(fresh)
}

// answerOverdue refuses what has taken too long. An item that reaches the disk
// after all is carried, so a client that tries again finds it accepted.
func (in *Ingress) answerOverdue() {
	for _, q := range slices.Clone(in.requests) {
		switch {
		case in.mesh.Steady() < q.deadline:
		case q.obstacle != "":
			in.answer(q, in.refuse(in.need(q), q.obstacle))
		case q.held:
			in.answer(q, core.ErrCatchingUp)
		case q.checked:
			in.answer(q, errUnsynced)
		default:
			in.answer(q, core.Refuse(core.CodeProverBusy, "this relay could not check the proof in %v; try again, or try another", AnswerWithin))
		}
	}
}

func (in *Ingress) withdraw(q *request) {
	q.answered = true
	in.leaveLobby(q)
	if q.undeclared {
		q.undeclared = false
		in.gate.Offered(len(q.ids))
	}
	if q.queued != nil {
		q.queued.Remove()
		q.queued = nil
	}
	in.requests = slices.DeleteFunc(in.requests, func(other *request) bool { return other == q })
}

func (in *Ingress) answer(q *request, refusal *core.Refusal) {
	if in.withdraw(q); refusal != nil && refusal.Code == core.CodeProverBusy {
		in.crowding.note(in.mesh.Steady())
	}
	var stories []core.Story
	if refusal == nil {
		stories, refusal = in.receipts(q)
	}
	if q.took && refusal != nil && refusal.Code == core.CodeNotReady { // which would say that this copy is not carried
		refusal = core.ErrUnconfirmed
	}
	a := core.Answer{Request: q.Request, Refusal: refusal, Repeat: !q.took && (refusal == nil || refusal == core.ErrUnconfirmed)}
	if refusal == nil {
		a.Stories = stories
	}
	in.mesh.Emit(a)
}

// receipts returns each item's story, and a refusal if the client may not hear one of them yet.
func (in *Ingress) receipts(q *request) (stories []core.Story, refusal *core.Refusal) {
	stories = make([]core.Story, len(q.ids))
	for i, id := range q.ids {
		receipt := in.status.Receipt(id)
		stories[i], refusal = receipt.Story, cmp.Or(refusal, receipt.Withheld)
	}
	return stories, refusal
}
