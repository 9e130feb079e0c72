package sim_test

import (
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

func TestLoggedComesWithinATickAndReplicatedWithinThree(t *testing.T) {
	_, r := run(t, file(12, 4, "0s", `round_trip = ["20ms", "200ms"]`), sim.Options{})
	tick := float64(r.TickMs)
	if !r.Passed() || r.AckMs.P99 == 0 || r.AckMs.P99 > tick/10 || r.ReplicatedMs.P99 == 0 || r.ReplicatedMs.P99 > 3*tick || len(r.Refusals) > 0 {
		t.Fatalf("at p99 logged took %v ms and replicated %v; refusals: %v; violations: %v", r.AckMs.P99, r.ReplicatedMs.P99, r.Refusals, r.Violations)
	}
}

func TestClientsThatResendGetPastADeadRelay(t *testing.T) {
	source := file(12, 4, "0s", "") + "[[fault]]\nkind = \"kill\"\nat = \"1s\"\nrelays = \"0\"\n"
	_, once := run(t, source, sim.Options{})
	rec, again := run(t, strings.Replace(source, "[[load]]", "[[load]]\nresend = true", 1), sim.Options{})
	if once.Unanswered == 0 || !again.Passed() || again.Accepted != again.Sent {
		t.Errorf("%d went unanswered; with resending %d of %d were accepted; violations: %v", once.Unanswered, again.Accepted, again.Sent, again.Violations)
	}
	for _, a := range rec.Answers {
		if a.Try > 0 && (a.Relay == 0 || a.Outcome != record.Accepted) {
			t.Fatalf("a second try is %+v", a)
		}
	}
}
