// Package stripe spreads the copies of a large export over the lines of all the builders that get it.
//
// A gateway's builder would send each of its bodies to every other builder. In place of that it cuts the export into
// a stripe for each, under an erasure code (deal.go). Each is the bearer of its stripe, and passes it on to the others (bear.go).
// Any two thirds of the stripes rebuild the export (gather.go). Its proof goes directly, as any other does.
//
// Invariant: an export that an honest builder deals is rebuilt by every honest builder that it can reach, whatever the bearers do.
// While under a third of them fail, nobody waits for those. Otherwise the dealer is asked, and sends at most what a whole copy would have been.
package stripe

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// keptFor is how long a stripe or an export waits for the rest. By then backfill has asked for its segments.
const keptFor set.Ticks = 4

// Striper is one builder's dealing, bearing and gathering.
type Striper struct {
	g       *genesis.Genesis
	mesh    *mesh.Mesh
	uplink  float64 // in bytes a second
	decoder *wire.Decoder

	dealt     []*Deal      // oldest first
	gathering []*gathering // oldest first
	members   map[genesis.Node]*member
}

// member is another builder. Its limits outlive its links.
type member struct {
	owes       int          // bytes that were passed on for it, less what it has earned since
	borne      peers.Bucket // bytes that were passed on to it
	brought    []arrival    // oldest first
	unproven   *gathering   // its last Striped, until the proof comes
	rebuilding bool         // one of its exports
}

// New returns the striper of a builder whose line sends so many bytes a second.
func New(g *genesis.Genesis, m *mesh.Mesh, uplink float64) *Striper {
	decoder := wire.NewDecoder(g)
	decoder.Listed = true
	return &Striper{g: g, mesh: m, uplink: uplink, decoder: decoder, members: map[genesis.Node]*member{}}
}

func (s *Striper) member(builder genesis.Node) *member {
	if s.members[builder] == nil {
		s.members[builder] = new(member)
	}
	return s.members[builder]
}

// lineBytes is what the builder's line sends in some time.
func (s *Striper) lineBytes(in set.Ticks) int { return int(s.uplink * s.g.Tick().Of(in).Seconds()) }

func (s *Striper) stale(since time.Duration) bool {
	return s.mesh.Steady()-since > s.g.Tick().Of(keptFor)
}

// Receive sees each message of another builder, and reports whether it has dealt with it.
func (s *Striper) Receive(p *peers.Peer, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Export:
		s.member(p.Node).unproven = nil
		return false
	case *wire.Proof:
		return s.proven(p.Node, m.Proof)
	case *wire.Striped:
		p.Export = nil
		s.expect(p, m)
	case *wire.Stripe:
		s.bear(p.Node, m)
		s.take(p.Node, m)
	case *wire.StripePull:
		s.answer(p, m)
	default:
		return false
	}
	return true
}

// Import has the mesh check an export. The dealer's own hashes named every stripe, so no bearer is to blame if they make none.
func (s *Striper) Import(e Rebuilt) {
	if e.err != nil {
		s.mesh.Peers().Convict(e.dealer, fmt.Errorf("its stripes are not those of an export: %w", e.err))
	} else {
		s.mesh.CheckExport(e.dealer, e.Export, e.proof)
	}
	s.member(e.dealer).rebuilding = false
	s.rebuild()
}

// Unlinked is for a link that has ended. No proof on the next is for a Striped on this one.
func (s *Striper) Unlinked(builder genesis.Node) { s.member(builder).unproven = nil }

// Tick forgets what has been kept for long enough.
func (s *Striper) Tick() {
	s.dealt = slices.DeleteFunc(s.dealt, func(d *Deal) bool { return s.stale(d.at) })
	s.gathering = slices.DeleteFunc(s.gathering, func(g *gathering) bool { return s.stale(g.at) })
	for _, m := range s.members {
		m.brought = slices.DeleteFunc(m.brought, func(a arrival) bool { return s.stale(a.at) })
	}
}
