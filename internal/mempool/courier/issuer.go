package courier

import (
	"maps"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// A builder sends all the others together up to batchesInTick that go by themselves, and one of them up to linkBatches.
	batchesInTick, linkBatches = 80, 8
	// A batch goes early once it has vouchers for one in earlyPart of its recipient's feeds, since that builder's export has then been synced. At most earlyInTick do.
	earlyPart, earlyInTick = 8, 4
	// answersInTick is how many of another builder's beats have their requests answered: its tick's, and one that was held up.
	answersInTick = 2
)

// An issuer makes a builder's vouchers, and sends each to every builder that has a route to its relay.
// A batch goes by itself only for a feed of its recipient, an express route or a question. Other vouchers ride with the next batch or beat.
//
// Invariant: it vouches only for a live or decided segment that the builder has synced. It does so once
// unasked, and otherwise for at most so many segments in a tick as each builder may ask about.
type issuer struct {
	cfg     core.Config
	mesh    *mesh.Mesh
	keys    *vouch.Keys
	courier *Courier
	coming  func(set.Name) bool // see New

	synced     map[set.RowID]set.Bitmap    // of the rows that have live cells
	checks     map[set.RowID][]chain.Check // of the fresh ones, by origin. A segment is checked once, however often it is asked about
	unready    unready
	decided    decided
	recipients []recipient // by builder, this one among them
	pressing   set.Bitmap  // those of them whose batches may not wait for a beat
}

// A recipient is a builder that passes vouchers on.
type recipient struct {
	routes, feeds, express set.Bitmap
	unsent                 []wire.Voucher
	fed, own               int           // how many feeds it has, and how many of the unsent are theirs
	early, answered        int           // batches and beats, in this tick
	dueAt                  time.Duration // its next batch, at the soonest, unless that goes early
}

func newIssuer(cfg core.Config, m *mesh.Mesh, keys *vouch.Keys, c *Courier, coming func(set.Name) bool) *issuer {
	return &issuer{
		cfg: cfg, mesh: m, keys: keys, courier: c, coming: coming, unready: newUnready(cfg.Genesis),
		synced: map[set.RowID]set.Bitmap{}, checks: map[set.RowID][]chain.Check{}, recipients: make([]recipient, len(cfg.Genesis.Builders)),
	}
}

// vouch sends vouchers unasked only for a fresh segment. Most old ones come after a restart, and their relays have long had enough.
func (is *issuer) vouch(name set.Name, s *set.Segment) {
	origins := is.synced[name.Row()]
	origins.Add(name.Origin)
	if is.synced[name.Row()] = origins; !is.mesh.Pool().Fresh(name.Row()) {
		return
	}
	if is.checks[name.Row()] == nil {
		is.checks[name.Row()] = make([]chain.Check, is.cfg.Genesis.ShardSize(name.Shard))
	}
	is.checks[name.Row()][name.Origin] = is.mesh.Chain().Check(s)
	v, ok := is.voucher(name, s.Digest(), is.check(name))
	for i := range is.recipients {
		to := &is.recipients[i]
		if !ok || !to.routes.Has(v.Relay) {
			continue
		}
		if to.unsent = append(to.unsent, v); to.feeds.Has(v.Relay) {
			to.own++
		}
		if to.own > 0 || to.express.Has(v.Relay) {
			is.pressing.Add(i)
		}
	}
}

// covered is for segments that have just become live. What was synced under their names before may have been other segments.
func (is *issuer) covered(segments []*set.Segment) {
	for _, s := range segments {
		is.synced[s.Name().Row()].Remove(s.Name().Origin)
	}
}

// check is for a segment that the builder has vouched for. It says nothing of one that is no longer fresh.
func (is *issuer) check(name set.Name) chain.Check {
	if row := is.checks[name.Row()]; row != nil && is.mesh.Pool().Fresh(name.Row()) {
		return row[name.Origin]
	}
	return chain.Check{}
}

