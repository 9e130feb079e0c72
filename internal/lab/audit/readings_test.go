package audit

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// Each test here stands on both sides of the edge of one row of docs/concessions.md.

const noRefusals = "[expect]\nmax_refused_share = 0.0\n"

func TestALifetimeMayBeRejectedOnlyNearALimitAndWithThatReason(t *testing.T) {
	rejected := func(lifetime string, code core.Code, tables ...string) *run {
		r := flawlessOn(t, strings.ReplaceAll(testNetwork, `"30s"`, `"`+lifetime+`"`), "0s", tables...)
		s := r.accepted(1, 20*second)
		r.Answers[s.Seq] = record.Answer{Seq: s.Seq, Sent: record.At(s.At), Answered: record.At(s.At), Outcome: record.Rejected, Code: string(code)}
		return r
	}
	const what = "rejected as bad input"
	rejected("3499ms", core.CodeExpiresSoon).passes()
	rejected("3502ms", core.CodeExpiresSoon).breaks(NeverDrop, what)
	rejected("119501ms", core.CodeExpiresLate).passes()
	rejected("119498ms", core.CodeExpiresLate).breaks(NeverDrop, what)
	for _, other := range []core.Code{core.CodeBadProof, core.CodeExpired, core.CodeExpiresLate} {
		rejected("3499ms", other).breaks(NeverDrop, what)
	}
	rejected("3499ms", core.CodeExpiresSoon, noRefusals).breaks(Expectations, "max_refused_share")
}

func TestARelayThatLostAllItsLinksMayRefuseForFourTicks(t *testing.T) {
	for _, kind := range []string{"pause", "partition"} {
		back := func() *run { return flawless(t, "0s", fault(kind, "20s", "5s", `relays = "1"`), noRefusals) }
		const dialled = 25*second + 4*tick
		back().unlink(1, 23*second).refuse(1, dialled-1, record.Refused, core.CodeNotReady).passes()
		back().unlink(1, 23*second).refuse(1, dialled, record.Refused, core.CodeNotReady).breaks(Expectations, "max_refused_share")
		back().unlink(1, 23*second).refuse(1, dialled-1, record.Refused, core.CodeOverRating).breaks(Expectations, "max_refused_share")
		back().unlink(2, 23*second).refuse(1, dialled-1, record.Refused, core.CodeNotReady).breaks(Expectations, "max_refused_share")
	}
	neighbours := func(trouble string) *run {
		return flawless(t, "0s", trouble, noRefusals).refuse(1, 21*second, record.Refused, core.CodeNotReady)
	}
	neighbours(fault("kill", "20s", "", `relays = "0,2"`)).passes()
	neighbours(hostile("silent", "0,2", "20s")).breaks(Expectations, "max_refused_share")
}

func TestAFullDiskExcusesItsRelaysRefusalsAndNothingElse(t *testing.T) {
	full := func() *run { return flawless(t, "0s", fault("disk-full", "20s", "5s", `relays = "1"`), noRefusals) }
	full().refuse(1, 25*second-1, record.Refused, core.CodeDisk).passes()
	full().refuse(1, 25*second, record.Refused, core.CodeDisk).breaks(Expectations, "max_refused_share")
	full().refuse(2, 22*second, record.Refused, core.CodeDisk).breaks(Expectations, "max_refused_share")
	full().refuse(1, 22*second, record.Refused, core.CodeOverRating).breaks(Expectations, "max_refused_share")
	full().refuse(1, 22*second, record.Unanswered, "").breaks(NeverDrop, "no answer")
}

func TestARelayThatStartsMustAnswerOnceItHasHadTheTime(t *testing.T) {
	silent := func(at record.Time) *run {
		r := flawless(t, "0s", fault("kill", "20s", "2s", `relays = "0"`))
		r.Lives[1].Ready = 30 * second
		for i, s := range r.sends {
			if a := &r.Answers[i]; s.Relay == 0 && a.Sent > 20*second && a.Sent < 24*second {
				a.Outcome = record.Unanswered
			}
		}
		return r.refuse(0, at, record.Unanswered, "")
	}
	silent(24*second - 1).passes()
	silent(24*second).breaks(NeverDrop, "no answer")
}

