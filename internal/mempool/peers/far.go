package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core/overlay"
)

// A builder has up to a hundred relays for which it is the first choice, and thousands that could dial it. They do when a cut heals.
// The handshakes then make builders late, and more relays look for others. So a relay's dials beyond its nearest are rationed.
//
// Invariant: all relays together make no more such links in farEvery than the builders have places, but for a burst of farBurst times that. They
// have fewer than that burst in flight, and to builders that they have failed to reach, no more than the places. A dial counts for as long as it lasts.
const (
	farEvery = 2 // ticks
	farBurst = 4 // two links for a relay that has lost its builders, and a second dial for each
)

// farDials is a relay's ration.
type farDials struct {
	flying []*Peer // and some that have landed
	made   Bucket
}

// farShare is a relay's equal part of all the builders' places.
func (t *Table) farShare() int {
	return max(1, overlay.MaxFeeds(t.g)*t.g.ShardCount()*len(t.g.Builders)/len(t.g.Relays))
}

// rationed is false in a network so small that a lane's own bound is the tighter.
func (t *Table) rationed(p *Peer) bool {
	return t.g.IsRelay(t.self) && !p.IsRelay() && p.Rank.Detour > 1 && t.farShare() <= spareDials
}

// spendFar counts links against the ration, and reports whether it has room for so many more.
func (t *Table) spendFar(links, more int) bool {
	share := t.farShare()
	return t.far.made.Spend(t.cadence, t.now, links, float64(share)/farEvery, float64(farBurst*share-more))
}

// dialFar dials as many of some builders as the ration allows. Those that could not be reached before come last, and take turns.
func (t *Table) dialFar(due []*Peer) {
	t.far.flying = slices.DeleteFunc(t.far.flying, func(p *Peer) bool { return !p.dial.active })
	failedAt := func(p *Peer) time.Duration {
		if p.dial.unreachable {
			return p.dial.at
		}
		return -1
	}
	slices.SortStableFunc(due, func(a, b *Peer) int { return cmp.Compare(failedAt(a), failedAt(b)) })
	for _, p := range due {
		most := min(farBurst*t.farShare()-1, spareDials)
		if p.dial.unreachable {
			most = t.farShare()
		}
		if n := len(t.far.flying); n < most && t.spendFar(0, n+1) {
			t.dial(p)
			t.far.flying = append(t.far.flying, p)
		}
	}
}
