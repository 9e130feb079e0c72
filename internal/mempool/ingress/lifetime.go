package ingress

import (
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
)

// Invariant: an item is rejected for its expiry only if the relay is sure that the item is at fault. In any doubt it is refused.

var errAcceptedBefore = core.Refuse(core.CodeNotReady, "this relay accepted the item before, and it is too near its expiry to be carried again; ask for it by ID, and sign no other in its place until it has ended")

// judgeLifetime is told whether the relay has accepted the item before.
func (in *Ingress) judgeLifetime(id item.ID, expiry item.Time, accepted bool) *core.Refusal {
	refusal := in.judgeRange(id, expiry)
	if refusal == nil {
		refusal = in.judgeWait(expiry)
	}
	if refusal != nil && refusal.Code == core.CodeExpiresSoon && accepted && expiry > in.mesh.Time() {
		return errAcceptedBefore
	}
	return refusal
}

// judgeRange requires an item to outlive its delivery, and to live no longer than any may.
func (in *Ingress) judgeRange(id item.ID, expiry item.Time) *core.Refusal {
	rejection := checkLifetime(expiry, in.mesh.Time(), in.delivery())
	if rejection == nil && in.mesh.OnTrial() {
		rejection = checkLifetime(expiry, in.mesh.Now().Wall, in.delivery())
	}
	if rejection != nil && (in.mesh.InDoubt() || !in.timekeeper.Corroborated() || in.mayBeInRange(expiry)) {
		return core.ErrClockInDoubt
	}
	if rejection != nil && rejection.Code == core.CodeExpiresLate {
		if !in.cameTooSoon(id, expiry) {
			return core.ErrClockInDoubt
		}
		in.distant.forget(id) // it will be valid in time, so if it comes again it needs a new verdict
	}
	return rejection
}

// cameTooSoon reports whether others have shown, since an item first came, that it then had about the longest life or more.
// No earlier word will do: the relay's machine may have been suspended since. That can't make a life seem too short.
func (in *Ingress) cameTooSoon(id item.ID, expiry item.Time) bool {
	latest := in.timekeeper.LatestAt(in.distant.firstSeen(id, in.mesh.Steady()))
	return latest != 0 && expiry > latest.Add(item.MaxLifetime-in.cfg.Genesis.Tick().Length())
}

// distant has when the items came whose expiries seem too late, by the steady clock. So a client that tries again gets its verdict.
type distant struct{ newer, older map[item.ID]time.Duration }

// maxDistant items, and up to as many again, take 1 MB. One that is forgotten before its verdict is only refused again.
const maxDistant = 1 << 13

func (d *distant) firstSeen(id item.ID, now time.Duration) time.Duration {
	if at, seen := d.newer[id]; seen {
		return at
	}
	if at, seen := d.older[id]; seen {
		return at
	}
	if d.newer == nil || len(d.newer) == maxDistant {
		d.newer, d.older = make(map[item.ID]time.Duration), d.newer
	}
	d.newer[id] = now
	return now
}

func (d *distant) forget(id item.ID) {
	delete(d.newer, id)
	delete(d.older, id)
}

// mayBeInRange reports whether, by some time that the builders' answers allow, an expiry is over a tick inside both limits.
func (in *Ingress) mayBeInRange(expiry item.Time) bool {
	earliest, latest := in.mesh.Chain().AgreedTime()
	tick := in.cfg.Genesis.Tick().Length()
	return earliest.Add(in.delivery()+tick) <= expiry && expiry <= latest.Add(item.MaxLifetime-tick)
}

// judgeWait is for an item that can't wait out a long block interval. That is taken only for the very next block: it must
// be delivered before that is due, and live as long as if it had come with the least lifetime at the date of the last.
// Any other is refused, and never rejected, since a block may come before it is due.
func (in *Ingress) judgeWait(expiry item.Time) *core.Refusal {
	g, now, tip := in.cfg.Genesis, in.mesh.Time(), in.mesh.Chain().Tip()
	if in.mesh.OnTrial() {
		now = max(now, in.mesh.Now().Wall)
	}
	if expiry >= now.Add(g.MinLifetime()) {
		return nil
	}
	if in.mesh.InDoubt() || !in.timekeeper.Corroborated() {
		return core.ErrClockInDoubt
	}
	if tip != nil && chain.Interval(g, tip, nil) != 0 {
		if due := tip.Head.Date().Add(g.BlockInterval()); now.Add(in.delivery()) <= due && due.Add(in.delivery()) <= expiry {
			return nil
		}
	}
	return core.Refuse(core.CodeNotReady, "this relay can't tell whether a block will take the item before its expiry, %d; give an item at least %v to live. %s", expiry, g.MinLifetime(), core.MayBeIncluded)
}

func (in *Ingress) delivery() time.Duration { return in.cfg.Genesis.Tick().Of(genesis.Delivery) }

func checkLifetime(expiry, now item.Time, least time.Duration) *core.Refusal {
	switch {
	case expiry < now.Add(least):
		return core.Reject(core.CodeExpiresSoon, "the item's expiry is %d, and it is %d; a relay takes only those with %v to live. %s", expiry, now, least, core.MayBeIncluded)
	case expiry > now.Add(item.MaxLifetime):
		return core.Reject(core.CodeExpiresLate, "the item's expiry is %d, and it is %d; a relay takes only those with at most %v to live. %s", expiry, now, item.MaxLifetime, core.MayBeIncluded)
	}
	return nil
}
