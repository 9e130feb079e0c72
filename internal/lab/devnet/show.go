package devnet

import (
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// narrationGap is how often one item's way is told in full.
	narrationGap = 2 * time.Second
	// lifetime outlasts a few blocks, and keeps the pools small without a chain.
	lifetime = 20 * time.Second
	// payloadBytes brings an item to the usual 300 bytes.
	payloadBytes = 300 - item.HeaderSize
	// answerPatience is twice what a relay is allowed.
	answerPatience = 4 * time.Second
)

// A show sends traffic through the network, and tells what becomes of it.
type show struct {
	*devnet
	began  time.Time
	key    *item.Key
	prover proof.System

	narrated       sync.Map // item.ID -> when it was sent
	sent, accepted atomic.Int64
	finalized      uint64 // the last height told; a restarted builder announces earlier ones again
}

func (d *devnet) show(ctx context.Context) error {
	prover, err := proof.NewStandIn(d.genesis)
	if err != nil {
		return err
	}
	var seed [32]byte
	rand.Read(seed[:])
	s := &show{devnet: d, began: time.Now(), key: item.NewKey(seed), prover: prover}

	var running sync.WaitGroup
	for _, n := range d.nodes {
		running.Go(func() { s.mourn(ctx, n) })
	}
	running.Go(func() { s.follow(ctx, d.nodes[d.Network.Relays]) })
	var lastNarrated time.Time
	for nonce := uint64(0); d.ItemsPerS > 0 && wait.For(ctx, time.Duration(float64(time.Second)/d.ItemsPerS)); nonce++ {
		narrate := time.Since(lastNarrated) >= narrationGap
		if narrate {
			lastNarrated = time.Now()
		}
		running.Go(func() { s.send(ctx, nonce, narrate) })
	}
	<-ctx.Done()
	running.Wait()

	d.say("\nThe devnet sent %d items of its own, and relays confirmed %d of them. Stopping.", s.sent.Load(), s.accepted.Load())
	return nil
}

func (s *show) tell(format string, args ...any) {
	s.say("%5.1fs  "+format, append([]any{time.Since(s.began).Seconds()}, args...)...)
}

// mourn says so whenever a node ends. The rest go on: killing one is a thing to try.
func (s *show) mourn(ctx context.Context, n *node) {
	var mourned *launch.Process
	for wait.For(ctx, set.DefaultTick) {
		if last := n.latest(); last != mourned && !n.Running() {
			mourned = last
			s.tell("%s ended (%s). Start it again from the page, or with:\n        %v", n.name, launch.LastWords(last, n.log), n)
		}
	}
}

func (s *show) send(ctx context.Context, nonce uint64, narrate bool) {
	relay := s.nodes[mathrand.IntN(s.Network.Relays)]
	body, err := item.Item{
		Kind: item.Transaction, Network: s.genesis.Network(), Expiry: item.TimeOf(time.Now().Add(lifetime)),
		Sender: s.key.Sender(), Nonce: nonce, Fee: 1 + mathrand.Uint64N(1000), Amount: 1, Payload: make([]byte, payloadBytes),
	}.Encode()
	itemProof, proveErr := s.prover.ProveItem(s.key.Sign(body))
	id, sent := body.ID(), time.Now()
	if err = errors.Join(err, proveErr); err == nil {
		if narrate {
			s.narrated.Store(id, sent)
		}
		patience, cancel := context.WithTimeout(ctx, answerPatience)
		defer cancel()
		_, err = relay.api.Submit(patience, body, itemProof)
	}
	if err == nil || ctx.Err() == nil { // the devnet's end cuts the last ones short
		s.sent.Add(1)
	}
	if err == nil {
		s.accepted.Add(1)
	} else {
		s.narrated.Delete(id)
	}
	switch {
	case !narrate || ctx.Err() != nil:
	case err != nil:
		s.tell("item %.8s got no acknowledgement from %s: %v", id, relay.name, err)
	default:
		s.tell("item %.8s accepted by %s after %d ms: its proof is checked and on disk", id, relay.name, time.Since(sent).Milliseconds())
	}
}

// follow reads a builder's stream, through any restart.
func (s *show) follow(ctx context.Context, builder *node) {
	for event := range builder.api.Follow(ctx, client.FromOldest) {
		if event.Covered != nil {
			s.noteCovered(builder, event.Covered)
		} else if event.Batch != nil {
			s.noteBatch(builder, event.Batch)
		}
	}
}

func (s *show) noteCovered(builder *node, covered *client.Covered) {
	for _, segment := range covered.Segments {
		for _, id := range segment.Items {
			if sent, narrated := s.narrated.LoadAndDelete(id); narrated {
				ticks := time.Since(sent.(time.Time)).Seconds() / set.DefaultTick.Seconds()
				s.tell("item %.8s covered at %s after %.1f ticks", id, builder.name, ticks)
			}
		}
	}
}

func (s *show) noteBatch(builder *node, b *client.Batch) {
	verb := "sealed"
	if b.Final {
		if b.Height <= s.finalized {
			return
		}
		s.finalized, verb = b.Height, "sealed and finalized"
	}
	if b.Items > 0 {
		s.tell("batch %d %s: %d items under one proof, at %s/v1/batches/%d", b.Height, verb, b.Items, builder.api.URL(), b.Height)
	}
}
