package validator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// What builders ask of each other. No answer is trusted: each is checked against a head.
// An empty one says that the builder lacks the thing.
const (
	segmentsService = "chain-segments" // some segments of a proposal
	stubsService    = "chain-stubs"    // just their digests
	batchService    = "chain-batch"    // the file of a head, finalized or only staged
	noticeService   = "chain-notice"   // the notice of a height
	headsService    = "chain-heads"    // the heads from a height downwards
	runService      = "chain-run"      // the notices and batches of some heights
	partService     = "chain-part"     // one shard's part of that, from the builder's relays
	belowService    = "chain-below"    // the highest batch that the builder has below a height
	owedService     = "chain-owed"     // the lowest that it has not yet served for long
	keptService     = "chain-kept"     // the oldest that it has, and how many it is set to keep
)

func (v *Validator) serve() {
	v.Backbone.HandleLarge(requestService, roster.MaxRequestBytes(v.Roster.Current().Genesis()), v.answerRequest)
	v.Backbone.HandleFiles(segmentsService, v.answerSegments)
	v.Backbone.HandleFiles(stubsService, v.answerStubs)
	v.Backbone.Handle(noticeService, func(_ int, request []byte) ([]byte, error) {
		r := codec.NewReader(request)
		height := r.Uint()
		if err := r.Finish(); err != nil {
			return nil, err
		}
		return orNothing(v.read(v.Notices, height))
	})
	v.Backbone.Handle(headsService, v.answerHeads)
	v.Backbone.Handle(belowService, v.answerBelow)
	v.Backbone.Handle(owedService, v.answerOwed)
	v.Backbone.Handle(keptService, v.answerKept)
	v.Backbone.Handle(runService, v.answerRun)
	v.Backbone.Handle(partService, v.answerPart)
	v.Backbone.HandleFiles(batchService, v.answerBatch)
}

func orNothing(file []byte, err error) ([]byte, error) {
	if errors.Is(err, store.ErrNoBatch) {
		return nil, nil
	}
	return file, err
}

// answerSegments serves from a candidate and not from the pool, which drops a
// segment the moment that it expires.
func (v *Validator) answerSegments(_ int, request []byte) (backbone.File, error) {
	return v.answerWith(request, func(s *set.Segment) *set.Segment { return s })
}

func (v *Validator) answerWith(request []byte, form func(*set.Segment) *set.Segment) (backbone.File, error) {
	r := codec.NewReader(request)
	find := v.proposals.segmentsOf(r.Hash())
	if find == nil {
		return backbone.InMemory(nil), nil
	}
	var segments []*set.Segment
	var last set.Tick
	for range r.Count("names", v.Limits.Segments, 2) {
		s := find(r.Name(&last, set.MaxOrigins))
		if s == nil || len(segments) > 0 && segments[len(segments)-1].Name().Compare(s.Name()) >= 0 {
			return nil, errors.New("a name is out of order, or this builder has no such segment of that proposal")
		}
		segments = append(segments, form(s))
	}
	return newSegmentsFile(segments), r.Finish()
}

// segmentsFile is lists of segments, each encoded when it is read, so that a slow reader holds no copy of a block.
type segmentsFile struct {
	lists   [][]*set.Segment
	size    int
	encoded bytes.Reader
}

func newSegmentsFile(segments []*set.Segment) *segmentsFile {
	const perList = 64
	f, size := &segmentsFile{lists: slices.Collect(slices.Chunk(segments, perList))}, codec.Measure()
	for _, list := range f.lists {
		size.Segments(list)
	}
	f.size = size.Len()
	return f
}

func (f *segmentsFile) Read(p []byte) (int, error) {
	if f.encoded.Len() == 0 && len(f.lists) > 0 {
		var w codec.Writer
		w.Segments(f.lists[0])
		f.encoded.Reset(w.Buffer())
		f.lists = f.lists[1:]
	}
	return f.encoded.Read(p)
}

func (f *segmentsFile) Size() int64  { return int64(f.size) }
func (f *segmentsFile) Close() error { return nil }

func (v *Validator) storedFile(head chain.Head) ([]byte, error) {
	for _, tag := range []item.Hash{head.Hash(), store.Unnamed} {
		if file, err := v.Batches.Staged(head.Height, tag); err == nil {
			return file, nil
		}
	}
	return v.File(head.Height)
}

// open decodes a file that should be a head's batch.
func (v *Validator) open(head chain.Head, file []byte) (*batch.Batch, error) {
	return head.Open(file, v.Network, blamedProver{v.Prover}, nil)
}

// errProver says nothing of a file, so no batch is lost for it.
var errProver = errors.New("this builder's prover has failed")

type blamedProver struct{ proof.System }

