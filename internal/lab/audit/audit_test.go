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
	"github.com/tidewater-chain/tidewater/set"
)

// The scenarios here have the default tick.
const (
	tick        = record.Time(set.DefaultTick / time.Millisecond)
	coverWithin = 6 * tick
)

// The test network is relays 0 to 3 in a line. Relay 0 feeds builder 0, and relay 3 builder 1.
const (
	builder0, builder1 = 4, 5

	testNetwork = `name = "test"
[network]
relays = 4
builders = 2
rated_items_per_s = 100
block_interval = "%s"
[[load]]
until = "40s"
items_per_s = 100
lifetime = ["30s", "30s"]
duplicate_share = 0.02
invalid_share = 0.1
`
)

var testLinks = [][2]int{{0, 1}, {1, 2}, {2, 3}, {0, builder0}, {3, builder1}}

// run is the record of a network that made no mistake, for a test to doctor.
type run struct {
	*record.Record
	t     testing.TB
	plan  *scenario.Plan
	sends []scenario.Send
	// wholeChain says that the record has every batch. Most have only those that they are about.
	wholeChain bool
}

func fault(kind, at, lasting, who string) string {
	if lasting != "" {
		lasting = fmt.Sprintf("for = %q", lasting)
	}
	return fmt.Sprintf("[[fault]]\nkind = %q\nat = %q\n%s\n%s\n", kind, at, lasting, who)
}

// flawless answers in 20 ms, covers a second later, and is ready a second after a restart.
func flawless(t *testing.T, blockInterval string, tables ...string) *run {
	t.Helper()
	return flawlessOn(t, testNetwork, blockInterval, tables...)
}

func flawlessOn(t *testing.T, network, blockInterval string, tables ...string) *run {
	t.Helper()
	return flawlessFrom(t, fmt.Sprintf(network, blockInterval)+strings.Join(tables, "\n"))
}

func flawlessFrom(t testing.TB, source string) *run {
	t.Helper()
	loads := strings.Split(source, "[[load]]") // whose clients ask for `logged`, unless they say otherwise
	for i, load := range loads[1:] {
		if !strings.Contains(load, "logged_share") {
			loads[i+1] = "\nlogged_share = 1" + load
		}
	}
	plan, err := scenario.Parse([]byte(strings.Join(loads, "[[load]]")))
	if err != nil {
		t.Fatal(err)
	}
	rec := record.NewRecorder(record.Run{Scenario: plan.Source, Machines: 1}, record.Machine{})
	for _, ends := range testLinks {
		for _, link := range [][2]int{ends, {ends[1], ends[0]}} {
			rec.LinkUp(link[0], link[1], -second)
			for at := record.Time(0); at < 40*second; at += tick {
				rec.ProofSent(link[0], link[1], at, false)
			}
		}
	}
	for node := range plan.Network.Nodes() {
		recordLives(rec, plan, node)
		for s := range 40 {
			rec.Sample(record.Sample{Node: node, Second: s, In: 1.5e6, Out: 1.5e6})
		}
	}
	r := &run{Record: rec.Finish(60 * second), t: t, plan: plan, sends: slices.Collect(plan.Sends())}
	r.answerAndCover()
	return r
}

func recordLives(rec *record.Recorder, plan *scenario.Plan, node int) {
	rec.Started(node, -2*second)
	rec.Ready(node, 0)
	for _, step := range plan.Steps() {
		switch at := record.At(step.At); {
		case !step.Outage.Kind.Kills() || !step.Outage.Hits(node):
		case step.Undo:
			rec.Started(node, at)
			rec.Ready(node, at+second)
		default:
			rec.Ended(node, at, "")
		}
	}
}

