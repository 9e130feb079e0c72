package audit

import (
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// A gateway may write only 3 KB for an item, so it syncs those that ask for `replicated` under the tick's one proof. Their syncs have a row of their own.
// No target bounds such a sync, but promise 3 counts from it. So the item must also be in time by the clock of a sync that kept the bound on `logged`.
// The audit tells them by what clients sent, and never by what a relay says that it did.
const (
	// A relay is busy with sparedFrom such submissions in a tick, each of under sparedItems.
	sparedFrom, sparedItems = 64, 64
	// The sync waits for the next tick, and then for its fold.
	sparedTicks = 1.5
)

// sparable returns a test of whether a relay may leave an item's sync until after its fold.
func (a *audit) sparable() func(*send) bool {
	const ticks = 2
	type span struct {
		relay int32
		from  record.Time
	}
	spanOf := func(s *send) span { return span{s.relay, s.sent / (ticks * a.tick)} }
	small := func(s *send) bool {
		return s.recorded && s.ack == core.AckReplicated && a.ledger.items[s.item].bundled < sparedItems
	}
	submissions := map[span]float64{}
	for i := range a.ledger.sends {
		if s := &a.ledger.sends[i]; small(s) {
			submissions[spanOf(s)] += 1 / float64(max(1, a.ledger.items[s.item].bundled))
		}
	}
	return func(s *send) bool { return small(s) && submissions[spanOf(s)] >= ticks*sparedFrom }
}

const inTimeByALaterSync = "an item kept its six ticks only by its relay's later sync"

// checkSpared is for a pair that has kept promise 3.
func (b *builderAudit) checkSpared(item int32, e *entry, s *send, t terms) {
	prompt := s.meant(e) + b.loggedWithin
	if b.loggedWithin == 0 || s.answered <= prompt || !b.maySpare(s) || b.world.onShortMachine(int(s.relay), s.sent, s.told) {
		return
	}
	deadline := b.obstacles[s.relay].run(prompt, t.within).deadline
	if deadline >= e.gone() || deadline > b.seen.Machine.End {
		return
	}
	if covered := b.node.covered(item, deadline); covered > deadline && !b.lostWithDisk(item, e, s, deadline) {
		b.own.add(Bounds, inTimeByALaterSync, "item %d, synced by relay %d at %v, would have been due at %s by %v; covered: %v",
			item, s.relay, s.answered, b.name(b.builder), deadline, covered)
	}
}
