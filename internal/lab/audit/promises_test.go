package audit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func TestPromise1CatchesBadBatches(t *testing.T) {
	r := flawless(t, "0s")
	r.seal(1, 5*second, r.accepted(0, second), r.accepted(1, second)).Sealed = 6 * second
	r.passes()
	catches(t, OnlyProven, "0s", []doctoring{
		{"did not verify", func(r *run) { r.seal(1, 5*second).Failure = "proof does not verify" }},
		{"invalid item was sealed", func(r *run) { r.seal(1, 20*second, r.invalid(scenario.ForgedProof)) }},
		{"in one batch twice", func(r *run) { r.seal(1, 5*second, r.accepted(0, second), r.accepted(0, second)) }},
		{"expired item was sealed", func(r *run) { s := r.accepted(0, second); r.seal(1, record.At(s.Expiry), s) }},
		{"more than 2 ticks", func(r *run) { r.seal(1, 5*second).Timestamp = 4*second - 1 }},
		{"more than 2 ticks", func(r *run) { b := r.seal(1, 5*second); b.Timestamp, b.Sealed = 6*second+1, never }},
		{"older than an item", func(r *run) { r.seal(1, 5*second, r.accepted(0, 9*second)).Sealed = never }},
		{"unproven item was covered", func(r *run) { r.cover(builder1, r.invalid(scenario.AlteredBody), 20*second) }},
		{"without a proof", func(r *run) { r.SpotChecks = []record.SpotCheck{{Builder: builder0, Failure: "no"}} }},
	})
}

func TestPromise2CatchesFalseSuccessAndForgetting(t *testing.T) {
	story := func(state record.State) func(*run) {
		return func(r *run) {
			r.Stories = []record.Story{{Seq: r.accepted(0, second).Seq, Asked: 20 * second, State: state}}
		}
	}
	catches(t, Durable, "0s", []doctoring{
		{"invalid submission was accepted", func(r *run) { r.Answers[r.invalid(scenario.WrongProof).Seq].Outcome = record.Accepted }},
		{"forgot", story(record.Unknown)},
		{"forgot", story(record.Lost)},
		{"expired an item early", story(record.Expired)},
		{"gave an item up early", story(record.Undecided)},
	})
}

func TestPromise2CatchesAnItemLostInACrash(t *testing.T) {
	for _, kind := range []string{"kill", "power-loss"} {
		r := flawless(t, "0s", fault(kind, "20s", "2s", `relays = "1"`))
		s := r.accepted(1, 20*second-1)
		r.cover(builder0, s, never)
		r.cover(builder1, s, never)
		r.breaks(Durable, "gone after its relay restarted")
	}
}

func TestPromise2ExcusesOnlyWhatWentWithADisk(t *testing.T) {
	lose := func(r *run, s scenario.Send) {
		r.cover(builder0, s, never)
		r.cover(builder1, s, never)
	}
	wipe := fault("wipe", "20s", "2s", `relays = "1"`)
	r := flawless(t, "0s", wipe)
	s := r.accepted(1, 20*second-1)
	lose(r, s)
	if got := r.passes().Excuses[diskLost.String()]; got != 2 {
		t.Errorf("%d pairs excused for the disk, want 2", got)
	}

	// One builder got it after the wipe, so a survivor held it, and the other is owed it too.
	r.cover(builder0, s, 21*second)
	r.breaks(Durable, "gone after")

	// One builder had it well before the wipe.
	r = flawless(t, "0s", wipe)
	r.cover(builder1, r.accepted(1, 17*second+tick), never)
	r.breaks(Durable, "gone after")

	// Only a builder had it, and a builder can pass it on; unless it restarts before it could.
	aside := fault("partition", "5s", "15s", "relays = \"1\"\nbuilders = \"0\"")
	r = flawless(t, "0s", aside, wipe)
	r.cover(builder1, r.accepted(1, 11*second), never)
	r.breaks(Durable, "gone after")
	r = flawless(t, "0s", aside, wipe, fault("kill", "22s", "1s", `builders = "0"`))
	lose(r, r.accepted(1, 11*second))
	r.passes()

	// The relay was cut off, so nobody else had it; but a rollback keeps what is over 10 s old.
	r = flawless(t, "0s", fault("partition", "5s", "15s", `relays = "1"`), fault("rollback", "20s", "2s", `relays = "1"`))
	lose(r, r.accepted(1, 11*second))
	r.passes()
	lose(r, r.accepted(1, 9*second))
	r.breaks(Durable, "gone after")
}

