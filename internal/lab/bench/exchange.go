package bench

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A peer that is a builder does for the subject what a healthy one would: it vouches for
// the subject's feeds, and exports its own feeds' segments. It never lacks anything, and so wants nothing.

// vouch fills in a beat, and sends vouchers for every route of the subject's. Only a relay could tell that the tags are made up.
func (p *peer) vouch(ctx context.Context, beat *wire.Beat) {
	beat.Sure, beat.Feeds = true, p.feeds
	vouchers := new(wire.Vouchers)
	for relay := range p.heard.Routes.All() {
		vouchers.List = append(vouchers.List, wire.Voucher{Builder: p.self, Relay: relay, Row: set.DefaultCadence.At(beat.Time) - 2})
	}
	p.send(ctx, vouchers)
}

// export sends the segments whose proofs have come from the builder's feeds since its last tick.
// It reports whether there were any, so that a proof must follow.
func (p *peer) export(ctx context.Context, at item.Time) bool {
	var segments []*set.Segment
	for _, feed := range p.feeds {
		closed := at.Add(-foldTime - roundTrip(feed, p.self)/2 - p.world.phases[feed])
		seat := p.genesis.Seat(feed)
		if s := p.world.segment(set.Name{Tick: set.DefaultCadence.At(closed), Shard: seat.Shard, Origin: seat.Origin}); s != nil {
			segments = append(segments, s)
		}
	}
	if segments == nil {
		return false
	}
	exported := must(set.Of(segments...))
	p.unproved = exported.Statement(at)
	p.send(ctx, &wire.Export{Cutoff: at, Set: exported})
	return true
}

// checkExport is for one of the subject's.
func (p *peer) checkExport(export *wire.Export, pr proof.Proof) error {
	if err := p.verifier.Verify(export.Set.Statement(export.Cutoff), pr); err != nil {
		return fmt.Errorf("the proof of the subject's export: %w", err)
	}
	p.imports.Add(1)
	return p.view.delivered(slices.Collect(export.Set.Segments()))
}
