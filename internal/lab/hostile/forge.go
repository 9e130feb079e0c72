package hostile

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

var forgeAttacks = []*attack{
	{name: "flipped-bit", compose: flipBit},
	{name: "unproven-items", compose: plantUnderProof},
	{name: "squatting", compose: plantUnproven},
	{name: "item-proof", compose: passOffItemProof},
	{name: "false-prints", compose: truth, rewrite: falsifyPrints},
}

var builderForgeAttacks = append(towardsBuilders(forgeAttacks[:4]...), forgedNotices) // an export has no prints

func truth(a *author) []proof.Aggregate { return []proof.Aggregate{a.honest} }

func flipBit(a *author) []proof.Aggregate {
	lie := a.honest
	lie.Proof = slices.Clone(lie.Proof)
	lie.Proof[a.random.IntN(len(lie.Proof))] ^= 1
	return []proof.Aggregate{lie}
}

// plantUnderProof sends a good proof, of a set that lacks one of the segments offered.
func plantUnderProof(a *author) []proof.Aggregate {
	return []proof.Aggregate{{Set: a.planted(seat(a.cfg.Node).Origin), Cutoff: a.honest.Cutoff, Proof: a.honest.Proof}}
}

// plantUnproven offers and delivers false segments in other relays' names, and sends no
// proof by which it could be convicted.
func plantUnproven(a *author) []proof.Aggregate {
	return []proof.Aggregate{{Set: a.planted(a.random.IntN(origins(a.cfg.Node))), Cutoff: a.now}}
}

func passOffItemProof(a *author) []proof.Aggregate {
	lie := a.honest
	lie.Proof = a.prove(a.body(a.now.Add(time.Minute), a.random.Uint64(), 0))
	return []proof.Aggregate{lie}
}

// falsifyPrints makes true segments look like rivals, under a proof that verifies.
func falsifyPrints(t *traitor, _ *link, message wire.Message) wire.Message {
	offer, ok := message.(*wire.Offer)
	if !ok {
		return message
	}
	for _, row := range offer.Rows { // the traitor's own offer, which nobody has yet
		for i := range row.Prints {
			row.Prints[i] = set.Print(t.random.Uint32())
		}
	}
	return offer
}
