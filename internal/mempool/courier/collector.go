package courier

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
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
	// askAfter is the age in ticks by which a segment's vouchers have come unasked, if they ever will.
	askAfter = 3
	// A relay asks mostAsked questions in a tick. Its builder has room for firstAsked of each feed's, and for more while other feeds ask less.
	firstAsked, mostAsked = 2, 64
	// One segment that builders lack spoils its whole run. So the room that runs leave goes to single segments, and in one tick of singlyEvery all of it does.
	singlyEvery = 4
	// answerTicks is how long the answer for a run is expected.
	answerTicks = 6
)

// A Collector is a relay's part. It counts the builders that have vouched for the relay's live segments.
//
// Invariant: a builder counts for a segment only if it has a seat, and its tag is right for that segment's digest.
// The relay asks at most mostAsked questions in each tick, however many segments lack vouchers.
type Collector struct {
	cfg       core.Config
	mesh      *mesh.Mesh
	keys      *vouch.Keys
	clients   Clients
	forwarder *forwarder

	tallies   map[wire.Version]*tally
	decided   map[set.Tick]*set.Segment // that a batch took before they had enough
	roster    *roster.Roster            // by which the builders in the tallies have seats
	unvouched []wire.Unvouched          // to be asked about in this tick, the most urgent first
	forPeers  int                       // how many of those are shared out among the peers
	runs      map[set.Tick][]run        // that have lately been asked about, by their youngest rows

	// Of the last segment to get enough vouchers.
	bringer *peers.Peer // of the voucher that made them enough
	spoilt  bool        // a builder's first message may not have been enough

	late bool // some segment has lacked them for awaitAfter
}

// Clients are those that wait for vouchers.
type Clients interface {
	// Await reports whether any waits for a segment's.
	Await(*set.Segment) bool
	// Checked reports what over a third of the builders say of a segment's items, whenever that changes.
	Checked(*set.Segment, boundary.Novelty)
	// Vouched reports that so many have synced a segment. Checked comes first.
	Vouched(*set.Segment)
}

// A run is several segments that one voucher can be for.
type run struct {
	segments []*set.Segment
	digest   item.Hash
	askedAt  uint64 // in ticks
}

type tally struct {
	builders set.Bitmap
	refusers set.Bitmap // the builders that have had another segment of its name
	askedAt  uint64     // in ticks
	told     bool       // the clients, that there are enough
	spoilt   bool       // a builder has sent a voucher that did not count
	checking
}

// NewCollector returns a collector that has no vouchers.
func NewCollector(cfg core.Config, m *mesh.Mesh, keys *vouch.Keys, clients Clients) *Collector {
	return &Collector{cfg: cfg, mesh: m, keys: keys, clients: clients, forwarder: newForwarder(cfg, m), tallies: map[wire.Version]*tally{}, decided: map[set.Tick]*set.Segment{}, runs: map[set.Tick][]run{}, roster: m.Roster()}
}

// Count counts the builders that have synced one of the relay's live segments.
func (c *Collector) Count(s *set.Segment) int { return c.tally(s).builders.Len() }

// Enough reports whether one of those is honest and has a seat, whatever the relay has missed. It is false of nil.
// Builders that have left may lie and isolate it, so over a third will do only if the exit queue keeps them in their seats until the segment has expired.
func (c *Collector) Enough(s *set.Segment) bool {
	return s != nil && c.enough(s, c.tally(s).builders)
}

func (c *Collector) enough(s *set.Segment, vouched set.Bitmap) bool {
	r := c.mesh.Roster()
	staying, most := vouched.Len(), r.Builders()
	if staying < vouch.Enough(most) || staying >= chain.Quorum(most) {
		return staying >= chain.Quorum(most) && c.outlastsReorg(vouched)
	}
	for _, n := range r.Queued() {
		if holder := r.Latest(n); holder.Vacant() {
			most++
		} else if vouched.Has(n-len(c.cfg.Genesis.Relays)) && r.ExitAt(n) < s.Expiry() {
			staying--
		}
	}
	return staying >= vouch.Enough(most) && r.Stays(c.mesh.Chain().RosterAsOf(), s.Expiry()) && c.outlastsReorg(vouched)
}

