package validator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// A block names its segments, and a builder has nearly all of them in its pool. The young ones that it lacks are most likely on their way.
//
// Invariant: a segment counts from the moment that it is covered, whatever another builder has been asked meanwhile.

const (
	// underestimate is how much more is waited for after each proposal that was unavailable.
	// The head counts no repeated item, so segments can be far larger than it suggests.
	underestimate = 8 << 20
	// A row that is under inFlightTicks old may still be on its way. The builder gives it graceTicks before it asks,
	// since a call takes several round trips, and costs the proposer a handshake with each voter.
	inFlightTicks           = 3
	graceTicks    set.Ticks = 0.25
	// maxUnread coverings may wait for a gathering to look at them. It asks for what is in any others.
	maxUnread = 1024
)

// Covered is told of segments as the pool takes them in. It does not block.
func (v *Validator) Covered(segments []*set.Segment) {
	if unread := v.proposals.coverings.Load(); unread != nil {
		select {
		case *unread <- slices.Clone(segments):
		default:
		}
	}
}

// gather finds a block's segments in the pool, or as they come there, and asks other builders for the rest.
func (v *Validator) gather(ctx context.Context, p chain.Proposal) (set.Set, error) {
	if n := p.Settlement.Len(); n > v.Limits.Segments {
		return set.Set{}, fmt.Errorf("%w: %d segments, at most %d", chain.ErrUnfit, n, v.Limits.Segments)
	}
	coverings := make(chan []*set.Segment, maxUnread)
	v.proposals.coverings.Store(&coverings) // first, so that none falls between the two
	defer v.proposals.coverings.CompareAndSwap(&coverings, nil)
	held, err := v.lookUp(ctx, p.Settlement)
	if err != nil {
		return set.Set{}, err
	}
	g := newGathering(p.Block, v.Limits, held)
	v.proposals.gathering.Store(g)
	if g.asked > 0 {
		if err := v.complete(ctx, p, g, g.rivalsIn(held), coverings); err != nil {
			if !p.Endorsed { // a quorum had that one in time, and the engine may ask for it again and again
				v.proposals.unavailable.Add(1)
			}
			return set.Set{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
	return set.Of(g.found...)
}

// lookUp outlasts its context by answerTime, since a round with no time to wait for others may still vote for a block that is all here.
func (v *Validator) lookUp(ctx context.Context, s *chain.Settlement) ([]*set.Segment, error) {
	graced, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		wait.For(graced, answerTime)
		cancel()
	})()
	held, err := v.Pool.Segments(graced, s)
	if err != nil {
		return nil, fmt.Errorf("this builder is too busy to look in its pool: %w", err)
	}
	return held, nil
}

// complete ends as soon as nothing is missing, whichever way the last segment has come. It asks the proposer first, unless much is missing.
func (v *Validator) complete(ctx context.Context, p chain.Proposal, g *gathering, rivals []*set.Segment, coverings <-chan []*set.Segment) error {
	defer v.expose(ctx, g, rivals)()
	ctx, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	watching.Go(func() {
		for {
			select {
			case segments := <-coverings:
				if g.add(segments) == 0 {
					stop()
				}
			case <-ctx.Done():
				return
			}
		}
	})
	if missing := g.names(); len(missing) > 0 && len(rivals) == 0 && missing[0].Tick >= v.Tick.At(v.Now())-inFlightTicks {
		wait.For(ctx, v.Tick.Of(graceTicks))
	}
	builders := v.suppliers.order(v.Backbone.Others(), 0)
	if i := slices.Index(builders, int(p.Head.Builder)); i > 0 {
		builders[0], builders[i] = builders[i], builders[0]
	}
	bytes := g.missingBytes()
	if !p.Endorsed { // or else it needs the time to ask for the file
		bytes += int(v.proposals.unavailable.Load()) * underestimate
	}
	v.askInStripes(ctx, g, &watching, stop)
	err := ctx.Err()
	if err == nil {
		err = v.askAround(ctx, builders, query{segmentsService, g.request, bytes, v.Limits.BatchBytes, g.accept, false, nil})
	}
	if g.add(nil) == 0 {
		return nil
	}
	return err
}

// rebuild derives a decided block that this builder has not, so that it need not fetch the whole batch. It is the keeper's, and reports whether the batch is in memory.
// Others keep a proposal's segments only until the next. So it asks only for the tip's, and gives them the time of one answer.
func (v *Validator) rebuild(ctx context.Context, head chain.Head) bool {
	block := v.proposals.takeDecided(head)
	if _, known := v.proposals.candidate(head.Hash()); known || block == nil || v.ledger.Tip().Height+1 != head.Height {
		return known
	}
	if staged, err := v.Batches.OpenStaged(head.Height, head.Hash()); err == nil { // by an earlier life
		_ = staged.Close()
		return false
	}
	var patience time.Duration
	if v.Tip().Height() == head.Height {
		patience = v.Tick.Of(graceTicks) + answerTime
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	segments, err := v.gather(ctx, chain.Proposal{Block: *block, Endorsed: true})
	if err == nil {
		err = v.Prover.Verify(head.Statement(), block.Proof) // no commit need bind it
	}
	if err == nil {
		_, err = v.redraft(v.ledger, *block, segments)
	}
	if err != nil {
		v.Log.Debug("cannot make a batch from the pool", "height", head.Height, "err", err)
	}
	return err == nil
}

// gathering is a block's segments, as far as they have been found. It is safe for concurrent use.
type gathering struct {
	block  chain.Block
	limits chain.Limits
	asked  int            // the most that a reply can have: those that the pool lacked at first
	pooled []*set.Segment // those that it had, in order

	mu      sync.Mutex
	found   []*set.Segment
	missing map[set.RowID]*set.Bitmap
}

func newGathering(block chain.Block, limits chain.Limits, held []*set.Segment) *gathering {
	g := &gathering{block: block, limits: limits, found: make([]*set.Segment, 0, block.Settlement.Len()), missing: map[set.RowID]*set.Bitmap{}}
	for _, row := range block.Settlement.Rows() {
		g.missing[row.RowID] = new(slices.Clone(row.Origins))
	}
	g.asked = g.add(held)
	slices.SortFunc(g.found, func(a, b *set.Segment) int { return a.Name().Compare(b.Name()) })
	g.pooled = slices.Clip(g.found)
	return g
}

// fromPool returns the block's segment of a name, or nil if the pool lacked it.
func (g *gathering) fromPool(name set.Name) *set.Segment {
	if i, found := slices.BinarySearchFunc(g.pooled, name, func(s *set.Segment, name set.Name) int { return s.Name().Compare(name) }); found {
		return g.pooled[i]
	}
	return nil
}

// lacks is called with g.mu held.
func (g *gathering) lacks(name set.Name) bool {
	origins := g.missing[name.Row()]
	return origins != nil && origins.Has(name.Origin)
}

// add keeps the segments that belong, and returns how many are still missing.
func (g *gathering) add(segments []*set.Segment) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range segments {
		if name := s.Name(); g.lacks(name) && !s.IsStub() && g.block.Settlement.Has(s) {
			g.missing[name.Row()].Remove(name.Origin)
			g.found = append(g.found, s)
		}
	}
	return g.block.Settlement.Len() - len(g.found)
}

// names lists what is missing, in order.
func (g *gathering) names() (missing []set.Name) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, row := range g.block.Settlement.Rows() {
		for origin := range g.missing[row.RowID].All() {
			missing = append(missing, row.Cell(origin))
		}
	}
	return missing
}