// Each case gives the last moment at which builder 0 may cover an item that relay 2
// acknowledged at 19 s.
func TestPromise3Deadlines(t *testing.T) {
	for name, c := range map[string]struct {
		faults   string
		deadline record.Time
		why      excuse // if being so late is what counts the pair apart
	}{
		"no fault":                          {"", 22 * second, noExcuse},
		"a fault after the deadline":        {fault("kill", "22001ms", "5s", `relays = "2"`), 22 * second, noExcuse},
		"a fault off the path":              {fault("kill", "20s", "5s", `relays = "3"`), 22 * second, noExcuse},
		"a full disk":                       {fault("disk-full", "20s", "5s", `relays = "2"`), 22 * second, noExcuse},
		"a wrong clock":                     {fault("skew", "20s", "5s", `builders = "0"`+"\nby = \"20s\""), 22 * second, noExcuse},
		"a short delay":                     {fault("delay", "20s", "5s", `relays = "2"`+"\nby = \"100ms\""), 22 * second, noExcuse},
		"a cut with both on one side":       {fault("partition", "20s", "5s", `relays = "0-2"`+"\nbuilders = \"0\""), 22 * second, noExcuse},
		"the relay restarts":                {fault("kill", "20s", "5s", `relays = "2"`), 29 * second, relayDown},
		"the builder restarts":              {fault("wipe", "20s", "5s", `builders = "0"`), 29 * second, builderDown},
		"the builder is paused":             {fault("pause", "20s", "5s", `builders = "0"`), 28 * second, builderDown},
		"a partition":                       {fault("partition", "20s", "5s", `relays = "2-3"`), 28 * second, cutOff},
		"a one-way cut":                     {fault("one-way", "20s", "5s", `relays = "2"`), 28 * second, cutOff},
		"a long delay":                      {fault("delay", "20s", "5s", `relays = "2"`+"\nby = \"2s\""), 28 * second, cutOff},
		"the only path dies":                {fault("kill", "20s", "", `relays = "1,3"`), 25 * second, repairing},
		"a path through another builder":    {fault("kill", "20s", "", `relays = "1"`), 22 * second, noExcuse},
		"all its links turn hostile":        {hostile("silent", "1,3", "20s"), 25 * second, repairing},
		"its last link turns hostile":       {hostile("silent", "1", "10s") + hostile("silent", "3", "20s"), 25 * second, repairing},
		"the paths further on turn hostile": {hostile("silent", "0", "20s") + fault("kill", "5s", "", `builders = "1"`), 22 * second, noExcuse},
		"a fault that takes no honest link": {hostile("silent", "1,3", "10s") + fault("disk-full", "20s", "1s", `relays = "0"`), 22 * second, noExcuse},
		"a delay of just under a tick":      {fault("delay", "20s", "5s", `relays = "2"`+"\nby = \"499ms\""), 22 * second, noExcuse},
		"a delay of a tick":                 {fault("delay", "20s", "5s", `relays = "2"`+"\nby = \"500ms\""), 28 * second, cutOff},
		"a home line":                       {line("0s", "", 50, 25), 22 * second, noExcuse},
		"a line with room":                  {line("20s", "5s", 20, 20), 22 * second, noExcuse},
		"a thin line":                       {line("20s", "5s", 10, 10), 29 * second, noExcuse},
		"too few cores":                     {starve("22s", "5s"), 29 * second, noExcuse},
		"too few cores, later":              {starve("22001ms", "5s"), 22 * second, noExcuse},
		"too few cores, that are back":      {starve("10s", "9s"), 22 * second, noExcuse},
		"a line too thin for an idle mesh":  {line("20s", "5s", 1, 1), 35 * second, cutOff},
		"one fault follows another":         {fault("pause", "20s", "2s", `relays = "2"`) + fault("pause", "24s", "2s", `builders = "0"`), 29 * second, relayDown},
		"the second comes too late":         {fault("pause", "20s", "2s", `relays = "2"`) + fault("pause", "26s", "2s", `builders = "0"`), 25 * second, relayDown},
		"a builder must hold it again":      {fault("kill", "30s", "2s", `builders = "0"`), 36 * second, noExcuse},
		"the relay is back beforehand":      {fault("kill", "10s", "2s", `relays = "2"`), 22 * second, noExcuse},
		"the cut has healed beforehand":     {fault("partition", "10s", "9s", `relays = "2"`), 22 * second, noExcuse},
	} {
		t.Run(name, func(t *testing.T) {
			r := flawless(t, "0s", c.faults)
			s := r.accepted(2, 19*second)
			r.Coverage[0].Times[s.Item] = 20 * second // too late to matter if a fault ends that life
			r.cover(builder0, s, 19*second+1)
			before := r.passes().Excuses[c.why.String()]
			r.cover(builder0, s, c.deadline)
			if apart := r.passes().Excuses[c.why.String()] - before; (apart == 1) != (c.why != noExcuse) {
				t.Errorf("%d more pairs counted apart because %q", apart, c.why)
			}
			r.cover(builder0, s, c.deadline+1)
			r.breaks(SixTicks, "covered late")
		})
	}
}

