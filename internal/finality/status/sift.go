package status

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// sifting clears the items that a busy relay has taken blind, while their clients still wait, and inherited ones that are overdue. Ordinary searches take a few hundred a second.
//
// Invariant: one sift is under way at a time, and only while those searches are full, or have failed a client. What a sift doesn't clear is left to them.
type sifting struct {
	unsifted []*story // oldest first
	out      []*story // in the sift that is under way
	askedAt  uint64   // in the follower's ticks
	awaited  []*story // those whose clients waited for the last tick's search
}

// noteFailed is for each tick. It reports whether some client still waits for a search, though it did at the last tick.
// A request has time for only three or four, and a sift goes by a line and a way of its own.
func (s *sifting) noteFailed() bool {
	waits := func(s *story) bool { return s.inherited && s.doubted && !s.unlikely && s.pending() }
	failed := slices.ContainsFunc(s.awaited, waits)
	s.awaited = slices.DeleteFunc(slices.Concat(s.unsifted, s.out), func(s *story) bool { return !waits(s) })
	return failed
}

// sift is for each tick, and is told whether ordinary searches fall short. A sift that is late goes by another way too.
func (t *Tracker) sift(needed bool) {
	s := &t.sifting
	if s.out != nil && t.follower.Ticks()-s.askedAt >= follower.HedgeTicks {
		s.unsifted, s.out = append(s.out, s.unsifted...), nil
	}
	s.unsifted = slices.DeleteFunc(s.unsifted, func(story *story) bool {
		// Once its expiry is closed, its fate ends a story for the same lookup. A sift would only keep that from the line.
		return !story.inherited || story.Final || story.State == core.StateLost || t.closed(story.Expiry)
	})
	if !needed || s.out != nil || len(s.unsifted) == 0 || !t.follower.Asker().CanAskFates() {
		return
	}
	older := max(0, len(s.unsifted)-wire.MaxSifted) // their clients are the likeliest to have gone
	s.unsifted, s.out, s.askedAt = s.unsifted[:older], slices.Clone(s.unsifted[older:]), t.follower.Ticks()
	ids, earliest := make([]item.ID, len(s.out)), t.mempool.Time()
	for i, story := range s.out {
		ids[i], earliest = story.ID, min(earliest, story.Expiry)
	}
	t.follower.Asker().Sift(ids, earliest)
}

// sifted comes after the findings of a sift have been heeded. The next begins at once, if an ordinary search could not take its items.
func (t *Tracker) sifted(ids []item.ID, f *chain.Findings) {
	s := &t.sifting
	if len(s.out) != len(ids) || s.out[0].ID != ids[0] { // it was given up
		return
	}
	if !f.Current {
		s.unsifted = append(s.out, s.unsifted...)
	}
	s.out = nil
	t.sift(f.Current && len(s.unsifted) > chain.MaxInquiry)
}