func (is *issuer) voucher(name set.Name, digest item.Hash, check chain.Check) (v wire.Voucher, ok bool) {
	v = wire.Voucher{Builder: is.cfg.Self, Relay: is.cfg.Genesis.RelayAt(genesis.Seat{Shard: name.Shard, Origin: name.Origin}), Row: name.Tick, Check: check}
	v.Tag, ok = is.keys.VoucherTag(v.Relay, digest, check)
	return v, ok
}

// heard takes a builder's beat, which may be this one's. It vouches again, in the next batch, for those that it has of the segments that the beat asks about.
func (is *issuer) heard(from genesis.Node, beat *wire.Beat) {
	index := from - len(is.cfg.Genesis.Relays)
	to := &is.recipients[index]
	to.routes, to.express, to.feeds, to.fed = beat.Routes, beat.Express, to.feeds[:0], len(beat.Feeds)
	for _, feed := range beat.Feeds {
		to.feeds.Add(feed)
	}
	if len(beat.Unvouched) == 0 || to.answered >= answersInTick {
		return
	}
	to.answered++
	run := make([]*set.Segment, 0, 1+wire.RunRows)
	for _, u := range beat.Unvouched {
		if !is.cfg.Genesis.IsRelay(u.Relay) {
			continue
		}
		if v, ok := is.answer(u, is.find(run[:0], u)); ok {
			to.unsent = append(to.unsent, v)
			is.pressing.Add(index)
		}
	}
}

// find fills an empty list with the segments that are asked about, if all are live and synced. Otherwise it takes only the youngest, if that one is.
func (is *issuer) find(run []*set.Segment, u wire.Unvouched) []*set.Segment {
	seat := is.cfg.Genesis.Seat(u.Relay)
	for row := range u.Rows {
		id := set.RowID{Tick: row, Shard: seat.Shard}
		if !is.synced[id].Has(seat.Origin) || is.mesh.Live(id.Cell(seat.Origin)) == nil {
			return run[:min(1, len(run))]
		}
		run = append(run, is.mesh.Live(id.Cell(seat.Origin)))
	}
	return run
}

// tick takes the builder's own routes.
func (is *issuer) tick(own *wire.Beat) {
	for i := range is.recipients {
		is.recipients[i].early, is.recipients[i].answered = 0, 0
	}
	maps.DeleteFunc(is.synced, func(id set.RowID, _ set.Bitmap) bool { return is.mesh.Pool().Find(id).Live.Empty() })
	maps.DeleteFunc(is.checks, func(id set.RowID, _ []chain.Check) bool { return !is.mesh.Pool().Fresh(id) })
	is.decided.forget(is.mesh.Chain().Witnessed().Height())
	is.review()
	is.heard(is.cfg.Self, own)
	is.send(is.cfg.Self)
}

// sendBatches is for the end of each step. It asks for no wake: a busy builder steps all the time, and an idle one's batches are seldom held.
func (is *issuer) sendBatches() {
	for i := range is.pressing.All() {
		to := &is.recipients[i]
		switch {
		case is.mesh.Steady() >= to.dueAt:
			to.dueAt = is.mesh.Steady() + is.cfg.Genesis.Tick().Of(max(set.Ticks(len(is.recipients))/batchesInTick, 1.0/linkBatches))
		case to.own >= max(1, to.fed/earlyPart) && to.early < earlyInTick:
			to.early++
		default:
			continue
		}
		is.send(len(is.cfg.Genesis.Relays) + i)
	}
}

// send sends a builder all that is waiting for it.
func (is *issuer) send(builder genesis.Node) {
	index := builder - len(is.cfg.Genesis.Relays)
	to := &is.recipients[index]
	if p := is.mesh.Peers().Find(builder); builder == is.cfg.Self {
		is.courier.Take(builder, to.unsent)
	} else if p != nil && p.Heard() {
		vouch.Send(p, to.unsent)
	}
	to.unsent, to.own = to.unsent[:0], 0
	is.pressing.Remove(index)
}
