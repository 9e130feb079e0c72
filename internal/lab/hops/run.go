package hops

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
)

// A run is its records' traces, joined. All of its times are by host 0's clock.
type run struct {
	plan     *scenario.Plan
	tick     record.Time
	machines []*machine
	nodes    []node
	uploads  []upload // by item
	segments []segment
	numbers  map[record.Cell]int // of the segments
}

type machine struct {
	*record.Record
	number int // among the run's
	ahead  record.Time
	nodes  []int
}

type node struct {
	machine *machine // nil if it left no trace
	traces  []*record.Trace
	spans   []record.Span
	// collections are its collector's spans, in order.
	collections []record.Span
	tasks       map[task]*record.Task
	stamps      map[stamp]record.Time

	// These are a builder's.
	coverage    []*record.Coverage
	crossings   map[record.Mark]*crossing
	covers      []*cover  // by segment
	firstExport []*export // likewise
	exports     map[record.Mark]*export
	rowExports  map[int]*export // the one that has the most of each row's segments from feeds
}

type task struct {
	mark record.Mark
	fold bool
}

type stamp struct {
	point record.Point
	mark  record.Mark
	peer  int
}

// An upload is how an item came onto its relay's disk.
type upload struct {
	relay                              int
	mark                               record.Mark
	client                             *machine // nil if no client is known to have sent it
	logs                               int      // an item that was logged twice has no one path
	intended, sent, submitted, logging record.Time
}

type segment struct {
	relay int
	fold  *record.Task
	late  record.Time // its closing, beside its relay's median
	// feed is the first crossing of that fold's proof, if any, and home is the builder that it went to.
	feed *crossing
	home int
}

// A crossing is a proof's way from a peer's loop to the end of its check.
type crossing struct {
	from          int
	mark          record.Mark
	queued, taken record.Time
	spent         [crossingParts]record.Time
}

// A cover is a step in which a builder covered segments.
type cover struct {
	at  record.Time
	via *crossing // or nil
}

func join(plan *scenario.Plan, records []*record.Record) *run {
	r := &run{plan: plan, tick: record.At(plan.Tick().Length()), nodes: make([]node, plan.Network.Nodes()), numbers: map[record.Cell]int{}}
	sends := slices.Collect(plan.Sends())
	if len(sends) > 0 {
		r.uploads = make([]upload, sends[len(sends)-1].Item+1)
	}
	for _, rec := range slices.SortedStableFunc(slices.Values(records), func(a, b *record.Record) int { return a.Machine.Index - b.Machine.Index }) {
		r.addMachine(rec)
	}
	for i := range r.nodes {
		r.index(i)
	}
	for _, m := range r.machines {
		for _, a := range m.Answers {
			r.addAnswer(m, a, sends[a.Seq])
		}
	}
	for i := plan.Network.Relays; i < len(r.nodes); i++ {
		r.joinBuilder(i)
	}
	return r
}

func (r *run) addMachine(rec *record.Record) {
	m := &machine{Record: rec, number: len(r.machines), ahead: record.At(cmp.Or(rec.Gauges.ClockAhead, rec.Machine.ClockOffset).Round(time.Millisecond))}
	r.machines = append(r.machines, m)
	for i, t := range rec.Traces {
		if t.Node < 0 || t.Node >= len(r.nodes) {
			continue
		}
		n := &r.nodes[t.Node]
		if n.machine != m {
			n.machine, m.nodes = m, append(m.nodes, t.Node)
		}
		n.traces = append(n.traces, &rec.Traces[i])
	}
	for _, c := range rec.Coverage {
		r.nodes[c.Builder].coverage = append(r.nodes[c.Builder].coverage, c)
	}
}

// index finds one node's tasks, stamps and spans, and a relay's uploads and segments.
func (r *run) index(id int) {
	n, first := &r.nodes[id], len(r.segments)
	n.tasks, n.stamps = map[task]*record.Task{}, map[stamp]record.Time{}
	for _, trace := range n.traces {
		ahead := n.machine.ahead
		for _, t := range trace.Tasks {
			t.Asked, t.Began, t.Ended, t.Taken = t.Asked-ahead, t.Began-ahead, t.Ended-ahead, t.Taken-ahead
			if key := (task{t.Mark, t.Fold}); n.tasks[key] == nil || !r.plan.IsBuilder(id) { // an upload that was refused may come again
				n.tasks[key] = &t
			}
			if len(t.Items) > 0 {
				r.numbers[t.Own], r.segments = len(r.segments), append(r.segments, segment{relay: id, fold: &t})
			}
		}
		for _, s := range trace.Stamps {
			r.addStamp(id, s, s.At-ahead)
		}
		for _, s := range trace.Spans {
			s.From, s.Until = s.From-ahead, s.Until-ahead
			if n.spans = append(n.spans, s); s.Kind == record.Collecting {
				n.collections = append(n.collections, s)
			}
		}
	}
	r.findLateClosings(r.segments[first:])
}

// addStamp keeps the first passing of each point, and the last submission before an upload was logged.
func (r *run) addStamp(id int, s record.Stamp, at record.Time) {
	n, key := &r.nodes[id], stamp{s.Point, s.Mark, s.Peer}
	if s.Point == record.Logging {
		submitted, seen := n.stamps[stamp{point: record.Submitted, mark: s.Mark}]
		for _, item := range s.Items {
			if seen && r.planned(item) {
				r.uploads[item] = upload{relay: id, mark: s.Mark, logs: r.uploads[item].logs + 1, submitted: submitted, logging: at}
			}
		}
	} else if _, passed := n.stamps[key]; !passed || s.Point == record.Submitted {
		n.stamps[key] = at
	}
}

