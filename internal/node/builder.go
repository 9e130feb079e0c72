package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/machine/builder"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/internal/world/attest"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// maxUnwritten batches may wait for the disk. They share the pool's bodies, but
// a disk that is this far behind would otherwise keep every body for ever.
const maxUnwritten = 8

const replicasFolder = "replicas"

var (
	errDiskBehind  = errors.New("too many batches are waiting for the disk")
	errUnlinked    = core.Refuse(core.CodeNotReady, "this builder has a batch of that height, but lacks the heads that would show it to be the chain's; try again, or try another")
	errChainBehind = core.Refuse(core.CodeNotReady, "this builder is catching up with the chain, or too few builders have told it how far that is; try again, or try another")
)

type builderRole struct {
	*node
	batches   *store.Batches // those that it serves: the chain's, or else its own
	own       shelf          // belongs to the writer
	replicas  *store.Replicas
	feed      *api.Feed
	waits     waits
	unwritten chan unwritten
	writer    sync.WaitGroup
	chain     *chainSeat      // nil if there is no chain
	lookups   *lookups        // likewise
	attester  *attest.Builder // likewise
	lost      sync.Map        // without one, the heights of the damaged batches that have been reported

	// These belong to the loop.
	builder *builder.Builder
	seals   requests[core.Sealed]
}

// unwritten is a batch on its way to the disk, and to the client that asked for it.
type unwritten struct {
	batch  *batch.Batch
	answer func(core.Sealed)
}

func openBuilder(n *node, cfg core.Config) (role, protocol, error) {
	batches, err := store.OpenBatches(n.opts.FS, n.opts.Dir)
	if err != nil {
		return nil, nil, err
	}
	if err = checkNetwork(batches, cfg.Network); err == nil {
		err = n.takeFolder()
	}
	if err != nil {
		return nil, nil, errors.Join(err, batches.Close())
	}
	b := &builderRole{
		node: n, batches: batches, own: shelf{Batches: batches, keep: n.opts.KeepBatches},
		feed: api.NewFeed(), waits: newWaits(n.metrics.with, cfg.Genesis), unwritten: make(chan unwritten, maxUnwritten),
	}
	b.feed.Rate(cfg.Genesis)
	if b.replicas, err = store.OpenReplicas(n.opts.FS, filepath.Join(n.opts.Dir, replicasFolder), n.log); err != nil {
		return nil, nil, errors.Join(err, batches.Close())
	}
	if cfg.Replicas = b.replicas; cfg.Commits != nil {
		cfg.Records = records{b}
	}
	b.builder = builder.New(cfg)
	if cfg.Commits != nil {
		owners, err := store.OpenBatches(n.opts.FS, filepath.Join(n.opts.Dir, "sealed"))
		if err != nil {
			return nil, nil, errors.Join(err, batches.Close())
		}
		b.own = shelf{Batches: owners, keep: 1} // nobody is served them
		if err = b.own.recall(n.log, n.now().Wall, b.builder.Recall); err == nil {
			err = n.forgetRestoredStarts()
		}
		if err == nil {
			b.chain, err = openChain(b, cfg.Network)
		}
		if err != nil {
			return nil, nil, errors.Join(err, owners.Close(), batches.Close())
		}
		b.chain.dealer.KnowNewcomers(n.newcomer)
		b.chain.dealer.KnowAmendments(n.unwitnessed)
		b.lookups, b.attester = openLookups(b), b.openAttester()
	} else if err := b.own.recall(n.log, n.now().Wall, b.builder.Recall); err != nil {
		return nil, nil, errors.Join(err, batches.Close())
	}
	b.writer.Go(func() {
		for u := range b.unwritten {
			b.report(u, b.write(u.batch))
		}
	})
	return b, b.builder, nil
}

// checkNetwork goes by the newest batch that can be read, and not by a label, which could be lost.
func checkNetwork(batches *store.Batches, network item.Network) error {
	for _, height := range slices.Backward(batches.Heights()) {
		var b batch.Batch
		if file, err := batches.Get(height); err != nil || b.UnmarshalBinary(file) != nil {
			continue
		}
		if b.Network != network {
			return fmt.Errorf("it belongs to network %v, and this is %v: %w", b.Network, network, ErrWrongFolder)
		}
		break
	}
	return nil
}

