package validator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// A commit does not show that a batch is the chain's: its signers may have left, or have forgotten the batch and replaced it.
// So a builder keeps every head that it can get, and goes by their hashes alone.
//
// Invariant: it stores another's notice, and serves a batch, only if hashes lead from its tip down to that height.
// Whatever the disk has at those heights has been compared with the heads.

const (
	// headsInAnswer are half a megabyte, and six hours of 10 s blocks.
	headsInAnswer = 2048
	headsBytes    = headsInAnswer * chain.HeadBytes
	// maxUnsyncedHeads stops the fetching of old heads while the disk takes none.
	maxUnsyncedHeads = 2 * headsInAnswer
	// headsSyncPause bounds the writes. Notices have the same heads meanwhile, and none is pruned before its head is synced.
	headsSyncPause = 10 * time.Second
)

// A stretch is heads in the store, each of which names the one below.
type stretch struct{ top, low chain.Head }

// ancestry is how far hashes lead down from the tip. Its fields are under Validator.mu.
type ancestry struct {
	stretch
	// earlier ended at the tip before the builder leapt. It spares a second walk over those heads.
	earlier stretch
	// severedAt is a height whose head a quorum of the builders lack, and no relay has given; or 0.
	severedAt uint64
	fork      string // see Fork
	rival     bool   // the evidence is of this stretch: the builder has not leapt since

	walking  sync.Mutex    // for one step down
	fetching chan struct{} // holds a token during a search
	leapt    chan struct{} // wakes keepHeads
}

// crown takes a new tip. The caller holds v.mu, or is New.
func (v *Validator) crown(n *chain.Notice) {
	a := &v.ancestry
	if v.tip = n; n == nil {
		return
	}
	v.Heads.Put(n.Head)
	if a.top.Height > 0 && (n.Head.Parent == a.top.Hash() || n.Head == a.top) {
		a.top = n.Head
		return
	}
	if a.earlier == (stretch{}) {
		a.earlier = a.stretch
	}
	a.stretch, a.rival = stretch{n.Head, n.Head}, false
	select {
	case a.leapt <- struct{}{}:
	default:
	}
}

func (v *Validator) lowest() chain.Head {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.ancestry.low
}

// Head returns a height's, if hashes lead down to it from the tip.
func (v *Validator) Head(height uint64) (chain.Head, bool) {
	if height < v.lowest().Height || height > v.Tip().Height() {
		return chain.Head{}, false
	}
	head, found := v.Heads.Get(height)
	if !found && height > 0 {
		v.relink()
	}
	return head, found
}

// relink begins again from the tip, since the store has lost some heads.
func (v *Validator) relink() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.ancestry.stretch, v.ancestry.earlier = stretch{}, stretch{}
	v.crown(v.tip)
}

// heldHead is for those who check it. It may be of a replaced batch.
func (v *Validator) heldHead(height uint64) (chain.Head, bool) {
	if head, found := v.Heads.Get(height); found || !v.Notices.Has(height) {
		return head, found
	}
	return v.storedHead(height)
}

// hashAt returns that of the chain's head at a height, if the heads on the disk lead there.
func (v *Validator) hashAt(height uint64) (item.Hash, bool) {
	v.walkTo(height + 1)
	if tip := v.Tip(); tip != nil && height == tip.Height() {
		return tip.Head.Hash(), true
	}
	child, linked := v.Head(height + 1)
	return child.Parent, linked
}

// walkTo follows the heads on the disk down to a height, or as far as they go.
func (v *Validator) walkTo(floor uint64) {
	for low := v.lowest(); low.Height > max(floor, 1); low = v.lowest() {
		head, found := v.Heads.Get(low.Height - 1)
		if !found || head.Hash() != low.Parent {
			head, found = v.storedHead(low.Height - 1)
		}
		if !found || !v.extend(head) && v.lowest() == low {
			return
		}
	}
}

