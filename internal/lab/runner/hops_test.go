//go:build realtime

package runner

import (
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/hops"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

const sharded = `
name = "sharded"
network = {relays = 8, builders = 2, shards = 2, prover = "free", rated_items_per_s = 200, round_trip = ["20ms", "100ms"]}
[[load]]
from = "0s"
until = "6s"
items_per_s = 80
lifetime = ["60s", "60s"]
`

func TestAPlantedDelayIsBlamedOnItsHop(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ fault, how, want string }{
		{fault(scenario.SlowDisk, 0, "1s", "4s") + "by = \"600ms\"\n", "honestly", `"relay: sync"`},
		{"", asSleepyChecker, `builder: check, off its core"`},
		{"", asSleepyReader, `on the wire beyond that"`},
	} {
		config := config(t, sharded+c.fault)
		config.NodeCommand = append(config.NodeCommand, c.how)
		tables := fixture.Must(hops.Study([]*record.Record{fixture.Must(run(t, t.Context(), config))}))
		var short strings.Builder
		if err := tables.WriteShort(&short); err != nil {
			t.Fatal(err)
		}
		t.Log(&short)
		_, blames, _ := strings.Cut(short.String(), "% of those lost")
		if worst, _, _ := strings.Cut(blames, "\n"); !strings.HasSuffix(worst, c.want) {
			t.Errorf("the first blame should be on %s", c.want)
		}
	}
}