// Relay 3 is offered a quarter of the load, and turns all of it away.
func TestWhatAHostileRelayTurnsAwayIsNoOverloadButThe125PercentHolds(t *testing.T) {
	// From 20 s on, the load passes the rating only by what relay 3 turns away.
	quiet := flawless(t, "0s", hostile("silent", "3", "0s"), load("10s", "20s", 200, ""), load("20s", "40s", 5, `relays = "3"`))
	quiet.admit(140, 10*second, 20*second).admit(0, 0, 40*second, 3).passes()
	quiet.refuse(1, 25*second, record.Refused, core.CodeOverRating).breaks(NeverDrop, "refusals went on")

	// Without relay 3's part these would be short overloads, far apart. The others take 139% of the rating.
	waves := []string{hostile("silent", "3", "0s"), load("0s", "40s", 10, `relays = "3"`)}
	for from := 0; from < 40; from += 5 {
		waves = append(waves, load(fmt.Sprint(from, "s"), fmt.Sprint(from+1, "s"), 320, `relays = "0-2"`))
	}
	r := flawless(t, "0s", waves...).admit(0, 0, 40*second, 3)
	r.breaks(NeverDrop, "more than 125%")
}

func TestWavesOweThe90PercentThroughTheirTroughs(t *testing.T) {
	waves := func() *run {
		return flawless(t, "0s", load("5s", "15s", 200, ""), load("17s", "28s", 200, "")).admit(100, 5*second, 28*second)
	}
	waves().admit(300, 15*second, 17*second).passes()
	waves().breaks(NeverDrop, "less than 90%")
}

func TestADelayIsACutByTheNetworksTickAndRaisesNoAllowance(t *testing.T) {
	late := func(by string) *run {
		slow := strings.Replace(testNetwork, "[network]", "[network]\ntick = \"1s\"", 1)
		r := flawlessOn(t, slow, "0s", fault("delay", "20s", "5s", "relays = \"2\"\nby = \""+by+"\""))
		r.Links = nil // which have a proof in every half tick
		r.cover(builder0, r.accepted(2, 19*second), 26*second)
		return r
	}
	late("1s").passes()
	late("999ms").breaks(SixTicks, "covered late")
	overloaded(t, 135, fault("delay", "10s", "20s", "relays = \"0-1\"\nby = \"2s\"")).breaks(NeverDrop, "more than 125%")
}

// Relay 1 is wiped at 20 s, and builder 1 never gets one of its items.
func TestWhatIsPresumedHeldOnProcesses(t *testing.T) {
	const loss = 20 * second
	lost := func(accepted, atBuilder0 record.Time, tables ...string) *run {
		tables = append(tables, fault("wipe", "20s", "2s", `relays = "1"`), fault("pause", "17s", "1s", `builders = "all"`))
		r := flawless(t, "0s", tables...).onProcesses()
		s := r.accepted(1, accepted)
		r.cover(builder1, s, never)
		r.cover(builder0, s, never)
		r.Coverage[0].Times[s.Item] = atBuilder0
		return r
	}
	restart := fault("kill", "21s", "1s", `builders = "0"`)
	if r := lost(loss-6*tick+1, never).passes(); r.Excuses[diskLost.String()] != 2 {
		t.Errorf("the pairs are not reported: %v", r.Excuses)
	}
	lost(loss-2*second, loss-2*tick+1, restart).passes()
	lost(loss-2*second, loss-2*tick, restart, fault("kill", "21s", "1s", `relays = "0,2"`)).passes()
	for sign, r := range map[string]*run{
		"accepted 6 ticks before":      lost(loss-6*tick, never),
		"a surviving builder had it":   lost(loss-2*second, loss-1),
		"a builder got it afterwards":  lost(loss-2*second, loss, restart),
		"proven to a peer that lasted": lost(loss-2*second, loss-2*tick, restart),
	} {
		if v := r.check().Violations; len(v) == 0 || v[0].Subject != Durable {
			t.Errorf("%s: got %v", sign, v)
		}
	}
}

