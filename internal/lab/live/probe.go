package live

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// probeGap is the mean time between probes. They are sent at random moments,
	// since a steady beat would always meet a relay's tick at the same phase.
	probeGap = 300 * time.Millisecond
	// giveUp is when a builder that hasn't covered an item is drawn as never doing so.
	giveUp       = 10 * time.Second
	shownBatches = 6
)

// A delay is the time from sending a probe until one builder had it covered.
type delay struct {
	At item.Time `json:"at_ms"`
	Ms int64     `json:"ms"`
	// Excused means that the relay or the builder was away meanwhile, which restarts promise 3's clock.
	Excused bool `json:"excused"`
}

func (d delay) time() item.Time { return d.At }

// fates counts the probes that relays accepted, and how they ended.
type fates struct {
	Accepted int `json:"accepted"`
	Arrived  int `json:"arrived"` // included, or if there is no chain, covered at a builder
	Expired  int `json:"expired"`
}

type probe struct {
	relay     genesis.Node
	sent      item.Time
	covered   []bool // by builder
	announced bool   // by any
}

type batchRow struct {
	client.Batch
	Builder int `json:"builder"`
}

func (p *Page) sendProbes(ctx context.Context) {
	var probes sync.WaitGroup
	for wait.For(ctx, rand.N(2*probeGap)) {
		probes.Go(func() { p.probe(ctx, p.anyRelay()) })
	}
	probes.Wait()
}

// anyRelay draws a relay that is ready, if there is one.
func (p *Page) anyRelay() (relay genesis.Node) {
	p.update(func(s *state) {
		for _, relay = range rand.Perm(len(p.genesis.Relays)) {
			if s.Nodes[relay].Ready {
				return
			}
		}
	})
	return relay
}

// newItem makes an item of the usual 300 bytes.
func (p *Page) newItem() (client.Submission, error) {
	return p.wallet.Prove(item.Item{Nonce: rand.Uint64(), Payload: make([]byte, 300-item.HeaderSize)})
}

// probe sends one item. If it is accepted, every builder yields exactly one wait for it.
func (p *Page) probe(ctx context.Context, relay genesis.Node) {
	s, err := p.newItem()
	if err != nil {
		return
	}
	id, pending := s.Body.ID(), &probe{relay: relay, sent: now(), covered: make([]bool, len(p.genesis.Builders))}
	p.update(func(*state) { p.probes[id] = pending })
	defer p.update(func(*state) { delete(p.probes, id) })

	patience, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	if _, err := p.nodes[relay].Submit(patience, s.Body, s.Proof); !accepted(err) {
		return
	}
	p.update(func(s *state) { s.Fates.Accepted++ })
	var tracing sync.WaitGroup
	defer tracing.Wait()
	tracing.Go(func() { p.trace(ctx, s.Body) })
	<-patience.Done()
	p.update(func(s *state) {
		for builder := range pending.covered {
			pending.end(s, builder)
		}
	})
}

// accepted reports whether an answer says that the relay has logged the item, and carries it.
func accepted(err error) bool {
	problem := client.AsProblem(err)
	return err == nil || problem != nil && problem.Code == "unconfirmed"
}

// trace counts an accepted item's fate.
func (p *Page) trace(ctx context.Context, body item.Body) {
	if p.genesis.BlockInterval() == 0 {
		p.traceToABuilder(ctx, body)
	} else if fate, ok := p.finalFate(ctx, body); ok {
		p.count(fate.State == client.StateIncluded)
	}
}

// traceToABuilder is for a network with no chain. A stream may have missed the item while its builder restarted.
func (p *Page) traceToABuilder(ctx context.Context, body item.Body) {
	for wait.For(ctx, surveyInterval) {
		var arrived bool
		if p.update(func(*state) { arrived = p.probes[body.ID()].announced }); arrived || p.heldByABuilder(ctx, body.ID()) {
			p.count(true)
			return
		}
		if now().Sub(body.Expiry()) > giveUp {
			p.count(false)
			return
		}
	}
}

func (p *Page) heldByABuilder(ctx context.Context, id item.ID) bool {
	builder, ok := p.readyBuilder()
	if !ok {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, giveUp)
	defer cancel()
	_, err := p.nodes[builder].Story(ctx, id)
	return err == nil
}

func (p *Page) count(arrived bool) {
	p.update(func(s *state) {
		if arrived {
			s.Fates.Arrived++
		} else {
			s.Fates.Expired++
		}
	})
}

// finalFate goes by a builder's word, which no kill of the item's relay holds up. No clock ends an item, so it fails only with ctx, or if the batches are pruned.
func (p *Page) finalFate(ctx context.Context, body item.Body) (client.Fate, bool) {
	for wait.For(ctx, surveyInterval) {
		if builder, ok := p.readyBuilder(); ok {
			asking, cancel := context.WithTimeout(ctx, giveUp)
			fates, err := p.nodes[builder].Fates(asking, client.About(body))
			if cancel(); err == nil && (fates[0].Final || fates[0].State == client.StatePruned) {
				return fates[0], fates[0].Final
			}
		}
	}
	return client.Fate{}, false
}

func (pr *probe) end(s *state, builder int) {
	if !pr.covered[builder] {
		pr.covered[builder] = true
		id := len(s.Nodes) - len(pr.covered) + builder
		excused := s.Nodes[pr.relay].awaySince(pr.sent) || s.Nodes[id].awaySince(pr.sent)
		s.Waits = recent(s.Waits, delay{At: now(), Ms: int64(now() - pr.sent), Excused: excused})
	}
}

func (p *Page) watchBuilder(ctx context.Context, builder int) {
	node := p.nodes[len(p.genesis.Relays)+builder]
	for event := range node.Follow(ctx, client.FromNow) {
		p.update(func(s *state) { p.note(s, builder, event) })
	}
}

func (p *Page) note(s *state, builder int, event client.Event) {
	if event.Covered != nil {
		for _, segment := range event.Covered.Segments {
			p.covered[builder] += len(segment.Items)
			for _, id := range segment.Items {
				if pending := p.probes[id]; pending != nil {
					pending.announced = true
					pending.end(s, builder)
				}
			}
		}
	}
	// Every builder announces a final batch, and one row is enough.
	if b := event.Batch; b != nil && (!b.Final || len(s.Batches) == 0 || b.Height > s.Batches[len(s.Batches)-1].Height) {
		s.Batches = append(s.Batches, batchRow{*b, builder})
		s.Batches = s.Batches[max(0, len(s.Batches)-shownBatches):]
	}
}
