package backfill_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/protocol/backfill"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/internal/protocol/pool"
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
	pool  *pool.Pool
	table *peers.Table
	now   time.Duration
	sent  []core.Send
}

func newBuilder(index int) *builder {
	g, b := network.Genesis, &builder{pool: pool.New(network.Genesis)}
	b.Backfill = backfill.New(g, b.pool)
	b.table = peers.NewTable(g, overlay.NewLayout(g), relays+index, func(e core.Effect) { b.sent = append(b.sent, e.(core.Send)) }, b.Unlinked)
	b.wake()
	return b
}

func (b *builder) wake() {
	b.now += step
	b.pool.Advance(set.DefaultCadence.At(fixture.Now.Add(b.now)))
	if b.table.Advance(b.now, step); b.now%set.DefaultTick == 0 {
		b.table.Tick()
	}
}

func (b *builder) link(index int) *peers.Peer {
	b.table.Disconnected(core.Disconnected{Peer: relays + index})
	return b.table.Connected(relays+index, false)
}

func (b *builder) ask() { b.Ask(b.now, fixture.Now.Add(b.now), slices.Clone(b.table.Linked())) }

func (b *builder) hear(from *peers.Peer, have *wire.Have) {
	if b.Have(from, have, fixture.Now.Add(b.now)) {
		b.ask()
	}
}

func (b *builder) prove(s *set.Segment) {
	if r := b.pool.Row(s.Name().Row()); !r.Known.Has(s.Name().Origin) {
		r.Prove(s)
	}
}

func (b *builder) take() (sent []core.Send) {
	sent, b.sent = b.sent, nil
	return sent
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
		// Each adversary may cost a patience, and the honest builder may then be busy for one more.
		due := set.DefaultCadence.Start(wanted.Name().Tick).Sub(fixture.Now) + set.DefaultTick*11/4
		for step := 0; us.pool.Live(wanted.Name()) == nil; step++ {
			if us.now > due+time.Duration(len(plans)+1)*set.DefaultTick {
				t.Fatalf("at %v, the cell that was due at %v has not been asked of the builder that has it", us.now, due)
			}
			us.wake()
			if honest.wake(); honest.now%set.DefaultTick == 0 {
				honest.Announce(toUs, fixture.Must(set.Of(wanted)), fixture.Now.Add(honest.now))
			}
			for _, send := range honest.take() {
				us.hear(toHonest, send.Message.(*wire.Have))
			}
			for i, a := range plans {
				a.act(us, 1+i, step, wanted.Name())
			}
			us.ask()
			for _, send := range us.take() {
				if send.Peer == toHonest.Node {
					honest.Want(toUs, send.Message.(*wire.Want))
				}
			}
			if cells := honest.Serve(honest.now, toUs); cells != nil {
				if honest.Proven(honest.now, toUs); cells[wanted.Name().Row()].Has(wanted.Name().Origin) {
					us.prove(wanted)
				}
			}
		}
		if us.now < due {
			t.Fatalf("the cell was asked for at %v, when the mesh had until %v to bring it", us.now, due)
		}
	})
}

func TestACellIsAskedOfOneBuilderAtATime(t *testing.T) {
	us := newBuilder(0)
	for index := 1; index < builders; index++ {
		us.hear(us.link(index), have(set.Name{Tick: fixture.Tick - 5}))
	}
	for range 4 * 20 {
		us.wake()
		us.ask()
	}
	if wants := len(us.take()); wants != 1+20 {
		t.Errorf("%d wants in 20 ticks, for a cell that never comes", wants)
	}
}

func TestABuilderGetsAPatchATickHoweverItAsks(t *testing.T) {
	us, patches := newBuilder(0), 0
	for range 4 * 20 {
		us.wake()
		peer := us.link(1)
		if us.Want(peer, &wire.Want{Rows: have(set.Name{Tick: fixture.Tick}).Rows}); us.Serve(us.now, peer) != nil {
			patches++
			us.Proven(us.now, peer)
		}
	}
	if patches < 20 || patches > 21 {
		t.Errorf("%d patches in 20 ticks", patches)
	}
}
