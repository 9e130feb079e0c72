//go:build realtime

package runner

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/lab/place"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func TestFaultsHappenToTheirNodes(t *testing.T) {
	t.Parallel()
	const killed, wiped, rolledBack, full = 0, 1, 2, 3
	c := config(t, small+
		fault(scenario.Kill, killed, "4500ms", "500ms")+
		fault(scenario.Wipe, wiped, "4500ms", "500ms")+
		fault(scenario.Rollback, rolledBack, "4500ms", "500ms")+
		fault(scenario.DiskFull, full, "0s", "5s"))
	r, err := run(t, t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	wantSound(t, r)

	sends := slices.Collect(c.Plan.Sends())
	var remembered, forgotten, diskRefusals [4]int
	for _, a := range r.Answers {
		if a.Code == "disk_failing" {
			diskRefusals[sends[a.Seq].Relay]++
		}
	}
	for _, story := range r.Stories {
		if story.State == record.Unknown || story.State == record.Lost {
			forgotten[sends[story.Seq].Relay]++
		} else {
			remembered[sends[story.Seq].Relay]++
		}
	}
	if len(r.Lives) != c.Plan.Network.Nodes()+3 || remembered[killed] == 0 || forgotten[killed] > 0 {
		t.Errorf("%d lives; the killed relay remembered %d items and forgot %d", len(r.Lives), remembered[killed], forgotten[killed])
	}
	if diskRefusals[full] == 0 {
		t.Errorf("by relay, %v items were refused for the disk", diskRefusals)
	}

	// Peers give a relay its stories back, so a lost disk shows in its log. Only a relay that
	// has restarted can say this, each says it once, and the lowest is quoted.
	i := slices.IndexFunc(r.Machine.Logged, func(l record.Logged) bool { return strings.Contains(l.Message, "the disk lacks") })
	if i < 0 || r.Machine.Logged[i].Count != 2 || !strings.HasPrefix(r.Machine.Logged[i].First, fmt.Sprint("relay ", wiped)) {
		t.Errorf("the wiped relay and the rolled-back one should report a loss, and the logs have %+v", r.Machine.Logged)
	}
	for _, relay := range []int{killed, wiped, rolledBack} {
		if lives := slices.DeleteFunc(slices.Clone(r.Lives), func(l record.Life) bool { return l.Node != relay }); len(lives) != 2 {
			t.Errorf("relay %d had %d lives", relay, len(lives))
		}
	}
}

func TestAStealStopsEveryNodeOfItsMachine(t *testing.T) {
	t.Parallel()
	c := config(t, small+fault(scenario.Steal, 0, "0s", "4s")+"share = 0.9\n")
	r, err := run(t, t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	wantSound(t, r)
	// A stopped relay answers nothing, however fast the machine is. Each theft gets some time to take hold.
	const grace = 20
	sends, inTheft, answered := slices.Collect(c.Plan.Sends()), 0, 0
	for theft := range c.Plan.Thefts([]int{0}) {
		for _, a := range r.Answers {
			if sends[a.Seq].Relay != 0 && record.At(theft.From)+grace <= a.Sent && a.Sent < record.At(theft.Until)-grace {
				if inTheft++; a.Answered-a.Waited < record.At(theft.Until) {
					answered++
				}
			}
		}
	}
	if inTheft < 10 || 2*answered > inTheft || r.Machine.Probe <= 0 {
		t.Errorf("of %d items sent to the other relays during a theft, %d were synced before its end; the probe took %v", inTheft, answered, r.Machine.Probe)
	}
}

func TestAProverThatBurnsNothingFailsTheRun(t *testing.T) {
	t.Parallel()
	for how, cheats := range map[string]bool{"honestly": false, asCheat: true, asMiser: true} {
		c := config(t, strings.Replace(small, `"free"`, `"rated"`, 1))
		c.NodeCommand = append(c.NodeCommand, how)
		result := fixture.Must(audit.Check([]*record.Record{fixture.Must(run(t, t.Context(), c))}))
		if slices.ContainsFunc(result.Violations, func(v audit.Violation) bool { return v.What == "a prover was not paid" }) != cheats {
			t.Errorf("%s: the audit found %v", how, result.Violations)
		}
	}
}

func TestTwoMachinesMakeOneRun(t *testing.T) {
	t.Parallel()
	const machines, portsEach = 2, 16
	ports, err := launch.ReservePorts(machines * portsEach)
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Release()
	hosts := []place.Host{{Name: "127.0.0.1", Port: ports.First, Cores: 2}, {Name: "127.0.0.1", Port: ports.First + portsEach, Cores: 2}}
	start := time.Now().Add(6 * time.Second)

	var records [machines]*record.Record
	var running sync.WaitGroup
	for i := range machines {
		c := config(t, small)
		c.Hosts, c.Index, c.Start, c.WarmUp = hosts, i, start, time.Minute
		running.Go(func() {
			var err error
			if records[i], err = run(t, t.Context(), c); err != nil || len(records[i].Lives) == 0 {
				t.Errorf("machine %d failed, or ran no node: %v", i, err)
			}
		})
	}
	if running.Wait(); !t.Failed() {
		wantSound(t, records[:]...)
	}
}

func TestAFailedRunStillHasARecord(t *testing.T) {
	t.Parallel()
	broken := config(t, small)
	broken.NodeCommand = []string{"sh", "-c", "echo no such luck >&2; exit 3"}
	r, err := run(t, t.Context(), broken)
	if err == nil || r == nil || !strings.Contains(fmt.Sprint(r.Machine.Problems), "exit status 3: no such luck") {
		t.Errorf("nodes that fail to start: %v, and the record %+v", err, r)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	interrupted := config(t, small)
	if r, err = run(t, ctx, interrupted); err == nil || r == nil || len(r.Lives) != interrupted.Plan.Network.Nodes() {
		t.Errorf("an interrupted run: %v, and the record %+v", err, r)
	}
}
