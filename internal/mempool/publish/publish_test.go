package publish_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/internal/mempool/publish"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
	"pgregory.net/rapid"
)

// A whole set of this grid is three times a tick's budget.
const rows, width, shards = 240, 100, 2

var (
	g = &genesis.Genesis{
		Seed: 1, Shards: shards, RatedItemsPerS: 1000, Relays: make([]genesis.Member, shards*width), Builders: make([]genesis.Member, 1),
	}
	self, relay, builder = g.RelayAt(genesis.Seat{}), g.RelayAt(genesis.Seat{Origin: 1}), shards * width

	// grid has each row in two sizes.
	grid = func() (grid [rows][2]*set.Row) {
		bodies := fixture.NewNetwork(1, "free").Body(0)
		for age := range grid {
			var segments []*set.Segment
			for origin := range width {
				segments = append(segments, fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick + set.Tick(age), Origin: origin}, 0, bodies)))
			}
			grid[age] = [2]*set.Row{fixture.Must(set.NewRow(segments[:width/2])), fixture.Must(set.NewRow(segments))}
		}
		return grid
	}()
)

// link is a publisher and one peer, with all that the peer has been sent.
type link struct {
	*publish.Publisher
	fatalf  func(string, ...any)
	pool    *pool.Pool
	table   *peers.Table
	peer    *peers.Peer
	now     time.Duration
	current proof.Aggregate

	view                     map[set.RowID]set.Head
	offers                   uint64 // on this link
	unproved, proven         bool   // the last offer
	proofs, setBytes, bodies int    // the first two in this tick
}

func newLink(to genesis.Node, fatalf func(string, ...any)) *link {
	l := &link{fatalf: fatalf, pool: pool.New(g)}
	l.Publisher = publish.New(g, self, l.pool, [32]byte{}, func(genesis.Node) func(set.RowID) set.Bitmap {
		return func(set.RowID) set.Bitmap { return nil }
	})
	l.table = peers.NewTable(g, overlay.NewLayout(g), self, func(e core.Effect) { l.sent(e.(core.Send).Message) }, l.Unlinked)
	l.peer = l.table.Connected(to, false)
	return l
}

func (l *link) sent(m wire.Message) {
	parts := wire.Split(m)
	switch m := m.(type) {
	case *wire.Offer:
		l.offers++
		l.apply(m)
	case *wire.Proof:
		want := map[set.RowID]set.Head{}
		for _, head := range l.current.Set.Heads() {
			want[head.RowID] = head
		}
		if !l.unproved || !maps.Equal(l.view, want) {
			l.fatalf("a proof follows no offer of its set")
		}
		l.proofs, l.unproved, l.proven = l.proofs+1, false, true
	}
	l.setBytes, l.bodies = l.setBytes+parts.Set, l.bodies+parts.Bodies
	if l.proofs > 1 || l.setBytes > wire.SetBudget(g) {
		l.fatalf("%d proofs and %d bytes of set encoding in a tick", l.proofs, l.setBytes)
	}
}

func (l *link) apply(offer *wire.Offer) {
	if l.unproved, l.proven = true, false; offer.Reset {
		l.view = map[set.RowID]set.Head{}
	}
	for _, change := range offer.Rows {
		if l.view[change.RowID] = change.Head; change.Removes() {
			delete(l.view, change.RowID)
		}
	}
}

func (l *link) beat(subscribed bool, offers uint64) {
	b := &wire.Beat{Subscribed: subscribed, Offers: offers}
	_ = l.peer.Hear(b) // only to keep the link alive
	l.peer.HearBeat(b, fixture.Now)
	l.Heard(l.peer, true)
}

// tick starts a tick. If the set has changed, its proof is left to fold.
func (l *link) tick(next set.Set) {
	l.fold()
	l.now += set.DefaultTick
	l.table.Advance(l.now, set.DefaultTick)
	l.table.Tick()
	l.proofs, l.setBytes = 0, 0
	if next.Statement(0) != l.current.Set.Statement(0) {
		l.current = proof.Aggregate{Set: next}
	}
	l.Publish(l.current, nil, l.table.Linked())
}

