package node

import (
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

// askPause is from the end of one question to a peer until the next.
const askPause = 30 * time.Second

// farewell is how a relay hears that its key left the roster while it was cut off. No link will tell it, and its clients must learn that their items are lost.
//
// Invariant: each peer is asked one question at a time, and none waits for another's. A hostile one can draw its own out, amendment by amendment.
type farewell struct {
	askedMu sync.Mutex
	asked   map[genesis.Node]time.Time // when the last question ended, or zero while it lasts
	askers  sync.WaitGroup
}

func (f *farewell) askIfDue(peer genesis.Node, question func()) {
	f.askedMu.Lock()
	defer f.askedMu.Unlock()
	if ended, asked := f.asked[peer]; asked && (ended.IsZero() || time.Since(ended) < askPause) {
		return
	}
	f.asked[peer] = time.Time{}
	f.askers.Go(func() {
		question()
		f.askedMu.Lock()
		defer f.askedMu.Unlock()
		f.asked[peer] = time.Now()
	})
}

func (n *node) removed() bool { return n.currentRoster().Latest(n.self).Follows(n.term) }

// askIfRemoved is for when a peer has refused a link. It believes nothing but amendments that end the key's term,
// and none while those could be of a branch that the relay has just left. It runs on the loop.
func (n *node) askIfRemoved(peer genesis.Node) {
	if n.roster == nil || !n.opts.Genesis.IsRelay(n.self) || n.removed() || n.protocol.Follower().Wary() {
		return
	}
	n.askIfDue(peer, func() {
		t, err := n.roster.Trust().CatchUp(n.opts.Checkpoint, n.commits, item.TimeOf(n.opts.Wall()), func(after uint32) ([][]byte, error) {
			if n.removed() { // another peer was quicker
				return nil, nil
			}
			certificate, err := n.host.Farewell(peer, after)
			if err != nil || len(certificate) == 0 {
				return nil, err
			}
			return [][]byte{certificate}, nil
		})
		if t.Roster.Latest(n.self).Follows(n.term) {
			n.roster.Believe(t)
		} else {
			n.log.Debug("a peer that refuses the key has not shown that it left the roster", "peer", n.opts.Genesis.Describe(peer), "err", err)
		}
	})
}
