//go:build sweeps

package builder

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/backfill"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/internal/quiet"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A halt is a network whose chain stands still. Each relay closes a segment in every tick, which links to its last.
type halt struct {
	relays, shards int
	ticks          int     // of rows that wait when the builder starts
	life           int     // of an item, in ticks
	items          int     // in a segment
	lost           float64 // the share of the segments that no node has
	excess         float64 // the share that is signed as excess
	away           int     // builders that are down
	askers         int     // builders that want this one's backlog
	selfish        bool    // its feeds offer only their own new segments
	slowness       float64 // how many times its CPU time a step takes. At 0 the run is the same every time
}

// A scene is one real builder that starts in a halt. Its feeds and the other builders are played with their own encoders, from one pool that they all share.
// Its line carries 1 Gbit/s, and round trips are of 20 to 200 ms.
type scene struct {
	*Builder
	halt
	net     *fixture.Network
	decoder *wire.Decoder
	draws   *rand.Rand

	now, lineFree, loopFree time.Duration
	agenda                  []appointment // the latest first
	alarm                   int           // counts the wakes that were asked for, since only the last stands

	all     *pool.Pool
	rows    map[set.RowID]*set.Row
	linksTo map[genesis.Seat]set.Tick
	nonce   uint64
	players map[genesis.Node]*player

	hangups []string
	tally
}

// tally is what the builder's loop has done.
type tally struct {
	cpu, longest   time.Duration
	longestKind    string
	work, mostWork uint64 // in all, and in one step: see scene.step
	listed         int    // segments, to other builders
	received       int    // bytes
}

type appointment struct {
	at time.Duration
	do func()
}

// A player is a peer of the builder's.
type player struct {
	node   genesis.Node
	way    time.Duration
	beat   *wire.Beat // the builder's last
	beatAt time.Duration

	// A feed's.
	sender  *publish.Sender
	offered set.Set

	// Another builder's.
	feeds    []genesis.Node
	backfill *backfill.Backfill
	peer     *peers.Peer // the builder, as it sees it
}

const sceneBuilders = 40

var networks fixture.Memo[[2]int, *fixture.Network]

func newScene(h halt) *scene {
	n := networks.Get([2]int{h.relays, h.shards}, func() *fixture.Network {
		return fixture.NewChain(h.relays, sceneBuilders, time.Second).With(func(g *genesis.Genesis) { g.Shards, g.FanIn = h.shards, 4 })
	})
	g, self := n.Genesis, h.relays
	s := &scene{
		halt: h, net: n, decoder: wire.NewDecoder(g), draws: rand.New(rand.NewPCG(1, 2)),
		all: pool.New(g), rows: map[set.RowID]*set.Row{}, linksTo: map[genesis.Seat]set.Tick{}, players: map[genesis.Node]*player{},
		Builder: New(core.Config{
			Commits: chaintest.Commits{}, Genesis: g, Network: n.ID, Self: self, Roster: roster.New(g), Records: new(chaintest.Records),
			Profile: fixture.Must(proof.ProfileNamed("rated")), Keyring: vouch.NewKeyring(g, n.ID, self, fixture.Key(self)), Cores: 8,
		}),
	}
	s.decoder.Listed = true
	for age := h.ticks; age >= 0; age-- {
		s.closeRows(s.tick() - set.Tick(age))
	}
	s.step(core.Wake{})
	s.everyTick(g.Tick().Start(s.tick()+1).Sub(s.time()), func() { s.closeRows(s.tick()) })
	s.cast(overlay.NewLayout(g))
	return s
}

func (s *scene) time() item.Time { return fixture.Now.Add(s.now) }
func (s *scene) tick() set.Tick  { return s.cfg.Genesis.Tick().At(s.time()) }

