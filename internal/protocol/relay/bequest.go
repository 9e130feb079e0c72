package relay

import (
	"errors"
	"math"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// A relay's keepers may be removed with it, or be builders, which salvage nothing. So once its term is over, it
// bequeaths to members, its heirs, the segments that no member is known to keep. They salvage the items.
//
// Invariant: a former key gains nothing by that over a stranger. Its segments never become live, an
// heir's application is asked about each item, and they take only the room that clients and kept segments leave.

const (
	// heirsNeeded is more than one liar.
	heirsNeeded = receiptsNeeded
	// MaxBequests wait at one heir.
	MaxBequests = 4
	// bequestBytes is the most that one has in bodies, beyond its first segment.
	bequestBytes = 1 << 20
)

// MaxBequestBytes bounds an encoded one: its bodies, a proof, and heads and names for over an hour of rows.
func MaxBequestBytes(g *genesis.Genesis) int {
	return bequestBytes + g.SegmentCeiling()*item.MaxSize + g.ProofSizes().Most + 1<<20
}

// A Bequest is an aggregate of one relay's column, in which the open rows are whole.
type Bequest struct{ proof.Input }

// estate is a relay's part in bequests, on either side.
type estate struct {
	heirs     map[set.Name][]genesis.Node // that have taken each of its segments
	inherited []*legacy
}

// A legacy is what is left to salvage of one seat's bequest.
type legacy struct {
	from     genesis.Node
	under    proof.Input
	segments []*set.Segment
	salvaged int // of the first of those
	declined map[item.ID]bool
}

// Bequest returns what a relay whose term is over has for a member, if anything.
func (r *Relay) Bequest(heir genesis.Node) (_ Bequest, ok bool) {
	if !r.termIsOver() {
		return Bequest{}, false
	}
	var segments []*set.Segment
	bytes := 0
	for s := range r.saved.Column.Set.Segments() {
		heirs, safe := r.heirs[s.Name()], len(r.receipts[wire.VersionOf(s)]) > 0 || r.mesh.Follower().Settling(s) != nil
		if safe || s.Expiry() <= r.mesh.Time() || len(heirs) >= heirsNeeded || slices.Contains(heirs, heir) || bytes > bequestBytes {
			continue
		}
		segments = append(segments, s)
		for _, body := range s.Items() {
			bytes += len(body)
		}
	}
	b := Bequest{r.saved.Column.Input()}
	b.Open, _ = set.Of(segments...) // they come from a set
	return b, len(segments) > 0
}

// Bequeathed notes that a member has taken one.
func (r *Relay) Bequeathed(heir genesis.Node, b Bequest) {
	if r.heirs == nil {
		r.heirs = map[set.Name][]genesis.Node{}
	}
	for s := range b.Open.Segments() {
		r.heirs[s.Name()] = append(r.heirs[s.Name()], heir)
	}
}

// MayInherit reports whether the relay would take a bequest from a seat now.
func (r *Relay) MayInherit(from genesis.Node) bool {
	return r.notReady() == "" && r.cfg.Genesis.Seat(from).Shard == r.seat.Shard && len(r.inherited) < MaxBequests &&
		!slices.ContainsFunc(r.inherited, func(l *legacy) bool { return l.from == from })
}

// Inherit takes a bequest that OpenBequest has returned, but for some items, if it may.
func (r *Relay) Inherit(from genesis.Node, b Bequest, declined map[item.ID]bool) bool {
	if !r.MayInherit(from) {
		return false
	}
	kept := func(s *set.Segment) bool { return r.mesh.Keeper().Keeps(s) } // it is carried or salvaged already
	r.inherited = append(r.inherited, &legacy{from, b.Input, slices.DeleteFunc(slices.Collect(b.Open.Segments()), kept), 0, declined})
	return true
}

// salvageInherited takes the bequests in turn, with what salvageKept has left of a tick's places.
func (r *Relay) salvageInherited(places *int) {
	horizon := r.cfg.Genesis.Tick().Horizon(r.mesh.Row())
	for range len(r.inherited) {
		l := r.inherited[0]
		passes := func(id item.ID, body item.Body) bool {
			story, _ := r.stories.tell(id)
			return l.declined[id] || body.Expiry() > horizon || story.State == core.StateCovered || story.State == core.StateIncluded
		}
		for len(l.segments) > 0 && r.salvageSpare(l.segments[0], l.under, &l.salvaged, places, passes) {
			l.segments, l.salvaged = l.segments[1:], 0
		}
		if r.inherited = slices.Delete(r.inherited, 0, 1); len(l.segments) > 0 {
			r.inherited = append(r.inherited, l)
			return
		}
	}
}

// Bytes encodes a bequest.
func (b Bequest) Bytes() []byte {
	w := codec.AppendTo(nil)
	w.Int(int64(b.Cutoff))
	w.Count(len(b.Heads))
	var last set.Tick
	for _, h := range b.Heads {
		w.Row(h.RowID, &last)
		w.Bytes(h.Root[:])
	}
	w.Segments(slices.Collect(b.Open.Segments()))
	w.Proof(b.Proof)
	return w.Buffer()
}

// OpenBequest decodes one, and checks that it has only a seat's segments, whole, under a valid proof.
func OpenBequest(encoded []byte, seat genesis.Seat, system proof.System) (b Bequest, err error) {
	r := codec.NewReader(encoded)
	b.Cutoff = item.Time(r.Int())
	var last set.Tick
	for range r.Count("heads", len(encoded), len(item.Hash{})) {
		b.Heads = append(b.Heads, set.Head{RowID: r.Row(&last, set.MaxShards), Root: r.Hash()})
	}
	segments := r.Segments(codec.SegmentLimits{Origins: set.MaxOrigins, Items: math.MaxUint16, Bytes: len(encoded)})
	b.Proof = r.Proof()
	if err := r.Finish(); err != nil {
		return Bequest{}, err
	}
	foreign := func(s *set.Segment) bool {
		return s.IsStub() || s.Name().Shard != seat.Shard || s.Name().Origin != seat.Origin
	}
	if b.Open, err = set.Of(segments...); err != nil {
		return Bequest{}, err
	}
	if slices.ContainsFunc(segments, foreign) || slices.ContainsFunc(b.Open.Rows(), func(r *set.Row) bool { return !slices.Contains(b.Heads, r.Head()) }) {
		return Bequest{}, errors.New("a segment is not the seat's, or not under the proof")
	}
	return b, system.Verify(b.Statement(), b.Proof)
}
