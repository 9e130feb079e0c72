package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// patched is the proof of what another builder wanted.
type patched struct {
	to        *peers.Peer
	aggregate proof.Aggregate
}

func (m *Mesh) betweenBuilders(p *peers.Peer) bool { return !m.isRelay() && !p.IsRelay() }

// builders lists the other builders that are live, from the next after this one.
func (m *Mesh) builders() (live []*peers.Peer) {
	before := 0
	for _, p := range m.peers.Linked() {
		if m.betweenBuilders(p) && p.Live() {
			if live = append(live, p); p.Node < m.cfg.Self {
				before++
			}
		}
	}
	return slices.Concat(live[before:], live[:before])
}

// announce waits for a builder to be sure of the time: by a wrong clock it would throw away what it was told.
func (m *Mesh) announce(p *peers.Peer) {
	if m.betweenBuilders(p) && p.Beat != nil && p.Beat.Sure {
		m.backfill.Announce(p, m.Aggregate().Set, m.Time())
	}
}

func (m *Mesh) announceAll() {
	for _, p := range m.peers.Linked() {
		m.announce(p)
	}
}

func (m *Mesh) onGaps(p *peers.Peer, message wire.Message) {
	switch message := message.(type) {
	case *wire.Have:
		if m.backfill.Have(p, message, m.Time()) {
			m.backfill.Ask(m.now.Steady, m.Time(), m.builders())
		}
	case *wire.Want:
		m.backfill.Want(p, message)
		m.patch(p)
	}
}

// fillGaps asks for what has fallen due, and serves the builders whose turns have come.
func (m *Mesh) fillGaps() {
	if m.isRelay() {
		return
	}
	builders := m.builders()
	m.backfill.Ask(m.now.Steady, m.Time(), builders)
	for _, p := range builders {
		m.patch(p)
	}
}

// patchTime is how much proving a builder may give to patches in a tick: half of its cores, less its own fold.
// With no bound and a slow prover, patches make builders late, and builders that are late ask for more of them.
func (m *Mesh) patchTime() time.Duration {
	own := m.folder.Price(m.cfg.Genesis.ShardCount() + 1)
	return max(m.cadence.Of(set.Ticks(m.cfg.Cores)/2)-own, m.cadence.Of(0.25))
}

func (m *Mesh) patch(p *peers.Peer) {
	if m.patching >= m.patchTime() {
		return // the want waits for the next tick, and another builder is asked meanwhile
	}
	wanted := m.backfill.Serve(m.now.Steady, p)
	if wanted == nil {
		return
	}
	witness := m.folder.Extract(wanted, m.Time())
	if len(witness.Output.Rows()) == 0 {
		m.backfill.Proven(m.now.Steady, p)
		return
	}
	m.patching += m.folder.Price(len(witness.Inputs))
	result := patched{p, proof.Aggregate{Set: witness.Output, Cutoff: witness.Cutoff}}
	m.Emit(core.Required(core.LaneSpare, func(system proof.System) (_ core.Event, err error) {
		result.aggregate.Proof, err = system.Fold(witness)
		return result, err
	}))
}

func (m *Mesh) patched(e patched) {
	m.backfill.Proven(m.now.Steady, e.to)
	if e.to.Live() {
		m.publisher.Patch(e.to, e.aggregate)
	}
}
