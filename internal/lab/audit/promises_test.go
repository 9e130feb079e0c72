package audit

import (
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
		{"expired an item early", story(record.Expired)},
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

	// One builder had it well before the wipe, so the relay's peers did.
	r = flawless(t, "0s", wipe)
	r.cover(builder1, r.accepted(1, 17*second+tick), never)
	r.breaks(Durable, "gone after")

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
		why      excuse
	}{
		"no fault":                      {"", 22 * second, noExcuse},
		"a fault after the deadline":    {fault("kill", "22001ms", "5s", `relays = "2"`), 22 * second, noExcuse},
		"a fault off the path":          {fault("kill", "20s", "5s", `relays = "3"`), 22 * second, noExcuse},
		"a full disk":                   {fault("disk-full", "20s", "5s", `relays = "2"`), 22 * second, noExcuse},
		"a wrong clock":                 {fault("skew", "20s", "5s", `builders = "0"`+"\nby = \"20s\""), 22 * second, noExcuse},
		"a short delay":                 {fault("delay", "20s", "5s", `relays = "2"`+"\nby = \"100ms\""), 22 * second, noExcuse},
		"a cut with both on one side":   {fault("partition", "20s", "5s", `relays = "0-2"`+"\nbuilders = \"0\""), 22 * second, noExcuse},
		"the relay restarts":            {fault("kill", "20s", "5s", `relays = "2"`), 29 * second, relayDown},
		"the builder restarts":          {fault("wipe", "20s", "5s", `builders = "0"`), 29 * second, builderDown},
		"the builder is paused":         {fault("pause", "20s", "5s", `builders = "0"`), 28 * second, builderDown},
		"a partition":                   {fault("partition", "20s", "5s", `relays = "2-3"`), 28 * second, cutOff},
		"a one-way cut":                 {fault("one-way", "20s", "5s", `relays = "2"`), 28 * second, cutOff},
		"a long delay":                  {fault("delay", "20s", "5s", `relays = "2"`+"\nby = \"2s\""), 28 * second, cutOff},
		"the only path dies":            {fault("kill", "20s", "", `relays = "1"`), 25 * second, repairing},
		"the only path turns hostile":   {"[[hostile]]\nkind = \"silent\"\nrelays = \"1\"\nfrom = \"20s\"", 25 * second, repairing},
		"one fault follows another":     {fault("pause", "20s", "2s", `relays = "2"`) + fault("pause", "24s", "2s", `builders = "0"`), 29 * second, relayDown},
		"the second comes too late":     {fault("pause", "20s", "2s", `relays = "2"`) + fault("pause", "26s", "2s", `builders = "0"`), 25 * second, relayDown},
		"a builder must hold it again":  {fault("kill", "30s", "2s", `builders = "0"`), 36 * second, noExcuse},
		"the relay is back beforehand":  {fault("kill", "10s", "2s", `relays = "2"`), 22 * second, noExcuse},
		"the cut has healed beforehand": {fault("partition", "10s", "9s", `relays = "2"`), 22 * second, noExcuse},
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
	uncovered(flawless(t, "0s", fault("kill", "20s", "", `relays = "2"`)), relayDown)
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
	r := flawless(t, "0s", fault("kill", "20s", "2s", `relays = "0"`))
	r.Lives[1].Ready = 32 * second
	r.passes()
	r.Lives[1].Ready++
	r.breaks(SixTicks, "more than 10 s to return")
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

func TestPromise5BoundsWhatIsAcceptedInAnOverload(t *testing.T) {
	// overloaded offers 300 a second from 10 s to 30 s, and accepts so many of each 300 until the given time.
	overloaded := func(accepted int, until record.Time, tables ...string) *run {
		r := flawless(t, "0s", append(tables, "[[load]]\nfrom = \"10s\"\nuntil = \"30s\"\nitems_per_s = 200\nlifetime = [\"9s\", \"9s\"]")...)
		for i := range r.Answers {
			a := &r.Answers[i]
			if a.Outcome == record.Accepted && a.Sent > 10*second && a.Sent < until && int(r.sends[i].Item)*accepted%300 >= accepted {
				a.Outcome, a.Code = record.Refused, "over_rating"
			}
		}
		return r
	}
	overloaded(105, 33*second).passes()
	overloaded(135, 33*second).breaks(NeverDrop, "more than 125%")
	overloaded(80, 33*second).breaks(NeverDrop, "less than 90%")
	overloaded(105, 33*second+tick).breaks(NeverDrop, "refusals went on")
	overloaded(80, 33*second, fault("disk-full", "10s", "20s", `relays = "0-2"`)).passes()

	halves := fault("partition", "10s", "20s", `relays = "0-1"`)
	overloaded(210, 33*second, halves).passes()
	overloaded(270, 33*second, halves).breaks(NeverDrop, "more than 125%")
	overloaded(135, 33*second, fault("partition", "10s", "20s", `relays = "1"`)).breaks(NeverDrop, "more than 125%")

	const flooder = "[[hostile]]\nkind = \"flood\"\nrelays = \"3\"\nfrom = "
	overloaded(105, 40*second, flooder+`"31s"`).passes()
	overloaded(100, 33*second, flooder+`"0s"`).passes() // the three honest relays accept 75%
	overloaded(80, 33*second, flooder+`"0s"`).breaks(NeverDrop, "less than 90%")
	overloaded(105, 40*second, flooder+`"35s"`).breaks(NeverDrop, "refusals went on")
}

func TestInclusionIsOnceAndToldTruly(t *testing.T) {
	told := func(stories ...record.Story) func(*run) {
		return func(r *run) {
			s := r.accepted(0, second)
			r.seal(1, 5*second, s)
			r.seal(2, 7*second)
			for i, story := range stories {
				story.Seq, story.Asked = s.Seq, 40*second+record.Time(i)
				r.Stories = append(r.Stories, story)
			}
		}
	}
	truth := record.Story{State: record.Included, Final: true, Height: 1}
	r := flawless(t, "2s")
	told(record.Story{State: record.Pending}, truth, truth)(r)
	if result := r.passes(); result.Included != 1 || result.Accepted != result.Included+result.Expired+result.Undecided {
		t.Errorf("fates: %+v", result)
	}
	catches(t, Inclusion, "2s", []doctoring{
		{"included twice", func(r *run) { s := r.accepted(0, second); r.seal(1, 5*second, s); r.seal(2, 7*second, s) }},
		{"final at one height", func(r *run) { r.seal(1, 5*second); r.seal(1, 5*second).Digest = 7 }},
		{"named a height", told(record.Story{State: record.Included, Final: true, Height: 2})},
		{"expired, for an included item", told(record.Story{State: record.Expired, Final: true})},
		{"final answer changed", told(truth, record.Story{State: record.Pending})},
	})
}

func TestBounds(t *testing.T) {
	samples := func(node int, change func(*record.Sample)) func(*run) {
		return func(r *run) {
			for i := range 10 {
				change(&r.Samples[40*node+25+i])
			}
		}
	}
	links := func(node, peer, count int, from record.Time) func(*run) {
		return func(r *run) {
			r.Links = append(r.Links, slices.Repeat([]record.Link{{Node: node, Peer: peer, Up: from, Down: from + 1}}, count)...)
		}
	}
	catches(t, Bounds, "0s", []doctoring{
		{"into a relay", samples(1, func(s *record.Sample) { s.In = 8.91e6 })},
		{"out of a relay", samples(1, func(s *record.Sample) { s.Out = 20.1e6 })},
		{"into a builder", samples(builder0, func(s *record.Sample) { s.In = 46e6 })},
		{"set encoding", func(r *run) { r.Links[0].Sets[0] = record.SetSent{At: 25 * second, Bytes: 32_001} }},
		{"too many links", links(1, 3, 7, 20*second)},
		{"too many links", links(1, 3, 11, second)},
		{"too many links", links(1, builder0, 3, second)},
		{"too many links", links(builder0, 1, 128, second)},
	})

	r := flawless(t, "0s", fault("pause", "20s", "1s", `relays = "2"`))
	samples(1, func(s *record.Sample) { s.In, s.InHostile = 20e6, 7e6 })(r)
	links(1, 3, 10, 21*second)(r)
	r.Samples[40*2+21].In = 100e6
	r.passes()
	samples(1, func(s *record.Sample) { s.InHostile-- })(r)
	r.breaks(Bounds, "into a relay")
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
