// Package status keeps what has become of each item that a relay accepted: the item's story.
//
// The mempool reports an item as accepted, covered, replicated or lost (progress.go). The chain's notices and verdicts say that it
// is included or has expired (settle.go). Every change of state is a row of one table (transition.go), and tell.go alone decides
// what a client hears, and whether that is final. An earlier life or another relay may have got an item included already, so the relay
// looks for each submission among the notices' tags (vetting.go), and builders settle what that leaves in doubt (recall.go). They tell it
// the fate of any item (fates.go), which it asks for wherever a client waits, or a story is overdue (pursuit.go).
// A story that has ended is kept only on the disk (ended.go).
package status

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/boundary"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/finality"
	"github.com/tidewater-chain/tidewater/internal/finality/follower"
	"github.com/tidewater-chain/tidewater/internal/finality/witness"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Tracker is one relay's stories. It is a part of a core.Machine, and as pure.
type Tracker struct {
	cadence  set.Cadence
	interval time.Duration // between blocks
	seat     genesis.Seat
	mempool  boundary.Mempool
	follower *follower.Follower
	tally    *witness.Tally
	judge    judge
	stories  stories
	fates    fates
	pursuit  pursuit
	evidence evidence
	heard    map[item.ID]word // see lately

	startedAt  time.Duration
	recovering bool // the disk's proofs have yet to be checked
	remembers  bool // the relay has caught up once, so it knows its own column

	retention
	hindsight
}

// New returns a tracker with the stories that the disk held. Start follows.
func New(cfg core.Config, client *finality.Client, written []core.Story) *Tracker {
	t := &Tracker{
		cadence: cfg.Genesis.Tick(), interval: cfg.Genesis.BlockInterval(), seat: cfg.Genesis.Seat(cfg.Self), mempool: client.Mempool, follower: client.Follower, tally: client.Tally,
		stories: newStories(cfg.Endings), recovering: true,
		fates: fates{waiting: fair.NewQueue[*call](maxWaiting), pinned: make(map[item.ID]chain.Fate)},
	}
	t.heard, t.earlier = make(map[item.ID]word), make(map[set.Name]bool)
	if t.judge = (byChain{t}); cfg.Genesis.BlockInterval() == 0 {
		t.judge = byClock{t}
	}
	t.stories.restore(written)
	return t
}

// Start is for the relay's first step. Until Recovered, stories go by what the disk seems to hold.
func (t *Tracker) Start(disk core.Recovered) {
	t.startedAt = t.mempool.Steady()
	t.Reconcile(disk)
}

// Recovered reports that the disk's proofs have been checked.
func (t *Tracker) Recovered() { t.recovering = false }

// CaughtUp reports that peers have brought back all that they have of the relay's own segments.
func (t *Tracker) CaughtUp() { t.remembers = true }

// Tick ends the stories that it can, and leaves ended ones to the disk.
func (t *Tracker) Tick() {
	if t.judge.tick(); !t.recovering {
		t.stories.release(t.mempool.Steady())
	}
}

// Ask comes once in each tick, after the submissions that wait have been vetted. It asks the builders what the relay can't find out by itself.
func (t *Tracker) Ask() { t.judge.ask() }

// Heed takes what the follower has found.
func (t *Tracker) Heed(outcome follower.Outcome) {
	switch {
	case outcome.Verdict != nil:
		t.heedVerdict(outcome.Verdict)
	case outcome.Notice != nil:
		t.noteDeferred(outcome.Notice)
	case outcome.Told != nil:
		t.heedFates(outcome.Told)
	}
	for _, found := range outcome.Found {
		t.heedFound(found)
	}
}

// Endings counts the stories that have ended since the relay's start.
func (t *Tracker) Endings() (included, expired uint64) {
	return t.stories.endings[witnessed], t.stories.endings[ruledOut]
}

// SavedEndings counts the endings that have reached the disk since the relay's start. Clients hear `final` from then on.
func (t *Tracker) SavedEndings() uint64 { return t.stories.saves }

// LostItems counts the stories in core.StateLost.
func (t *Tracker) LostItems() int { return t.stories.lost }

// Full reports whether so many stories wait for the chain that the relay should take no more items.
func (t *Tracker) Full() bool { return t.stories.overdue >= maxOverdue }

// MayBeAlive reports whether some item is neither in a witnessed batch nor surely past its expiry.
func (t *Tracker) MayBeAlive() bool {
	for s := range t.stories.open.in(everyPage) {
		if s.pending() || s.State == core.StateIncluded && !s.Final || s.State == core.StateUndecided && (t.mempool.InDoubt() || !s.Final && t.tally != nil && !t.tally.BearsOutClock()) {
			return true
		}
	}
	return false
}

// Changed reports whether BeginSave would return any story.
func (t *Tracker) Changed() bool { return len(t.stories.dirty) > 0 }

// BeginSave returns the stories that a checkpoint should carry, and the time by which the disk may forget old ones.
func (t *Tracker) BeginSave() (changed []core.Story, forgetBy item.Time) {
	return t.stories.beginSave(), min(t.forgetsBy(), t.stories.sweptBy)
}

// BeginSaveEndings returns the endings that are not on disk, if any is new. After a failure they wait for a checkpoint.
func (t *Tracker) BeginSaveEndings() []core.Story {
	if !t.stories.newEnding {
		return nil
	}
	return t.stories.takeDirty(func(s *story) bool { return s.Final })
}

// EndSave reports whether what either returned has been synced.
func (t *Tracker) EndSave(written []core.Story, synced bool) { t.stories.endSave(written, synced) }
