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

// shards is what a node keeps for each shard that it carries.
type shards struct {
	carried []int
	ledgers []*credit.Ledger // by shard; nil for the others

	// These are a builder's.
	budget  *credit.Budget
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
		s.budget = credit.NewBudget(s.ledgers...)
	}
	return s
}

// Ledger is a relay's account of its shard.
func (m *Mesh) Ledger() *credit.Ledger { return m.ledgers[m.carried[0]] }

func (m *Mesh) tickLedgers() {
	m.heedBuilders()
	for _, shard := range m.carried {
		ledger := m.ledgers[shard]
		ledger.Tick(m.Row(), credit.Situation{
			CatchingUp: m.catching.behind, Pending: m.pool.Shard(shard).Items, Deferred: m.fetcher.Deferred(shard),
			Unheard: !slices.ContainsFunc(m.peers.Linked(), (*peers.Peer).Live),
		})
		m.fetcher.Resume(shard, ledger.Turns())
	}
	if m.budget != nil {
		m.budget.Tick()
		for _, ledger := range m.ledgers {
			ledger.Heed(m.budget.Terms())
		}
	}
}

// heedBuilders gives a relay's ledger the whole network's terms. Only builders see all shards. A relay hears
// its own, and not what its peers say of theirs: they may all be hostile. Of two, it takes the easier terms,
// so that one builder can't shut it.
func (m *Mesh) heedBuilders() {
	if !m.isRelay() || len(m.ledgers) == 1 {
		return
	}
	terms, told := credit.Terms{}, false
	for _, r := range m.Reports() {
		if m.Time().Sub(r.At) <= m.cfg.Genesis.Tick().Of(termsLast) {
			terms, told = credit.Terms{Level: max(terms.Level, fromWire(r.Level)), Spare: max(terms.Spare, fromWire(r.Spare))}, true
		}
	}
	if told {
		m.Ledger().Heed(terms)
	} else {
		m.Ledger().Unheed()
	}
}

// termsLast until the next report is overdue. Older ones could keep an overload's refusals going after its end.
const termsLast set.Ticks = 2

func toWire(items float64) uint32 { return uint32(min(1000*items, wire.Unlimited)) }

func fromWire(thousandths uint32) float64 {
	if thousandths == wire.Unlimited {
		return math.Inf(1)
	}
	return float64(thousandths) / 1000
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
	terms := m.budget.Terms()
	return &wire.Report{Reached: m.reached[to.Shard][to.Origin], Level: toWire(terms.Level), Spare: toWire(terms.Spare)}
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