func TestPromise3EndsWithTheItemOrItsRelay(t *testing.T) {
	uncovered := func(r *run, want excuse) {
		t.Helper()
		r.cover(builder0, r.accepted(2, 19*second), never)
		if result := r.passes(); result.Excuses[want.String()] == 0 {
			t.Errorf("want %q, got %v", want, result.Excuses)
		}
	}
	dead := flawless(t, "0s", fault("kill", "20s", "", `relays = "2"`))
	dead.cover(builder0, dead.accepted(2, 19*second), never)
	dead.breaks(SixTicks, "never covered") // since the other builder has it
	dead.cover(builder1, dead.accepted(2, 19*second), never)
	uncovered(dead, relayDown)
	uncovered(flawless(t, "0s", "[[hostile]]\nkind = \"withhold\"\nrelays = \"2\"\nfrom = \"20s\""), relayHostile)
	uncovered(flawless(t, "0s", fault("partition", "20s", "28s", `relays = "2"`)), cutOff)

	r := flawless(t, "2s")
	r.seal(1, 22*second, r.accepted(2, 19*second))
	uncovered(r, includedFirst)
	r.Batches[0].Seen++
	r.breaks(SixTicks, "never covered")
}

func TestPromise3BindsEachRelayThatAcceptedADuplicate(t *testing.T) {
	r := flawless(t, "0s", fault("kill", "20s", "", `relays = "0-1"`))
	i := slices.IndexFunc(r.sends, func(s scenario.Send) bool {
		return s.Duplicate && s.Relay >= 2 && r.sends[s.Seq-1].Relay < 2 && record.At(s.At) > 20*second
	})
	r.cover(builder1, r.sends[i], never)
	r.breaks(SixTicks, "never covered")
}

func TestPromise3CatchesASlowReturn(t *testing.T) {
	for _, meanwhile := range []string{"", fault("disk-full", "20s", "9s", `relays = "0"`), fault("skew", "20s", "9s", "relays = \"0\"\nby = \"2s\"")} {
		r := flawless(t, "0s", fault("kill", "20s", "2s", `relays = "0"`), meanwhile)
		r.Lives[1].Ready = 32 * second
		r.passes()
		r.Lives[1].Ready++
		r.breaks(SixTicks, "more than 10 s to return")
	}
}

func line(at, lasting string, down, up int) string {
	return fault("line", at, lasting, fmt.Sprintf("relays = \"2\"\ndown_mbit = %d\nup_mbit = %d", down, up))
}

func starve(at, lasting string) string {
	return fault("starve", at, lasting, "relays = \"all\"\ncores = 1")
}