func (b *builderRole) apply(effect core.Effect) bool {
	switch e := effect.(type) {
	case core.Covered:
		now := b.builder.Time(b.now())
		if b.feed.Covered(now, e.Segments); b.chain != nil {
			b.chain.announced.note(now, e.Segments)
			b.chain.app.Covered(e.Segments)
		}
		b.waits.observe(now, e.Segments, b.builder.Closes)
	case core.Replica:
		b.replicas.Append(e, func(err error) { b.post(core.ReplicaSynced{Seq: e.Seq, Err: b.noteReplica(err)}) })
	case core.Sealed:
		b.sealed(e)
	case core.Proposed:
		b.chain.proposals.take(e.Request)(e)
	case core.FetchedPart:
		b.chain.parts.take(e.Request)(e)
	default:
		return false
	}
	return true
}

// sealed stores a batch before anybody hears of it. With a chain, heights are the
// chain's to give, and the batch then only goes to its client.
func (b *builderRole) sealed(e core.Sealed) {
	answer := b.seals.take(e.Request)
	if e.Refusal != nil {
		answer(e)
		return
	}
	labelled := *e.Batch
	u := unwritten{&labelled, answer}
	select {
	case b.unwritten <- u:
	default:
		go b.report(u, errDiskBehind) // it posts to the loop, which this is
	}
}

func (b *builderRole) write(sealed *batch.Batch) error {
	if b.chain == nil {
		sealed.Height = b.own.next()
	}
	return b.own.add(sealed)
}

func (b *builderRole) report(u unwritten, err error) {
	if b.noteWrite(err) != nil {
		b.post(core.Unstored{Batch: u.batch}) // before the answer, so that a retry has its items
		u.answer(core.Sealed{Refusal: core.Refuse(core.CodeDisk, "the batch could not be stored; the builder's log says why")})
		return
	}
	if b.chain == nil {
		b.feed.Batch(client.Batch{Height: u.batch.Height, Time: u.batch.Time, Items: u.batch.Len()})
	}
	u.answer(core.Sealed{Batch: u.batch})
}

func (b *builderRole) follow(f *follower.Follower) {
	b.chain.follow(f)
	b.builder.Tally().NoteStored(runOf(b.chain.app.History()))
	b.introduceAround()
}

func (b *builderRole) tend() {
	b.feed.Revive(b.builder.Time(b.now()), func() []*set.Segment { return b.builder.Pool(set.Name{}, math.MaxInt) })
}

// amend says that a builder which can look no item up is not ready.
func (b *builderRole) amend(s *core.Status) {
	if b.lookups == nil || !s.Ready {
		return
	}
	if err := b.lookups.Trouble(); err != nil {
		s.Ready, s.NotReady, s.Code = false, "it cannot index its batches: "+withoutPath(err).Error(), core.CodeDisk
	} else if why := b.chain.engine.Silent(); strings.HasPrefix(why, core.DiskFailing) { // it falls behind, and can then tell no fate
		s.Ready, s.NotReady, s.Code = false, why, core.CodeDisk
	}
}

func (b *builderRole) expose(cfg *api.Config) {
	cfg.Builder, cfg.Feed, cfg.Final = b, b.feed, b.opts.Genesis.BlockInterval() > 0
	if b.lookups != nil {
		cfg.Index, cfg.Outlines, cfg.Review, cfg.Attester = b.lookups.Index, b.lookups.outlines, b.review, b.attester
	}
}

// drain leaves the chain. No other node depends on a builder's pool.
func (b *builderRole) drain() {
	if b.chain != nil {
		defer time.AfterFunc(time.Second, b.closeProver).Stop() // the engine may be waiting for one that hangs
		b.chain.leave()
	}
}

func (b *builderRole) close() error {
	b.replicas.Close()
	close(b.unwritten)
	b.writer.Wait()
	if b.chain != nil {
		return errors.Join(b.lookups.close(), b.own.Close(), b.batches.Close())
	}
	return b.batches.Close()
}

func (b *builderRole) story(ctx context.Context, id item.ID) (core.Story, error) {
	return look(ctx, b.node, func() (core.Story, bool) { return b.builder.Story(id) })
}

// Coverage implements api.Builder.
func (b *builderRole) Coverage(ctx context.Context, id item.ID) (*batch.Coverage, error) {
	coverage, err := look(ctx, b.node, func() (*batch.Coverage, bool) {
		if coverage, ok := b.builder.Coverage(id); ok {
			return coverage, true
		}
		story, _ := b.builder.Story(id)
		return nil, story.State == core.StateCovered
	})
	if err == nil && coverage == nil {
		return nil, core.Refuse(core.CodeNotReady, "this builder's clock has been set back, and it is proving the item again; try again")
	}
	return coverage, err
}

