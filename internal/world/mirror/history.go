package mirror

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// searchEvery is how often upstreams are asked again for the batches that none of them had.
	searchEvery = 10 * time.Second
	// rescueEvery is for a long search, during which an upstream may come back.
	rescueEvery = time.Minute
	// missPause follows each such batch, since an upstream that is catching up lacks thousands.
	missPause = 100 * time.Millisecond
)

// tendHistory fills the holes below the tip, and prunes, until ctx ends.
func (m *Mirror) tendHistory(ctx context.Context) {
	a := m.archive
	for whole, searchedAt := false, (time.Time{}); ctx.Err() == nil && a.forked() == nil; {
		changed, opened := a.changed.Next(), a.opened.Load()
		if a.filling() || !whole && time.Since(searchedAt) >= searchEvery {
			var heard bool
			a.restore()
			if whole, heard = m.search(ctx); heard {
				a.searched.Store(opened)
			} else {
				wait.For(ctx, m.Genesis.Tick().Length())
			}
			searchedAt = time.Now()
		}
		if m.anchor.roster.Spoilt() && m.upstreams.ask(ctx, small(m.anchor.mend)) != nil {
			wait.For(ctx, m.Genesis.Tick().Length())
		}
		if tip := a.tip.Load(); tip != nil {
			m.prune(tip.Head)
			_ = a.heads.SyncBelow(tip.Height() + 1) // the certificates have them too
		}
		select {
		case <-changed:
		case <-time.After(m.Genesis.Tick().Length()):
		case <-ctx.Done():
		}
	}
}

// keepsBelow reports whether the batch below a head is to be kept: by the setting, or since a client may still ask for the fate of one of its items.
func (m *Mirror) keepsBelow(tip, head chain.Head) bool {
	return m.Keep == 0 || head.Height+uint64(m.Keep) > tip.Height+1 || !tip.OutlivesBelow(head, core.StoryRetention)
}

// search goes down from the tip, and fetches what is lacking. It has heard unless it had to stop because no upstream answered.
func (m *Mirror) search(ctx context.Context) (whole, heard bool) {
	a, tip := m.archive, m.archive.tip.Load()
	if whole = true; tip == nil {
		return true, true
	}
	ctx, cancel := context.WithCancel(ctx)
	awaitRescue, rescuedAt := func() {}, time.Time{}
	defer func() { cancel(); awaitRescue() }()
	for head, err := range m.descend(ctx, tip.Height(), tip.Head.Hash()) {
		if err != nil {
			return false, client.AsProblem(err) != nil
		}
		if !a.has(head.Height) && rescuedAt.IsZero() {
			awaitRescue, rescuedAt = m.startRescue(ctx, tip.Head), time.Now()
		}
		if !a.has(head.Height) && m.WholeFor(item.ID{}, tip.Head.Cleared()+1) == nil { // readiness does not wait for it
			if awaitRescue(); time.Since(rescuedAt) >= rescueEvery {
				rescuedAt = time.Time{}
			}
		}
		switch err := m.fill(ctx, head); {
		case prunedEverywhere(err) && head.Height < a.oldest.Load():
			if a.guessed.Store(head.Height + 1); noneKeeps(err) {
				a.guessed.Store(0)
			}
			a.floor.Store(head.Height + 1)
			return whole && noneKeeps(err), true
		case prunedEverywhere(err): // but the older batches here are still served, and an upstream that is down may close the hole
			awaitRescue()
			return false, true
		case client.AsProblem(err) != nil:
			whole = false
			wait.For(ctx, missPause)
		case err != nil:
			return false, false
		}
		if !m.keepsBelow(tip.Head, head) {
			a.guessed.Store(0)
			a.floor.Store(head.Height)
			break
		}
	}
	return whole, true
}

// fill brings a head's batch to the disk, unless it is there.
func (m *Mirror) fill(ctx context.Context, head chain.Head) error {
	if m.archive.has(head.Height) {
		return nil
	}
	n, b, err := m.fetch(ctx, head, false)
	if err == nil {
		err = m.archive.keep(ctx, n, b)
	}
	if err == nil {
		lower(&m.archive.floor, head.Height) // an upstream that was down, or lied, has it after all
	}
	return err
}

// prunedEverywhere reports whether some upstream says that it keeps no such batch, and none that it has yet to get it.
// Those that are down may have it, and are asked again at the next search.
func prunedEverywhere(err error) bool {
	all, _ := errors.AsType[failures](err)
	says := func(status int) bool {
		return slices.ContainsFunc(all, func(err error) bool { return answers(err, status) })
	}
	return says(http.StatusNotFound) && !says(http.StatusServiceUnavailable)
}

// noneKeeps reports whether every upstream says that it keeps no such batch, so that none need be asked again.
func noneKeeps(err error) bool {
	all, _ := errors.AsType[failures](err)
	return !slices.ContainsFunc(all, func(err error) bool { return !answers(err, http.StatusNotFound) })
}

func answers(err error, status int) bool {
	p := client.AsProblem(err)
	return p != nil && p.Status == status
}

// prune keeps the heads for a trusting period, since an older checkpoint can't be traced from.
func (m *Mirror) prune(tip chain.Head) {
	floor := m.archive.floor.Load()
	for ; floor < tip.Height; floor++ {
		if head, known := m.archive.heads.Get(floor + 1); !known || m.keepsBelow(tip, head) {
			break
		}
	}
	m.archive.floor.Store(floor)
	if head, known := m.archive.heads.Get(floor); !known || m.keepsBelow(tip, head) { // that floor is the upstreams'
		return
	}
	period := uint64(m.Genesis.TrustingPeriod() / m.Genesis.BlockInterval())
	m.archive.prune(floor, tip.Height-min(tip.Height, period))
}