// outlastsReorg reports whether some builders would still be over a third, if the amendments that are not witnessed were undone.
func (c *Collector) outlastsReorg(vouched set.Bitmap) bool {
	r, firm := c.mesh.Roster(), c.mesh.Chain().FirmEpoch()
	if firm.Builders >= r.Number() {
		return true
	}
	seated, kept := 0, 0
	for index := range c.cfg.Genesis.Builders {
		n := len(c.cfg.Genesis.Relays) + index
		if was := r.Holder(n, firm); !was.Vacant() {
			if seated++; vouched.Has(index) && r.Latest(n).Holds(was.Term) {
				kept++
			}
		}
	}
	return kept >= vouch.Enough(seated)
}

func (c *Collector) tally(s *set.Segment) *tally {
	c.forgetFormerBuilders()
	version := wire.VersionOf(s)
	if c.tallies[version] == nil {
		c.tallies[version] = &tally{checking: checking{floor: c.mesh.Chain().Tip().Height()}}
	}
	return c.tallies[version]
}

func (c *Collector) forgetFormerBuilders() {
	was, is := c.roster, c.mesh.Roster()
	if c.roster = is; was == is {
		return
	}
	for index := range c.cfg.Genesis.Builders {
		if n := len(c.cfg.Genesis.Relays) + index; was.Latest(n).MemberKey != is.Latest(n).MemberKey {
			for _, t := range c.tallies {
				t.builders.Remove(index)
				t.refusers.Remove(index)
			}
		}
	}
}

// own returns the relay's live or decided segment of a tick, or nil.
func (c *Collector) own(tick set.Tick) *set.Segment {
	seat := c.cfg.Genesis.Seat(c.cfg.Self)
	return cmp.Or(c.mesh.Live(set.Name{Tick: tick, Shard: seat.Shard, Origin: seat.Origin}), c.decided[tick])
}

// Take counts the relay's own vouchers, and passes on those that a builder has sent for its peers.
func (c *Collector) Take(from *peers.Peer, list []wire.Voucher) {
	c.forwarder.hold(from, list)
	for _, v := range list {
		if v.Relay == c.cfg.Self && !c.cfg.Genesis.IsRelay(v.Builder) {
			c.take(from, v)
		}
	}
}

func (c *Collector) take(from *peers.Peer, v wire.Voucher) {
	covers := func(digest item.Hash) bool {
		tag, ok := c.keys.VoucherTag(v.Builder, digest, v.Check)
		return ok && tag == v.Tag && c.keys.MemberKey(v.Builder) == c.mesh.Roster().Latest(v.Builder).MemberKey
	}
	index, runs := v.Builder-len(c.cfg.Genesis.Relays), c.runs[v.Row]
	if i := slices.IndexFunc(runs, func(r run) bool { return covers(r.digest) }); i >= 0 {
		for _, s := range runs[i].segments {
			if c.own(s.Name().Tick) == s {
				c.count(from, index, s, chain.Check{})
			}
		}
		return
	}
	switch s := c.own(v.Row); {
	case s == nil || c.tally(s).builders.Has(index):
	case covers(s.Digest()):
		c.count(from, index, s, v.Check)
	case c.takeShowing(from, v, s):
	case !from.IsRelay():
		c.tally(s).spoilt = true
	}
}

func (c *Collector) count(from *peers.Peer, builder int, s *set.Segment, check chain.Check) {
	t := c.tally(s)
	if t.builders.Has(builder) {
		return
	}
	t.builders.Add(builder)
	t.note(builder, check)
	if told := t.told; c.tell(s) && !told {
		c.bringer, c.spoilt = from, t.spoilt || c.Count(s) > vouch.Enough(c.mesh.Roster().Builders()) || t.split()
	}
}

// tell reports whether a segment has enough vouchers, and tells the clients if that is news.
func (c *Collector) tell(s *set.Segment) bool {
	t, enough := c.tally(s), c.Enough(s)
	news := enough && !t.told
	if t.told = enough; enough {
		c.weighChecks(s, news)
	}
	if news {
		c.clients.Vouched(s)
	}
	return enough
}

// Heard takes a peer's beat.
func (c *Collector) Heard(p *peers.Peer) { c.forwarder.passOn(p) }

