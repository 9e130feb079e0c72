package relay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// bunchGap is ten times what it takes to read a submission that is waiting at the socket.
	bunchGap = 5 * time.Millisecond
	// clientClockError is what a clock that is set over the internet may be behind.
	clientClockError = 100 * time.Millisecond
	// wakeSlack is how late a relay that has its cores may be woken.
	wakeSlack = 50 * time.Millisecond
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

// intake is the submissions that have not been answered yet.
type intake struct {
	requests  []*request // oldest first
	unchecked *fair.Queue[*request]
	checks    int                 // under way
	shares    fair.Shares         // of the gate's room
	logging   map[uint64]*request // by Seq
	logPace   logPace
	nextSeq   uint64
	unfolded  map[uint64]struct{} // the Seq of every item that is in the log, or on its way, and in no aggregate

	resumedAt, staleUntil time.Duration
	slowUntil             time.Duration // submissions may have waited for the relay, which has been late for a Wake
}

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

func newIntake(recovered core.Recovered) intake {
	in := intake{
		unchecked: fair.NewQueue[*request](maxUnchecked), logging: make(map[uint64]*request),
		unfolded: make(map[uint64]struct{}), nextSeq: recovered.Through + 1,
	}
	for _, logged := range recovered.Items {
		in.unfolded[logged.Seq] = struct{}{}
		in.nextSeq = max(in.nextSeq, logged.Seq+1)
	}
	return in
}

// Screen says whether an item would be turned down whatever its proof is, so
// that a refusal costs neither the upload nor the check. Submit only if it returns nil.
func (r *Relay) Screen(now core.Now, from fair.Source, sent item.Time, body item.Body) *core.Refusal {
	if !r.started {
		return core.Refuse(core.CodeNotReady, "this relay is starting; try again, or try another")
	}
	r.advance(now)
	return r.screen(from, sent, body.ID(), body)
}

func (r *Relay) screen(from fair.Source, sent item.Time, id item.ID, body item.Body) *core.Refusal {
	if body.Network() != r.cfg.Network {
		return core.Reject(core.CodeWrongNetwork, "the item is for network %v; sign it for %v", body.Network(), r.cfg.Network)
	}
	if r.stories.saved(id) {
		if r.cannotEnd(id) {
			return errRemoved
		}
		return nil
	}
	if story, _ := r.stories.tell(id); story.State == core.StateExpired {
		return core.Reject(core.CodeExpired, "the item expired at %d, and was never included; it is safe to sign another in its place", story.Expiry)
	}
	if r.stale(sent) {
		return core.Refuse(core.CodeNotReady, "this relay was not running when the item was sent; try again, or try another")
	}
	obstacle := r.obstacle(from)
	if obstacle != core.CodeNotReady {
		rejection := checkLifetime(body.Expiry(), r.mesh.Time(), r.cfg.Genesis.MinLifetime())
		if rejection == nil && r.mesh.OnTrial() {
			rejection = checkLifetime(body.Expiry(), r.mesh.Now().Wall, r.cfg.Genesis.MinLifetime())
		}
		if rejection != nil {
			if r.mesh.InDoubt() || !r.clockCorroborated() {
				return core.Refuse(core.CodeNotReady, "by this relay's clock the item's expiry is out of range, but that clock is in doubt; try again, or try another")
			}
			return rejection
		}
		if tip := r.mesh.Follower().Tip(); tip != nil && tip.Head.RulesOut(body.Expiry(), r.mesh.Time()) {
			return core.Reject(core.CodeExpiresSoon, "wrong clocks once took the chain past this item's expiry, %d, so no batch can include it; others may still do. %s", body.Expiry(), mayBeIncluded)
		}
		if until := r.lostUntil(); body.Expiry() <= until {
			return core.Refuse(core.CodeNotReady, "the chain has lost a batch and its notice, which may have had this item, and until that notice turns up it includes none that expires by %d; this one expires at %d", until, body.Expiry())
		}
	}
	if obstacle == "" || r.mayWait(from, obstacle) {
		return nil
	}
	return r.turnAway(from, obstacle)
}

// advance notes that the relay is late, and a stall so long that the clients who waited through it have given up.
func (r *Relay) advance(now core.Now) {
	if r.started && now.Steady-r.mesh.AlarmAt() > wakeSlack {
		r.slowUntil = now.Steady + core.ClientPatience
	}
	if r.started && now.Steady-r.mesh.Steady() > core.ClientPatience {
		r.resumedAt, r.staleUntil = now.Steady, now.Steady+bunchGap
	}
	r.mesh.Advance(now)
}

