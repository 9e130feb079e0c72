package hostile

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var replayAttacks = []*attack{
	{name: "old-proof", compose: repeatOld},
	{name: "seesaw", compose: seesaw},
	{name: "hoarding", compose: hoard},
	{name: "all-expired", compose: denyAll, rewrite: runFast},
}

// A builder that hoarded would soon have more than an export holds.
var builderReplayAttacks = append(towardsBuilders(replayAttacks[0], replayAttacks[1], replayAttacks[3]), oldNotices)

// oldTicks is long enough for much of a set to have expired or been included.
const oldTicks = 30

func repeatOld(a *author) []proof.Aggregate { return []proof.Aggregate{a.remembered(oldTicks)} }

// seesaw takes back what it offered a tick ago, and brings back what is gone.
func seesaw(a *author) []proof.Aggregate {
	if old := a.remembered(oldTicks); a.cfg.tick().At(a.now)%2 == 0 {
		return []proof.Aggregate{old}
	}
	return truth(a)
}

// hoard stays up to date, but keeps each row at its largest, under a cutoff from long ago.
func hoard(a *author) []proof.Aggregate {
	if a.past == nil {
		a.past = []proof.Aggregate{a.honest}
	}
	last := a.past[0]
	rows := slices.DeleteFunc(slices.Clone(a.honest.Set.Rows()), func(r *set.Row) bool {
		return len(r.Segments()) <= len(last.Set.Row(r.ID()).Segments())
	})
	grown := setOf(slices.Clone(rows))
	for _, r := range last.Set.Rows() {
		if grown.Row(r.ID()) == nil && r.Tick() > a.cfg.tick().At(a.now)-wire.MaxRows+8 {
			rows = append(rows, r)
		}
	}
	a.past[0] = a.fold(setOf(rows), last.Cutoff, nil, a.honest, last)
	return slices.Clone(a.past)
}

// denyAll proves, truthfully, a set whose cutoff is after every expiry.
func denyAll(a *author) []proof.Aggregate {
	return []proof.Aggregate{a.fold(a.honest.Set, a.now.Add(time.Hour), nil, a.honest)}
}

func runFast(_ *traitor, _ *link, message wire.Message) wire.Message {
	if b, ok := message.(*wire.Beat); ok {
		fast := *b
		fast.Time = b.Time.Add(time.Hour)
		return &fast
	}
	return message
}
