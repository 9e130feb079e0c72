// Package load plays a scenario's clients against real relays.
//
// The load is open loop: each send has a goroutine of its own, so a slow reply
// delays no other. Waits count from when a send was meant to happen, and the record
// also has when it did, which shows a generator that fell behind.
package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// Patience is how long a client waits for an answer: twice what a relay is
	// allowed. It bounds the sends in flight, each with a socket and a proof.
	Patience = 4 * time.Second
	// askers is how many stories are asked for at once.
	askers = 16
	// retiredAskers is the same for the stories that relays may have dropped. A relay then asks the builders, which takes it a tick and no work to speak of.
	retiredAskers = 1024
)

// A Generator is the clients of some relays.
type Generator struct {
	Plan     *scenario.Plan
	Items    *scenario.Items
	Prover   *proof.StandIn
	Relays   map[genesis.Node]*client.Node
	Client   func(genesis.Node) *client.Node // of a relay on another machine
	Makes    func(scenario.Upload) bool      // nil for all
	Clock    record.Clock
	Recorder *record.Recorder
	// Wallet returns a wallet, with its client of a relay that took its item. If Wallet is nil, nobody waits for `final`.
	Wallet func(genesis.Node) (*client.Wallet, *client.Node, error)

	following sync.WaitGroup
	mu        sync.Mutex
	accepted  []scenario.Send
	unsure    sync.Map // by try: those that a relay which had just started took as undecided
}

// spaces recycles the memory of proofs. At thousands a second, faulting in new
// pages took three quarters of the generator's CPU, and more the further it fell behind.
var spaces sync.Pool

// Prepare derives the senders' keys, as their wallets did long ago. Under load that would be most of this process's garbage,
// and on a robbed machine each collection stalls all its clients. See journal/second-tries.md.
func (g *Generator) Prepare() {
	for u := range g.Plan.Uploads() {
		if g.makes(u) {
			g.Items.Prepare(u)
		}
	}
}

func (g *Generator) makes(u scenario.Upload) bool { return g.Makes == nil || g.Makes(u) }

// Send makes the generator's share of the plan's uploads, and returns when each
// has its answer in the record.
func (g *Generator) Send(ctx context.Context) {
	var clients sync.WaitGroup
	if g.Plan.HasBundles() { // they take far longer to make, and must hold up no single item
		clients.Go(func() { g.send(ctx, true) })
	}
	g.send(ctx, false)
	clients.Wait()
}

func (g *Generator) send(ctx context.Context, bundles bool) {
	var inFlight sync.WaitGroup
	defer inFlight.Wait()
	// provers has a place for each upload that is being proven. One that waits for a
	// place holds no proof yet, so falling behind costs no memory, and leaves cores for the replies.
	provers := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))
	var headStart time.Duration // a single item is made in less time than a second wake would take
	if bundles {
		headStart = g.Plan.HeadStart(true)
	}
	for u := range g.Plan.Uploads() {
		if len(u) > 1 != bundles || !g.makes(u) {
			continue
		}
		if !g.Clock.SleepUntil(ctx, u[0].At-headStart) {
			return
		}
		inFlight.Go(func() { g.insist(ctx, u, provers) })
	}
}

// insist makes an upload, and every later try of its client's. It is proven once, as a wallet's is.
func (g *Generator) insist(ctx context.Context, u scenario.Upload, provers chan struct{}) {
	provers <- struct{}{}
	space, _ := spaces.Get().(*proof.Proof)
	if most := g.Plan.ProofSizes().Most; space == nil || len(*space) < most {
		space = new(make(proof.Proof, most))
	}
	send := u.Lead()
	bodies, itemProof := g.Items.QuickUpload(u, g.Clock.Start(), g.Prover.Into(*space)) // to sign would take the relays' cores
	<-provers
	inUse := false
	for again := true; again && g.Clock.SleepUntil(ctx, send.At); send, again = g.Plan.Retry(send, g.Clock.Elapsed()) {
		a, written := g.submit(ctx, u.As(send), bodies, itemProof)
		if inUse = inUse || !written; a.Outcome == record.Accepted || a.Taken {
			g.follow(ctx, u.As(send), bodies)
		}
		if failed := a.Outcome == record.Refused || a.Outcome == record.Unanswered; !failed || a.Code == string(core.CodeUnconfirmed) && g.awaitReplicas(ctx, send, a) {
			break
		}
	}
	if !inUse {
		spaces.Put(space)
	}
}

