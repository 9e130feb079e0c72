package node

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/world/p2p"
	"github.com/tidewater-chain/tidewater/item"
)

// bans carries news of bans between the machine, which decides them, and the handshakes, which tell them.
type bans struct {
	told     atomic.Pointer[core.Status] // the machine's last, for the handshakes to read
	bannedBy map[genesis.Node]heardBan   // at most the roster; belongs to the loop
}

type heardBan struct {
	reason string
	until  time.Time
}

// banOf may be called from any goroutine.
func (b *bans) banOf(peer genesis.Node) p2p.Ban {
	if s := b.told.Load(); s != nil {
		if i := slices.IndexFunc(s.Bans, func(ban core.Ban) bool { return ban.Peer == peer }); i >= 0 {
			return p2p.Ban{Left: s.Bans[i].Until.Sub(s.Time), Reason: s.Bans[i].Reason}
		}
	}
	return p2p.Ban{}
}

// hearBan takes each new link's word, so a ban that a peer has forgotten goes from here too.
func (n *node) hearBan(peer genesis.Node, ban p2p.Ban) {
	if ban.Left == 0 {
		delete(n.bannedBy, peer)
		return
	}
	until := time.Now().Add(ban.Left)
	if time.Now().After(n.bannedBy[peer].until) {
		n.log.Warn("banned by a peer", "peer", n.opts.Genesis.Describe(peer), "reason", ban.Reason, "until", until.UTC().Truncate(time.Second))
	}
	n.bannedBy[peer] = heardBan{ban.Reason, until}
}

// addBans also names them in the reason why a node is not ready, which is otherwise just that it lacks peers.
func (n *node) addBans(s *core.Status) {
	for _, peer := range slices.Sorted(maps.Keys(n.bannedBy)) {
		if ban := n.bannedBy[peer]; time.Now().Before(ban.until) {
			s.BannedBy = append(s.BannedBy, core.Ban{Peer: peer, Reason: ban.reason, Until: item.TimeOf(ban.until)})
		}
	}
	if !s.Ready && len(s.BannedBy) > 0 {
		s.NotReady += fmt.Sprintf(" (peers that have banned it: %d)", len(s.BannedBy))
	}
}
