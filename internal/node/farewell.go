package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// askPause spaces out the questions to one peer. It is several times the longest call, so a few that stall can't keep all the places.
	askPause = 30 * time.Second
	// maxAskers bounds the certificates that are on their way.
	maxAskers = 4
)

// farewell is how a relay hears that its key left the roster while it was cut off. No link will tell it, and its clients must learn that their items are lost.
type farewell struct {
	asked  map[genesis.Node]time.Time // belongs to the loop
	asking atomic.Int32
	askers sync.WaitGroup
}

// askIfRemoved is for when a peer has refused a link. It believes nothing but amendments that end the key's term. It runs on the loop.
func (n *node) askIfRemoved(peer genesis.Node) {
	if n.roster == nil || !n.opts.Genesis.IsRelay(n.self) || n.currentRoster().Latest(n.self).Follows(n.term) ||
		time.Since(n.asked[peer]) < askPause || n.asking.Load() >= maxAskers {
		return
	}
	n.asked[peer] = time.Now()
	n.asking.Add(1)
	n.askers.Go(func() {
		defer n.asking.Add(-1)
		t, err := n.roster.Trust().CatchUp(n.opts.Checkpoint, n.commits, item.TimeOf(n.opts.Wall()), func(after uint32) ([][]byte, error) {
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
