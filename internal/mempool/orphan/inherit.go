package orphan

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// No builder can tell a removed relay that was cut off from a thief that has its key, so what the first is owed, the second gets too.
//
// Invariant: a relay's key that has left the roster, unless it is retired, gives a builder only segments of ticks in which it had the seat, whose items expire
// within 121 s of the last such tick. No such key, nor a former builder's, gives a builder more than one relay can hold.
// A relay that has its seat has paid no credit for what it gives in an appeal, so the builder takes only what it can reserve room for.
const (
	// inheritedBytes bounds what all givers have at one builder.
	inheritedBytes = 128 << 20
	// inheritedOrphans bounds their number. Each tick goes through them all, so tiny ones must be few too.
	inheritedOrphans = 1 << 15
	// listsInTick is a giver's list of this tick, and one that was held up.
	listsInTick = 2
	// A builder hears one appeal of a relay in appealTicks for each builder there is. An honest relay takes twice as long to go round them.
	appealTicks = 4
)

type giver struct {
	lists, questions int     // in this tick
	given            float64 // items since its key left the roster
	ahead            int     // bytes by which it has passed twice the pace of a builder that has its seat
	rest             int     // ticks until its next appeal
}

func (p *Pool) giver(key bequest.Giver) *giver {
	if p.givers[key] == nil {
		p.givers[key] = new(giver)
	}
	return p.givers[key]
}

func (p *Pool) tickGivers() {
	g := p.mesh.Rated()
	for key, from := range p.givers {
		from.ahead, from.rest = max(0, from.ahead-2*bequest.Pace(g)), max(0, from.rest-1)
		if from.lists, from.questions = 0, 0; *from == (giver{}) {
			delete(p.givers, key)
		}
	}
}

// spent reports whether a giver has given all that one relay can accept in an item's longest life. Admission allows 125% of the rating.
func (p *Pool) spent(from *giver) bool {
	g := p.mesh.Rated()
	ceiling := float64(g.SegmentCeiling())
	return from.given >= ceiling+min(ceiling, 1.25*g.RatedPerTick())*float64(item.MaxLifetime/g.Tick().Length())
}

// Answer is to a giver's list. It reports false if the builder hears nothing from that giver now.
func (p *Pool) Answer(key bequest.Giver, list []bequest.Listed) (a bequest.Answer, ok bool) {
	from := p.giver(key)
	question, calls, most := bequest.IsQuestion(list), &from.lists, listsInTick
	if question {
		calls, most = &from.questions, listsInTick*(1+bequest.QuestionsInTick)
	}
	if *calls++; *calls > most || from.rest > 0 || p.spent(from) || p.mesh.Removed() {
		return a, false
	}
	if p.appeals(key) {
		from.rest = appealTicks * p.mesh.Roster().Builders()
	}
	a.Busy = question || from.ahead > bequest.MaxBytes(p.cfg.Genesis)/2
	if len(list) == 0 {
		a.Debts = p.debts()
	}
	type claim struct {
		genesis.Seat
		excess bool
	}
	settled, invited := p.settlements(), map[claim]int{}
	for i, l := range list {
		room := true
		if p.lacks(key, l.Stub, settled) {
			if a.Lacking.Add(i); p.mesh.Live(l.Stub.Name()) != nil {
				a.Rivalled.Add(i)
			}
			c := claim{genesis.SeatOf(l.Stub.Name()), l.Excess}
			if room = p.hasRoom(key, l.Stub, invited[c]+l.Weight, l.Excess); room {
				invited[c] += l.Weight
			}
		} else if o := p.find(l.Stub); o != nil {
			room = o.Own() || o.Reserved || p.isLive(l.Stub)
		}
		if room {
			a.Room.Add(i)
		}
	}
	return a, true
}

// lacks takes from a relay only its own seat's segments.
func (p *Pool) lacks(key bequest.Giver, s *set.Segment, settled settlements) bool {
	g, name := p.cfg.Genesis, s.Name()
	if name.Shard >= g.ShardCount() || name.Origin >= g.ShardSize(name.Shard) || !p.mesh.Pool().Current(name.Row()) {
		return false
	}
	if g.IsRelay(key.Seat) && (g.Seat(key.Seat).Shard != name.Shard || g.Seat(key.Seat).Origin != name.Origin) {
		return false
	}
	if o := p.find(s); o != nil {
		return o.Rationed() && p.former(key) // or a hostile builder could hold it back by passing it on first
	}
	return !p.isLive(s) && !settled.settle(s)
}

