package sim_test

import (
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

func TestATraceKeepsToItsNodesAndWindowAndChangesNothing(t *testing.T) {
	var out strings.Builder
	scenario := file(6, 1, "2s", "")
	traced, _ := run(t, scenario, sim.Options{Tracing: &sim.Tracing{Out: &out, Nodes: []int{2, 6}, From: time.Second, Until: 4 * time.Second}})
	wanted := regexp.MustCompile(`^[123]\.\d{6} (relay 2|builder 0) +(<-|->) `)
	for line := range strings.Lines(out.String()) {
		if !wanted.MatchString(line) {
			t.Fatalf("the trace has %q", line)
		}
	}
	for _, part := range []string{"<- Wake{}", "-> Send{Peer:", "Message:Offer{", "of proving", "-> Covered{Segments:[", "<- Finalized{"} {
		if !strings.Contains(out.String(), part) {
			t.Errorf("the trace has no %q", part)
		}
	}
	if plain, _ := run(t, scenario, sim.Options{}); !reflect.DeepEqual(traced, plain) {
		t.Error("tracing changed the record")
	}
}

func TestATraceFollowsAnItemToTheBuilder(t *testing.T) {
	var out strings.Builder
	run(t, file(6, 1, "0s", ""), sim.Options{Tracing: &sim.Tracing{Out: &out, Until: time.Minute, Item: new(int32(40))}})
	way := regexp.MustCompile(`(?s)^[^\n]*<- Submitted.*-> Taken.*-> Send.*builder 0 +<- Received.*builder 0 +-> Covered.*builder 0 +-> Replica.*-> Answer`)
	if !way.MatchString(out.String()) || strings.Count(out.String(), "\n") > 60 {
		t.Errorf("the item's way is\n%s", &out)
	}
}