// A shortage from 10 s to 30 s has about 3,400 pairs after its onset.
func TestInAShortage99PercentKeepSixTicksAndAllTwenty(t *testing.T) {
	late := func(count, from, by record.Time) *run {
		r := flawless(t, "0s", starve("10s", "20s"))
		for i, s := range r.sends {
			if a := r.Answers[i]; a.Outcome == record.Accepted && !s.Duplicate && a.Answered > from && count > 0 {
				r.cover(builder0, s, a.Answered+by)
				count--
			}
		}
		return r
	}
	if apart := late(500, 7*second, 20*tick).passes().Excuses[scarce.String()]; apart < 1100 || apart > 1300 {
		t.Errorf("%d pairs were counted apart, for 6 s of 100 items at 2 builders", apart)
	}
	late(30, 13*second, 20*tick).passes()
	late(38, 13*second, 6*tick+1).breaks(SixTicks, "under 99%")
	late(1, 13*second, 20*tick+1).breaks(SixTicks, "covered late")
	late(1, 30*second, 6*tick+1).breaks(SixTicks, "covered late")
}

func TestNoHonestItemIsGivenUp(t *testing.T) {
	// An item that is due at 8 s is left out of the first so many blocks, with its relay's later ones.
	leftOut := func(blocks int, at []record.Time, tables ...string) *run {
		r := flawless(t, "2s", tables...)
		s := r.accepted(1, 5*second)
		for i, at := range at {
			if i < blocks {
				r.sealDue(uint64(i+1), at, r.atRelayOf(s, func(seq int32) bool { return seq == s.Seq || r.Answers[seq].Sent > 5*second })...)
			} else {
				r.sealDue(uint64(i+1), at)
			}
		}
		return r
	}
	const what = "not included within two blocks"
	at := []record.Time{8 * second, 10 * second, 12 * second}
	leftOut(1, at).passes()
	leftOut(2, at).breaks(Inclusion, what)
	leftOut(3, append(at, 14*second), hostile("flood", "3", "0s")).inject(3, 1, 0, 10).breaks(Inclusion, what)
	leftOut(2, []record.Time{8*second - 1, 10 * second, 12 * second}).passes()
	leftOut(2, []record.Time{8 * second, 36 * second}).passes() // it has expired
	leftOut(2, at, fault("partition", "5s", "1s", `relays = "1"`)).passes()
	leftOut(2, at, fault("pause", "7s", "1ms", `builders = "1"`)).breaks(Inclusion, what) // the other proposes
}

func TestARelayThatIsNotReadyMustStillAnswer(t *testing.T) {
	r := flawless(t, "0s", fault("kill", "20s", "2s", `relays = "0"`))
	r.Lives[1].Ready = 30 * second
	r.Answers[r.accepted(0, 26*second).Seq].Outcome = record.Unanswered
	r.breaks(NeverDrop, "no answer")
}

func TestPromise4CatchesExtraProofs(t *testing.T) {
	r := flawless(t, "0s")
	r.Links[0].Proofs = append(r.Links[0].Proofs, 10*second+1)
	r.passes()
	catches(t, OneProof, "0s", []doctoring{
		{"more than n+1", func(r *run) { r.Links[0].Proofs = append(r.Links[0].Proofs, 10*second+1, 30*second+1) }},
		{"more than n+1", func(r *run) { // a redial earns no extra proofs
			r.Links = append(r.Links, record.Link{Node: 0, Peer: 1, Up: second, Down: second, Proofs: []record.Time{second, second}})
		}},
		{"item proof", func(r *run) { r.Links[0].ItemProofs = 1 }},
	})
}

func TestPromise5CatchesSilenceAndWrongAnswers(t *testing.T) {
	answer := func(outcome record.Outcome, after record.Time) func(*run) {
		return func(r *run) {
			a := &r.Answers[r.accepted(0, 5*second).Seq]
			a.Outcome, a.Answered = outcome, a.Sent+after
		}
	}
	r := flawless(t, "0s")
	answer(record.Refused, 2*second)(r)
	r.passes()
	catches(t, NeverDrop, "0s", []doctoring{
		{"no answer", answer(record.Unanswered, 5)},
		{"no answer", answer(record.Refused, 2*second+1)},
		{"neither success", answer(record.Failed, 5)},
		{"rejected as bad input", answer(record.Rejected, 5)},
	})
}

