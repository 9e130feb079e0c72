package ingress

import (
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
	// maxUnchecked bounds the proofs that wait for their check, at 32 MB.
	maxUnchecked = 256
	// checksPerCore are under way at once. That keeps the lane busy while their results
	// come back, and is all that a client may find ahead of it once it has its turn.
	checksPerCore = 4
)

type request struct {
	core.Submitted
	id       item.ID
	deadline time.Duration
	waitEnds time.Duration // for room
	came     time.Duration // at the relay's socket
	repeat   bool          // the relay had the item when it came, or was logging it, so its proof is never checked
	queued   *fair.Entry[*request]
	checked  bool
	resent   bool      // it may be included already, and waits for a search
	blind    bool      // the relay lacks tags that would tell whether it is
	obstacle core.Code // while it is in the lobby
	took     bool      // room, and a place in the log
	answered bool      // or logged, and so out of the intake
}

type itemChecked struct {
	*request
	err    error
	tagged bool // in a notice from before the start
}

// Wasted implements core.Check.
func (e itemChecked) Wasted() bool { return e.repeat || e.err != nil }

func (in *Ingress) submitted(e core.Submitted) {
	q := &request{Submitted: e, id: e.Body.ID(), deadline: in.mesh.Steady() + AnswerWithin}
	q.waitEnds = q.deadline - in.stalls.unreadFor(q.Sent)
	q.came = q.waitEnds - AnswerWithin
	if refusal := in.screen(q.Source, q.Sent, q.id, q.Body); refusal != nil {
		in.answer(q, refusal)
		return
	}
	standing := in.status.Standing(q.id)
	q.repeat = standing.Saved || in.beingLogged(q.id)
	if q.Objection != nil && !q.repeat && !in.mayHave(q, standing) {
		in.object(q)
		return
	}
	in.requests = append(in.requests, q)
	if q.repeat && (in.beingLogged(q.id) || !standing.Unsure) {
		q.checked = true
		in.joins(q)
		return
	}
	// A repeat that is looked for among the tags passes admission, since it takes no room. So here it must wait with its like.
	if q.repeat {
		q.Source = q.Source.In(core.Wasteful)
	}
	var evicted []*request
	q.queued, evicted = in.unchecked.Push(q.Source, 1, q)
	for _, loser := range evicted {
		in.answer(loser, core.Refuse(core.CodeProverBusy, "this relay has %d proofs to check, and your address has its share of them; try again, or try another", maxUnchecked))
	}
	in.startChecks()
}

// object passes on the application's objection, unless a copy that it let through may yet be accepted.
func (in *Ingress) object(q *request) {
	if slices.ContainsFunc(in.requests, func(other *request) bool { return other.id == q.id && other.Objection == nil }) {
		in.answer(q, core.Refuse(core.CodeNotReady, "this relay has yet to decide on another copy of the item; send it again"))
	} else {
		in.answer(q, q.Objection)
	}
}

// mayHave reports whether the relay has an item, or may have had it in an earlier life.
func (in *Ingress) mayHave(q *request, standing boundary.Standing) bool {
	mayInclude, blind := in.status.LookBack(q.id, q.Body)
	return standing.Known || standing.Blank || blind || mayInclude != nil
}

// startChecks takes the waiting proofs in turn by source.
func (in *Ingress) startChecks() {
	for ; in.checks < checksPerCore*max(1, in.cfg.Cores) && in.unchecked.Size() > 0; in.checks++ {
		q, _ := in.unchecked.Pop()
		mayInclude, blind := in.status.LookBack(q.id, q.Body)
		q.blind = blind
		in.mesh.Emit(core.Task{Lane: core.LaneItem, Run: func(system proof.System) core.Event {
			var err error
			if !q.repeat {
				err = system.VerifyItem(q.id, q.Proof)
			}
			return itemChecked{q, err, err == nil && mayInclude != nil && mayInclude()}
		}})
	}
}

// itemChecked admits an item. Only now may it take a token, so bad proofs use up nobody's share.
func (in *Ingress) itemChecked(e itemChecked) {
	in.checks--
	defer in.startChecks()
	q := e.request
	q.checked = true
	switch standing := in.status.Standing(q.id); {
	case q.answered:
	case proof.Failed(e.err):
		in.answer(q, core.RefuseForProver(e.err))
	case e.err != nil:
		in.answer(q, core.Reject(core.CodeBadProof, "the proof does not verify for item %v; prove this exact body, for this network", q.id))
	case (e.tagged || standing.Blank || q.blind && (standing.Predates || q.Objection != nil)) && standing.Unsure:
		q.resent = true
	case !in.joins(q):
		in.admit(q)
	}
}

