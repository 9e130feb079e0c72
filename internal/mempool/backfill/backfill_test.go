package backfill_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/backfill"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/set"
	"pgregory.net/rapid"
)

const (
	relays, builders = 8, 8
	// step is how often a mesh wakes.
	step = set.DefaultTick / 4
)

var network = fixture.NewChain(relays, builders, time.Second)

// builder is one end of some links between builders.
type builder struct {
	*backfill.Backfill
	credit
	pool  *pool.Pool
	table *peers.Table
	now   time.Duration
	sent  []core.Send
}

// credit pays for so many orders.
type credit struct {
	waiting, rationed set.Bitmap
	orders            int
}

func (c *credit) Waiting(set.Tick) set.Bitmap { return c.waiting }

func (c *credit) Rationed() set.Bitmap { return c.rationed }

func (c *credit) Order(set.Tick, int) bool {
	paid := c.orders > 0
	c.orders = max(0, c.orders-1)
	return paid
}

func newBuilder(index int) *builder { return newBuilderOf(network.Genesis, index) }

func newBuilderOf(g *genesis.Genesis, index int) *builder {
	b := &builder{pool: pool.New(g)}
	b.Backfill = backfill.New(g, relays+index, b.pool, func(int) backfill.Credit { return b })
	b.table = peers.NewTable(g, overlay.NewLayout(g), relays+index, func(e core.Effect) { b.sent = append(b.sent, e.(core.Send)) }, b.Unlinked)
	b.wake()
	return b
}

func (b *builder) wake() {
	b.now += step
	b.pool.Advance(set.DefaultCadence.At(fixture.Now.Add(b.now)))
	b.Advance(b.now, fixture.Now.Add(b.now))
	if b.table.Advance(b.now, step); b.now%set.DefaultTick == 0 {
		b.table.Tick()
		b.Tick(b.table.Linked())
	}
}

func (b *builder) link(index int) *peers.Peer {
	b.table.Disconnected(core.Disconnected{Peer: relays + index})
	p := b.table.Connected(relays+index, false)
	p.HearBeat(&wire.Beat{Sure: true}, 0)
	return p
}

func (b *builder) ask() { b.Ask(b.table.Linked(), backfill.Pace{}) }

func (b *builder) hear(from *peers.Peer, have *wire.Have) {
	b.Have(from, have)
	b.ask()
}

// take returns the messages of one kind that have been sent since it was last called for any.
func take[M wire.Message](b *builder) (sent []core.Send) {
	sent, b.sent = b.sent, nil
	return slices.DeleteFunc(sent, func(s core.Send) bool { _, ok := s.Message.(M); return !ok })
}

func (b *builder) prove(s *set.Segment) {
	if r := b.pool.Row(s.Name().Row()); !r.Known.Has(s.Name().Origin) {
		r.Prove(s)
	}
}

func have(names ...set.Name) *wire.Have {
	m := new(wire.Have)
	for _, name := range names {
		m.Rows = append(m.Rows, wire.Cells{RowID: name.Row()})
		m.Rows[len(m.Rows)-1].Origins.Add(name.Origin)
	}
	return m
}

// adversary is a builder that announces the wanted cell, and never delivers it.
type adversary struct {
	From    int  // the step at which it starts
	Invents bool // cells that nobody has
	Redials bool // whenever it is about to be late
}

func (a adversary) act(b *builder, index, step int, wanted set.Name) {
	if step == a.From || step > a.From && a.Redials && (step-a.From)%3 == 0 {
		claims := have(wanted)
		if a.Invents {
			claims = have(wanted, set.Name{Tick: fixture.Tick - 9, Origin: index})
		}
		b.hear(b.link(index), claims)
	}
}