func (r *run) answerAndCover() {
	for _, s := range r.sends {
		at := record.At(s.At)
		answer := record.Answer{Seq: s.Seq, Sent: at, Answered: at + 20, Outcome: record.Accepted}
		if c := r.plan.Condition(int(s.Relay), s.At); c.Killed || c.Paused {
			answer.Outcome = record.Unanswered
		} else if s.Defect != scenario.Valid {
			answer.Outcome = record.Rejected
		}
		r.Answers = append(r.Answers, answer)
	}
	for _, life := range r.Lives {
		if !r.plan.IsBuilder(life.Node) {
			continue
		}
		coverage := &record.Coverage{Builder: life.Node, Started: life.Started}
		for i, a := range r.Answers {
			if at := max(a.Answered+second, life.Ready); a.Outcome == record.Accepted && at < life.Ended {
				coverage.Mark(r.sends[i].Item, at)
			}
		}
		r.Coverage = append(r.Coverage, coverage)
	}
}

// accepted returns the first item from at on that went to relay alone, and moves its
// acknowledgement to at.
func (r *run) accepted(relay int, at record.Time) scenario.Send {
	for i, s := range r.sends[:len(r.sends)-1] {
		if int(s.Relay) == relay && s.Defect == scenario.Valid && !s.Duplicate && !r.sends[i+1].Duplicate && record.At(s.At) >= at-tick {
			r.Answers[i] = record.Answer{Seq: s.Seq, Sent: min(record.At(s.At), at), Answered: at, Outcome: record.Accepted}
			return s
		}
	}
	r.t.Fatalf("relay %d gets nothing at %v", relay, at)
	return scenario.Send{}
}

func (r *run) invalid(defect scenario.Defect) scenario.Send {
	return r.sends[slices.IndexFunc(r.sends, func(s scenario.Send) bool { return s.Defect == defect })]
}

// cover sets when the builder's last life covered an item.
func (r *run) cover(builder int, s scenario.Send, at record.Time) {
	for _, c := range slices.Backward(r.Coverage) {
		if c.Builder == builder {
			c.Mark(s.Item, never)
			c.Times[s.Item] = at
			return
		}
	}
}

// unlink ends all of a node's links at some time.
func (r *run) unlink(node int, at record.Time) *run {
	for i := range r.Links {
		if l := &r.Links[i]; l.Node == node || l.Peer == node {
			l.Down = at
		}
	}
	return r
}

// refuse turns down the first item that a relay gets at about some time.
func (r *run) refuse(relay int, at record.Time, outcome record.Outcome, code core.Code) *run {
	a := &r.Answers[r.accepted(relay, at).Seq]
	a.Sent, a.Outcome, a.Code = at, outcome, string(code)
	return r
}

// onProcesses makes it the record of real processes, whose provers were paid well.
func (r *run) onProcesses() *run {
	r.Run.Mode = record.Processes
	for i := range r.Samples {
		r.Samples[i].ProverUsedMs = 1000
	}
	return r
}

// seal adds a batch that verified, finalized if there is a chain.
func (r *run) seal(height uint64, at record.Time, sends ...scenario.Send) *record.Batch {
	first := r.plan.Network.Relays
	b := record.Batch{Builder: first, Proposer: first, Height: height, Final: r.plan.Network.HasChain(), Timestamp: at, Sealed: at, Seen: at, Opened: true}
	for _, s := range sends {
		b.Items = append(b.Items, s.Item)
	}
	r.Batches = append(r.Batches, b)
	return &r.Batches[len(r.Batches)-1]
}

// sealDue adds a finalized batch with every live item that is due by then and in no other, but some.
func (r *run) sealDue(height uint64, at record.Time, but ...scenario.Send) *record.Batch {
	skip := map[int32]bool{}
	for _, s := range but {
		skip[s.Item] = true
	}
	for _, b := range r.Batches {
		for _, item := range b.Items {
			skip[item] = true
		}
	}
	var due []scenario.Send
	for i, s := range r.sends {
		if a := r.Answers[i]; a.Outcome == record.Accepted && a.Answered+coverWithin <= at && record.At(s.Expiry) > at && !skip[s.Item] {
			due, skip[s.Item] = append(due, s), true
		}
	}
	return r.seal(height, at, due...)
}

func (r *run) check() *Result {
	r.t.Helper()
	result, err := Check([]*record.Record{r.Record})
	if err != nil {
		r.t.Fatal(err)
	}
	if !r.wholeChain {
		result.conclude(slices.DeleteFunc(result.Violations, func(v Violation) bool { return strings.HasPrefix(v.What, stoodStill) || v.Subject == Recovery }))
	}
	return result
}