func TestInclusionIsOnceAndToldTruly(t *testing.T) {
	told := func(stories ...record.Story) func(*run) {
		return func(r *run) {
			s := r.accepted(0, second)
			r.seal(1, 5*second, r.atRelayOf(s, func(seq int32) bool { return seq <= s.Seq })...)
			r.sealDue(2, 7*second)
			for i, story := range stories {
				story.Seq, story.Asked = s.Seq, 40*second+record.Time(i)
				r.Stories = append(r.Stories, story)
			}
		}
	}
	truth := record.Story{State: record.Included, Final: true, Height: 1}
	r := flawless(t, "2s")
	told(record.Story{State: record.Pending}, truth, truth)(r)
	if result := r.passes(); result.Included != len(r.Batches[0].Items)+len(r.Batches[1].Items) || result.Accepted != result.Included+result.Expired+result.Undecided {
		t.Errorf("fates: %+v", result)
	}
	catches(t, Inclusion, "2s", []doctoring{
		{"included twice", func(r *run) {
			s := r.accepted(0, second)
			r.seal(1, 5*second, r.atRelayOf(s, func(seq int32) bool { return seq <= s.Seq })...)
			b := r.sealDue(2, 7*second)
			b.Items = append(b.Items, s.Item)
		}},
		{"final at one height", func(r *run) { r.seal(1, 5*second); r.seal(1, 5*second).Digest = 7 }},
		{"named a height", told(record.Story{State: record.Included, Final: true, Height: 2})},
		{"was not final", told(record.Story{State: record.Included, Height: 1})},
		{"was not final", told(record.Story{State: record.Pending, Height: 1})},
		{"expired, for an included item", told(record.Story{State: record.Expired, Final: true})},
		{"expired, for an included item", told(record.Story{State: record.Expired})},
		{"final answer changed", told(truth, record.Story{State: record.Pending})},
	})
}

func TestABuilderMayDenyOnlyWhatTheChainHasTaken(t *testing.T) {
	asked := func(blockInterval string, at record.Time, denied bool) *run {
		r := flawless(t, blockInterval)
		s := r.accepted(0, second)
		r.seal(1, 5*second, s)
		r.SpotChecks = []record.SpotCheck{{Builder: builder0, Item: s.Item, At: at, Failure: "no", Denied: denied}}
		return r
	}
	asked("2s", 5*second-tick, true).passes()
	asked("2s", 5*second-tick-1, true).breaks(OnlyProven, "without a proof")
	asked("2s", 6*second, false).breaks(OnlyProven, "without a proof")
	asked("0s", 6*second, true).breaks(OnlyProven, "without a proof")
}

func TestAFinalAnswerMayBeForgottenInTheEndButNeverAltered(t *testing.T) {
	const retention = 11 * 60 * second
	later := func(sinceExpiry record.Time, state record.State) *run {
		r := flawless(t, "2s")
		s := r.accepted(0, second)
		r.seal(1, 5*second, s)
		r.Stories = []record.Story{
			{Seq: s.Seq, Asked: 40 * second, State: record.Included, Final: true, Height: 1},
			{Seq: s.Seq, Asked: record.At(s.Expiry) + sinceExpiry, State: state},
		}
		return r
	}
	later(retention, record.Unknown).passes()
	later(retention-1, record.Unknown).breaks(Inclusion, "final answer changed")
	later(retention, record.Pending).breaks(Inclusion, "final answer changed")
}

