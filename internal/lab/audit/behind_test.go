package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// With blocks of 2 s, a relay is behind after 34 s.
const backlogNetwork = `name = "test"
[network]
relays = 4
builders = 4
rated_items_per_s = 100
block_interval = "2s"
[[load]]
until = "150s"
items_per_s = 100
lifetime = ["%s", "%[1]s"]
`

// halting has a batch every 2 s with all that was accepted, but none between 10 s and some time.
func halting(t *testing.T, life string, until record.Time, tables ...string) *run {
	r := flawlessFrom(t, fmt.Sprintf(backlogNetwork, life)+strings.Join(append(tables, "[expect]\nmax_refused_share = 0.0"), "\n"))
	r.Machine.End = 160 * second
	next := 0
	for at := 2 * second; at < r.Machine.End; at += 2 * second {
		if at <= 10*second || at >= until {
			b := r.seal(uint64(len(r.Batches)+1), at)
			for ; next < len(r.sends) && r.Answers[next].Answered < at; next++ {
				b.Items = append(b.Items, r.sends[next].Item)
			}
		}
	}
	return r
}

func (r *run) finds(what string) bool {
	return slices.ContainsFunc(r.check().Violations, func(v Violation) bool { return strings.Contains(v.What, what) })
}

func TestOnlyALagThatTheScenarioCausedExcusesRefusals(t *testing.T) {
	halt := func(lasting string) []string { return []string{fault("kill", "10s", lasting, `builders = "2-3"`)} }
	cut := []string{fault("partition", "11s", "50s", `relays = "0-1"`)}
	for name, c := range map[string]struct {
		faults        []string
		resumes, at   record.Time
		relay         int
		code          core.Code
		wantsAnExcuse bool
	}{
		"before the relay is behind":               {halt("50s"), 60 * second, 43 * second, 1, core.CodePoolFull, false},
		"once it is":                               {halt("50s"), 60 * second, 44 * second, 1, core.CodePoolFull, true},
		"with another cause":                       {halt("50s"), 60 * second, 50 * second, 1, core.CodeRelayBusy, false},
		"within 10 s of the lag":                   {halt("50s"), 60 * second, 70*second - 1, 1, core.CodePoolFull, true},
		"10 s after it":                            {halt("50s"), 60 * second, 70 * second, 1, core.CodePoolFull, false},
		"within 55 s of the fault":                 {halt("50s"), 140 * second, 115*second - 1, 1, core.CodePoolFull, true},
		"55 s after it":                            {halt("50s"), 140 * second, 115 * second, 1, core.CodePoolFull, false},
		"in a short halt":                          {halt("20s"), 30 * second, 35 * second, 1, core.CodePoolFull, false},
		"with no fault":                            {nil, 60 * second, 50 * second, 1, core.CodePoolFull, false},
		"with one builder dead":                    {[]string{fault("kill", "10s", "50s", `builders = "3"`)}, 60 * second, 50 * second, 1, core.CodePoolFull, false},
		"long after a fault":                       {[]string{fault("kill", "2s", "3s", `builders = "2-3"`)}, 60 * second, 50 * second, 1, core.CodePoolFull, false},
		"with a fault after the chain had stopped": {[]string{fault("pause", "40s", "1s", `builders = "2-3"`)}, 60 * second, 50 * second, 1, core.CodePoolFull, false},
		"in a second halt":                         {append(halt("50s"), fault("kill", "62s", "70s", `builders = "0-1"`)), 134 * second, 125 * second, 1, core.CodePoolFull, true},
		"with half of the relays dead":             {[]string{fault("kill", "10s", "50s", `relays = "2-3"`)}, 60 * second, 50 * second, 1, core.CodePoolFull, true},
		"in a shortage":                            {[]string{fault("starve", "10s", "50s", "builders = \"all\"\ncores = 1")}, 60 * second, 50 * second, 1, core.CodePoolFull, true},
		"cut off from a chain that goes on":        {cut, 0, 50 * second, 1, core.CodePoolFull, true},
		"on that chain's side":                     {cut, 0, 50 * second, 2, core.CodePoolFull, false},
	} {
		r := halting(t, "20s", c.resumes, c.faults...).refuse(c.relay, c.at, record.Refused, c.code)
		if excused := !r.finds("max_refused_share"); excused != c.wantsAnExcuse {
			t.Errorf("%s: excused is %v", name, excused)
		}
	}
}