func (r *run) passes() *Result {
	r.t.Helper()
	result := r.check()
	if !result.Passed() {
		r.t.Fatalf("want a pass, got %v", result.Violations)
	}
	return result
}

// breaks requires that the audit finds one kind of violation, and only that.
func (r *run) breaks(subject Subject, what string) {
	r.t.Helper()
	result := r.check()
	if v := result.Violations; result.Verdict != "fail" || len(v) != 1 || v[0].Subject != subject || !strings.Contains(v[0].What, what) {
		r.t.Fatalf("want only %q under %q, got %v", what, subject, v)
	}
}

// doctoring is one way to spoil a flawless record.
type doctoring struct {
	caught string // words from the violation
	spoil  func(*run)
}

func catches(t *testing.T, subject Subject, blockInterval string, list []doctoring) {
	for _, d := range list {
		t.Run(d.caught, func(t *testing.T) {
			r := flawless(t, blockInterval)
			d.spoil(r)
			r.breaks(subject, d.caught)
		})
	}
}

func TestAFlawlessRunPassesWithTheRightFigures(t *testing.T) {
	r := flawless(t, "0s").passes()
	if r.Sent < 3800 || r.Accepted != r.Sent || r.Expired != r.Sent || r.PairsChecked != 2*r.Sent || r.PairsExcused != 0 {
		t.Errorf("counts: %+v", r)
	}
	if r.WaitTicks.P50 != 2.04 || r.WaitTicks.Worst10sP99 != 2.04 || r.AckToCoveredTicks != 2 || r.AckMs.P99 != 20 || r.RelayIn != (Usage{1.5e6, 1.5e6}) {
		t.Errorf("wait %+v, ack %+v, in %+v", r.WaitTicks, r.AckMs, r.RelayIn)
	}
	if r.PendingMax < 2900 || r.PendingMax > 3200 {
		t.Errorf("100 a second for 30 s: got %d pending", r.PendingMax)
	}
}

func TestExpectations(t *testing.T) {
	for _, bound := range []string{"min_accepted = 5000", "p99_ticks = 2.0", "max_expired = 0"} {
		flawless(t, "0s", "[expect]\n"+bound).breaks(Expectations, strings.Fields(bound)[0])
	}
	for _, bound := range []string{"max_refused_share", "max_refused_within_rating"} {
		r := flawless(t, "0s", "[expect]\n"+bound+" = 0.0")
		r.Answers[r.accepted(1, 9*second).Seq].Outcome = record.Refused
		r.passes()
		r.Answers[r.accepted(1, 12*second).Seq].Outcome = record.Refused
		r.breaks(Expectations, bound)
	}
}

func TestMaxExpiredLeavesOutOnlyWhatAHostileRelayCouldKeep(t *testing.T) {
	const turned = 20 * second
	r := flawless(t, "0s", hostile("withhold", "2", "20s"))
	owed := map[int32]bool{}
	for i, s := range r.sends {
		if a := r.Answers[i]; a.Outcome == record.Accepted {
			owed[s.Item] = owed[s.Item] || s.Relay != 2 || a.Answered+second < turned
		}
	}
	var betrayed int
	for _, isOwed := range owed {
		if !isOwed {
			betrayed++
		}
	}
	expect := func(most int) *run {
		return flawless(t, "0s", hostile("withhold", "2", "20s"), fmt.Sprint("[expect]\nmax_expired = ", most))
	}
	if got := expect(len(owed) - betrayed).passes().Betrayed; got != betrayed || got == 0 {
		t.Errorf("%d items were left out, want %d", got, betrayed)
	}
	expect(len(owed)-betrayed-1).breaks(Expectations, "max_expired")
}

func TestAPairThatIsNeverCoveredWaitsForEver(t *testing.T) {
	r := flawless(t, "0s")
	r.Coverage = r.Coverage[:1]
	if result := r.check(); result.WaitTicks.P99 != Infinite || result.PairsNeverCovered != result.Accepted {
		t.Errorf("wait %+v, %d never covered", result.WaitTicks, result.PairsNeverCovered)
	}
}