func TestACellThatOneHonestBuilderHasIsAskedOfItWhateverTheOthersSay(t *testing.T) {
	const honestIndex = builders - 1 // the last to be asked, among equals
	adversaries := rapid.Custom(func(t *rapid.T) adversary {
		return adversary{rapid.IntRange(0, 40).Draw(t, "from"), rapid.Bool().Draw(t, "invents"), rapid.Bool().Draw(t, "redials")}
	})
	rapid.Check(t, func(t *rapid.T) {
		us, honest, plans := newBuilder(0), newBuilder(honestIndex), rapid.SliceOfN(adversaries, 0, builders-2).Draw(t, "adversaries")
		toHonest, toUs := us.link(honestIndex), honest.link(0)
		if rapid.Bool().Draw(t, "it has announced a cell that has since expired") {
			us.hear(toHonest, have(set.Name{Tick: fixture.Tick - 20}))
		}
		wanted := network.Segment(fixture.Tick+set.Tick(rapid.IntRange(0, 20).Draw(t, "row")), 1, 0)
		honest.prove(wanted)
		// However many they are, the adversaries cost one patience. The honest builder announces at its tick.
		due := set.DefaultCadence.Start(wanted.Name().Tick).Sub(fixture.Now) + set.DefaultTick*11/4
		for step := 0; us.pool.Live(wanted.Name()) == nil; step++ {
			if us.now > due+time.Duration(min(len(plans), 1))*set.DefaultTick*3/2+set.DefaultTick/2 {
				t.Fatalf("at %v, the cell that was due at %v has not been asked of the builder that has it", us.now, due)
			}
			us.wake()
			honest.wake()
			for _, send := range take[*wire.Have](honest) {
				us.hear(toHonest, send.Message.(*wire.Have))
			}
			for i, a := range plans {
				a.act(us, 1+i, step, wanted.Name())
			}
			us.ask()
			for _, send := range take[*wire.Want](us) {
				if send.Peer == toHonest.Node {
					honest.Want(toUs, send.Message.(*wire.Want))
				}
			}
			if len(honest.Wanted(toUs)) > 0 {
				us.prove(wanted)
			}
		}
		if us.now < due {
			t.Fatalf("the cell was asked for at %v, when the mesh had until %v to bring it", us.now, due)
		}
	})
}

func TestACellIsAskedOfOneBuilderAndThenOfAll(t *testing.T) {
	us := newBuilder(0)
	for index := 1; index < builders; index++ {
		us.hear(us.link(index), have(set.Name{Tick: fixture.Tick - 3}))
	}
	askedIn := func(steps int) int {
		for range steps {
			us.wake()
			us.ask()
		}
		var asked set.Bitmap
		for _, send := range take[*wire.Want](us) {
			asked.Add(send.Peer)
		}
		return asked.Len()
	}
	if first, then := askedIn(2), askedIn(6); first != 1 || then != builders-1 {
		t.Errorf("%d builders were asked at first and then %d, for a cell that never comes", first, then)
	}
	wants := map[int]int{}
	for range 4 * 20 {
		us.wake()
		us.ask()
	}
	for _, send := range take[*wire.Want](us) {
		wants[send.Peer]++
	}
	for peer, n := range wants {
		if n > 20 {
			t.Errorf("%d wants went to node %d in 20 ticks", n, peer)
		}
	}
}

func TestBesideExportsAFreshCellIsAskedOfTwoBuildersUnlessTimeIsShort(t *testing.T) {
	for ample, want := range map[bool]int{true: 2, false: 1} {
		us := newBuilder(0)
		for index := 1; index < builders; index++ {
			us.Have(us.link(index), have(set.Name{Tick: fixture.Tick - 3}))
		}
		for range 3 { // which is before the first has failed
			us.wake()
			us.Ask(us.table.Linked(), backfill.Pace{Exports: true, Ample: ample})
		}
		if asked := len(take[*wire.Want](us)); asked != want {
			t.Errorf("with time to spare: %v; %d builders were asked, want %d", ample, asked, want)
		}
	}
}

func TestABuilderThatIsShortOfTimeDoesNotWaitOnOneOtherForEver(t *testing.T) {
	us := newBuilder(0)
	for index := 1; index < builders; index++ {
		us.Have(us.link(index), have(set.Name{Tick: fixture.Tick - 3}))
	}
	var asked set.Bitmap
	for range 12 {
		us.wake()
		us.Ask(us.table.Linked(), backfill.Pace{Patient: true})
		for _, send := range take[*wire.Want](us) {
			asked.Add(send.Peer)
		}
	}
	if asked.Len() < 2 || asked.Len() == builders-1 {
		t.Errorf("%d builders were asked in three ticks, for a cell that never comes; want a few", asked.Len())
	}
}

func TestACellThatHasGoneKeepsNobodyFromCatchingUp(t *testing.T) {
	us, other := newBuilder(0), newBuilder(1)
	toOther, toUs, expiring := us.link(1), other.link(0), network.Segment(fixture.Tick-20, 1, 0)
	other.prove(expiring)
	exchange := func() {
		for range 4 {
			us.wake()
			other.wake()
			for _, send := range take[*wire.Have](other) {
				us.hear(toOther, send.Message.(*wire.Have))
			}
			for _, send := range take[*wire.Want](us) {
				other.Want(toUs, send.Message.(*wire.Want))
			}
			other.Wanted(toUs)
		}
	}
	if exchange(); us.Level(toOther, 0, fixture.Tick) {
		t.Fatal("it is level with a builder whose cell it lacks")
	}
	other.pool.DropAll(func(*set.Segment) bool { return true })
	if exchange(); !us.Level(toOther, 0, fixture.Tick) {
		t.Error("it still waits for a cell that nobody has")
	}
}

