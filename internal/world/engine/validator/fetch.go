package validator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/set"
)

// What builders ask of each other. No answer is trusted: each is checked against a head.
const (
	segmentsService = "chain-segments" // some segments of a proposal
	batchService    = "chain-batch"    // the file of a head, finalized or only staged
	noticeService   = "chain-notice"   // the notice of a height
)

func (v *Validator) serve() {
	v.Backbone.Handle(requestService, v.answerRequest)
	v.Backbone.Handle(segmentsService, v.answerSegments)
	v.Backbone.Handle(noticeService, func(_ int, request []byte) ([]byte, error) {
		r := codec.NewReader(request)
		height := r.Uint()
		if err := r.Finish(); err != nil {
			return nil, err
		}
		return v.read(v.Notices, height)
	})
	v.Backbone.Handle(batchService, func(_ int, request []byte) ([]byte, error) {
		head, err := chain.ParseHead(request)
		if err != nil {
			return nil, err
		}
		return v.storedFile(head)
	})
}

// askAround calls builders in turn until accept is content with what it has
// had. It begins with the given one, counted among the others.
func (v *Validator) askAround(ctx context.Context, first int, service string, request func() []byte, limit int, accept func([]byte) error) error {
	others := v.Backbone.Others()
	err := errors.New("there is no other builder")
	for i := 0; i < len(others) && ctx.Err() == nil; i++ {
		var reply []byte
		if reply, err = v.Backbone.Call(ctx, others[(first+i)%len(others)], service, request(), limit); err == nil {
			err = accept(reply)
		}
		if err == nil {
			return nil
		}
	}
	return errors.Join(err, ctx.Err())
}

// gather finds a block's segments in the pool, and asks other builders for the
// rest, the proposer first.
func (v *Validator) gather(ctx context.Context, block chain.Block) (set.Set, error) {
	if n := block.Settlement.Len(); n > v.Limits.Segments {
		return set.Set{}, fmt.Errorf("%w: %d segments, at most %d", chain.ErrUnfit, n, v.Limits.Segments)
	}
	held, err := v.Pool.Segments(ctx, block.Settlement)
	if err != nil {
		return set.Set{}, err
	}
	g := gathering{block: block, limits: v.Limits}
	if err := g.add(held); err != nil {
		proposer := max(0, slices.Index(v.Backbone.Others(), int(block.Head.Builder)))
		if err := v.askAround(ctx, proposer, segmentsService, g.request, v.Limits.BatchBytes, g.accept); err != nil {
			return set.Set{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
	return g.found, nil
}

// gathering is a block's segments, as far as they have been found.
type gathering struct {
	block   chain.Block
	limits  chain.Limits
	found   set.Set
	missing []set.Name
}

// add keeps the segments that belong, and fails while any is missing.
func (g *gathering) add(segments []*set.Segment) (err error) {
	segments = slices.DeleteFunc(segments, func(s *set.Segment) bool { return s.IsStub() || !g.block.Settlement.Settles(s) })
	found, err := set.Of(append(slices.Collect(g.found.Segments()), segments...)...)
	if err != nil {
		return err
	}
	g.found, g.missing = found, nil
	for name := range g.block.Settlement.Names() {
		if found.Segment(name) == nil {
			g.missing = append(g.missing, name)
		}
	}
	if len(g.missing) > 0 {
		return fmt.Errorf("%d segments are missing, from %v on", len(g.missing), g.missing[0])
	}
	return nil
}

func (g *gathering) request() []byte {
	head := g.block.Head.Hash()
	w := codec.AppendTo(head[:])
	w.Count(len(g.missing))
	var last set.Tick
	for _, name := range g.missing {
		w.Name(name, &last)
	}
	return w.Buffer()
}

func (g *gathering) accept(reply []byte) error {
	r := codec.NewReader(reply)
	segments := r.Segments(codec.SegmentLimits{Origins: set.MaxOrigins, Items: g.limits.Items, Bytes: g.limits.BatchBytes})
	if err := r.Finish(); err != nil {
		return err
	}
	return g.add(segments)
}

// answerSegments serves from a candidate and not from the pool, which drops a
// segment the moment that it expires.
func (v *Validator) answerSegments(_ int, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	c, known := v.candidate(r.Hash())
	if !known {
		return nil, errors.New("this builder does not have that proposal")
	}
	var segments []*set.Segment
	var last set.Tick
	for range r.Count("names", v.Limits.Segments, 2) {
		s := c.set.Segment(r.Name(&last, set.MaxOrigins))
		if s == nil || len(segments) > 0 && segments[len(segments)-1].Name().Compare(s.Name()) >= 0 {
			return nil, errors.New("a name is out of order, or not in that proposal")
		}
		segments = append(segments, s)
	}
	var w codec.Writer
	w.Segments(segments)
	return w.Buffer(), r.Finish()
}

// storedFile tries the staged name first, because publishing renames it to the other.
func (v *Validator) storedFile(head chain.Head) ([]byte, error) {
	if file, err := v.Batches.Staged(head.Height, head.Hash()); err == nil {
		return file, nil
	}
	return v.File(head.Height)
}

// open decodes a file that should be a head's batch.
func (v *Validator) open(head chain.Head, file []byte) (*batch.Batch, error) {
	b := new(batch.Batch)
	if err := b.UnmarshalBinary(file); err != nil {
		return nil, err
	}
	return b, head.Matches(b, v.Network, v.Prover)
}

// retrieve reads a head's batch from this builder's disk, or else another's.
func (v *Validator) retrieve(ctx context.Context, head chain.Head) (b *batch.Batch, err error) {
	accept := func(file []byte) (err error) {
		b, err = v.open(head, file)
		return err
	}
	if file, err := v.storedFile(head); err == nil && accept(file) == nil {
		return b, nil
	}
	request := func() []byte { return head.Append(nil) }
	if err := v.askAround(ctx, int(head.Height%spread), batchService, request, v.Limits.BatchBytes, accept); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return b, nil
}

func (v *Validator) storedNotice(height uint64) (*chain.Notice, error) {
	encoded, err := v.read(v.Notices, height)
	if err != nil {
		return nil, err
	}
	n, err := chain.OpenNotice(encoded, v.Verifier)
	if err != nil && !errors.Is(err, chain.ErrOldRoster) {
		v.discard(v.Notices, height, err)
	}
	return n, err
}

// notice returns the notice of a height, which is then on the disk.
func (v *Validator) notice(ctx context.Context, height uint64) (n *chain.Notice, err error) {
	if tip := v.Tip(); tip.Height() == height {
		return tip, nil
	}
	if n, err = v.storedNotice(height); err == nil {
		return n, nil
	}
	var w codec.Writer
	w.Uint(height)
	err = v.askAround(ctx, int(height%spread), noticeService, w.Buffer, v.Limits.NoticeBytes, func(reply []byte) (err error) {
		if n, err = chain.OpenNotice(reply, v.Verifier); err == nil && (n.Height() != height || !n.Settlement.Whole()) {
			err = fmt.Errorf("got notice %d, or a part of it", n.Height())
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("notice %d: %w", height, err)
	}
	return n, v.Notices.Put(height, n.Bytes())
}
