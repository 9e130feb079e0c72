package live

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// pollInterval is a tenth of a tick.
	pollInterval = 50 * time.Millisecond
	// searchAfterEnd lets the answers come that are on their way. No node keeps the segment of an item that has ended.
	searchAfterEnd = time.Second
	// showTime is how long the page follows one of its own items before it sends the next.
	showTime = 12 * time.Second
)

// followed is the one item whose whole way is drawn.
type followed struct {
	ID       item.ID                `json:"id"`
	Relay    genesis.Node           `json:"relay"`
	Error    string                 `json:"error,omitempty"`
	Refused  bool                   `json:"refused"` // the error says that the relay has not taken the item
	Story    *client.Story          `json:"story"`
	Accepted int64                  `json:"accepted_after_ms"`
	Covered  map[genesis.Node]int64 `json:"covered_after_ms"`
	sent     item.Time
}

// followItems shows items of its own until a visitor submits one. From then on
// the picture changes only when a visitor asks.
func (p *Page) followItems(ctx context.Context) {
	next := time.After(surveyInterval)
	stop := func() {}
	defer func() { stop() }()
	for {
		var relay genesis.Node
		select {
		case <-ctx.Done():
			return
		case <-next:
			relay, next = p.anyRelay(), time.After(showTime)
		case relay = <-p.requests:
			next = nil
		}
		stop()
		following, cancel := context.WithCancel(ctx)
		var done sync.WaitGroup
		done.Go(func() { p.follow(following, relay) })
		stop = func() { cancel(); done.Wait() }
	}
}

func (p *Page) follow(ctx context.Context, relay genesis.Node) {
	f := &followed{Relay: relay, Covered: map[genesis.Node]int64{}}
	body := p.send(ctx, f)
	if p.update(func(s *state) { s.Followed = f }); f.Refused {
		return
	}
	var watchers sync.WaitGroup
	defer watchers.Wait()
	if p.genesis.BlockInterval() > 0 {
		watchers.Go(func() {
			if fate, ok := p.finalFate(ctx, body); ok {
				p.hear(f, storyOf(fate))
			}
		})
	}
	searching, stopSearching := context.WithCancel(ctx)
	defer func() { time.AfterFunc(searchAfterEnd, stopSearching) }()
	for looking := false; wait.For(ctx, pollInterval); {
		story, err := p.nodes[relay].Story(ctx, f.ID)
		if err == nil {
			p.hear(f, story)
		}
		if name := story.Segment; !looking && name != (set.Name{}) {
			looking = true
			for id := range p.nodes {
				if !p.genesis.IsRelay(id) || p.genesis.Seat(id).Shard == name.Shard {
					watchers.Go(func() { p.await(searching, f, id, name) })
				}
			}
		}
		var ended bool
		if p.update(func(*state) { ended = f.ended() }); ended {
			return
		}
	}
}

func (f *followed) ended() bool { return f.Story != nil && f.Story.Final }

func (p *Page) hear(f *followed, story client.Story) {
	p.update(func(*state) {
		if !f.ended() {
			f.Story = &story
		}
	})
}

func storyOf(final client.Fate) client.Story {
	story := client.Story{ID: final.ID, State: client.StateExpired, Final: true, Height: final.Height, Expiry: final.Expiry}
	if final.State == client.StateIncluded {
		story.State = client.StateIncluded
	}
	return story
}

// send notes the relay's answer in an item that is not shown yet.
func (p *Page) send(ctx context.Context, f *followed) item.Body {
	s, err := p.newItem()
	if err != nil {
		f.Error, f.Refused = err.Error(), true
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	var unanswered atomic.Int32 // net/http sends again when a kept connection breaks, and its error is only the last try's
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { unanswered.Add(1) }})
	f.ID, f.sent = s.Body.ID(), now()
	if story, err := p.nodes[f.Relay].Submit(ctx, s.Body, s.Proof); err != nil {
		if problem := client.AsProblem(err); problem != nil && problem.Conclusive() {
			unanswered.Add(-1)
		}
		f.Error, f.Refused = explain(err), unanswered.Load() == 0
	} else {
		f.Story, f.Accepted = &story, int64(now()-f.sent)
	}
	return s.Body
}

// explain has a node's own words, or else says what kind of silence it was.
func explain(err error) string {
	switch problem := client.AsProblem(err); {
	case problem != nil:
		return err.Error()
	case errors.Is(err, syscall.ECONNREFUSED):
		return "it is not running"
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Sprintf("it gave no answer in %v", giveUp)
	}
	return "the connection broke"
}

// await notes when one node first has the followed item's segment covered.
func (p *Page) await(ctx context.Context, f *followed, id genesis.Node, name set.Name) {
	for ok := true; ok && now().Sub(f.sent) < item.MaxLifetime; ok = wait.For(ctx, pollInterval) {
		if _, err := p.nodes[id].Segment(ctx, name); err == nil {
			p.update(func(*state) { f.Covered[id] = int64(now() - f.sent) })
			return
		}
	}
}
