package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// replicating is flawless on a network whose clients all ask for `replicated`, and hear it as soon as the builders have covered their items.
func replicating(t *testing.T, network string, tables ...string) *run {
	t.Helper()
	r := flawlessOn(t, strings.Replace(network, "[[load]]", "[[load]]\nlogged_share = 0", 1), "0s", tables...)
	for i := range r.Answers {
		if a := &r.Answers[i]; a.Outcome == record.Accepted {
			r.answerLater(a, second)
		}
	}
	return r
}

func (r *run) answerLater(a *record.Answer, waited record.Time) {
	a.Taken, a.Waited, a.Answered = true, waited, a.Answered-a.Waited+waited
}

// replicated is accepted, for an item that is told as replicated a second after its relay's sync.
func (r *run) replicated(relay int, synced record.Time) scenario.Send {
	s := r.accepted(relay, synced)
	r.answerLater(&r.Answers[s.Seq], second)
	r.cover(builder0, s, synced+second)
	r.cover(builder1, s, synced+second)
	return s
}

// unconfirmed has the relay that took an item say so.
func (r *run) unconfirmed(s scenario.Send) scenario.Send {
	a := &r.Answers[s.Seq]
	a.Taken, a.Outcome, a.Code = true, record.Refused, string(core.CodeUnconfirmed)
	return s
}

// unconfirm does that for one in every so many of the items that were sent in some time.
func (r *run) unconfirm(every int, from, until record.Time) *run {
	for i := 0; i < len(r.Answers); i += every {
		if a := r.Answers[i]; a.Outcome == record.Accepted && from <= a.Sent && a.Sent < until {
			r.unconfirmed(r.sends[i])
		}
	}
	return r
}

func (r *Result) has(t *testing.T, what string) {
	t.Helper()
	for _, v := range r.Violations {
		if strings.Contains(v.What, what) {
			return
		}
	}
	t.Errorf("want %q, got %v", what, r.Violations)
}

func TestUnconfirmedItemsCountAgainstThe125PercentAndNotTowardsAnyLeast(t *testing.T) {
	overloaded(t, 135).unconfirm(7, 0, never).check().has(t, "more than 125%")
	overloaded(t, 105).unconfirm(2, 0, never).check().has(t, "less than 90%")
	replicating(t, testNetwork, "[expect]\nmin_accepted = 3000").unconfirm(2, 0, never).breaks(Expectations, "min_accepted")
}

func TestInAHealthyRunUnconfirmedCountsAsARefusalAtAnyTick(t *testing.T) {
	replicating(t, shardedNetwork).unconfirm(300, 0, never).breaks(Bounds, "valid items refused")
	r := replicating(t, withTick("3s"), noRefusals)
	r.Links = nil // which have a proof in every half second
	r.passes()
	r.unconfirm(1000, 0, never).breaks(Expectations, "max_refused_share")
}

func withTick(tick string) string {
	return strings.Replace(testNetwork, "[network]", "[network]\ntick = \""+tick+"\"", 1)
}

func TestWithFaultsAHundredthMayEndUnconfirmedAndAThousandthOutsideRepair(t *testing.T) {
	faulty := func() *run {
		return replicating(t, testNetwork, fault("skew", "20s", "", "relays = \"1\"\nby = \"1ms\""), noRefusals)
	}
	faulty().unconfirm(30, 20*second, 28*second).passes()
	faulty().unconfirm(15, 20*second, 28*second).breaks(Bounds, "ended unconfirmed in repair")
	faulty().unconfirm(1000, 30*second, never).passes()
	faulty().unconfirm(200, 30*second, never).breaks(Bounds, "ended unconfirmed")
}

func TestAnExcuseHoldsOnlyUpToItsSize(t *testing.T) {
	r := replicating(t, testNetwork, fault("skew", "20s", "", "relays = \"1\"\nby = \"1ms\"")).unconfirm(15, 20*second, 28*second).check()
	percent := 100 * r.UnconfirmedShare
	if r.Excused([]Excuse{{240, percent}}) == nil || r.Excused([]Excuse{{240, percent * 0.99}, {241, 100}}) != nil {
		t.Errorf("with %.2f%% unconfirmed: %v", percent, r.Violations)
	}
}

