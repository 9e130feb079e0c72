package follower

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// Builders that forget a batch before it is witnessed make another in its place, so a node can meet two branches.
//
// Invariant: only what is witnessed decides between them. Until one is, the node keeps to its own. If the other is, the
// node is *astray*, and its owner takes it back to its last witnessed batch. Only if both are has the chain forked.

const (
	// rivalsKept are the latest. One is enough to go by, but builders don't name every batch.
	rivalsKept = 8
	// contestTicks is how long two branches may both be unwitnessed before operators are told.
	contestTicks = 60
)

// Jury says what is witnessed. A witness.Tally is one.
type Jury interface {
	// Witnessed returns the newest notice that is, or nil.
	Witnessed() *chain.Notice
	// Dealt is the height up to which a builder knows that relays have been given the batches' pieces.
	Dealt() uint64
	// Firm reports whether a notice that is kept is witnessed.
	Firm(*chain.Notice) bool
	// Attest reports whether so many builders that one is honest take as witnessed a batch that passes a test.
	Attest(func(wire.Mark) bool) bool
	// Allege is Attest for over a third of the builders.
	Allege(func(wire.Mark) bool) bool
	// Alarmed reports whether over a third of the builders have lately said that they have the evidence of a fork.
	Alarmed() bool
	// Disputed returns the notice that a relay has pledged, while that keeps it from pledging its tip; or nil.
	Disputed() *chain.Notice
	// Lacks is the highest batch up to a height that a builder does not have, or 0.
	Lacks(upTo uint64) uint64
	// Told takes what a builder has said is witnessed, and the highest batch of those that it lacks, other than by a pledge.
	Told(builder genesis.Node, m wire.Mark, lacks uint64)
	// Now is a time on which a quorum of the builders have agreed, or 0.
	Now() item.Time
}

// rivalry is what a follower knows of another branch.
type rivalry struct {
	jury      Jury
	relied    chain.Checkpoint // witnessed, by an earlier life or the operator
	rivals    []chain.Head
	metAt     uint64 // the tick since which it has had a rival that nothing witnessed rules out, or 0
	spurnedAt uint64 // the tick at which it first refused a head that may be the chain's, since its tip last rose; or 0
	rift      rift
	fork      string
	alleged   string // see allegation
	astray    string
	keepsTip  bool
	wariness
	evidence string // of the last two branches that it met
}

// A rift is where two parts of a node took different branches. Its height is 0 if they did not.
type rift struct {
	height uint64
	since  uint64 // in ticks
}

// Heed says who decides.
func (h *Follower) Heed(j Jury) { h.jury = j }

// Rely takes a batch that is known to be witnessed.
func (h *Follower) Rely(c chain.Checkpoint) {
	if c.Height > h.relied.Height {
		h.relied = c
	}
}

// Firmest is the highest batch that the node knows to be witnessed, in this life or an earlier.
func (h *Follower) Firmest() chain.Checkpoint {
	if h.jury != nil && h.jury.Witnessed().Height() > h.relied.Height {
		return h.jury.Witnessed().Head.Checkpoint()
	}
	return h.relied
}

// Fork is the evidence of two branches that has stopped the node, or "".
func (h *Follower) Fork() string { return cmp.Or(h.fork, h.alleged) }

// Forked is Fork if both branches are witnessed. Only an operator may end that, so its owner keeps it for the next life's Halt.
func (h *Follower) Forked() string {
	if h.rift.height > 0 {
		return ""
	}
	return h.fork
}

// Halt takes the evidence of two witnessed branches that an earlier life has met.
func (h *Follower) Halt(evidence string) { h.fork, h.rift.height = evidence, 0 }

// Disputes reports whether a head of the next height has been refused, and has another parent.
func (h *Follower) Disputes(head chain.Head) bool {
	return slices.ContainsFunc(h.rivals, func(r chain.Head) bool { return r.Height == head.Height+1 && r.Parent != head.Hash() })
}

// Passed reports whether a witnessed batch has done its part in showing a fork: the node has the hashes from it to a later one, or will never pull its child.
func (h *Follower) Passed(c chain.Checkpoint, later uint64) bool {
	child := h.kept[c.Height+1]
	linked := child != nil && child.Head.Parent == c.Head
	for height := c.Height + 2; linked && height < later; height++ {
		linked = h.kept[height] != nil
	}
	return c.Height == 0 || linked || h.tooOld(c.Height+1)
}

// Alarm is the evidence of two branches that operators must choose between, or "". A node that is only torn has time to go over by itself.
func (h *Follower) Alarm() string {
	if h.torn() {
		return ""
	}
	return cmp.Or(h.Fork(), h.Contest())
}

