package p2p

import (
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/item"
)

var (
	errVacant   = errors.New("nobody has its seat")
	errUnseated = errors.New("its key has left the roster")
)

// members is who has each seat. It is immutable.
type members struct {
	seats      []genesis.Member
	successors map[item.Hash]genesis.Node // keys that may link while their seats have no link
	sources    map[fair.Source]bool       // the seats' addresses
}

func newMembers(seats []genesis.Member, successors map[item.Hash]genesis.Node) *members {
	m := &members{seats, successors, make(map[fair.Source]bool)}
	for _, member := range seats {
		if address, err := netip.ParseAddrPort(member.Address); err == nil {
			m.sources[edge.SourceOf(net.TCPAddrFromAddrPort(address))] = true
		}
	}
	return m
}

func (m *members) find(key item.Hash) (genesis.Node, bool) {
	if n, succeeds := m.successors[key]; succeeds {
		return n, true
	}
	n := slices.IndexFunc(m.seats, func(member genesis.Member) bool { return member.MemberKey == key })
	return n, n >= 0
}

// Reseat says who has each seat from now on, and ends every connection with a key that has none.
// A successor's key is about to have a seat. It may dial this node, but never takes the holder's link.
func (h *Host) Reseat(seats []genesis.Member, successors map[item.Hash]genesis.Node) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.handshaker.members.Store(newMembers(seats, successors))
	for _, link := range h.links {
		if !h.seated(link.conn) {
			link.cancel(errUnseated)
		}
	}
	for c := range h.calls {
		if !h.seated(c) {
			h.tasks.Go(c.close)
		}
	}
}

// seated is asked again, under h.mu, when a handshake has ended: the roster may have changed during it.
func (h *Host) seated(c *conn) bool {
	m, link := h.handshaker.members.Load(), h.links[c.peer]
	_, succeeds := m.successors[c.key]
	return m.seats[c.peer].MemberKey == c.key || succeeds && (link == nil || link.conn.key == c.key)
}
