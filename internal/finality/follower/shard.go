package follower

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// shardFor says whose part of a notice a peer is sent. A relay gets its own. A builder
// has settlements from the chain, and wants only the head and the commit, so any will do.
func (h *Follower) shardFor(peer genesis.Node) int {
	for _, node := range []genesis.Node{peer, h.self} {
		if h.genesis.IsRelay(node) {
			return h.genesis.Seat(node).Shard
		}
	}
	return 0
}

// open checks a notice from a peer. It reads nothing that changes, so a task may call it.
func (h *Follower) open(encoded []byte, commits chain.Verifier) (*chain.Notice, error) {
	if h.genesis.IsRelay(h.self) {
		return chain.OpenPart(encoded, h.shardFor(h.self), commits)
	}
	return chain.OpenNotice(encoded, commits)
}
