// Package courier brings a relay the builders' vouchers for its segments.
//
// Each builder makes them (issuer.go), and sends them to the builders that have a route to that relay. Those pass them to their feeds (courier.go).
// A feed counts its own (collector.go), and holds those of its peers, whose own builders may fail them (forwarder.go).
//
// Invariant: no single builder or peer can stop a relay's vouchers, and lateness adds only a bounded number of messages.
package courier

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/pool"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
	"github.com/tidewater-chain/tidewater/set"
)

// readTicks is how many ticks' worth of one builder's vouchers are read in a tick. More come only after a stall, or from a liar.
const readTicks = 4

// A Courier is a builder's part. It passes every builder's vouchers on to this one's feeds: each feed's own, and those of the feed's peers.
// A message costs as much as hundreds of vouchers. So a feed is sent one as soon as its own may be enough, and the rest
// ride with that message or with a beat. Only an express route's go sooner. The courier can't check a tag.
//
// Invariant: its routes follow from the links alone, and are used whether or not anything is late. It takes one voucher
// from each builder for each fresh cell, and for each of a fixed number of others that are asked about in a tick.
type Courier struct {
	cfg    core.Config
	mesh   *mesh.Mesh
	issuer *issuer

	// These are as of this tick.
	feeds, routes set.Bitmap  // the routes are the feeds, and their peers
	express       set.Bitmap  // those of the routes that the usual message has failed
	via           [][]*parcel // by relay: its own if it is a feed, and otherwise those of the feeds that link to it
	unvouched     []wire.Unvouched

	parcels []*parcel // one for each feed
	ready   []*parcel // those that go once the present batch has been read
	read    []int     // in this tick, by builder
	fresh   map[set.Tick]*rowCount
	asked   map[wire.Unvouched]*askedCount
	askers  set.Bitmap // the relays of those
}

// A parcel is the next message to a feed.
type parcel struct {
	feed *peers.Peer
	list []wire.Voucher
	due  bool // at the next wake
}

// A rowCount is the vouchers that have been taken for all the segments of one tick. A batch is one builder's, and so touches little of it.
type rowCount struct {
	vouched []set.Bitmap // relays, by builder
	counts  []int32      // by relay
}

// An askedCount is those taken for one segment since it was last asked about.
type askedCount struct {
	makers set.Bitmap
	at     uint64 // in ticks
}

// New returns a courier with no routes. Coming reports whether a segment that has not been synced is on its way to the disk.
func New(cfg core.Config, m *mesh.Mesh, keys *vouch.Keys, coming func(set.Name) bool) *Courier {
	c := &Courier{
		cfg: cfg, mesh: m, via: make([][]*parcel, len(cfg.Genesis.Relays)), read: make([]int, len(cfg.Genesis.Builders)),
		fresh: map[set.Tick]*rowCount{}, asked: map[wire.Unvouched]*askedCount{},
	}
	c.issuer = newIssuer(cfg, m, keys, c, coming)
	return c
}

// Covered is for segments that have just become live.
func (c *Courier) Covered(segments []*set.Segment) { c.issuer.covered(segments) }

// Synced takes segments that the builder has synced under a verified proof, in this life or an earlier one. It vouches for no others.
func (c *Courier) Synced(segments []*set.Segment) {
	for _, s := range segments {
		c.issuer.add(s)
	}
}

// Heard takes another builder's beat.
func (c *Courier) Heard(builder *peers.Peer) { c.issuer.heard(builder.Node, builder.Beat) }

// Flush is for the end of each step.
func (c *Courier) Flush() {
	c.issuer.release()
	c.issuer.sendBatches()
}

// Tick comes before the builder's beats, which list the routes.
func (c *Courier) Tick() {
	first, last := c.mesh.Pool().Young()
	maps.DeleteFunc(c.fresh, func(row set.Tick, _ *rowCount) bool { return row < first || row > last })
	maps.DeleteFunc(c.asked, func(_ wire.Unvouched, a *askedCount) bool { return a.at+pool.FreshTicks+2 < c.mesh.Ticks() }) // it outlasts its row's freshness
	clear(c.read)
	c.chooseUnvouched(c.reroute())
	c.askers = c.askers[:0]
	for u := range c.asked {
		c.askers.Add(u.Relay)
	}
	c.issuer.tick(&wire.Beat{Feeds: slices.Collect(c.feeds.All()), Routes: c.routes, Express: c.express, Unvouched: c.unvouched})
}

// reroute reads the feeds' last beats, and returns the parcels of the feeds that are heard.
func (c *Courier) reroute() (heard []*parcel) {
	for relay := range c.routes.All() {
		c.via[relay] = nil
	}
	var parcels []*parcel
	c.feeds, c.express = nil, nil
	for _, p := range c.mesh.Peers().Linked() {
		if p.IsRelay() {
			own := cmp.Or(c.parcelFor(p), &parcel{feed: p})
			c.feeds.Add(p.Node)
			if parcels, c.via[p.Node] = append(parcels, own), []*parcel{own}; p.Heard() {
				heard = append(heard, own)
			}
		}
	}
	c.parcels, c.routes = parcels, slices.Clone(c.feeds)
	for _, p := range heard {
		beat := p.feed.Beat
		if beat.Express.Has(p.feed.Node) {
			c.express.Add(p.feed.Node)
		}
		for relay := range beat.Routes.First(mostRoutes).Minus(c.feeds).All() {
			c.routes.Add(relay)
			if c.via[relay] = append(c.via[relay], p); beat.Express.Has(relay) {
				c.express.Add(relay)
			}
		}
	}
	return heard
}