func (p *Pool) former(key bequest.Giver) bool {
	return p.mesh.Roster().Latest(key.Seat).Follows(key.Term)
}

func (p *Pool) appeals(key bequest.Giver) bool {
	return p.cfg.Genesis.IsRelay(key.Seat) && !p.former(key)
}

// mayGive is for a whole segment that the builder lacks.
func (p *Pool) mayGive(key bequest.Giver, s *set.Segment) bool {
	seats := p.mesh.Roster()
	return !p.cfg.Genesis.IsRelay(key.Seat) || (p.appeals(key) || seats.Former(s)) && !seats.ShutOut(s)
}

// inherit takes what the builder lacks of a bequest. A node that has left may reach only this builder, so its segments are offered on.
func (p *Pool) inherit(e bequest.Received) {
	from := p.giver(e.From)
	former, settled := p.former(e.From), p.settlements()
	segments, bytes := e.Segments(), e.Size()
	if !former {
		from.ahead += bytes
		defer p.excuse(e)
	}
	if len(segments) > bequest.MaxListed || p.appeals(e.From) && !p.mayHold(e.From, bytes) {
		return
	}
	segments = slices.DeleteFunc(segments, func(s *set.Segment) bool {
		if !p.lacks(e.From, s, settled) || s.Expiry() <= p.mesh.Time() || p.lapsed(s) || p.spent(from) || !p.mayGive(e.From, s) {
			return true
		}
		if former {
			from.given += float64(s.Len())
		}
		return false
	})
	if len(segments) == 0 {
		return
	}
	g, taken := &gift{e.From, bytes}, []*Orphan(nil)
	for _, a := range bequest.Under(nil, e.Input, segments) {
		if p.appeals(e.From) && !p.mayReserve(e.From, a.Segment) {
			continue
		}
		o := p.find(a.Segment)
		switch {
		case o == nil:
			o = &Orphan{Asset: a, Secondhand: !former, gift: g}
			p.add(o)
		case !p.pinned(o):
			o.Asset, o.Secondhand, o.gift = a, false, g
		case p.pins.fit(g):
			o.Asset, o.Secondhand, o.gift = a, false, g
			p.pins.add(o)
		default:
			o.Secondhand = false
		}
		p.reserve(o)
		p.showUp(a.Segment)
		taken = append(taken, o)
	}
	p.announce(taken)
	p.makeRoom()
	p.thinOut()
}

// excuse leaves a bequest's reserved orphans out of its giver's pace, once each. Another giver's copy may have come just before.
func (p *Pool) excuse(e bequest.Received) {
	from, sender := p.giver(e.From), e.From.Seat-len(p.cfg.Genesis.Relays)
	for _, s := range e.Segments() {
		if o := p.find(s); o != nil && o.Reserved && sender >= 0 && !o.senders.Has(sender) {
			o.senders.Add(sender)
			from.ahead -= len(s.Bodies())
		}
	}
}

// thinOut forgets the newest orphans of the origins that have most, unless they are reserved or announced.
func (p *Pool) thinOut() {
	if len(p.orphans) <= inheritedOrphans {
		return
	}
	counts, places, most := map[genesis.Seat]int{}, map[*Orphan]int{}, inheritedOrphans
	for _, o := range p.orphans {
		if seat := genesis.SeatOf(o.Name()); o.Reserved || p.pinned(o) {
			most = max(0, most-1)
		} else if !o.Own() {
			counts[seat]++
			places[o] = counts[seat]
		}
	}
	if len(places) > most {
		tooMany := slices.Sorted(maps.Values(places))[most]
		p.drop(func(o *Orphan) bool { return places[o] >= tooMany })
	}
}

// makeRoom forgets the oldest bequests of whichever giver has the most here, but for their reserved orphans. Those with an announced orphan stay.
func (p *Pool) makeRoom() {
	for {
		var most bequest.Giver
		total, held, oldest := p.pins.bytes, map[bequest.Giver]int{}, map[bequest.Giver]*gift{}
		counted := map[*gift]bool{nil: true}
		for _, o := range p.orphans {
			if counted[o.gift] || o.Reserved || p.pins.gifts[o.gift] {
				continue
			}
			counted[o.gift], total, oldest[o.from] = true, total+o.bytes, cmp.Or(oldest[o.from], o.gift)
			if held[o.from] += o.bytes; held[o.from] > held[most] {
				most = o.from
			}
		}
		if total <= inheritedBytes || len(oldest) == 0 {
			return
		}
		p.drop(func(o *Orphan) bool { return o.gift == oldest[most] && !o.Reserved })
	}
}
