package relay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// awaitAfter is the age in ticks by which a segment's vouchers have usually come from the relay's own builder. It then wants those that its peers hold.
	awaitAfter = 2
	// heldTicks is how long a relay holds a peer's vouchers, at least.
	heldTicks = awaitAfter
	// askAfter is the age in ticks by which a segment's vouchers have come unasked, if they ever will.
	askAfter = 3
	// A relay asks about mostAsked segments in a tick. Its builder has room for firstAsked of each feed's, and for more while other feeds ask about less.
	firstAsked, mostAsked = 2, 64
	// passedInTick bounds what one builder has the relay send one peer, in messages, and in vouchers from every builder.
	// An honest builder sends up to six batches in a tick, with one segment's vouchers between them and those that were asked for.
	passedInTick = 8
)

// vouchers counts the builders that have vouched for the relay's live segments. It holds its peers' vouchers,
// and passes them on to a peer that awaits them. One whose own builder serves it seldom does.
//
// Invariant: a builder counts for a segment only if it has a seat, and its tag is right for that segment's digest.
// The relay asks again about at most mostAsked segments in each tick, however many lack vouchers.
type vouchers struct {
	cfg     core.Config
	mesh    *mesh.Mesh
	keys    *vouch.Keys
	clients clients

	tallies   map[wire.Version]*tally
	roster    *roster.Roster          // by which the builders in the tallies have seats
	unvouched []wire.Unvouched        // to be asked about in this tick, the most urgent first
	passed    map[[2]genesis.Node]int // in this tick, by builder and peer
	held      []held                  // for peers, oldest first

	// Of the last segment to get enough vouchers.
	bringer *peers.Peer // of the voucher that made them enough
	spoilt  bool        // see tally

	late bool // some segment has lacked them for awaitAfter
}

// held is a peer's vouchers, from one message of a builder's.
type held struct {
	peer genesis.Node
	list []wire.Voucher
	tick uint64
}

// clients are those that wait for vouchers.
type clients interface {
	awaits(*set.Segment) bool
	vouched(*set.Segment)
}

type tally struct {
	builders set.Bitmap
	askedAt  uint64 // in ticks
	told     bool   // the clients, that there are enough
	spoilt   bool   // a builder has sent a voucher that did not count
}

func newVouchers(cfg core.Config, m *mesh.Mesh, keys *vouch.Keys, c clients) *vouchers {
	return &vouchers{cfg: cfg, mesh: m, keys: keys, clients: c, tallies: map[wire.Version]*tally{}, roster: m.Roster(), passed: map[[2]genesis.Node]int{}}
}

// vouchersFor counts the builders that have synced one of the relay's live segments.
func (r *Relay) vouchersFor(s *set.Segment) int { return r.vouchers.tally(s).builders.Len() }

// enoughVouchers reports whether over a third of the builders have synced one of the relay's live segments. It is false of nil.
func (r *Relay) enoughVouchers(s *set.Segment) bool { return s != nil && r.vouchers.enough(s) }

// awaits reports whether a client waits for a segment's vouchers.
func (r *Relay) awaits(s *set.Segment) bool {
	return r.ingress.Awaits(func(id item.ID) bool {
		story, known := r.status.Story(id)
		return known && story.Segment == s.Name()
	})
}

func (vs *vouchers) enough(s *set.Segment) bool {
	return vs.tally(s).builders.Len() >= vouch.Enough(vs.mesh.Roster().Builders())
}

// seated reports whether those who have vouched for a segment can't all have left long ago. Former builders short of a quorum may lie, and isolate the relay.
func (vs *vouchers) seated(s *set.Segment) bool {
	return !vs.mesh.Chain().Stale() || vs.tally(s).builders.Len() >= chain.Quorum(vs.mesh.Roster().Builders())
}

func (vs *vouchers) tally(s *set.Segment) *tally {
	vs.forgetFormerBuilders()
	version := wire.VersionOf(s)
	if vs.tallies[version] == nil {
		vs.tallies[version] = new(tally)
	}
	return vs.tallies[version]
}

func (vs *vouchers) forgetFormerBuilders() {
	was, is := vs.roster, vs.mesh.Roster()
	if vs.roster = is; was == is {
		return
	}
	for index := range vs.cfg.Genesis.Builders {
		if n := len(vs.cfg.Genesis.Relays) + index; was.Latest(n).MemberKey != is.Latest(n).MemberKey {
			for _, t := range vs.tallies {
				t.builders.Remove(index)
			}
		}
	}
}

// own returns the relay's live segment of a tick, or nil.
func (vs *vouchers) own(tick set.Tick) *set.Segment {
	seat := vs.cfg.Genesis.Seat(vs.cfg.Self)
	return vs.mesh.Live(set.Name{Tick: tick, Shard: seat.Shard, Origin: seat.Origin})
}

// take counts the relay's own vouchers, and passes on those that a builder has sent for its peers.
func (vs *vouchers) take(from *peers.Peer, list []wire.Voucher) {
	if !from.IsRelay() {
		vs.hold(from, list)
	}
	for _, v := range list {
		if v.Relay != vs.cfg.Self || vs.cfg.Genesis.IsRelay(v.Builder) {
			continue
		}
		s, index := vs.own(v.Row), v.Builder-len(vs.cfg.Genesis.Relays)
		if s == nil || vs.tally(s).builders.Has(index) {
			continue
		}
		if tag, ok := vs.keys.VoucherTag(v.Builder, s.Digest()); !ok || tag != v.Tag || vs.keys.MemberKey(v.Builder) != vs.roster.Latest(v.Builder).MemberKey {
			vs.tally(s).spoilt = vs.tally(s).spoilt || !from.IsRelay()
			continue
		}
		t := vs.tally(s)
		if t.builders.Add(index); !t.told && vs.tell(s) {
			vs.bringer, vs.spoilt = from, t.spoilt
		}
	}
}

