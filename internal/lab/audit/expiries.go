package audit

import (
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// Expiries counts the expired items by the most that a client was told of each, and then by what became of the relay that told it.
type Expiries map[string]map[string]int

// Told is what a client can have heard of an item that a relay took, weakest first.
var Told = []string{"unconfirmed", "logged", "replicated"}

// assurance is an index into Told.
func (s *send) assurance() int {
	switch {
	case s.replicated():
		return 2
	case s.ack == core.AckLogged && s.toldAs == record.Accepted:
		return 1
	}
	return 0
}

func (a *audit) countExpiry(e *entry) {
	if !a.plan.Network.HasChain() {
		return
	}
	var best *send
	for _, s := range a.ledger.sendsOf(e) {
		if s.outcome == record.Accepted && (best == nil || s.assurance() > best.assurance()) {
			best = &s
		}
	}
	told := Told[best.assurance()]
	if a.result.Expiries[told] == nil {
		a.result.Expiries[told] = map[string]int{}
	}
	a.result.Expiries[told][a.fateOfRelay(best, e.expiry)]++
}

// fateOfRelay says what became of a relay from its taking an item until the item's expiry.
func (a *audit) fateOfRelay(s *send, expiry record.Time) string {
	switch relay := &a.world.nodes[s.relay]; {
	case relay.hostile <= expiry:
		return "its relay turned hostile"
	case relay.diskLoss(s, expiry) != nil:
		return "its relay's disk was lost"
	case relay.down.touch(expiry, expiry):
		return "its relay was down until its expiry"
	case relay.down.touch(s.answered, expiry):
		return "its relay was down and came back"
	}
	return "its relay stayed up"
}
