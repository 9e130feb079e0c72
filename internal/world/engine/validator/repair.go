package validator

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// maxRepairPause spaces out requests for batches that nobody may have any more.
const maxRepairPause = time.Minute

// holes is what the backfill knows of the batches that the builder lacks.
type holes struct {
	unheard atomic.Bool // the last pass lacked something, and some builder has that, or did not say what it has
	tried   uint64      // see fill

	reviewer *store.Reviewer

	discarding sync.Mutex
	going      atomic.Uint64 // the height whose file is being discarded, or 0

	// These are under Validator.mu.
	gaps       chan struct{} // wakes the backfill
	filling    uint64        // see History
	unanswered bool          // likewise
	unfilled   uint64        // a hole that neither a quorum of the builders nor this one's relays could fill
	unplaced   uint64        // the highest notice that another builder has shown, and that nothing placed in the chain
	lost       uint64        // the lowest batch that it has discarded, or 0
}

// File returns the stored batch of a height. One that turns out to be damaged or
// gone is reported, is from then on not stored, and is fetched again.
func (v *Validator) File(height uint64) ([]byte, error) { return v.read(v.Batches, height) }

func (v *Validator) read(files *store.Batches, height uint64) ([]byte, error) {
	return files.Load(height, func(err error) {
		if !errors.Is(err, store.ErrNoBatch) || !v.wasPruned(height) {
			v.discard(files, height, err)
		}
	})
}

// Review is that of store.Reviewer. Missing then counts what it has found.
func (v *Validator) Review(ctx context.Context, readSince time.Time) error {
	return v.holes.reviewer.Review(ctx, readSince)
}

func (v *Validator) wasPruned(height uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return height < v.retention.pruned
}

// discard sets a file aside that is damaged or can't be read, since it may be the last copy. Each fetch tries it again.
func (v *Validator) discard(files *store.Batches, height uint64, why error) {
	what := "batch"
	if files == v.Notices {
		what = "notice"
	}
	v.Damaged(fmt.Sprint(what, " ", height), why)
	v.unlist(files, height, func(uint64) { _ = files.SetAside(height, store.Unnamed) }) // or else the next read does
}

// drop is for the files of a batch that was replaced.
func (v *Validator) drop(files *store.Batches, height uint64) { v.unlist(files, height, files.Discard) }

// unlist leaves what is above the applied height to the keeper, which is on its way there.
func (v *Validator) unlist(files *store.Batches, height uint64, remove func(height uint64)) {
	v.holes.discarding.Lock()
	defer v.holes.discarding.Unlock()
	v.holes.going.Store(height)
	defer v.holes.going.Store(0)
	remove(height)
	v.mu.Lock()
	defer v.mu.Unlock()
	if files == v.Batches {
		v.holes.lost = min(cmp.Or(v.holes.lost, height), height)
	}
	if height <= v.applied {
		v.holes.fillFrom(height)
	}
}

// nobodyHas reports whether a fetch has failed for another reason than the builders' silence.
func nobodyHas(err error) bool {
	return errors.Is(err, ErrLost) || errors.Is(err, chain.ErrFormerBuilders)
}

// anyProof is for asking only whether a file is a head's, so that a prover that is down can't have one discarded.
type anyProof struct{ proof.System }

func (anyProof) Verify(set.Statement, proof.Proof) error { return nil }

// restored brings back a notice that was set aside, if the heads above it name it. Otherwise it returns nil.
func (v *Validator) restored(height uint64) *chain.Notice {
	hash, known := v.hashAt(height)
	if !known {
		return nil
	}
	if encoded, err := v.Notices.Staged(height, store.Unnamed); err == nil {
		if r := codec.NewReader(encoded); chain.ReadHead(&r).Hash() == hash {
			hash = store.Unnamed
		}
	}
	if v.Notices.Publish(height, hash) != nil {
		return nil
	}
	return v.ownNotice(height)
}

// fillFrom asks for a pass of the backfill. The caller holds v.mu.
func (h *holes) fillFrom(height uint64) {
	h.filling = max(h.filling, height)
	select {
	case h.gaps <- struct{}{}:
	default:
	}
}

