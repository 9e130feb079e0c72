package builder

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/internal/mempool/stripe"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// usualUplink is a builder's line in bytes a second, unless its operator has said.
	usualUplink = 125e6
	// longestLine is about the most by which the ways to two builders differ. To spread an export's copies over more would gain nothing.
	longestLine set.Ticks = 0.16
)

// line sends the copies of a proof in turn, the farthest builder's first. Copies that share
// the uplink would all leave when the last does, and the farthest would then have its whole way to go.
//
// Invariant: a builder that claims to be far delays each of the others by one copy, and no copy waits longer than longestLine.
type line struct {
	tick   set.Cadence
	uplink float64 // in bytes a second
	turns  []turn  // by time

	striper *stripe.Striper // or nil, for a line that sends all whole
}

type turn struct {
	at     time.Duration
	to     *peers.Peer
	link   *peers.Link
	export wire.Message // or the head of its stripes
	proof  *wire.Proof
}

// add lines up a copy for each of some linked peers, or has a large export cut into stripes.
func (l *line) add(now time.Duration, to []*peers.Peer, a proof.Aggregate, late ...wire.Cells) {
	export, proof := &wire.Export{Cutoff: a.Cutoff, Set: a.Set, Late: late}, &wire.Proof{Proof: a.Proof}
	if l.striper == nil || !l.striper.Deals(export, proof, to) {
		l.queue(now, to, export, proof)
	}
}

// deal sends an export's stripes first, since they have another hop to make.
func (l *line) deal(now time.Duration, d *stripe.Deal) {
	l.striper.Send(d)
	linked := slices.DeleteFunc(slices.Clone(d.Bearers), func(p *peers.Peer) bool { return p.Link == nil })
	l.queue(now+min(l.takes(d.Head.StripeBytes()*len(linked)), l.tick.Of(longestLine)/2), linked, d.Head, d.Proof)
}

func (l *line) takes(bytes int) time.Duration {
	return time.Duration(float64(bytes) / l.uplink * float64(time.Second))
}

func (l *line) queue(now time.Duration, to []*peers.Peer, export wire.Message, proof *wire.Proof) {
	each := min(l.takes(wire.Split(export).Bodies+wire.Split(proof).Proof), l.tick.Of(longestLine)/time.Duration(max(1, len(to))))
	slices.SortStableFunc(to, func(p, q *peers.Peer) int { return cmp.Compare(oneWay(q), oneWay(p)) })
	for i, p := range to {
		l.turns = append(l.turns, turn{now + time.Duration(max(0, i-1))*each, p, p.Link, export, proof}) // two at first, so that the uplink never idles
	}
	slices.SortStableFunc(l.turns, func(s, t turn) int { return cmp.Compare(s.at, t.at) })
}

// pace sends the copies whose turns have come, and says when the next one's will, if there is one.
func (l *line) pace(now time.Duration) (next time.Duration, more bool) {
	for len(l.turns) > 0 {
		t := l.turns[0]
		if now < t.at {
			return t.at, true
		}
		if l.turns = slices.Delete(l.turns, 0, 1); t.to.Link == t.link {
			t.to.Send(t.export)
			t.to.Send(t.proof)
		}
	}
	return 0, false
}

// LineBusyUntil is when, by the steady clock, the last copy of an export is to leave; or 0 if none waits.
func (b *Builder) LineBusyUntil() time.Duration {
	if turns := b.exchange.line.turns; len(turns) > 0 {
		return turns[len(turns)-1].at
	}
	return 0
}

// oneWay is how far off a linked peer is, apart from any queues. The peer can make it seem anything.
func oneWay(p *peers.Peer) time.Duration { return (p.RoundTrip - p.In.Wait - p.Out.Wait) / 2 }
