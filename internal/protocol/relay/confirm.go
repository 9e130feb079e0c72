package relay

import (
	"cmp"
	"slices"
	"time"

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
	// confirmWithin is the last moment for an answer, which leaves the API its own time to give up.
	confirmWithin = 1750 * time.Millisecond
	// lookEvery is how often the waiting are looked at, however long the tick is.
	lookEvery = 125 * time.Millisecond
	// overdueRows gives the usual keepers a tick, and all the peers another.
	overdueRows = 2
	// maxRepeats bounds the submissions that wait for receipts and took no room.
	maxRepeats = 256
)

// confirmation is the items that are on the relay's disk, and wait to be on others.
//
// Invariant: success is answered only for an item that is included, or in a segment for which enough other nodes have sent
// receipts (package keep). With no receipts in time, the client is told that it is unconfirmed, and the item is carried all the same.
type confirmation struct {
	confirming []*request
	repeats    int                             // among those
	receipts   map[wire.Version][]genesis.Node // for the relay's live segments
	counted    core.Reseated                   // by which their givers have seats
	lastKept   wire.Version                    // the newest segment in the last Keep
	askedOf    []*peers.Peer                   // the usual keepers that were sent it
	failed     []genesis.Node                  // have let the relay down, the latest last
}

// taken is for a submission whose item the relay has on its disk, or knows to be included.
func (r *Relay) taken(q *request) {
	r.withdraw(q)
	r.stories.date(q.id, q.Body.Expiry())
	r.mesh.Emit(core.Taken{Request: q.Request, Story: r.stories.receipt(q.id), Repeat: !q.took})
	switch {
	case r.confirmed(q) && !r.awaitsKeepers(q):
		r.answer(q, nil)
	case !q.took && r.repeats >= maxRepeats:
		r.answer(q, errUnconfirmed)
	default:
		if r.confirming = append(r.confirming, q); !q.took {
			r.repeats++
		}
		r.mesh.WakeBy(r.mesh.Steady() + lookEvery)
	}
}

var errUnconfirmed = core.Refuse(core.CodeUnconfirmed,
	"this relay has synced the item, which may be included, but too few other nodes have yet said that they have; send the same item again, here or elsewhere, and sign no other in its place")

func (r *Relay) confirmed(q *request) bool {
	story, _ := r.stories.tell(q.id)
	if story.State == core.StateIncluded {
		return true
	}
	s := r.mesh.Live(story.Segment)
	return s != nil && r.enough(r.receipts[wire.VersionOf(s)]) && slices.Contains(s.IDs(), q.id) // a twin's rival may have the name
}

// awaitsKeepers reports whether a usual keeper was asked for an item's segment in this tick, and has yet to answer.
// Liars are the quickest, since they write nothing. So the others have until the next tick.
func (r *Relay) awaitsKeepers(q *request) bool {
	story, _ := r.stories.tell(q.id)
	return story.Segment.Tick == r.lastKept.Tick && slices.ContainsFunc(r.askedOf, func(p *peers.Peer) bool {
		return p.Link != nil && !slices.Contains(r.receipts[r.lastKept], p.Node)
	})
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

// answerConfirming answers those that are confirmed, and those for which the next wake could be too late.
func (r *Relay) answerConfirming() {
	nextWake := r.mesh.Steady() + lookEvery
	r.confirming = slices.DeleteFunc(r.confirming, func(q *request) bool {
		switch last := nextWake > q.came+confirmWithin; {
		case r.confirmed(q) && (last || !r.awaitsKeepers(q)):
			r.answer(q, nil)
		case last:
			r.answer(q, errUnconfirmed)
		default:
			return false
		}
		if !q.took {
			r.repeats--
		}
		return true
	})
	if len(r.confirming) > 0 {
		r.mesh.WakeBy(nextWake)
	}
}

func (r *Relay) takeReceipt(p *peers.Peer, m *wire.Receipt) {
	for _, v := range m.Segments {
		if keepers, asked := r.receipts[v]; asked && !slices.Contains(keepers, p.Node) {
			r.receipts[v] = append(keepers, p.Node)
		}
	}
	r.answerConfirming()
}

// askKeepers is for each tick, after its segment has been closed. If the usual
// keepers have done too little for comfort since the last, it asks every peer.
func (r *Relay) askKeepers() {
	r.forgetFormerKeepers()
	lately, unconfirmed := r.reviewKeepers(), r.unconfirmedSegments()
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
