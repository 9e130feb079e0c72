package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// askPause is from the end of one question to a peer until the next.
	askPause = 30 * time.Second
	// In each introducePause, a builder calls up to introductions relays that have not refused it.
	introducePause = time.Second
	introductions  = 16
)

// farewell is how a relay hears that its key left the roster while it was cut off. No link will tell it, and its clients must learn that their items are lost.
// It hears in the same way that the peer's key did, from whoever has that address now.
// A builder that a relay refuses goes the other way, and introduces its key.
//
// Invariant: each peer is asked one question at a time, and none waits for another's. A hostile one can draw its own out, amendment by amendment.
type farewell struct {
	askedMu sync.Mutex
	asked   map[genesis.Node]time.Time // when the last question ended, or zero while it lasts
	askers  sync.WaitGroup

	introducedAt time.Time // belongs to the loop
}

// askIfDue makes no pause after a question that reports that nobody was there.
func (f *farewell) askIfDue(peer genesis.Node, question func() (reached bool)) {
	f.askedMu.Lock()
	defer f.askedMu.Unlock()
	if ended, asked := f.asked[peer]; asked && (ended.IsZero() || time.Since(ended) < askPause) {
		return
	}
	f.asked[peer] = time.Time{}
	f.askers.Go(func() {
		reached := question()
		f.askedMu.Lock()
		defer f.askedMu.Unlock()
		if f.asked[peer] = time.Now(); !reached {
			delete(f.asked, peer)
		}
	})
}

func (n *node) removed() bool { return n.currentRoster().Latest(n.self).Follows(n.term) }

// askIfRemoved is for when a peer has refused a link. It believes nothing but amendments that end this key's term or that peer's,
// and none while those could be of a branch that the relay has just left. It runs on the loop.
func (n *node) askIfRemoved(peer genesis.Node) {
	if n.roster == nil || !n.opts.Genesis.IsRelay(n.self) || n.removed() || n.protocol.Follower().Wary() {
		return
	}
	dialled := n.currentRoster().Latest(peer).Term
	n.askIfDue(peer, func() (reached bool) {
		t, err := n.catchUpBy(func(after uint32) ([]byte, error) {
			if n.removed() { // another peer was quicker
				return nil, nil
			}
			certificate, answered, err := n.host.Farewell(peer, after)
			reached = reached || answered
			return certificate, err
		})
		if t.Roster.Latest(n.self).Follows(n.term) || t.Roster.Latest(peer).Follows(dialled) {
			n.roster.Believe(t)
		} else {
			n.log.Debug("a peer that refuses a link has not shown that either key left the roster", "peer", n.opts.Genesis.Describe(peer), "err", err)
		}
		return reached
	})
}

// catchUpBy returns what would be believed after the amendments that a node has, one by one.
func (n *node) catchUpBy(ask func(after uint32) ([]byte, error)) (chain.Trust, error) {
	return n.roster.Trust().CatchUp(n.opts.Checkpoint, n.commits, item.TimeOf(n.opts.Wall()), func(after uint32) ([][]byte, error) {
		certificate, err := ask(after)
		if err != nil || len(certificate) == 0 {
			return nil, err
		}
		return [][]byte{certificate}, nil
	})
}

// isNew reports whether this node's seat has had a new key or address since genesis.
func (n *node) isNew() bool {
	return n.roster != nil && n.currentRoster().Latest(n.self).Since > 0
}

// introduce is for when a peer has refused a link. If that is a relay, it may never have heard of this builder's key.
func (n *node) introduce(peer genesis.Node) {
	if g := n.opts.Genesis; n.isNew() && !g.IsRelay(n.self) && g.IsRelay(peer) {
		n.askIfDue(peer, func() bool { return n.host.Introduce(peer) == nil })
	}
}

// introduceAround has a builder call the relays that it has not heard from since it started, by any way.
// It dials no more once one takes its link, and a relay that was cut off may be looking for it at an old address.
func (n *node) introduceAround() {
	if time.Since(n.introducedAt) < introducePause || !n.isNew() || n.removed() {
		return
	}
	n.introducedAt = time.Now()
	r, tally := n.currentRoster(), n.protocol.Tally()
	unheard := slices.DeleteFunc(rand.Perm(len(n.opts.Genesis.Relays)), func(relay genesis.Node) bool {
		holder := r.Latest(relay)
		return holder.Vacant() || n.links[relay] != nil || tally.Answered(relay)
	})
	for _, relay := range unheard[:min(len(unheard), introductions)] {
		n.introduce(relay)
	}
}

// introduced is a relay's side of that. It believes nothing but amendments that give the caller a
// builder's seat, so a stranger can tell it nothing; and none while those could be of a branch that it has just left.
func (n *node) introduced(ctx context.Context, key item.Hash, ask func(after uint32) ([]byte, error)) {
	r, wary := n.currentRoster(), true
	if seat, term, known := r.Find(key); known && (n.opts.Genesis.IsRelay(seat) || r.Latest(seat).Follows(term)) {
		return
	}
	if n.call(ctx, func() { wary = n.protocol.Follower().Wary() }) != nil || wary {
		return
	}
	t, err := n.catchUpBy(ask)
	if seat, _, found := t.Roster.Find(key); found && !n.opts.Genesis.IsRelay(seat) {
		n.roster.Believe(t)
	} else {
		n.log.Debug("a caller has not shown that its key is a builder's", "key", key, "err", err)
	}
}
