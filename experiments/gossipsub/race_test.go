package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && (os.Args[1] == tidewaterNodeArg || os.Args[1] == gossipNodeArg) {
		main()
		return
	}
	os.Exit(m.Run())
}

var (
	tiny  = course{Relays: 4, Builders: 1, Prover: "free", RoundTrip: 20 * time.Millisecond, Measure: 2 * time.Second}
	stock = tuning{Mesh: degree, Threads: 1}
)

func TestRefusedAndLostItemsBothCountAsMissed(t *testing.T) {
	h := heat{tiny, stock, bodiesOnly, 500}
	plan := fixture.Must(scenario.Parse(h.scenario()))
	run := func(refused, lost func(scenario.Send) bool) result {
		rec := &record.Record{Coverage: []*record.Coverage{{}}}
		for send := range plan.Sends() {
			answer := record.Answer{Seq: send.Seq, Outcome: record.Accepted}
			if refused(send) {
				answer.Outcome = record.Refused
			} else if !lost(send) {
				rec.Coverage[0].Mark(send.Item, record.At(send.At)+700)
			}
			rec.Answers = append(rec.Answers, answer)
		}
		return score(h, plan, rec)
	}
	none := func(scenario.Send) bool { return false }
	some := func(s scenario.Send) bool { return s.Item%20 == 0 }
	if r := run(none, none); !r.Held || r.WaitP99Ms != 700 {
		t.Errorf("with nothing missed: %+v", r)
	}
	if r := run(some, none); r.Held || r.Broken != 0 || r.WaitP99Ms != 700 {
		t.Errorf("with one in twenty refused: %+v", r)
	}
	if r := run(none, some); r.Held || r.Broken == 0 || r.WaitP99Ms != -1 {
		t.Errorf("with one in twenty lost: %+v", r)
	}
}

func TestAContestantStopsAtItsFirstFailureAndNoHeatIsRunTwice(t *testing.T) {
	r := &race{Contestants: []string{tidewater, withProofs}, Rates: []int{1, 2, 3}, Results: filepath.Join(t.TempDir(), "results.json")}
	var ran []int
	step := func(_ context.Context, h heat) (result, error) {
		ran = append(ran, h.Rate)
		return result{heat: h, Held: h.Contestant == tidewater || h.Rate < 2}, nil
	}
	for range 2 {
		if results := fixture.Must(r.climb(t.Context(), io.Discard, step)); len(results) != 5 {
			t.Errorf("got %+v", results)
		}
	}
	if want := []int{1, 1, 2, 2, 3}; !slices.Equal(ran, want) {
		t.Errorf("ran %v, want %v", ran, want)
	}
}
