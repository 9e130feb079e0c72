package mirror

import (
	"context"
	"errors"
	"hash/maphash"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// maxPassed items are remembered, in about 50 MB. Of an older one a follower tells what a builder would.
	maxPassed = 1 << 17
	// shunFor is how long a relay is tried last after it gave no answer, or one after which a wallet would leave it.
	shunFor = 10 * time.Second
	// dialPatience is how long a relay has to take a connection, while there is another to try. A dead machine says nothing.
	dialPatience = time.Second
	// passSlack is added to the time that a relay has for its answer.
	passSlack = time.Second
	// storyPatience is for a relay's story, which the follower can do without.
	storyPatience = time.Second
)

var errUnanswered = core.Refuse("timeout", "this follower passed the submission on, and the relay did not say what became of it. It may be accepted; sending the same bytes again is safe")

// A passer passes submissions on to relays, as api.Passer.
//
// Invariant: an acknowledgement or a refusal is a relay's word, but an ending is told only from the follower's own batches.
// A second relay is tried only once the first is known not to have taken the items, so no refusal hides an acceptance.
type passer struct {
	m      *Mirror
	relays []*relay
	seed   maphash.Seed
	passed *lru.Cache[item.ID, passed]
}

type relay struct {
	*client.Node
	failedAt atomic.Pointer[time.Time]
}

type passed struct {
	to    *relay
	body  item.Body
	story core.Story // the relay's last
}

func newPasser(m *Mirror) *passer {
	p := &passer{m: m, seed: maphash.MakeSeed()}
	p.passed, _ = lru.New[item.ID, passed](maxPassed) // it fails only for a size of 0
	for _, address := range m.Relays {
		p.relays = append(p.relays, &relay{Node: client.NewNode(address, m.upstreams.http)})
	}
	return p
}

// order gives each client the same relay every time, since only one relay can keep a client's items in order.
func (p *passer) order(from fair.Source, after item.ID) []*relay {
	first := int(maphash.Comparable(p.seed, from) % uint64(len(p.relays)))
	if earlier, known := p.passed.Peek(after); known {
		first = slices.Index(p.relays, earlier.to)
	}
	var sound, shunned []*relay
	for _, r := range slices.Concat(p.relays[first:], p.relays[:first]) {
		if at := r.failedAt.Load(); at != nil && time.Since(*at) < shunFor {
			shunned = append(shunned, r)
		} else {
			sound = append(sound, r)
		}
	}
	return append(sound, shunned...)
}

// Pass implements api.Passer.
func (p *passer) Pass(ctx context.Context, s api.Passed) ([]core.Story, error) {
	ctx, cancel := terms{mostBytes: askBytes, client: s.Client}.within(ctx, core.ReplicatedWithin(p.m.Genesis.Tick())+passSlack)
	defer cancel()
	var refusal error = core.Refuse(core.CodeNotReady, "this follower reaches none of its relays; try again, or try another node")
	for relays := p.order(s.From, s.After); len(relays) > 0 && ctx.Err() == nil; relays = relays[1:] { // a relay that had no time is not to blame
		r := relays[0]
		told, undecided, err := r.submit(ctx, s, len(relays) > 1)
		problem := client.AsProblem(err)
		if isUnwell(problem) || problem == nil && err != nil && !errors.Is(ctx.Err(), context.Canceled) {
			r.failedAt.Store(new(time.Now()))
		}
		switch {
		case err == nil:
			return p.accepted(ctx, r, s.Bodies, told), nil
		case undecided:
			p.accepted(ctx, r, s.Bodies, nil)
			if problem == nil || problem.Conclusive() || !problem.Refused() {
				return nil, errUnanswered
			}
			return nil, refusalOf(problem)
		case problem == nil:
		case problem.Status == http.StatusNotFound || problem.Code == string(core.CodeWrongNetwork) && s.Bodies[0].Network() == p.m.network:
			p.m.Log.Warn("a --relay is no relay of this network", "relay", r.URL(), "err", err)
		case problem.Refused():
			refusal = refusalOf(problem)
		default:
			return nil, p.checked(ctx, s, problem)
		}
	}
	return nil, refusal
}

// isUnwell reports whether a relay's answer is of its own trouble, which leaves the items in doubt. No other is then tried, so the retry must find one.
func isUnwell(p *client.Problem) bool {
	if p == nil || p.Conclusive() {
		return false
	}
	return p.Code != "unconfirmed" || p.Halt != nil && !p.Halt.Everywhere() // one late answer is no reason to move its clients
}

// submit is undecided if it failed, and the relay may have the items all the same.
func (r *relay) submit(ctx context.Context, s api.Passed, hasOthers bool) (_ []client.Story, undecided bool, _ error) {
	var unanswered atomic.Int32 // a request is sent again if a kept connection breaks
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { unanswered.Add(1) }})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(dialPatience, func() {
		if hasOthers && unanswered.Load() == 0 {
			cancel()
		}
	}).Stop()
	stories, err := r.WithAck(client.Ack(s.Ack.String())).After(s.After).SubmitBundle(ctx, s.Bodies, s.Proof)
	if p := client.AsProblem(err); p != nil && p.Conclusive() {
		unanswered.Add(-1)
	}
	return stories, err != nil && unanswered.Load() > 0, err
}

