package stripe

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A stripe may come before its head. The last keptStripes from each builder are kept, up to keptBytes.
	keptStripes, keptBytes = 2 * mostStripes, 2 * wire.MaxStripeBytes
	// Up to mostGathered exports of one dealer wait for stripes.
	mostGathered = 3
	// Two hops take about a round trip longer than the head's one at worst. The dealer is asked a margin after that.
	margin set.Ticks = 0.25
)

type arrival struct {
	*wire.Stripe
	at time.Duration
}

// gathering is an export that waits for its proof, or for stripes.
type gathering struct {
	dealer genesis.Node
	head   *wire.Striped
	proof  proof.Proof
	shards [][]byte // nil for those that have not come
	lacks  int
	at     time.Duration
	askAt  time.Duration // or 0 once the dealer has been asked
}

// Rebuilt is an export from its stripes, whose proof has yet to be checked. It is for Striper.Import.
type Rebuilt struct {
	Export *wire.Export
	dealer genesis.Node
	proof  proof.Proof
	err    error
}

func (g *gathering) take(stripe *wire.Stripe) {
	for i, hash := range g.head.Stripes {
		if hash == stripe.Hash && g.shards[i] == nil && g.lacks > 0 && len(stripe.Data) == g.head.StripeBytes() {
			g.shards[i], g.lacks = stripe.Data, g.lacks-1
		}
	}
}

// expect takes a head. Which stripes have come is looked up in the order of the builders, so that a run replays.
func (s *Striper) expect(dealer *peers.Peer, head *wire.Striped) {
	now := s.mesh.Steady()
	g := &gathering{dealer: dealer.Node, head: head, shards: make([][]byte, len(head.Stripes)), lacks: head.Needed(), at: now, askAt: now + s.patience()}
	for builder := len(s.g.Relays); builder < s.g.Nodes(); builder++ {
		for _, a := range s.member(builder).brought {
			g.take(a.Stripe)
		}
	}
	theirs := 0
	for i, earlier := range slices.Backward(s.gathering) {
		if earlier.dealer != dealer.Node {
			continue
		}
		if theirs++; theirs == mostGathered {
			s.gathering = slices.Delete(s.gathering, i, i+1)
			break
		}
	}
	s.member(dealer.Node).unproven, s.gathering = g, append(s.gathering, g)
}

// patience goes by the round trip to two thirds of the builders, which the others can't stretch.
func (s *Striper) patience() time.Duration {
	trips := []time.Duration{0}
	for _, p := range s.mesh.Peers().Linked() {
		if !p.IsRelay() && p.Heard() {
			trips = append(trips, min(max(0, p.RoundTrip), s.g.Tick().Length()))
		}
	}
	slices.Sort(trips)
	return trips[(len(trips)-1)*2/3] + s.g.Tick().Of(margin)
}

// proven reports whether a builder's proof is for a Striped.
func (s *Striper) proven(dealer genesis.Node, p proof.Proof) bool {
	m := s.member(dealer)
	if m.unproven == nil {
		return false
	}
	m.unproven.proof, m.unproven = p, nil
	s.rebuild()
	return true
}

// take also keeps a stripe that some head has named, since a hostile dealer's head may name an honest one's stripes.
func (s *Striper) take(from genesis.Node, stripe *wire.Stripe) {
	m := s.member(from)
	m.brought = append(m.brought, arrival{stripe, s.mesh.Steady()})
	bytes := 0
	for i, a := range slices.Backward(m.brought) {
		if bytes += len(a.Data); bytes > keptBytes || len(m.brought)-i > keptStripes {
			m.brought = slices.Delete(m.brought, 0, i+1)
			break
		}
	}
	for _, g := range s.gathering {
		g.take(stripe)
	}
	s.rebuild()
}

// rebuild begins on the exports that have all that they need, and on one of a dealer's at a time. A head costs little, and may name another's megabytes.
func (s *Striper) rebuild() {
	s.gathering = slices.DeleteFunc(s.gathering, func(g *gathering) bool {
		m := s.member(g.dealer)
		if g.lacks > 0 || g.proof == nil || m.rebuilding {
			return false
		}
		m.rebuilding = true
		s.mesh.Emit(core.Task{Lane: core.LanePeer, Run: func(proof.System) core.Event {
			export, err := join(g.head, slices.Clone(g.shards), s.decoder)
			return Rebuilt{export, g.dealer, g.proof, err}
		}})
		return true
	})
}

// Chase ends every step. It asks each dealer, once, for as many stripes as an overdue export lacks.
func (s *Striper) Chase() {
	for _, g := range s.gathering {
		switch p := s.mesh.Peers().Find(g.dealer); {
		case g.askAt == 0 || g.lacks == 0 || p == nil:
		case s.mesh.Steady() < g.askAt:
			s.mesh.WakeBy(g.askAt)
		default:
			pull := new(wire.StripePull)
			for i, hash := range g.head.Stripes {
				if g.shards[i] == nil && len(pull.Stripes) < g.lacks {
					pull.Stripes = append(pull.Stripes, hash)
				}
			}
			g.askAt = 0
			p.Send(pull)
		}
	}
}
