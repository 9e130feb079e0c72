package node

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// rating tells the parts around the machine of each raise that the machine has heard of.
type rating struct {
	heard atomic.Pointer[roster.Roster]
	// sized make room for a rating. They do so as soon as it is granted, and on the loop.
	sized    []func(*genesis.Genesis)
	sizedFor int
}

func (r *rating) ceiling(tick set.Tick) int { return r.heard.Load().Ceiling(tick) }

// size adds parts that were made for the rating of genesis. It is called before the machine's first step.
func (r *rating) size(parts ...func(*genesis.Genesis)) { r.sized = append(r.sized, parts...) }

func (r *rating) hear(heard *roster.Roster) {
	r.heard.Store(heard)
	if g := heard.Highest(); g.RatedItemsPerS > max(r.sizedFor, heard.Genesis().RatedItemsPerS) {
		r.sizedFor = g.RatedItemsPerS
		for _, resize := range r.sized {
			resize(g)
		}
	}
}

func (n *node) proverFollowsRaises() bool {
	_, builtIn := n.prover.(*proof.StandIn)
	return builtIn || n.opts.ProverFollowsRaises
}

// withinFirstCeiling is for a relay whose prover follows no raise. An earlier life may have logged a bundle that no segment of this one
// can have, and that would hold up all the rest for good. It is left out once it has expired, and until then the relay doesn't start.
func withinFirstCeiling(g *genesis.Genesis, logged []core.Log, now item.Time) (fitting []core.Log, _ error) {
	for _, l := range logged {
		if len(l.Bodies) <= g.SegmentCeiling() {
			fitting = append(fitting, l)
		} else if slices.ContainsFunc(l.Bodies, func(body item.Body) bool { return body.Expiry() > now }) {
			return nil, fmt.Errorf("it has accepted a bundle of %d items, and without --prover-follows-raises a segment has at most %d: give that option again, or wait up to %v for the bundle to expire",
				len(l.Bodies), g.SegmentCeiling(), item.MaxLifetime)
		}
	}
	return fitting, nil
}
