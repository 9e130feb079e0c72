package main

import (
	"context"
	"crypto/sha256"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/tidewater-chain/tidewater/internal/lab/shaper"
)

const (
	topicName = "items"
	// degree is a relay's links to other relays, in both systems.
	degree = 8
	// leastQueue is eight times the library's default for any queue.
	leastQueue = 256
	// idBytes is the length of a message ID in Ethereum's use of GossipSub.
	idBytes = 20
)

// tuning is the part of the rivals' settings that was chosen by measuring.
type tuning struct {
	Mesh    int  `json:"gossip_mesh" default:"8" help:"GossipSub: the links that carry whole messages; the others carry IDs."`
	Threads int  `json:"gossip_threads" default:"2" help:"Each rival node's GOMAXPROCS."`
	Whole   bool `json:"whole_bundles,omitempty" help:"Rivals that drop the proof pass on a bundle as one message, and not one for each item."`
}

// gossip is a GossipSub topic.
type gossip struct {
	topic *pubsub.Topic
	meter shaper.Meter
}

func (g *gossip) publish(ctx context.Context, message []byte) error {
	return g.topic.Publish(ctx, message)
}

func (g *gossip) received() int64 { return g.meter.In.Load() }

// joinGossip links the node to its peers and returns once all have joined the topic.
func (n *node) joinGossip(ctx context.Context) (carrier, error) {
	g := new(gossip)
	host, err := n.newHost(&g.meter)
	if err != nil {
		return nil, err
	}
	router, err := pubsub.NewGossipSub(ctx, host, n.Heat.options()...)
	if err != nil {
		return nil, err
	}
	validate := func(_ context.Context, from peer.ID, m *pubsub.Message) bool {
		return from == host.ID() || n.take(m.Data) == nil // submit has checked the node's own
	}
	// An inline validator runs on a fixed pool of workers, not on a goroutine for each message.
	if err := router.RegisterTopicValidator(topicName, validate, pubsub.WithValidatorInline(true)); err != nil {
		return nil, err
	}
	if g.topic, err = router.Join(topicName); err != nil {
		return nil, err
	}
	if _, err = g.topic.Relay(); err != nil {
		return nil, err
	}
	return g, n.link(ctx, host, g.topic)
}

// queue holds six ticks of load: whatever is dropped beyond that was too late anyway.
func (h heat) queue() int { return max(leastQueue, h.Rate*int(inTime.Seconds())) }

// options give GossipSub every advantage that leaves it GossipSub. There is no
// peer scoring, and no signature: links are authenticated, and an item proves itself.
func (h heat) options() []pubsub.Option {
	p := pubsub.DefaultGossipSubParams()
	p.D, p.Dlo, p.Dhi, p.Dscore, p.Dout = h.Mesh, h.Mesh, h.Mesh+2, h.Mesh, 0
	// The defaults against floods of control messages would cut in at a few hundred items a second.
	p.MaxIDontWantMessages, p.MaxIDontWantLength, p.MaxIHaveLength = h.queue(), h.queue(), max(p.MaxIHaveLength, 2*h.queue())
	return []pubsub.Option{
		pubsub.WithGossipSubParams(p),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign),
		pubsub.WithNoAuthor(),
		pubsub.WithMessageIdFn(h.messageID),
		pubsub.WithPeerOutboundQueueSize(h.queue()),
		pubsub.WithValidateQueueSize(h.queue()),
		pubsub.WithValidateWorkers(h.Threads),
	}
}

// messageID hashes the bodies alone, which spares hashing the proof of each copy.
// A real network could not: a bad proof sent first would shut the good one out.
func (h heat) messageID(m *pb.Message) string {
	bodies, _ := cutProof(m.Data, h.Contestant == withProofs)
	id := sha256.Sum256(bodies)
	return string(id[:idBytes])
}
