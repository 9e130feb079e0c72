package p2p

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// seekEvery spaces out a node's calls to itself, each of which costs two handshakes' CPU.
const seekEvery = 10 * time.Second

const (
	// maxCallers are asked to call a relay that can't call itself, and linkPause is how often it looks for the first.
	maxCallers = 3
	linkPause  = 50 * time.Millisecond
	// askAgain is for when none of them answers.
	askAgain = 2 * time.Second
	// maxChallenges are answered at once, at up to 200 KB each. An honest one takes a few round trips.
	maxChallenges = 64

	callBackService = "call-back"
	pingService     = "ping"
)

// A run is one start of a node: a random number, which it signs in each hello.
type run [16]byte

// A challenge is a relay's random number. Only a run that is alive now can have signed it.
type challenge [16]byte

// A sighting is a run's answer to a challenge. It is zeros if no run answered.
type sighting struct {
	Run       run
	Signature [genesis.SignatureSize]byte
}

func (c challenge) signedBy(r run) []byte { return slices.Concat(c[:], r[:]) }

// twins notices keys that two processes use at once. A restart replaces one run
// of a peer with another for good, so if the earlier one comes back, both are alive.
// Of this node's own key, any run but this one is a twin.
type twins struct {
	self genesis.Node
	own  run

	mu      sync.Mutex
	peers   map[genesis.Node]*runs // at most the roster
	sought  time.Time
	owed    bool // another search, as soon as one may be made
	seeking bool
	met     bool // another run has answered the call that is under way
	called  bool // somebody has reached this run since that began
	place   Place
}

// A Place says whether a process is the one that the roster means by its key.
type Place uint8

// The places.
const (
	Unsure     Place = iota // its first search has not ended
	Unrivalled              // it is at its address in the roster, or nobody is known to be
	Displaced               // another run is there
)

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
	t.called = t.called || !dialled && (peer != t.self || r == t.own)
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

// Place also makes the calls that are due, so a node that cares asks often.
func (h *Host) Place() Place { return h.seekTwin(false) }

func (h *Host) seekTwin(wanted bool) Place {
	t := h.handshaker.twins
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.place == Unsure && t.called {
		t.place = Unrivalled
	}
	if t.owed = t.owed || wanted || t.place == Displaced; !t.owed || t.seeking || time.Since(t.sought) < seekEvery {
		return t.place
	}
	t.sought, t.owed, t.seeking, t.met, t.called = time.Now(), false, true, false, false
	h.tasks.Go(func() {
		found := h.whoIsAtHome()
		for found == Unsure && h.cfg.Genesis.IsRelay(t.self) && !t.wasCalled() && wait.For(h.ctx, askAgain) {
			found = h.whoIsAtHome() // a call that fails is not the twin's end
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		switch t.seeking = false; {
		case t.met:
			t.place = Displaced
		case t.called:
			t.place = Unrivalled
		case found != Unsure:
			t.place = found
		}
	})
	return t.place
}

func (t *twins) wasCalled() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.called
}

// whoIsAtHome calls the node's own address. Not every relay can reach that, so it then has some peers call.
// A hostile one can keep quiet about a twin, but can't invent one.
func (h *Host) whoIsAtHome() (found Place) {
	t := h.handshaker.twins
	if c, err := h.connect(h.ctx, t.self, linkService, wire.Column{}); err == nil {
		c.close() // the other end has turned it away already
		return Unrivalled
	}
	if !h.cfg.Genesis.IsRelay(t.self) {
		return Unsure
	}
	var peers []genesis.Node
	for len(peers) == 0 && wait.For(h.ctx, linkPause) {
		peers = h.somePeers()
	}
	answers := make(chan Place, len(peers))
	for _, peer := range peers {
		go func() { answers <- h.haveCalled(peer) }()
	}
	for range peers {
		found = max(found, <-answers)
	}
	return found
}

// somePeers lists a few that the node has had links with, and first those that it still has.
func (h *Host) somePeers() []genesis.Node {
	h.mu.Lock()
	defer h.mu.Unlock()
	peers := slices.Collect(maps.Keys(h.links))
	for peer := range h.spacings {
		if h.links[peer] == nil {
			peers = append(peers, peer)
		}
	}
	return peers[:min(len(peers), maxCallers)]
}

func (h *Host) haveCalled(peer genesis.Node) Place {
	var asked challenge
	rand.Read(asked[:])
	switch seen, err := h.challenge(h.ctx, peer, callBackService, asked); {
	case err != nil:
		return Unsure
	case seen.Run != h.handshaker.twins.own && h.handshaker.signer.Public().Verify(genesis.ContextRun, asked.signedBy(seen.Run), seen.Signature[:]):
		return Displaced
	}
	return Unrivalled
}

func (h *Host) challenge(ctx context.Context, peer genesis.Node, service string, asked challenge) (seen sighting, _ error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	c, err := h.connect(ctx, peer, service, wire.Column{})
	if err != nil {
		return seen, err
	}
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	if _, err := c.stream.Write(asked[:]); err != nil {
		return seen, err
	}
	err = binary.Read(c.stream, binary.BigEndian, &seen)
	return seen, err
}

// answerChallenge signs a ping's challenge, and passes a call-back's on to the address of the relay
// that asks. That costs this node no more handshakes than the relay.
func (h *Host) answerChallenge(c *conn) {
	ctx, cancel := context.WithTimeout(h.ctx, handshakeTimeout)
	defer cancel()
	defer h.challenges.Enter(sourceOf(0, c.peer), 1, cancel).Leave()
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	var asked challenge
	if _, err := io.ReadFull(c.stream, asked[:]); err != nil {
		return
	}
	var seen sighting
	if c.service == callBackService {
		if seen, _ = h.challenge(ctx, c.peer, pingService, asked); errors.Is(ctx.Err(), context.Canceled) {
			return // it has lost its place, and zeros would say that nobody is there
		}
	} else {
		seen.Run = h.handshaker.twins.own
		copy(seen.Signature[:], h.handshaker.signer.Sign(genesis.ContextRun, asked.signedBy(seen.Run)))
	}
	if binary.Write(c.stream, binary.BigEndian, seen) == nil {
		_, _ = c.stream.Read(make([]byte, 1)) // until it hangs up, since closing first could cut the answer short
	}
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
