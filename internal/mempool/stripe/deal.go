package stripe

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Stripes cost a hop, and half as many bytes again. So an export goes whole unless it passes all of these. See journal/stripes.md.
const (
	// Its copies would take the line for longer than a hop does.
	wholeWithin set.Ticks = 0.3
	// It is over usualParts times a builder's part of the rating. Otherwise the bearers' lines are as busy as the dealer's.
	usualParts = 2
	// It is over leastBytes, which are four usual proofs. Its proof goes to everybody anyway.
	leastBytes = 512 << 10
	// With fewer than leastBearers, none could fail.
	leastBearers = 3
)

// A Deal is an export in stripes. As an event, it is for Striper.Send.
type Deal struct {
	Head    *wire.Striped
	Proof   *wire.Proof
	Bearers []*peers.Peer // one for each stripe

	stripes []*wire.Stripe
	at      time.Duration
	given   map[genesis.Node]int // stripes that each bearer has pulled
}

// Deals reports whether an export for some builders is better sent in stripes. If so it begins to cut it, and a *Deal will follow.
func (s *Striper) Deals(export *wire.Export, proven *wire.Proof, to []*peers.Peer) bool {
	if len(to) < leastBearers || len(to) > wire.MaxStripes {
		return false
	}
	head, part := headOf(export, len(to)), int(s.mesh.Rated().RatedPerTick())*item.TypicalSize/len(s.g.Builders)
	if head.Bytes <= max(s.lineBytes(wholeWithin)/len(to), usualParts*part, leastBytes) || head.StripeBytes() > wire.MaxStripeBytes {
		return false
	}
	s.mesh.Emit(core.Task{Lane: core.LaneTick, Run: func(proof.System) core.Event {
		d := &Deal{Proof: proven, Bearers: to, given: map[genesis.Node]int{}}
		d.Head, d.stripes = Cut(export, len(to))
		return d
	}})
	return true
}

// Send gives each bearer its stripe. The caller must send each the head, and then the proof.
func (s *Striper) Send(d *Deal) {
	d.at, s.dealt = s.mesh.Steady(), append(s.dealt, d)
	var all set.Bitmap
	for _, p := range d.Bearers {
		all.Add(p.Node - len(s.g.Relays))
	}
	for i, p := range d.Bearers {
		if own := *d.stripes[i]; p.Link != nil {
			own.For = all
			p.Send(&own)
		}
	}
}

// answer sends a bearer what it asks for, up to as many stripes of each deal as rebuild it.
func (s *Striper) answer(p *peers.Peer, pull *wire.StripePull) {
	for _, d := range s.dealt {
		if !slices.Contains(d.Bearers, p) {
			continue
		}
		for _, stripe := range d.stripes {
			if d.given[p.Node] < d.Head.Needed() && slices.Contains(pull.Stripes, stripe.Hash) {
				d.given[p.Node]++
				p.Send(stripe)
			}
		}
	}
}
