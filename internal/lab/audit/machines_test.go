package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// rented puts each of four relays and four builders on a machine of 8 cores, which is half busy. A builder uses one core.
func rented(t *testing.T, tables ...string) *run {
	r := ofFour(t, "0s", 1, tables...)
	for node := range r.plan.Network.Nodes() {
		r.Machine.Simulated = append(r.Machine.Simulated, record.Machine{
			Index: node, Cores: 8, Nodes: []int{node}, Probe: 100 * time.Millisecond,
			BusyPercent: slices.Repeat([]uint8{50}, 60), StolenPercent: make([]uint8, 60),
		})
	}
	return r
}

// stolen has the kernel report a share stolen, in the 5 s from 15 s unless more are given.
func (r *run) stolen(machine int, percent uint8, longer ...int) *run {
	m := &r.Machine.Simulated[machine]
	for s := 15; s < slices.Max(append(longer, 20)); s++ {
		m.StolenPercent[s], m.BusyPercent[s] = percent, 50+percent
	}
	return r
}

func (r *run) probed(machine int, took time.Duration) *run {
	r.Machine.Simulated[machine].Probe = took
	return r
}

func (r *run) hasVerdict(want string) *Result {
	r.t.Helper()
	result := r.check()
	if result.Verdict != want {
		r.t.Fatalf("the verdict is %q, want %q: %+v, %v", result.Verdict, want, result.ShortMachines, result.Violations)
	}
	return result
}

func TestAMachineIsShortFromAFifthStolenOrTwiceTheMedianProbe(t *testing.T) {
	late := func(r *run) *run { return r.coverAt(builder0, 16*second, 21*second) }
	result := late(rented(t).stolen(2, 20)).passes()
	if s := result.ShortMachines; !slices.Equal(s.Machines, []int{2}) || s.PairsLate != 1 || s.PairsApart != result.Excuses[machineShort.String()] {
		t.Errorf("the report says %+v, with the excuses %v", s, result.Excuses)
	}
	late(rented(t).stolen(2, 19)).breaks(SixTicks, "covered late")
	late(rented(t).probed(2, 201*time.Millisecond)).hasVerdict(Void) // a quarter of all pairs are its clients'
	late(rented(t).probed(2, 200*time.Millisecond)).breaks(SixTicks, "covered late")
}

func TestTheMachinesOfRealProcessesAreTheirRecords(t *testing.T) {
	for percent, want := range map[uint8]string{19: Fail, 20: Pass} {
		r := rented(t).onProcesses().stolen(2, percent).coverAt(builder0, 16*second, 21*second)
		r.Run.Machines = 2
		short := &record.Record{Run: r.Run, Machine: r.Machine.Simulated[2]}
		short.Machine.Index, short.Machine.End, r.Machine.Simulated = 1, r.Machine.End, nil
		short.Lives = []record.Life{r.Lives[2]}
		r.Lives = slices.Delete(r.Lives, 2, 3)
		if result, err := Check([]*record.Record{r.Record, short}); err != nil || result.Verdict != want {
			t.Errorf("with %d%% stolen: %v, %v", percent, result.Violations, err)
		}
	}
}

func TestAShortMachineExcusesOnlyItsOwnRelaysClients(t *testing.T) {
	const most = "[expect]\nmax_refused_share = 0.0\n"
	rented(t).stolen(1, 40).coverAt(builder0, 16*second, 19*second+1).breaks(SixTicks, "covered late") // it only passes through relay 1
	if r := rented(t, most).stolen(2, 20).refuse(2, 16*second, record.Refused, core.CodeProverBusy).passes(); r.ShortMachines.RefusalsApart != 1 {
		t.Errorf("%d refusals are apart", r.ShortMachines.RefusalsApart)
	}
	rented(t, most).stolen(1, 20).refuse(2, 16*second, record.Refused, core.CodeProverBusy).breaks(Expectations, "max_refused_share")
	rented(t, most).stolen(2, 20).refuse(2, 30*second, record.Refused, core.CodeProverBusy).breaks(Expectations, "max_refused_share")
	rented(t).stolen(2, 20).refuse(2, 16*second, record.Unanswered, "").passes()
	rented(t).stolen(1, 20).refuse(2, 16*second, record.Unanswered, "").breaks(NeverDrop, "no answer within 2 s")
	rented(t).stolen(2, 20).refuse(2, 16*second, record.Rejected, core.CodeBadProof).breaks(NeverDrop, "rejected as bad input")
}

