package orphan

import (
	"cmp"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/set"
)

// A builder vouches for a segment before it can know that the segment will be an orphan, and hostile nodes can make far more orphans than
// any chain includes. So every builder keeps room for each origin's orphans, which no other origin can use (allowance.go).
//
// Invariant: an orphan that has room reserved stays until it is settled or expires. It is passed on to the other builders ahead of
// their pace, and no ration keeps it out of a block.
const (
	// reservedWeight bounds all that is reserved, at 20,000 items a second. A hostile tenth can't fill it, even with the whole rating for its load.
	reservedWeight = 704 << 20
	// reservedSegments of one origin are held at a time. Each tick goes through them all.
	reservedSegments = 64
	// reservedVersions of one name are held at a time, since a block takes one.
	reservedVersions = 2
	// unmergedBytes bounds one giver's bequests that stay in memory until their reserved orphans are under the builder's own proof.
	unmergedBytes = 4 << 20
	// largeAppealBytes bounds those of all the relays that have more than a share. See bequest.AppealShare.
	largeAppealBytes = 64 << 20
)

// reservations is what the reserved orphans take. It is counted afresh in each tick.
type reservations struct {
	weight   int
	segments map[account]int
	versions map[set.Name]int
	gifts    map[*gift]bool
	unmerged map[bequest.Giver]int
}

func newReservations() reservations {
	return reservations{0, map[account]int{}, map[set.Name]int{}, map[*gift]bool{}, map[bequest.Giver]int{}}
}

func (r *reservations) count(a account, o *Orphan) {
	r.weight += bequest.Weight(o.Segment)
	r.segments[a]++
	if r.versions[o.Name()]++; !r.gifts[o.gift] {
		r.gifts[o.gift], r.unmerged[o.from] = true, r.unmerged[o.from]+o.bytes
	}
}

// Covered takes segments that have become live.
func (p *Pool) Covered(segments []*set.Segment) {
	for _, s := range segments {
		u, weight := p.allowances.usage(genesis.SeatOf(s.Name())), bequest.Weight(s)
		u.load, u.live = u.load+weight, u.live+weight
	}
}

func (p *Pool) uncovered(segments []*set.Segment) {
	for _, s := range segments {
		p.allowances.usage(genesis.SeatOf(s.Name())).live -= bequest.Weight(s)
	}
}

// Exposed returns, by shard, the origins whose live segments have waited so long that their allowances are fading away under them.
// The builder can wait no longer for a block to show whether those have rivals.
func (p *Pool) Exposed() []set.Bitmap {
	exposed := make([]set.Bitmap, len(p.allowances.usages))
	for shard, usages := range p.allowances.usages {
		for origin, u := range usages {
			if u.live > p.allowances.base+u.load*3/2 {
				exposed[shard].Add(origin)
			}
		}
	}
	return exposed
}

// Strained reports whether an origin's orphans may have left too little room for its next segments, should those be orphans too.
func (p *Pool) Strained(seat genesis.Seat) bool { return p.allowances.strained(account{Seat: seat}) }

// debts lists what the strained origins have drawn, the largest first.
func (p *Pool) debts() (debts []bequest.Debt) {
	for a, d := range p.allowances.drawn {
		if !a.void && p.allowances.strained(a) {
			debts = append(debts, bequest.Debt{Relay: p.cfg.Genesis.RelayAt(a.Seat), Weight: d.own + d.adopted})
		}
	}
	slices.SortFunc(debts, func(a, b bequest.Debt) int { return cmp.Or(b.Weight-a.Weight, a.Relay-b.Relay) })
	return debts[:min(len(debts), bequest.MostDebts)]
}

// Owe takes what origins have drawn at other builders. That strains them here too, and takes none of their room.
func (p *Pool) Owe(debts []bequest.Debt) {
	for _, debt := range debts {
		a := account{Seat: p.cfg.Genesis.Seat(debt.Relay)}
		d := p.allowances.drawn[a]
		d.adopted = max(d.adopted, debt.Weight-d.own)
		p.allowances.drawn[a] = d
	}
}