func (h *Follower) torn() bool { return h.rift.height > 0 && h.ticks-h.rift.since < contestTicks }

// Astray says why the node must forget all that is above Firmest and start again, or returns "".
func (h *Follower) Astray() string { return h.astray }

// KeepsTip reports whether a node that is astray has taken only lower notices of the replaced branch.
// Its tip may then be the chain's, and builders may have served that on its pledge.
func (h *Follower) KeepsTip() bool { return h.keepsTip }

// convict is for what the roster shows to be false. Until its last amendment is witnessed, it may be the roster that is; and so it may at a newcomer.
func (h *Follower) convict(c Checked, askedAt uint64) Outcome {
	r := h.Roster()
	if misled := r.Number() > 0 && h.suspect(c.from); !misled && (h.jury == nil || r.InForceAfter(h.Firmest().Height+1) == r.Number()) {
		return h.offence(c)
	}
	h.spurn()
	h.rest(c.from, askedAt)
	return Outcome{}
}

// Contest is the evidence of two branches of which neither has been witnessed for a long time, or "".
func (h *Follower) Contest() string {
	if h.metAt == 0 || h.ticks-h.metAt < contestTicks {
		return ""
	}
	if h.jury.Disputed() != nil {
		return h.evidence + "; this relay has pledged the first, and the second is not witnessed"
	}
	return h.evidence + "; neither is witnessed"
}

func evidence(a, b chain.Checkpoint) string {
	return fmt.Sprintf("%v: batch %d (%v) and batch %d (%v) are both decided, and can't be in one chain", chain.ErrForked, a.Height, a.Head, b.Height, b.Head)
}

// refuses reports whether a peer's head is of another branch than the node's, or than the witnessed one, and remembers the first kind.
func (h *Follower) refuses(head chain.Head) bool {
	if h.trust.Former(head.Height) { // see believe
		return false
	}
	own, c := h.contradiction(head), head.Checkpoint()
	ours := h.relied
	if own != nil {
		ours = own.Head.Checkpoint()
	} else if !contradicts(head, h.relied) {
		return h.jury != nil && h.jury.Attest(func(m wire.Mark) bool { return excludes(m, c) })
	}
	if h.evidence = evidence(ours, c); !h.outranked(head) {
		h.spurn()
	}
	if !slices.Contains(h.rivals, head) {
		h.rivals = append(h.rivals, head)
		slices.SortFunc(h.rivals, func(a, b chain.Head) int { return cmp.Compare(b.Time, a.Time) })
		h.rivals = h.rivals[:min(len(h.rivals), rivalsKept)]
	}
	return true
}

func (h *Follower) spurn() { h.spurnedAt = cmp.Or(h.spurnedAt, h.ticks) }

// tear stops a node whose own parts have taken different branches, as a builder's engine may. It goes on once either is witnessed.
func (h *Follower) tear(height uint64, why string, firm bool) {
	if h.fork == "" {
		if h.fork = why; !firm {
			h.rift.height, h.rift.since = height, h.ticks
		}
	}
}

// outranked reports whether a head contradicts what is witnessed.
func (h *Follower) outranked(head chain.Head) bool {
	if h.jury == nil {
		return false
	}
	return h.jury.Firm(h.contradiction(head)) || contradicts(head, h.Firmest()) || contradicts(head, h.relied)
}

func contradicts(head chain.Head, c chain.Checkpoint) bool {
	return excludes(markOf(head), c) || c.Height > 0 && head.Height == c.Height+1 && head.Parent != c.Head
}