func (l *link) fold() {
	if l.current.Proof == nil {
		l.current.Proof = proof.Proof{1}
		l.Prove(0, l.current.Proof, l.table.Linked())
	}
}

func (l *link) pull(stubs bool) {
	pull := new(wire.Pull)
	for _, sizes := range grid[rows-20:] {
		ask := wire.RowPull{RowID: sizes[1].ID(), Whole: sizes[1].Origins()}
		if stubs {
			ask.Whole, ask.Stubs = nil, ask.Whole
		}
		pull.Rows = append(pull.Rows, ask)
	}
	l.Pull(l.now, l.peer, pull)
}

func (l *link) connectAgain() {
	l.table.Disconnected(core.Disconnected{Peer: l.peer.Node})
	l.table.Connected(l.peer.Node, false)
	l.view, l.offers, l.unproved, l.proven = nil, 0, false, false
}

// youngest is the youngest rows of the grid, of which some are full.
func youngest(n, full int) set.Set {
	var held []*set.Row
	for i, sizes := range grid[rows-n:] {
		held = append(held, sizes[min(1, max(0, full-i))])
	}
	return fixture.Must(set.FromRows(held))
}

func TestWhateverAPeerDoesItGetsOneProofATickAndItsBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newLink(rapid.SampledFrom([]genesis.Node{relay, builder}).Draw(t, "peer"), t.Fatalf)
		t.Repeat(map[string]func(*rapid.T){
			"tick": func(t *rapid.T) {
				l.tick(youngest(rapid.IntRange(0, rows).Draw(t, "rows"), rapid.IntRange(0, rows).Draw(t, "full")))
			},
			"fold":          func(*rapid.T) { l.fold() },
			"beat":          func(t *rapid.T) { l.beat(rapid.Bool().Draw(t, "subscribed"), rapid.Uint64().Draw(t, "offers")) },
			"pull":          func(t *rapid.T) { l.pull(rapid.Bool().Draw(t, "stubs")) },
			"connect again": func(*rapid.T) { l.connectAgain() },
		})
		for range 6 {
			l.beat(true, l.offers)
			l.tick(l.current.Set)
		}
		if !l.proven || len(l.view) != len(l.current.Set.Rows()) {
			t.Fatalf("a peer that behaves again knows %d of %d rows, and proven is %v", len(l.view), len(l.current.Set.Rows()), l.proven)
		}
	})
}

func TestAFirstOfferIsSpreadOverTicks(t *testing.T) {
	for peer, want := range map[genesis.Node]int{relay: 5, builder: 5} {
		l, ticks := newLink(peer, t.Fatalf), 0
		for ; !l.proven && ticks < 10; ticks++ {
			l.beat(true, l.offers)
			l.tick(youngest(rows, rows))
			if l.fold(); l.view[grid[rows-1][1].ID()] == (set.Head{}) {
				t.Fatal("the youngest row was not told first")
			}
		}
		if ticks != want {
			t.Errorf("%s had its first proof after %d ticks, want %d", g.Describe(peer), ticks, want)
		}
	}
}

func TestABuilderIsOwedTheColumnWhileTheSetIsBeingDescribed(t *testing.T) {
	l := newLink(builder, t.Fatalf)
	l.pool.Advance(grid[rows-1][1].Tick())
	oldest := grid[0][1].Segment(g.Seat(self).Origin)
	l.pool.Row(oldest.Name().Row()).Prove(oldest)
	l.beat(true, 0)
	l.tick(youngest(rows, rows))
	if len(l.Columns(l.table.Linked())) > 0 {
		t.Fatal("a column is owed before the tick's fold is done")
	}
	l.fold()
	owed := l.Columns(l.table.Linked())
	if len(owed) != 1 || len(owed[0].Cells) != 1 || owed[0].Cells[0].RowID != oldest.Name().Row() || l.proofs > 0 {
		t.Fatalf("owed %v, after %d proofs", owed, l.proofs)
	}
	if len(l.Columns(l.table.Linked())) > 0 {
		t.Error("it is owed twice in a tick")
	}
	l.tick(youngest(rows, rows))
	if l.Export(owed[0], proof.Aggregate{}); l.proofs > 0 {
		t.Error("it went out in the next tick, which has its own proof")
	}
}

