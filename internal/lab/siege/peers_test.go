package siege

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	hostileRelays, hostileBuilders = relays / 10, (builders - 1) / 3
	// lifeTicks is about how long an item waits for its block.
	lifeTicks = 14
)

// grid is the network's segments. Each honest relay has two items in every tick.
type grid struct {
	honest   []set.Bitmap   // by shard
	plotters []genesis.Node // hostile relays that are not feeds
	cells    map[set.Name]*set.Segment
	nonce    uint64

	laundered int

	proposals        int
	late, unproposed int // honest cells
	private          int // the most bytes in one proposal that no honest builder has
	unserved         int // the most ticks in a row for which one honest builder got nothing that it wanted
}

// forge makes a segment of so many items, with so much payload in each.
func (s *siege) forge(name set.Name, items, payload int, expiry item.Time) *set.Segment {
	var bodies []byte
	for range items {
		s.nonce++
		bodies = append(bodies, fixture.Must(item.Item{Kind: item.Transaction, Network: network().ID, Expiry: expiry, Nonce: s.nonce, Payload: make([]byte, payload)}.Encode())...)
	}
	return fixture.Must(set.NewSegment(name, uint16(items), bodies))
}

// invent forges the one that the network has in a cell.
func (s *siege) invent(name set.Name, items, payload int, expiry item.Time) *set.Segment {
	s.cells[name] = s.forge(name, items, payload, expiry)
	return s.cells[name]
}

func (s *siege) cell(name set.Name) *set.Segment {
	if s.cells[name] == nil {
		return s.invent(name, 2, item.TypicalSize-item.HeaderSize, s.g.Tick().Start(name.Tick+lifeTicks))
	}
	return s.cells[name]
}

func (s *siege) name(relay genesis.Node, tick set.Tick) set.Name {
	seat := s.g.Seat(relay)
	return set.Name{Tick: tick, Shard: seat.Shard, Origin: seat.Origin}
}

// audit counts the honest cells that have had their six ticks and are not live, and forgets those that have expired.
func (s *siege) audit() {
	for shard, origins := range s.honest {
		for origin := range origins.All() {
			if tick := s.row() - 7; tick >= fixture.Tick && s.builder.Segment(set.Name{Tick: tick, Shard: shard, Origin: origin}) == nil {
				s.late++
			}
		}
	}
	maps.DeleteFunc(s.cells, func(_ set.Name, c *set.Segment) bool { return c.Expiry() < s.time().Add(-time.Second) })
}

// judge counts the honest cells of a row that a proposal should have by now, and lacks.
func (s *siege) judge(p core.Proposed) {
	private := 0
	for segment := range p.Aggregate.Set.Segments() {
		if s.cells[segment.Name()] == nil {
			private += len(segment.Bodies())
		}
	}
	s.proposals, s.private = s.proposals+1, max(s.private, private)
	for shard, origins := range s.honest {
		s.unproposed += origins.Minus(p.Aggregate.Set.Row(set.RowID{Tick: s.row() - 8, Shard: shard}).Origins()).Len()
	}
}

// cast links the builder's feeds and the other builders, and chooses the hostile ones.
func (s *siege) cast(a attack) {
	s.cells, s.laundered, s.honest = map[set.Name]*set.Segment{}, a.laundered, make([]set.Bitmap, s.g.ShardCount())
	var honest []*peer
	for i, node := range overlay.Peers(s.g, self) {
		p := &peer{siege: s, node: node}
		switch s.peers[node] = p; {
		case s.g.IsRelay(node):
			p.attack = a.feed
		case i%3 == 0:
			p.attack = a.builder
		}
		if !s.g.IsRelay(node) && p.attack == nil {
			honest = append(honest, p)
		}
	}
	honest[0].needy = true
	hostile := len(s.peers) - (builders - 1)
	for relay := range relays {
		switch p, seat := s.peers[relay], s.g.Seat(relay); {
		case p == nil && hostile < hostileRelays:
			s.plotters, hostile = append(s.plotters, relay), hostile+1
		case p == nil:
			home := honest[relay%len(honest)]
			home.feeds = append(home.feeds, relay)
			fallthrough
		case p.attack == nil:
			s.honest[seat.Shard].Add(seat.Origin)
		}
	}
}

// peer is a feed, or another builder.
type peer struct {
	*siege
	node   genesis.Node
	attack func(*peer) // in place of its honest work, in each tick

	heard   *wire.Beat
	heardAt time.Duration
	unsure  bool
	twist   func(*wire.Beat) // or nil

	feeds []genesis.Node // a builder's
	extra []*set.Segment // for its next export
	needy bool           // it wants a cell in each tick
	needs int            // ticks since it last got one

	offered map[set.Tick]*set.Row // a feed's
	hoard   []*set.Segment        // what a hostile one adds to the truth
	answer  func(*wire.Pull)      // or nil, for the truth
}

// age is in ticks since the attack began.
func (p *peer) age() int { return int(p.row()-fixture.Tick) - p.calm }

func (p *peer) say(m wire.Message) { p.siege.say(p.node, m) }

