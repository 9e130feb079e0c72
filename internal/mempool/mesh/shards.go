package mesh

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/mempool/credit"
	"github.com/tidewater-chain/tidewater/internal/mempool/fetch"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// shards is what a node keeps for each shard that it carries.
type shards struct {
	carried []int
	ledgers []*credit.Ledger // by shard; nil for the others
	reached [][]set.Tick     // by shard and origin
}

func newShards(g *genesis.Genesis, ledgers []*credit.Ledger) shards {
	s := shards{ledgers: ledgers, reached: make([][]set.Tick, len(ledgers))}
	for shard, ledger := range ledgers {
		if ledger != nil {
			s.carried, s.reached[shard] = append(s.carried, shard), make([]set.Tick, g.ShardSize(shard))
		}
	}
	return s
}

// Reached is the newest row in which another node's segment has been live here.
func (m *Mesh) Reached(seat genesis.Seat) set.Tick { return m.reached[seat.Shard][seat.Origin] }

// TickLedgers brings the ledgers up to date, and fetches the deferred segments whose turns have come.
func (m *Mesh) TickLedgers() {
	deferred := m.fetcher.Deferred()
	for _, shard := range m.carried {
		ledger := m.ledgers[shard]
		ledger.Rate(m.ratedForAll(m.Row()))
		ledger.Tick(m.Row(), credit.Situation{
			CatchingUp: m.behind, Pending: m.pool.Shard(shard).Items, Bytes: m.pool.Shard(shard).Bytes, Deferred: deferred[shard],
			Unheard: !slices.ContainsFunc(m.peers.Linked(), (*peers.Peer).Live), Delayed: m.peers.ManyLag() || m.peers.DownlinkFull(),
		})
		m.fetcher.Resume(shard, ledger.Turns())
	}
}

// owner is the mesh as its fetcher sees it.
type owner struct{ *Mesh }

func (m owner) Wants(peer genesis.Node, id set.RowID, origins set.Bitmap) bool {
	return m.role.Wants(peer, id, origins)
}

func (m owner) Waiting(id set.RowID) set.Bitmap { return m.ledgers[id.Shard].Waiting(id.Tick) }

func (m owner) Expired(s *set.Segment) bool { return m.clock.Trusted() && s.Expiry() <= m.Time() }

func (m owner) Carry(s *set.Segment) bool { return m.ledgers[s.Name().Shard].Carry(s) }

func (m owner) Keeps(c *fetch.Claim) bool { return m.folder.Keeps(c) }

func (m owner) Proven(c *fetch.Claim, segments []*set.Segment) { m.Mesh.Proven(c, segments) }
