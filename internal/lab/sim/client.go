package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/lab/cost"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// These are as in package api.
	answerTimeout = 1800 * time.Millisecond
	voucherGrace  = 125 * time.Millisecond
	mostBefore    = answerTimeout - 250*time.Millisecond
	codeTimeout   = "timeout"
	codeOversized = "oversized"
)

// A request is one upload, from when its client has made it.
type request struct {
	*scenario.Send // the first of all
	all            scenario.Upload
	sent           time.Duration
	answered       bool
	taken          time.Duration // when the relay had the item on its disk, if that was in time; or 0
	// timedOut is when the API gave up on the machine and refused, or 0. That is recorded only
	// once the machine has answered too, so that the timeout hides no request that it has lost.
	timedOut time.Duration
}

// seatClients gives each upload to the host whose machine makes it.
func (w *world) seatClients() {
	for u := range w.plan.Uploads() {
		h := w.hosts[u[0].Relay]
		h.uploads = append(h.uploads, u)
		if w.layout != nil {
			if m := w.machines[w.layout.ClientOf(u)]; m != h.machine && len(m.nodes) > 0 {
				h = w.hosts[m.nodes[0]]
			}
		}
		if len(u) == 1 {
			h.singles = append(h.singles, u)
		} else {
			h.bundles = append(h.bundles, u)
		}
	}
}

// awaitClient makes the first of some uploads when it is due, and so on.
func (h *host) awaitClient(unsent []scenario.Upload) {
	if len(unsent) == 0 {
		return
	}
	u := unsent[0]
	h.after(u[0].At-h.plan.HeadStart(len(u) > 1)-h.now, func() {
		h.awaitClient(unsent[1:])
		h.upload(u, len(u))
	})
}

// upload first pays for making so many items.
func (h *host) upload(u scenario.Upload, made int) {
	h.chargeLab(cost.Send, made, func() {
		r, to := &request{Send: &u[0], all: u, sent: max(u[0].At, h.now)}, h.hosts[u[0].Relay]
		h.post(to.actor, r.sent+h.uploadTime(len(u))-h.now, func() { to.serveClient(r) })
	})
}

// requestOf numbers each try at each send.
func requestOf(s *scenario.Send) uint64 { return uint64(s.Try)<<32 | uint64(s.Seq) }

// uploadTime is from a client's sending to its relay's having the request.
func (h *host) uploadTime(items int) time.Duration {
	return time.Duration(items*item.MaxSize+h.genesis.ProofSizes().Mean()) * time.Second / portSpeed
}

// serveClient does what the HTTP API does with a request.
func (h *host) serveClient(r *request) {
	p := h.process
	if p == nil || !p.launched {
		h.reply(r, record.Unanswered, "")
		return
	}
	p.requests[requestOf(r.Send)] = r
	p.api.start(p.charge(cost.Upload, 1), func() {
		waited := min(p.now-r.sent, mostBefore)
		p.do(func() { p.submit(r, waited) })
		p.after(answerTimeout-waited, func() {
			if more := voucherGrace + core.ReplicatedWithin(p.genesis.Tick()) - core.ClientPatience; r.taken != 0 && !r.answered {
				p.after(more, func() { p.timeOut(r) })
			} else {
				p.timeOut(r)
			}
		})
	})
}

func (p *process) timeOut(r *request) {
	if !r.answered {
		p.api.start(0, func() { r.timedOut = p.now })
	}
}

func (p *process) submit(r *request, waited time.Duration) {
	bodies, itemProof, err := p.items.Upload(r.all, wallAt(0), p.standIn)
	if err != nil {
		p.recorder.Problem(err.Error())
	}
	request := requestOf(r.Send)
	p.usage.Uploads += int64(bytesOf(bodies) + p.genesis.ProofSizes().Mean())
	if r.timedOut != 0 {
		delete(p.requests, request)
		p.reply(r, record.Refused, codeTimeout)
		return
	}
	if len(bodies) > p.genesis.MaxBundle() {
		p.answer(core.Answer{Request: request, Refusal: core.Reject(codeOversized, "the bundle has too many items")})
		return
	}
	if refusal := p.relay.Screen(p.clocks(), fair.Source{}, wallAt(r.sent), bodies); refusal != nil {
		p.answer(core.Answer{Request: request, Refusal: refusal})
		return
	}
	// An upload's price includes one item. Each of the others is hashed, and indexed as at a builder.
	spent := p.charge(cost.BodyByteIn, bytesOf(bodies[1:])) + p.charge(cost.CoveredItem, len(bodies)-1)
	p.stepAfter(spent, core.Submitted{Request: request, Sent: wallAt(r.sent), Waited: waited, Ack: r.Ack, Bodies: bodies, Proof: itemProof})
}

func bytesOf(bodies []item.Body) (bytes int) {
	for _, body := range bodies {
		bytes += len(body)
	}
	return bytes
}

func (h *host) noteAccepted(r *request) {
	for i := range r.all {
		h.accepted = append(h.accepted, &r.all[i])
		h.follow(&r.all[i])
	}
}

func (p *process) taken(t core.Taken) {
	if r := p.requests[t.Request]; r.timedOut == 0 {
		r.taken = p.now
		p.noteAccepted(r)
		for i, told := range t.Stories {
			if told.State != core.StateIncluded {
				continue
			}
			if _, own := p.relay.Story(told.ID); !own {
				p.includedElsewhere[requestOf(&r.all[i])] = true
			}
		}
	}
}