// repair backfills whenever there is a new gap, and again with backoff while any is left.
func (v *Validator) repair(ctx context.Context) {
	var retry <-chan time.Time
	for pause := retryPause; ; pause = min(2*pause, maxRepairPause) {
		select {
		case <-v.holes.gaps:
			pause = retryPause
		case <-retry:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		err := v.backfill(ctx)
		cutOff := time.Since(began) >= holdOut && v.suppliers.line.unfinished()
		if v.History().Filling != 0 || cutOff { // clients are waiting, or a sender is
			pause = min(pause, 2*retryPause)
		}
		if retry = nil; err != nil {
			retry = time.After(pause)
		}
		if err != nil && pause == retryPause && ctx.Err() == nil {
			v.Log.Warn("the history that this builder serves has a gap, which no other builder has filled", "err", err)
		}
		v.mu.Lock()
		v.holes.unanswered = err != nil && !nobodyHas(err)
		if len(v.holes.gaps) == 0 { // or else there is a newer gap, and another pass to come
			v.holes.filling = 0
		}
		v.mu.Unlock()
	}
}

// backfill fetches the older batches that this builder is set to retain, so that
// each file that is lost does not leave one copy fewer for good. It works down each
// gap until nobody has the next, goes on from the highest that anybody has, and returns the first failure.
func (v *Validator) backfill(ctx context.Context) (failure error) {
	v.mu.Lock()
	top, served := max(v.holes.filling, v.applied, v.keeper.base), v.retention.servedLong
	wanted := min(v.retention.oldestWanted(v.Keep, v.tip.Height()), served+1)
	v.mu.Unlock()
	learnOwed := sync.OnceValue(func() error { return v.learnOwed(ctx) })
	guides, offers, unheard := v.seatedOthers(), []uint64(nil), false
	defer func() { v.holes.unheard.Store(unheard || ctx.Err() != nil && v.holes.unheard.Load()) }()
	v.rescue(ctx, top)
	for height := top; height >= wanted && ctx.Err() == nil; height-- {
		if v.walkTo(height); v.Batches.Has(height) && v.Notices.Has(height) && v.Linked(height) {
			continue
		}
		if height > served && (failure != nil || !v.wants(height)) { // the others may keep it all the same, or no longer
			failure, unheard = cmp.Or(failure, learnOwed()), unheard || learnOwed() != nil
		}
		if !v.wants(height) {
			reclaimed, err := v.reclaim(ctx, height)
			if failure = cmp.Or(failure, err); reclaimed {
				continue
			}
			break
		}
		began := time.Now()
		err := v.fill(ctx, height)
		if err == nil {
			v.fetchAhead(ctx, height, time.Since(began))
			continue
		}
		failure = cmp.Or(failure, err)
		unheard = unheard || v.offered(ctx, height)
		if i := slices.Index(offers, height); i >= 0 { // so a liar costs a pass one fetch
			guides = slices.Delete(guides, i, i+1)
		}
		var silences []error
		offers, silences = inParallel(len(guides), func(i int) (uint64, error) { return v.askBelow(ctx, guides[i], height) })
		if errors.Join(silences...) != nil {
			unheard = true
		}
		own := max(highestBelow(v.Batches.Heights(), height), v.dealtBelow(ctx, height))
		if _, known := v.hashAt(height); !known { // nor can anything below it be placed
			break
		}
		height = slices.Max(append(slices.Clip(offers), own)) + 1
	}
	return failure
}

// offered reports whether some builder says that it has a batch, which is then not pruned, however slow it is to come.
func (v *Validator) offered(ctx context.Context, height uint64) bool {
	others := v.seatedOthers()
	offers, _ := inParallel(len(others), func(i int) (uint64, error) { return v.askBelow(ctx, others[i], height+1) })
	return slices.Contains(offers, height)
}

// fill is fetch for the backfill. If nobody supplies the history's hole, that is no longer awaited; but only
// if the relays were in reach just before. It finds that out once a first try has failed.
func (v *Validator) fill(ctx context.Context, height uint64) error {
	informed := v.Deposits == nil || height == v.holes.tried && v.Deposits.InReach(ctx, height)
	err := v.fetch(ctx, height)
	if err == nil {
		return v.rewriteTip(height)
	}
	if nobodyHas(err) && v.History().Hole() == height {
		if v.holes.tried = height; informed {
			v.holes.tried = 0
			v.mu.Lock()
			defer v.mu.Unlock()
			v.holes.unfilled = height
		}
	}
	return err
}

// rewriteTip follows a fetch, which takes the tip's notice from memory even if its file is lost.
// A tip that is not witnessed is left to the next pass, since it could be written over a notice that has just replaced it.
func (v *Validator) rewriteTip(height uint64) error {
	if v.Notices.Has(height) || v.wasPruned(height) {
		return nil
	}
	if tip := v.Tip(); tip.Height() == height && height <= v.Witnessed() {
		return v.putNotice(tip)
	}
	return fmt.Errorf("notice %d is not on the disk", height)
}

// seatedOthers is for where a builder's silence means something. A vacant seat's does not.
func (v *Validator) seatedOthers() []int {
	seats := v.Roster.Current()
	return slices.DeleteFunc(v.Backbone.Others(), func(builder int) bool {
		holder := seats.Latest(len(seats.Genesis().Relays) + builder)
		return holder.Vacant()
	})
}

// highestBelow returns the last of some rising heights that is below one, or 0.
func highestBelow(heights []uint64, height uint64) uint64 {
	if below, _ := slices.BinarySearch(heights, height); below > 0 {
		return heights[below-1]
	}
	return 0
}

func (v *Validator) answerBelow(_ int, request []byte) ([]byte, error) {
	if len(request) != 8 {
		return nil, fmt.Errorf("a height of %d bytes", len(request))
	}
	whole := slices.DeleteFunc(slices.Clone(v.Batches.Heights()), func(height uint64) bool { return !v.Notices.Has(height) })
	return binary.BigEndian.AppendUint64(nil, highestBelow(whole, binary.BigEndian.Uint64(request))), nil
}

// askBelow returns 0 if the builder has nothing there, or doesn't say. The next pass asks again.
func (v *Validator) askBelow(ctx context.Context, builder int, height uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, veryLate*answerTime)
	defer cancel()
	reply, err := v.Backbone.Call(ctx, builder, belowService, binary.BigEndian.AppendUint64(nil, height), 8)
	if err != nil || len(reply) != 8 || binary.BigEndian.Uint64(reply) >= height {
		return 0, err
	}
	return binary.BigEndian.Uint64(reply), nil
}

