package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// example has one of every table. Tests replace single lines of it.
const example = `name = "example"
seed = 1
[network]
relays = 100
builders = 4
prover = "rated"
rated_items_per_s = 1000
block_interval = "2s"
round_trip = ["20ms", "200ms"]
[[load]]
from = "0s"
until = "60s"
items_per_s = 1000
relay_skew = 0.5
senders = 5000
sender_skew = 1.0
lifetime = ["10s", "60s"]
blob_share = 0.1
duplicate_share = 0.05
invalid_share = 0.02
[[fault]]
at = "20s"
for = "10s"
kind = "partition"
relays = "10%"
builders = "0"
[[fault]]
at = "25s"
kind = "skew"
relays = "1,4,7-9"
by = "-2s"
[[hostile]]
kind = "withhold"
relays = "90-99"
from = "15s"
[[hostile]]
kind = "flood"
relays = "50%"
[expect]
max_expired = 0
`

// edited replaces lines of the example, which are counted from 1.
func edited(edits map[int]string) []byte {
	lines := strings.Split(example, "\n")
	for line, text := range edits {
		lines[line-1] = text
	}
	return []byte(strings.Join(lines, "\n"))
}

func mustParse(t testing.TB, edits map[int]string) *Plan {
	t.Helper()
	plan, err := Parse(edited(edits))
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestEveryShippedScenarioParses(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.toml")
	if len(paths) == 0 {
		t.Fatal("found no scenario")
	}
	for _, path := range paths {
		if _, err := ReadFile(path); err != nil {
			t.Error(err)
		}
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for _, c := range []struct {
		line       int
		text, want string
	}{
		{1, ``, "line 1: name is missing"},
		{2, `seed = -1`, "line 2: "},
		{4, `relays = 0`, "line 4: network.relays is 0"},
		{4, `relays = "many"`, "line 4: "},
		{4, `relays = `, "line 4: "},
		{4, ``, "line 3: network.relays is 0"},
		{5, `builders = 201`, "line 5: network.builders is 201"},
		{6, `shards = 0`, "line 6: network.shards is 0"},
		{6, `shards = 101`, "line 6: network.shards is 101"},
		{6, `fan_in = 3`, "line 6: network.fan_in is 3"},
		{24, `kind = "starve"`, "line 21: fault[0].cores is 0"},
		{24, "kind = \"line\"\nup_mbit = 25", "line 21: fault[0].down_mbit is 0"},
		{25, `cores = 2`, "line 25: fault[0].cores applies only to starve"},
		{25, `up_mbit = 2`, "line 25: fault[0].up_mbit applies only to line"},
		{25, `relays = "shard 1"`, `line 25: fault[0].relays "shard 1" names shard 1`},
		{26, `builders = "shard 0"`, `line 26: fault[0].builders cannot be "shard 0"`},
		{2, `known_bug = { number = 1, violations = ["late"], most = { lat = 1 } }`, `line 2: known_bug.most has "lat"`},
		{6, `prover = "gpu"`, "line 6: network.prover"},
		{6, `prooover = "rated"`, "line 6: unknown key network.prooover"},
		{8, `block_interval = "soon"`, `line 8: "soon" is not a duration`},
		{8, `block_interval = 2`, "line 8: "},
		{9, `round_trip = ["2s", "1s"]`, "line 9: network.round_trip is 1s"},
		{12, `until = "0s"`, "line 12: load[0].until"},
		{13, `items_per_s = nan`, "line 13: load[0].items_per_s"},
		{13, `items_per_s = 1e9`, "line 13: load[0].items_per_s brings the run to"},
		{14, `relays = "7"`, "line 19: load[0].duplicate_share needs a second relay"},
		{15, `senders = 0`, "line 15: load[0].senders"},
		{17, `lifetime = ["10s", "121s"]`, "line 17: load[0].lifetime is 2m1s"},
		{17, ``, "line 10: load[0].lifetime must be two durations"},
		{18, `blob_share = 1.5`, "line 18: load[0].blob_share"},
		{23, `for = "0s"`, "line 23: fault[0].for"},
		{24, `kind = "flood"`, `line 24: fault[0].kind is "flood"`},
		{25, `relays = "110%"`, `line 25: "110%" is not a selection`},
		{25, `by = "1s"`, "line 25: fault[0].by applies only to skew, delay and slow-disk"},
		{25, `share = 0.5`, "line 25: fault[0].share applies only to steal"},
		{25, `relays = "9 peers of relay 0"`, `line 25: fault[0].relays "9 peers of relay 0" asks for 9`},
		{25, `relays = "all feeds of builder 4"`, `line 25: fault[0].relays "all feeds of builder 4" names index 4`},
		{26, `builders = "4"`, `line 26: fault[0].builders "4" names index 4`},
		{30, `relays = "9-3"`, `line 30: "9-3" is not a selection`},
		{30, ``, "line 27: fault[1] needs relays, builders or both"},
		{31, ``, "line 27: fault[1].by"},
		{38, `relays = "99"`, "line 38: hostile[1].relays names relay 99, which is already hostile"},
		{38, `relays = "95%"`, "line 38: hostile[1].relays \"95%\" asks for 95 nodes, but there are only 90"},
		{38, `builders = "4"`, `line 38: hostile[1].builders "4" names index 4`},
		{38, `builders = "shard 0"`, `line 38: hostile[1].builders cannot be "shard 0", which are relays`},
		{38, ``, "line 36: hostile[1] needs either relays or builders"},
		{35, `builders = "0"`, "line 32: hostile[0] needs either relays or builders"},
		{37, `kind = "propose"`, "line 37: hostile[1].kind"},
		{39, `[expects]`, "line 39: unknown key expects"},
		{40, `max_expired = -1`, "line 40: expect.max_expired"},
	} {
		_, err := Parse(edited(map[int]string{c.line: c.text}))
		if err == nil || !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("with %q on line %d: got %v, want %s...", c.text, c.line, err, c.want)
		}
	}
}

func TestDefaults(t *testing.T) {
	plan := mustParse(t, map[int]string{6: "", 15: ""})
	if plan.Network.Prover != "rated" || plan.Loads[0].Senders != 10000 || len(plan.loadRelays[0]) != 100 {
		t.Errorf("prover %q, %d senders, %d relays", plan.Network.Prover, plan.Loads[0].Senders, len(plan.loadRelays[0]))
	}
	if plan.Expect.MaxExpired == nil || plan.Expect.MinAccepted != nil {
		t.Errorf("a bound of 0 must differ from no bound: %+v", plan.Expect)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Add([]byte(`load = [{until = "1s"}]`))
	f.Fuzz(func(t *testing.T, source []byte) {
		if _, err := Parse(source); err != nil && !strings.HasPrefix(err.Error(), "line ") {
			t.Errorf("the error names no line: %v", err)
		}
	})
}

func TestTheDocumentedExampleParses(t *testing.T) {
	document, err := os.ReadFile("../../../docs/scenarios.md")
	if err != nil {
		t.Fatal(err)
	}
	_, source, _ := strings.Cut(string(document), "```toml\n")
	source, _, _ = strings.Cut(source, "```")
	if _, err := Parse([]byte(source)); err != nil {
		t.Error(err)
	}
}