func TestAnOldDiskMayLoseAnEndingButNotAnItem(t *testing.T) {
	const copied, expired = 25 * second, 40 * second
	rollback := fault("rollback", "35s", "1s", `relays = "0"`)
	told := func(fault string, accepted record.Time, stories ...record.Story) *run {
		r := flawless(t, "2s", fault)
		s := r.accepted(0, accepted)
		r.seal(1, accepted+4*second, s)
		for _, story := range stories {
			story.Seq = s.Seq
			r.Stories = append(r.Stories, story)
		}
		return r
	}
	included := func(at record.Time) record.Story {
		return record.Story{Asked: at, State: record.Included, Final: true, Height: 1}
	}
	lost := record.Story{Asked: expired, State: record.Lost}
	told(rollback, second, included(copied+1), lost).breaks(Durable, "forgot")
	told(rollback, second, included(copied), lost).breaks(Durable, "forgot")
	told(rollback, 20*second, lost).breaks(Durable, "forgot") // the copy has it, and it has not expired
	told(rollback, second, record.Story{Asked: expired, State: record.Unknown}).breaks(Durable, "forgot")
	told(rollback, second, record.Story{Asked: 34 * second, State: record.Lost}).breaks(Durable, "forgot")
	told(fault("kill", "35s", "1s", `relays = "0"`), second, lost).breaks(Durable, "forgot")

	told(rollback, second, included(copied+1), record.Story{Asked: expired + 1, State: record.Expired}).breaks(Inclusion, "expired, for an included item")

	wipe := fault("wipe", "35s", "1s", `relays = "0"`)
	told(wipe, second, included(copied), included(expired)).passes()
	told(wipe, second, included(copied), record.Story{Asked: expired, State: record.Included, Height: 1}).breaks(Inclusion, "was not final")
	for _, state := range []record.State{record.Unknown, record.Pending, record.Lost, record.Undecided} {
		told(wipe, second, included(copied), record.Story{Asked: expired, State: state}).breaks(Inclusion, "final answer changed")
	}
}

func TestAWipedRelayMayWithholdAStoryOnlyWhileItCannotAskTheBuilders(t *testing.T) {
	withheld := func(at record.Time, faults ...string) *run {
		r := flawless(t, "2s", append(faults, fault("wipe", "20s", "1s", `relays = "0"`))...)
		r.Stories = []record.Story{{Seq: r.accepted(0, second).Seq, Asked: at, State: record.Withheld}}
		return r
	}
	withheld(40*second).breaks(Inclusion, "no longer had")
	withheld(30 * second).passes()
	withheld(40*second, fault("pause", "33s", "1s", `builders = "0"`)).passes()
}

func TestAWithheldStoryIsNamedByWhetherItsRelayHasIt(t *testing.T) {
	asked := func(at record.Time, faults ...string) *run {
		r := flawless(t, "2s", faults...)
		r.Stories = []record.Story{{Seq: r.accepted(0, second).Seq, Asked: at, State: record.Withheld}}
		return r
	}
	asked(600*second).breaks(Inclusion, withheld)
	asked(900*second).breaks(Inclusion, goneWithheld)
	asked(40*second, fault("disk-full", "30s", "10s", `relays = "0"`)).breaks(Inclusion, unsavedWithheld)
}

func TestAWipedRelayOwesAnIncludedItemsStoryUntilItsRetentionEnds(t *testing.T) {
	asked := func(at record.Time) *run {
		r := flawless(t, "2s", fault("wipe", "20s", "1s", `relays = "0"`))
		s := r.accepted(0, second)
		r.seal(1, 5*second, s)
		r.Stories = []record.Story{{Seq: s.Seq, Asked: at, State: record.Withheld}}
		return r
	}
	asked(40*second).breaks(Inclusion, owedWithheld)
	asked(900*second).breaks(Inclusion, goneWithheld)
}

func TestARelayThatTookAnItemAsUndecidedHasTwelveTicksToFindOut(t *testing.T) {
	undecided := func(after record.Time, unsure bool) *run {
		r := flawless(t, "2s")
		s := r.accepted(0, second)
		r.Stories = []record.Story{{Seq: s.Seq, Asked: r.Answers[s.Seq].Answered + after, State: record.Undecided, Unsure: unsure}}
		return r
	}
	undecided(6*second-1, true).passes()
	undecided(6*second, true).breaks(Durable, "had not found out")
	undecided(1, false).breaks(Durable, "gave an item up early")

	for _, c := range []struct{ unsure, final, wrong bool }{{true, false, false}, {false, false, true}, {true, true, true}} {
		r := undecided(6*second, c.unsure)
		r.Stories[0].Final = c.final
		if got, _ := Check([]*record.Record{r.Record}); slices.ContainsFunc(got.Violations, Violation.ofSafety) != c.wrong {
			t.Errorf("%+v: %v", c, got.Violations)
		}
	}
}