// awaitReplicas asks by ID about an item that was unconfirmed, until it is replicated or overdue.
func (g *Generator) awaitReplicas(ctx context.Context, send scenario.Send, a record.Answer) bool {
	for _, at := range g.Plan.Questions(send, (a.Answered - a.Waited).Duration()) {
		if !g.Clock.SleepUntil(ctx, at) {
			break
		}
		if story, _, _ := g.ask(ctx, send); story.Replicated {
			return true
		}
	}
	return false
}

// submit also reports whether the transport has done with the proof.
func (g *Generator) submit(ctx context.Context, u scenario.Upload, bodies []item.Body, itemProof proof.Proof) (answer record.Answer, done bool) {
	send := u[0]
	ctx, cancel := context.WithTimeout(ctx, Patience+core.ReplicatedWithin(g.Plan.Tick())-core.ClientPatience)
	defer cancel()
	// A refusal can come back while the proof is still on its way out.
	var written atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn:      func(string) { written.Store(false) }, // a request may be sent twice
		WroteRequest: func(httptrace.WroteRequestInfo) { written.Store(true) },
	})
	if answer = (record.Answer{Try: send.Try, Sent: g.Clock.Now()}); send.Try > 0 {
		answer.Relay = send.Relay
	}
	stories, err := post(context.WithValue(ctx, answerKey{}, &answer), g.relay(send).WithAck(client.Ack(send.Ack.String())), bodies, itemProof)
	answer.Answered = g.Clock.Now()
	answer.Outcome, answer.Code = classify(err)
	for i, s := range u {
		if err == nil && stories[i].State == client.StateUndecided || answer.Taken && err != nil { // an unconfirmed one has no story
			g.unsure.Store(try{s.Seq, s.Try}, true)
		}
		answer.Seq = s.Seq
		g.Recorder.Answer(answer)
	}
	if answer.Outcome == record.Accepted || answer.Taken {
		g.mu.Lock()
		g.accepted = append(g.accepted, u...)
		g.mu.Unlock()
	}
	return answer, answer.Outcome != record.Unanswered && written.Load()
}

func post(ctx context.Context, relay *client.Node, bodies []item.Body, p proof.Proof) ([]client.Story, error) {
	if len(bodies) > 1 {
		return relay.SubmitBundle(ctx, bodies, p)
	}
	story, err := relay.Submit(ctx, bodies[0], p)
	return []client.Story{story}, err
}

func (g *Generator) relay(send scenario.Send) *client.Node {
	if own := g.Relays[genesis.Node(send.Relay)]; own != nil {
		return own
	}
	return g.Client(genesis.Node(send.Relay))
}

type try struct {
	seq int32
	nth int16
}

type answerKey struct{}

// Transport lets a generator's record say when a relay had each item on its disk, which is before it answers.
type Transport struct{ *http.Transport }

// RoundTrip implements http.RoundTripper.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if answer, ours := request.Context().Value(answerKey{}).(*record.Answer); ours && err == nil {
		_, untimed := fmt.Sscanf(response.Header.Get("Server-Timing"), "receipts;dur=%d", &answer.Waited)
		answer.Taken = untimed == nil
	}
	return response, err
}