func refusalOf(p *client.Problem) *core.Refusal {
	r := &core.Refusal{Code: core.Code(p.Code), Detail: p.Detail, Item: p.Item, Fees: core.Fees{Min: p.MinFee, Suggested: p.SuggestedFee}}
	if p.Refused() {
		r.RetryAfter = max(p.RetryAfter(), time.Millisecond)
	}
	return r
}

// checked puts a weaker error in place of a relay's word that an item has expired, unless the follower knows that too.
func (p *passer) checked(ctx context.Context, s api.Passed, problem *client.Problem) error {
	expired := func(body item.Body) bool {
		return body != nil && p.end(ctx, []item.Body{body})[0].State == core.StateExpired
	}
	switch earlier, _ := p.passed.Peek(s.After); {
	case problem.Code == string(core.CodeExpired) && (len(s.Bodies) > 1 || !expired(s.Bodies[0])):
		return core.Reject(core.CodeExpiresSoon, "the relay says that it has expired. Ask for its fate before you sign another in its place")
	case problem.Code == "order_broken" && !expired(earlier.body):
		return core.Refuse("out_of_order", "the relay says that item %v has expired, which this follower can't confirm; ask for its fate", s.After)
	}
	return refusalOf(problem)
}

// accepted remembers the items that a relay has, or with no stories may have.
func (p *passer) accepted(ctx context.Context, r *relay, bodies []item.Body, told []client.Story) []core.Story {
	stories := make([]core.Story, len(bodies))
	for i, body := range bodies {
		if stories[i] = (core.Story{ID: body.ID(), State: core.StateUndecided, Expiry: body.Expiry()}); told != nil {
			stories[i] = unended(body, told[i])
		}
		p.passed.Add(stories[i].ID, passed{r, body, stories[i]})
	}
	if slices.ContainsFunc(told, func(s client.Story) bool { return s.Final }) {
		for i, ending := range p.end(ctx, bodies) {
			if ending.Final {
				stories[i] = ending
			}
		}
	}
	return stories
}

// unended is a relay's story without any ending.
func unended(body item.Body, told client.Story) core.Story {
	story := core.Story{ID: body.ID(), State: core.State(told.State), Expiry: body.Expiry(), Segment: told.Segment, Replicated: told.Replicated}
	if !slices.Contains([]core.State{core.StateAccepted, core.StateCovered, core.StateLost}, story.State) {
		story.State = core.StateUndecided
	}
	return story
}

// end returns the final story of each item that has one by the follower's own batches, and otherwise the zero value.
func (p *passer) end(ctx context.Context, bodies []item.Body) []core.Story {
	questions, stories := make([]chain.Question, len(bodies)), make([]core.Story, len(bodies))
	for i, body := range bodies {
		questions[i] = chain.Question{ID: body.ID(), Expiry: body.Expiry()}
	}
	fates, _ := p.m.Fates(ctx, fair.Source{}, questions) // with an error, none is final
	for i, f := range fates {
		if f.Ends() {
			stories[i] = core.Story{ID: questions[i].ID, State: core.StateExpired, Final: true, Expiry: f.Expiry}
		}
		if f.Outcome == chain.Final {
			stories[i].State, stories[i].Height, stories[i].Replicated = core.StateIncluded, f.Height, true
		}
	}
	return stories
}

// Body implements api.Passer.
func (p *passer) Body(id item.ID) item.Body {
	known, _ := p.passed.Peek(id)
	return known.body
}

// Story implements api.Passer. It asks the relay only until the item is replicated.
func (p *passer) Story(ctx context.Context, id item.ID) (core.Story, error) {
	known, ok := p.passed.Peek(id)
	if !ok {
		return core.Story{}, api.ErrNotFound
	}
	pooled, absent := p.m.Story(ctx, id)
	if ending := p.end(ctx, []item.Body{known.body})[0]; ending.Final {
		return ending, nil
	}
	if !known.story.Replicated {
		ctx, cancel := terms{mostBytes: askBytes}.within(ctx, storyPatience)
		defer cancel()
		told, err := known.to.Story(ctx, id)
		if err == nil && told.ID == id {
			known.story = unended(known.body, told)
			p.passed.Add(id, known)
		} else if absent != nil { // so that a wallet sends it again
			return core.Story{}, absent
		}
	}
	if pooled.Replicated = known.story.Replicated; absent != nil {
		pooled = known.story
	}
	return pooled, p.m.unready()
}

// Fees implements api.Passer.
func (p *passer) Fees(ctx context.Context, from fair.Source) (core.Fees, error) {
	for _, r := range p.order(from, item.ID{}) {
		ctx, cancel := terms{mostBytes: askBytes}.within(ctx, storyPatience)
		fees, err := r.Fees(ctx)
		if cancel(); err == nil {
			return core.Fees{Min: fees.Min, Suggested: fees.Suggested}, nil
		}
	}
	return core.Fees{}, core.Refuse(core.CodeNotReady, "this follower reaches none of its relays; try again, or try another node")
}