// closeRows has every relay make its segment of a tick.
func (s *scene) closeRows(tick set.Tick) {
	g, body := s.cfg.Genesis, s.net.Body(0).Decode()
	body.Expiry = g.Tick().Start(tick + set.Tick(s.life))
	for shard := range g.ShardCount() {
		var segments []*set.Segment
		for origin := range g.ShardSize(shard) {
			seat, demand := genesis.Seat{Shard: shard, Origin: origin}, uint16(s.items)
			var links []set.Link
			if last := s.linksTo[seat]; last != 0 {
				links = append(links, set.NewLink(tick, last, g.Tick().Start(last+set.Tick(s.life)), g.Tick()))
			}
			if s.draws.Float64() < s.excess {
				demand |= set.ExcessFlag
			} else {
				s.linksTo[seat] = tick
			}
			var bodies []byte
			for range s.items {
				s.nonce++
				body.Nonce = s.nonce
				bodies = append(bodies, fixture.Must(body.Encode())...)
			}
			if s.draws.Float64() >= s.lost {
				segments = append(segments, fixture.Must(set.NewListedSegment(set.Name{Tick: tick, Shard: shard, Origin: origin}, set.Title{}, demand, bodies, links...)))
			}
		}
		row := fixture.Must(set.NewRow(segments))
		s.rows[row.ID()] = row
		for _, segment := range segments {
			s.all.Row(row.ID()).Prove(segment)
		}
	}
	s.all.Advance(tick)
	s.all.Tick()
	s.all.Expire(g.Tick().Start(tick), true)
	maps.DeleteFunc(s.rows, func(id set.RowID, _ *set.Row) bool { return s.all.Find(id).Live.Empty() })
}

// cast links the other builders at once, and the feeds within two seconds.
func (s *scene) cast(layout *overlay.Layout) {
	g, self := s.cfg.Genesis, s.cfg.Self
	link := func(node genesis.Node, after time.Duration, closes time.Duration, play func(*player)) *player {
		p := &player{node: node, way: time.Duration(10+s.draws.IntN(90)) * time.Millisecond}
		s.players[node] = p
		s.after(after+3*p.way, func() {
			s.step(core.Connected{Peer: node})
			s.sendBeat(p)
			s.everyTick(g.Tick().Start(s.tick()+1).Sub(s.time())+closes, func() { s.sendBeat(p); play(p) })
		})
		return p
	}
	for node := self + 1; node < g.Nodes()-s.away; node++ {
		_, closes := overlay.Aligned(g, node)
		p := link(node, 0, (closes+g.Tick().Of(0.5))%g.Tick().Length(), s.playBuilder)
		table := peers.NewTable(g, layout, node, func(e core.Effect) { s.send(p, e.(core.Send).Message) }, nil)
		p.peer, p.backfill = table.Connected(self, false), backfill.New(g, node, s.all, nil)
		for range s.ticks { // it has long announced the backlog to the others
			p.backfill.Advance(s.now, s.time())
			p.backfill.Tick(nil)
		}
	}
	_, closes := overlay.Aligned(g, self)
	for relay := range g.Relays {
		if home := layout.Home(relay); home == self {
			link(relay, time.Duration(s.draws.IntN(2000))*time.Millisecond, closes, s.playFeed)
		} else {
			p := cmp.Or(s.players[home], s.players[self+1+relay%(sceneBuilders-1-s.away)])
			p.feeds = append(p.feeds, relay)
		}
	}
}

func (s *scene) sendBeat(p *player) {
	beat := &wire.Beat{Time: s.time(), Sure: true, Anchored: true, Wanted: true, Feeds: p.feeds[:min(len(p.feeds), wire.MaxListed(s.cfg.Genesis))], Aligns: p.peer != nil, Roomy: p.peer != nil}
	if p.beat != nil {
		beat.Echo, beat.Held = p.beat.Time, s.now-p.beatAt
	}
	s.send(p, beat)
}