func classify(err error) (outcome record.Outcome, code string) {
	problem := client.AsProblem(err)
	switch {
	case err == nil:
		return record.Accepted, ""
	case problem == nil:
		return record.Unanswered, ""
	case problem.Refused() && problem.RetryAfter() > 0:
		return record.Refused, problem.Code
	case !problem.Refused() && problem.Status/100 == 4:
		return record.Rejected, problem.Code
	}
	return record.Failed, problem.Code
}

// AskStories asks the relays that are up what became of the items that they have
// accepted so far: of one in every so many. Those whose stories the relays must still have come first.
func (g *Generator) AskStories(ctx context.Context, every int) {
	g.mu.Lock()
	accepted := g.accepted
	g.mu.Unlock()

	var kept, retired []scenario.Send
	for i, now := 0, g.Clock.Elapsed(); i < len(accepted); i += every {
		if send := accepted[i]; now < send.Expiry+core.StoryRetention {
			kept = append(kept, send)
		} else {
			retired = append(retired, send)
		}
	}
	g.askAll(ctx, kept, askers)
	g.askAll(ctx, retired, retiredAskers)
}

func (g *Generator) askAll(ctx context.Context, sends []scenario.Send, atOnce int) {
	var asking sync.WaitGroup
	var hung sync.Map // relays that let one question time out, or whose machines have ended their runs, are not asked the rest
	for first := range atOnce {
		asking.Go(func() {
			for i := first; i < len(sends) && ctx.Err() == nil; i += atOnce {
				send := sends[i]
				now := g.Plan.Condition(genesis.Node(send.Relay), g.Clock.Elapsed())
				if _, skip := hung.Load(send.Relay); !skip && !now.Killed && !now.Paused {
					if !g.askUntilTold(ctx, send) {
						hung.Store(send.Relay, true)
					}
				}
			}
		})
	}
	asking.Wait()
}

// askUntilTold asks again while a relay refuses, as one does that has many items to look for. It reports whether the relay reacted in time.
func (g *Generator) askUntilTold(ctx context.Context, send scenario.Send) bool {
	retired, giveUp := g.Clock.Elapsed() >= send.Expiry+core.StoryRetention, g.Clock.Elapsed()+record.StoryPatience
	for {
		_, problem, inTime := g.ask(ctx, send)
		if !retired || problem == nil || !problem.Refused() {
			return inTime
		}
		if g.Clock.Elapsed() >= giveUp {
			g.Recorder.Story(record.Story{Seq: send.Seq, Try: send.Try, Asked: g.Clock.Now(), State: record.Withheld})
			return inTime
		}
		if !g.Clock.SleepUntil(ctx, g.Clock.Elapsed()+problem.RetryAfter()) {
			return inTime
		}
	}
}

// ask records a relay's story of an item, and reports whether the relay reacted in time.
func (g *Generator) ask(ctx context.Context, send scenario.Send) (_ client.Story, problem *client.Problem, inTime bool) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	told, err := g.relay(send).Story(ctx, g.Items.Body(send, g.Clock.Start()).ID())
	_, unsure := g.unsure.Load(try{send.Seq, send.Try})
	if problem = client.AsProblem(err); err == nil || problem != nil && problem.Status == http.StatusNotFound {
		g.Recorder.Story(record.Story{
			Seq: send.Seq, Try: send.Try, Asked: g.Clock.Now(), State: states[told.State], Final: told.Final, Height: told.Height,
			Replicated: told.Replicated, Unsure: unsure,
		})
	}
	ended := len(g.Plan.Outages)+len(g.Plan.Changes) == 0 && errors.Is(err, syscall.ECONNREFUSED) // its machine's run is over
	return told, problem, ctx.Err() == nil && !ended
}

var states = map[client.State]record.State{
	client.StateAccepted:  record.Pending,
	client.StateCovered:   record.Pending,
	client.StateLost:      record.Lost,
	client.StateUndecided: record.Undecided,
	client.StateIncluded:  record.Included,
	client.StateExpired:   record.Expired,
}
