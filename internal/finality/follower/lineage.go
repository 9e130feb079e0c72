package follower

import (
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// maxLineage is more heights than a story lasts for, at the shortest interval for which a horizon of notices is kept.
const maxLineage = 8 * maxKept

// lineage is the heads that can't be replaced any more.
//
// Invariant: each leads by hashes to one that was witnessed, and no other head ends a story.
type lineage struct {
	witnessed func() *chain.Notice
	hashes    map[uint64]item.Hash
}

// RelyOn takes a function that returns the newest witnessed notice, or nil.
func (h *Follower) RelyOn(witnessed func() *chain.Notice) { h.asker.witnessed = witnessed }

// noteWitnessed returns its height. It is for each tick too, since a notice that is lost would cut the way back from a later one.
func (l *lineage) noteWitnessed() uint64 {
	n := l.witnessed()
	if _, known := l.hashes[n.Height()]; n != nil && !known {
		l.hashes[n.Height()] = n.Head.Hash()
		if len(l.hashes) > maxLineage {
			maps.DeleteFunc(l.hashes, func(height uint64, _ item.Hash) bool { return height+maxLineage <= n.Height() })
		}
	}
	return n.Height()
}

func (l *lineage) inLineage(head chain.Head) bool {
	hash, known := l.hashes[head.Height]
	return known && hash == head.Hash()
}

func (l *lineage) descend(head chain.Head) {
	if _, known := l.hashes[head.Height-1]; !known && head.Height > 1 && l.inLineage(head) {
		l.hashes[head.Height-1] = head.Parent
	}
}

// trace takes the lineage as far down as the node's notices go, and then a trail.
// It returns the lowest height from which all is known, where the next trail must begin.
func (a *Asker) trace(trail ...chain.Head) (anchor uint64) {
	anchor = a.noteWitnessed()
	a.descendFrom(a.witnessed())
	for _, n := range slices.Backward(a.follower.AllKept()) {
		a.descendFrom(n)
	}
	for _, head := range trail {
		a.descend(head)
	}
	for anchor > 1 && a.hashes[anchor-1] != (item.Hash{}) {
		anchor--
	}
	return anchor
}

func (l *lineage) descendFrom(n *chain.Notice) {
	if n != nil {
		l.descend(n.Head)
	}
}
