package p2p

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
)

// unreachedFor is longer than a peer's restart takes, which is no news.
const unreachedFor = 15 * time.Second

// unreached has the peers whose last dials all failed; at most the roster.
type unreached struct {
	mu     sync.Mutex
	spells map[genesis.Node]spell
}

type spell struct {
	first, last time.Time
	why         error
}

var errEndless = errors.New("it took the connection, but the handshake never ended")

// note records the end of a dial. It reports true once in each spell of failures, when that has lasted long enough to tell the operator.
func (u *unreached) note(now time.Time, peer genesis.Node, failure error) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if failure == nil {
		delete(u.spells, peer)
		return false
	}
	if u.spells == nil {
		u.spells = make(map[genesis.Node]spell)
	}
	s, known := u.spells[peer]
	if !known {
		s = spell{first: now, last: now}
	}
	u.spells[peer] = spell{s.first, now, failure}
	return s.last.Sub(s.first) < unreachedFor && now.Sub(s.first) >= unreachedFor
}

// endless counts the peers with which handshakes have lately not ended, for long enough to tell the operator.
func (u *unreached) endless(now time.Time) (peers int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range u.spells {
		if errors.Is(s.why, errEndless) && s.last.Sub(s.first) >= unreachedFor && now.Sub(s.last) < 2*unreachedFor {
			peers++
		}
	}
	return peers
}

// Unreachable says why the node's own connections need an operator's look, or is empty.
func (h *Host) Unreachable() string {
	if h.closed.Load() {
		return fmt.Sprintf("it can't be dialled at %s, so it keeps connections open for the builders' calls", h.address())
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.links) > 0 {
		return ""
	}
	if peers := h.unreached.endless(time.Now()); peers > 0 {
		return fmt.Sprintf("%d peers take its connections, but no handshake ends; a wrong MTU or a proxy can do that", peers)
	}
	return ""
}

func (h *Host) address() string { return h.handshaker.members.Load().seats[h.cfg.Self].Address }

// noteCall takes a connection that was dialled to this node. The caller holds h.mu.
func (h *Host) noteCall(c *conn) {
	if c.peer == h.cfg.Self || c.service == introductionService {
		return
	}
	if h.called.Store(true); h.cfg.Genesis.IsRelay(h.cfg.Self) && h.services[c.service] != nil {
		h.noteClosed(false)
	}
}

// neverCalled reports whether some peer has long been linked, though none has ever dialled this node. A firewall need not keep a node from itself.
func (h *Host) neverCalled() bool {
	if h.called.Load() {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range h.links {
		if time.Since(l.since) >= unreachedFor {
			return true
		}
	}
	return false
}

func (h *Host) noteClosed(closed bool) {
	switch was := h.closed.Swap(closed); {
	case closed && !was:
		h.cfg.Log.Warn("it cannot reach itself at its address in the roster, or builders cannot; unless that port is meant to be closed, open it or move the node", "address", h.address())
	case was && !closed:
		h.cfg.Log.Info("it can be dialled again", "address", h.address())
	}
}
