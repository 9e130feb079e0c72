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
	// headStart is as in package load, and the others as in package api.
	headStart     = 100 * time.Millisecond
	answerTimeout = 1800 * time.Millisecond
	voucherGrace  = 125 * time.Millisecond
	codeTimeout   = "timeout"
)

// A request is one send, from when its client has made it.
type request struct {
	*scenario.Send
	sent     time.Duration
	answered bool
	taken    time.Duration // when the relay had the item on its disk, if that was in time; or 0
	// timedOut is when the API gave up on the machine and refused, or 0. That is recorded only
	// once the machine has answered too, so that the timeout hides no request that it has lost.
	timedOut time.Duration
}

// awaitClient makes the host's next submission when it is due, and so on.
func (h *host) awaitClient() {
	if len(h.unsent) == 0 {
		return
	}
	s := &h.unsent[0]
	h.unsent = h.unsent[1:]
	h.after(s.At-headStart-h.now, func() {
		h.awaitClient()
		h.upload(s)
	})
}

func (h *host) upload(s *scenario.Send) {
	h.chargeLab(cost.Send, 1, func() {
		r := &request{Send: s, sent: max(s.At, h.now)}
		h.after(r.sent+h.uploadTime()-h.now, func() { h.serveClient(r) })
	})
}

// requestOf numbers each try at each send.
func requestOf(s *scenario.Send) uint64 { return uint64(s.Try)<<32 | uint64(s.Seq) }

// uploadTime is from a client's sending to its relay's having the request.
func (h *host) uploadTime() time.Duration {
	return time.Duration(item.MaxSize+h.genesis.ProofSizes().Mean()) * time.Second / portSpeed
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
		p.do(func() { p.submit(r) })
		p.after(answerTimeout, func() {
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

func (p *process) submit(r *request) {
	body, request := p.items.Body(*r.Send, wallAt(0)), requestOf(r.Send)
	p.usage.Uploads += int64(len(body) + p.genesis.ProofSizes().Mean())
	if r.timedOut != 0 {
		delete(p.requests, request)
		p.reply(r, record.Refused, codeTimeout)
		return
	}
	if refusal := p.relay.Screen(p.clocks(), fair.Source{}, wallAt(r.sent), []item.Body{body}); refusal != nil {
		p.answer(core.Answer{Request: request, Refusal: refusal})
		return
	}
	_, itemProof, err := p.items.Submission(*r.Send, wallAt(0), p.standIn)
	if err != nil {
		p.recorder.Problem(err.Error())
	}
	p.step(core.Submitted{Request: request, Sent: wallAt(r.sent), Ack: r.Ack, Bodies: []item.Body{body}, Proof: itemProof})
}

func (p *process) taken(t core.Taken) {
	if r := p.requests[t.Request]; r.timedOut == 0 {
		r.taken, p.accepted = p.now, append(p.accepted, r.Send)
	}
}

func (p *process) answer(a core.Answer) {
	r, asked := p.requests[a.Request]
	if !asked {
		panic("the relay answered a request twice, or one that was never made")
	}
	delete(p.requests, a.Request)
	if a.Story().State == core.StateUndecided || a.Refusal != nil && r.taken != 0 {
		p.unsure[a.Request] = true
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
		h.accepted = append(h.accepted, r.Send)
	}
	a := record.Answer{Seq: r.Seq, Try: r.Try, Sent: record.At(r.sent), Answered: record.At(at), Outcome: outcome, Code: string(code)}
	if r.taken != 0 {
		a.Taken, a.Waited = true, a.Answered-record.At(r.taken)
	}
	if r.Try > 0 {
		a.Relay = r.Relay
	}
	h.recorder.Answer(a)
	switch {
	case code == core.CodeUnconfirmed:
		h.askIfReplicated(r.Send, h.plan.Questions(*r.Send, r.taken))
	case outcome == record.Refused, outcome == record.Unanswered:
		h.resend(r.Send)
	}
}

// askIfReplicated asks by ID at some times, and then gives the relay up.
func (h *host) askIfReplicated(s *scenario.Send, times []time.Duration) {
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
			h.askIfReplicated(s, times[1:])
		default:
			h.resend(s)
		}
	})
}

func (h *host) resend(failed *scenario.Send) {
	if s, ok := h.plan.Retry(*failed, h.now); ok {
		next := h.hosts[s.Relay]
		h.post(next.actor, s.At-h.now, func() { next.upload(&s) })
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
func (h *host) askStory(s *scenario.Send, until time.Duration) {
	if h.process == nil || !h.process.running() {
		return
	}
	id := h.items.Body(*s, wallAt(0)).ID()
	story, _ := h.process.relay.Story(id)
	if story = h.process.relay.Public(story); h.amnesiac {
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
	h.recordStory(s, story, h.amnesiac)
}

func (h *host) recordStory(s *scenario.Send, story core.Story, asClient bool) {
	h.recorder.Story(record.Story{
		Seq: s.Seq, Try: s.Try, Asked: record.At(h.now), State: storyStates[story.State], Final: story.Final, Height: story.Height,
		Replicated: story.Replicated, Unsure: asClient && (h.unsure[requestOf(s)] || h.process.requests[requestOf(s)] != nil),
	})
}

// pollStories lets the audit see whether a final story ever changes.
func (h *host) pollStories() {
	if !h.lastAsked {
		h.askStories(50)
		h.after(storyPoll, h.pollStories)
	}
}
