package audit

import (
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/proof"
)

func profileOf(plan *scenario.Plan) proof.Profile {
	profile, _ := proof.ProfileNamed(plan.Network.Prover) // the plan has checked it
	return profile
}

// checkProversPaid compares the CPU time that each node's prover was seen to use with the
// largest of three sums: what it charged itself, the lab's price for the proofs that the node
// made and used, and the least that its items and batches can have cost. The first catches
// a prover that skips its work, and the others one that is bypassed.
func (a *audit) checkProversPaid() {
	type account struct{ used, charged, owed time.Duration }
	accounts := make([]account, len(a.world.nodes))
	for _, s := range a.seen.Samples {
		accounts[s.Node].used += time.Duration(s.ProverUsedMs) * time.Millisecond
		accounts[s.Node].charged += time.Duration(s.ProverMs) * time.Millisecond
		if record.Time(s.Second+1)*second <= a.world.nodes[s.Node].hostile {
			accounts[s.Node].owed += time.Duration(s.ProverOwedMs) * time.Millisecond
		}
		a.result.ProverSeconds += float64(s.ProverMs) / 1000
	}
	if a.seen.Run.Mode != record.Processes {
		return
	}
	for node, implied := range a.impliedCharges() {
		if c := accounts[node]; c.used < max(c.charged, c.owed, implied) {
			a.found.add(Soundness, "a prover was not paid", "%s's used %v of CPU time; it charged %v, and the proofs seen cost at least %v",
				a.name(node), c.used, c.charged, max(c.owed, implied))
		}
	}
}

// impliedCharges prices the work that each honest node must have finished within its
// samples: checking and folding each item or bundle that came to a builder from it alone, and
// proving each batch that it sealed.
func (a *audit) impliedCharges() []time.Duration {
	profile, sampled := profileOf(a.plan), a.sampledUntil()
	charges := make([]time.Duration, len(a.world.nodes))
	// until is how far the node's samples go without a break, after some time.
	until := func(node int, t record.Time) record.Time {
		n := &a.world.nodes[node]
		return min(sampled[[2]int{node, n.lifeAt(t)}], n.hostile)
	}
	for i := range a.ledger.items {
		e := &a.ledger.items[i]
		if s := &a.ledger.sends[e.first]; e.copies == 1 && s.outcome == record.Accepted && a.coveredBetween(int32(i), 0, until(int(s.relay), s.sent)) {
			charges[s.relay] += (profile.Check + profile.PerInput) / time.Duration(max(1, e.bundled))
		}
	}
	for _, b := range a.seen.Batches {
		if b.Opened && b.Failure == "" && len(b.Items) > 0 && b.Timestamp+a.sealWithin < until(b.Proposer, b.Timestamp-a.sealWithin) {
			charges[b.Proposer] += profile.FoldCost(1, 0)
		}
	}
	return charges
}

// sampledUntil gives the end of the last sample of each node and life.
func (a *audit) sampledUntil() map[[2]int]record.Time {
	until := map[[2]int]record.Time{}
	for _, s := range a.seen.Samples {
		end := record.Time(s.Second+1) * second
		life := [2]int{s.Node, a.world.nodes[s.Node].lifeAt(end - 1)}
		until[life] = max(until[life], end)
	}
	return until
}
