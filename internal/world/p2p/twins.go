package p2p

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// seekEvery spaces out a node's calls to itself, each of which costs two handshakes' CPU.
const seekEvery = 10 * time.Second

// A run is one start of a node: a random number, which it signs in each hello.
type run [16]byte

// twins notices keys that two processes use at once. A restart replaces one run
// of a peer with another for good, so if the earlier one comes back, both are alive.
// Of this node's own key, any run but this one is a twin.
type twins struct {
	self genesis.Node
	own  run

	mu     sync.Mutex
	peers  map[genesis.Node]*runs // at most the roster
	sought time.Time
	owed   bool // another call, as soon as one may be made
	met    bool // another run has answered the call that is under way
	// displaced is whether another run answered the last call, and so is the one that the roster lists.
	displaced bool
}

type runs struct {
	current, previous run
	changed           time.Time // when current first finished a handshake
	doubled           time.Time // when two runs were last seen to be alive
}

// note takes a handshake that began at some time, and has just succeeded.
func (t *twins) note(peer genesis.Node, r run, began time.Time, dialled bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peers[peer] == nil {
		t.peers[peer] = new(runs)
	}
	p, now := t.peers[peer], time.Now()
	switch {
	case peer == t.self:
		if r != t.own {
			p.doubled, t.met = now, t.met || dialled
		}
	case r == p.current:
	case began.Before(p.changed): // it may be the last word of a run that has ended
	case r == p.previous:
		p.doubled = now
		fallthrough
	default:
		p.previous, p.current, p.changed = p.current, r, now
	}
}

// SeekTwin dials this node's own address in the roster, now or as soon as it may.
// Of two twins, at most one listens there, and the handshake shows each to the other.
func (h *Host) SeekTwin() { h.seekTwin(true) }

// Displaced reports whether another process with this node's key is at its address in the roster.
// It also makes the calls that are due, so a node that cares asks often.
func (h *Host) Displaced() bool { return h.seekTwin(false) }

func (h *Host) seekTwin(wanted bool) (displaced bool) {
	t := h.handshaker.twins
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.owed = t.owed || wanted || t.displaced; !t.owed || time.Since(t.sought) < seekEvery {
		return t.displaced
	}
	t.sought, t.owed = time.Now(), false
	h.tasks.Go(func() {
		if c, err := h.connect(h.ctx, t.self, linkService, wire.Column{}); err == nil {
			c.close() // the other end has turned it away already
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.displaced, t.met = t.met, false
	})
	return t.displaced
}

// Twins lists in order the nodes, this one included, that have been seen running twice at once since a time.
func (h *Host) Twins(since time.Time) (peers []genesis.Node) {
	t := h.handshaker.twins
	t.mu.Lock()
	defer t.mu.Unlock()
	for peer, p := range t.peers {
		if p.doubled.After(since) {
			peers = append(peers, peer)
		}
	}
	slices.Sort(peers)
	return peers
}