// tell reports whether a segment has enough vouchers, and tells the clients if that is news.
func (vs *vouchers) tell(s *set.Segment) bool {
	t, enough := vs.tally(s), vs.enough(s) && vs.seated(s)
	news := enough && !t.told
	if t.told = enough; news {
		vs.clients.vouched(s)
	}
	return enough
}

// hold takes from a builder's message the vouchers of the relay's peers.
func (vs *vouchers) hold(builder *peers.Peer, list []wire.Voucher) {
	builders := len(vs.cfg.Genesis.Builders)
	for _, p := range vs.mesh.Peers().Linked() {
		if !p.IsRelay() {
			continue
		}
		var theirs []wire.Voucher
		route := [2]genesis.Node{builder.Node, p.Node}
		room := min(passedInTick*builders-vs.passed[route], wire.MaxVouchers)
		for _, v := range list {
			if v.Relay == p.Node && len(theirs) < room {
				theirs = append(theirs, v)
			}
		}
		if theirs != nil {
			vs.passed[route] += max(len(theirs), builders)
			vs.held = append(vs.held, held{p.Node, theirs, vs.mesh.Ticks()})
			vs.passOn(p)
		}
	}
}

// passOn sends a peer the vouchers that are held for it, if its last beat awaits them.
func (vs *vouchers) passOn(p *peers.Peer) {
	if p.Beat == nil || !p.Beat.Awaits {
		return
	}
	var list []wire.Voucher
	vs.held = slices.DeleteFunc(vs.held, func(h held) bool {
		if h.peer == p.Node {
			list = append(list, h.list...)
		}
		return h.peer == p.Node
	})
	vouch.Send(p, list)
}

// tick chooses what to ask about, before the beats: what clients wait for, and then the rest in turn, from the youngest.
func (vs *vouchers) tick() {
	clear(vs.passed)
	vs.held, vs.late = slices.DeleteFunc(vs.held, func(h held) bool { return h.tick+heldTicks < vs.mesh.Ticks() }), false
	maps.DeleteFunc(vs.tallies, func(v wire.Version, _ *tally) bool { return vs.own(v.Tick) == nil })
	var urgent, others []*set.Segment
	for _, cells := range slices.Backward(vs.mesh.Pool().Column(vs.cfg.Genesis.Seat(vs.cfg.Self))) {
		switch s := vs.own(cells.Tick); {
		case vs.tell(s): // fewer will do once builders have left
		case s.Term() != vs.cfg.Term:
		case vs.mesh.Row()-cells.Tick < askAfter:
			vs.late = vs.late || vs.mesh.Row()-cells.Tick >= awaitAfter
		case vs.clients.awaits(s):
			urgent = append(urgent, s)
		default:
			others = append(others, s)
		}
	}
	vs.unvouched = nil
	for _, lacking := range [][]*set.Segment{urgent, others} {
		slices.SortStableFunc(lacking, func(s, t *set.Segment) int { return cmp.Compare(vs.tally(s).askedAt, vs.tally(t).askedAt) })
		for _, s := range lacking[:min(len(lacking), mostAsked-len(vs.unvouched))] {
			if vs.unvouched = append(vs.unvouched, wire.Unvouched{Relay: vs.cfg.Self, Row: s.Name().Tick}); len(vs.unvouched) <= firstAsked {
				vs.tally(s).askedAt = vs.mesh.Ticks()
			}
		}
	}
}

// express reports whether the relay's vouchers should come by way of a peer with no wait for a ride.
// One route that works is enough, and none is needed while the first message of its own builder is.
func (vs *vouchers) express(by *peers.Peer) bool {
	if vs.bringer == nil || !vs.bringer.Live() || vs.bringer.Quiet() {
		return true
	}
	return by == vs.bringer && by.IsRelay() || vs.spoilt && !by.IsRelay()
}

// beat asks each peer about one segment. It tells a builder of each peer, and puts what those ask about after the first of the relay's own.
func (vs *vouchers) beat(to *peers.Peer, beat *wire.Beat) {
	first := min(len(vs.unvouched), firstAsked)
	express := vs.express(to)
	if express {
		beat.Express.Add(vs.cfg.Self)
	}
	if to.IsRelay() {
		if beat.Awaits = express || vs.late || first > 0; first > 0 {
			turn := slices.Index(vs.mesh.Peers().Linked(), to) + int(vs.mesh.Ticks())
			beat.Unvouched = []wire.Unvouched{vs.unvouched[turn%first]}
		}
		return
	}
	beat.Unvouched = slices.Clone(vs.unvouched[:first])
	for _, p := range vs.mesh.Peers().Linked() {
		if p.IsRelay() && p.Heard() {
			if p.Beat.Express.Has(p.Node) {
				beat.Express.Add(p.Node)
			}
			if beat.Routes.Add(p.Node); len(p.Beat.Unvouched) > 0 {
				beat.Unvouched = append(beat.Unvouched, wire.Unvouched{Relay: p.Node, Row: p.Beat.Unvouched[0].Row})
			}
		}
	}
	beat.Unvouched = append(beat.Unvouched, vs.unvouched[first:]...)
}