// stale reports whether a submission is one of theirs. A client may say when it sent one, and a lie harms nobody else.
// The others' are known by coming in a bunch, which is read within a tick unless the relay is short of CPU.
func (r *Relay) stale(sent item.Time) bool {
	now := r.mesh.Steady()
	bunched := now < r.staleUntil
	if bunched {
		r.staleUntil = min(now+bunchGap, r.resumedAt+r.cfg.Genesis.Tick().Length())
	}
	reading := bunched || sent != 0 && r.resumedAt != 0 && now < r.resumedAt+core.ClientPatience
	return reading && sent < r.mesh.Clock().At(r.resumedAt).Add(-clientClockError)
}

// unreadFor is how much of its client's patience a submission has used before the relay read it, as when that is short of CPU.
// A client that seems to have waited for more than all of it, or for a relay that has kept time, has a wrong clock or a slow line, or is gone.
func (r *Relay) unreadFor(sent item.Time) time.Duration {
	if now := r.mesh.Time().Add(-clientClockError); r.mesh.Steady() < r.slowUntil && sent < now && sent > now.Add(-core.ClientPatience) {
		return now.Sub(sent)
	}
	return 0
}

// mayBeIncluded ends each rejection that a copy which was sent earlier, to any relay, would get too.
const mayBeIncluded = "If it was sent before, it may be included all the same: sign no other in its place until the relay that accepted it says expired"

func checkLifetime(expiry, now item.Time, least time.Duration) *core.Refusal {
	switch {
	case expiry < now.Add(least):
		return core.Reject(core.CodeExpiresSoon, "the item's expiry is %d, and it is %d; a relay takes only those with %v to live. %s", expiry, now, least, mayBeIncluded)
	case expiry > now.Add(item.MaxLifetime):
		return core.Reject(core.CodeExpiresLate, "the item's expiry is %d, and it is %d; a relay takes only those with at most %v to live. %s", expiry, now, item.MaxLifetime, mayBeIncluded)
	}
	return nil
}

func (r *Relay) submitted(e core.Submitted) {
	q := &request{Submitted: e, id: e.Body.ID(), deadline: r.mesh.Steady() + AnswerWithin}
	q.waitEnds = q.deadline - r.unreadFor(q.Sent)
	q.came = q.waitEnds - AnswerWithin
	if refusal := r.screen(q.Source, q.Sent, q.id, q.Body); refusal != nil {
		r.answer(q, refusal)
		return
	}
	q.repeat = r.stories.saved(q.id) || r.beingLogged(q.id)
	if q.Objection != nil && !q.repeat && !r.mayHave(q) {
		r.object(q)
		return
	}
	r.requests = append(r.requests, q)
	if q.repeat && (r.beingLogged(q.id) || !r.unsure(q.id)) {
		q.checked = true
		r.joins(q)
		return
	}
	// A repeat that is looked for among the tags passes admission, since it takes no room. So here it must wait with its like.
	if q.repeat {
		q.Source = q.Source.In(core.Wasteful)
	}
	var evicted []*request
	q.queued, evicted = r.unchecked.Push(q.Source, 1, q)
	for _, loser := range evicted {
		r.answer(loser, core.Refuse(core.CodeProverBusy, "this relay has %d proofs to check, and your address has its share of them; try again, or try another", maxUnchecked))
	}
	r.startChecks()
}

// object passes on the application's objection, unless a copy that it let through may yet be accepted.
func (r *Relay) object(q *request) {
	if slices.ContainsFunc(r.requests, func(other *request) bool { return other.id == q.id && other.Objection == nil }) {
		r.answer(q, core.Refuse(core.CodeNotReady, "this relay has yet to decide on another copy of the item; send it again"))
	} else {
		r.answer(q, q.Objection)
	}
}

// mayHave reports whether the relay has an item, or may have had it in an earlier life.
func (r *Relay) mayHave(q *request) bool {
	_, known := r.stories.tell(q.id)
	notices, blind := r.earlierNotices(q.Body)
	return known || !r.remembers || blind || len(notices) > 0
}

// startChecks takes the waiting proofs in turn by source.
func (r *Relay) startChecks() {
	for ; r.checks < checksPerCore*max(1, r.cfg.Cores) && r.unchecked.Size() > 0; r.checks++ {
		q, _ := r.unchecked.Pop()
		notices, blind := r.earlierNotices(q.Body)
		q.blind = blind
		r.mesh.Emit(core.Task{Lane: core.LaneItem, Run: func(system proof.System) core.Event {
			var err error
			if !q.repeat {
				err = system.VerifyItem(q.id, q.Proof)
			}
			return itemChecked{q, err, err == nil && tagged(notices, q.id)}
		}})
	}
}

