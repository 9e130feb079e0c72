package hops

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
)

// slowRow is a second after the first block.
const slowRow = 12

func study(t testing.TB, s *script) *Tables {
	t.Helper()
	tables, err := Study(s.play())
	if err != nil {
		t.Fatal(err)
	}
	return tables
}

func inSlowRow(at phase, by record.Time) func(phase, int, int) record.Time {
	return func(p phase, _, row int) record.Time {
		if p == at && row == slowRow {
			return by
		}
		return 0
	}
}

func TestThePhasesAddUpToEachWait(t *testing.T) {
	s := newScript(small)
	got := study(t, s).whole
	if got.waits.total != s.waits.total || got.waits.sum != s.waits.sum || got.waits.longest != s.waits.longest || got.slow != 0 {
		t.Errorf("%d pairs waited %d ms in all, and %d were slow; want %d pairs and %d ms", got.waits.total, got.waits.sum, got.slow, s.waits.total, s.waits.sum)
	}
	for p, want := range map[phase]record.Time{syncing: syncTime, relayFold + computing: foldTime, feedLink + distance: oneWay, exportLink + linkCheck + computing: checkTime} {
		if median := got.spent[p].quantile(0.5); median != want {
			t.Errorf("%q has a median of %v, want %v", p, median, want)
		}
	}
}

func TestADelayIsBlamedOnItsPhaseAndItsTime(t *testing.T) {
	planted := []phase{clientLate, uploading, admission, syncing, closingLate, exportTurn, stream}
	for _, task := range []phase{itemCheck, relayFold, feedLink + linkCheck, exportFolds, exportLink + linkCheck} {
		planted = append(planted, task+forWorker, task+computing, task+forCore, task+forLoop)
	}
	for _, link := range []phase{feedLink, exportLink} {
		planted = append(planted, link+linkQueue, link+socket, link+onWire, link+quota, link+decoding, link+hearing, link+covering)
	}
	for _, p := range planted {
		s := newScript(small)
		s.delay = inSlowRow(p, 490)
		tables := study(t, s)
		if culprits := tables.around.culprits(); !slices.Equal(culprits, []phase{p}) || tables.between.slow > 0 {
			t.Errorf("a delay in %q was blamed on %q, and %d pairs between blocks were slow", p, culprits, tables.between.slow)
		}
		for step := range tables.steps {
			if since := record.Time(step-stepsBefore) * stepLength; tables.steps[step].blames[p].pairs > 0 && (since < 250 || since > 1500) {
				t.Errorf("a delay in %q was put at %v since the block", p, since)
			}
		}
	}
}

func TestAMissedSlotIsBlamedOnWhatMadeTheProofLate(t *testing.T) {
	s := newScript(small)
	s.delay = inSlowRow(feedLink+onWire, 120)
	tables := study(t, s)
	if b := tables.whole.blames[feedLink+onWire]; b.pairs == 0 || b.pairs != tables.whole.slow || b.missed != b.pairs || tables.whole.spent[missedSlot].longest < 400 {
		t.Errorf("of %d slow pairs, the wire has %+v; a slot cost %v", tables.whole.slow, b, tables.whole.spent[missedSlot].longest)
	}
}

func TestAWaitForAnotherFeedIsBlamedOnWhatMadeThatOneLate(t *testing.T) {
	s := newScript(small)
	s.delay, s.patient = inSlowRow(relayFold+forCore, 400), true
	got := study(t, s).whole
	if b := got.blames[relayFold+forCore]; b.pairs == 0 || b.pairs != got.slow || 2*b.passedOn < b.pairs || got.spent[otherFeeds].longest < 390 {
		t.Errorf("of %d slow pairs, the fold has %+v; other feeds cost %v", got.slow, b, got.spent[otherFeeds].longest)
	}
}

func TestAProofThatALinkHeldIsNotBlamedOnItsQueue(t *testing.T) {
	s := newScript(small)
	s.delay = inSlowRow(exportLink+linkQueue, 510)
	if culprits := study(t, s).whole.culprits(); !slices.Equal(culprits, []phase{exportLink + spacing}) {
		t.Errorf("it was blamed on %q", culprits)
	}
}