func (p blamedProver) Verify(s set.Statement, pr proof.Proof) error {
	err := p.System.Verify(s, pr)
	if proof.Failed(err) {
		return fmt.Errorf("%w: %w", errProver, err)
	}
	return err
}

// retrieve reads a head's batch from this builder's disk, or else another's. If it is final, relays may have its pieces: see outwait.
func (v *Validator) retrieve(ctx context.Context, head chain.Head, final bool) (b *batch.Batch, err error) {
	var unchecked error
	accept := func(file []byte) (err error) {
		if b, err = v.open(head, file); errors.Is(err, errProver) {
			unchecked = err
		}
		return err
	}
	if file, err := v.storedFile(head); err == nil && accept(file) == nil {
		return b, nil
	}
	request := func() []byte { return head.Append(nil) }
	q := query{batchService, request, int(head.Items) * item.TypicalSize, v.Limits.BatchBytes, accept, true, nil}
	var rebuilt *batch.Batch
	if final {
		q.elsewhere = func(ctx context.Context) bool {
			rebuilt, _ = v.withdrawBatch(ctx, head) // the keeper tries again, and hears of a prover that has failed
			return rebuilt != nil
		}
	}
	if err := v.askAround(ctx, v.suppliers.order(v.Backbone.Others(), head.Height), q); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, cmp.Or(unchecked, err))
	}
	v.suppliers.line.forget(request())
	return cmp.Or(rebuilt, b), nil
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

// ownNotice returns the notice of a height if this builder has it, or nil.
func (v *Validator) ownNotice(height uint64) *chain.Notice {
	tip := v.Tip()
	if tip != nil && tip.Height() == height && tip.Settlement.Whole() {
		return tip
	}
	n, err := v.storedNotice(height)
	if err != nil && tip.Height() == height {
		return tip
	}
	return n
}

// notice returns the notice of a height, which is then on the disk. If no builder supplies it whole, one
// shard's part will do: the other shards' segments are then settled by a later batch, as repeats.
func (v *Validator) notice(ctx context.Context, height uint64) (*chain.Notice, error) {
	own := v.ownNotice(height)
	if own == nil {
		own = v.restored(height)
	}
	if own != nil && own.Settlement.Whole() {
		return own, nil
	}
	if _, err := v.verifierFor(height, own); err != nil {
		return nil, fmt.Errorf("notice %d: %w", height, err)
	}
	n, err := v.fromBuildersOrPieces(ctx, height, own, v.opener(ctx, height, own, nil))
	if errors.Is(err, ErrLost) {
		n = cmp.Or(v.withdrawNotice(ctx, height, v.named(height)), n)
	}
	if n == nil {
		return nil, err
	}
	return n, nil
}

// fromBuildersOrPieces asks for the pieces as soon as a quorum lack a notice, if the heads above it are here to check them.
func (v *Validator) fromBuildersOrPieces(ctx context.Context, height uint64, own *chain.Notice, open opener) (*chain.Notice, error) {
	var rebuilt *chain.Notice
	n, err := v.fromBuilders(ctx, height, own, open, func(ctx context.Context) bool {
		if _, known := v.hashAt(height); known {
			rebuilt = v.withdrawNotice(ctx, height, v.named(height))
		}
		return rebuilt != nil
	})
	return cmp.Or(rebuilt, n), err
}

// fromBuilders brings a notice to the disk. It fails unless that is whole, but returns any part that there is.
// What is found elsewhere is the caller's to return.
func (v *Validator) fromBuilders(ctx context.Context, height uint64, own *chain.Notice, open opener, elsewhere func(context.Context) bool) (*chain.Notice, error) {
	var w codec.Writer
	w.Uint(height)
	best := own
	accept := func(reply []byte) error {
		n, err := open(reply)
		if err != nil {
			return err
		}
		if !n.Settlement.Whole() {
			best = cmp.Or(best, n)
			return errLacks
		}
		best = n
		return nil
	}
	err := v.askAround(ctx, v.suppliers.order(v.Backbone.Others(), height), query{noticeService, w.Buffer, 0, v.Limits.NoticeBytes, accept, true, elsewhere})
	if err != nil {
		err = fmt.Errorf("notice %d: %w", height, err)
	}
	if best != own {
		if failure := v.putNotice(best); failure != nil {
			return nil, failure
		}
	}
	return best, err
}

// putNotice never puts a part in the place of a notice, which may be whole by now.
func (v *Validator) putNotice(n *chain.Notice) error {
	if err := v.displace(n.Head); err != nil { // first, since nothing looks again at a height that has both files
		return err
	}
	v.parts.storing.Lock()
	defer v.parts.storing.Unlock()
	if !n.Settlement.Whole() && v.Notices.Has(n.Height()) {
		return nil
	}
	return v.Notices.Put(n.Height(), n.Bytes())
}
