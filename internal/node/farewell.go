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
	// introducePause spaces out a builder's calls to relays that have not refused it.
	introducePause = time.Second
)

// farewell is how a relay hears that its key left the roster while it was cut off. No link will tell it, and its clients must learn that their items are lost.
// A builder that a relay refuses goes the other way, and introduces its key.
//
// Invariant: each peer is asked one question at a time, and none waits for another's. A hostile one can draw its own out, amendment by amendment.
type farewell struct {
	askedMu sync.Mutex
	asked   map[genesis.Node]time.Time // when the last question ended, or zero while it lasts
	askers  sync.WaitGroup

	// These belong to the loop: see introduceAround.
	surveyed     bool
	introducedAt time.Time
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

// askIfRemoved is for when a peer has refused a link. It believes nothing but amendments that end the key's term,
// and none while those could be of a branch that the relay has just left. It runs on the loop.
func (n *node) askIfRemoved(peer genesis.Node) {
	if n.roster == nil || !n.opts.Genesis.IsRelay(n.self) || n.removed() || n.protocol.Follower().Wary() {
		return
	}
	n.askIfDue(peer, func() bool {
		t, err := n.catchUpBy(func(after uint32) ([]byte, error) {
			if n.removed() { // another peer was quicker
				return nil, nil
			}
			return n.host.Farewell(peer, after)
		})
		if t.Roster.Latest(n.self).Follows(n.term) {
			n.roster.Believe(t)
		} else {
			n.log.Debug("a peer that refuses the key has not shown that it left the roster", "peer", n.opts.Genesis.Describe(peer), "err", err)
		}
		return true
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

// introduce is for when a peer has refused a link. If that is a relay, it may never have heard of this builder's key.
func (n *node) introduce(peer genesis.Node) {
	if g := n.opts.Genesis; n.term > 0 && !g.IsRelay(n.self) && g.IsRelay(peer) {
		n.askIfDue(peer, func() bool { return n.host.Introduce(peer) == nil })
	}
}

// introduceAround is for a builder that has yet to hear from enough relays. It dials no more once one takes its link, and that one may tell nobody.
func (n *node) introduceAround() {
	if n.surveyed = n.surveyed || n.term == 0; n.surveyed || time.Since(n.introducedAt) < introducePause {
		return
	}
	n.introducedAt = time.Now()
	if n.surveyed = n.protocol.Tally().Unsurveyed() == ""; n.surveyed {
		return
	}
	r, relays := n.currentRoster(), rand.Perm(len(n.opts.Genesis.Relays))
	if i := slices.IndexFunc(relays, func(relay genesis.Node) bool {
		holder := r.Latest(relay)
		return !holder.Vacant() && n.links[relay] == nil
	}); i >= 0 {
		n.introduce(relays[i])
	}
}

// introduced is a relay's side of that. It believes nothing but amendments that give the caller a
// builder's seat, so a stranger can tell it nothing; and none while those could be of a branch that it has just left.
func (n *node) introduced(ctx context.Context, key item.Hash, ask func(after uint32) ([]byte, error)) {
	wary := true
	if _, _, known := n.currentRoster().Find(key); known || n.call(ctx, func() { wary = n.protocol.Follower().Wary() }) != nil || wary {
		return
	}
	t, err := n.catchUpBy(ask)
	if seat, _, found := t.Roster.Find(key); found && !n.opts.Genesis.IsRelay(seat) {
		n.roster.Believe(t)
	} else {
		n.log.Debug("a caller has not shown that its key is a builder's", "key", key, "err", err)
	}
}