func TestAKnownBugChangesNoVerdictAndHidesNoPromptItemInCalmTimes(t *testing.T) {
	faulty := func() *run {
		return replicating(t, testNetwork, fault("skew", "20s", "", "relays = \"1\"\nby = \"1ms\""))
	}
	if r := faulty().unconfirm(15, 20*second, 28*second).check(); r.Passed() || len(r.Unexpected()) != 1 || len(r.Unexpected(240)) != 0 {
		t.Errorf("in repair: %v", r.Violations)
	}
	calm := faulty().unconfirm(200, 30*second, never)
	for i := range calm.Answers {
		if a := &calm.Answers[i]; a.Outcome == record.Refused {
			calm.answerLater(a, 1750)
		}
	}
	if r := calm.check(); len(r.Unexpected(240, 241)) != 1 {
		t.Errorf("outside repair: %v", r.Violations)
	}
}

func TestAnOverloadLeavesNoMoreUnconfirmedThanAFault(t *testing.T) {
	r := flawless(t, "0s", load("10s", "30s", 200, "logged_share = 0")).admit(105, 10*second, 33*second)
	r.unconfirm(10, 12*second, 28*second).check().has(t, "ended unconfirmed")
}

func TestOnlyARelayThatReachesTooFewBuildersOwesNoMoreThanLogged(t *testing.T) {
	six := strings.Replace(testNetwork, "builders = 2", "builders = 6", 1)
	with := func(tables ...string) *Result {
		return replicating(t, six, tables...).unconfirm(1, 21*second, 23*second).check()
	}
	for name, away := range map[string]func(builders string) string{
		"cut off": func(builders string) string { return fault("partition", "20s", "5s", "builders = "+builders) },
		"paused":  func(builders string) string { return fault("pause", "20s", "5s", "builders = "+builders) },
	} {
		if r := with(away(`"2-5"`)); r.UnconfirmedShare > 0 || r.UnconfirmedApart == 0 {
			t.Errorf("with four of six %s, the share is %v, and %d are apart", name, r.UnconfirmedShare, r.UnconfirmedApart)
		}
		with(away(`"3-5"`)).has(t, "ended unconfirmed")
	}
}

// withBuildersPaused has some of six away until 30 s, and the items of two seconds unconfirmed. Each relay has taken a full bundle's worth by about 22 s.
func withBuildersPaused(t *testing.T, away string, from record.Time) *run {
	six := strings.Replace(testNetwork, "builders = 2", "builders = 6", 1)
	r := replicating(t, six, fault("pause", "2s", "28s", "builders = "+away)).unconfirm(1, from, from+2*second)
	for i := range r.Answers {
		if a := &r.Answers[i]; a.Outcome == record.Refused {
			r.answerLater(a, 1750) // so that its item was not late
		}
	}
	return r
}

func TestOnlyABusyRelayThatReachesNoQuorumShowsBug700(t *testing.T) {
	for _, c := range []struct {
		away  string
		from  record.Time
		shows bool
	}{{`"4-5"`, 25 * second, true}, {`"5"`, 25 * second, false}, {`"4-5"`, 13 * second, false}} {
		r := withBuildersPaused(t, c.away, c.from).check()
		if r.has(t, "ended unconfirmed"); r.Shows(700) != c.shows || r.Shows(240) {
			t.Errorf("with builders %s of six away, and misses from %v, the violations are %v", c.away, c.from, r.Violations)
		}
	}
}

func TestBug700HidesNoMissInRepair(t *testing.T) {
	r := withBuildersPaused(t, `"4-5"`, 25*second).unconfirm(1, 32*second, 34*second).check()
	if !r.Shows(700) || !r.Shows(240) {
		t.Errorf("the violations are %v", r.Violations)
	}
}

func TestOnlyALoggedItemsRequestForReplicatedMayTakeFourLongTicks(t *testing.T) {
	const late = "no answer within"
	answered := func(r *run, synced, waited record.Time) *run {
		r.Links = nil
		a := &r.Answers[r.accepted(1, 20*second).Seq]
		a.Sent = a.Answered - synced
		r.answerLater(a, waited)
		return r
	}
	answered(replicating(t, withTick("1s")), 0, 4*second).passes()
	answered(replicating(t, withTick("1s")), 0, 4*second+1).breaks(NeverDrop, late)
	answered(replicating(t, withTick("1s")), 2*second+1, second).breaks(NeverDrop, late)
	answered(flawlessOn(t, withTick("1s"), "0s"), 0, 2*second+1).breaks(NeverDrop, late)
	answered(replicating(t, testNetwork), 0, 2*second+1).breaks(NeverDrop, late)
}

