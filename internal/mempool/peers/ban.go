package peers

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

// banFor keeps out a peer that provably broke the protocol.
const banFor = 10 * time.Minute

func (t *Table) ban(p *Peer, offence string) {
	t.banned = append(slices.DeleteFunc(t.banned, func(q *Peer) bool { return q == p || t.now >= q.bannedUntil }), p)
	p.bannedUntil, p.offence = t.now+banFor, offence
}

// Bans lists the peers that are kept out, given the node's time.
func (t *Table) Bans(now item.Time) (bans []core.Ban) {
	for _, p := range t.banned {
		if t.now < p.bannedUntil {
			bans = append(bans, core.Ban{Peer: p.Node, Reason: p.offence, Until: now.Add(p.bannedUntil - t.now)})
		}
	}
	return bans
}