// extend takes a head if the lowest one names it, and reports whether it has.
func (v *Validator) extend(head chain.Head) bool {
	a := &v.ancestry
	a.walking.Lock()
	defer a.walking.Unlock()
	low := v.lowest()
	if head.Height+1 != low.Height || head.Hash() != low.Parent || v.forks(head.Height, low.Parent) {
		return false
	}
	held, found := v.Heads.Get(head.Height)
	if head.Height > v.Witnessed() { // a crash may have left the heads older than the notices
		own, read := v.storedHead(head.Height)
		found = found && (own == held || !read && v.Notices.Has(head.Height))
	}
	if !found || held != head {
		if v.displace(head) != nil {
			return false
		}
		v.Heads.Put(head)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if a.low != low { // it has leapt meanwhile
		return false
	}
	if a.low = head; head == a.earlier.top {
		a.low = a.earlier.low
	}
	if head.Height <= a.earlier.top.Height {
		a.earlier = stretch{}
	}
	return true
}

// displace removes what the disk has at the height of one of the chain's heads, unless it is that head's.
// A batch that can't be read is set aside, and is opened against the head before it comes back.
func (v *Validator) displace(head chain.Head) error {
	height := head.Height
	if !v.Batches.Has(height) && !v.Notices.Has(height) {
		return nil
	}
	own, read := v.storedHead(height)
	if read && own == head || !read && v.Notices.Has(height) && height <= v.Witnessed() {
		return nil
	}
	if v.Fork() != "" {
		return chain.ErrForked
	}
	if file, err := v.File(height); err == nil {
		if _, err := head.Open(file, v.Network, anyProof{v.Prover}, nil); err != nil {
			v.drop(v.Batches, height)
		}
	} else if v.Batches.Has(height) {
		if err := v.Batches.SetAside(height, store.Unnamed); err != nil {
			return err
		}
		v.refill(height)
	}
	if read {
		v.Log.Warn("dropping a batch that was replaced", "height", height)
		v.drop(v.Notices, height)
	}
	return nil
}

// refill asks for a pass of the backfill, unless the keeper is on its way to that height.
func (v *Validator) refill(height uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if height <= v.applied {
		v.holes.fillFrom(height)
	}
}

// keepHeads links the tip to every head that anybody has, and syncs them, until ctx ends.
func (v *Validator) keepHeads(ctx context.Context) {
	syncing := time.NewTicker(headsSyncPause)
	defer syncing.Stop()
	defer v.syncHeads()
	var retry <-chan time.Time
	for pause := retryPause; ; {
		select {
		case <-syncing.C:
			v.syncHeads()
			continue
		case <-v.ancestry.leapt:
			pause = retryPause
		case <-retry:
			pause = min(2*pause, maxRepairPause)
		case <-ctx.Done():
			return
		}
		if retry = nil; v.fetchHeads(ctx, 1) == nil {
			continue
		}
		if v.Unlinked(v.Witnessed()) { // clients are waiting
			pause = min(pause, 2*retryPause)
		}
		retry = time.After(pause)
	}
}

func (v *Validator) syncHeads() {
	if err := v.Heads.SyncBelow(math.MaxUint64); err != nil {
		v.Log.Warn("cannot save the chain's heads", "err", err)
	}
}

// fetchHeads links the tip down to a height. It fails with ErrLost if a quorum of the builders and this one's relays lack the next head.
func (v *Validator) fetchHeads(ctx context.Context, floor uint64) error {
	for floor = max(floor, 1); ; {
		if v.walkTo(floor); v.lowest().Height <= floor {
			return nil
		}
		select {
		case v.ancestry.fetching <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		err := v.fetchSomeHeads(ctx, floor)
		if <-v.ancestry.fetching; err != nil {
			return err
		}
	}
}

// fetchSomeHeads returns nil if the lowest head has changed.
func (v *Validator) fetchSomeHeads(ctx context.Context, floor uint64) error {
	low := v.lowest()
	if low.Height <= floor {
		return nil
	}
	if v.forks(low.Height-1, low.Parent) || v.Fork() != "" {
		return chain.ErrForked
	}
	if v.Heads.Unsynced() > maxUnsyncedHeads {
		if err := v.Heads.SyncBelow(math.MaxUint64); err != nil {
			return err
		}
	}
	moved := func(trail []byte) bool {
		v.foresee(trail)
		for r := codec.NewReader(trail); r.OK() && r.More(); {
			if head := chain.ReadHead(&r); head.Height < v.lowest().Height && !v.extend(head) {
				break
			}
		}
		return v.lowest() != low || v.Fork() != ""
	}
	var w codec.Writer
	w.Uint(low.Height - 1)
	q := query{service: headsService, request: w.Buffer, bytes: headsBytes, limit: 2 * headsBytes, insist: true}
	q.accept = func(trail []byte) error {
		if moved(trail) {
			return nil
		}
		return errLacks // an honest builder may be on a replaced branch
	}
	q.elsewhere = func(ctx context.Context) bool {
		if v.Deposits != nil && !v.Deposits.Heads(ctx, low.Height-1, moved) {
			v.withdrawNotice(ctx, low.Height-1, v.named(low.Height-1))
			v.walkTo(low.Height - 1)
		}
		return v.lowest() != low
	}
	err := v.askAround(ctx, v.suppliers.order(v.seatedOthers(), low.Height), q)
	if v.lowest() != low || errors.Is(err, ErrLost) && q.elsewhere(ctx) {
		return nil
	}
	if errors.Is(err, ErrLost) {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.ancestry.severedAt, v.ancestry.earlier = low.Height-1, stretch{}
	}
	return fmt.Errorf("head %d: %w", low.Height-1, err)
}

// answerHeads sends heads from a height downwards.
func (v *Validator) answerHeads(_ int, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	top := r.Uint()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return chain.Heads(v.heldHead).Down(top, headsInAnswer, 2*headsBytes), nil
}
