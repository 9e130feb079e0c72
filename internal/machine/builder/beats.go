package builder

import (
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
)

// Beat tells a feed what the builder has of it, and another builder whose pledges and vouchers this one passes on.
func (b role) Beat(p *peers.Peer, beat *wire.Beat) {
	b.courier.Beat(p, beat)
	if b.mesh.Clock().Confirmed() && !b.seconded {
		beat.Lead = 0
	}
	beat.Aligns, beat.Roomy, beat.Leave = b.schedule.aligned, b.roomy(), b.schedule.leaves(p)
	if !p.IsRelay() {
		beat.Shedding, beat.Starved = b.relief.shed > 0, b.relief.wantsEveryExport()
		watch := b.Watch()
		beat.Feeds, beat.Since = b.feeds, watch.Since
		if tip := b.mesh.Chain().Tip(); tip != nil {
			beat.Anchored = watch.Vouches(tip.Head, beat.Time)
			if tip.Head.Date().Sub(watch.Since) >= b.cfg.Genesis.Tick().Length() { // Since moves as the clock slews
				beat.Since = 0
			}
		}
		return
	}
	beat.Shedding = b.relief.shed > 0 || b.mesh.Peers().DownlinkFull()
	if _, behind := b.mesh.Behind(); !behind && b.mesh.Clock().Trusted() {
		terms := b.budget.Terms()
		beat.Report = &wire.Report{Reached: b.mesh.Reached(b.cfg.Genesis.Seat(p.Node)), Level: wire.Thousandths(terms.Level), Spare: wire.Thousandths(terms.Spare)}
		b.schedule.tell(p.Node, beat.Report)
		beat.Report.Strays = b.needsMesh(p)
	}
}

// listFeeds is for each tick's beats.
func (b *Builder) listFeeds() {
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