// Missing counts the final batches that this builder is set to keep and can't serve with their commits, up to a height that it has heard of.
// It leaves out only those that it has pruned itself, and no builder has. An empty disk can't tell loss from the others' pruning.
// Until it has heard what the others keep for clients, the next older one counts too.
func (v *Validator) Missing(heard uint64) int {
	filling := v.History().Filling > 0 || v.holes.unheard.Load()
	v.mu.Lock()
	tip := max(heard, v.tip.Height())
	from, to := v.retention.oldestWanted(v.Keep, tip), v.applied
	if !filling {
		from = max(from, v.unmissed())
	}
	if far, _ := behind(v.applied, tip); far || v.keeper.stuck != nil { // the newest is always on its way for a moment
		to = tip
	}
	unsure, owedAtMost := filling && (!v.retention.owedKnown || v.retention.guessed), max(v.retention.servedLong+1, v.retention.pruned)
	linked := v.linkedFrom(v.applied)
	v.mu.Unlock()
	stored := v.Batches.SharedHeights()
	if unsure && len(stored) > 0 {
		from = min(from, max(min(from, stored[0])-1, owedAtMost))
	}
	served := min(max(from, linked), max(from, to+1))
	return int(served-from) + store.Lacking(served, to, v.Batches, v.Notices)
}

// Stuck returns why the builder can't vote for any block: it lacks a batch that the next depends on.
func (v *Validator) Stuck() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if far, err := behind(v.applied, v.tip.Height()); far && v.keeper.stuck == nil {
		return err
	}
	return v.keeper.stuck
}