func TestBodiesAreServedAtABoundedRateOverAllOfAPeersLinks(t *testing.T) {
	l, before := newLink(relay, t.Fatalf), 0
	for range 30 {
		l.connectAgain()
		l.beat(true, 0)
		l.tick(youngest(20, 20))
		before = l.bodies
		for range wire.MaxPullsPerTick {
			l.pull(false)
		}
	}
	if last, most := l.bodies-before, 9*wire.AnswerBytes(g); last == 0 || last > most {
		t.Errorf("%d bytes were served in the last tick, want up to %d", last, most)
	}
}

func TestAnAnswerWithNoRoomForStubsLeavesNothingOut(t *testing.T) {
	large := fixture.NewNetwork(4, "free").Segment(fixture.Tick, 0, make([]int, 160)...)
	pull := &wire.Pull{Rows: []wire.RowPull{{RowID: large.Name().Row(), Stubs: set.Bitmap{1}}}}
	find := func(set.RowID, set.Bitmap) []*set.Segment { return []*set.Segment{large} }
	if answer := publish.Answer(pull, find, wire.AnswerBytes(g), 0); len(answer.Segments) != 1 {
		t.Errorf("a segment of %d bytes was left out, and its row can't be opened", len(large.Bodies()))
	}
}

func TestASubscriptionBeginsAgainOnlyWhenAVacatedCellComesBack(t *testing.T) {
	l := newLink(relay, t.Fatalf)
	l.pool.Advance(fixture.Tick + rows)
	resets := func(next set.Set) bool {
		const marker = -1 // a row that only a reset takes out of the view
		l.view[set.RowID{Tick: marker}] = set.Head{}
		l.beat(true, l.offers)
		l.tick(next)
		_, kept := l.view[set.RowID{Tick: marker}]
		delete(l.view, set.RowID{Tick: marker})
		l.fold()
		return !kept
	}
	l.beat(true, 0)
	l.tick(youngest(1, 1))
	l.fold()
	l.Vacated(grid[rows-1][1].ID().Cell(width - 1))
	if gone, back, later := resets(youngest(1, 0)), resets(youngest(1, 1)), resets(youngest(2, 2)); gone || !back || later {
		t.Errorf("it began again without the cell: %v; with it: %v; and once more: %v", gone, back, later)
	}
}

func TestABulkySegmentGoesToBuildersAtOnceAndToRelaysWithItsProof(t *testing.T) {
	body := fixture.NewNetwork(1, "free").Body(0)
	own := fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick}, 0, slices.Repeat(body, 1+proof.Size/len(body))))
	for _, to := range []genesis.Node{relay, builder} {
		l := newLink(to, t.Fatalf)
		l.beat(true, 0)
		l.current = proof.Aggregate{Set: fixture.Must(set.Of(own))}
		if l.Publish(l.current, own, l.table.Linked()); l.bodies > 0 != (to == builder) {
			t.Errorf("node %d had %d bytes before the proof", to, l.bodies)
		}
		if l.fold(); l.bodies < len(own.Bodies()) || !l.proven {
			t.Errorf("node %d has %d bytes, and proven is %v", to, l.bodies, l.proven)
		}
	}
}

func TestAStandbyOfARelayThatIsOverItsBudgetGetsEveryOtherProof(t *testing.T) {
	const ticks = 10
	l, proofs := newLink(overlay.NewLayout(g).Lanes(self)[0].Candidate(3), t.Fatalf), 0
	for tick := range ticks {
		l.beat(true, l.offers)
		l.tick(youngest(1+tick, rows))
		l.fold()
		proofs += l.proofs
		l.peer.Send(&wire.Segments{Segments: slices.Repeat(grid[0][1].Segments(), 1000)})
		if l.table.Settle(g.RatedPerTick(), false); !l.peer.Rationed() {
			t.Fatal("it is within its budget")
		}
	}
	if proofs != ticks/2 {
		t.Errorf("it got %d proofs in %d ticks", proofs, ticks)
	}
}
