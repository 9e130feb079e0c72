package builder

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// heldFor is how long a voucher waits for others of its segment. Most come within a round trip.
	heldFor set.Ticks = 0.5
	// readTicks is how many ticks' worth of one builder's vouchers are read in a tick. More come only after a stall, or from a liar.
	readTicks = 4
)

// A courier passes every builder's vouchers on to this one's feeds: each feed's own, and those of the feed's peers.
// It can't check a tag. So it passes a segment's on as soon as they may be enough, and again as soon as they must be.
//
// Invariant: its routes follow from the links alone, and are used whether or not anything is late. It takes one voucher
// from each builder for each fresh cell, and for each of a fixed number of others that are asked about in a tick.
type courier struct {
	cfg  core.Config
	mesh *mesh.Mesh

	// These are as of this tick.
	routes    set.Bitmap                     // the feeds, and their peers
	via       map[genesis.Node][]*peers.Peer // for each of those: the relay itself if it is a feed, and otherwise the feeds that link to it
	unvouched []wire.Unvouched

	read    map[genesis.Node]int // in this tick, by their makers
	bundles map[wire.Unvouched]*bundle
	holding []*bundle // those with vouchers held, and some that have since been released
	outbox  map[*peers.Peer][]wire.Voucher
}

// A bundle is one segment's vouchers.
type bundle struct {
	relay     genesis.Node
	makers    set.Bitmap // by builder
	held      []wire.Voucher
	heldSince time.Duration
	listed    bool   // in holding
	until     uint64 // the tick after which it is forgotten
}

func newCourier(cfg core.Config, m *mesh.Mesh) *courier {
	return &courier{
		cfg: cfg, mesh: m, via: map[genesis.Node][]*peers.Peer{},
		read: map[genesis.Node]int{}, bundles: map[wire.Unvouched]*bundle{}, outbox: map[*peers.Peer][]wire.Voucher{},
	}
}

// tick reads the feeds' last beats, before the builder sends its own.
func (c *courier) tick() {
	maps.DeleteFunc(c.bundles, func(_ wire.Unvouched, b *bundle) bool { return b.until < c.mesh.Ticks() })
	feeds := slices.DeleteFunc(slices.Clone(c.mesh.Peers().Linked()), func(p *peers.Peer) bool { return !p.IsRelay() })
	c.routes = nil
	clear(c.via)
	clear(c.read)
	for _, p := range feeds {
		c.routes.Add(p.Node)
		c.via[p.Node] = []*peers.Peer{p}
	}
	feeds = slices.DeleteFunc(feeds, func(p *peers.Peer) bool { return !p.Heard() })
	for _, p := range feeds {
		for relay := range p.Beat.Routes.First(overlay.MaxRelayLinks).All() {
			if via := c.via[relay]; via == nil || via[0].Node != relay {
				c.routes.Add(relay)
				c.via[relay] = append(via, p)
			}
		}
	}
	c.chooseUnvouched(feeds)
}

// chooseUnvouched lets the feeds choose in turn, from a place that moves on with each tick.
func (c *courier) chooseUnvouched(feeds []*peers.Peer) {
	c.unvouched = nil
	chosen, most := map[wire.Unvouched]bool{}, wire.MaxUnvouched(c.cfg.Genesis)
	longest := 0
	for _, p := range feeds {
		longest = max(longest, len(p.Beat.Unvouched))
	}
	for turn := 0; turn < longest && len(c.unvouched) < most; turn++ {
		for i := range feeds {
			p := feeds[(i+int(c.mesh.Ticks()))%len(feeds)]
			if turn >= len(p.Beat.Unvouched) || len(c.unvouched) == most {
				continue
			}
			if u := p.Beat.Unvouched[turn]; !chosen[u] && slices.Contains(c.via[u.Relay], p) {
				if old := c.bundles[u]; old != nil {
					c.release(old)
				}
				chosen[u], c.unvouched = true, append(c.unvouched, u)
				c.open(u)
			}
		}
	}
}

// open begins a bundle. It outlasts its row's freshness, or a builder could fill one after another.
func (c *courier) open(u wire.Unvouched) *bundle {
	c.bundles[u] = &bundle{relay: u.Relay, until: c.mesh.Ticks() + pool.FreshTicks + 2}
	return c.bundles[u]
}

// take holds the vouchers that a builder has made. A feed whose client may be waiting gets its own at once.
func (c *courier) take(maker genesis.Node, list []wire.Voucher) {
	builders, index := c.mesh.Roster().Builders(), maker-len(c.cfg.Genesis.Relays)
	first, last := c.mesh.Pool().Young()
	list = list[:min(len(list), readTicks*(len(c.via)+wire.MaxUnvouched(c.cfg.Genesis))-c.read[maker])]
	c.read[maker] += len(list)
	for _, v := range list {
		u, fresh := wire.Unvouched{Relay: v.Relay, Row: v.Row}, first <= v.Row && v.Row <= last
		b := c.bundles[u]
		if b == nil && fresh && c.routes.Has(v.Relay) {
			b = c.open(u)
		}
		if b == nil || v.Builder != maker || b.makers.Has(index) {
			continue
		}
		b.makers.Add(index)
		count, via := b.makers.Len(), c.via[v.Relay]
		own := len(via) > 0 && via[0].Node == v.Relay
		if count > vouch.SurelyEnough(builders) && !own {
			continue
		}
		c.hold(b, v)
		if count == vouch.Enough(builders) || count == vouch.SurelyEnough(builders) {
			if c.release(b); own && fresh {
				c.send(via[0])
			}
		}
	}
}

func (c *courier) hold(b *bundle, v wire.Voucher) {
	if len(b.held) == 0 {
		b.heldSince = c.mesh.Steady()
	}
	if b.held = append(b.held, v); !b.listed {
		b.listed, c.holding = true, append(c.holding, b)
	}
}

func (c *courier) release(b *bundle) {
	for _, p := range c.via[b.relay] {
		c.outbox[p] = append(c.outbox[p], b.held...)
	}
	b.held = b.held[:0]
}

func (c *courier) send(feed *peers.Peer) {
	if feed.Link != nil {
		sendVouchers(feed, c.outbox[feed])
	}
	delete(c.outbox, feed)
}

// wake sends each feed one batch.
func (c *courier) wake() {
	c.holding = slices.DeleteFunc(c.holding, func(b *bundle) bool {
		if c.mesh.Steady()-b.heldSince >= c.cfg.Genesis.Tick().Of(heldFor) {
			c.release(b)
		}
		if b.listed = len(b.held) > 0; !b.listed {
			b.held = nil
		}
		return !b.listed
	})
	for _, p := range c.mesh.Peers().Linked() {
		c.send(p)
	}
	clear(c.outbox)
}