// Pool implements api.Builder.
func (b *builderRole) Pool(ctx context.Context, after set.Name, limit int) (segments []*set.Segment, pending api.Pending, err error) {
	if b.chain != nil && !b.chain.caughtUp(min(b.chain.app.History().Applied, b.Witnessed())) { // its items may be final
		return nil, nil, errChainBehind
	}
	var unready error
	var now item.Time
	err = b.call(ctx, func() {
		if unready = b.unready(); unready == nil {
			segments, now = b.builder.Pool(after, limit), b.builder.Time(b.now())
		}
	})
	pending = func(id item.ID, expiry item.Time) (bool, error) {
		if expiry <= now || b.chain == nil {
			return expiry > now, nil
		}
		does, may := b.chain.app.Includes(id, expiry)
		if may && !does {
			return false, core.Refuse(core.CodeNotReady, "the chain has lost a batch and its notice, which may have had item %v; try again after its expiry, %d", id, expiry)
		}
		return !does, nil
	}
	return segments, pending, cmp.Or(err, unready)
}

// Settled implements api.Builder.
func (b *builderRole) Settled(ctx context.Context, matches func(item.Body) bool, passed []item.Body) error {
	if b.chain == nil {
		return nil
	}
	var expired builder.Expired
	var now item.Time
	if err := b.call(ctx, func() { expired, now = b.builder.Expired(), b.builder.Time(b.now()) }); err != nil {
		return err
	}
	if expired.Unknown != 0 {
		return core.Refuse(core.CodeNotReady, "a block that is being decided may have expired items that this builder lacks; try again after the next batch, or try another")
	}
	for _, s := range expired.Segments {
		for _, body := range s.Items() {
			if matches(body) {
				passed = append(passed, body)
			}
		}
	}
	for _, undecided := range b.chain.app.Undecided() {
		for _, body := range undecided.Items() {
			if body.Expiry() <= now && matches(body) {
				passed = append(passed, body)
			}
		}
	}
	for _, body := range passed {
		if body.Expiry() > now || expired.Applied.Closed(body.Expiry()) {
			continue
		}
		if included, _ := b.chain.app.Includes(body.ID(), body.Expiry()); !included {
			return core.Refuse(core.CodeNotReady, "item %v has expired, but a block that is being decided may have it; try again", body.ID())
		}
	}
	return nil
}

// Seal implements api.Builder.
func (b *builderRole) Seal(ctx context.Context, choice core.Choice) (*batch.Batch, error) {
	sealed, err := b.seals.ask(ctx, b.node, func(request uint64) core.Event {
		return core.Seal{Request: request, Choice: choice}
	})
	if sealed.Refusal != nil {
		return nil, sealed.Refusal
	}
	return sealed.Batch, err
}

// Witnessed implements api.Builder.
func (b *builderRole) Witnessed() uint64 {
	if b.chain == nil {
		return math.MaxUint64
	}
	if b.chain.hearsay.Load().Fork != "" {
		return 0
	}
	return b.chain.servable(b.chain.curtain.witnessed.Load())
}

// Heights implements api.Builder.
func (b *builderRole) Heights(from uint64) ([]uint64, error) {
	heights := b.batches.Heights()
	if b.chain != nil {
		witnessed := b.Witnessed()
		history, err := b.chain.history()
		if err != nil {
			return nil, err
		}
		if !b.chain.caughtUp(min(history.Applied, witnessed)) || max(from, 1) <= history.Filling {
			return nil, errChainBehind
		}
		end, _ := slices.BinarySearch(history.Heights, witnessed+1)
		heights = history.Heights[:end]
	}
	first, _ := slices.BinarySearch(heights, from)
	return heights[first:], nil
}

// Head implements api.Builder.
func (b *builderRole) Head(height uint64) (chain.Head, bool) { return b.chain.app.Head(height) }

// BatchFile implements api.Builder. A witnessed batch is right whatever else is missing.
func (b *builderRole) BatchFile(height uint64) ([]byte, error) {
	if b.chain == nil {
		return b.ownFile(height)
	}
	if err := b.withheld(height); err != nil {
		return nil, err
	}
	return b.chainFile(height)
}

// withheld says why no batch of a height may be served, whatever is on the disk.
func (b *builderRole) withheld(height uint64) error {
	witnessed := b.Witnessed()
	history, err := b.chain.history()
	switch {
	case err != nil || height <= witnessed:
		return cmp.Or(err, b.unlinked(height))
	case height <= history.Tip:
		return errUnwitnessed
	case !b.chain.caughtUp(history.Applied):
		return errChainBehind
	}
	return api.ErrNotFound
}