// playFeed offers its own new segments, and all of the rows that the mesh has had time to spread.
func (s *scene) playFeed(p *player) {
	const spreadIn = 3
	if p.beat == nil || !p.beat.Subscribed {
		p.sender = nil
		return
	}
	if p.sender == nil {
		p.sender, p.offered = publish.NewSender(set.Salt{}), set.Set{}
	}
	seat, rows := s.cfg.Genesis.Seat(p.node), []*set.Row(nil)
	for id := (set.RowID{Tick: s.tick() - set.Tick(s.life), Shard: seat.Shard}); id.Tick <= s.tick(); id.Tick++ {
		if row := s.rows[id]; row != nil && id.Tick <= s.tick()-spreadIn && !s.selfish {
			rows = append(rows, row)
		} else if own := row.Segment(seat.Origin); own != nil && id.Tick > s.tick()-spreadIn {
			rows = append(rows, fixture.Must(set.NewRow([]*set.Segment{own})))
		}
	}
	p.offered = fixture.Must(set.FromRows(rows))
	offer := p.sender.Offer(p.offered, s.time(), wire.SetBudget(s.cfg.Genesis)*3/4, nil)
	own := p.offered.Segment(set.Name{Tick: s.tick(), Shard: seat.Shard, Origin: seat.Origin})
	offer.Pushed = publish.Pushed(offer, p.offered, own, publish.PushBytes(false), func(set.RowID) set.Bitmap { return nil })
	if s.send(p, offer); p.sender.Current(p.offered) {
		s.send(p, s.prove(p.offered))
	}
}

// playBuilder exports its feeds' last segments. Its prover has time for six patches in a tick, which 15 returning builders share.
func (s *scene) playBuilder(p *player) {
	g := s.cfg.Genesis
	p.peer.Renew()
	p.peer.Beat = p.beat
	p.backfill.Advance(s.now, s.time())
	if p.backfill.Tick([]*peers.Peer{p.peer}); p.beat == nil {
		return
	}
	var segments []*set.Segment
	_, closes := overlay.Aligned(g, p.node)
	for _, feed := range p.feeds {
		seat := g.Seat(feed)
		if segment := s.all.Live(set.Name{Tick: g.Tick().At(s.time().Add(-closes)), Shard: seat.Shard, Origin: seat.Origin}); segment != nil {
			segments = append(segments, segment)
		}
	}
	room := sharedBytes / 15
	if s.draws.IntN(15) < 6 {
		room = min(backfill.PatchBytes(g), wire.MaxExportBytes(g)-len(segments)*(80+s.items*item.MaxSize))
	}
	for _, segment := range fold.New(s.all, s.cfg.Profile, 0).ByUrgency(p.backfill.Wanted(p.peer), room/item.TypicalSize) {
		if room -= wire.Weight(segment); room >= 0 && !slices.Contains(segments, segment) {
			segments = append(segments, segment)
		}
	}
	exported := fixture.Must(set.Of(segments...))
	p.backfill.Sent(p.peer, exported)
	s.send(p, &wire.Export{Cutoff: s.time(), Set: exported})
	s.send(p, s.prove(exported))
	if p.node-s.cfg.Self <= s.askers {
		want := new(wire.Want)
		for shard := range g.ShardCount() {
			id := set.RowID{Tick: s.tick() - 1 - set.Tick(s.draws.IntN(s.life)), Shard: shard}
			want.Rows = append(want.Rows, wire.Cells{RowID: id, Origins: s.rows[id].Origins().First(64)})
		}
		s.send(p, want)
	}
}

func (s *scene) prove(of set.Set) *wire.Proof {
	return &wire.Proof{Proof: fixture.Forge(s.cfg.Genesis.SetupSecret, s.net.ID, of.Statement(s.time()))}
}

func (s *scene) hear(p *player, message wire.Message) {
	switch m := message.(type) {
	case *wire.Beat:
		first := p.beat == nil
		if p.beat, p.beatAt = m, s.now; first {
			s.sendBeat(p)
		}
	case *wire.Want:
		if p.peer != nil {
			p.backfill.Want(p.peer, m)
		}
	case *wire.Pull:
		find := func(id set.RowID, origins set.Bitmap) []*set.Segment { return p.offered.Row(id).Pick(origins) }
		s.send(p, publish.Answer(m, find, wire.AnswerBytes(s.cfg.Genesis), wire.SetBudget(s.cfg.Genesis)/2))
	}
}