func TestARelayOnAShortMachineKeepsAShortagesTermsAndThenEveryBound(t *testing.T) {
	short := func() *run { return rented(t).stolen(2, 20) }
	for _, c := range []struct{ accepted, latest record.Time }{
		{12*second - 1, 15*second - 1}, {12 * second, 22 * second}, {18 * second, 28 * second}, {22 * second, 30 * second}, {28 * second, 31 * second},
	} {
		short().coverAt(builder0, c.accepted, c.latest).passes()
		short().coverAt(builder0, c.accepted, c.latest+1).breaks(SixTicks, "covered late")
	}
	often := short()
	for _, s := range often.sends {
		if at := record.At(s.At); s.Relay == 2 && 18*second < at && at < 19*second && often.Answers[s.Seq].Outcome == record.Accepted && !s.Duplicate {
			often.cover(builder0, s, at+4*second)
		}
	}
	if v := often.check().Violations; !slices.ContainsFunc(v, func(v Violation) bool { return v.What == tooOftenLate }) {
		t.Errorf("an eighth of its pairs were late, and the audit found %v", v)
	}
}

func TestABuilderOnAShortMachineIsSlowOnlyBelowItsBoundOnCores(t *testing.T) {
	// All else on its machine uses 3 cores, so it has 2 left with 37.5% stolen.
	slow := func(percent uint8) *run { return rented(t).stolen(builder0, percent) }
	slow(38).coverAt(builder0, 16*second, 26*second).passes()
	slow(37).coverAt(builder0, 16*second, 19*second+1).breaks(SixTicks, "covered late")
	slow(38).coverAt(builder1, 16*second, 19*second+1).breaks(SixTicks, "covered late")
	slow(38).lapse(builder0, 16*second, 21*second).passes()
	slow(37).lapse(builder0, 16*second, 21*second).breaks(SixTicks, "not ready")
	if v := slow(38).lapse(builder0, 16*second, 30*second+1).check().Violations; len(v) != 1 {
		t.Errorf("it was not ready 10 s later, and the audit found %v", v)
	}
}

func TestARunIsVoidWhenShortMachinesExcuseTooMuch(t *testing.T) {
	late := func(r *run) *run { return r.coverAt(builder0, 16*second, 21*second) }
	late(rented(t).stolen(2, 20, 26)).passes() // 14 s of 40, at one relay of four
	if r := late(rented(t).stolen(2, 20, 31)).hasVerdict(Void); r.Passed() || r.ShortMachines.P99Ticks == 0 {
		t.Errorf("a void run reports %+v", r.ShortMachines)
	}
	if r := rented(t).stolen(2, 20, 31).passes(); r.PairsExcused > 0 || len(r.ShortMachines.Machines) != 1 {
		t.Errorf("a run that needs no excuse has %d pairs apart, and %+v", r.PairsExcused, r.ShortMachines)
	}

	// These builders have cores to spare, and still count.
	late(rented(t).stolen(2, 20).stolen(builder0, 20)).passes()
	late(rented(t).stolen(2, 20).stolen(builder0, 20).stolen(builder1, 20)).hasVerdict(Void)
	late(rented(t, hostileBuilder(1, "19s")).stolen(2, 20).stolen(builder0, 20)).hasVerdict(Void)
	late(rented(t, hostileBuilder(1, "20s")).stolen(2, 20).stolen(builder0, 20)).passes()

	unproven := rented(t).stolen(2, 20, 31)
	unproven.seal(1, 20*second).Failure = "forged"
	unproven.hasVerdict(Fail)
	twice := rented(t).stolen(2, 20, 31)
	twice.Links[0].Proofs = append(twice.Links[0].Proofs, slices.Repeat([]record.Time{40 * second}, 3)...)
	twice.hasVerdict(Fail)
}

func TestAStealMakesWholeMachinesShortAndNoRunVoid(t *testing.T) {
	steal := func(share string) *run {
		r := rented(t, fault("steal", "5s", "25s", "builders = \"0\"\nshare = "+share))
		machines := r.Machine.Simulated
		machines[2].Nodes, machines[builder0].Nodes = nil, []int{2, builder0}
		return r
	}
	if r := steal("0.5").coverAt(builder1, 6*second, 16*second).passes(); 10*r.Excuses[machineStolen.String()] < r.PairsChecked {
		t.Errorf("of %d pairs, these are apart: %v", r.PairsChecked, r.Excuses)
	}
	steal("0.5").coverAt(builder1, 6*second, 16*second+1).breaks(SixTicks, "covered late")
	steal("0.5").lapse(builder0, 10*second, 40*second).passes()
	steal("0.3").lapse(builder0, 10*second, 12*second).breaks(SixTicks, "not ready")
}

func TestASlowDiskIsAShortage(t *testing.T) {
	slow := func(who string) *run {
		return ofFour(t, "0s", 1, fault("slow-disk", "10s", "10s", who+"\nby = \"300ms\""))
	}
	slow(`builders = "0"`).coverAt(builder0, 15*second, 25*second).passes()
	slow(`builders = "0"`).coverAt(builder1, 15*second, 18*second+1).breaks(SixTicks, "covered late")
	slow(`relays = "2"`).coverAt(builder1, 15*second, 25*second).passes()
	slow(`relays = "2"`).coverAt(builder1, 21*second, 24*second+1).breaks(SixTicks, "covered late")
}
