package pool_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
	"pgregory.net/rapid"
)

// The grid is tiny, so that versions collide.
const rows, origins, versions = 2, 3, 3

var network = fixture.NewNetwork(origins, "free")

// model is what a pool should hold, and does to it whatever peers, notices and time can.
type model struct {
	*pool.Pool
	now      item.Time
	live     map[set.Name]*set.Segment
	deferred map[set.Name]item.Hash
	dropped  map[set.Name]bool
	put      []*set.Segment
}

// version draws a new copy of a segment. Each version expires a little later than the one before.
func version(t *rapid.T) *set.Segment {
	return network.Segment(fixture.Tick-set.Tick(rapid.IntRange(0, rows-1).Draw(t, "row")),
		rapid.IntRange(0, origins-1).Draw(t, "origin"), 1000*rapid.IntRange(1, versions).Draw(t, "version"))
}

// unknown draws a whole version of a cell that is neither live nor dropped, which may be in the pool already.
func (m *model) unknown(t *rapid.T) *set.Segment {
	s := version(t)
	if len(m.put) > 0 && rapid.Bool().Draw(t, "was put") {
		s = rapid.SampledFrom(m.put).Draw(t, "put")
	}
	if s.IsStub() || m.live[s.Name()] != nil || m.dropped[s.Name()] {
		t.Skip()
	}
	return s
}

func (m *model) drop(t *rapid.T, got []*set.Segment, should func(*set.Segment) bool) {
	for _, s := range got {
		if m.live[s.Name()] != s || !should(s) {
			t.Fatalf("%v was dropped", s.Name())
		}
		delete(m.live, s.Name())
		m.dropped[s.Name()] = true
	}
	for name, s := range m.live {
		if should(s) {
			t.Fatalf("%v was not dropped", name)
		}
	}
}

func (m *model) actions() map[string]func(*rapid.T) {
	return map[string]func(*rapid.T){
		"": m.check,
		"put": func(t *rapid.T) {
			s := version(t)
			if rapid.Bool().Draw(t, "stub") {
				s = set.Stub(s.Name(), s.Digest())
			}
			m.Row(s.Name().Row()).Put(s)
			m.put = append(m.put, s)
		},
		"forget": func(t *rapid.T) {
			if len(m.put) == 0 {
				t.Skip()
			}
			m.Forget(rapid.SampledFrom(m.put).Draw(t, "put"))
		},
		"prove": func(t *rapid.T) {
			s := m.unknown(t)
			m.Row(s.Name().Row()).Prove(s)
			m.live[s.Name()], m.put = s, append(m.put, s)
			delete(m.deferred, s.Name())
		},
		"defer": func(t *rapid.T) {
			s := m.unknown(t)
			m.Row(s.Name().Row()).Defer(s)
			m.deferred[s.Name()], m.put = s.Digest(), append(m.put, m.Find(s.Name().Row()).Cell(s.Name().Origin))
		},
		"resume": func(t *rapid.T) {
			name := version(t).Name()
			m.Row(name.Row()).Resume(name.Origin)
			delete(m.deferred, name)
		},
		"settle": m.settle,
		"tick": func(t *rapid.T) {
			m.Tick()
			m.now += item.Time(rapid.IntRange(0, 500).Draw(t, "ms"))
			trusted := rapid.Bool().Draw(t, "trusted")
			m.drop(t, m.Expire(m.now, trusted), func(s *set.Segment) bool { return trusted && s.Expiry() <= m.now })
		},
	}
}

func (m *model) settle(t *rapid.T) {
	settled := version(t)
	name, settles := settled.Name(), func(s *set.Segment) bool { return s.Digest() == settled.Digest() }
	var cell set.Bitmap
	cell.Add(name.Origin)
	m.drop(t, m.Settle(name.Row(), cell, settles), settles)
	delete(m.deferred, name)
	m.dropped[name] = m.live[name] == nil
}

func (m *model) check(t *rapid.T) {
	for i := range rows * origins {
		name := set.Name{Tick: fixture.Tick - set.Tick(i/origins), Origin: i % origins}
		r, live := m.Find(name.Row()), m.live[name]
		digest, deferred := m.deferred[name]
		cell := r.Cell(name.Origin)
		switch {
		case m.Live(name) != live:
			t.Fatalf("%v: the live version is %p, want %p", name, m.Live(name), live)
		case r.Known.Has(name.Origin) != (live != nil || m.dropped[name]):
			t.Fatalf("%v: known is %v", name, r.Known.Has(name.Origin))
		case r.Held.Has(name.Origin) != (cell != nil):
			t.Fatalf("%v: held is %v, and the cell has %p", name, r.Held.Has(name.Origin), cell)
		case r.Deferred.Has(name.Origin) != deferred || deferred && (cell == nil || !cell.IsStub() || cell.Digest() != digest):
			t.Fatalf("%v: deferred should be %v, and the cell has %+v", name, deferred, cell)
		}
	}
	if total := m.Total(); total.Segments != len(m.live) || total.Items != len(m.live) || len(m.Page(set.Name{}, 99)) != len(m.live) {
		t.Fatalf("the totals are %+v, for %d segments", total, len(m.live))
	}
}

func TestACellNeverGoesBackAndKeepsItsOneVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{
			Pool: pool.New(network.Genesis), now: network.Body(0).Expiry(),
			live: map[set.Name]*set.Segment{}, deferred: map[set.Name]item.Hash{}, dropped: map[set.Name]bool{},
		}
		m.Advance(fixture.Tick)
		t.Repeat(m.actions())
	})
}

func TestASeatsNextHolderDoesNotAnswerForTheLastOnesRivals(t *testing.T) {
	p, seat := pool.New(network.Genesis), genesis.Seat{}
	p.Advance(fixture.Tick)
	marks := &p.Shard(0).Equivocators
	marks.Add(0)
	marks.Add(1)
	if p.Pardon(seat); marks.Has(0) || !marks.Has(1) {
		t.Fatalf("after the first seat has changed hands, the marks are %v", marks)
	}
	marks.Add(0) // more of the old key's rivals turn up
	p.Advance(fixture.Tick + 300)
	if p.Expire(fixture.Now.Add(150*time.Second), true); marks.Has(0) || !marks.Has(1) {
		t.Errorf("once all that the old key signed has gone, the marks are %v", marks)
	}
	marks.Add(0)
	if p.Expire(fixture.Now.Add(151*time.Second), true); !marks.Has(0) {
		t.Error("the new key was pardoned for its own")
	}
}