func TestAPairThatCameByTheMeshIsBlamedOnWhatHeldUpTheDirectWay(t *testing.T) {
	s := newScript(small)
	s.delay = inSlowRow(exportLink+onWire, 3250)
	records, meshAt := s.play(), slowRow*tick+900
	for _, r := range records {
		for _, c := range r.Coverage {
			for i, l := range r.Traces[0].Listings {
				if !l.Export && l.Cells[0].RowsAfter(record.CellOf(0, firstRow)) == slowRow && l.At > meshAt {
					r.Traces[0].Listings[i] = record.Listing{At: meshAt, Cells: l.Cells}
					for item, at := range c.Times {
						if at == l.At+1 {
							c.Times[item] = meshAt
						}
					}
				}
			}
		}
	}
	got := fixture.Must(Study(records)).whole
	if b := got.blames[exportLink+onWire]; b.pairs == 0 || b.pairs != got.slow || b.overtaken != b.pairs || got.waits.longest > 3*tick {
		t.Errorf("of %d slow pairs, the wire has %+v; the longest wait was %v", got.slow, b, got.waits.longest)
	}
}

func TestAnExportsWaitIsSplitByWhatItWaitedFor(t *testing.T) {
	fold := func(asked, taken record.Time) *record.Task {
		return &record.Task{Asked: asked, Began: asked, Ended: taken, Taken: taken, CPU: taken - asked}
	}
	first, second, last, root := fold(10, 50), fold(20, 60), fold(100, 140), fold(140, 170)
	e := &export{at: 170, landed: 70, chain: []*record.Task{last, root}, full: atOnce([]*record.Task{first, second, last, root}, 2)}
	var got, want [phases]record.Time
	want[otherFeeds], want[exportFolds+forWorker], want[cut], want[exportFolds+computing] = 40, 30, 30, 70
	c := cursor{0, got[:]}
	if c.export(e, e); got != want {
		t.Errorf("got %v, want %v", got[missedSlot:laterExport], want[missedSlot:laterExport])
	}
}

func TestClocksThatAreOffChangeNothing(t *testing.T) {
	write := func(s *script) string {
		var text strings.Builder
		s.delay = inSlowRow(exportLink+onWire, 490)
		if err := study(t, s).Write(&text); err != nil {
			t.Fatal(err)
		}
		tables, _, _ := strings.Cut(text.String(), "# The clocks")
		return tables
	}
	off := newScript(small)
	off.ahead = func(machine int) record.Time { return record.Time(machine%3*60 - machine%2*90) }
	if want, got := write(newScript(small)), write(off); got != want {
		t.Errorf("with true clocks:\n%s\nwith others:\n%s", want, got)
	}
}

func TestTheLastMachineIsNamedWithItsReason(t *testing.T) {
	s := newScript(small)
	s.delay = func(p phase, node, _ int) record.Time {
		if p == exportLink+linkCheck+forCore && node == s.plan.Network.Relays+1 {
			return 400
		}
		return 0
	}
	records := s.play()
	robbed := records[s.machineOf(s.plan.Network.Relays+1)]
	for i := range robbed.Gauges.Readings {
		robbed.Gauges.Readings[i].Used[record.Stolen] = 2e6
	}
	tables := fixture.Must(Study(records))
	var text strings.Builder
	tables.writeBlamedMachines(&text)
	tables.writeSlowest(&text)
	want := fmt.Sprintf("%d\tbuilders\t100.0\tfar builder: check, off its core\ta slower machine (probe 1.00x, 50%% stolen", robbed.Machine.Index)
	if b := tables.whole.blames[exportLink+linkCheck+forCore]; !strings.Contains(text.String(), want) || !strings.Contains(text.String(), `401 "far builder: check, off its core"`) || b.robbed != b.pairs || b.collecting != 0 {
		t.Errorf("the blame is %+v, and the table:%s", b, &text)
	}
}

func TestAPairWithAGapInItsTraceIsLeftOutAndCounted(t *testing.T) {
	s := newScript(small)
	records := s.play()
	records[s.machineOf(s.plan.Network.Relays)].Traces = nil
	tables := fixture.Must(Study(records))
	if traced := ratio(tables.whole.waits.total, tables.pairs()); traced < 0.4 || traced > 0.7 || tables.whole.slow > 0 {
		t.Errorf("with one builder of four unseen, %.2f of the pairs were traced, and %d were slow", traced, tables.whole.slow)
	}
	if tables, err := Study([]*record.Record{{}}); tables != nil || err != nil {
		t.Errorf("a record with no trace gave %v, %v", tables, err)
	}
}

// BenchmarkFullSize studies as many traces as sharded.toml gives. It needs about 8 GB.
func BenchmarkFullSize(b *testing.B) {
	s := newScript(fmt.Sprintf(scenarioOf, 4000, 40, 20_000, time.Minute))
	records := s.play()
	for b.Loop() {
		if err := fixture.Must(Study(records)).Write(new(strings.Builder)); err != nil {
			b.Fatal(err)
		}
	}
}
