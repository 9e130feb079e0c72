// Package proof is the interface to a recursive proof system, and a stand-in for one.
//
// There are three things to prove. An item proof says that one item's sender
// signed it. A bundle says so of a list of items; a client or a busy relay
// makes bundles, and they never leave the relay. An aggregate says so of a whole set,
// and is the only kind that goes to a peer.
package proof

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Size is the length of every proof, in a network whose genesis names no other.
const Size = genesis.DefaultProofBytes

// Proof is bytes that nobody may change. Genesis bounds its length.
type Proof []byte

// simulatedScale is how many bytes each byte of a simulator's proof stands for.
const simulatedScale = 1 << 10

// Size is how many bytes the proof has, or stands for if it is a simulator's.
func (p Proof) Size() int {
	if len(p) <= genesis.LargestProof/simulatedScale {
		return len(p) * simulatedScale
	}
	return len(p)
}

// Verdicts: what was to be checked or proven is false, and will be false again.
var (
	ErrInvalid      = errors.New("proof does not verify")
	ErrOtherNetwork = errors.New("item is for another network")
	ErrUnproven     = errors.New("segment comes from no input")
	ErrNotOrigin    = errors.New("only an origin may fill its column")
	ErrCeiling      = errors.New("segment is above the ceiling")
	ErrHorizon      = errors.New("segment outlives its row's horizon")
)

var verdicts = []error{ErrInvalid, ErrOtherNetwork, ErrUnproven, ErrNotOrigin, ErrCeiling, ErrHorizon}

// Invalid reports whether an error is a verdict. Nothing else is a reason to
// delete an item, blame a peer or reject a client.
func Invalid(err error) bool {
	return slices.ContainsFunc(verdicts, func(verdict error) bool { return errors.Is(err, verdict) })
}

// Failed reports whether an error of a System is about the prover itself: it has
// crashed, say, or run out of memory. That says nothing about the proof, and the
// same call may succeed later. Every error but a verdict is of this kind.
func Failed(err error) bool { return err != nil && !Invalid(err) }

// System is what a real prover would implement. Its methods are safe for
// concurrent use, and may take a core for a long time. An error that is about
// their arguments must wrap one of the verdicts above.
type System interface {
	// ProveItem is run by the user, who alone has the signature. If that is an order's, the proof must show nothing of it.
	ProveItem(item.Signed) (Proof, error)
	// VerifyItem checks an item's proof.
	VerifyItem(item.ID, Proof) error
	// Bundle folds parts into one, whose items are theirs in order.
	Bundle([]Part) (Part, error)
	// Fold proves a set from other proofs.
	Fold(Fold) (Proof, error)
	// Verify checks an aggregate's proof.
	Verify(set.Statement, Proof) error
}

// Part is a proven run of a future segment: one item with its proof, a bundle of several, or some items of an earlier segment.
type Part struct {
	IDs   []item.ID
	Proof Proof
	From  *Source // if the proof is an aggregate's
}

// Source opens an aggregate down to the items of one segment. A part may have any of those, in their order.
type Source struct {
	Cutoff item.Time
	Heads  []set.Head // of every row
	Row    *set.Row   // the segment's; only its digests matter
	Origin int
	Title  set.Title
	Demand uint16
	IDs    []item.ID
	Links  []set.Link
}

// Excerpt returns the part that has all of a whole segment, whose row is open in the input.
func (in Input) Excerpt(s *set.Segment) Part {
	name, ids := s.Name(), s.IDs()
	return Part{ids, in.Proof, &Source{in.Cutoff, in.Heads, in.Open.Row(name.Row()), name.Origin, s.Title(), s.Demand(), ids, s.Links()}}
}

// Aggregate is a set with its proof.
type Aggregate struct {
	Set    set.Set
	Cutoff item.Time
	Proof  Proof
}

// Statement is what the aggregate's proof is about.
func (a Aggregate) Statement() set.Statement { return a.Set.Statement(a.Cutoff) }

// Input returns the aggregate as an input, with every row open.
func (a Aggregate) Input() Input {
	return Input{Proof: a.Proof, Cutoff: a.Cutoff, Heads: a.Set.Heads(), Open: a.Set}
}

// Input is somebody's aggregate, opened as far as is needed to take segments from it.
type Input struct {
	Proof  Proof
	Cutoff item.Time
	Heads  []set.Head // of every row
	Open   set.Set    // the rows that are open; their segments may be stubs
}

// Statement is what the input's proof is about.
func (in Input) Statement() set.Statement {
	return set.Statement{Root: set.Root(in.Heads), Cutoff: in.Cutoff}
}

// Own is a new segment, with what entitles the folder to add it.
type Own struct {
	Segment   *set.Segment
	Parts     []Part    // the segment's items, in order
	Signature Signature // its origin's
}

// Fold is the witness for an aggregate. It holds if every input and part
// verifies, and every segment of Output is in an input or is Own. Validity is
// timeless, so the inputs' cutoffs are free; and what Output leaves out is the
// drop list.
type Fold struct {
	Inputs []Input
	Own    *Own // or nil
	Output set.Set
	// Copied are further rows of the output, in order, which some input must have as they are.
	Copied []set.Head
	Cutoff item.Time
	// Worked is nil, or is where a prover may put the CPU time that the fold took, divided among the threads that ran at once.
	// That is how long it would take on an idle machine, by which a relay sees that it is starved. It is no part of the witness.
	Worked *time.Duration
	// Leisure is how long nothing waits for the fold. Until then a prover may give way to all other work on its machine. It is no part of the witness.
	Leisure time.Duration
}

// Statement is what the fold's proof is about.
func (f Fold) Statement() set.Statement {
	return set.Statement{Root: set.Root(f.heads()), Cutoff: f.Cutoff}
}

func (f Fold) heads() []set.Head {
	heads := f.Output.Heads()
	if len(f.Copied) > 0 {
		heads = append(heads, f.Copied...)
		slices.SortFunc(heads, func(a, b set.Head) int { return a.Compare(b.RowID) })
	}
	return heads
}

// whole returns the rows that some input vouches for as they are.
func (f Fold) whole() map[set.Head]bool {
	whole := make(map[set.Head]bool)
	for _, in := range f.Inputs {
		for _, h := range in.Heads {
			whole[h] = true
		}
	}
	return whole
}

// Trimmed returns a witness of the same statement, at the same price, that has
// the digests of no row but those that a circuit must hash.
func (f Fold) Trimmed() Fold {
	whole := f.whole()
	built := f.Output.Filter(func(r *set.Row) bool { return !whole[r.Head()] })
	trimmed := Fold{Inputs: slices.Clone(f.Inputs), Own: f.Own, Output: built, Cutoff: f.Cutoff, Worked: f.Worked, Leisure: f.Leisure}
	trimmed.Copied = slices.DeleteFunc(f.heads(), func(h set.Head) bool { r := built.Row(h.RowID); return r != nil && r.Head() == h })
	for i, in := range f.Inputs {
		trimmed.Inputs[i].Open = in.Open.Filter(func(r *set.Row) bool { return built.Row(r.ID()) != nil })
	}
	return trimmed
}