func TestInSimulationALostDiskExcusesJustWhatNoSurvivorHolds(t *testing.T) {
	held := func(by int, tables ...string) *run {
		r := flawless(t, "0s", append(tables, fault("wipe", "20s", "2s", `relays = "1"`))...)
		s := r.accepted(1, 20*second-1)
		r.cover(builder0, s, never)
		r.cover(builder1, s, never)
		r.Holdings = []record.Holding{{Relay: 0, At: 20 * second}, {Relay: by, At: 20 * second, Items: []int32{s.Item}}}
		return r
	}
	held(2).breaks(Durable, "gone after")
	held(2, fault("kill", "21s", "1s", `relays = "2"`)).passes()
	held(2, hostile("withhold", "2", "21s")).passes()
}

func TestRepairLastsTenSecondsFromEachCause(t *testing.T) {
	for name, c := range map[string]struct {
		cause string
		ends  record.Time
	}{
		"the start":           {"", 10 * second},
		"a fault's beginning": {fault("kill", "20s", "", `relays = "2"`), 30 * second},
		"a fault's end":       {fault("partition", "5s", "15s", `relays = "2"`), 30 * second},
		"a return":            {fault("kill", "5s", "15s", `relays = "2"`), 31 * second},
		"a turn":              {hostile("silent", "2", "20s"), 30 * second},
	} {
		t.Run(name, func(t *testing.T) {
			r := flawless(t, "0s", c.cause)
			links(1, 3, 10, c.ends-1)(r)
			r.passes()
			links(1, 3, 7, c.ends)(r)
			r.breaks(Bounds, "too many links")
		})
	}
}

func TestOnlyALinkThatAFaultCalledForMayDescribeAWholeSet(t *testing.T) {
	whole := func(cause string, up, at record.Time) *run {
		r := sharded(t, cause)
		r.Links = append(r.Links, record.Link{Node: 0, Peer: 2, Up: up, Down: never, Sets: [2]record.SetSent{{At: at, Bytes: 5000}}})
		return r
	}
	const what = "set encoding on one link"
	kill := fault("kill", "30s", "", `relays = "9"`)
	whole(kill, 30*second, 31*second).passes()
	whole(kill, 35*second-1, 35*second).passes()
	whole(kill, 30*second-1, 31*second).breaks(Bounds, what)
	whole(kill, 35*second, 35*second+1).breaks(Bounds, what)
	whole(kill, 34*second, 35*second+tick).breaks(Bounds, what)
	whole(hostile("silent", "9", "30s"), 30*second, 31*second).breaks(Bounds, what)
	whole(fault("disk-full", "30s", "", `relays = "9"`), 30*second, 31*second).breaks(Bounds, what)
}

func TestALineIsAShortageOnlyBelowTheBoundAndOver55PercentFull(t *testing.T) {
	short := func(network string, down, up float64) bool {
		r := flawlessOn(t, network, "0s", fault("line", "20s", "5s", fmt.Sprintf("relays = \"2\"\ndown_mbit = %f\nup_mbit = %f", down, up)))
		return r.passes().Excuses[scarce.String()] > 0
	}
	// Three proofs a tick and 100 bodies a second are 6.531 Mbit/s, and one more proof makes 8.629.
	if !short(testNetwork, 11.87, 20) || short(testNetwork, 11.88, 20) || !short(testNetwork, 20, 15.68) || short(testNetwork, 20, 15.69) {
		t.Error("the edge is not at 55%")
	}
	// In shards a relay may take 15.2 Mbit/s, of which four proofs a tick fill 57%.
	if !short(shardedNetwork, 15.19, 25) || short(shardedNetwork, 15.2, 25) {
		t.Error("the edge is not at the healthy bound")
	}
}