// weigh is for each tick.
func (h *Follower) weigh() {
	if h.jury == nil || h.astray != "" || h.fork != "" && h.rift.height == 0 {
		return
	}
	pledged := h.jury.Disputed()
	if pledged != nil && h.tip != nil {
		h.evidence = evidence(pledged.Head.Checkpoint(), h.tip.Head.Checkpoint())
	}
	if pledged == nil && !slices.ContainsFunc(h.rivals, func(r chain.Head) bool { return h.contradiction(r) != nil && !h.outranked(r) }) {
		h.metAt = 0
	} else if h.metAt == 0 {
		h.metAt = h.ticks
	}
	firmest := h.Firmest()
	h.alleged = h.allegation(firmest)
	upheld := slices.IndexFunc(h.rivals, func(r chain.Head) bool { // the node went past it to the witnessed branch
		child := h.kept[r.Height+1]
		return h.jury.Firm(child) && child.Head.Parent == r.Hash()
	})
	disowned := func(from uint64) bool { return h.jury.Attest(func(m wire.Mark) bool { return h.disowns(m, from) }) }
	switch stalled := h.spurnedAt > 0 && h.ticks-h.spurnedAt >= h.stallTicks; {
	case upheld >= 0 && h.outranked(h.rivals[upheld]), h.hearsOfFork(firmest), h.tracesFork(firmest):
		h.fork, h.rift.height = fmt.Sprintf("%v: batch %d (%v) is witnessed, and so is one of another branch", chain.ErrForked, firmest.Height, firmest.Head), 0
	case disowned(h.linkedFrom()),
		h.rift.height > 0 && h.jury.Attest(func(m wire.Mark) bool { return m.Height >= h.rift.height }),
		stalled && h.jury.Attest(func(m wire.Mark) bool { return m.Height > h.tip.Height() }):
		h.astray = fmt.Sprintf("it has followed a branch that was replaced before it was witnessed, and goes back to batch %d", firmest.Height)
	case upheld >= 0, disowned(0):
		h.astray, h.keepsTip = "it has taken the notice of a batch that was replaced before it was witnessed", true
	}
}

// hearsOfFork goes by the builders' word. A fork may leave neither side a quorum, so over a third will do once the node has itself checked a rival's commit.
func (h *Follower) hearsOfFork(firmest chain.Checkpoint) bool {
	forks := func(m wire.Mark) bool { return h.forks(m, firmest) }
	return h.jury.Attest(forks) || slices.ContainsFunc(h.rivals, h.outranked) && h.jury.Allege(forks)
}

// allegation is the word of over a third of the builders that the chain has forked. The node of the longer chain may never see the other's commit.
// They may be former builders, so it stops the node only while they say so, and no later life keeps it.
func (h *Follower) allegation(firmest chain.Checkpoint) string {
	if !h.jury.Alarmed() && !h.jury.Allege(func(m wire.Mark) bool { return h.forks(m, firmest) }) {
		return ""
	}
	return fmt.Sprintf("%v: batch %d (%v) is witnessed, and over a third of the builders say that another branch is too", chain.ErrForked, firmest.Height, firmest.Head)
}

// split is Contest, at a relay that over a third of the builders have left behind on the branch that it pledged.
// It can't tell whether the branches part below its witnessed batch, and no quorum may ever say.
func (h *Follower) split() string {
	contest := h.Contest()
	if contest == "" || h.jury.Disputed() == nil || !h.jury.Allege(func(m wire.Mark) bool { return m.Height > h.jury.Disputed().Height() }) {
		return ""
	}
	return contest
}

// forks reports whether a witnessed batch contradicts one that this node takes as witnessed.
func (h *Follower) forks(m wire.Mark, firmest chain.Checkpoint) bool {
	own := h.kept[m.Height]
	return h.jury.Firm(own) && own.Head.Time != m.Time || excludes(m, firmest) ||
		slices.ContainsFunc(h.rivals, func(r chain.Head) bool { return names(m, r) && h.outranked(r) })
}

// linkedFrom is the lowest height from which the node's notices lead by hashes to its tip.
func (h *Follower) linkedFrom() uint64 {
	height := h.tip.Height()
	for height > 0 && h.kept[height-1] != nil {
		height--
	}
	return height
}

// disowns reports whether a witnessed batch contradicts any that this node has followed, from a height up.
func (h *Follower) disowns(m wire.Mark, from uint64) bool {
	own := h.held(m.Height)
	return own != nil && m.Height >= from && own.Head.Time != m.Time || excludes(m, h.trust.Checkpoint) ||
		h.tip != nil && m.Height != h.tip.Height() && (m.Height < h.tip.Height()) != (m.Time < h.tip.Head.Time) ||
		slices.ContainsFunc(h.rivals, func(r chain.Head) bool { return names(m, r) && h.contradiction(r).Height() >= from })
}

// excludes reports whether two batches can't be in one chain, where times rise with heights.
func excludes(m wire.Mark, c chain.Checkpoint) bool {
	switch {
	case m.Height == 0 || c.Height == 0:
		return false
	case m.Height == c.Height:
		return m.Hash != prefix(c.Head)
	}
	return cmp.Compare(m.Height, c.Height) != cmp.Compare(m.Time, c.Time)
}

func names(m wire.Mark, head chain.Head) bool { return m.Time == head.Time && m == markOf(head) }

func markOf(head chain.Head) wire.Mark {
	return wire.Mark{Height: head.Height, Time: head.Time, Hash: prefix(head.Hash())}
}

func prefix(hash item.Hash) [wire.MarkBytes]byte { return [wire.MarkBytes]byte(hash[:]) }