// unlinked fails for a stored batch that may be of another branch than the tip.
func (b *builderRole) unlinked(height uint64) error {
	if b.batches.Has(height) && !b.chain.app.Linked(height) {
		return errUnlinked
	}
	return nil
}

func (b *builderRole) chainFile(height uint64) ([]byte, error) {
	before, err := b.chain.history() // the batch may come during the read, and may be found damaged by it
	if err != nil {
		return nil, err
	}
	stored := b.batches.Has(height)
	file, err := b.chain.app.File(height)
	switch {
	case !errors.Is(err, store.ErrNoBatch):
		return file, err
	case stored || before.Awaits(height) || b.chain.app.History().Awaits(height) || !b.chain.caughtUp(before.Applied):
		return nil, errChainBehind
	case b.chain.app.History().Wanted <= height && height <= before.Applied:
		return nil, errGone(height)
	}
	return nil, api.ErrNotFound
}

func errGone(height uint64) error {
	return core.Refuse(core.CodeNotReady, "batch %d is final, and this builder is set to keep it, but no node has been able to supply it; it may be lost for good, so try another builder, or the relay that accepted your item", height)
}

// Whole implements api.Builder.
func (b *builderRole) Whole() error {
	if b.chain == nil {
		return nil
	}
	history := b.chain.app.History()
	if hole := history.Hole(); hole != 0 {
		return errGone(hole)
	}
	if history.Unsure {
		return errChainBehind
	}
	return nil
}

// Includes implements api.Builder.
func (b *builderRole) Includes(id item.ID, expiry item.Time) bool {
	does, _ := b.chain.app.Includes(id, expiry)
	return does
}

// WholeFor implements api.Builder.
func (b *builderRole) WholeFor(id item.ID, expiry item.Time) error {
	holed := b.Whole()
	if holed != nil {
		if does, may := b.chain.app.Includes(id, expiry); !does && !may {
			return nil
		}
	}
	return holed
}

// ownFile reads a batch that no other builder has. One that is damaged is gone,
// but stays in the folder, so that its number is not given to another.
func (b *builderRole) ownFile(height uint64) ([]byte, error) {
	if !b.batches.Has(height) { // its file may be there, and not yet synced
		return nil, api.ErrNotFound
	}
	file, err := b.batches.Get(height)
	if _, corrupt := errors.AsType[*store.CorruptError](err); corrupt {
		if _, known := b.lost.LoadOrStore(height, true); !known {
			b.noteDamage(fmt.Sprint("batch ", height), err)
		}
		return nil, api.ErrDamaged
	}
	if errors.Is(err, store.ErrNoBatch) && height >= b.own.oldestKept() {
		return nil, api.ErrDamaged
	}
	if errors.Is(err, store.ErrNoBatch) {
		return nil, api.ErrNotFound
	}
	return file, err
}

// OpenBatch implements api.Builder.
func (b *builderRole) OpenBatch(height uint64) (api.File, error) {
	return openStored(b, height, b.batches.Open)
}

// Peek implements api.Builder.
func (b *builderRole) Peek(height uint64) (api.Peek, error) {
	return openStored(b, height, b.batches.Peek)
}

// openStored fails as BatchFile would.
func openStored[F any](b *builderRole, height uint64, open func(uint64) (F, error)) (file F, err error) {
	if b.chain != nil {
		err = b.withheld(height)
	} else if !b.batches.Has(height) {
		err = api.ErrNotFound
	}
	if err != nil {
		return file, err
	}
	if file, err = open(height); err == nil {
		return file, nil
	}
	_, err = b.BatchFile(height)
	return file, cmp.Or(err, error(errChainBehind)) // or else it has come just now
}

// FinalHead implements api.Builder.
func (b *builderRole) FinalHead(height uint64) (chain.Head, error) {
	if err := b.withheld(height); err != nil {
		return chain.Head{}, err
	}
	head, linked := b.chain.app.Head(height)
	if !linked {
		return head, core.Refuse(core.CodeNotReady, "no node has yet given this builder the heads that lead down to batch %d; try again, or try another", height)
	}
	return head, nil
}

// Certificate implements api.Builder.
func (b *builderRole) Certificate(ctx context.Context, height uint64) ([]byte, error) {
	certificate, err := b.chain.app.Certificate(ctx, height)
	if err != nil {
		if b.batches.Has(height) {
			b.log.Warn("a stored batch has no commit", "height", height, "err", err)
		}
		return nil, core.Refuse(core.CodeNotReady, "this builder has lost the commit of batch %d, and no other has supplied it; try again, or try another", height)
	}
	return certificate, nil
}
