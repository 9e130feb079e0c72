package builder

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/mesh"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/internal/protocol/vouch"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// batchEvery is the least time between a builder's batches of vouchers. Clients wait for half of it on average.
	batchEvery set.Ticks = 0.125
	// answersInTick is how many of another builder's beats have their requests answered: its tick's, and one that was held up.
	answersInTick = 2
)

// An issuer makes a builder's vouchers, and sends each to every builder that has a route to its relay.
//
// Invariant: it vouches only for a live segment that the builder has synced. It does so once
// unasked, and otherwise for at most so many segments in a tick as each builder may ask about.
type issuer struct {
	cfg     core.Config
	mesh    *mesh.Mesh
	keys    *vouch.Keys
	courier *courier

	synced   map[set.RowID]set.Bitmap        // of the current rows
	unsent   []wire.Voucher                  // for all that have routes
	answers  map[genesis.Node][]wire.Voucher // for the builders that asked, this one among them
	answered map[genesis.Node]int            // beats, in this tick
	dueAt    time.Duration                   // the next batch, at the soonest
}

func newIssuer(cfg core.Config, m *mesh.Mesh, keys *vouch.Keys, c *courier) *issuer {
	return &issuer{cfg: cfg, mesh: m, keys: keys, courier: c, synced: map[set.RowID]set.Bitmap{}, answers: map[genesis.Node][]wire.Voucher{}, answered: map[genesis.Node]int{}}
}

// vouchFor takes segments that the builder has synced under a verified proof, in this life or an earlier one. It vouches for no others.
func (b *Builder) vouchFor(segments []*set.Segment) {
	for _, s := range segments {
		b.issuer.add(s)
	}
}

// add vouches at once for a fresh segment. Most old ones come after a restart, and their relays have long had enough.
func (is *issuer) add(s *set.Segment) {
	name := s.Name()
	origins := is.synced[name.Row()]
	if live := is.mesh.Live(name); live == nil || live.Digest() != s.Digest() || origins.Has(name.Origin) {
		return
	}
	origins.Add(name.Origin)
	if is.synced[name.Row()] = origins; is.mesh.Pool().Fresh(name.Row()) {
		is.unsent = is.appendVoucher(is.unsent, s)
	}
}

// covered is for segments that have just become live. What was synced under their names before may have been other segments.
func (is *issuer) covered(segments []*set.Segment) {
	for _, s := range segments {
		is.synced[s.Name().Row()].Remove(s.Name().Origin)
	}
}

func (is *issuer) appendVoucher(list []wire.Voucher, s *set.Segment) []wire.Voucher {
	name := s.Name()
	relay := is.cfg.Genesis.RelayAt(genesis.Seat{Shard: name.Shard, Origin: name.Origin})
	if tag, ok := is.keys.VoucherTag(relay, s.Digest()); ok {
		list = append(list, wire.Voucher{Builder: is.cfg.Self, Relay: relay, Row: name.Tick, Tag: tag})
	}
	return list
}

// answer vouches again, in the next batch, for those that it has of the segments that a builder asks about.
func (is *issuer) answer(asker genesis.Node, asked []wire.Unvouched) {
	if len(asked) == 0 || is.answered[asker] >= answersInTick {
		return
	}
	is.answered[asker]++
	for _, u := range asked {
		if !is.cfg.Genesis.IsRelay(u.Relay) {
			continue
		}
		seat := is.cfg.Genesis.Seat(u.Relay)
		id := set.RowID{Tick: u.Row, Shard: seat.Shard}
		if !is.synced[id].Has(seat.Origin) {
			continue
		}
		if s := is.mesh.Live(id.Cell(seat.Origin)); s != nil {
			is.answers[asker] = is.appendVoucher(is.answers[asker], s)
		}
	}
}

func (is *issuer) tick() {
	clear(is.answered)
	maps.DeleteFunc(is.synced, func(id set.RowID, _ set.Bitmap) bool { return is.mesh.Pool().Find(id).Live.Empty() })
}

// sendBatch is for the end of each step.
func (is *issuer) sendBatch() {
	if len(is.unsent)+len(is.answers) == 0 {
		return
	}
	if is.mesh.Steady() < is.dueAt {
		is.mesh.WakeBy(is.dueAt)
		return
	}
	is.dueAt = is.mesh.Steady() + is.cfg.Genesis.Tick().Of(batchEvery)
	for _, p := range is.mesh.Peers().Linked() {
		if !p.IsRelay() && p.Heard() {
			sendVouchers(p, is.batch(p.Node, p.Beat.Routes))
		}
	}
	is.courier.take(is.cfg.Self, is.batch(is.cfg.Self, is.courier.routes))
	is.unsent = is.unsent[:0]
	clear(is.answers)
}

func (is *issuer) batch(builder genesis.Node, routes set.Bitmap) []wire.Voucher {
	batch := is.answers[builder]
	for _, v := range is.unsent {
		if routes.Has(v.Relay) {
			batch = append(batch, v)
		}
	}
	return batch
}

func sendVouchers(to *peers.Peer, list []wire.Voucher) {
	for part := range slices.Chunk(list, wire.MaxVouchers) {
		to.Send(&wire.Vouchers{List: part})
	}
}
