package p2p

import (
	"net"
	"time"

	"github.com/tidewater-chain/tidewater/internal/dial"
	"github.com/tidewater-chain/tidewater/internal/tcp"
	"github.com/tidewater-chain/tidewater/set"
)

// A firewall that forgets its connections drops their packets, and tells nobody. A link's beats show that, but most services have none.
//
// Invariant: no call outlasts the silence that ends a link. It is the peer's kernel that must answer, so a node that is only slow keeps its calls.

// deadAfter is the protocol's for a link, and leastSilence allows for a few packets that are lost in a row.
const deadAfter, leastSilence = set.Ticks(6), 3 * time.Second

// watchSilence has the kernel end a call on which nothing is acknowledged. If this end may have nothing to send meanwhile, it is to probe.
func (h *Host) watchSilence(c *conn, probe bool) {
	bare := tcp.Bare(c.socket.raw)
	if bare == nil {
		return
	}
	silence := max(leastSilence, h.cfg.Genesis.Tick().Of(deadAfter))
	err := dial.EndAfterSilence(bare, silence)
	if err == nil && probe {
		err = bare.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: silence / 3, Interval: silence / 3, Count: 2})
	}
	if err != nil {
		h.cfg.Log.Debug("a dead call may be found late", "err", err)
	}
}
