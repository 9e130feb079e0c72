package follower

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// Builders that have lost a batch need its notice, to know which items not to include again. If they have lost
// that too, they get it back from the relays, a shard's part at a time. The follower only fetches: whoever asked checks it.

const (
	// errandsAtOnce is how many pulls may be at one relay. One would take a round trip for each block of the horizon.
	errandsAtOnce = 4
	// errandTicks ends an errand that relays keep waiting.
	errandTicks = 5 * lateTicks
)

// An errand is a request that has had no answer yet. Each relay that has been asked is added to its Except.
type errand struct {
	core.FetchPart
	began, askedAt uint64 // in ticks
	asked          int
}

// due is how many relays should have been asked by now. Once the errand is late that doubles
// each second tick, so all that a builder can have are asked before it ends, however many stall.
func (e *errand) due(ticks uint64) int {
	if age := ticks - e.began; age >= lateTicks {
		return 2 << ((age - lateTicks) / 2)
	}
	return 1
}

// running is a peer's part in errands. A link's answers come in the order of its pulls, so
// it has either these or one pull of the follower's own.
type running struct {
	errands []*errand
	movedAt uint64 // when it began on the first
}

// FetchPart starts an errand.
func (h *Follower) FetchPart(e core.FetchPart) {
	e.Except = slices.Clone(e.Except)
	h.errands = append(h.errands, &errand{FetchPart: e, began: h.ticks})
	h.runErrands()
}

func (h *Follower) runErrands() {
	for _, e := range slices.Clone(h.errands) {
		if h.ticks-e.began >= errandTicks || !h.pursue(e) {
			h.finish(e, core.FetchedPart{})
		}
	}
}

// pursue asks another relay if none has been asked or the last is late, and more as they are due. It reports whether any may yet answer.
func (h *Follower) pursue(e *errand) bool {
	out := slices.ContainsFunc(h.peers, func(p *peer) bool { return slices.Contains(p.errands, e) })
	enough := func() bool { return out && h.ticks-e.askedAt < lateTicks && e.asked >= e.due(h.ticks) }
	if enough() {
		return true
	}
	holders := h.holders(e)
	for _, p := range holders {
		if enough() || p.asked != 0 || p.unread != nil || len(p.errands) >= errandsAtOnce {
			continue
		}
		if len(p.errands) == 0 {
			p.movedAt = h.ticks
		}
		p.errands, e.Except = append(p.errands, e), append(e.Except, p.node)
		e.asked, e.askedAt, out = e.asked+1, h.ticks, true
		h.send(p, &wire.NoticePull{Height: e.Height})
	}
	return len(holders) > 0 || out && h.ticks-e.askedAt < 2*lateTicks
}

// holders lists the relays that are left to ask: those that the layout chose first, and of those the least busy.
// Otherwise their order differs for each errand and builder, so that hostile ones can't take the seats that are asked first.
func (h *Follower) holders(e *errand) []*peer {
	holders := slices.DeleteFunc(slices.Clone(h.peers), func(p *peer) bool { return !h.mayHave(p, e) })
	rand.New(rand.NewPCG(e.Request, e.Height<<32|uint64(h.self))).Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	rank := func(p *peer) int {
		if p.uninvited {
			return errandsAtOnce + len(p.errands)
		}
		return len(p.errands)
	}
	slices.SortStableFunc(holders, func(a, b *peer) int { return rank(a) - rank(b) })
	return holders
}

// mayHave leaves out a relay that is sitting on an earlier pull.
func (h *Follower) mayHave(p *peer, e *errand) bool {
	stuck := p.asked != 0 && h.ticks-p.askedAt >= 2*lateTicks || len(p.errands) > 0 && h.ticks-p.movedAt >= 2*lateTicks
	return h.genesis.IsRelay(p.node) && h.genesis.Seat(p.node).Shard == e.Shard && p.height >= e.Height && !stuck && !slices.Contains(e.Except, p.node)
}

func (h *Follower) receivePart(from *peer, encoded []byte) {
	e := from.errands[0]
	if from.errands, from.movedAt = from.errands[1:], h.ticks; len(encoded) > 0 {
		h.finish(e, core.FetchedPart{From: from.node, Encoded: encoded})
	}
	h.runErrands()
}

func (h *Follower) finish(e *errand, answer core.FetchedPart) {
	if i := slices.Index(h.errands, e); i >= 0 {
		h.errands, answer.Request = slices.Delete(h.errands, i, i+1), e.Request
		h.emit(answer)
	}
}

// supplies reports whether this is a relay, and a peer a builder. That may have a notice again on one link, within its allowance.
func (h *Follower) supplies(to genesis.Node) bool { return h.relay && !h.genesis.IsRelay(to) }

// Recent returns the notices that a relay should have on its disk, newest first, and the lowest height that is still of use.
func (h *Follower) Recent() (notices []*chain.Notice, oldest uint64) {
	notices = slices.SortedFunc(maps.Values(h.kept), func(a, b *chain.Notice) int { return cmp.Compare(b.Height(), a.Height()) })
	oldest = h.tip.Height()
	if len(notices) > 0 {
		oldest = notices[len(notices)-1].Height()
	}
	for height := range h.inherited {
		oldest = min(oldest, height)
	}
	return notices, oldest
}

// An heirloom is one of those from an earlier life. It is only for builders' errands: the relay itself acts on what its peers send.
type heirloom struct {
	head    chain.Head
	encoded []byte
}

// Inherit takes one.
func (h *Follower) Inherit(encoded []byte) {
	r := codec.NewReader(encoded)
	head := chain.ReadHead(&r)
	h.inherited[head.Height] = heirloom{head, encoded}
}
