// Package bequest takes segments that the mesh will not carry to the builders, who propose them (package orphan).
//
// The mesh has one segment for each name, and none that is void, and it has no link with a key that has left the roster.
// So whoever holds such segments, the giver, calls each builder, its heir. The giver lists what it has, the heir says
// which of those it lacks, and the giver sends them under a proof.
//
// Invariant: an heir promises nothing. The giver keeps the segments, and goes on listing them until they are settled or expire.
package bequest

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// MaxListed segments are in one offer. An heir looks them all up in one step.
	MaxListed = 2048
	// bequestBytes is the most that a bequest has in bodies and stubs, beyond its last segment.
	bequestBytes = 1 << 20
	// stubBytes is the most that a name and a digest take.
	stubBytes = 48
)

// MaxBytes bounds an encoded list or bequest: bodies and stubs, a proof, and heads and names for over an hour of rows.
func MaxBytes(g *genesis.Genesis) int {
	return bequestBytes + g.MostCeiling()*item.MaxSize + len(g.Relays)*stubBytes + g.ProofSizes().Most + 1<<20
}

// A Giver is one key of a seat.
type Giver struct {
	Seat genesis.Node
	Term set.Term
}

// An Asset is a whole segment, and a verified proof that has its row open. One with no proof is only listed, to learn who else holds it.
type Asset struct {
	*set.Segment
	Under *proof.Input
	// Inherited says that it came in a bequest, so the giver has not vouched for it.
	Inherited bool
	// Waits says that it links to a segment which the giver lacks, so the giver has not vouched for it either.
	Waits bool
}

// Under appends some segments that are under one proof.
func Under(assets []Asset, in proof.Input, segments []*set.Segment) []Asset {
	for _, s := range segments {
		assets = append(assets, Asset{Segment: s, Under: &in})
	}
	return assets
}

type (
	// An Offer is an effect: call a builder once. Offered follows.
	Offer struct {
		Heir   genesis.Node
		Assets []Asset
		// ListOnly says that the giver may send this heir no bequest yet.
		ListOnly bool
	}
	// Offered is an event at the giver.
	Offered struct {
		Offer
		Failed  bool
		Bytes   int        // of the bequest
		Lacking set.Bitmap // the places in the list of what the heir still lacks
	}
	// Received is an event at the heir. The bequest's proof has verified.
	Received struct {
		From Giver
		Bequest
	}
)

// List encodes the stubs of what is offered.
func (o Offer) List() []byte {
	w := codec.AppendTo(nil)
	w.Segments(o.Stubs())
	return w.Buffer()
}

// Stubs is what List encodes.
func (o Offer) Stubs() []*set.Segment {
	stubs := make([]*set.Segment, len(o.Assets))
	for i, a := range o.Assets {
		stubs[i] = set.Stub(a.Name(), a.Digest())
	}
	return stubs
}

// parseList decodes an offer's List.
func parseList(encoded []byte) ([]*set.Segment, error) {
	r := codec.NewReader(encoded)
	stubs := r.Segments(codec.SegmentLimits{Origins: set.MaxOrigins, Items: 1, Bytes: MaxListed * stubBytes, Count: MaxListed})
	return stubs, r.Finish()
}

// Draw makes a bequest of those assets that the heir lacks, by their places in the list, as far as one proof and its room reach.
// The bequest has no proof if the heir lacks none. The event is the outcome if the heir takes it.
func (o Offer) Draw(lacking set.Bitmap) (b Bequest, _ Offered) {
	var under *proof.Input
	var places []int
	for i, a := range o.Assets {
		if lacking.Has(i) && !o.ListOnly && a.Under != nil && a.Under == cmp.Or(under, a.Under) {
			under, places = a.Under, append(places, i)
		}
	}
	var whole []*set.Segment
	lacking, bytes, opened := slices.Clone(lacking), 0, map[set.RowID]bool{}
	for _, i := range places {
		if bytes > bequestBytes {
			break
		}
		s, row := o.Assets[i].Segment, o.Assets[i].Name().Row()
		if whole, bytes = append(whole, s), bytes+len(s.Bodies()); !opened[row] {
			opened[row], bytes = true, bytes+len(under.Open.Row(row).Segments())*stubBytes
		}
		lacking.Remove(i)
	}
	if under != nil {
		b.Input = *under
		b.Open, _ = set.Of(codec.OpeningOf(*under, whole).Cells...) // they come from a set
	}
	return b, Offered{Offer: o, Bytes: b.Size(), Lacking: lacking}
}

// Failure is the outcome of a call that the heir has not answered.
func (o Offer) Failure() Offered { return Offered{Offer: o, Failed: true} }

// A Bequest is an aggregate with some rows open. It hands on the segments in those that are whole.
type Bequest struct{ proof.Input }

// Segments lists those that it hands on.
func (b Bequest) Segments() []*set.Segment {
	return slices.DeleteFunc(slices.Collect(b.Open.Segments()), (*set.Segment).IsStub)
}

// Bytes encodes a bequest.
func (b Bequest) Bytes() []byte {
	w := codec.AppendTo(nil)
	w.Opening(b.opening())
	w.Proof(b.Proof)
	return w.Buffer()
}

// Size is about the length of Bytes.
func (b Bequest) Size() int {
	if b.Proof == nil {
		return 0
	}
	w := codec.Measure()
	w.Opening(b.opening())
	return w.Len() + b.Proof.Size()
}

func (b Bequest) opening() codec.Opening {
	return codec.Opening{Cutoff: b.Cutoff, Heads: b.Heads, Cells: slices.Collect(b.Open.Segments())}
}

// Open decodes a bequest, and checks its proof.
func Open(encoded []byte, system proof.System) (b Bequest, _ error) {
	r := codec.NewReader(encoded)
	b.Input = r.Opening()
	b.Proof = r.Proof()
	if err := r.Finish(); err != nil {
		return Bequest{}, err
	}
	return b, system.Verify(b.Statement(), b.Proof)
}

// A Call is one connection to an heir. It sends some bytes, and returns the answer.
type Call func(request []byte) (answer []byte, _ error)

// Make is the giver's side of a call.
func (o Offer) Make(call Call) Offered {
	answer, err := call(o.List())
	r := codec.NewReader(answer)
	lacking := r.Bitmap(MaxListed)
	if cmp.Or(err, r.Finish()) != nil {
		return o.Failure()
	}
	b, outcome := o.Draw(lacking)
	if outcome.Bytes > 0 {
		_, err := call(b.Bytes())
		outcome.Failed = err != nil
	}
	return outcome
}

// An Heir is the other side. Lacks reports false if the builder takes nothing from this giver now.
type Heir struct {
	Prover  proof.System
	Lacks   func(stubs []*set.Segment) (set.Bitmap, bool)
	Inherit func(Bequest)

	listed, lacked bool
}

var errNotWanted = errors.New("the heir wants no bequest now")

// Answer is a Call. An heir checks no proof unless it has asked for some segment.
func (h *Heir) Answer(request []byte) ([]byte, error) {
	if h.lacked {
		b, err := Open(request, h.Prover)
		if h.lacked = false; err == nil {
			h.Inherit(b)
		}
		return nil, err
	}
	if h.listed {
		return nil, errNotWanted
	}
	stubs, err := parseList(request)
	if h.listed = true; err != nil {
		return nil, err
	}
	lacking, ok := h.Lacks(stubs)
	if h.lacked = !lacking.Empty(); !ok {
		return nil, errNotWanted
	}
	w := codec.AppendTo(nil)
	w.Bitmap(lacking)
	return w.Buffer(), nil
}
