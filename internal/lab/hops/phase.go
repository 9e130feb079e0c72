package hops

import "github.com/tidewater-chain/tidewater/internal/lab/record"

// A phase is a part of a pair's wait. The phases follow one another with no gap, so they add up to the wait.
type phase int

// The parts of a task.
const (
	forWorker phase = iota
	computing
	forCore
	forLoop
	taskParts
)

// The parts of a proof's crossing to a builder.
const (
	linkQueue phase = iota
	spacing
	socket
	distance
	onWire
	quota
	decoding
	hearing
	linkCheck
	covering      = linkCheck + taskParts
	crossingParts = covering + 1
)

// The phases, in their order.
const (
	clientLate phase = iota
	uploading
	itemCheck
	admission   = itemCheck + taskParts
	syncing     = admission + 1
	closing     = syncing + 1
	closingLate = closing + 1
	relayFold   = closingLate + 1
	laterProof  = relayFold + taskParts
	anotherWay  = laterProof + 1
	feedLink    = anotherWay + 1
	missedSlot  = feedLink + crossingParts
	otherFeeds  = missedSlot + 1
	cut         = otherFeeds + 1
	exportFolds = cut + 1
	laterExport = exportFolds + taskParts
	exportTurn  = laterExport + 1
	exportLink  = exportTurn + 1
	stream      = exportLink + crossingParts
	phases      = stream + 1
)

// A cause is what a phase waits for.
type cause string

const (
	work     cause = "computing"
	cores    cause = "a core"
	loop     cause = "the loop"
	worker   cause = "a worker"
	disk     cause = "the disk"
	sending  cause = "sending"
	light    cause = "distance"
	schedule cause = "the schedule"
	others   cause = "others"
	lab      cause = "the lab"
)

var causes = []cause{work, cores, loop, worker, disk, sending, light, schedule, others, lab}

// An actor is one of the machines on a pair's path.
type actor int

const (
	client actor = iota
	relay
	firstBuilder
	farBuilder
	actors
)

type description struct {
	name  string
	cause cause
	actor actor
}

var described = describe()

func describe() (d [phases]description) {
	task := func(first phase, name string, at actor) {
		d[first+forWorker] = description{name + ", for a worker", worker, at}
		d[first+computing] = description{name + ", computing", work, at}
		d[first+forCore] = description{name + ", off its core", cores, at}
		d[first+forLoop] = description{name + ", for the loop", loop, at}
	}
	crossing := func(first phase, link, reader string, from, to actor) {
		d[first+linkQueue] = description{link + ": in the link's queue", sending, from}
		d[first+spacing] = description{link + ": held a tick by the link", schedule, from}
		d[first+socket] = description{link + ": into the socket", sending, from}
		d[first+distance] = description{link + ": the lab's delay", light, from}
		d[first+onWire] = description{link + ": on the wire beyond that", sending, to}
		d[first+quota] = description{reader + ": the peer's quota", schedule, to}
		d[first+decoding] = description{reader + ": decoding", work, to}
		d[first+hearing] = description{reader + ": for the loop", loop, to}
		task(first+linkCheck, reader+": check", to)
		d[first+covering] = description{reader + ": covering", work, to}
	}
	d[clientLate] = description{"client: late, or trying again", lab, client}
	d[uploading] = description{"client: upload", sending, relay}
	task(itemCheck, "relay: check", relay)
	d[admission] = description{"relay: admission", schedule, relay}
	d[syncing] = description{"relay: sync", disk, relay}
	d[closing] = description{"relay: for the closing", schedule, relay}
	d[closingLate] = description{"relay: a late closing", schedule, relay}
	task(relayFold, "relay: fold", relay)
	d[laterProof] = description{"relay: for a later proof", schedule, relay}
	d[anotherWay] = description{"for the mesh, with no direct way", others, firstBuilder}
	crossing(feedLink, "feed", "its builder", relay, firstBuilder)
	d[missedSlot] = description{"its builder: a missed slot", schedule, firstBuilder}
	d[otherFeeds] = description{"its builder: for other feeds' proofs", others, firstBuilder}
	d[cut] = description{"its builder: for the cut's time", schedule, firstBuilder}
	task(exportFolds, "its builder: folds", firstBuilder)
	d[laterExport] = description{"its builder: for a later export or a patch", schedule, firstBuilder}
	d[exportTurn] = description{"export: for its copy's turn", sending, firstBuilder}
	crossing(exportLink, "export", "far builder", firstBuilder, farBuilder)
	d[stream] = description{"the stream to the lab", lab, farBuilder}
	return d
}

func (p phase) String() string { return described[p].name }

// blamable is false for what no node or machine can make longer.
func (p phase) blamable() bool { return p != closing && described[p].cause != light }

// A cursor deals time out to phases, in order. Time that it has passed goes to no phase again.
type cursor struct {
	at    record.Time
	spent []record.Time // by phase
}

func (c *cursor) until(p phase, t record.Time) {
	if t > c.at {
		c.spent[p] += t - c.at
		c.at = t
	}
}

// task counts the time before a task began as a wait for a worker.
func (c *cursor) task(first phase, t *record.Task) {
	c.until(first+forWorker, t.Began)
	if ran := t.Ended - c.at; ran > 0 {
		c.until(first+computing, c.at+min(ran, record.Time(int64(t.CPU)*int64(ran)/int64(max(ran, t.Ended-t.Began)))))
		c.until(first+forCore, t.Ended)
	}
	c.until(first+forLoop, t.Taken)
}
