package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func runWithChain(t *testing.T, source string) (*scenario.Plan, *record.Record) {
	t.Helper()
	plan := fixture.Must(scenario.Parse([]byte(source)))
	rec := fixture.Must(Run(t.Context(), plan, Options{Decode: true}))
	if result := fixture.Must(audit.Check([]*record.Record{rec})); len(result.Violations) > 0 {
		t.Errorf("the audit found %+v", result.Violations)
	}
	return plan, rec
}

// Relays 0 to 3 are cut off for longer than their items live. Half of those
// items were sent to a second relay too, and many get into the chain that way.
// The audit fails any final answer that the chain contradicts.
func TestARelayThatWasCutOffLearnsWhichOfItsItemsWereIncludedElsewhere(t *testing.T) {
	plan, rec := runWithChain(t, `
name = "cut-off"
seed = 1
[network]
relays = 12
builders = 1
prover = "free"
rated_items_per_s = 200
block_interval = "1s"
[[load]]
from = "0s"
until = "4s"
items_per_s = 60
lifetime = ["5s", "6s"]
duplicate_share = 0.5
[[fault]]
at = "0s"
for = "12s"
kind = "partition"
relays = "0-3"
[[fault]]
at = "20s"
for = "1s"
kind = "kill"
relays = "all"
`)
	sends := slices.Collect(plan.Sends())
	last := map[int32]record.Story{}
	for _, story := range rec.Stories {
		if story.Asked >= last[story.Seq].Asked {
			last[story.Seq] = story
		}
	}
	cutOff := map[record.State]int{}
	for seq, story := range last {
		if !story.Final {
			t.Errorf("send %d has no final story: %+v", seq, story)
		}
		if sends[seq].Relay <= 3 {
			cutOff[story.State]++
		}
	}
	if cutOff[record.Included] == 0 || cutOff[record.Expired] == 0 {
		t.Errorf("the relays that were cut off tell of %v; want both endings", cutOff)
	}
}

// With two builders of four gone, the audit still demands six ticks of the other two.
func TestWhileTheChainIsHaltedPoolsFillAndRefuse(t *testing.T) {
	_, rec := runWithChain(t, `
name = "halted"
seed = 1
[network]
relays = 12
builders = 4
prover = "free"
rated_items_per_s = 100
block_interval = "1s"
pool_items = 500
[[load]]
from = "0s"
until = "22s"
items_per_s = 60
lifetime = ["60s", "60s"]
[[fault]]
at = "2s"
for = "14s"
kind = "kill"
builders = "0-1"
[expect]
max_expired = 0
`)
	var full []time.Duration
	for _, a := range rec.Answers {
		if a.Code == string(core.CodePoolFull) {
			full = append(full, a.Answered.Duration())
		}
	}
	if len(full) == 0 || slices.Min(full) < 2*time.Second || slices.Max(full) > 21*time.Second {
		t.Errorf("pools were full at %v; want some times, all while the chain was halted", full)
	}
}
