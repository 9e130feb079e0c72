package chain

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// DraftTime is about how long Draft takes for each item. It is part of sealing.
	DraftTime = 1500 * time.Nanosecond
	// Horizon is how far beyond a batch's time its items may expire: the longest
	// lifetime, and slack for clocks. Older batches have no bearing on a new one.
	Horizon = item.MaxLifetime + 10*time.Second
)

// ErrUnfit means that no batch may be made of a set, or at a time.
var ErrUnfit = errors.New("not fit for the next batch")

// Ledger is the chain's whole state: the included items that have not expired.
// It follows from the batches within Horizon of the tip, so a builder that
// joins needs those, and no snapshot. The zero value is the ledger at genesis.
type Ledger struct {
	tip     Head
	live    []inclusion // in the chain's order
	heights map[item.ID]uint64
}

type inclusion struct {
	id     item.ID
	expiry item.Time
	height uint64 // as in heights, where looking it up would double the cost of a census
}

// Tip returns the head of the last batch that was applied.
func (l *Ledger) Tip() Head { return l.tip }

// Draft is the next block, and the batch that it stands for.
type Draft struct {
	Block
	Batch *batch.Batch
}

// Draft derives the next batch from an aggregate, whose cutoff becomes its
// time. It does not check the proof, and does not change the ledger.
func (l *Ledger) Draft(network item.Network, limits Limits, builder int, a proof.Aggregate) (*Draft, error) {
	items, err := l.measure(limits, a)
	if err != nil {
		return nil, err
	}
	head := Head{
		Height: l.tip.Height + 1, Time: a.Cutoff, Previous: l.tip.Time,
		Builder: uint32(builder), Root: a.Statement().Root, Census: l.census(a.Cutoff).Root(), Roster: l.tip.Roster,
	}
	if l.tip.Height > 0 {
		head.Parent, head.Amendment = l.tip.Hash(), l.tip.lastAmendment()
	}
	b := &batch.Batch{Network: network, Height: head.Height, Builder: builder, Time: head.Time, Proof: a.Proof}
	taken := make(map[item.ID]struct{}, items)
	settler := settler{printer: printerFor(head.Root)}
	for _, row := range a.Set.Rows() {
		var repeats []byte
		for _, s := range row.Segments() {
			position := -1
			b.Parts = append(b.Parts, batch.NewPart(s, func(id item.ID, body item.Body) bool {
				position++
				if body.Expiry() <= head.Time {
					return false
				}
				if earlier, included := l.heights[id]; included {
					repeats = appendRepeat(repeats, s.Name().Origin, position, head.Height-earlier)
					return false
				}
				before := len(taken)
				taken[id] = struct{}{}
				return len(taken) > before
			}))
		}
		settler.add(row, repeats)
	}
	encoded, root := settler.finish()
	head.Items, head.Included, head.Settlement = uint32(len(taken)), IncludedIn(b).Root(), root
	settlement, err := ParseSettlement(head, encoded)
	return &Draft{Block{Head: head, Settlement: settlement, Proof: a.Proof}, b}, err
}

// measure counts an aggregate's items, and checks it against a batch's limits.
func (l *Ledger) measure(limits Limits, a proof.Aggregate) (items int, err error) {
	// A settlement counts heights back in 16 bits, which this keeps within Horizon.
	const minGap = Horizon/math.MaxUint16 + time.Millisecond
	if a.Cutoff < l.tip.Time.Add(minGap) {
		return 0, fmt.Errorf("%w: time %d is not after the last batch's, %d", ErrUnfit, a.Cutoff, l.tip.Time)
	}
	segments := 0
	for s := range a.Set.Segments() {
		if !Fits(s, a.Cutoff) {
			return 0, fmt.Errorf("%w: segment %v has no bodies, or outlives the horizon of %v", ErrUnfit, s.Name(), Horizon)
		}
		segments, items = segments+1, items+s.Len()
	}
	if segments > limits.Segments || items > limits.Items {
		return 0, fmt.Errorf("%w: %d items in %d segments, at most %d in %d", ErrUnfit, items, segments, limits.Items, limits.Segments)
	}
	return items, nil
}

// Fits reports whether a segment may be in a batch of that time.
func Fits(s *set.Segment, at item.Time) bool { return !s.IsStub() && s.Expiry() <= at.Add(Horizon) }

func (l *Ledger) census(at item.Time) *Census {
	c := new(Census)
	for _, in := range l.live {
		if in.expiry <= at {
			c.add(in.id, in.height)
		}
	}
	c.close()
	return c
}

// Apply adds the next finalized batch, which must be the head's, and returns
// its census. A ledger that begins in mid-chain cannot make the census until it
// has applied Horizon's worth of batches, and returns nil until then.
func (l *Ledger) Apply(head Head, b *batch.Batch) *Census {
	census := l.census(head.Time)
	l.live = slices.DeleteFunc(l.live, func(in inclusion) bool {
		if in.expiry > head.Time {
			return false
		}
		delete(l.heights, in.id)
		return true
	})
	if l.heights == nil {
		l.heights = make(map[item.ID]uint64, head.Items)
	}
	for id, body := range b.Items() {
		l.live = append(l.live, inclusion{id, body.Expiry(), head.Height})
		l.heights[id] = head.Height
	}
	l.tip = head
	if census.Root() != head.Census {
		return nil
	}
	return census
}

// Matches checks that a batch from a disk or a peer is the one that the head stands for.
func (h Head) Matches(b *batch.Batch, network item.Network, system proof.System) error {
	s, err := b.Set()
	if err != nil {
		return err
	}
	switch {
	case b.Height != h.Height || b.Builder != int(h.Builder):
		return fmt.Errorf("%w: batch %d of builder %d, under the head of batch %d of builder %d", ErrMalformed, b.Height, b.Builder, h.Height, h.Builder)
	case s.Statement(b.Time) != h.Statement():
		return fmt.Errorf("%w: the batch's segments or time are not those of head %d", ErrMalformed, h.Height)
	case IncludedIn(b).Root() != h.Included:
		return fmt.Errorf("%w: the batch's %d items are not the %d of head %d", ErrMalformed, b.Len(), h.Items, h.Height)
	}
	return b.Verify(network, system)
}
