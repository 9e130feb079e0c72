package courier

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/mesh"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/vouch"
)

// passedInTick bounds what one link has the relay send one peer, in messages, and in vouchers from every builder.
// An honest builder sends up to six batches in a tick, with one segment's vouchers between them and those that were asked for.
const passedInTick = 8

// mostRoutes bounds one feed's routes: its peers, and far relays behind those. No builder can check them,
// so a hostile tenth of the feeds adds about two fifths to a builder's vouchers.
const mostRoutes = 4 * overlay.MaxRelayLinks

// A forwarder holds the vouchers of a relay's peers, and passes them on to a peer that awaits them. One whose own builder serves it seldom does.
//
// A relay with no builder is far unless a feed brings its vouchers, and then names itself as a route to its peers. Those that have
// no builder either name it to theirs, so its vouchers come from any feed within two links.
type forwarder struct {
	cfg  core.Config
	mesh *mesh.Mesh

	passed map[[2]genesis.Node]int // in this tick, by sender and peer
	held   []held                  // oldest first
}

// held is a peer's vouchers, from one message.
type held struct {
	peer genesis.Node
	list []wire.Voucher
	tick uint64
}

func newForwarder(cfg core.Config, m *mesh.Mesh) *forwarder {
	return &forwarder{cfg: cfg, mesh: m, passed: map[[2]genesis.Node]int{}}
}

func (f *forwarder) tick() {
	clear(f.passed)
	f.held = slices.DeleteFunc(f.held, func(h held) bool { return h.tick+awaitAfter < f.mesh.Ticks() })
}

// relays yields the peers that are relays, and are heard.
func (f *forwarder) relays(yield func(*peers.Peer) bool) {
	for _, p := range f.mesh.Peers().Linked() {
		if p.IsRelay() && p.Heard() && !yield(p) {
			return
		}
	}
}

func (f *forwarder) fed() bool {
	return slices.ContainsFunc(f.mesh.Peers().Linked(), func(p *peers.Peer) bool { return !p.IsRelay() && p.Live() })
}

func far(p *peers.Peer) bool { return p.Beat.Routes.Has(p.Node) }

// hold takes from a message the vouchers that are for the relay's peers, and from a builder's those for the far relays behind them.
func (f *forwarder) hold(from *peers.Peer, list []wire.Voucher) {
	if from.IsRelay() && f.fed() {
		return
	}
	builders := len(f.cfg.Genesis.Builders)
	for p := range f.relays {
		if p == from || from.IsRelay() && !far(p) {
			continue
		}
		var theirs []wire.Voucher
		route := [2]genesis.Node{from.Node, p.Node}
		room := min(passedInTick*builders-f.passed[route], wire.MaxVouchers)
		for _, v := range list {
			if (v.Relay == p.Node || !from.IsRelay() && p.Beat.Routes.Has(v.Relay)) && len(theirs) < room {
				theirs = append(theirs, v)
			}
		}
		if theirs != nil {
			f.passed[route] += max(len(theirs), builders)
			f.held = append(f.held, held{p.Node, theirs, f.mesh.Ticks()})
			f.passOn(p)
		}
	}
}

// passOn sends a peer the vouchers that are held for it, if its last beat awaits them.
func (f *forwarder) passOn(p *peers.Peer) {
	if p.Beat == nil || !p.Beat.Awaits {
		return
	}
	var list []wire.Voucher
	f.held = slices.DeleteFunc(f.held, func(h held) bool {
		if h.peer == p.Node {
			list = append(list, h.list...)
		}
		return h.peer == p.Node
	})
	vouch.Send(p, list)
}

// beatToBuilder lists the relay's routes, and what they ask about.
func (f *forwarder) beatToBuilder(beat *wire.Beat) {
	for p := range f.relays {
		addRoute(beat, p, p.Node)
	}
	for turn := 1; turn <= overlay.MaxRelayLinks; turn++ { // so that liars crowd out nobody
		for p := range f.relays {
			for relay := range p.Beat.Routes.First(turn).Minus(beat.Routes).All() {
				if beat.Routes.Len() < mostRoutes && relay != f.cfg.Self {
					addRoute(beat, p, relay)
				}
			}
		}
	}
}

// beatToRelay lists the far peers of a relay that has no builder. One that finds itself there knows that no feed brings its vouchers.
func (f *forwarder) beatToRelay(beat *wire.Beat) {
	for p := range f.relays {
		if far(p) && !f.fed() {
			addRoute(beat, p, p.Node)
			beat.Awaits = true
		}
	}
}

// addRoute repeats what a peer's beat says of one relay.
func addRoute(beat *wire.Beat, by *peers.Peer, relay genesis.Node) {
	if beat.Routes.Add(relay); by.Beat.Express.Has(relay) {
		beat.Express.Add(relay)
	}
	if i := slices.IndexFunc(by.Beat.Unvouched, func(u wire.Unvouched) bool { return u.Relay == relay }); i >= 0 {
		beat.Unvouched = append(beat.Unvouched, by.Beat.Unvouched[i])
	}
}
