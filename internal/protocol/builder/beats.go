package builder

import (
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/backfill"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/set"
)

// vouchersInTick is how many of a builder's beats have their vouchers passed on: its tick's, and one that was held up.
const vouchersInTick = 2

// Beat tells a feed what the builders have of it, and another builder what this one has of that one's feeds.
func (b role) Beat(p *peers.Peer, beat *wire.Beat) {
	if !b.seconded {
		beat.Lead = 0
	}
	if !p.IsRelay() {
		beat.Feeds, beat.Fresh = b.feeds, true
		if tip := b.mesh.Follower().Tip(); tip != nil {
			watch := b.Watch()
			beat.Anchored = watch.Vouches(tip.Head, beat.Time)
			beat.Fresh = tip.Head.Date().Sub(watch.Since) < b.cfg.Genesis.Tick().Length() // Since moves as the clock slews
		}
		if p.Beat != nil {
			beat.Vouchers = b.vouch(p.Beat.Feeds)
		}
		return
	}
	to := b.partner(p)
	beat.Vouchers, to.vouchers = to.vouchers, nil
	for _, v := range b.vouch([]genesis.Node{p.Node}) {
		beat.Vouchers = append(beat.Vouchers, wire.Voucher{Node: b.cfg.Self, Row: v.Row, Tag: v.Tag})
	}
	if _, behind := b.mesh.Behind(); !behind && b.mesh.Clock().Trusted() {
		terms := b.budget.Terms()
		beat.Report = &wire.Report{Reached: b.mesh.Reached(b.cfg.Genesis.Seat(p.Node)), Level: wire.Thousandths(terms.Level), Spare: wire.Thousandths(terms.Spare)}
	}
}

// listFeeds is for each tick's beats.
func (b *Builder) listFeeds() {
	maps.DeleteFunc(b.synced, func(id set.RowID, _ set.Bitmap) bool { return id.Tick < b.shards[id.Shard].judged })
	b.feeds = nil
	for i := range b.shards {
		b.shards[i].feeds = nil
	}
	for _, p := range b.mesh.Peers().Linked() {
		if p.IsRelay() {
			s := &b.shards[b.cfg.Genesis.Seat(p.Node).Shard]
			b.feeds, s.feeds = append(b.feeds, p.Node), append(s.feeds, p)
		}
	}
}

// vouchFor takes segments that the builder has synced under a verified proof, in this life or an earlier one. It vouches for no others.
func (b *Builder) vouchFor(segments []*set.Segment) {
	for _, s := range segments {
		origins := b.synced[s.Name().Row()]
		origins.Add(s.Name().Origin)
		b.synced[s.Name().Row()] = origins
	}
}

// vouch is for those of some relays whose segments in the rows that have just fallen due have come, by any way.
func (b *Builder) vouch(relays []genesis.Node) (vouchers []wire.Voucher) {
	for _, relay := range relays {
		if !b.cfg.Genesis.IsRelay(relay) {
			continue
		}
		seat := b.cfg.Genesis.Seat(relay)
		if s := &b.shards[seat.Shard]; b.synced[set.RowID{Tick: s.judged, Shard: seat.Shard}].Has(seat.Origin) {
			if tag, ok := b.keys.Tag(relay, s.judged); ok {
				vouchers = append(vouchers, wire.Voucher{Node: relay, Row: s.judged, Tag: tag})
			}
		}
	}
	return vouchers
}

// takeVouchers keeps those in a builder's beat for the next beats to their feeds.
func (b *Builder) takeVouchers(p *peers.Peer) {
	from, last := b.partner(p), -1
	if len(p.Beat.Vouchers) == 0 || from.vouched >= vouchersInTick {
		return
	}
	from.vouched++
	for _, v := range p.Beat.Vouchers {
		if feed := b.mesh.Peers().Find(v.Node); feed != nil && feed.IsRelay() && v.Node > last {
			to := b.partner(feed)
			last, to.vouchers = v.Node, append(to.vouchers, wire.Voucher{Node: p.Node, Row: v.Row, Tag: v.Tag})
		}
	}
}

// passVouchers sends the feeds what has come for them, once every builder has had a tick in which to vouch for a row.
func (b *Builder) passVouchers() {
	for index := range b.shards {
		s, id := &b.shards[index], set.RowID{Tick: b.mesh.Row(), Shard: index}
		for !b.backfill.Older(id, backfill.VouchedAge) {
			id.Tick--
		}
		if id.Tick == s.passed {
			continue
		}
		s.passed = id.Tick
		for _, p := range s.feeds {
			if p.Link != nil && slices.ContainsFunc(b.partner(p).vouchers, func(v wire.Voucher) bool { return v.Row == id.Tick }) {
				b.mesh.Beat(p)
			}
		}
	}
}
