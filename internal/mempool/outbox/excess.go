package outbox

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// The relay may have a twin, and not know it. Its replicated segments then depend on the allowance that builders keep for its seat (package orphan).
// They can't tell which segments were vouched for, so a hostile builder could spend that allowance on any others that hostile clients have the relay sign.
//
// Invariant: in any bequest.ClaimTicks, its segments that some builder may lack take at most half of the allowance, with those of its former lives.
// It signs the rest as excess, which takes none.
type exposure struct {
	unsure  []*set.Segment // live, and lacking some builder's voucher when last looked at
	spent   []claim        // of those that have lately ended without a quorum's vouchers
	load    int            // a weight that fades, which builders count too
	fadedAt uint64         // in ticks
	before  int            // what its disk says that its former lives have spent
	forgot  bool           // that disk was empty, damaged or a copy
	saved   int            // what its disk says now

	// relogged has the weights of the log's records, by their first items. Its last life may have signed them, in segments that have yet to come back.
	relogged map[item.ID]int
	reclaim  int // their sum
}

// A claim is a weight for which the builders may have drawn on the allowance, and the last tick in which it may take room there.
type claim struct {
	weight int
	until  uint64
}

// isExcess is for a segment that is about to be signed, of whose weight some is in no log.
func (o *Outbox) isExcess(weight, unlogged int) bool {
	if o.cfg.Genesis.BlockInterval() == 0 {
		return false
	}
	return weight > o.claimable() || o.OwesSpent() || !o.advanced(unlogged)
}

// claimable is the weight that the relay may yet claim.
func (o *Outbox) claimable() int {
	left := o.claimLeft() // this counts the load afresh
	return left + o.claimOfLoad()
}

// claimOfLoad is less than half, since the builders' count may have faded by the time that it is needed.
func (o *Outbox) claimOfLoad() int { return o.own.exposure.load / 3 }

// Delivers implements ingress.Outbox. A builder takes from an appeal only what it has room for, and liars can keep the room for excess full.
// So a relay that is appealing takes only what it can claim, however its load fades, and however large the items that it has yet to sign.
func (o *Outbox) Delivers(items, bytes int) bool {
	if !o.own.appealing || o.cfg.Genesis.BlockInterval() == 0 {
		return true
	}
	return bequest.WeightOf(items, bytes)+o.unfolded.items*item.MaxSize <= o.claimLeft()
}

// claimLeft is the weight that the relay may yet claim, apart from its load.
func (o *Outbox) claimLeft() int {
	x, left := &o.own.exposure, bequest.BaseClaim(o.mesh.Rated())-o.spent()
	x.unsure = slices.DeleteFunc(x.unsure, func(s *set.Segment) bool {
		sure := o.owner.Vouchers(s) >= o.mesh.Roster().Builders()
		if sure {
			x.load += bequest.Weight(s)
		} else if !s.Excess() {
			left -= bequest.Weight(s)
		}
		return sure
	})
	return left
}

// spentBefore is the weight of its former lives' claims that may still count. If it has lost them with its disk, only a young claim is left.
func (o *Outbox) spentBefore() int {
	switch x, g := &o.own.exposure, o.mesh.Rated(); {
	case o.mesh.Ticks() > uint64(bequest.ClaimTicks(g)):
		return 0
	case x.forgot:
		return max(x.before, bequest.BaseClaim(g)-bequest.YoungClaim(g)) + x.reclaim
	default:
		return x.before + x.reclaim
	}
}

// inherit counts the log's records as claims of the relay's last life, since no checkpoint has their segments.
func (x *exposure) inherit(records []core.Log) {
	x.relogged = make(map[item.ID]int, len(records))
	for _, r := range records {
		id, weight := r.Bodies[0].ID(), weightOf(r.Bodies)
		x.relogged[id], x.reclaim = x.relogged[id]+weight, x.reclaim+weight
	}
}

// returned is for a segment of a former life, which counts for itself from now on.
func (x *exposure) returned(s *set.Segment) {
	if x.reclaim == 0 {
		return
	}
	for _, id := range s.EachID() {
		x.reclaim -= x.relogged[id]
		delete(x.relogged, id)
	}
}

// OwesSpent reports whether the disk has yet to say what former lives have spent. The relay claims nothing until then, or its next life would claim that room again.
func (o *Outbox) OwesSpent() bool {
	return o.cfg.Genesis.BlockInterval() > 0 && o.spentBefore() > o.own.exposure.saved
}

// DoubtDisk is for a relay whose folder is a copy, and so may lack its last claims.
func (o *Outbox) DoubtDisk() { o.own.exposure.forgot = true }

// judgeDisk is for each tick. A relay that began with its network is taken to be in its first life, or all of a network's first bundles would be excess.
func (o *Outbox) judgeDisk() {
	g := o.cfg.Genesis
	chainAge, ran := time.Duration(o.mesh.Chain().Tip().Height())*g.BlockInterval(), g.Tick().Of(set.Ticks(o.mesh.Ticks()))
	o.own.exposure.forgot = o.own.exposure.forgot || len(o.earlier) == 0 && chainAge > ran+item.MaxLifetime
}

// spent is the weight of the claims that count though their segments have ended or are forgotten. A checkpoint keeps it.
func (o *Outbox) spent() int {
	o.fadeExposure()
	weight := o.spentBefore()
	for _, c := range o.own.exposure.spent {
		weight += c.weight
	}
	return weight
}

func (o *Outbox) fadeExposure() {
	g, x := o.cfg.Genesis, &o.own.exposure
	for ; x.fadedAt < o.mesh.Ticks() && x.load > 0; x.fadedAt++ {
		x.load = max(0, x.load-1-x.load/bequest.LoadTicks(g))
	}
	x.fadedAt = o.mesh.Ticks()
	maps.DeleteFunc(o.own.advance.unlogged, func(_ set.Name, c claim) bool { return c.until < x.fadedAt })
	x.spent = slices.DeleteFunc(x.spent, func(c claim) bool { return c.until < x.fadedAt })
}

// endExposure is for a segment that has ceased to be live.
func (o *Outbox) endExposure(s *set.Segment) {
	delete(o.own.advance.unlogged, s.Name())
	x := &o.own.exposure
	i := slices.IndexFunc(x.unsure, func(u *set.Segment) bool { return u.Name() == s.Name() })
	if i < 0 {
		return
	}
	o.fadeExposure()
	if x.unsure = slices.Delete(x.unsure, i, i+1); o.owner.Vouchers(s) >= roster.Quorum(o.mesh.Roster().Builders()) {
		x.load += bequest.Weight(s)
	} else if !s.Excess() {
		x.spent = append(x.spent, claim{bequest.Weight(s), o.mesh.Ticks() + uint64(bequest.ClaimTicks(o.cfg.Genesis))})
	}
}
