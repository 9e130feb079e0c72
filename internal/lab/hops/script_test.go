package hops

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/set"
)

const scenarioOf = `
name = "script"
network = {relays = %d, builders = %d, prover = "free", rated_items_per_s = 20000, round_trip = ["200ms", "200ms"]}
load = [{from = "0s", items_per_s = %d, until = "%v", lifetime = ["60s", "60s"]}]
`

var small = fmt.Sprintf(scenarioOf, 40, 4, 400, 12*time.Second)

// The script's times. Relays close at each tick, and builders cut at cutAt after it.
const (
	tick, oneWay, cutAt           record.Time = 500, 100, 200
	checkTime, syncTime, foldTime record.Time = 2, 5, 40
	firstBlock, blockEvery        record.Time = 5000, 10_000
	firstRow                      set.Tick    = 1020 // so that a cell's tick wraps
	relaysEach                                = 33
)

// A script makes up the records of a run in which each segment takes the direct path.
type script struct {
	plan *scenario.Plan
	// delay lengthens a phase at a node, in a row. Before a builder's cut, only one relay in ten is asked.
	delay func(p phase, node, row int) record.Time
	ahead func(machine int) record.Time
	// patient has an export wait for all of its row's proofs.
	patient bool

	records  []*record.Record
	traces   []record.Trace
	coverage []record.Coverage
	waits    lengths
	random   *rand.Rand
}

func newScript(text string) *script {
	return &script{
		plan: fixture.Must(scenario.Parse([]byte(text))), random: rand.New(rand.NewPCG(1, 2)),
		delay: func(phase, int, int) record.Time { return 0 }, ahead: func(int) record.Time { return 0 },
	}
}

// machineOf gives each builder a machine of its own.
func (s *script) machineOf(node int) int {
	if relays := s.plan.Network.Relays; node >= relays {
		return (relays-1)/relaysEach + 1 + node - relays
	}
	return node / relaysEach
}

// A walker is a proof on its way.
type walker struct {
	*script
	node, row int
	at        record.Time
	delayed   bool
}

// pass spends a phase, and returns the node's own time.
func (w *walker) pass(p phase, usual record.Time) record.Time {
	if w.at += usual; w.delayed {
		w.at += w.delay(p, w.node, w.row)
	}
	return w.now()
}

func (w *walker) now() record.Time { return w.at + w.ahead(w.machineOf(w.node)) }

func (w *walker) trace() *record.Trace { return &w.traces[w.node] }

func (w *walker) stamp(s record.Stamp) { w.trace().Stamps = append(w.trace().Stamps, s) }

func (w *walker) task(first phase, t record.Task, cpu record.Time) {
	t.Asked = w.now()
	t.Began = w.pass(first+forWorker, 0)
	t.CPU = w.pass(first+computing, cpu) - t.Began
	t.Ended = w.pass(first+forCore, 1)
	t.Taken = w.pass(first+forLoop, 0)
	w.trace().Tasks = append(w.trace().Tasks, t)
}

// cross takes a proof to a builder, which covers its segments.
func (w walker) cross(first phase, to int, mark record.Mark, segments []record.Task) walker {
	w.stamp(record.Stamp{Point: record.Queued, Mark: mark, Peer: to, At: w.now()})
	w.stamp(record.Stamp{Point: record.Writing, Mark: mark, Peer: to, At: w.pass(first+linkQueue, 0)})
	w.stamp(record.Stamp{Point: record.Written, Mark: mark, Peer: to, At: w.pass(first+socket, 0)})
	in := record.Reading{Mark: mark, Peer: w.node}
	w.node = to
	in.Earlier = w.pass(first+onWire, oneWay+1)
	in.Decoded = w.pass(first+decoding, 1)
	in.Free = w.pass(first+hearing, 0)
	in.Whole = w.pass(first+quota, 0)
	in.Held = in.Whole - in.Free
	w.trace().Readings = append(w.trace().Readings, in)
	w.stamp(record.Stamp{Point: record.Heard, Mark: mark, At: w.now()})
	w.task(first+linkCheck, record.Task{Mark: mark}, checkTime)
	w.trace().Listings = append(w.trace().Listings, record.Listing{Mark: mark, At: w.pass(first+covering, 0), Cells: cellsOf(segments)})
	observer := w
	seen := observer.pass(stream, 1)
	for _, segment := range segments {
		for _, item := range segment.Items {
			w.coverage[to].Mark(item, seen)
		}
	}
	return w
}

func cellsOf(segments []record.Task) (cells []record.Cell) {
	for _, s := range segments {
		cells = append(cells, s.Own)
	}
	return cells
}

func (s *script) mark() record.Mark { return record.Mark(s.random.Uint64()) }

// A slot is a node's part in a row.
type slot struct{ node, row int }