func TestWhatAnUnsureBuilderWantsIsNotSavedUp(t *testing.T) {
	b := newBuilder(0)
	p := b.link(1)
	p.HearBeat(&wire.Beat{}, 0)
	for tick := range set.Tick(20) {
		b.Want(p, &wire.Want{Rows: have(set.Name{Tick: tick}).Rows})
		b.Wanted(p)
		b.wake()
	}
	p.HearBeat(&wire.Beat{Sure: true}, 0)
	b.Greet(p)
	if gone := take[*wire.Have](b)[0].Message.(*wire.Have).Gone; len(gone) > int(set.DefaultTick/step) {
		t.Errorf("%d rows were kept for it, which is more than it wanted in a tick", len(gone))
	}
}

func TestWhatABuilderThatIsNeverAskedHasAnnouncedIsNotKeptForEver(t *testing.T) {
	b, name := newBuilder(0), set.Name{Tick: fixture.Tick - 240}
	for index := 1; index < builders; index++ {
		b.Have(b.link(index), have(name))
	}
	if !b.Common(name) {
		t.Fatal("it has not noted the cell")
	}
	for range 20 * set.DefaultTick / step {
		b.wake()
	}
	if b.Common(name) {
		t.Error("it still keeps a row that no set may have")
	}
}

func TestANewLinkIsToldEverythingWithinItsBudget(t *testing.T) {
	const rows, width = 240, 4000
	g := fixture.NewChain(width, 2, time.Second).Genesis
	p, told, body := pool.New(g), map[set.RowID]bool{}, network.Body(0)
	b, bytes, described := backfill.New(g, width, p, nil), 0, false
	table := peers.NewTable(g, overlay.NewLayout(g), width, func(e core.Effect) {
		have := e.(core.Send).Message.(*wire.Have)
		for _, row := range have.Rows {
			told[row.RowID] = true
		}
		bytes, described = bytes+wire.Size(have), have.Described.Has(0)
	}, b.Unlinked)
	p.Advance(fixture.Tick)
	b.Advance(0, fixture.Now)
	for i := range rows * width / 4 {
		name := set.Name{Tick: fixture.Tick - 3 - set.Tick(i%rows), Origin: i / rows * 4}
		p.Row(name.Row()).Prove(fixture.Must(set.NewSegment(name, 0, body)))
	}
	for range rows {
		b.Tick(nil)
	}
	table.Connected(width+1, false).HearBeat(&wire.Beat{Sure: true}, 0)
	for ticks := 1; !described; ticks++ {
		bytes = 0
		table.Tick()
		if b.Tick(table.Linked()); bytes > wire.SetBudget(g) || ticks > 6 {
			t.Fatalf("%d bytes in tick %d", bytes, ticks)
		}
	}
	if len(told) != rows {
		t.Errorf("it was told of %d rows of %d", len(told), rows)
	}
}

func TestWhatWouldBeDeferredIsAskedForOnlyOnceItsOriginHasCredit(t *testing.T) {
	b, name := newBuilder(0), set.Name{Tick: fixture.Tick - 4, Origin: 3}
	b.waiting.Add(name.Origin)
	if b.hear(b.link(1), have(name)); len(take[*wire.Want](b)) > 0 {
		t.Fatal("it asked for a segment that it would throw away")
	}
	b.waiting = nil
	if b.ask(); len(take[*wire.Want](b)) != 1 {
		t.Error("it did not ask when the origin had credit again")
	}
}

func TestADeferredCellIsAskedForOnceItsOriginNoLongerWaits(t *testing.T) {
	us, s := newBuilder(0), network.Segment(fixture.Tick-20, 1, 0)
	us.pool.Row(s.Name().Row()).Defer(s)
	us.waiting.Add(1)
	if us.hear(us.link(1), have(s.Name())); len(take[*wire.Want](us)) > 0 {
		t.Fatal("it was asked for while its origin waited")
	}
	us.waiting = nil // no feed offers it any more
	for range 4 {
		us.wake()
		us.ask()
	}
	if len(take[*wire.Want](us)) == 0 {
		t.Error("it was not asked of the builder that has it")
	}
}