// parcelFor returns nil for a peer that was no feed at the last tick.
func (c *Courier) parcelFor(feed *peers.Peer) *parcel {
	i, found := slices.BinarySearchFunc(c.parcels, feed.Node, func(p *parcel, n genesis.Node) int { return p.feed.Node - n })
	if !found || c.parcels[i].feed != feed {
		return nil
	}
	return c.parcels[i]
}

// chooseUnvouched lets the feeds choose in turn, from a place that moves on with each tick.
func (c *Courier) chooseUnvouched(heard []*parcel) {
	c.unvouched = nil
	chosen, most := map[wire.Unvouched]bool{}, wire.MaxUnvouched(c.cfg.Genesis)
	longest := 0
	for _, p := range heard {
		longest = max(longest, len(p.feed.Beat.Unvouched))
	}
	for turn := 0; turn < longest && len(c.unvouched) < most; turn++ {
		for i := range heard {
			p := heard[(i+int(c.mesh.Ticks()))%len(heard)]
			if turn >= len(p.feed.Beat.Unvouched) || len(c.unvouched) == most {
				continue
			}
			if u := p.feed.Beat.Unvouched[turn]; !chosen[u] && !c.justAsked(u) && c.routes.Has(u.Relay) && slices.Contains(c.via[u.Relay], p) {
				chosen[u], c.unvouched = true, append(c.unvouched, u)
				c.asked[wire.Unvouched{Relay: u.Relay, Row: u.Row}] = &askedCount{at: c.mesh.Ticks()}
			}
		}
	}
}

// justAsked reports whether a run's answers to the last tick's question may still be on their way. Its place is then better given to the next run.
func (c *Courier) justAsked(u wire.Unvouched) bool {
	a := c.asked[wire.Unvouched{Relay: u.Relay, Row: u.Row}]
	return u.Earlier != 0 && a != nil && a.at+1 == c.mesh.Ticks()
}

// Take passes on the vouchers that a builder has made.
func (c *Courier) Take(maker genesis.Node, list []wire.Voucher) {
	builders, index := c.mesh.Roster().Builders(), maker-len(c.cfg.Genesis.Relays)
	enough, surely := vouch.Enough(builders), vouch.SurelyEnough(builders)
	list = list[:min(len(list), readTicks*(c.routes.Len()+wire.MaxUnvouched(c.cfg.Genesis))-c.read[index])]
	c.read[index] += len(list)
	var row *rowCount
	for i, v := range list {
		if i == 0 || v.Row != list[i-1].Row {
			row = c.freshRow(v.Row)
		}
		if v.Builder != maker || !c.routes.Has(v.Relay) {
			continue
		}
		count, asked := c.count(index, v, row)
		own, express := c.feeds.Has(v.Relay), asked || c.express.Has(v.Relay)
		if count == 0 || count > surely && !own {
			continue
		}
		telling := count == enough || express && count == surely
		for _, p := range c.via[v.Relay] {
			p.list, p.due = append(p.list, v), p.due || express && (telling || own && count > enough)
			if own && row != nil && telling { // a client may be waiting
				c.ready = append(c.ready, p)
			}
		}
	}
	for _, p := range c.ready {
		p.send()
	}
	c.ready = c.ready[:0]
}

// freshRow returns nil for a tick that is not fresh.
func (c *Courier) freshRow(tick set.Tick) *rowCount {
	if first, last := c.mesh.Pool().Young(); tick < first || tick > last {
		return nil
	}
	if g := c.cfg.Genesis; c.fresh[tick] == nil {
		c.fresh[tick] = &rowCount{make([]set.Bitmap, len(g.Builders)), make([]int32, len(g.Relays))}
	}
	return c.fresh[tick]
}

// count returns how many vouchers a segment has with this one, or 0 if it is a repeat or is not expected.
func (c *Courier) count(builder int, v wire.Voucher, row *rowCount) (count int, asked bool) {
	if c.askers.Has(v.Relay) {
		if a := c.asked[wire.Unvouched{Relay: v.Relay, Row: v.Row}]; a != nil {
			if a.makers.Has(builder) {
				return 0, true
			}
			a.makers.Add(builder)
			return a.makers.Len(), true
		}
	}
	if row == nil || row.vouched[builder].Has(v.Relay) {
		return 0, false
	}
	row.vouched[builder].Add(v.Relay)
	row.counts[v.Relay]++
	return int(row.counts[v.Relay]), false
}

func (p *parcel) send() {
	if p.due = false; len(p.list) == 0 {
		return
	}
	if p.feed.Link != nil {
		vouch.Send(p.feed, p.list)
	}
	p.list = p.list[:0]
}

// Wake sends the express routes' vouchers.
func (c *Courier) Wake() {
	for _, p := range c.parcels {
		if p.due {
			p.send()
		}
	}
}

// Beat tells another builder of the routes. It first sends any peer the vouchers that wait for it, so that one write takes both.
func (c *Courier) Beat(to *peers.Peer, beat *wire.Beat) {
	if !to.IsRelay() {
		beat.Routes, beat.Express, beat.Unvouched = c.routes, c.express, c.unvouched
		c.issuer.send(to.Node)
	} else if p := c.parcelFor(to); p != nil {
		p.send()
	}
}
