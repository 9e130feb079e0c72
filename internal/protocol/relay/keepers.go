package relay

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// receiptsNeeded is one more than a liar can give.
	receiptsNeeded = 2
	// usualKeepers are asked while all is well. Each writes a proof for each segment.
	usualKeepers = 2 * receiptsNeeded
	// overdueRows gives the usual keepers a tick, and all the peers another.
	overdueRows = 2
)

// keepers is the peers that sync copies of the relay's segments, and send receipts (package keep).
type keepers struct {
	receipts map[wire.Version][]genesis.Node // for the relay's live segments
	counted  core.Reseated                   // by which their givers have seats
	lastKept wire.Version                    // the newest segment in the last Keep
	askedOf  []*peers.Peer                   // the usual keepers that were sent it
	failed   []genesis.Node                  // have let the relay down, the latest last
}

// countReceipts tells the clients of each segment that has enough. Liars are the quickest, since they write nothing.
// So the usual keepers have until the next tick.
func (r *Relay) countReceipts(segments ...wire.Version) {
	for _, v := range segments {
		awaited := v == r.lastKept && slices.ContainsFunc(r.askedOf, func(p *peers.Peer) bool {
			return p.Link != nil && !slices.Contains(r.receipts[v], p.Node)
		})
		s := r.mesh.Live(set.Name{Tick: v.Tick, Shard: r.seat.Shard, Origin: r.seat.Origin})
		if s != nil && wire.VersionOf(s) == v && !awaited && r.enough(r.receipts[v]) {
			r.vouched(s)
		}
	}
}

// enough reports whether some nodes are more than one liar. No builder may be hostile
// in a network of under four, and no relay in a network of two, where it would be half of them.
func (r *Relay) enough(keepers []genesis.Node) bool {
	if len(keepers) != 1 {
		return len(keepers) >= receiptsNeeded
	}
	if g := r.cfg.Genesis; g.IsRelay(keepers[0]) {
		return len(g.Relays) == 2
	}
	return r.mesh.Roster().Builders() < 4
}

func (r *Relay) takeReceipt(p *peers.Peer, m *wire.Receipt) {
	for _, v := range m.Segments {
		if keepers, asked := r.receipts[v]; asked && !slices.Contains(keepers, p.Node) {
			r.receipts[v] = append(keepers, p.Node)
		}
	}
	r.countReceipts(m.Segments...)
}

// askKeepers is for each tick, after its segment has been closed. If the usual
// keepers have done too little for comfort since the last, it asks every peer.
func (r *Relay) askKeepers() {
	r.forgetFormerKeepers()
	lately, unconfirmed := r.reviewKeepers(), r.unconfirmedSegments()
	r.countReceipts(r.lastKept)
	if r.leansOnBuilders() {
		r.mesh.Peers().WantPair()
	}
	if len(unconfirmed) == 0 {
		return
	}
	keep := &wire.Keep{Segments: unconfirmed[:min(len(unconfirmed), wire.MaxKept)]}
	r.lastKept, r.askedOf = keep.Segments[0], r.usualKeepers()
	widely := !lately || len(unconfirmed) > 1 || len(r.askedOf) <= receiptsNeeded
	for _, p := range r.mesh.Peers().Linked() {
		if widely || slices.Contains(r.askedOf, p) {
			p.Send(keep)
		}
	}
}

// forgetFormerKeepers drops the receipts of keys that have lost their seats, so that others are asked.
func (r *Relay) forgetFormerKeepers() {
	was, is := r.counted, r.mesh.Seats()
	if r.counted = is; was == is {
		return
	}
	former := func(n genesis.Node) bool {
		return cmp.Or(was.Roster, is.Roster).Holder(n, was.Epoch).MemberKey != is.Roster.Holder(n, is.Epoch).MemberKey
	}
	for v, keepers := range r.receipts {
		r.receipts[v] = slices.DeleteFunc(keepers, former)
	}
}

// leansOnBuilders reports whether the segment that has just become overdue has no relay's receipt, and so needs two builders'.
func (r *Relay) leansOnBuilders() bool {
	s := r.mesh.Live(set.Name{Tick: r.mesh.Row() - overdueRows, Shard: r.seat.Shard, Origin: r.seat.Origin})
	return s != nil && s.Term() == r.cfg.Term && r.mesh.Roster().Builders() >= 4 &&
		!slices.ContainsFunc(r.receipts[wire.VersionOf(s)], r.cfg.Genesis.IsRelay)
}

// reviewKeepers notes who has not answered the last Keep, and reports whether more did than were needed.
func (r *Relay) reviewKeepers() bool {
	keepers, answered := r.receipts[r.lastKept], 0
	for _, p := range r.askedOf {
		r.failed = slices.DeleteFunc(r.failed, func(n genesis.Node) bool { return n == p.Node })
		if slices.Contains(keepers, p.Node) {
			answered++
		} else {
			r.failed = append(r.failed[max(0, len(r.failed)-2*usualKeepers):], p.Node)
		}
	}
	asked := len(r.askedOf)
	r.askedOf = nil
	return asked == 0 || answered > receiptsNeeded
}

// unconfirmedSegments lists those that clients wait for, and then the rest from the youngest. It forgets the receipts of dead ones.
func (r *Relay) unconfirmedSegments() (unconfirmed []wire.Version) {
	receipts := make(map[wire.Version][]genesis.Node, len(r.receipts))
	for _, cells := range slices.Backward(r.mesh.Pool().Column(r.seat)) {
		s := r.mesh.Live(cells.Cell(r.seat.Origin))
		if v := wire.VersionOf(s); s.Term() == r.cfg.Term {
			if receipts[v] = r.receipts[v]; !r.enough(receipts[v]) {
				unconfirmed = append(unconfirmed, v)
			}
		}
	}
	if r.receipts = receipts; len(unconfirmed) <= wire.MaxKept {
		return unconfirmed
	}
	awaited := map[set.Tick]int{unconfirmed[0].Tick: 1}
	for _, q := range r.confirming {
		story, _ := r.stories.tell(q.id)
		awaited[story.Segment.Tick] = 1
	}
	slices.SortStableFunc(unconfirmed, func(v, w wire.Version) int { return awaited[w.Tick] - awaited[v.Tick] })
	return unconfirmed
}

// usualKeepers are relays that take this one's proofs: those that have not let it down, and then the nearest.
func (r *Relay) usualKeepers() []*peers.Peer {
	keepers := slices.DeleteFunc(slices.Clone(r.mesh.Peers().Linked()), func(p *peers.Peer) bool {
		return !p.IsRelay() || !p.Live() || !p.Beat.Subscribed
	})
	slices.SortStableFunc(keepers, func(p, q *peers.Peer) int {
		return cmp.Or(slices.Index(r.failed, p.Node)-slices.Index(r.failed, q.Node), p.Rank.Compare(q.Rank))
	})
	return keepers[:min(len(keepers), usualKeepers)]
}