// itemChecked admits an item. Only now may it take a token, so bad proofs use up nobody's share.
func (r *Relay) itemChecked(e itemChecked) {
	r.checks--
	defer r.startChecks()
	q := e.request
	q.checked = true
	switch {
	case q.answered:
	case proof.Failed(e.err):
		r.answer(q, core.RefuseForProver(e.err))
	case e.err != nil:
		r.answer(q, core.Reject(core.CodeBadProof, "the proof does not verify for item %v; prove this exact body, for this network", q.id))
	case (e.tagged || !r.remembers || q.blind && (r.stories.predates(q.id) || q.Objection != nil)) && r.unsure(q.id):
		q.resent = true
	case !r.joins(q):
		r.admit(q)
	}
}

// joins reports whether an item needs no room, since the relay has it already or is logging it.
func (r *Relay) joins(q *request) bool {
	if r.stories.saved(q.id) {
		r.taken(q)
	}
	return q.answered || r.beingLogged(q.id)
}

// take accepts an item for good.
func (r *Relay) take(q *request) {
	if r.leaveLobby(q); r.joins(q) {
		return
	}
	q.took, q.deadline = true, max(q.deadline, r.mesh.Steady()+syncWithin)
	r.gate.Take()
	r.window.taken++
	r.shares.Note(q.Source, true)
	r.logging[r.nextSeq], r.unfolded[r.nextSeq] = q, struct{}{}
	r.logPace.began(r.nextSeq, r.mesh.Steady())
	r.mesh.Emit(core.Log{Seq: r.nextSeq, Body: q.Body, Proof: q.Proof})
	r.nextSeq++
}

func (r *Relay) beingLogged(id item.ID) bool {
	for _, q := range r.logging {
		if q.id == id {
			return true
		}
	}
	return false
}

// logged goes on for everyone who sent the item with a good proof.
func (r *Relay) logged(e core.Logged) {
	first := r.logging[e.Seq]
	delete(r.logging, e.Seq)
	r.logPace.ended(e.Seq, r.mesh.Steady())
	var refusal *core.Refusal
	if e.Err != nil {
		delete(r.unfolded, e.Seq)
		r.gate.Away()
		refusal = core.Refuse(core.CodeDisk, "this relay cannot write its log (%v); try another", e.Err)
	} else {
		r.enqueue(core.Log{Seq: e.Seq, Body: first.Body, Proof: first.Proof})
		if r.bundle(); first.blind {
			r.stories.doubt(first.id)
		}
	}
	for _, q := range slices.Clone(r.requests) {
		switch {
		case q.id != first.id || !q.checked:
		case refusal != nil:
			r.answer(q, refusal)
		default:
			r.taken(q)
		}
	}
}

// answerOverdue refuses what has taken too long. An item that reaches the disk
// after all is carried, so a client that tries again finds it accepted.
func (r *Relay) answerOverdue() {
	for _, q := range slices.Clone(r.requests) {
		switch {
		case r.mesh.Steady() < q.deadline:
		case q.obstacle != "":
			r.answer(q, r.refuse(q.Source, q.obstacle))
		case q.resent:
			r.answer(q, ErrCatchingUp)
		case q.checked:
			r.answer(q, core.Refuse(core.CodeDisk, "this relay's disk did not sync the item in time; try again, or try another"))
		default:
			r.answer(q, core.Refuse(core.CodeProverBusy, "this relay could not check the proof in %v; try again, or try another", AnswerWithin))
		}
	}
}

func (r *Relay) withdraw(q *request) {
	q.answered = true
	r.leaveLobby(q)
	if q.queued != nil {
		q.queued.Remove()
		q.queued = nil
	}
	r.requests = slices.DeleteFunc(r.requests, func(other *request) bool { return other == q })
}

func (r *Relay) answer(q *request, refusal *core.Refusal) {
	r.withdraw(q)
	if refusal == nil && r.stories.awaitsPlacing(q.id) {
		refusal = ErrCatchingUp
	} else if refusal == nil && r.stories.withheld(q.id) {
		refusal = errUntold
	}
	if q.took && refusal != nil && refusal.Code == core.CodeNotReady { // which would say that this copy is not carried
		refusal = core.ErrUnconfirmed
	}
	a := core.Answer{Request: q.Request, Refusal: refusal, Repeat: !q.took && (refusal == nil || refusal == core.ErrUnconfirmed)}
	if refusal == nil {
		a.Story = r.stories.receipt(q.id)
	}
	r.mesh.Emit(a)
}