// missingBytes is a guess, and the count of items is only the proposer's word.
func (g *gathering) missingBytes() int {
	return min(int(g.block.Head.Items), g.limits.Items) * item.TypicalSize * g.add(nil) / max(1, g.block.Settlement.Len())
}

func (g *gathering) request() []byte { return g.requestFor(g.names()) }

func (g *gathering) requestFor(missing []set.Name) []byte {
	head := g.block.Head.Hash()
	w := codec.AppendTo(head[:])
	w.Count(len(missing))
	var last set.Tick
	for _, name := range missing {
		w.Name(name, &last)
	}
	return w.Buffer()
}

// read decodes a reply, in which a segment may have so many items.
func (g *gathering) read(reply []byte, items int) (segments []*set.Segment, _ error) {
	r := codec.NewReader(reply)
	for r.OK() && r.More() && len(segments) <= g.asked {
		segments = append(segments, r.Segments(codec.SegmentLimits{Origins: set.MaxOrigins, Items: items, Bytes: g.limits.BatchBytes, Count: g.asked})...)
	}
	return segments, r.Finish()
}

func (g *gathering) accept(reply []byte) error {
	segments, err := g.read(reply, g.limits.Items)
	if err != nil {
		return err
	}
	if missing := g.add(segments); missing > 0 {
		return fmt.Errorf("%d segments are missing", missing)
	}
	return nil
}
