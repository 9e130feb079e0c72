package audit

import (
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
)

// await has every nth answer come so long after its relay's sync, as success or as unconfirmed.
func (r *run) await(nth int, waited record.Time, confirmed bool) *run {
	for i := 0; i < len(r.Answers); i += nth {
		a := &r.Answers[i]
		if a.Outcome != record.Accepted {
			continue
		}
		if a.Taken, a.Waited, a.Answered = true, waited, a.Answered+waited; !confirmed {
			a.Outcome, a.Code = record.Refused, string(core.CodeUnconfirmed)
		}
	}
	return r
}

// unconfirmed has the relay that took an item say so.
func (r *run) unconfirmed(s scenario.Send) scenario.Send {
	a := &r.Answers[s.Seq]
	a.Taken, a.Outcome, a.Code = true, record.Refused, string(core.CodeUnconfirmed)
	return s
}

func TestUnconfirmedItemsCountAgainstThe125PercentAndNotTowardsAnyLeast(t *testing.T) {
	overloaded(t, 135).await(7, tick, false).check().has(t, "more than 125%")
	overloaded(t, 105).await(2, tick, false).check().has(t, "less than 90%")
	flawless(t, "0s", "[expect]\nmin_accepted = 3000").await(2, tick, false).breaks(Expectations, "min_accepted")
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

func TestALongTickExplainsOnlySoManyUnconfirmedItemsAndTheyAreReported(t *testing.T) {
	every := func(nth int, tick string, faults ...string) *run {
		r := flawlessOn(t, strings.Replace(testNetwork, "[network]", "[network]\ntick = \""+tick+"\"", 1), "0s", faults...)
		r.Links = nil // which have a proof in every half second
		return r.await(nth, 1700, false)
	}
	if misses := every(3, "1500ms").passes().ExpectedMisses; len(misses) != 1 {
		t.Errorf("a third were unconfirmed, and the misses are %v", misses)
	}
	every(1, "1500ms").breaks(Bounds, "unconfirmed")
	every(100, "1s").breaks(Bounds, "unconfirmed")
	every(1, "3s").check().has(t, "unconfirmed")
	every(1, "1500ms", fault("pause", "20s", "2s", `relays = "1"`)).check().has(t, "unconfirmed")
}

func TestAnOverloadAtALongTickExplainsNoMoreUnconfirmedItems(t *testing.T) {
	r := flawlessOn(t, strings.Replace(testNetwork, "[network]", "[network]\ntick = \"1s\"", 1), "0s", load("10s", "30s", 200, "")).admit(105, 10*second, 33*second)
	r.Links = nil
	for i := range r.Answers {
		if a := &r.Answers[i]; a.Outcome == record.Accepted && a.Sent > 12*second && a.Sent < 28*second {
			a.Taken, a.Outcome, a.Code = true, record.Refused, string(core.CodeUnconfirmed)
		}
	}
	r.check().has(t, "unconfirmed")
}

func TestAnAcknowledgedItemMayGoWithItsDiskOnlyIfAsManyOthersFailAsGaveReceipts(t *testing.T) {
	lost := func(others string) *run {
		r := flawless(t, "0s", fault("wipe", "20s", "2s", `relays = "1"`), fault("wipe", "20s", "2s", others))
		s := r.accepted(1, 20*second-1)
		r.cover(builder0, s, never)
		r.cover(builder1, s, never)
		return r
	}
	lost(`relays = "2"`).breaks(Durable, "gone after")
	lost(`relays = "2-3"`).passes()
}

func TestOnlyAWantOfKeepersExcusesAnUnconfirmedItemAtTheUsualTick(t *testing.T) {
	at := func(when record.Time, faults ...string) *run {
		r := flawless(t, "0s", append(faults, noRefusals)...)
		r.unconfirmed(r.accepted(1, when))
		return r
	}
	const refused = "max_refused_share"
	at(25*second, fault("partition", "20s", "10s", `relays = "1-2"`)).passes()
	at(25*second, fault("partition", "20s", "10s", `relays = "1-3"`)).breaks(Expectations, refused)
	at(21*second, fault("partition", "20s", "10s", `relays = "1-3"`)).passes() // of its links, one is left
	at(21*second, fault("partition", "20s", "10s", `relays = "0-2"`)).breaks(Expectations, refused)
}

func TestOnlyTheMissThatReceiptsExplainIsExpected(t *testing.T) {
	if misses := sharded(t).passes().ExpectedMisses; len(misses) > 0 {
		t.Errorf("with no wait for receipts: %v", misses)
	}
	if misses := sharded(t).await(10, tick+1, true).passes().ExpectedMisses; len(misses) != 1 {
		t.Errorf("with a wait of over a tick: %v", misses)
	}
	sharded(t).await(10, 2*tick+1, true).breaks(Bounds, "send to acknowledgement")
}

func TestAnUnconfirmedItemCountsAsRefusedWhereItsRelayHasKeepers(t *testing.T) {
	sharded(t).await(300, 3*tick, false).breaks(Bounds, "valid items refused")
}

func TestSixTicksCountFromTheRelaysOwnSyncWhateverItAnswers(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		r := sharded(t)
		s := r.accepted(0, 20*second)
		r.cover(100, s, r.Answers[s.Seq].Answered+6*tick+1)
		found := r.await(1, tick/2, confirmed).check().Violations
		if len(found) == 0 || found[0].Subject != SixTicks && found[len(found)-1].Subject != SixTicks {
			t.Errorf("confirmed: %v; the audit found %v", confirmed, found)
		}
	}
}