// A builder that says that it lags is no longer among those to ask, and is not hung up on either.
func TestABuilderThatIsNoLongerAskedKeepsNoCellReserved(t *testing.T) {
	us, cell := newBuilder(0), set.Name{Tick: fixture.Tick - 3}
	us.hear(us.link(1), have(cell))
	honest := us.link(2)
	us.hear(honest, have(cell))
	if asked := take[*wire.Want](us); len(asked) != 1 || asked[0].Peer == honest.Node {
		t.Fatalf("it asked %v, want only the first", asked)
	}
	for range 8 {
		us.wake()
		us.Ask([]*peers.Peer{honest}, backfill.Pace{})
	}
	if len(take[*wire.Want](us)) == 0 {
		t.Error("the other builder that has the cell was not asked within two ticks")
	}
}

// In one large mesh a link comes up while 45 s of rows are pending, and then one relay's backlog of 115 s comes.
func TestNewsAndBacklogTogetherFitInAHave(t *testing.T) {
	const relays = 4000
	n := fixture.NewChain(relays, 4, time.Second)
	g, decoder, p := n.Genesis, wire.NewDecoder(n.Genesis), pool.New(n.Genesis)
	b := backfill.New(g, relays, p, nil)
	table := peers.NewTable(g, overlay.NewLayout(g), relays, func(e core.Effect) {
		if _, err := decoder.Decode(wire.Append(nil, e.(core.Send).Message)); err != nil {
			t.Errorf("the other builder would ban this one: %v", err)
		}
	}, b.Unlinked)
	p.Advance(fixture.Tick)
	b.Advance(0, fixture.Now)
	body := n.Body(0)
	prove := func(age set.Tick, origin int) {
		s := fixture.Must(set.NewSegment(set.Name{Tick: fixture.Tick - 3 - age, Origin: origin}, 1, body))
		p.Row(s.Name().Row()).Prove(s)
	}
	tick := func() {
		table.Tick()
		b.Tick(table.Linked())
	}
	for age := range set.Tick(90) {
		for origin := 0; origin < relays; origin += 4 {
			prove(age, origin)
		}
		tick()
	}
	table.Connected(relays+1, false).HearBeat(&wire.Beat{Sure: true}, 0)
	tick()
	for age := range set.Tick(230) {
		prove(age, 1)
	}
	tick()
}

func TestAVacatedCellIsAskedForAndAnnouncedAgain(t *testing.T) {
	b, void := newBuilder(0), network.Segment(fixture.Tick-20, 1, 0)
	other, name := b.link(1), void.Name()
	tick := func() {
		for range set.DefaultTick / step {
			b.wake()
		}
	}
	b.prove(void)
	b.prove(network.Segment(name.Tick, 2, 1)) // which keeps the row
	b.hear(other, have(name))
	tick()
	b.pool.DropAll(func(s *set.Segment) bool { return s == void })
	b.pool.Vacate(name)
	b.Vacated(name)
	if b.ask(); len(take[*wire.Want](b)) != 1 {
		t.Error("it does not ask the builder that announced the cell meanwhile")
	}
	b.prove(network.Segment(name.Tick, 1, 2))
	if tick(); len(take[*wire.Have](b)) != 1 {
		t.Error("it does not announce the new segment")
	}
}

func TestALateRowIsAnnouncedThoughEveryTickHasTheFreshRowsOfManyShards(t *testing.T) {
	const shards, origins = 64, 250
	n := fixture.NewChain(4, 4, time.Second)
	g, body := n.Genesis, n.Body(0)
	g.Shards, g.Relays = shards, make([]genesis.Member, shards*origins)
	self, p := len(g.Relays), pool.New(g)
	b, late, announced := backfill.New(g, self, p, nil), set.Name{Tick: fixture.Tick - 20}, false
	table := peers.NewTable(g, overlay.NewLayout(g), self, func(e core.Effect) {
		announced = announced || slices.ContainsFunc(e.(core.Send).Message.(*wire.Have).Rows, func(c wire.Cells) bool { return c.RowID == late.Row() })
	}, b.Unlinked)
	table.Connected(self+1, false).HearBeat(&wire.Beat{Sure: true}, 0)
	prove := func(name set.Name) { p.Row(name.Row()).Prove(fixture.Must(set.NewSegment(name, 1, body))) }
	for tick := range set.Tick(6) {
		passed := time.Duration(tick) * set.DefaultTick
		p.Advance(fixture.Tick + tick)
		b.Advance(passed, fixture.Now.Add(passed))
		for cell := 0; cell < shards*origins; cell += 3 {
			prove(set.Name{Tick: fixture.Tick + tick - 2, Shard: cell / origins, Origin: cell % origins})
		}
		if tick == 2 {
			prove(late)
		}
		table.Tick()
		b.Tick(table.Linked())
	}
	if !announced {
		t.Error("no other builder hears of it")
	}
}

