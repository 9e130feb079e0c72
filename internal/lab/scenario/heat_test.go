package scenario_test

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func TestAHeatIsTheStartOfItsScenario(t *testing.T) {
	whole, err := scenario.Parse([]byte(`
name = "long"
seed = 7
network = {relays = 20, builders = 2, rated_items_per_s = 100, block_interval = "2s"}
load = [
	{from = "0s", until = "30s", items_per_s = 100, lifetime = ["10s", "20s"]},
	{from = "20s", until = "30s", items_per_s = 100, lifetime = ["10s", "20s"]},
]
fault = [{at = "5s", for = "8s", kind = "kill", relays = "20%"}, {at = "25s", kind = "kill", relays = "3"}]
hostile = [{kind = "silent", relays = "1"}]
expect = {min_accepted = 3600}`))
	if err != nil {
		t.Fatal(err)
	}
	heat, err := whole.Until(10 * time.Second)
	if err != nil {
		t.Fatal(err)
	}
	if heat.Name == whole.Name || len(heat.Loads) != 1 || len(heat.Faults) != 1 || len(heat.Hostile) != 1 || *heat.Expect.MinAccepted != 900 {
		t.Errorf("the heat is\n%s", heat.Source)
	}
	sends := map[scenario.Send]bool{}
	for send := range heat.Sends() {
		sends[send] = true
	}
	for send := range whole.Sends() {
		if sends[send] != (send.At < 10*time.Second) {
			t.Fatalf("the heat has %+v: %v", send, sends[send])
		}
	}
}
