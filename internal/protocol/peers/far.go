package peers

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/protocol/overlay"
	"github.com/tidewater-chain/tidewater/set"
)

// A builder has up to a hundred relays for which it is the first choice, and thousands that could dial it. They do when a cut heals, and when
// builders seem late. The handshakes then make builders late, and more relays look for others. So a relay's dials beyond its nearest are rationed.
//
// Invariant: all relays together make no more such links in farEvery than the builders have places, but for a burst of farBurst times that. They
// have fewer than that burst in flight, and to builders that they have failed to reach, no more than the places. A dial counts for as long as it lasts.
const (
	farEvery = 2 // ticks
	farBurst = 4 // two links for a relay that leaves its builder, and a second try at each

	// A builder that is short of time keeps its links, and declines their proofs. The others may be short too. So while one does,
	// a relay waits shortageWait between dials for each sign of that: a second that has declined within doubtFor, a third, or a dial that has not ended.
	shortageWait set.Ticks = 2
)

// farDials is a relay's ration.
type farDials struct {
	flying []*Peer // and some that have landed
	made   Bucket

	declined map[genesis.Node]time.Duration // when each builder last said that it does not take the relay's proofs
	tried    *Peer                          // the last that was dialled while one did
}

// farShare is a relay's equal part of all the builders' places.
func (t *Table) farShare() int {
	return max(1, overlay.MaxFeeds(t.g)*t.g.ShardCount()*len(t.g.Builders)/len(t.g.Relays))
}

// rationed is false in a network so small that a lane's own bound is the tighter, unless its builders are short of time.
func (t *Table) rationed(p *Peer) bool {
	return t.g.IsRelay(t.self) && !p.IsRelay() && (p.Rank.Detour > 1 && t.farShare() <= spareDials || t.shortage())
}

func (t *Table) noteDeclined(builder *Peer) {
	if t.g.IsRelay(t.self) && !builder.Beat.Subscribed {
		if t.far.declined == nil {
			t.far.declined = map[genesis.Node]time.Duration{}
		}
		t.far.declined[builder.Node] = t.now
	}
}

// shortage reports whether a builder declines now. One that censors in secret can't, so it slows nobody's leaving.
func (t *Table) shortage() bool {
	return slices.ContainsFunc(t.linked, func(p *Peer) bool { return !p.IsRelay() && p.declines() })
}

// dialInShortage takes the builders in turn, or a dead one would have every try.
func (t *Table) dialInShortage(due []*Peer) {
	maps.DeleteFunc(t.far.declined, func(_ genesis.Node, at time.Duration) bool { return t.now-at > t.cadence.Of(doubtFor) })
	if last := t.far.tried; last != nil {
		signs := len(t.far.declined) - 1
		if last.dial.active {
			signs++
		}
		if t.now-last.dial.at < t.cadence.Of(shortageWait*set.Ticks(signs)) {
			return
		}
	}
	t.far.tried = slices.MinFunc(due, func(a, b *Peer) int { return cmp.Compare(a.dial.at, b.dial.at) })
	t.dial(t.far.tried)
}

// spendFar counts links against the ration, and reports whether it has room for so many more.
func (t *Table) spendFar(links, more int) bool {
	share := t.farShare()
	return t.far.made.Spend(t.cadence, t.now, links, float64(share)/farEvery, float64(farBurst*share-more))
}

// dialFar dials as many of some builders as the ration allows. Those that could not be reached before come last, and take turns.
func (t *Table) dialFar(due []*Peer) {
	t.far.flying = slices.DeleteFunc(t.far.flying, func(p *Peer) bool { return !p.dial.active })
	if t.shortage() {
		t.dialInShortage(due)
		return
	}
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
