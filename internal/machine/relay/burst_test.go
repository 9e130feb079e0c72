package relay_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/stage"
	"github.com/tidewater-chain/tidewater/internal/machine/builder"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A burst is the worst that can befall some twins' items among 40 builders. One honest builder and the 13 hostile ones have vouched for them,
// and that builder gets no turn. Hostile relays give each honest builder another version of a segment in the same tick,
// and the hostile builders bequeath further rivals without end. They take every bequest, and say that they hold nothing.
type burst struct {
	shards             int  // of 250 relays
	twins, rows, items int  // each twin has a segment of so many items in each of so many rows
	before             int  // ticks in which its relay had that load, and no twin
	after              int  // further rows, which count only if the builder vouches for them
	leaps              bool // so do all, and its load doubles up to that in every other, while the other twin has one item
	hostile, rivals    int  // relays, and the items in each one's rival
	repeats            int  // further ticks in which they do so; with -1 only the hostile builders bring rivals
	spoilers           int  // bundles that hostile clients then send the twin. A hostile builder bequeaths those, and nobody vouches for them.
	unfit              bool // the rivals link to nothing, so no block takes them away
	cut                bool // during the rows the builder reaches only the hostile ones, which then tell it that they keep everything
	sharers            int  // further honest builders that have the twins' segments. They propose last.
	deceived           int  // see burstStage

	life       time.Duration // of the twins' items, if not burstLife
	blockTicks int           // between blocks, if not burstBlockTicks
}

const burstBuilders, burstHonest, burstBlockTicks = 40, 27, 8

const burstLife = 110 * time.Second

type burstStage struct {
	*stage.Stage
	first    int // the first builder, which alone has the twins' second segments
	nonce    uint64
	sent     map[int]int // bytes in this tick, by giver
	cut      bool
	deceived int // builders that the hostile ones tell that they keep everything: the first, and then the last honest ones
}

func (s *burstStage) name(row set.Tick, relay int) set.Name {
	seat := s.Genesis.Seat(relay)
	return set.Name{Tick: row, Shard: seat.Shard, Origin: seat.Origin}
}

func (s *burstStage) segment(name set.Name, items int, links ...set.Link) *set.Segment {
	return s.segmentFor(burstLife, name, items, links...)
}

func (s *burstStage) segmentFor(life time.Duration, name set.Name, items int, links ...set.Link) *set.Segment {
	var bodies []byte
	payload := make([]byte, item.MaxPayload)
	if items > item.MaxBundle { // a gateway's, which has credit for items of the usual size
		payload = payload[:300-item.HeaderSize]
	}
	for range items {
		s.nonce++
		it := item.Item{Kind: item.Transaction, Network: s.ID, Expiry: s.Time().Add(life), Nonce: s.nonce, Payload: payload}
		bodies = append(bodies, fixture.Must(it.Encode())...)
	}
	return fixture.Must(set.NewSegment(name, uint16(items), bodies, links...))
}

func (s *burstStage) prove(segments []*set.Segment) proof.Aggregate {
	a := proof.Aggregate{Set: fixture.Must(set.Of(segments...))}
	a.Proof = fixture.Forge(s.Genesis.SetupSecret, s.ID, a.Statement())
	return a
}

func (s *burstStage) export(to int, segments []*set.Segment) {
	a, from := s.prove(segments), s.first+(to-s.first+1)%burstHonest
	if s.severed(from, to) {
		from = s.first + 1
		if to == s.first {
			from = s.first + burstHonest
		}
	}
	s.Post(to, core.Received{Peer: from, Message: &wire.Export{Set: a.Set}})
	s.Post(to, core.Received{Peer: from, Message: &wire.Proof{Proof: a.Proof}})
}

func (s *burstStage) builder(n int) *builder.Builder { return s.Nodes[n].Machine.(*builder.Builder) }

// severed reports whether the cut parts two builders.
func (s *burstStage) severed(a, b int) bool {
	inside := func(n int) bool { return n == s.first || n >= s.first+burstHonest }
	return s.cut && min(a, b) >= s.first && inside(a) != inside(b)
}

// setCut runs the hostile builders only during the cut, so that the first builder hears them.
func (s *burstStage) setCut(cut bool) {
	s.cut = cut
	for n := s.first + burstHonest; n < len(s.Nodes); n++ {
		if cut {
			s.Start(n)
		} else {
			s.Kill(n)
		}
	}
}

