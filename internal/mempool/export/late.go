package export

import (
	"maps"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/fold"
	"github.com/tidewater-chain/tidewater/set"
)

// A builder hands on up to lateInputs of latecomers' proofs in a tick, with lateBytes in all, and an export has as much room for other builders'.
const lateInputs, lateBytes = 4, 32 << 10

// latecomers are the proofs that miss a cut. They go in the builder's next export, and meanwhile another builder's may take them.
//
// Invariant: what other builders hand on has room of its own, so they can crowd out only each other.
type latecomers struct {
	missing       map[genesis.Node]offered // until the proof lands, or the next tick but one
	inputs, bytes int                      // that other builders have in the export that is being filled
}

type offered struct {
	set.Name
	since uint64
}

func (l *latecomers) forget(ticks uint64) {
	maps.DeleteFunc(l.missing, func(_ genesis.Node, o offered) bool { return ticks-o.since > 1 })
}

func (l *latecomers) landed(c fold.Claim) {
	if o, ok := l.missing[c.Peer()]; ok && c.Origins(o.Row()).Has(o.Origin) {
		delete(l.missing, c.Peer())
	}
}

// Missing reports whether some feed has offered a segment that it has yet to prove.
func (x *Exporter) Missing() bool { return len(x.latecomers.missing) > 0 }

// Latecomers returns some of the feeds' own segments that have landed since the last export's root was begun.
func (x *Exporter) Latecomers() (e fold.Extract) {
	room := lateBytes
	for _, p := range x.waiting {
		if weight := weigh(p.segments); !p.forwarded && 0 < weight && weight <= room && len(e.Inputs) < lateInputs {
			e, room = e.Join(fold.From(p.claim, p.segments)), room-weight
		}
	}
	return e
}

// Forward takes another builder's latecomers, which a claim has, and reports whether there is room for them.
func (x *Exporter) Forward(c fold.Claim, segments []*set.Segment) bool {
	l, weight := &x.latecomers, weigh(segments)
	if len(segments) == 0 || l.inputs == lateInputs || l.bytes+weight > lateBytes {
		return false
	}
	l.inputs, l.bytes = l.inputs+1, l.bytes+weight
	x.waiting = append(x.waiting, piece{claim: c, input: c, segments: segments, since: x.ticks, forwarded: true})
	x.advance()
	return true
}

func weigh(segments []*set.Segment) (weight int) {
	for _, s := range segments {
		weight += wire.Weight(s)
	}
	return weight
}