func (p *process) answer(a core.Answer) {
	r, asked := p.requests[a.Request]
	if !asked {
		panic("the relay answered a request twice, or one that was never made")
	}
	delete(p.requests, a.Request)
	for i := range r.all {
		if i < len(a.Stories) && a.Stories[i].State == core.StateUndecided || a.Refusal != nil && r.taken != 0 {
			p.unsure[requestOf(&r.all[i])] = true
		}
	}
	switch {
	case a.Refusal == nil:
		p.reply(r, record.Accepted, "")
	case a.Refusal.RetryAfter > 0:
		p.reply(r, record.Refused, a.Refusal.Code)
	default:
		p.reply(r, record.Rejected, a.Refusal.Code)
	}
}

// dropRequests has the process's clients give up.
func (p *process) dropRequests() {
	for _, request := range slices.Sorted(maps.Keys(p.requests)) {
		p.reply(p.requests[request], record.Unanswered, "")
	}
	clear(p.requests)
}

// voidTimeouts is for the end of the run. What the machine has not answered by then is lost, whatever the API said.
func (p *process) voidTimeouts() {
	for _, r := range p.requests {
		r.timedOut = 0
	}
}

func (h *host) reply(r *request, outcome record.Outcome, code core.Code) {
	at := h.now
	if r.timedOut != 0 {
		if at, outcome, code = r.timedOut, record.Refused, codeTimeout; r.taken != 0 {
			code = core.CodeUnconfirmed
		}
	}
	if r.answered = true; outcome == record.Accepted && r.taken == 0 {
		h.noteAccepted(r)
	}
	a := record.Answer{Try: r.Try, Sent: record.At(r.sent), Answered: record.At(at), Outcome: outcome, Code: string(code)}
	if r.taken != 0 {
		a.Taken, a.Waited = true, a.Answered-record.At(r.taken)
	}
	if r.Try > 0 {
		a.Relay = r.Relay
	}
	for _, s := range r.all {
		a.Seq = s.Seq
		h.recorder.Answer(a)
	}
	switch {
	case code == core.CodeUnconfirmed:
		h.askIfReplicated(r.all, h.plan.Questions(r.all.Lead(), r.taken))
	case outcome == record.Refused, outcome == record.Unanswered:
		h.resend(r.all)
	}
}

// askIfReplicated asks by ID at some times, and then gives the relay up.
func (h *host) askIfReplicated(u scenario.Upload, times []time.Duration) {
	s := &u[0]
	h.after(times[0]-h.now, func() {
		var story core.Story
		if p := h.process; p != nil && p.running() {
			if story, _, _ = p.relay.Tell(h.items.Body(*s, wallAt(0)).ID()); story.State != "" && !story.Final { // endings are for askStory
				h.recordStory(s, story, true)
			}
		}
		switch {
		case story.Replicated:
		case len(times) > 1:
			h.askIfReplicated(u, times[1:])
		default:
			h.resend(u)
		}
	})
}

func (h *host) resend(failed scenario.Upload) {
	if s, ok := h.plan.Retry(failed.Lead(), h.now); ok {
		next := h.hosts[s.Relay]
		h.post(next.actor, s.At-h.now, func() { next.upload(failed.As(s), 1) })
	}
}

var storyStates = map[core.State]record.State{
	core.StateAccepted:  record.Pending,
	core.StateCovered:   record.Pending,
	core.StateLost:      record.Lost,
	core.StateUndecided: record.Undecided,
	core.StateIncluded:  record.Included,
	core.StateExpired:   record.Expired,
}

// storyPoll is how often clients ask after some of their items while the run goes on.
const storyPoll = 5 * time.Second

// askStories asks the relay about every nth item that it ever accepted.
func (h *host) askStories(nth int) {
	for i := 0; i < len(h.accepted); i += nth {
		h.askStory(h.accepted[i], h.now+record.StoryPatience)
	}
}

// askStory asks again, as a client would, while the relay finds out. One that has kept
// its disk has no need to, though it can't know that: the audit gets what it has at once.
// But a relay has no story of its own for an item that was included before it came, and tells the builders' word.
func (h *host) askStory(s *scenario.Send, until time.Duration) {
	if h.process == nil || !h.process.running() {
		return
	}
	id := h.items.Body(*s, wallAt(0)).ID()
	story, _ := h.process.relay.Story(id)
	asClient := h.amnesiac || h.includedElsewhere[requestOf(s)]
	if story = h.process.relay.Public(story); asClient {
		var catchingUp *core.Refusal
		if story, _, catchingUp = h.process.relay.Tell(id); catchingUp != nil {
			if h.now >= until {
				h.recorder.Story(record.Story{Seq: s.Seq, Try: s.Try, Asked: record.At(h.now), State: record.Withheld})
				return
			}
			h.asking++
			h.after(lookAgain, func() { h.asking--; h.askStory(s, until) })
			return
		}
	}
	h.recordStory(s, story, asClient)
}

func (h *host) recordStory(s *scenario.Send, story core.Story, asClient bool) {
	h.recorder.Story(record.Story{
		Seq: s.Seq, Try: s.Try, Asked: record.At(h.now), State: storyStates[story.State], Final: story.Final, Height: story.Height,
		Replicated: story.Replicated, Unsure: asClient && (h.unsure[requestOf(s)] || h.process.owesAnswer(s)),
	})
}

// owesAnswer reports whether the relay has yet to answer a send, which may be any of a bundle.
func (p *process) owesAnswer(s *scenario.Send) bool {
	if s.Bundled == 0 {
		return p.requests[requestOf(s)] != nil
	}
	for _, r := range p.requests {
		if r.Try == s.Try && r.Item <= s.Item && s.Item < r.Item+int32(len(r.all)) {
			return true
		}
	}
	return false
}

// pollStories lets the audit see whether a final story ever changes.
func (h *host) pollStories() {
	if !h.lastAsked {
		h.askStories(50)
		h.after(storyPoll, h.pollStories)
	}
}