func inOrder[T any](bySlot map[slot]T) []slot {
	return slices.SortedFunc(maps.Keys(bySlot), func(a, b slot) int { return (a.row-b.row)<<20 + a.node - b.node })
}

func (s *script) play() []*record.Record {
	network := s.plan.Network
	s.traces, s.coverage = make([]record.Trace, network.Nodes()), make([]record.Coverage, network.Nodes())
	for i := range s.machineOf(network.Nodes()-1) + 1 {
		s.addMachine(i)
	}
	closed, landed, cuts := map[slot][]int32{}, map[slot][]record.Task{}, map[slot]record.Time{}
	for send := range s.plan.Sends() {
		in := slot{int(send.Relay), int(s.upload(send)/tick) + 1}
		closed[in] = append(closed[in], send.Item)
	}
	for _, in := range inOrder(closed) {
		w, home := walker{s, in.node, in.row, record.Time(in.row) * tick, in.node%10 == 0}, network.Relays+in.node/10%network.Builders
		fold := record.Task{Mark: s.mark(), Fold: true, Own: record.CellOf(in.node, firstRow+set.Tick(in.row)), Items: closed[in]}
		w.pass(closingLate, 0)
		w.task(relayFold, fold, foldTime)
		at := w.cross(feedLink, home, fold.Mark, []record.Task{fold}).at
		out := slot{home, int((at - cutAt + tick - 1) / tick)}
		if s.patient {
			out.row = in.row
		}
		landed[out], cuts[out] = append(landed[out], fold), max(cuts[out], at, record.Time(out.row)*tick+cutAt)
	}
	for _, out := range inOrder(landed) {
		s.export(out, cuts[out], landed[out])
	}
	for at := firstBlock; at < record.At(s.plan.End()); at += blockEvery {
		w, height := walker{script: s, node: network.Relays + 2, at: at}, uint64(at)
		w.trace().Spans = append(w.trace().Spans,
			record.Span{Kind: record.Proposing, From: w.now() - 300, Until: w.now(), Height: height},
			record.Span{Kind: record.Dealing, From: w.now() + 900, Until: w.now() + 3000, Height: height})
	}
	return s.finish()
}

func (s *script) addMachine(i int) {
	r := &record.Record{Run: record.Run{Scenario: s.plan.Source}, Machine: record.Machine{Index: i, Probe: time.Millisecond}}
	r.Gauges.ClockAhead = s.ahead(i).Duration()
	for at := s.ahead(i); at < record.At(s.plan.End())+4000; at += 250 {
		r.Gauges.Readings = append(r.Gauges.Readings, record.Gauge{From: at, Until: at + 250, Used: record.Use{record.User: 1e6, record.Idle: 1e6}})
	}
	s.records = append(s.records, r)
}

// upload returns when an item was on its relay's disk. All clients go by host 0's clock.
func (s *script) upload(send scenario.Send) record.Time {
	w, mark := walker{s, int(send.Relay), int(record.At(send.At) / tick), record.At(send.At), send.Relay%10 == 0}, s.mark()
	w.pass(clientLate, 0)
	s.records[0].Answers = append(s.records[0].Answers, record.Answer{Seq: send.Seq, Sent: w.at})
	w.stamp(record.Stamp{Point: record.Submitted, Mark: mark, At: w.pass(uploading, 1)})
	w.task(itemCheck, record.Task{Mark: mark}, checkTime)
	w.stamp(record.Stamp{Point: record.Logging, Mark: mark, At: w.pass(admission, 0), Items: []int32{send.Item}})
	w.stamp(record.Stamp{Point: record.Synced, Mark: mark, At: w.pass(syncing, syncTime)})
	return w.at
}

func (s *script) export(out slot, at record.Time, segments []record.Task) {
	w, mark := walker{s, out.node, out.row, at, true}, s.mark()
	w.task(exportFolds, record.Task{Mark: mark, Fold: true}, foldTime)
	w.trace().Listings = append(w.trace().Listings, record.Listing{Export: true, Mark: mark, At: w.now(), Cells: cellsOf(segments)})
	w.pass(exportTurn, 0)
	for to := s.plan.Network.Relays; to < s.plan.Network.Nodes(); to++ {
		if to != out.node {
			w.cross(exportLink, to, mark, segments)
		}
	}
}

func (s *script) finish() []*record.Record {
	for node := range s.traces {
		r := s.records[s.machineOf(node)]
		s.traces[node].Node, s.coverage[node].Builder = node, node
		if r.Traces = append(r.Traces, s.traces[node]); s.plan.IsBuilder(node) {
			r.Coverage = append(r.Coverage, &s.coverage[node])
		}
	}
	for send := range s.plan.Sends() {
		for _, c := range s.coverage[s.plan.Network.Relays:] {
			s.waits.add(c.Time(send.Item) - record.At(send.At))
		}
	}
	return s.records
}