// Resume goes on with the submissions that need wait for a search no more, and has the others sought.
func (in *Ingress) Resume() {
	for _, q := range slices.Clone(in.requests) {
		if !q.resent || q.answered {
			continue
		}
		if q.resent = in.status.Standing(q.id).Unsure; q.resent {
			in.status.Seek(q.id)
		} else if q.blind = in.status.LeftOpen(q.Body); !in.joins(q) {
			in.admit(q)
		}
	}
}

// joins reports whether an item needs no room, since the relay has it already or is logging it.
func (in *Ingress) joins(q *request) bool {
	if in.status.Standing(q.id).Saved {
		in.taken(q)
	}
	return q.answered || in.beingLogged(q.id)
}

// take accepts an item for good.
func (in *Ingress) take(q *request) {
	if in.leaveLobby(q); in.joins(q) {
		return
	}
	q.took, q.deadline = true, max(q.deadline, in.mesh.Steady()+syncWithin)
	in.gate.Take()
	in.window.taken++
	in.shares.Note(q.Source, true)
	seq := in.outbox.Reserve()
	in.logging[seq] = q
	in.logPace.began(seq, in.mesh.Steady())
	in.mesh.Emit(core.Log{Seq: seq, Body: q.Body, Proof: q.Proof})
}

func (in *Ingress) beingLogged(id item.ID) bool {
	for _, q := range in.logging {
		if q.id == id {
			return true
		}
	}
	return false
}

// logged goes on for everyone who sent the item with a good proof.
func (in *Ingress) logged(e core.Logged) {
	first := in.logging[e.Seq]
	delete(in.logging, e.Seq)
	in.logPace.ended(e.Seq, in.mesh.Steady())
	var refusal *core.Refusal
	if e.Err != nil {
		in.outbox.Cancel(e.Seq)
		in.gate.Away()
		refusal = core.Refuse(core.CodeDisk, "this relay cannot write its log (%v); try another", e.Err)
	} else {
		in.outbox.Enqueue(core.Log{Seq: e.Seq, Body: first.Body, Proof: first.Proof})
		if first.blind {
			in.status.Doubt(first.id)
		}
	}
	for _, q := range slices.Clone(in.requests) {
		switch {
		case q.id != first.id || !q.checked:
		case refusal != nil:
			in.answer(q, refusal)
		default:
			in.taken(q)
		}
	}
}

// answerOverdue refuses what has taken too long. An item that reaches the disk
// after all is carried, so a client that tries again finds it accepted.
func (in *Ingress) answerOverdue() {
	for _, q := range slices.Clone(in.requests) {
		switch {
		case in.mesh.Steady() < q.deadline:
		case q.obstacle != "":
			in.answer(q, in.refuse(q.Source, q.obstacle))
		case q.resent:
			in.answer(q, core.ErrCatchingUp)
		case q.checked:
			in.answer(q, core.Refuse(core.CodeDisk, "this relay's disk did not sync the item in time; try again, or try another"))
		default:
			in.answer(q, core.Refuse(core.CodeProverBusy, "this relay could not check the proof in %v; try again, or try another", AnswerWithin))
		}
	}
}

func (in *Ingress) withdraw(q *request) {
	q.answered = true
	in.leaveLobby(q)
	if q.queued != nil {
		q.queued.Remove()
		q.queued = nil
	}
	in.requests = slices.DeleteFunc(in.requests, func(other *request) bool { return other == q })
}

func (in *Ingress) answer(q *request, refusal *core.Refusal) {
	in.withdraw(q)
	var story core.Story
	if refusal == nil {
		story, refusal = in.status.Receipt(q.id)
	}
	if q.took && refusal != nil && refusal.Code == core.CodeNotReady { // which would say that this copy is not carried
		refusal = core.ErrUnconfirmed
	}
	a := core.Answer{Request: q.Request, Refusal: refusal, Repeat: !q.took && (refusal == nil || refusal == core.ErrUnconfirmed)}
	if refusal == nil {
		a.Story = story
	}
	in.mesh.Emit(a)
}
