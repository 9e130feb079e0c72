package scenario

import (
	"slices"
	"testing"
	"time"
)

func TestAClientTriesThreeRelaysInTurnWhileAnyWouldTakeItsItem(t *testing.T) {
	plan, err := Parse([]byte(`name = "test"
[network]
relays = 100
builders = 4
rated_items_per_s = 10
block_interval = "10s"
[[load]]
until = "60s"
items_per_s = 10
lifetime = ["30s", "30s"]
resend = true
`))
	if err != nil {
		t.Fatal(err)
	}
	first := slices.Collect(plan.Sends())[0]
	last, tried := first, map[int32]bool{}
	for s, again := first, true; again; s, again = plan.Retry(s, s.At) {
		last, tried[s.Relay] = s, true
	}
	const leastLifetime = 13 * time.Second
	if left := last.Expiry - last.At; len(tried) != 3 || left < leastLifetime || left > leastLifetime+1500*time.Millisecond || last.Try > 3*17 {
		t.Errorf("it made %d tries at %d relays, the last with %v to live", last.Try+1, len(tried), left)
	}
	if asked := plan.Questions(first, first.At); len(asked) != 4 || (asked[3]-first.At).Round(100*time.Millisecond) != 8500*time.Millisecond {
		t.Errorf("after a sync at %v it asks at %v", first.At, asked)
	}
}