// Tick chooses what to ask about, before the beats: what clients wait for, and then the rest in turn, from the youngest.
func (c *Collector) Tick() {
	c.forwarder.tick()
	c.late = false
	maps.DeleteFunc(c.tallies, func(v wire.Version, _ *tally) bool { return c.own(v.Tick) == nil })
	var urgent, others []*set.Segment
	for _, s := range c.segments() {
		switch age := c.mesh.Row() - s.Name().Tick; {
		case c.tell(s): // fewer will do once builders have left
		case s.Term() != c.cfg.Term:
		case age < askAfter:
			c.late = c.late || age >= awaitAfter
		case c.clients.Await(s):
			urgent = append(urgent, s)
		default:
			others = append(others, s)
		}
	}
	for row, runs := range c.runs {
		if c.runs[row] = slices.DeleteFunc(runs, func(r run) bool { return r.askedAt+answerTicks < c.mesh.Ticks() }); len(c.runs[row]) == 0 {
			delete(c.runs, row)
		}
	}
	c.unvouched = nil
	c.ask(urgent, false)
	if c.mesh.Ticks()%singlyEvery != 0 {
		others = c.ask(others, true)
	}
	c.ask(others, false)
	if c.forPeers = min(len(c.unvouched), 2*overlay.MaxRelayLinks); urgent != nil { // those need several routes each
		c.forPeers = min(c.forPeers, firstAsked)
	}
}

// ask adds questions about some segments, given from the youngest, while there is room. Those that have waited longest to be among the first go first.
// It returns the segments that follow another in a run.
func (c *Collector) ask(lacking []*set.Segment, inRuns bool) (followers []*set.Segment) {
	var runs [][]*set.Segment
	for len(lacking) > 0 {
		n := 1
		for inRuns && n < len(lacking) && lacking[0].Name().Tick-lacking[n].Name().Tick <= wire.RunRows {
			n++
		}
		runs, followers, lacking = append(runs, lacking[:n]), append(followers, lacking[1:n]...), lacking[n:]
	}
	slices.SortStableFunc(runs, func(a, b []*set.Segment) int { return cmp.Compare(c.tally(a[0]).askedAt, c.tally(b[0]).askedAt) })
	for _, segments := range runs[:min(len(runs), mostAsked-len(c.unvouched))] {
		u := wire.Unvouched{Relay: c.cfg.Self, Row: segments[0].Name().Tick}
		for i, s := range segments {
			if i > 0 {
				u.Earlier |= 1 << (u.Row - 1 - s.Name().Tick)
			}
			if len(c.unvouched) < firstAsked {
				c.tally(s).askedAt = c.mesh.Ticks()
			}
		}
		if c.unvouched = append(c.unvouched, u); len(segments) > 1 {
			c.runs[u.Row] = append(c.runs[u.Row], run{segments, vouch.RunDigest(segments), c.mesh.Ticks()})
		}
	}
	return followers
}

// express reports whether the relay's vouchers should come by way of a peer with no wait for a ride.
// One route that works is enough, and none is needed while the first message of its own builder is.
func (c *Collector) express(by *peers.Peer) bool {
	return c.unserved() || by == c.bringer && by.IsRelay() || c.spoilt && !by.IsRelay()
}

// unserved reports whether no route is known to work.
func (c *Collector) unserved() bool {
	return c.bringer == nil || !c.bringer.Live() || c.bringer.Quiet()
}

// Beat asks each peer about one segment, and a builder about all. What the relay's peers ask about goes after the first of those.
func (c *Collector) Beat(to *peers.Peer, beat *wire.Beat) {
	first, express := min(len(c.unvouched), firstAsked), c.express(to)
	if express {
		beat.Express.Add(c.cfg.Self)
	}
	if !to.IsRelay() {
		beat.Unvouched = slices.Clone(c.unvouched[:first])
		c.forwarder.beatToBuilder(beat)
		beat.Unvouched = append(beat.Unvouched, c.unvouched[first:]...)
		return
	}
	if beat.Awaits = express || c.late || first > 0; first > 0 {
		turn := slices.Index(c.mesh.Peers().Linked(), to) + int(c.mesh.Ticks())
		beat.Unvouched = []wire.Unvouched{c.unvouched[turn%c.forPeers]}
	}
	if !c.forwarder.fed() && (first > 0 || c.unserved() || c.bringer.Beat.Routes.Has(c.cfg.Self)) {
		beat.Routes.Add(c.cfg.Self)
	}
	c.forwarder.beatToRelay(beat)
}