func TestTheSlowestPairIsTraced(t *testing.T) {
	r := flawless(t, "0s")
	first, last := r.Coverage[0].Builder, r.Coverage[1].Builder
	s := r.accepted(2, 5000)
	r.cover(first, s, 5700)
	r.cover(last, s, 8400)
	want := SlowPair{
		Item: s.Item, Relay: 2, Builder: last, Late: 1, Intended: record.At(s.At), Acknowledged: 5000, Covered: 8400,
		First: 5700, FirstBuilder: first, Median: 8400, Last: 8400,
	}
	if got := r.check().Slowest[0]; got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestPairsThatAreCountedApartKeepTheirWaits(t *testing.T) {
	r := flawless(t, "0s", fault("partition", "20s", "5s", `relays = "2-3"`))
	s := r.accepted(2, 21*second+tick)
	r.cover(builder0, s, record.At(s.At)+12*tick)
	r.cover(builder1, s, record.At(s.At)+12*tick)
	if line := r.passes().Timeline; line.ApartMax[21] != 12 || line.ApartP50[21] != 2.04 || line.WaitMax[21] != 2.04 || line.Apart[21] < 50 || line.Apart[10] != 0 {
		t.Errorf("counted apart: %v, worst %v", line.Apart, line.ApartMax)
	}
}

func TestARunThatWasNotFullyObservedFails(t *testing.T) {
	catches(t, Soundness, "0s", []doctoring{
		{"record is missing", func(r *run) { r.Run.Machines = 2 }},
		{"send is in no record", func(r *run) { r.Answers = r.Answers[1:] }},
		{"node is in no record", func(r *run) { r.Lives = r.Lives[1:] }},
		{"the lab failed", func(r *run) { r.Machine.Problems = []string{"a stream had a gap"} }},
		{"crashed", func(r *run) { r.Lives[1].Ended, r.Lives[1].Crash = 20*second, "panic" }},
		{"down without a fault", func(r *run) { r.Lives[1].Ended = 20 * second }},
		{"ended before an item was due", func(r *run) {
			r.Machine.End = 41 * second
			r.cover(builder0, r.accepted(1, 39*second), never)
		}},
	})
}

func TestRecordsOfSeveralMachinesAreMerged(t *testing.T) {
	r := flawless(t, "0s")
	whole := r.passes()
	r.Run.Machines = 2
	other := &record.Record{Run: r.Run, Machine: record.Machine{Index: 1, End: r.Machine.End}, Answers: r.Answers[1000:], Coverage: r.Coverage[1:]}
	r.Answers, r.Coverage = r.Answers[:1000], r.Coverage[:1]
	merged, err := Check([]*record.Record{r.Record, other})
	if err != nil || !merged.Passed() || merged.PairsChecked != whole.PairsChecked || merged.WaitTicks != whole.WaitTicks {
		t.Errorf("got %+v, %v", merged, err)
	}
	other.Run.StartMs++
	if _, err := Check([]*record.Record{r.Record, other}); err == nil {
		t.Error("records of two runs were merged")
	}
}

func TestARunIsSettledOnceEveryFateIsKnown(t *testing.T) {
	r := flawless(t, "0s")
	if watch := NewWatch(r.plan); watch.Settled(r.Record, 42*second) || !watch.Settled(r.Record, 44*second) {
		t.Error("with no chain, a run is settled six ticks after its last acknowledgement")
	}
	r = flawless(t, "2s")
	watch := NewWatch(r.plan)
	if watch.Settled(r.Record, 60*second) || !watch.Settled(r.Record, 80*second) {
		t.Error("with a halted chain, a run is settled when all has expired")
	}
	if r.seal(1, 42*second, r.sends...); watch.Settled(r.Record, 51*second) || !watch.Settled(r.Record, 52*second) {
		t.Error("wallets have 10 s to hear of a batch")
	}
	if !watch.Settled(r.hearAll(4*second).Record, 44*second) {
		t.Error("a run is settled when all is included, and the wallets have heard")
	}
}
