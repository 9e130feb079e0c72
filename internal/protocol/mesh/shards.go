package mesh

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/credit"
	"github.com/tidewater-chain/tidewater/internal/protocol/fetch"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// wholePart is an equal part of the rating, in a Report.
const wholePart = 1000

// shards is what a node keeps for each shard that it carries.
type shards struct {
	carried []int
	ledgers []*credit.Ledger // by shard; nil for the others

	// These are a builder's.
	parts   *credit.Parts
	reached [][]set.Tick // by shard and origin: the newest row that has been live
}

func newShards(cfg core.Config) shards {
	g, builder := cfg.Genesis, !cfg.Genesis.IsRelay(cfg.Self)
	s := shards{ledgers: make([]*credit.Ledger, g.ShardCount())}
	for shard := range s.ledgers {
		if builder || shard == g.Seat(cfg.Self).Shard {
			s.carried, s.ledgers[shard] = append(s.carried, shard), credit.NewLedger(g, shard, builder)
		}
		if builder {
			s.reached = append(s.reached, make([]set.Tick, g.ShardSize(shard)))
		}
	}
	if builder {
		s.parts = credit.NewParts(s.ledgers)
	}
	return s
}

// Ledger is a relay's account of its shard.
func (m *Mesh) Ledger() *credit.Ledger { return m.ledgers[m.carried[0]] }

func (m *Mesh) equalPart() float64 { return m.cfg.Genesis.RatedPerTick() / float64(len(m.ledgers)) }

func (m *Mesh) tickLedgers() {
	// Only builders see all shards. A relay hears its own, and not what its peers say of theirs: they may all be hostile.
	part, reports := 0.0, m.Reports()
	for _, r := range reports {
		part += m.equalPart() * float64(r.Part) / wholePart / float64(len(reports))
	}
	for _, shard := range m.carried {
		if m.parts != nil {
			part = m.parts.Of(shard)
		}
		ledger := m.ledgers[shard]
		ledger.Tick(m.Row(), credit.Situation{
			Part: part, CatchingUp: m.catching.behind, Pending: m.pool.Shard(shard).Items, Deferred: m.fetcher.Deferred(shard),
			Unheard: !slices.ContainsFunc(m.peers.Linked(), (*peers.Peer).Live),
		})
		m.fetcher.Resume(shard, ledger.Turns())
	}
	if m.parts != nil {
		m.parts.Tick()
	}
}

func (m *Mesh) noteReached(segments []*set.Segment) {
	for _, s := range segments {
		if name := s.Name(); m.reached != nil {
			newest := &m.reached[name.Shard][name.Origin]
			*newest = max(*newest, name.Tick)
		}
	}
}

func (m *Mesh) report(to genesis.Seat) *wire.Report {
	part := min(wholePart*m.parts.Of(to.Shard)/m.equalPart(), math.MaxUint16)
	return &wire.Report{Reached: m.reached[to.Shard][to.Origin], Part: uint16(part)}
}

// Report is the latest from one of a relay's builders.
type Report struct {
	*wire.Report
	At    item.Time     // when it was sent
	Since time.Duration // when the link came up, by the steady clock
}

// Reports lists what a relay's live builders say.
func (m *Mesh) Reports() (reports []Report) {
	for _, p := range m.peers.Linked() {
		if m.isRelay() && !p.IsRelay() && p.Live() && p.Beat.Report != nil {
			reports = append(reports, Report{p.Beat.Report, p.Beat.Time, p.Since})
		}
	}
	return reports
}

// owner is the mesh as its fetcher sees it.
type owner struct{ *Mesh }

func (m owner) Waiting(shard int) set.Bitmap { return m.ledgers[shard].Waiting() }

// Carry never defers a relay's own column, which its peers may bring back.
func (m owner) Carry(s *set.Segment) bool {
	name := s.Name()
	return m.ledgers[name.Shard].Carry(s) || m.isRelay() && name.Origin == m.cfg.Genesis.Seat(m.cfg.Self).Origin
}

func (m owner) Keeps(c *fetch.Claim) bool { return m.folder.Keeps(c) }

func (m owner) Proven(c *fetch.Claim, segments []*set.Segment) { m.proven(c, segments) }
