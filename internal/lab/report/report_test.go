package report

import (
	"bytes"
	"encoding/json"
	"io"
	"reflect"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

func failedRun() *audit.Result {
	return &audit.Result{
		Scenario: "<b>crashes", Mode: "processes", Machines: 1, Prover: "rated", Verdict: "fail", PairsChecked: 48_000_000,
		Violations:   []audit.Violation{{Subject: audit.SixTicks, What: "an item was never covered", Count: 2, Examples: []string{"item 7"}}},
		WaitTicks:    audit.Wait{Spread: audit.Spread{P50: 2, P99: 3, Max: audit.Infinite}},
		Disturbances: []audit.Disturbance{{Kind: "partition", FromS: 1, UntilS: 2}},
		Timeline:     audit.Timeline{WaitMax: []float64{3, 0, audit.Infinite, 4}, ApartMax: []float64{0, 19, 0, 0}},
		PairsExcused: 1,
	}
}

func written(t *testing.T, write func(io.Writer, *audit.Result) error, r *audit.Result) string {
	t.Helper()
	var out bytes.Buffer
	if err := write(&out, r); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func wantAll(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%q is missing from:\n%s", part, text)
		}
	}
}

func TestDetailsPutALatePairBesideItsMachines(t *testing.T) {
	result := &audit.Result{Relays: 4, TickMs: 500, Slowest: []audit.SlowPair{{
		Late: 3, Item: 7, Relay: 2, Builder: 5, Intended: 900, Acknowledged: 1000, Covered: record.Never, First: 1500, FirstBuilder: 4, Median: 1600, Last: 1700,
	}}}
	records := []*record.Record{
		{Machine: record.Machine{Index: 11, BusyPercent: []uint8{50, 93}, StolenPercent: []uint8{0, 20}}, Samples: []record.Sample{{Node: 2}}},
		{Machine: record.Machine{Index: 12, BusyPercent: []uint8{60}}, Samples: []record.Sample{{Node: 5, CPUMs: 1900, ProverMs: 1300, ChecksMs: 300, Loop: record.Loop{CPU: 100_000}}}},
	}
	text := written(t, func(w io.Writer, r *audit.Result) error { return WriteDetails(w, r, records) }, result)
	wantAll(t, strings.Join(strings.Fields(text), " "), "3 7 2 11 93 20 1 12 60 0 900ms 1s never 500ms 0 600ms 700ms", "1 12 60 0 0s 1.90 1.00 0.30 0.10 0.50")
}

func TestJSONHasTheDocumentedKeys(t *testing.T) {
	text := written(t, WriteJSON, failedRun())
	var back audit.Result
	if err := json.Unmarshal([]byte(text), &back); err != nil || !reflect.DeepEqual(&back, failedRun()) {
		t.Fatalf("read back %+v, %v", back, err)
	}
	for key := range strings.FieldsSeq(`scenario commit mode machines prover relays builders shards fan_in verdict violations
		sent accepted refused unanswered included expired pending_max pairs_checked pairs_excused prover_seconds hosts`) {
		wantAll(t, text, "\n  \""+key+`": `)
	}
	wantAll(t, text, `"wait_ticks": {"p50":2,"p99":3,"max":1000000000,"worst_10s_p99":0}`, `"ack_ms": {"p50":0,"p99":0,"max":0}`,
		`"relay_in_bytes_per_s": {"mean":0,"max":0}`, `"relay_out_bytes_per_s": {"mean":0,"max":0}`, `"relay_cores": {"mean":0,"max":0}`)
}

func TestTheTableSaysWhatBrokeAndWithWhichProver(t *testing.T) {
	wantAll(t, written(t, WriteTable, failedRun()), "BROKEN  promise 3", "kept    promise 4", "item 7", "48,000,000 pairs", "worst infinite", `"rated"`, "FAIL")
}

func TestThePageStandsAloneAndMarksFaults(t *testing.T) {
	page := written(t, WriteHTML, failedRun())
	wantAll(t, page, "&lt;b&gt;crashes", ">partition</text>", "an item was never covered", "counted apart: worst", `class="line4" d="M`, "was 19.00 ticks")
	for _, unwanted := range []string{"<script", "http", "NaN", "Inf", "ZgotmplZ"} {
		if strings.Contains(page, unwanted) {
			t.Errorf("the page has %q", unwanted)
		}
	}
}

func TestARunThatJudgedOnlySafetyCallsNoPromiseKept(t *testing.T) {
	r := &audit.Result{Verdict: audit.Pass, SafetyOnly: true, InDoubt: []audit.Subject{audit.Durable}}
	table, page := written(t, WriteTable, r), written(t, WriteHTML, r)
	if wantAll(t, table, "safe    promise 1", "-       promise 2", "-       promise 3"); strings.Contains(table, "kept ") || strings.Contains(page, ">kept<") {
		t.Errorf("it says:\n%s", table)
	}
}
