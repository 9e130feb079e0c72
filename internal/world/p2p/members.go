package p2p

import (
	"errors"
	"net"
	"net/netip"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/protocol/fair"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/item"
)

var (
	errVacant   = errors.New("nobody has its seat")
	errUnseated = errors.New("its key has left the roster")
)

// members is who has each seat. It is immutable.
type members struct {
	seats   []genesis.Member
	sources map[fair.Source]bool // their addresses
}

func newMembers(seats []genesis.Member) *members {
	m := &members{seats, make(map[fair.Source]bool)}
	for _, member := range seats {
		if address, err := netip.ParseAddrPort(member.Address); err == nil {
			m.sources[edge.SourceOf(net.TCPAddrFromAddrPort(address))] = true
		}
	}
	return m
}

func (m *members) find(key item.Hash) (genesis.Node, bool) {
	n := slices.IndexFunc(m.seats, func(member genesis.Member) bool { return member.MemberKey == key })
	return n, n >= 0
}

// Reseat says who has each seat from now on, and ends every connection with a key that has none.
func (h *Host) Reseat(seats []genesis.Member) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.handshaker.members.Store(newMembers(seats))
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
	return h.handshaker.members.Load().seats[c.peer].MemberKey == c.key
}
