package follower

import (
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// Evidence of an inclusion needs only one builder, but costs that builder the reading of a batch, and has a commit in it.
//
// Invariant: a relay takes it only for an item that it asked about, and from a batch that leads by hashes to a witnessed one.

// AskEvidence asks the next idle peer for that of at most chain.MaxInquiry items, unless an inquiry for it is under way and not late.
// A relay calls it at most once a tick, and asks again for what the Outcome leaves out.
func (a *Asker) AskEvidence(ids []item.ID) (sent bool) {
	if a.follower.ticks < a.evidenceAt {
		return false
	}
	p := a.idleWitness(&a.evidenceTurn)
	if p != nil {
		m := &wire.Inquiry{About: wire.Evidence, IDs: ids, Anchor: a.trace()}
		p.inquiry, a.evidenceAt, a.evidenceTurn = &inquiry{asked: m}, a.follower.ticks+HedgeTicks, a.evidenceTurn+1
		a.follower.send(p, m)
	}
	return p != nil
}

// found keeps of a peer's findings the batches that were asked for and are the chain's. Builders take turns, so that
// one which doles its answers out is not the only one asked. Relays, which pass an inquiry on, come after a failure.
func (a *Asker) found(q *inquiry, findings []chain.Found) []chain.Found {
	findings = slices.DeleteFunc(findings, func(found chain.Found) bool {
		return !a.inLineage(found.Head) || slices.ContainsFunc(found.Bodies, func(b item.Body) bool { return !slices.Contains(q.asked.IDs, b.ID()) })
	})
	relays, _ := a.follower.find(len(a.follower.genesis.Relays))
	if a.evidenceAt = 0; len(findings) > 0 && relays < len(a.follower.peers) {
		a.evidenceTurn %= len(a.follower.peers) - relays
	}
	return findings
}
