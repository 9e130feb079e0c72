package live

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// pollInterval is a tenth of a tick, and the most by which a mark is late.
	pollInterval = 50 * time.Millisecond
	// showTime is how long the page follows one of its own items before it sends the next.
	showTime = 12 * time.Second
)

// followed is the one item whose whole way is drawn.
type followed struct {
	ID       item.ID                `json:"id"`
	Relay    genesis.Node           `json:"relay"`
	Error    string                 `json:"error,omitempty"`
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
		following, cancel := context.WithTimeout(ctx, item.MaxLifetime)
		var done sync.WaitGroup
		done.Go(func() { p.follow(following, relay) })
		stop = func() { cancel(); done.Wait() }
	}
}

func (p *Page) follow(ctx context.Context, relay genesis.Node) {
	f := &followed{Relay: relay, Covered: map[genesis.Node]int64{}}
	story, err := p.send(ctx, f)
	p.update(func(s *state) {
		if s.Followed = f; err != nil {
			f.Error = err.Error()
			return
		}
		f.Story, f.Accepted = new(story), int64(now()-f.sent)
	})
	if err != nil {
		return
	}
	var sightings sync.WaitGroup
	defer sightings.Wait()
	for looking := false; !story.Final && wait.For(ctx, pollInterval); {
		if news, err := p.nodes[relay].Story(ctx, f.ID); err == nil {
			story = news
			p.update(func(*state) { f.Story = &news })
		}
		if name := story.Segment; !looking && name != (set.Name{}) {
			looking = true
			for id := range p.nodes {
				if !p.genesis.IsRelay(id) || p.genesis.Seat(id).Shard == name.Shard {
					sightings.Go(func() { p.await(ctx, f, id, name) })
				}
			}
		}
	}
}

func (p *Page) send(ctx context.Context, f *followed) (client.Story, error) {
	s, err := p.newItem()
	if err != nil {
		return client.Story{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	f.ID, f.sent = s.Body.ID(), now()
	return p.nodes[f.Relay].Submit(ctx, s.Body, s.Proof)
}

// await notes when one node first has the followed item's segment covered.
func (p *Page) await(ctx context.Context, f *followed, id genesis.Node, name set.Name) {
	ctx, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	for ok := true; ok; ok = wait.For(ctx, pollInterval) {
		if _, err := p.nodes[id].Segment(ctx, name); err == nil {
			p.update(func(*state) { f.Covered[id] = int64(now() - f.sent) })
			return
		}
	}
}