func TestReplicatedIsFalseUntilOverAThirdOfTheBuildersHaveTheItem(t *testing.T) {
	r := replicating(t, strings.Replace(testNetwork, "builders = 2", "builders = 3", 1))
	s := r.replicated(1, 20*second)
	r.cover(builder1+1, s, 22*second)
	r.passes()
	r.cover(builder1, s, 21*second+1)
	r.breaks(Durable, "called replicated before")

	r = flawless(t, "0s")
	s = r.accepted(1, 20*second)
	r.Stories = []record.Story{{Seq: s.Seq, Asked: 20 * second, State: record.Pending, Replicated: true}}
	r.breaks(Durable, "called replicated before")
}

func TestOnlyAWitnessedBatchStandsInForVouchers(t *testing.T) {
	told := func(listed, witnessed record.Time) []Violation {
		r := flawless(t, "10s")
		s := r.accepted(1, 20*second)
		b := r.seal(1, 20*second, s)
		b.Listed, b.Witnessed = listed, witnessed
		r.Stories = []record.Story{{Seq: s.Seq, Asked: 20 * second, State: record.Pending, Replicated: true}}
		return slices.DeleteFunc(r.check().Violations, func(v Violation) bool { return v.What != falselyReplicated })
	}
	if found := told(20*second, 0); len(found) > 0 {
		t.Errorf("its batch was witnessed, and the audit finds %v", found)
	}
	if len(told(22*second, 0)) == 0 || len(told(0, 22*second)) == 0 || len(told(0, record.Never)) == 0 {
		t.Error("a batch that was only decided excuses it")
	}
}

func TestAStoryTellsOfReplicasATickAfterTheDeadline(t *testing.T) {
	asked := func(at record.Time, tables ...string) *run {
		r := flawless(t, "0s", tables...)
		r.Stories = []record.Story{{Seq: r.accepted(1, 20*second).Seq, Asked: at, State: record.Pending}}
		return r
	}
	const untold = "not told as replicated"
	asked(20*second + 7*tick - 1).passes()
	asked(20*second+7*tick).breaks(Bounds, untold)
	cut := fault("partition", "21s", "4s", `builders = "all"`)
	asked(25*second+7*tick-1, cut).passes()
	asked(25*second+7*tick, cut).breaks(Bounds, untold)
}

// The builders have another relay's copy of the item in time.
func TestAStoryOfReplicasGoesByItsOwnRelaysCopy(t *testing.T) {
	asked := func(ownCopyTakes record.Time) *run {
		r := replicating(t, testNetwork)
		copied := r.sends[slices.IndexFunc(r.sends, func(s scenario.Send) bool {
			return s.Duplicate && s.Defect == scenario.Valid && record.At(s.At) > 10*second && s.Relay != r.sends[s.Seq-1].Relay
		})]
		for _, s := range r.atRelayOf(copied, func(seq int32) bool {
			return !r.sends[seq].Duplicate && !r.sends[min(int(seq)+1, len(r.sends)-1)].Duplicate
		}) {
			if (s.At - copied.At).Abs() < time.Second {
				r.cover(builder0, s, record.At(s.At)+ownCopyTakes)
				r.cover(builder1, s, record.At(s.At)+ownCopyTakes)
			}
		}
		r.Stories = []record.Story{{Seq: copied.Seq, Asked: record.At(copied.At) + 8*tick, State: record.Pending}}
		return r
	}
	untold := func(r *run) bool { return strings.Contains(fmt.Sprint(r.check().Violations), "not told as replicated") }
	if !untold(asked(4*tick)) || untold(asked(6*tick)) {
		t.Error("a story should be owed just when its own relay's items have reached the builders")
	}
}

func TestAReplicatedItemOutlivesItsRelaysDiskWhileAnHonestVoucherKeepsItsOwn(t *testing.T) {
	lost := func(wipeFor string, tables ...string) *run {
		r := replicating(t, testNetwork, append(tables, fault("wipe", "20s", wipeFor, `relays = "1"`), fault("kill", "20s", "2s", `builders = "all"`))...)
		s := r.unconfirm(1, 19*second-20, 22*second).replicated(1, 18*second)
		for _, c := range r.Coverage {
			if c.Started > 0 {
				c.Times[s.Item] = never
			}
		}
		r.Run.Mode = record.Simulated
		return r
	}
	lost("2s").breaks(Durable, "replicated item was gone")
	lost("").breaks(Durable, "replicated item was gone")
	lost("2s", fault("wipe", "20s", "2s", `builders = "0"`)).passes() // whose voucher may have been the one
}

