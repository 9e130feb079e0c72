package mesh

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/set"
)

// Roster is the newest that the node has verified. Its last amendments may not be in force yet.
func (m *Mesh) Roster() *roster.Roster { return m.finality.Roster() }

// Rated is the network with the rating, and so the limits, of the row that is being closed.
func (m *Mesh) Rated() *genesis.Genesis { return m.RatedAt(m.Row()) }

// RatedAt is the same for any tick. It goes by the amendments that the node's prover has been told of.
func (m *Mesh) RatedAt(tick set.Tick) *genesis.Genesis {
	g := m.ratedForAll(tick)
	if !m.cfg.FirstCeiling || g == m.cfg.Genesis {
		return g
	}
	own := *g
	own.SegmentItems = m.cfg.Genesis.SegmentCeiling()
	return &own
}

func (m *Mesh) ratedForAll(tick set.Tick) *genesis.Genesis {
	if m.seats.Roster == nil {
		return m.cfg.Genesis
	}
	return m.seats.Roster.Rated(tick)
}

// Seats is what is in force. It may be zero before the first amendment.
func (m *Mesh) Seats() core.Reseated { return m.seats }

func (m *Mesh) seatedShape() overlay.Shape {
	layout, ships := m.shape.(*overlay.Layout)
	if !ships {
		return m.shape // an experiment's takes a vacant seat for a dead node
	}
	return layout.Among(m.seated)
}

func (m *Mesh) seated(n genesis.Node) bool {
	holder := m.Roster().Holder(n, m.seats.Epoch)
	return !holder.Vacant()
}

// countVacancies tells each ledger of its shard's.
func (m *Mesh) countVacancies() {
	for _, shard := range m.carried {
		vacant := 0
		for origin := range m.cfg.Genesis.ShardSize(shard) {
			if !m.seated(m.cfg.Genesis.RelayAt(genesis.Seat{Shard: shard, Origin: origin})) {
				vacant++
			}
		}
		m.ledgers[shard].Vacate(vacant)
	}
}

// reseat acts on what has been heard, or has come into force, since it last did.
func (m *Mesh) reseat() {
	r, was := m.Roster(), m.seats
	if r.Number() == 0 {
		return
	}
	m.seats = core.Reseated{Roster: r, Epoch: r.Epoch(m.cadence.At(m.Time()), m.finality.Tip().Height())}
	if m.seats == was {
		return
	}
	m.Emit(m.seats)
	if r != was.Roster { // only a node that hears of an amendment late can hold any
		m.dropVoid(r)
	}
	changed := r.Changed(was.Epoch, m.seats.Epoch)
	if len(changed) == 0 {
		return
	}
	var newKeys []genesis.Node
	for _, n := range changed {
		if r.Holder(n, was.Epoch).MemberKey != r.Holder(n, m.seats.Epoch).MemberKey {
			newKeys = append(newKeys, n)
		}
	}
	m.peers.Reseat(m.seatedShape(), newKeys)
	m.countVacancies()
	for _, n := range newKeys {
		if m.fetcher.Forget(n); m.cfg.Genesis.IsRelay(n) {
			m.pool.Pardon(m.cfg.Genesis.Seat(n))
		}
	}
}

// dropVoid lets go of what keys signed after their terms. If another key had the seat by then, its segment of that tick is still wanted.
func (m *Mesh) dropVoid(r *roster.Roster) {
	void := m.pool.DropAll(r.Void)
	m.drop(void)
	for _, s := range void {
		if r.Contested(s) {
			m.contested = append(m.contested, s.Name())
		}
	}
}

// vacate asks for those cells again, once the node's own aggregate has lost them: a fold takes a cell that it has to be the live one.
// It ends no link, since every node of a network may hear of one amendment late.
func (m *Mesh) vacate() {
	folded := func(name set.Name) bool { return m.folder.Aggregate().Set.Segment(name) != nil }
	if len(m.contested) == 0 || m.folder.Folding() || slices.ContainsFunc(m.contested, folded) {
		return
	}
	for _, name := range m.contested {
		m.pool.Vacate(name)
	}
	m.settleAgain()
	for _, name := range m.contested {
		m.fetcher.Revisit(name)
		m.role.Vacated(name)
	}
	m.contested = nil
}

// Removed reports whether the node's key has left the roster, or is about to.
func (m *Mesh) Removed() bool { return m.Roster().Latest(m.cfg.Self).Follows(m.cfg.Term) }

// TermIsOver reports whether the node's key has left the roster, and may sign no more.
func (m *Mesh) TermIsOver() bool {
	return m.Removed() && !m.Roster().MaySign(m.cfg.Self, m.cfg.Term, m.Row())
}

// unseated says why the node has no seat in this tick, or returns "".
func (m *Mesh) unseated() string {
	switch holder := m.Roster().Holder(m.cfg.Self, m.seats.Epoch); {
	case holder.Follows(m.cfg.Term):
		return "its key has left the roster"
	case !holder.Holds(m.cfg.Term):
		return "its place in the roster has not begun"
	case !m.HasPeer() && m.Removed():
		return "its key has left the roster, or is about to" // the others hang up on a builder before it hears of that block
	}
	return ""
}

func (m owner) Void(s *set.Segment) bool { return m.Roster().Void(s) }
