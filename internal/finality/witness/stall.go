package witness

import (
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
)

// Some waits are the price of safety, and only other nodes or an operator can end them. So the node says which one it is in.

// NotFinal says what a batch that is long overdue waits for, and what an operator can do; or returns "".
func (t *Tally) NotFinal() string {
	if len(t.unwitnessed) == 0 || t.ticks-t.unwitnessed[0].tick < stuckTicks || t.chain.Fork() != "" {
		return ""
	}
	height := t.unwitnessed[0].height
	if t.g.IsRelay(t.self) {
		return fmt.Sprintf("batch %d is not final: %s", height, t.awaitedByRelay())
	}
	return fmt.Sprintf("batch %d is not final: %s", height, t.awaitedByBuilder(height))
}

func (t *Tally) awaitedByRelay() string {
	r := t.chain.Roster()
	changed := r.Changed(t.FirmEpoch(), roster.Epoch{Relays: r.Number(), Builders: r.Number()})
	if slices.ContainsFunc(changed, func(n genesis.Node) bool { return !t.g.IsRelay(n) }) {
		return "it waits for builders whose change of seats is not final either; if the running builders' roster lacks that change, " +
			"stop this relay, delete its folders tip and roster, and start it with their --checkpoint"
	}
	return "it waits for the word of a quorum of the builders; see that it reaches them, and what their status says"
}

func (t *Tally) awaitedByBuilder(height uint64) string {
	if tip := t.chain.Tip().Height(); t.chain.Kept(max(height, tip-1)) == nil { // so it can't place the pledges
		return "this builder is still fetching batches"
	}
	if t.Dealt() < height { // so no relay has been shown its notice
		return fmt.Sprintf("too few of this builder's relays have synced its pieces, and too few other builders' have; bring those relays back, mend their disks, or remove them from the roster; "+
			"among the relays that are silent are %v", t.silent())
	}
	if _, ends := term(t.chain.Roster(), t.oldest.number); t.oldest.number < t.latest.number {
		if why := t.shortOfPledges(t.oldest, ends); why != "" {
			return "of the roster before amendment " + fmt.Sprint(t.oldest.number+1, ", ", why)
		}
	}
	if why := t.shortOfPledges(t.latest, height); why != "" {
		return why
	}
	return "too few of its witnesses are sure, so it waits for every relay and builder; bring them back, or see --give-up-on-relays and --give-up-on"
}

// silent lists the first few jurors that have not answered for as long as a batch takes to be overdue.
func (t *Tally) silent() (relays []genesis.Node) {
	for relay := range t.latest.all {
		if t.ticks+t.missed-t.words.of(relay).answeredAt >= stuckTicks && len(relays) < absentShown {
			relays = append(relays, relay)
		}
	}
	return relays
}

// shortOfPledges says who keeps a jury from a quorum for a height, or returns "". Those who have left it since are excused.
func (t *Tally) shortOfPledges(j jury, height uint64) string {
	var absent, opposed []genesis.Node
	for relay, key := range j.all {
		switch w := t.words.of(relay); {
		case t.latest.keys[relay] != key, w.memberKey == key && w.reached >= height:
		case w.memberKey == key && w.opposed > w.reached:
			opposed = append(opposed, relay)
		default:
			absent = append(absent, relay)
		}
	}
	all := len(j.relays)
	pledged := all - len(absent) - len(opposed)
	why := fmt.Sprintf("%d of %d relays have synced batch %d, and it takes %d", pledged, all, height, Quorum(all))
	switch {
	case pledged >= Quorum(all):
		return ""
	case all-len(opposed) < Quorum(all):
		return fmt.Sprintf("%s; choose one branch, as after a fork, since these are among the relays that are pledged to another: %v", why, opposed[:min(len(opposed), absentShown)])
	}
	return fmt.Sprintf("%s; bring back or remove from the roster the others, among which are %v", why, absent[:min(len(absent), absentShown)])
}
