package follower

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Former builders can sign a history in which they never left, and a node that has only genesis believes whichever history comes first.
// The true one has the amendment by which they left. So a newcomer reads the amendments of any peer whose chain does not fit its own.
//
// Invariant: a newcomer stops once it is shown that builders changed, other than in its own life, in a history that is not its own.
// A slow clock can put any change in its life, so it also stops if enough builders left to have forged its own history.
// It is new only for a while, or former builders could stop every node that has run since the launch.

// ErrTwoHistories begins the evidence that a checkpoint settles.
var ErrTwoHistories = errors.New("it needs a --checkpoint, since it started with none and has heard two histories")

const (
	// newFor is ample to hear from every peer.
	newFor = chain.MaxDrift
	// emptyAnswers in a row end a peer's history. Fewer may only mean that its allowance is spent.
	emptyAnswers = 4
	// maxWithheld is more pulls than an honest peer has under way.
	maxWithheld = 64
	// slowClock is how far ahead of its clock a change that was made in a node's life may be dated. The exit queue's two amendments are much further apart.
	slowClock = time.Minute
)

// comparing is a peer's part in that. It is compared once on each link.
type comparing struct {
	suspected, compared bool
	theirs              *roster.Roster // its amendments so far; nil unless they are being read
	parted              bool           // one of them is not this node's
	partedAt            uint64         // the height of the first that is not
	empties             int
	askAt               uint64 // in ticks
	// withheld are its pulls of notices. If this node is misled, the peer would end the link at the first answer.
	withheld []uint64
}

// arrival is the node's own part.
type arrival struct {
	arrived     bool              // see Arrive
	otherChange *roster.Amendment // the earliest change of builders in a history that is not its own, or nil
	shownBy     genesis.Node
	foretold    item.Time // the latest amendment that was too far ahead of its clock to be believed
}

// Arrive says that the node has started with no checkpoint, and with no witnessed batch on its disk.
func (h *Follower) Arrive() { h.arrival.arrived = true }

func (h *Follower) newcomer() bool { return h.arrival.arrived && h.age() < newFor }

func (h *Follower) age() time.Duration { return h.genesis.Tick().Of(set.Ticks(h.ticks)) }

// Named takes, after Heard, the batch that a peer's Beat names as witnessed. A peer that is ahead shows whether it fits when its notice is pulled.
func (h *Follower) Named(from genesis.Node, m wire.Mark) {
	p := h.peer(from)
	if !h.newcomer() || p.suspected || p.height == 0 {
		return
	}
	own := h.held(m.Height)
	if p.height+h.near < h.tip.Height() || own != nil && !names(m, own.Head) || h.tip != nil && excludes(m, h.tip.Head.Checkpoint()) {
		h.suspect(p)
		h.compare()
	}
}

// suspect reports whether the peer may be on another history, and so is not to be blamed yet.
func (h *Follower) suspect(p *peer) bool {
	p.suspected = p.suspected || h.newcomer()
	return p.suspected && !p.compared
}

// judgeOtherChange is for each tick too, since a slow clock makes the node's start seem early until it is mended.
func (h *Follower) judgeOtherChange() {
	if a := h.arrival.otherChange; a != nil && a.Time < h.now.Add(-h.age()) {
		h.haltForChange(a, h.arrival.shownBy)
	}
}

func (h *Follower) haltForChange(a *roster.Amendment, shownBy genesis.Node) {
	if h.fork == "" {
		h.Halt(fmt.Sprintf("%v: %s has one in which batch %d (%v) changed the builders", ErrTwoHistories, h.genesis.Describe(shownBy), a.Height, a.Head))
	}
}

// tooEarly says why the node can't tell whether its builders have left, or returns "".
func (h *Follower) tooEarly() string {
	if h.arrival.foretold < h.now.Add(chain.MaxDrift) {
		return ""
	}
	return fmt.Sprintf("its clock seems slow: it has been shown a change of the roster that is dated %v ahead", h.arrival.foretold.Sub(h.now).Round(time.Minute))
}

// compare asks each suspected peer for its next amendment, from the first.
func (h *Follower) compare() {
	if h.newcomer() {
		h.judgeOtherChange()
	}
	for _, p := range h.peers {
		if !p.suspected || p.compared || p.pulled != 0 || h.ticks < p.askAt {
			continue
		}
		if p.theirs == nil {
			p.theirs = roster.New(h.genesis)
		}
		p.pulled, p.pulledAt = p.theirs.Number()+1, h.ticks
		h.send(p, &wire.AmendmentPull{Number: p.pulled})
	}
}

// withholds keeps a pull of a notice for as long as the peer's amendments keep coming.
func (h *Follower) withholds(p *peer, height uint64) bool {
	if p.theirs == nil || p.empties > 0 || len(p.withheld) == maxWithheld {
		h.release(p)
		return false
	}
	p.withheld = append(p.withheld, height)
	return true
}

func (h *Follower) release(p *peer) {
	for _, height := range p.withheld {
		h.send(p, &wire.Notice{Encoded: h.serve(p, height)})
	}
	p.withheld = nil
}

func (h *Follower) noteEmpty(p *peer) {
	if p.empties, p.askAt = p.empties+1, h.ticks+restTicks; p.empties == emptyAnswers {
		h.endComparing(p)
	}
	h.release(p)
}

func (h *Follower) endComparing(p *peer) {
	p.compared, p.theirs = true, nil
	h.release(p)
}

// compareAmendment takes a peer's next amendment, which its earlier ones bear out. It reports false of one that is new, and fits.
func (h *Follower) compareAmendment(p *peer, r *roster.Roster) bool {
	a := r.Amendments()[r.Number()-1]
	ofBuilders := slices.ContainsFunc(a.Grants, func(g roster.Grant) bool { return !h.genesis.IsRelay(g.Node) })
	if !p.parted && a.Number <= h.Roster().Number() {
		p.parted = h.Roster().Amendments()[a.Number-1].Head != a.Head
	} else if !p.parted {
		_, err := h.trust.Amended(r, h.now)
		if errors.Is(err, chain.ErrEarly) { // a change of builders may follow it
			h.arrival.foretold = max(h.arrival.foretold, a.Time)
		}
		if p.parted = errors.Is(err, chain.ErrForked) || errors.Is(err, chain.ErrForged); !p.parted {
			h.endComparing(p)
			return false
		}
	}
	if p.theirs, p.empties = r, 0; p.parted && ofBuilders && (h.arrival.otherChange == nil || a.Time < h.arrival.otherChange.Time) {
		h.arrival.otherChange, h.arrival.shownBy = a, p.node
		h.judgeOtherChange()
	}
	if p.parted {
		p.partedAt = cmp.Or(p.partedAt, a.Height)
	}
	if p.parted && ofBuilders && (a.Time > h.now.Add(slowClock) || couldForge(r, p.partedAt)) {
		h.haltForChange(a, p.node)
	}
	h.compare()
	return true
}

// couldForge reports whether so many builders have left since a height that they and the hostile ones may be a quorum of its signers.
func couldForge(r *roster.Roster, since uint64) bool {
	g, before, seated, left := r.Genesis(), roster.Epoch{Builders: r.InForceAfter(since - 1)}, 0, 0
	for n := len(g.Relays); n < g.Nodes(); n++ {
		if holder := r.Holder(n, before); !holder.Vacant() {
			if seated++; holder.MemberKey != r.Latest(n).MemberKey {
				left++
			}
		}
	}
	return left > 0 && left+(max(seated, r.Builders())-1)/3 >= chain.Quorum(seated)
}