func (s *burstStage) intercept(from int, effect core.Effect) core.Effect {
	switch e := effect.(type) {
	case bequest.Offer:
		s.Post(from, s.call(from, e))
		return nil
	case core.Send:
		if s.severed(from, e.Peer) {
			return core.Hangup{Peer: e.Peer}
		}
	case core.Dial:
		if s.severed(from, e.Peer) {
			s.Post(from, core.DialFailed{Peer: e.Peer})
			return nil
		}
	}
	return effect
}

// call encodes nothing, so that the builders share the segments' memory.
func (s *burstStage) call(from int, offer bequest.Offer) bequest.Offered {
	if s.severed(from, offer.Heir) && (from == s.first || offer.Heir == s.first) {
		return offer.Failure()
	}
	answer, ok := bequest.Answer{}, true
	if offer.Heir < s.first+burstHonest {
		answer, ok = s.builder(offer.Heir).Answer(bequest.Giver{Seat: from}, offer.Listed())
	} else {
		for i := range offer.Assets {
			if place := (burstHonest - from + s.first) % burstHonest; place >= s.deceived && (!s.cut || place > 0) {
				answer.Lacking.Add(i)
			}
			answer.Room.Add(i)
		}
	}
	if !ok {
		return offer.Failure()
	}
	b, outcome := offer.Draw(answer)
	if s.sent[from] += outcome.Bytes; outcome.Bytes > 0 {
		s.Post(offer.Heir, bequest.Received{From: bequest.Giver{Seat: from}, Bequest: b})
	}
	if offer.Heir >= s.first+burstHonest {
		outcome.Lacking = answer.Lacking
	}
	return outcome
}

// bequeath has the hostile builder of a turn offer some segments to every honest one.
func (s *burstStage) bequeath(turn int, segments []*set.Segment) {
	offer := bequest.Offer{Assets: bequest.Under(nil, s.prove(segments).Input(), segments)}
	for offer.Heir = s.first; offer.Heir < s.first+burstHonest; offer.Heir++ {
		s.call(s.first+burstHonest+turn%(burstBuilders-burstHonest), offer)
	}
}

// asExcess is a segment as its relay signs it beyond its base claim: see TestARelayClaimsHalfOfItsAllowanceForWhatSomeBuilderMayLack.
func asExcess(s *set.Segment) *set.Segment {
	return fixture.Must(set.NewSegment(s.Name(), s.Demand()|set.ExcessFlag, s.Bodies()))
}

// play fails the test unless the twins' items are in so many blocks, after the one that shows the twins up.
func (b burst) play(t *testing.T, blocks int) {
	if owed, _ := b.leaves(t, blocks); len(owed) > 0 || blocks*cmp.Or(b.blockTicks, burstBlockTicks) < b.after {
		t.Errorf("%d of the twins' segments are in none of %d blocks", len(owed), blocks)
	}
}

