package builder

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// batchEvery is the least time between a builder's batches of vouchers.
	batchEvery set.Ticks = 0.125
	// A batch goes early once it has vouchers for one in earlyPart of its recipient's feeds, since that builder's export has then been synced. At most earlyInTick do.
	earlyPart, earlyInTick = 8, 4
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

	synced     map[set.RowID]set.Bitmap // of the rows that have live cells
	recipients []recipient              // by builder, this one among them
	waiting    bool                     // some have unsent vouchers
	early      []int                    // those whose batches go at the end of this step
	dueAt      time.Duration            // the next batch for all, at the soonest
}

// A recipient is a builder that passes vouchers on.
type recipient struct {
	routes, feeds   set.Bitmap
	unsent          []wire.Voucher
	fed, own        int // how many feeds it has, and how many of the unsent are theirs
	early, answered int // batches and beats, in this tick
}

func newIssuer(cfg core.Config, m *mesh.Mesh, keys *vouch.Keys, c *courier) *issuer {
	return &issuer{cfg: cfg, mesh: m, keys: keys, courier: c, synced: map[set.RowID]set.Bitmap{}, recipients: make([]recipient, len(cfg.Genesis.Builders))}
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
	if is.synced[name.Row()] = origins; !is.mesh.Pool().Fresh(name.Row()) {
		return
	}
	v, ok := is.voucher(s)
	for i := range is.recipients {
		to := &is.recipients[i]
		if !ok || !to.routes.Has(v.Relay) {
			continue
		}
		to.unsent, is.waiting = append(to.unsent, v), true
		if !to.feeds.Has(v.Relay) {
			continue
		}
		if to.own++; to.own == max(1, to.fed/earlyPart) && to.early < earlyInTick {
			to.early, is.early = to.early+1, append(is.early, i)
		}
	}
}

// covered is for segments that have just become live. What was synced under their names before may have been other segments.
func (is *issuer) covered(segments []*set.Segment) {
	for _, s := range segments {
		is.synced[s.Name().Row()].Remove(s.Name().Origin)
	}
}

func (is *issuer) voucher(s *set.Segment) (v wire.Voucher, ok bool) {
	name := s.Name()
	v = wire.Voucher{Builder: is.cfg.Self, Relay: is.cfg.Genesis.RelayAt(genesis.Seat{Shard: name.Shard, Origin: name.Origin}), Row: name.Tick}
	v.Tag, ok = is.keys.VoucherTag(v.Relay, s.Digest())
	return v, ok
}

// heard takes a builder's beat, which may be this one's. It vouches again, in the next batch, for those that it has of the segments that the beat asks about.
func (is *issuer) heard(from genesis.Node, beat *wire.Beat) {
	to := &is.recipients[from-len(is.cfg.Genesis.Relays)]
	to.routes, to.feeds, to.fed = beat.Routes, to.feeds[:0], len(beat.Feeds)
	for _, feed := range beat.Feeds {
		to.feeds.Add(feed)
	}
	if len(beat.Unvouched) == 0 || to.answered >= answersInTick {
		return
	}
	to.answered++
	for _, u := range beat.Unvouched {
		if s := is.find(u); s != nil {
			if v, ok := is.voucher(s); ok {
				to.unsent, is.waiting = append(to.unsent, v), true
			}
		}
	}
}

// find returns a segment that is live and synced, or nil.
func (is *issuer) find(u wire.Unvouched) *set.Segment {
	if !is.cfg.Genesis.IsRelay(u.Relay) {
		return nil
	}
	seat := is.cfg.Genesis.Seat(u.Relay)
	if id := (set.RowID{Tick: u.Row, Shard: seat.Shard}); is.synced[id].Has(seat.Origin) {
		return is.mesh.Live(id.Cell(seat.Origin))
	}
	return nil
}

// tick comes after the courier's.
func (is *issuer) tick(feeds []genesis.Node) {
	for i := range is.recipients {
		is.recipients[i].early, is.recipients[i].answered = 0, 0
	}
	maps.DeleteFunc(is.synced, func(id set.RowID, _ set.Bitmap) bool { return is.mesh.Pool().Find(id).Live.Empty() })
	is.heard(is.cfg.Self, &wire.Beat{Feeds: feeds, Routes: is.courier.routes, Unvouched: is.courier.unvouched})
}

// sendBatches is for the end of each step.
func (is *issuer) sendBatches() {
	for _, i := range is.early {
		is.send(i)
	}
	switch is.early = is.early[:0]; {
	case !is.waiting:
	case is.mesh.Steady() < is.dueAt:
		is.mesh.WakeBy(is.dueAt)
	default:
		is.waiting, is.dueAt = false, is.mesh.Steady()+is.cfg.Genesis.Tick().Of(batchEvery)
		for i := range is.recipients {
			is.send(i)
		}
	}
}

func (is *issuer) send(index int) {
	to, n := &is.recipients[index], len(is.cfg.Genesis.Relays)+index
	if p := is.mesh.Peers().Find(n); n == is.cfg.Self {
		is.courier.take(n, to.unsent)
	} else if p != nil && p.Heard() {
		sendVouchers(p, to.unsent)
	}
	to.unsent, to.own = nil, 0
}

func sendVouchers(to *peers.Peer, list []wire.Voucher) {
	for part := range slices.Chunk(list, wire.MaxVouchers) {
		to.Send(&wire.Vouchers{List: part})
	}
}