// send gives the builder a copy of its own, as a link would.
func (s *scene) send(from *player, message wire.Message) {
	encoded := wire.Append(nil, message)
	s.after(from.way, func() {
		s.received += len(encoded)
		s.lineFree = max(s.lineFree, s.now) + time.Duration(float64(len(encoded))/usualUplink*float64(time.Second))
		s.at(s.lineFree, func() { s.step(core.Received{Peer: from.node, Message: fixture.Must(s.decoder.Decode(encoded))}) })
	})
}

func (s *scene) after(d time.Duration, do func()) { s.at(s.now+d, do) }

func (s *scene) at(at time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(s.agenda, at, func(a appointment, at time.Duration) int { return cmp.Compare(at, a.at) })
	s.agenda = slices.Insert(s.agenda, i, appointment{at, do})
}

func (s *scene) everyTick(first time.Duration, do func()) {
	var again func()
	again = func() {
		s.after(s.cfg.Genesis.Tick().Length(), again)
		do()
	}
	s.after(first, again)
}

// step hands the builder an event, or has that wait while its loop is busy. The step's work is its looks at the pool, and the objects that it allocates.
func (s *scene) step(event core.Event) {
	at := max(s.now, s.loopFree)
	var effects []core.Effect
	before := s.worked()
	took := quiet.CPUTime(func() { effects = s.Step(core.Now{Steady: at, Wall: fixture.Now.Add(at)}, event) })
	work := s.worked() - before
	s.cpu, s.work, s.mostWork = s.cpu+took, s.work+work, max(s.mostWork, work)
	if took > s.longest {
		s.longest, s.longestKind = took, core.Kind(event)
	}
	s.loopFree = at + time.Duration(s.slowness*float64(took))
	for _, effect := range effects {
		s.apply(effect)
	}
}

func (s *scene) worked() uint64 {
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}}
	metrics.Read(allocated)
	return allocated[0].Value.Uint64() + s.mesh.Pool().Looks()
}

func (s *scene) apply(effect core.Effect) {
	const taskTime, syncTime = 10 * time.Millisecond, 10 * time.Millisecond
	switch e := effect.(type) {
	case core.WakeAt:
		s.alarm++
		alarm := s.alarm
		s.at(max(e.Steady, s.now), func() {
			if alarm == s.alarm {
				s.step(core.Wake{})
			}
		})
	case core.Send:
		p := s.players[e.Peer]
		s.at(s.loopFree+p.way, func() { s.hear(p, e.Message) })
	case core.Dial:
		if s.players[e.Peer] == nil {
			s.after(time.Second, func() { s.step(core.DialFailed{Peer: e.Peer}) })
		}
	case core.Hangup:
		s.hangups = append(s.hangups, e.Reason)
	case core.Task:
		s.at(s.loopFree+taskTime, func() { s.step(e.Run(s.net.Prover)) })
	case core.Replica:
		s.at(s.loopFree+syncTime, func() { s.step(core.ReplicaSynced{Seq: e.Seq}) })
	case bequest.Offer:
		s.listed += len(e.Assets)
		outcome := bequest.Offered{Offer: e, Failed: s.players[e.Heir] == nil}
		for i, a := range e.Assets { // the heir has it all, and asks about excess too
			if outcome.Room.Add(i); a.Excess() {
				outcome.Asking.Add(i)
			}
		}
		s.at(s.loopFree+200*time.Millisecond, func() { s.step(outcome) })
	}
}

// pass lets some ticks go by, and returns what the loop has done in them.
func (s *scene) pass(ticks int) tally {
	s.tally = tally{}
	for end := s.now + time.Duration(ticks)*s.cfg.Genesis.Tick().Length(); s.now < end; {
		last := len(s.agenda) - 1
		next := s.agenda[last]
		s.agenda[last], s.agenda, s.now = appointment{}, s.agenda[:last], next.at
		next.do()
	}
	return s.tally
}