func TestSixTicksCountFromTheRelaysOwnSyncWhateverItAnswers(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		r := replicating(t, testNetwork)
		s := r.replicated(0, 20*second)
		if r.cover(builder1, s, 20*second+6*tick+1); !confirmed {
			r.unconfirmed(s)
		}
		r.breaks(SixTicks, "covered late")
	}
}

func TestEachLevelIsTimedByItself(t *testing.T) {
	if r := replicating(t, testNetwork).passes(); r.ReplicatedMs.P99 != 1020 || r.SyncMs.P99 != 20 || r.AckMs.P99 != 0 {
		t.Errorf("replicated %v, synced %v, logged %v", r.ReplicatedMs, r.SyncMs, r.AckMs)
	}
	r := sharded(t)
	for i := 0; i < len(r.Answers); i += 10 {
		r.answerLater(&r.Answers[i], tick)
	}
	r.breaks(Bounds, "send to acknowledgement")
}

func TestOnlyABusyRelayMaySyncAfterItsFoldAndOnlyForReplicated(t *testing.T) {
	const spared, prompt = "a busy relay's sync", "send to acknowledgement"
	for _, c := range []struct {
		perSecond, loggedShare int
		took                   record.Time
		breaks                 string
	}{{200, 0, 5 * tick / 2, ""}, {200, 0, 5*tick/2 + 1, spared}, {80, 0, tick + 1, prompt}, {200, 1, tick + 1, prompt}} {
		r := sharded(t, fmt.Sprintf("[[load]]\nfrom = '0s'\nuntil = '20s'\nrelays = '1'\nlifetime = ['30s', '30s']\nitems_per_s = %d\nlogged_share = %d", c.perSecond, c.loggedShare))
		for i, s := range r.sends {
			if a := &r.Answers[i]; s.Load > 0 {
				a.Answered = record.At(s.At) + c.took
				if s.Ack == core.AckReplicated {
					r.answerLater(a, tick)
				}
			}
		}
		if c.breaks == "" {
			r.passes()
		} else {
			r.breaks(Bounds, c.breaks)
		}
	}
}

func TestALaterSyncBuysNoLaterDeadline(t *testing.T) {
	const builder = 100
	covered := func(after record.Time) *run {
		r := sharded(t, "[[load]]\nfrom = '0s'\nuntil = '20s'\nrelays = '1'\nlifetime = ['30s', '30s']\nitems_per_s = 200\nlogged_share = 0")
		for i, s := range r.sends {
			if a := &r.Answers[i]; s.Load > 0 {
				a.Answered = record.At(s.At) + 2*tick
				r.answerLater(a, 2*tick)
			}
		}
		s := r.sends[slices.IndexFunc(r.sends, func(s scenario.Send) bool { return s.Load > 0 && record.At(s.At) > 11*second })]
		r.cover(builder, s, record.At(s.At)+after)
		return r
	}
	covered(7 * tick).passes()
	covered(7*tick+1).breaks(Bounds, inTimeByALaterSync)
}

func TestALaterTryIsOwedAllThatAFirstIs(t *testing.T) {
	r := flawless(t, "0s")
	s := r.accepted(1, 20*second)
	r.Answers[s.Seq].Outcome, r.Answers[s.Seq].Code = record.Refused, string(core.CodeNoCredit)
	r.cover(builder0, s, never)
	before := r.passes()
	r.Answers = append(r.Answers, record.Answer{Seq: s.Seq, Try: 1, Relay: 2, Sent: 20 * second, Answered: 20*second + 20, Outcome: record.Accepted})
	r.breaks(SixTicks, "never covered")
	r.cover(builder0, s, 21*second)
	if after := r.passes(); after.Accepted != before.Accepted+1 || after.RefusedShare != before.RefusedShare {
		t.Errorf("%d were accepted and then %d; %v were refused and then %v", before.Accepted, after.Accepted, before.RefusedShare, after.RefusedShare)
	}
}

func TestAPairStaysApartIfItsClientTakesTheItemRoundACut(t *testing.T) {
	r := flawless(t, "0s", fault("partition", "15s", "15s", `relays = "1"`))
	s, before := r.accepted(1, 16*second), r.passes()
	r.Answers = append(r.Answers, record.Answer{Seq: s.Seq, Try: 1, Relay: 2, Sent: 26 * second, Answered: 26 * second, Outcome: record.Accepted})
	r.cover(builder0, s, 29*second)
	if after := r.passes(); after.PairsExcused != before.PairsExcused {
		t.Errorf("%d pairs were apart, and then %d", before.PairsExcused, after.PairsExcused)
	}
	r.cover(builder0, s, 29*second+1)
	r.breaks(SixTicks, "covered late")
}
