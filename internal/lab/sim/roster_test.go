package sim_test

import (
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/search"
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
