package sim_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/lab/search"
	"github.com/tidewater-chain/tidewater/internal/lab/sim"
)

// The audit excuses an item whose relay went down, so it is max_expired that requires the handing on.
func TestRelaysThatLeaveHandOnAllThatTheyAccepted(t *testing.T) {
	result, err := search.Try(t.Context(), []byte(`
name = "leaving"
network = {relays = 12, builders = 2, shards = 2, rated_items_per_s = 100, block_interval = "2s", round_trip = ["20ms", "200ms"]}
load = [{from = "0s", until = "24s", items_per_s = 80, lifetime = ["20s", "20s"]}]
change = [
	{at = "0s", for = "14s", kind = "join", relays = "10,11"},
	{at = "3s", for = "14s", kind = "leave", relays = "0-2"},
	{at = "4.2s", for = "14s", kind = "replace", relays = "3-5"},
	{at = "5.4s", for = "14s", kind = "rekey", relays = "6"},
]
expect = {min_accepted = 800, max_expired = 0}
`))
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range result.Violations {
		t.Error(v)
	}
}

// The relays that join do so after the load, so until then their seats are spare.
func TestAHealthyNetworkKeepsItsLinks(t *testing.T) {
	for name, rest := range map[string]string{
		"a mesh":      `network = {relays = 24, builders = 4, rated_items_per_s = 50, block_interval = "2s"}`,
		"shards":      `network = {relays = 24, builders = 7, shards = 3, fan_in = 4, rated_items_per_s = 50, block_interval = "2s"}`,
		"few relays":  `network = {relays = 2, builders = 4, rated_items_per_s = 50, block_interval = "2s"}`,
		"spare seats": `network = {relays = 24, builders = 4, shards = 2, rated_items_per_s = 50, block_interval = "2s"}` + "\n" + `change = [{at = "40s", for = "14s", kind = "join", relays = "3-23"}]`,
	} {
		plan := fixture.Must(scenario.Parse([]byte(`name = "healthy"
load = [{from = "0s", until = "40s", items_per_s = 20, relays = "0,1", lifetime = ["20s", "20s"]}]
` + rest)))
		for _, link := range fixture.Must(sim.Run(t.Context(), plan, sim.Options{})).Links {
			if 0 < link.Down && link.Down < 40*record.Second {
				t.Errorf("%s: node %d's link with %d ended at %v", name, link.Node, link.Peer, link.Down)
				break
			}
		}
	}
}