func TestAnOldPendingItemKeepsOnlyItsOwnRelayBehind(t *testing.T) {
	for relay, want := range map[int]bool{1: true, 2: false} {
		r := halting(t, "110s", 30*second, fault("kill", "10s", "20s", `builders = "2-3"`))
		old := r.accepted(1, 12*second)
		for i := range r.Batches {
			b := &r.Batches[i]
			if b.Items = slices.DeleteFunc(b.Items, func(item int32) bool { return item == old.Item }); b.Seen == 60*second {
				b.Items = append(b.Items, old.Item)
			}
		}
		if excused := !r.refuse(relay, 50*second, record.Refused, core.CodePoolFull).finds("max_refused_share"); excused != want {
			t.Errorf("relay %d: excused is %v", relay, excused)
		}
	}
}

func TestOnlyALongRunOfFaultyProposersExcusesALag(t *testing.T) {
	hostile := "[[hostile]]\nkind = \"censor\"\nbuilders = %q\nfrom = \"0s\"\n"
	for builders, want := range map[string]bool{"0-3": true, "0": false} {
		r := halting(t, "20s", 60*second, fmt.Sprintf(hostile, builders))
		a := audit{ticked: ticksOf(r.plan), plan: r.plan, seen: r.Record}
		if runs := a.faultyRuns(17 * second); runs.touch(40*second, 40*second) != want {
			t.Errorf("with builders %s hostile, the runs are %v", builders, runs)
		}
	}
}

func TestOnlyExcusedRefusalsReduceWhatMustBeAccepted(t *testing.T) {
	for code, want := range map[core.Code]bool{core.CodePoolFull: false, core.CodeRelayBusy: true} {
		r := halting(t, "20s", 70*second, fault("pause", "10s", "60s", `builders = "2-3"`), load("40s", "70s", 10, ""))
		r.Run.Scenario = fmt.Appendf(r.Run.Scenario, "\nmin_accepted = %d", len(r.sends)-500)
		for i := range r.Answers {
			if a := &r.Answers[i]; 50*second <= a.Sent && a.Sent < 65*second {
				a.Outcome, a.Code = record.Refused, string(code)
			}
		}
		if least, most := r.finds("min_accepted"), r.finds("less than 90%"); least != want || most != want {
			t.Errorf("with %s, min_accepted is missed: %v, and the 90%%: %v", code, least, most)
		}
	}
}

func TestAThirdOfTheRelaysAwayIsNoHalt(t *testing.T) {
	r := flawlessFrom(t, strings.Replace(fmt.Sprintf(backlogNetwork, "20s"), "relays = 4", "relays = 6", 1)+fault("kill", "10s", "", `relays = "4-5"`))
	if _, halted := newWorld(r.plan, r.Record, nil).findOutOfReach(); halted[0] != nil {
		t.Errorf("the halts are %v", halted[0])
	}
}

// Ten times the rating is offered. One second's refusals are excused, and those of the next five are not.
func TestExcusedRefusalsCountForNoMoreThanTheRating(t *testing.T) {
	r := halting(t, "20s", 70*second, fault("pause", "10s", "60s", `builders = "2-3"`), load("40s", "70s", 900, ""))
	taken := map[record.Time]int{}
	for i := range r.Answers {
		a := &r.Answers[i]
		switch taken[a.Sent/second]++; {
		case a.Sent/second == 50:
			a.Outcome, a.Code = record.Refused, string(core.CodePoolFull)
		case a.Sent/second > 50 && a.Sent/second < 56, taken[a.Sent/second] > 110:
			a.Outcome, a.Code = record.Refused, string(core.CodeOverRating)
		}
	}
	a := audit{ticked: ticksOf(r.plan), plan: r.plan, seen: r.Record, ledger: newLedger(r.plan), world: newWorld(r.plan, r.Record, nil)}
	a.ledger.enter(r.Record)
	if a.findBehind(); a.itemsLostToBacklog() < 99 || a.itemsLostToBacklog() > 100 || !r.finds("less than 90%") {
		t.Errorf("one second counts for %d items, and the 90%% is missed: %v", a.itemsLostToBacklog(), r.finds("less than 90%"))
	}
}
