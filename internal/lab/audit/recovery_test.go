package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// halted has two of four builders away from 4 s to 10 s, and items that live 100 s. The run lasts 150 s.
func halted(t *testing.T, kind string, tables ...string) *run {
	network := strings.NewReplacer("builders = 2", "builders = 4", `["30s", "30s"]`, `["100s", "100s"]`).Replace(unorderedNetwork)
	r := flawlessOn(t, network, "2s", append(tables, fault(kind, "4s", "6s", `builders = "0-1"`))...)
	r.Machine.End = 150 * second
	return r
}

// recovers requires just these violations of recovery, and returns its figures.
func (r *run) recovers(but ...string) Recovered {
	r.t.Helper()
	r.wholeChain = true
	result := r.check()
	var got []string
	for _, v := range result.Violations {
		if v.Subject == Recovery {
			got = append(got, v.What)
			if severe := v.What == chainStayedDown || v.What == backlogExpired; failsAVoidRun(v) != severe {
				r.t.Errorf("%v fails a void run: %v", v, !severe)
			}
		}
	}
	if !slices.Equal(got, but) || len(result.Recoveries) == 0 {
		r.t.Fatalf("want %q, got %q in %+v", but, got, result.Recoveries)
	}
	return result.Recoveries[0]
}

func TestANewBatchIsFinalSoonAfterAFaultAndThenOften(t *testing.T) {
	const end = 150 * second
	if f := halted(t, "kill").blocks(27*second, end).recovers(); f.FromS != 10 || f.ReadyS != 1 || f.FirstFinalS != 17 || f.LongestGapS != 2 || f.BacklogFinalS != 17 || f.Backlog < 500 {
		t.Errorf("the figures are %+v", f)
	}
	halted(t, "kill").blocks(27*second+1, end).recovers(newBatchLate)
	halted(t, "partition").blocks(12*second, 20*second).blocks(38*second, end).recovers(newBatchLate)
	halted(t, "pause").blocks(14*second, 14*second).blocks(59*second, end).recovers(chainStayedDown)

	r := halted(t, "kill")
	r.seal(1, 3*second).Listed = 12 * second // decided before the fault, so it is not new
	r.blocks(28*second, end).recovers(newBatchLate)
}

func TestBuildersThatNeverBecomeReadyExcuseNoHalt(t *testing.T) {
	r := halted(t, "kill")
	for i := range r.Lives {
		if r.Lives[i].Started > 0 {
			r.Lives[i].Ready = never
		}
	}
	if f := r.recovers(chainStayedDown, backlogExpired); f.ReadyS != Infinite || f.FirstFinalS != Infinite || f.Expired != f.Backlog {
		t.Errorf("the figures are %+v", f)
	}
}

func TestTheBacklogIsFinalWithin45Seconds(t *testing.T) {
	leftOutUntil := func(until record.Time, tables ...string) *run {
		r := halted(t, "kill", tables...)
		return r.blocks(13*second, until-1, r.accepted(1, 6*second)).blocks(until, 150*second)
	}
	leftOutUntil(55 * second).recovers()
	leftOutUntil(57 * second).recovers(backlogLate)
	leftOutUntil(111 * second).recovers(backlogExpired)
	leftOutUntil(57*second, fault("kill", "30s", "1s", `relays = "3"`)).recovers() // the respite was too short to tell
	leftOutUntil(57*second, fault("kill", "30s", "", `relays = "3"`)).recovers(backlogLate)
	leftOutUntil(57*second, fault("kill", "30s", "", `relays = "1"`)).recovers() // it may have had the only copy
	leftOutUntil(57*second, fault("line", "0s", "", "relays = \"3\"\nup_mbit = 0.9\ndown_mbit = 50")).recovers()
	leftOutUntil(59*second, fault("line", "0s", "", "relays = \"3\"\nup_mbit = 0.9\ndown_mbit = 50")).recovers(backlogLate)
}

func TestARecoveryRunsFromTheLastOfOverlappingFaults(t *testing.T) {
	if f := halted(t, "kill", fault("pause", "9s", "11s", `relays = "1"`)).blocks(37*second, 150*second).recovers(); f.FromS != 20 {
		t.Errorf("it began at %v s", f.FromS)
	}
}

func TestSomeRecoveriesAreOnlyReported(t *testing.T) {
	for why, r := range map[string]*run{
		"disks were lost": halted(t, "wipe"),
		"disk-full":       halted(t, "disk-full"),
		"stay away":       halted(t, "kill", fault("kill", "5s", "", `builders = "2-3"`)),
	} {
		if f := r.recovers(); !strings.Contains(f.Unjudged, why) || f.FirstFinalS != Infinite {
			t.Errorf("%s: the figures are %+v", why, f)
		}
	}
}

func TestLostDisksExcuseOnlyARecoveryThatBeginsBeforeTheChainHasGoneOn(t *testing.T) {
	r := halted(t, "wipe", fault("pause", "30s", "1s", `builders = "0-1"`)).blocks(22*second, 28*second)
	if r.recovers(chainStayedDown, backlogExpired); r.check().Recoveries[0].Unjudged == "" {
		t.Error("the recovery from the wipe itself was judged")
	}
	halted(t, "wipe", fault("pause", "30s", "1s", `builders = "0-1"`)).recovers()
}

func TestTheHistoryTimesOnlyItemsThatBecameFinal(t *testing.T) {
	r := halted(t, "kill")
	r.sealDue(1, 12*second).Witnessed = never
	if c := r.check().History.Cohorts[0]; c.Included == 0 || c.ToFinalMs.Max != 0 {
		t.Errorf("the first cohort is %+v", c)
	}
}

func TestARecoveryIsJudgedUntilTooFewBuildersAreLeft(t *testing.T) {
	halted(t, "pause", fault("kill", "30s", "", `builders = "2"`), hostileBuilder(3, "40s")).recovers(newBatchLate)
}
