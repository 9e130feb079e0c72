package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/fair"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// uploadTime is from a client's sending to its relay's having read the request.
const uploadTime = (item.MaxSize + proof.Size) * byteTime

// awaitClient makes the host's next submission when it is due, and so on.
func (h *host) awaitClient() {
	if len(h.unsent) == 0 {
		return
	}
	s := h.unsent[0]
	h.unsent = h.unsent[1:]
	h.after(s.At+uploadTime-h.now, func() {
		h.awaitClient()
		p := h.process
		if p == nil || !p.launched {
			h.reply(s, record.Unanswered, "")
			return
		}
		p.requests[uint64(s.Seq)] = s
		p.do(func() { p.submit(s) })
	})
}

// submit does what the HTTP API does with a request.
func (p *process) submit(s *scenario.Send) {
	body, request := p.items.Body(*s, wallAt(0)), uint64(s.Seq)
	p.usage.Uploads += int64(len(body) + proof.Size)
	if refusal := p.relay.Screen(p.clocks(), fair.Source{}, body); refusal != nil {
		p.answer(core.Answer{Request: request, Refusal: refusal})
		return
	}
	// Signing is most of a small run's cost, so it waits until somebody will look at the proof.
	_, itemProof, err := p.items.Submission(*s, wallAt(0), p.standIn)
	if err != nil {
		p.recorder.Problem(err.Error())
	}
	p.step(core.Submitted{Request: request, Body: body, Proof: itemProof})
}

func (p *process) answer(a core.Answer) {
	s, asked := p.requests[a.Request]
	if !asked {
		panic("the relay answered a request twice, or one that was never made")
	}
	delete(p.requests, a.Request)
	switch {
	case a.Refusal == nil:
		p.accepted = append(p.accepted, s)
		p.reply(s, record.Accepted, "")
	case a.Refusal.RetryAfter > 0:
		p.reply(s, record.Refused, a.Refusal.Code)
	default:
		p.reply(s, record.Rejected, a.Refusal.Code)
	}
}

// dropRequests has the process's clients give up.
func (p *process) dropRequests() {
	for _, request := range slices.Sorted(maps.Keys(p.requests)) {
		p.reply(p.requests[request], record.Unanswered, "")
	}
	clear(p.requests)
}

func (h *host) reply(s *scenario.Send, outcome record.Outcome, code core.Code) {
	h.recorder.Answer(record.Answer{Seq: s.Seq, Sent: record.At(s.At), Answered: record.At(h.now), Outcome: outcome, Code: string(code)})
}

var storyStates = map[core.State]record.State{
	core.StateAccepted: record.Pending,
	core.StateCovered:  record.Pending,
	core.StateIncluded: record.Included,
	core.StateExpired:  record.Expired,
}

// storyPoll is how often clients ask after some of their items while the run goes on.
const storyPoll = 5 * time.Second

// askStories asks the relay about every nth item that it ever accepted.
func (h *host) askStories(nth int) {
	if h.process == nil || !h.process.running() {
		return
	}
	for i := 0; i < len(h.accepted); i += nth {
		s := h.accepted[i]
		story, _ := h.process.relay.Story(h.items.Body(*s, wallAt(0)).ID())
		h.recorder.Story(record.Story{
			Seq: s.Seq, Asked: record.At(h.now), State: storyStates[story.State], Final: story.Final, Height: story.Height,
		})
	}
}

// pollStories lets the audit see whether a final story ever changes.
func (h *host) pollStories() {
	h.askStories(50)
	h.after(storyPoll, h.pollStories)
}
