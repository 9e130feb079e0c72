package record

import (
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

const testScenario = `name = "test"
[network]
relays = 200
builders = 1
rated_items_per_s = 1000
[[load]]
until = "30s"
items_per_s = 1000
relay_skew = 0.5
lifetime = ["8s", "12s"]
duplicate_share = 0.01
invalid_share = 0.01
`

// busyBuilder records a builder that verifies a proof every 5 ms, and covers each
// relay's segment of each tick from one to three ticks later.
func busyBuilder(t *testing.T) (rec *Recorder, segments int) {
	plan, err := scenario.Parse([]byte(testScenario))
	if err != nil {
		t.Fatal(err)
	}
	rec = NewRecorder(Run{Scenario: plan.Source, Mode: Processes, Machines: 1}, Machine{Host: "here"})
	rec.Started(200, -Second)
	rng, covered := rand.New(rand.NewPCG(1, 2)), map[[2]int32]Time{}
	for s := range plan.Sends() {
		name := [2]int32{int32(At(s.At) / usualTick), s.Relay}
		if covered[name] == 0 {
			covered[name] = Time(name[0]+2)*usualTick + 5*Time(rng.IntN(200))
		}
		if s.Defect == scenario.Valid {
			rec.Covered(200, covered[name], []int32{s.Item})
		}
	}
	return rec, len(covered)
}

func TestARecordSurvivesItsFile(t *testing.T) {
	rec, _ := busyBuilder(t)
	rec.Ready(200, 0)
	rec.Ended(200, 40*Second, "panic")
	rec.Answer(Answer{Seq: 3, Sent: 5, Answered: 30, Outcome: Accepted})
	rec.Answer(Answer{Seq: 9, Sent: 12, Answered: Never, Outcome: Refused, Code: "over_rating"})
	rec.Story(Story{Seq: 3, Asked: 9 * Second, State: Included, Final: true, Height: 1 << 40})
	rec.SpotCheck(SpotCheck{Builder: 200, Item: 3, At: Second, Failure: "no"})
	rec.Batch(Batch{Builder: 200, Height: 2, Digest: 1 << 63, Sealed: Never, Opened: true, Items: []int32{1, 5, 5, 9}})
	rec.LinkUp(1, 2, -5)
	rec.ProofSent(1, 2, 100, false)
	rec.ProofSent(1, 2, 590, true)
	for i, bytes := range []int{30, 50, 40, 10} {
		rec.SetSent(1, 2, Time(i), bytes)
	}
	rec.LinkUp(1, 2, 700)
	rec.Sample(Sample{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 7, Loop{14, 15, 16, "core.Wake"}, ChainBytes{16, 17, 18, 19}})
	rec.Problem("a gap")
	want, path := rec.Finish(41*Second), filepath.Join(t.TempDir(), "record")
	if err := WriteFile(path, want); err != nil {
		t.Fatal(err)
	}
	read, err := ReadFiles(path, path)
	if err != nil {
		t.Fatal(err)
	}
	got := read[1]
	want.Coverage[0].Mark(int32(len(got.Coverage[0].Times)-1), Never)
	if !reflect.DeepEqual(got, want) {
		got.Coverage, want.Coverage = nil, nil
		t.Errorf("less their coverage:\n got %+v\nwant %+v", got, want)
	}
	if want.Links[0].Down != 700 || want.Links[0].ItemProofs != 1 || want.Links[0].Sets != [2]SetSent{{1, 50}, {2, 40}} {
		t.Errorf("a second link to a peer must end the first: %+v", want.Links)
	}
}

// A full-size run has 400,000 segments at each of 40 builders, and may take 50 MB in all.
func TestCoverageTakesUnderTwoBytesASegment(t *testing.T) {
	rec, segments := busyBuilder(t)
	data, err := encode(rec.Finish(0))
	if perSegment := float64(len(data)) / float64(segments); err != nil || perSegment > 2 {
		t.Errorf("%.2f bytes a segment, %v", perSegment, err)
	}
}

func TestADamagedFileIsAnErrorAndNoPanic(t *testing.T) {
	rec := NewRecorder(Run{Scenario: []byte(testScenario)}, Machine{})
	rec.Answer(Answer{Seq: 3, Outcome: Accepted})
	data, err := encode(rec.Finish(0))
	if err != nil {
		t.Fatal(err)
	}
	for length := range data {
		if _, err := decode(data[:length], new(layout)); err == nil {
			t.Fatalf("%d bytes of %d were read as a record", length, len(data))
		}
	}
	altered := slices.Clone(data)
	altered[len(altered)/2] ^= 1
	if _, err := decode(altered, new(layout)); err == nil {
		t.Error("a flipped bit went unnoticed")
	}
}
