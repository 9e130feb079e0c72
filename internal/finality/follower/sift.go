package follower

import (
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// A sift is a search for many items that are probably in no batch. Builders deny them in groups, and send no evidence.
// It goes by the links' lines for fates.
//
// Invariant: it clears an item only on the same denials as an ordinary search would.

// Sift sends one for at most wire.MaxSifted items, of which none expires before a time, if CanAskFates. An Outcome with Sifted follows, if the peer answers.
func (a *Asker) Sift(ids []item.ID, earliest item.Time) {
	a.sendSearch(a.wayForFates(), &wire.Inquiry{Sift: true, IDs: ids, Expiry: earliest})
}

func (a *Asker) sifted(q *inquiry, denials []wire.Denial) Outcome {
	f := new(chain.Findings)
	level := a.upToDate(q, a.heard(q, denials))
	if sure := absence(q.search, definite(level), a.follower.deniers()); sure != nil {
		f.Absence, f.Current = *sure, true
	} else {
		f.Likely = absence(q.search, level, a.follower.overAThird())
	}
	if !f.Denies() || a.follower.ticks-q.askedAt > HedgeTicks {
		q.by.fatesFailedAt = a.follower.ticks
	}
	return Outcome{Findings: f, Sifted: q.search.IDs}
}
