package ingress

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/item"
)

// The rules of admission are all here. One that goes by the item alone belongs in judge, and one that goes
// by what the relay can carry in obstacle. A rule of an adopter's own needs no change here: see docs/adopting.md.

// Screen says whether an item would be turned down whatever its proof is, so
// that a refusal costs neither the upload nor the check. Submit only if it returns nil.
func (in *Ingress) Screen(from fair.Source, sent item.Time, body item.Body) *core.Refusal {
	return in.screen(from, sent, body.ID(), body)
}

func (in *Ingress) screen(from fair.Source, sent item.Time, id item.ID, body item.Body) *core.Refusal {
	if body.Network() != in.cfg.Network {
		return core.Reject(core.CodeWrongNetwork, "the item is for network %v; sign it for %v", body.Network(), in.cfg.Network)
	}
	if standing := in.status.Standing(id); standing.Saved || standing.Verdict != nil {
		return standing.Verdict
	}
	if in.stalls.stale(sent) {
		return core.Refuse(core.CodeNotReady, "this relay was not running when the item was sent; try again, or try another")
	}
	obstacle := in.obstacle(from)
	if obstacle != core.CodeNotReady { // or else the relay's clock may be wrong
		if refusal := in.judge(body); refusal != nil {
			return refusal
		}
	}
	if obstacle == "" || in.mayWait(from, obstacle) {
		return nil
	}
	return in.turnAway(from, obstacle)
}

// judge applies the rules for a new item. An item that the relay has is never judged again, so that sending it twice is safe.
func (in *Ingress) judge(body item.Body) *core.Refusal {
	if refusal := in.judgeLifetime(body.Expiry()); refusal != nil {
		return refusal
	}
	return in.status.RulesOut(body.Expiry())
}

func (in *Ingress) judgeLifetime(expiry item.Time) *core.Refusal {
	rejection := checkLifetime(expiry, in.mesh.Time(), in.cfg.Genesis.MinLifetime())
	if rejection == nil && in.mesh.OnTrial() {
		rejection = checkLifetime(expiry, in.mesh.Now().Wall, in.cfg.Genesis.MinLifetime())
	}
	if rejection != nil && (in.mesh.InDoubt() || !in.corroborated()) {
		return core.Refuse(core.CodeNotReady, "by this relay's clock the item's expiry is out of range, but that clock is in doubt; try again, or try another")
	}
	return rejection
}

func checkLifetime(expiry, now item.Time, least time.Duration) *core.Refusal {
	switch {
	case expiry < now.Add(least):
		return core.Reject(core.CodeExpiresSoon, "the item's expiry is %d, and it is %d; a relay takes only those with %v to live. %s", expiry, now, least, core.MayBeIncluded)
	case expiry > now.Add(item.MaxLifetime):
		return core.Reject(core.CodeExpiresLate, "the item's expiry is %d, and it is %d; a relay takes only those with at most %v to live. %s", expiry, now, item.MaxLifetime, core.MayBeIncluded)
	}
	return nil
}

// obstacle says what keeps the relay from taking one more item now, or returns "". It is not ready, it has nowhere
// to keep the item, it could not prove it by the next tick or sync it in time, its earlier items are not arriving, or it has no credit.
func (in *Ingress) obstacle(from fair.Source) core.Code {
	g, backlog := in.cfg.Genesis, in.outbox.Backlog()
	switch {
	case in.notReady() != "":
		return core.CodeNotReady
	case in.mesh.Pending() >= g.ShardPoolLimit() && backlog.Live+backlog.Unfolded >= int(in.gate.Part()*float64(g.PoolLimit())):
		return core.CodePoolFull // a relay keeps as much of the pool as it has of the rating, whoever has filled the rest
	case !in.proverHasRoom(from, backlog) || in.mesh.FoldOverdue():
		return core.CodeProverBusy
	case in.logPace.behind(in.mesh.Steady()):
		return core.CodeDisk
	case in.window.cause != "" && !in.hasRoom(from, in.window.taken, int(in.window.limit)):
		return in.window.cause
	}
	switch {
	case in.shares.Admits(from, in.gate.Room(in.mesh.Steady()), in.gate.Depth()/2):
		return ""
	case in.gate.Overloaded():
		return core.CodeOverRating
	}
	return core.CodeNoCredit
}

// proverHasRoom reports whether another item would make the next tick but one. With no builder
// near there is no tick to spare, so what the next segment can't hold waits unaccepted.
func (in *Ingress) proverHasRoom(from fair.Source, backlog Backlog) bool {
	most := in.cfg.Genesis.SegmentCeiling()
	if in.borrower.near {
		most += most / 2
	}
	return in.hasRoom(from, len(in.logging)+backlog.Parts, backlog.MostParts) && in.hasRoom(from, backlog.Unclosed, most)
}