func TestWithOneShardARowIsAnnouncedAsSoonAsItIsClosed(t *testing.T) {
	b, s := newBuilder(0), network.Segment(fixture.Tick, 1, 0)
	b.link(1)
	for b.prove(s); b.now < set.DefaultTick; {
		b.wake()
	}
	if sent := take[*wire.Have](b); len(sent) != 1 || len(sent[0].Message.(*wire.Have).Rows) != 1 {
		t.Error("the first tick after the row was closed did not announce it")
	}
}

func TestARationedOriginIsAskedForNoFasterThanItCanPay(t *testing.T) {
	b, older, younger := newBuilder(0), set.Name{Tick: fixture.Tick - 5, Origin: 3}, set.Name{Tick: fixture.Tick - 4, Origin: 3}
	b.rationed.Add(older.Origin)
	b.orders = 1
	b.hear(b.link(1), have(older, younger))
	b.hear(b.link(2), have(older, younger))
	if asked := take[*wire.Want](b); len(asked) != 1 || len(asked[0].Message.(*wire.Want).Rows) != 1 {
		t.Errorf("with credit for one segment it asked %v", asked)
	}
}

func TestAWantIsForgottenThoughItsBuilderGoesOnWantingOtherCells(t *testing.T) {
	b, first, later := newBuilder(0), network.Segment(fixture.Tick-20, 1, 0), network.Segment(fixture.Tick-10, 1, 1)
	b.prove(first)
	b.prove(later)
	asker := b.link(1)
	b.Want(asker, &wire.Want{Rows: have(first.Name()).Rows})
	for range 5 * set.DefaultTick / step {
		b.wake()
		b.Want(asker, &wire.Want{Rows: have(later.Name()).Rows})
	}
	if wanted := b.Wanted(asker); len(wanted) != 1 || wanted[0].RowID != later.Name().Row() {
		t.Errorf("five ticks after it last asked for %v, it would be sent %v", first.Name(), wanted)
	}
}

func TestWithOneShardABuilderWaitsForNoMeshThatHasStoppedBringingAnOrigin(t *testing.T) {
	b := newBuilder(0)
	other := b.link(1)
	asksAtOnce := func() bool {
		row := set.DefaultCadence.At(fixture.Now.Add(b.now))
		s := network.Segment(row, 0, int(row%1000))
		b.hear(other, have(s.Name()))
		asked := len(take[*wire.Want](b)) > 0
		for wakes := 0; !asked && wakes < 20 && len(take[*wire.Want](b)) == 0; wakes++ {
			b.wake()
			other.HearBeat(&wire.Beat{Sure: true}, 0)
			b.ask()
		}
		b.prove(s)
		for range 4 {
			b.wake()
		}
		return asked
	}
	if first, second := asksAtOnce(), asksAtOnce(); first || !second {
		t.Errorf("it asks at once for the first segment: %v, and for the second: %v", first, second)
	}
	offer := have(set.Name{Tick: set.DefaultCadence.At(fixture.Now.Add(b.now))}).Rows[0]
	if b.Offered(offer.RowID, offer.Origins); asksAtOnce() {
		t.Error("it does not wait for the mesh, which has the origin's segments again")
	}
}

func TestACellIsRareUntilOverAThirdHoldItWheneverTheySaidSo(t *testing.T) {
	us := newBuilder(0)
	s := network.Segment(fixture.Tick, 0, 0)
	name, cell := s.Name(), set.Bitmap{1}
	first, second := us.link(1), us.link(2)
	all := have(name)
	all.Described = set.Bitmap{1}
	us.Have(first, all)
	us.Have(first, all)
	for range 4 * (pool.FreshTicks + 2) {
		us.wake()
	}
	if us.prove(s); us.Rare(name.Row(), cell) != nil {
		t.Error("it is rare before this builder has come to announce it")
	}
	for range 4 * builders { // in which all that they have said is pruned
		us.wake()
	}
	if us.Rare(name.Row(), cell) != nil {
		t.Error("it is rare before the second builder has said what it holds")
	}
	if us.Have(second, &wire.Have{Described: all.Described}); us.Rare(name.Row(), cell) == nil {
		t.Error("it is not rare, with two holders of eight")
	}
	if us.Have(second, all); us.Rare(name.Row(), cell) != nil {
		t.Error("it is rare, with three holders of eight")
	}
}