// accountOf takes a stub, which shows no key, to be of the key that had the seat in its tick.
func (p *Pool) accountOf(s *set.Segment) account {
	if s.IsStub() {
		return account{genesis.SeatOf(s.Name()), !p.mesh.Roster().Contested(s)}
	}
	return account{genesis.SeatOf(s.Name()), p.mesh.Roster().Void(s)}
}

func (p *Pool) hasRoom(from bequest.Giver, s *set.Segment, weight int, excess bool) bool {
	r, a := &p.reserved, p.accountOf(s)
	return weight <= p.allowances.room(a, excess) && r.segments[a] < reservedSegments && r.versions[s.Name()] < reservedVersions &&
		r.unmerged[from] < unmergedBytes && r.weight+weight <= chain.ForRating(p.mesh.Rated(), reservedWeight)
}

func (p *Pool) mayReserve(from bequest.Giver, s *set.Segment) bool {
	return p.hasRoom(from, s, bequest.Weight(s), s.Excess()) && !p.isLive(s) && chain.Fits(s, p.mesh.Time())
}

// mayHold reports whether an appeal of so many bytes may stay in memory until it is merged. No other relay can keep out one that is within its share.
func (p *Pool) mayHold(from bequest.Giver, bytes int) bool {
	share, large := bequest.AppealShare(p.cfg.Genesis), p.reserved.unmerged[from]+bytes
	if large <= share {
		return true
	}
	for other, held := range p.reserved.unmerged {
		if other != from && held > share && p.appeals(other) {
			large += held
		}
	}
	return large <= max(largeAppealBytes, bytes)
}

// reserve gives an inherited orphan room, if it needs some and its origin has enough.
func (p *Pool) reserve(o *Orphan) {
	if o.Own() || o.Reserved || !p.mayReserve(o.from, o.Segment) {
		return
	}
	o.Reserved, o.Segment = true, o.Unpacked()
	p.allowances.draw(p.accountOf(o.Segment), bequest.Weight(o.Segment), o.Excess())
	p.reserved.count(p.accountOf(o.Segment), o)
}

// tickReservations gives back the room of an orphan that the mesh has brought after all.
// Otherwise a hostile builder could use up an honest relay's allowance, by passing its segments on early.
func (p *Pool) tickReservations() {
	p.reserved = newReservations()
	for _, o := range p.orphans {
		if o.Reserved && p.isLive(o.Segment) {
			o.Reserved = false
			p.allowances.repay(p.accountOf(o.Segment), bequest.Weight(o.Segment), o.Excess())
		} else if o.Reserved {
			p.reserved.count(p.accountOf(o.Segment), o)
			p.showUp(o.Segment)
		}
	}
	for _, o := range p.orphans {
		p.reserve(o)
	}
}

// showUp marks a segment's origin as an equivocator, if the pool or a batch has another of that name.
// A builder that has only ever had the included versions live must stop vouching for a strained origin too.
func (p *Pool) showUp(s *set.Segment) {
	name, seats := s.Name(), p.mesh.Roster()
	shard, live := p.mesh.Pool().Shard(name.Shard), p.mesh.Live(name)
	if shard.Equivocators.Has(name.Origin) || !p.mesh.Pool().Find(name.Row()).Known.Has(name.Origin) {
		return
	}
	settled := func(n *chain.Notice) bool { return n.Settlement.HasRival(s) }
	if live != nil && live.Title() == s.Title() && live.Digest() != s.Digest() ||
		!seats.Former(s) && !seats.Void(s) && slices.ContainsFunc(p.mesh.Chain().AllKept(), settled) {
		shard.Equivocators.Add(name.Origin)
	}
}

func (p *Pool) isLive(s *set.Segment) bool {
	live := p.mesh.Live(s.Name())
	return live != nil && live.Digest() == s.Digest()
}