func (r *run) planned(item int32) bool { return item >= 0 && int(item) < len(r.uploads) }

// addAnswer finds the client's try that brought an item.
func (r *run) addAnswer(m *machine, a record.Answer, send scenario.Send) {
	const clockDoubt = 10
	u, relay, sent := &r.uploads[send.Item], send.Relay, a.Sent-m.ahead
	if a.Try > 0 {
		relay = a.Relay
	}
	if u.logs == 1 && u.relay == int(relay) && sent <= u.submitted+clockDoubt && (u.client == nil || sent > u.sent) {
		u.client, u.intended, u.sent = m, record.At(send.At)-m.ahead, sent
	}
}

// findLateClosings compares when one relay closed each of its segments, from the start of that segment's row.
func (r *run) findLateClosings(segments []segment) {
	offsets := make([]record.Time, len(segments))
	for i, s := range segments {
		offsets[i] = s.fold.Asked - record.Time(s.fold.Own.RowsAfter(segments[0].fold.Own))*r.tick
	}
	usual := quantileOf(offsets, 0.5)
	for i := range segments {
		segments[i].late = max(0, offsets[i]-usual)
	}
}

func (r *run) joinBuilder(id int) {
	n := &r.nodes[id]
	n.crossings, n.exports = map[record.Mark]*crossing{}, map[record.Mark]*export{}
	n.covers, n.firstExport = make([]*cover, len(r.segments)), make([]*export, len(r.segments))
	for _, trace := range n.traces {
		for _, reading := range trace.Readings {
			if n.crossings[reading.Mark] == nil {
				n.crossings[reading.Mark] = r.cross(id, reading)
				r.noteFeed(id, n.crossings[reading.Mark])
			}
		}
	}
	for _, trace := range n.traces {
		for _, l := range trace.Listings {
			switch at := l.At - n.machine.ahead; {
			case !l.Export && l.Mark != 0 && n.crossings[l.Mark] == nil: // its pairs are left out, and not taken for the mesh's
			case !l.Export:
				assign(r, n.covers, l.Cells, &cover{at, n.crossings[l.Mark]})
			case n.exports[l.Mark] == nil:
				n.exports[l.Mark] = &export{mark: l.Mark, at: at, root: n.tasks[task{l.Mark, true}]}
				assign(r, n.firstExport, l.Cells, n.exports[l.Mark])
			}
		}
	}
	r.findRowExports(n)
	r.describeExports(n)
}

func (r *run) noteFeed(id int, x *crossing) {
	if x == nil {
		return
	}
	if fold := r.nodes[x.from].tasks[task{x.mark, true}]; fold != nil && len(fold.Items) > 0 {
		if s := &r.segments[r.numbers[fold.Own]]; s.feed == nil || x.queued < s.feed.queued {
			s.feed, s.home = x, id
		}
	}
}

// assign gives a value to those of some segments that have none.
func assign[T any](r *run, bySegment []*T, cells []record.Cell, value *T) {
	for _, cell := range cells {
		if s, known := r.numbers[cell]; known && bySegment[s] == nil {
			bySegment[s] = value
		}
	}
}

// direct returns the crossing that brought a covered segment to a builder from its own relay, or nil.
// A step that took no proof covers a segment whose proof had to wait for other segments' bodies.
func (r *run) direct(n *node, s int) *crossing {
	via := cmp.Or(n.covers[s].via, n.crossings[r.segments[s].fold.Mark])
	if via == nil || via.from != r.segments[s].relay || via.taken > n.covers[s].at {
		return nil
	}
	return via
}

// cross returns nil if either end has missed a part of the crossing.
func (r *run) cross(id int, in record.Reading) *crossing {
	if in.Peer < 0 || in.Peer >= len(r.nodes) {
		return nil
	}
	from, to, whole := &r.nodes[in.Peer], &r.nodes[id], true
	passed := func(n *node, point record.Point, peer int) record.Time {
		at, ok := n.stamps[stamp{point, in.Mark, peer}]
		whole = whole && ok
		return at
	}
	queued, writing, written := passed(from, record.Queued, id), passed(from, record.Writing, id), passed(from, record.Written, id)
	heard, check := passed(to, record.Heard, 0), to.tasks[task{in.Mark, false}]
	if !whole || check == nil {
		return nil
	}
	x, ahead := &crossing{from: in.Peer, mark: in.Mark, queued: queued}, to.machine.ahead
	c := cursor{queued, x.spent[:]}
	if writing-queued >= r.tick {
		c.until(spacing, queued+r.tick)
	}
	c.until(linkQueue, writing)
	c.until(socket, written)
	c.until(distance, record.At(min(r.plan.Arrival(in.Peer, id, writing.Duration()), time.Hour))+written-writing)
	if early := in.Whole - ahead; early < c.at { // the clocks are off, or the writer was stopped after its write
		x.spent[onWire], c.at = early-c.at, early
	}
	c.until(onWire, in.Earlier-ahead)
	c.until(decoding, in.Decoded-ahead)
	c.until(hearing, in.Free-ahead)
	c.until(onWire, in.Whole-ahead)
	x.spent[quota] = min(in.Held, max(0, x.spent[onWire]))
	x.spent[onWire] -= x.spent[quota]
	c.until(hearing, heard)
	c.task(linkCheck, check)
	x.taken = c.at
	return x
}
