package audit

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// Consensus is what honest builders sent and took in to decide blocks and to fetch them, at the socket.
type Consensus struct {
	In        Usage `json:"in_bytes_per_s"`
	Out       Usage `json:"out_bytes_per_s"`
	PiecesOut Usage `json:"pieces_out_bytes_per_s"`
	// Copies is the worst builder's bytes in the worse direction, over one copy of each decided proposal and its votes.
	Copies float64 `json:"copies"`
}

func (a *audit) countCopies() {
	sums := map[int]record.ChainBytes{}
	for i := range a.seen.Samples {
		if s := &a.seen.Samples[i]; a.plan.IsBuilder(s.Node) && a.world.nodes[s.Node].hostile == never {
			sum := sums[s.Node]
			sums[s.Node] = record.ChainBytes{In: sum.In + s.Chain.In, Out: sum.Out + s.Chain.Out, Decided: sum.Decided + s.Chain.Decided}
		}
	}
	for _, sum := range sums {
		if sum.Decided > 0 {
			a.result.Consensus.Copies = max(a.result.Consensus.Copies, float64(max(sum.In, sum.Out))/float64(sum.Decided))
		}
	}
}

// An Aim is a row of the fourth target. It is reported as met or missed, and changes no verdict.
type Aim struct {
	Name string  `json:"name"`
	What string  `json:"what"`
	Got  float64 `json:"got"`
	Most float64 `json:"most"`
	Met  bool    `json:"met"`
}

// ofFourthTarget reports whether a run is a healthy one under `fast`, whose wallets resend.
func (a *audit) ofFourthTarget() bool {
	return a.plan.Expect.Target == scenario.Fast && a.plan.Resends() && len(a.result.Disturbances) == 0
}

func (a *audit) listAims() {
	if !a.ofFourthTarget() {
		return
	}
	r, short := a.result, a.result.ShortMachines
	latePairs, lateAnswers := short.PairsLate, short.AnswersLate
	for _, v := range a.found {
		switch strings.TrimSuffix(v.What, andExpired) {
		case coveredLate, includedUncovered, neverCovered:
			latePairs += v.Count
		case answeredLate:
			lateAnswers += v.Count
		}
	}
	relayIn := 0.8
	if n := a.plan.Network; n.HasChain() && n.BlockInterval.Duration <= time.Second {
		relayIn = 0.9
	}
	aim := func(name, what string, got, most float64) {
		r.Aims = append(r.Aims, Aim{name, what, got, most, got <= most})
	}
	aim("nothing apart", "the wait's p99, in ticks", short.P99Ticks, a.target.waitTicks[healthy])
	aim("nothing apart", "late pairs", float64(latePairs), 0)
	aim("nothing apart", "late answers", float64(lateAnswers), 0)
	aim("nothing apart", "items that stayed refused, in percent", 100*float64(r.Refused+r.Unanswered)/float64(max(r.Sent, 1)), 100*ratedRefusals)
	aim("consensus", "copies of what was decided", cmp.Or(r.Consensus.Copies, Infinite), 4) // what was not counted is not met
	aim("consensus", "MB/s, over any 10 s", max(r.Consensus.In.Max, r.Consensus.Out.Max)/1e6, 4)
	aim("a relay in shards", "the mean relay's cores", r.RelayCores.Mean, 0.10)
	aim("a relay in shards", "MB/s into the mean relay", r.RelayIn.Mean/1e6, relayIn)
}

// longestStandstill of a whole machine voids a run of the fourth target, unless the run passes with nothing apart.
const longestStandstill = time.Second

func (a *audit) checkStandstills(machines []machine) {
	short := &a.result.ShortMachines
	for _, m := range machines {
		if m.Stillest >= longestStandstill && a.ofFourthTarget() && len(a.found)+short.PairsApart > 0 {
			short.Void = fmt.Sprintf("machine %d stood still for %v", m.Index, m.Stillest.Round(time.Millisecond))
		}
	}
}
