package follower

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// saving is a node's part in telling when a batch would outlive every builder's disk.
//
// Builders that forget a batch can replace it, until relays have its notice. So a batch is *witnessed*,
// and clients are told that it is final, only once most feeds of over a third of the builders have
// synced that notice or a later one. Hostile builders alone can't prevent that, nor bring
// it about while over a third of the builders are honest and have feeds.
//
// A Beat names a notice by its batch's time, which tells it from another of the same height.
type saving struct {
	saved     item.Time // on a relay's disk, or on those of most of a builder's feeds
	witnessed uint64
}

// A witnessing is what a peer has said of that.
type witnessing struct {
	claimed item.Time
	saved   *chain.Notice // the last that it has claimed, of those that this builder has
	unfed   bool          // it is a builder with no relay to speak for
	// uninvited is a relay that the layout does not send here. One that is hostile can have a link with every builder.
	uninvited bool
}

// NoteSaved takes the time of the newest notice that a relay has synced.
func (h *Follower) NoteSaved(at item.Time) { h.saved = at }

// Saved is for the node's Beats to builders.
func (h *Follower) Saved() item.Time { return h.saved }

// HeardSaved takes that from a peer's Beat, and how many feeds it lists.
func (h *Follower) HeardSaved(from genesis.Node, at item.Time, feeds int) {
	p := h.peer(from)
	p.claimed, p.unfed = at, feeds == 0
}

// Chosen says whether the layout gave this node a peer.
func (h *Follower) Chosen(node genesis.Node, chosen bool) { h.peer(node).uninvited = !chosen }

// jury lists the relays whose majority counts: those that the layout chose, if there are any.
func (h *Follower) jury() []*peer {
	relays, _ := h.find(len(h.genesis.Relays))
	if chosen := slices.DeleteFunc(slices.Clone(h.peers[:relays]), func(p *peer) bool { return p.uninvited }); len(chosen) > 0 {
		return chosen
	}
	return h.peers[:relays]
}

// Witnessed is the height up to which a builder's batches are. It never falls.
func (h *Follower) Witnessed() uint64 { return h.witnessed }

// countWitnesses leaves out the builders that have no feed, so that one relay will do if it is the only one. Those that are away count against.
func (h *Follower) countWitnesses() {
	byTime := make(map[item.Time]*chain.Notice, len(h.kept))
	for _, n := range h.kept {
		byTime[n.Head.Time] = n
	}
	var feeds, builders []*chain.Notice
	fed := h.Roster().Builders()
	for _, p := range h.peers {
		switch p.saved = cmp.Or(byTime[p.claimed], p.saved); {
		case h.genesis.IsRelay(p.node):
		case p.unfed:
			fed--
		default:
			builders = append(builders, p.saved)
		}
	}
	for _, p := range h.jury() {
		feeds = append(feeds, p.saved)
	}
	own := reachedBy(len(feeds)/2+1, feeds)
	if own != nil {
		h.saved = own.Head.Time
	}
	if len(feeds) == 0 {
		fed--
	}
	h.witnessed = max(h.witnessed, reachedBy(witnessesNeeded(h.Roster().Builders(), max(0, fed)), append(builders, own)).Height())
}

// witnessesNeeded is over a third of the builders that have feeds. All the hostile ones may be among those,
// so it is also more than can be hostile, or as near to that as the rest of them could reach.
func witnessesNeeded(builders, fed int) int {
	hostile := (builders - 1) / 3
	return max(fed/3+1, min(hostile+1, fed-hostile))
}

// reachedBy returns the highest notice that so many of some are at or above, or nil.
func reachedBy(count int, notices []*chain.Notice) *chain.Notice {
	if count > len(notices) {
		return nil
	}
	slices.SortFunc(notices, func(a, b *chain.Notice) int { return cmp.Compare(b.Height(), a.Height()) })
	return notices[count-1]
}