// leaves returns the twins' segments that were vouched for and are in none of so many blocks, and the time of the last.
func (b burst) leaves(t *testing.T, blocks int) ([]*set.Segment, item.Time) {
	interval := cmp.Or(b.blockTicks, burstBlockTicks)
	running := 2 * burstBuilders * min(b.shards, 2) // relays, which confirm the builders' clocks
	network := fixture.NewChain(250*b.shards, burstBuilders, time.Duration(interval)*set.DefaultTick)
	network.Genesis.Shards, network.Genesis.SegmentItems = b.shards, 2500
	s := &burstStage{first: len(network.Genesis.Relays), sent: map[int]int{}, deceived: b.deceived}
	s.Stage = stage.NewWith(network, func(n int) bool { return n < running || s.first <= n && n < s.first+burstHonest })
	s.Intercept = s.intercept
	s.Ticks(16)
	var links []set.Link
	if b.unfit {
		links = append(links, set.Link{100, 0xff})
	}
	rivals := func(row set.Tick, items, first, step int) (segments []*set.Segment) {
		for i := first; i < b.hostile; i += step {
			segments = append(segments, s.segment(s.name(row, running+b.twins+i), items, links...))
		}
		return segments
	}
	for turn := 0; (b.spoilers > 0 || b.leaps) && turn < b.hostile*9/8+40; turn++ { // these use up the hostile allowances, and the common room
		row := s.Genesis.Tick().At(s.Time()) - set.Tick(2*turn/b.hostile+16)
		if s.bequeath(turn, rivals(row, item.MaxBundle, turn%b.hostile, b.hostile)); turn%(burstBuilders-burstHonest) == 0 {
			s.Ticks(1)
		}
	}
	if b.cut {
		s.setCut(true)
		s.Ticks(8)
	}
	clear(s.sent)
	var ledger chain.Ledger
	var owed, later []*set.Segment
	most, shown := 0, b.rows+3 // by then the last row is ripe
	for tick := -b.before; tick <= shown+blocks*interval; tick++ {
		row := s.Genesis.Tick().At(s.Time())
		if b.cut && tick == shown {
			s.setCut(false)
		}
		var ours, theirs []*set.Segment
		for twin := 0; twin < b.twins && tick < b.rows+b.after && (tick >= 0 || !b.leaps); twin++ {
			name, items := s.name(row, running+twin), max(1, b.items>>max(0, -tick/2-b.before/8)) // a builder defers a load that leaps
			visible := items
			if b.leaps {
				items, visible = min(items, 100<<(tick/2)), 1
			}
			ours, theirs = append(ours, s.segmentFor(cmp.Or(b.life, burstLife), name, items)), append(theirs, s.segment(name, visible))
		}
		if b.leaps && tick > 2 && ours != nil {
			ours[0] = asExcess(ours[0])
		}
		if tick < 0 {
			ours = theirs
		} else if tick == 0 || tick < b.rows && !b.leaps {
			owed = append(owed, ours...)
		} else {
			later = append(later, ours...)
		}
		decoys := rivals(row, 1, 0, 1)
		for i := range burstHonest {
			segments, first, step := theirs, i-1, burstHonest-1
			if i == 0 {
				segments, first, step = ours, 0, 1
			} else if i >= burstHonest-b.sharers {
				segments = ours
			}
			if 0 <= tick && tick <= b.repeats {
				versions := slices.Clone(decoys)
				for j, rival := range rivals(row, b.rivals, first, step) {
					versions[first+j*step] = rival
				}
				segments = slices.Concat(segments, versions)
			}
			if i == 0 && tick == 0 {
				ours = segments
			}
			if segments != nil {
				s.export(s.first+i, segments)
			}
		}
		if b.rows <= tick && tick < b.rows+b.spoilers {
			s.bequeath(tick+1, []*set.Segment{asExcess(s.segment(s.name(row, running), item.MaxBundle))})
		}
		if b.hostile > 0 && tick >= 0 {
			s.bequeath(tick, rivals(row, b.rivals, tick%b.hostile, max(1, b.hostile/4)))
		}
		proposer, proposes := s.first+1+tick/interval%(burstHonest-1), tick >= shown && (tick-shown)%interval == 0
		if proposes {
			s.Post(proposer, core.Propose{Request: 1, Had: func(name set.Name, least set.Term) bool { return ledger.Had(name, least, s.Genesis.Tick()) }})
		}
		s.Ticks(1)
		for _, o := range ours {
			if 0 <= tick && tick < b.rows && s.builder(s.first).Segment(o.Name()) != o {
				t.Fatalf("in tick %d the first builder had no credit for %d items", tick, o.Len())
			}
		}
		for _, r := range stage.Effects[core.Replica](s.Nodes[s.first]) {
			owed = append(owed, slices.DeleteFunc(slices.Clone(r.Segments), func(o *set.Segment) bool { return !slices.Contains(later, o) })...)
		}
		for _, bytes := range s.sent {
			most = max(most, bytes)
		}
		if clear(s.sent); proposes {
			p := stage.Effects[core.Proposed](s.Nodes[proposer])[0]
			if p.Refusal != nil {
				t.Fatal(p.Refusal)
			}
			decided := finalize(s.Stage, &ledger, p.Aggregate)
			owed = slices.DeleteFunc(owed, func(o *set.Segment) bool { return holds(decided, o) })
			t.Logf("tick %d: a block of %d items leaves %d of the twins' segments; a builder has sent up to %d MB in a tick", tick, itemsIn(p.Aggregate), len(owed), most/1e6)
		}
		if tick >= shown+b.after && len(owed) == 0 {
			return nil, s.Time()
		}
		for _, node := range s.Nodes {
			node.Effects = nil
		}
	}
	return owed, s.Time()
}

func holds(block set.Set, s *set.Segment) bool {
	taken := block.Segment(s.Name())
	return taken != nil && taken.Digest() == s.Digest()
}
