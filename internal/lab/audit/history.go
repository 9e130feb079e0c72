package audit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// CohortLength is the stretch of sends that a Cohort has.
const CohortLength = 5 * second

// History is how the chain and its items fared in time. It explains a verdict, and decides none.
type History struct {
	Blocks  []Block
	Cohorts []Cohort // the first begins at time 0
}

// A Block is a batch of the chain.
type Block struct {
	Height                uint64
	Proposer, Items       int // the builder's index
	Dated, Decided, Final record.Time
}

// A Cohort is the valid items that were meant to be sent in one CohortLength.
type Cohort struct {
	Accepted, Included, Expired int
	ToFinalMs                   Spread         // of those that became so
	Answers                     map[string]int // to every try, by code or outcome
}

func (a *audit) tellHistory() {
	if !a.plan.Network.HasChain() {
		return
	}
	decided, final, blocks := firstSeenFinal(a.seen.Batches), firstWitnessed(a.seen.Batches), map[uint64]Block{}
	for _, b := range a.seen.Batches {
		if b.Final && b.Opened {
			blocks[b.Height] = Block{b.Height, b.Proposer - a.plan.Network.Relays, len(b.Items) + b.Foreign, b.Timestamp, decided[b.Height], final[b.Height]}
		}
	}
	a.result.History = History{
		Blocks:  slices.SortedFunc(maps.Values(blocks), func(x, y Block) int { return cmp.Compare(x.Height, y.Height) }),
		Cohorts: a.cohorts(),
	}
}

func (a *audit) cohorts() []Cohort {
	list := make([]Cohort, record.Time(seconds(a.plan))*second/CohortLength+1)
	waits := make([]histogram, len(list))
	for i := range list {
		list[i].Answers = map[string]int{}
	}
	for i := range a.ledger.items {
		e := &a.ledger.items[i]
		if e.defect != scenario.Valid {
			continue
		}
		c := &list[e.intended/CohortLength]
		for _, s := range a.ledger.sendsOf(e) {
			c.Answers[cmp.Or(string(s.code), s.toldAs.String())]++
		}
		if a.ledger.acknowledged(e) == never {
			continue
		}
		c.Accepted++
		if e.included != never {
			c.Included++
		} else if a.expired(e) {
			c.Expired++
		}
		if e.witnessed != never {
			waits[e.intended/CohortLength].add(e.witnessed - e.intended)
		}
	}
	for i := range list {
		list[i].ToFinalMs = waits[i].spread(1)
	}
	return list
}