func (p *peer) tick() {
	p.after(p.g.Tick().Length(), p.tick)
	beat := &wire.Beat{Time: p.time(), Sure: !p.unsure, Wanted: true, Feeds: p.feeds}
	if p.heard != nil {
		beat.Echo, beat.Held = p.heard.Time, p.now-p.heardAt
	}
	if p.twist != nil {
		p.twist(beat)
	}
	switch p.say(beat); {
	case p.attack != nil && p.age() >= 0:
		p.attack(p)
	case p.g.IsRelay(p.node):
		p.offer(p.truth(), p.cell(p.name(p.node, p.row())))
	default:
		p.export(p.news()...)
		p.announce()
		p.need()
	}
}

func (p *peer) hear(m wire.Message) {
	switch m := m.(type) {
	case *wire.Beat:
		p.heard, p.heardAt = m, p.now
	case *wire.Export:
		if p.needy && slices.ContainsFunc(slices.Collect(m.Set.Segments()), func(s *set.Segment) bool { return s.Name() == p.name(p.feeds[0], s.Name().Tick) }) {
			p.needs = 0
		}
	case *wire.Want:
		if p.attack == nil {
			p.extra = append(p.extra, p.among(m.Rows)...)
		}
	case *wire.NoticePull:
		p.say(unreadable(p.g, m.Height))
	case *wire.Pull:
		if p.answer != nil {
			p.answer(m)
			return
		}
		find := func(id set.RowID, origins set.Bitmap) []*set.Segment { return p.offered[id.Tick].Pick(origins) }
		p.say(publish.Answer(m, find, wire.AnswerBytes(p.g), wire.SetBudget(p.g)/2))
	}
}

func (s *siege) among(rows []wire.Cells) (segments []*set.Segment) {
	for _, r := range rows {
		for origin := range r.Origins.All() {
			if c := s.cells[r.Cell(origin)]; c != nil {
				segments = append(segments, c)
			}
		}
	}
	return segments
}

func (p *peer) prove() { p.say(&wire.Proof{Proof: make(proof.Proof, proof.Size)}) }

func (p *peer) news() (segments []*set.Segment) {
	segments, p.extra = p.extra, nil
	if p.laundered > 0 && p.age() >= 0 {
		name := p.name(p.plotters[(int(p.row())*builders+p.node)%len(p.plotters)], p.row()-1)
		if p.cells[name] == nil {
			segments = append(segments, p.invent(name, p.laundered, item.MaxPayload, p.time().Add(time.Minute)))
		}
	}
	for _, feed := range p.feeds {
		segments = append(segments, p.cell(p.name(feed, p.g.Tick().At(p.time().Add(-overlay.Phase(p.g, feed)-150*time.Millisecond)))))
	}
	return segments
}

func (p *peer) export(segments ...*set.Segment) {
	p.say(&wire.Export{Cutoff: p.time(), Set: fixture.Must(set.Of(segments...))})
	p.prove()
}

func (p *peer) announce() {
	have := new(wire.Have)
	for shard, origins := range p.honest {
		if tick := p.row() - 3; tick >= fixture.Tick {
			have.Rows = append(have.Rows, wire.Cells{RowID: set.RowID{Tick: tick, Shard: shard}, Origins: origins})
		}
		have.Described.Add(shard)
	}
	p.say(have)
}

func (p *peer) need() {
	if p.needy && p.age() >= 0 {
		name := p.name(p.feeds[0], p.row()-3)
		var origin set.Bitmap
		origin.Add(name.Origin)
		p.say(&wire.Want{Rows: []wire.Cells{{RowID: name.Row(), Origins: origin}}})
		p.unserved, p.needs = max(p.unserved, p.needs), p.needs+1
	}
}

// truth is a feed's set: its own young segments, and all the honest ones of older rows.
func (p *peer) truth() (segments []*set.Segment) {
	for tick := max(fixture.Tick, p.row()-lifeTicks+1); tick <= p.row(); tick++ {
		own := p.name(p.node, tick)
		if segments = append(segments, p.cell(own)); tick <= p.row()-3 {
			for origin := range p.honest[own.Shard].All() {
				segments = append(segments, p.cell(own.Row().Cell(origin)))
			}
		}
	}
	return segments
}

// offer describes a set, with no prints, and proves it a fold later.
func (p *peer) offer(segments []*set.Segment, pushed ...*set.Segment) {
	offer, was := &wire.Offer{Reset: p.offered == nil, Cutoff: p.time(), Pushed: pushed}, p.offered
	p.offered = map[set.Tick]*set.Row{}
	for _, r := range fixture.Must(set.Of(segments...)).Rows() {
		if old := was[r.Tick()]; old == nil || old.Head() != r.Head() {
			offer.Rows = append(offer.Rows, wire.RowChange{Head: r.Head(), Added: r.Origins().Minus(old.Origins()), Dropped: old.Origins().Minus(r.Origins())})
		}
		p.offered[r.Tick()] = r
		delete(was, r.Tick())
	}
	for _, r := range was {
		offer.Rows = append(offer.Rows, wire.RowChange{Head: set.Head{RowID: r.ID()}})
	}
	slices.SortFunc(offer.Rows, func(a, b wire.RowChange) int { return a.Compare(b.RowID) })
	p.say(offer)
	p.after(50*time.Millisecond, p.prove)
}
