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
)

const (
	// searchEvery is how often upstreams are asked again for the batches that none of them had.
	searchEvery = 10 * time.Second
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
	return m.Keep == 0 || head.Height+uint64(m.Keep) > tip.Height+1 || !tip.BygoneBelow(head, core.StoryRetention)
}

// search goes down from the tip, and fetches what is lacking. It has heard unless it had to stop because no upstream answered.
func (m *Mirror) search(ctx context.Context) (whole, heard bool) {
	a, tip := m.archive, m.archive.tip.Load()
	if whole = true; tip == nil {
		return true, true
	}
	for head, err := range m.descend(ctx, tip.Height(), tip.Head.Hash()) {
		if err != nil {
			return false, client.AsProblem(err) != nil
		}
		if !a.has(head.Height) {
			n, b, err := m.fetch(ctx, head, false)
			switch {
			case prunedEverywhere(err) && !slices.ContainsFunc(a.batches.SharedHeights(), func(h uint64) bool { return h <= head.Height }):
				a.floor.Store(head.Height + 1)
				return whole && noneKeeps(err), true
			case prunedEverywhere(err): // but the older batches here are still served, and an upstream that is down may close the hole
				return false, true
			case client.AsProblem(err) != nil:
				whole = false
				wait.For(ctx, missPause)
			case err != nil || a.keep(ctx, n, b) != nil:
				return false, false
			default:
				a.floor.Store(min(a.floor.Load(), head.Height)) // an upstream that was down, or lied, has it after all
			}
		}
		if !m.keepsBelow(tip.Head, head) {
			a.floor.Store(head.Height)
			break
		}
	}
	return whole, true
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
	period := uint64(m.Genesis.TrustingPeriod() / m.Genesis.BlockInterval())
	m.archive.prune(floor, tip.Height-min(tip.Height, period))
}
