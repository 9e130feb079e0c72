package bench

import (
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// meanItemBytes and originSkew are the rated load's. Sizes are uniform.
	meanItemBytes = 300
	originSkew    = 0.5

	// longestRoute is the age at which a row is complete at every node.
	longestRoute = 8 * set.DefaultTick
)

// world is every segment that the network's origins make. It draws a row when
// it is first asked for, and is safe for concurrent use.
type world struct {
	genesis  *genesis.Genesis
	network  item.Network
	phases   []time.Duration
	perTick  int
	ceiling  int
	lifetime time.Duration
	weights  []float64 // cumulative, by relay

	mu   sync.Mutex
	rows map[set.Tick]func() []*set.Row // by shard
}

// newWorld gives every relay but the subject clients. Nobody submits to the subject.
func newWorld(r *routes, subject genesis.Node, lifetime time.Duration) *world {
	g := r.genesis
	w := &world{
		genesis: g, network: g.Network(), phases: r.phases, perTick: int(g.RatedPerTick()), ceiling: g.SegmentCeiling(),
		lifetime: lifetime, rows: make(map[set.Tick]func() []*set.Row),
	}
	sum := 0.0
	for origin := range g.Relays {
		if origin != subject {
			sum += math.Pow(float64(origin+1), -originSkew)
		}
		w.weights = append(w.weights, sum)
	}
	return w
}

func (w *world) relay(name set.Name) genesis.Node {
	return w.genesis.RelayAt(genesis.Seat{Shard: name.Shard, Origin: name.Origin})
}

// closed is when a segment's origin closed it.
func (w *world) closed(name set.Name) item.Time {
	return set.DefaultCadence.Start(name.Tick).Add(w.phases[w.relay(name)])
}

// oldest is the first row that may hold an item that is live at a time.
func (w *world) oldest(at item.Time) set.Tick { return set.DefaultCadence.At(at.Add(-w.lifetime)) - 1 }

func (w *world) row(id set.RowID) *set.Row { return w.tick(id.Tick)[id.Shard] }

func (w *world) tick(t set.Tick) []*set.Row {
	w.mu.Lock()
	draw := w.rows[t]
	if draw == nil {
		draw = sync.OnceValue(func() []*set.Row { return w.draw(t) })
		w.rows[t] = draw
	}
	w.mu.Unlock()
	return draw()
}

func (w *world) segment(name set.Name) *set.Segment { return w.row(name.Row()).Segment(name.Origin) }

// part returns what a node holds of a row at a time, given how long segments
// take to reach it from each relay. It returns nil for nothing.
func (w *world) part(id set.RowID, at item.Time, took func(genesis.Node) time.Duration) *set.Row {
	row := w.row(id)
	if age := at.Sub(set.DefaultCadence.Start(id.Tick)); age > longestRoute && age < w.lifetime-set.DefaultTick {
		return row
	}
	var held []*set.Segment
	for _, s := range row.Segments() {
		if w.closed(s.Name()).Add(took(w.relay(s.Name()))) <= at && s.Expiry() > at {
			held = append(held, s)
		}
	}
	if held == nil {
		return nil
	}
	return must(set.NewRow(held))
}

// advance draws the rows that will be asked for next, so that no peer is late
// for drawing one, and forgets those that have long expired.
func (w *world) advance(now item.Time) {
	const spareRows = 8
	for t := w.oldest(now); t <= set.DefaultCadence.At(now)+2; t++ {
		w.tick(t)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.rows, func(t set.Tick, _ func() []*set.Row) bool { return t < w.oldest(now)-spareRows })
}

// draw makes a tick's rows, with nil for an empty one. The same tick always gives the same rows.
func (w *world) draw(t set.Tick) []*set.Row {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(t))
	noise := rand.NewChaCha8(seed)
	random := rand.New(noise)
	counts := make([]int, len(w.weights))
	for left := w.perTick; left > 0; {
		origin, _ := slices.BinarySearch(w.weights, random.Float64()*w.weights[len(w.weights)-1])
		if counts[origin] < w.ceiling { // or else the client tries another relay
			counts[origin]++
			left--
		}
	}
	segments, rows := make([][]*set.Segment, w.genesis.ShardCount()), make([]*set.Row, w.genesis.ShardCount())
	for relay, count := range counts {
		if seat := w.genesis.Seat(relay); count > 0 {
			segments[seat.Shard] = append(segments[seat.Shard], w.fill(set.Name{Tick: t, Shard: seat.Shard, Origin: seat.Origin}, count, noise))
		}
	}
	for shard := range rows {
		if segments[shard] != nil {
			rows[shard] = must(set.NewRow(segments[shard]))
		}
	}
	return rows
}

func (w *world) fill(name set.Name, count int, noise *rand.ChaCha8) *set.Segment {
	const payloadSizes = 2*(meanItemBytes-item.HeaderSize) + 1
	var payload [item.MaxPayload]byte
	bodies := make([]byte, 0, count*meanItemBytes)
	for range count {
		sent := w.closed(name).Add(-time.Duration(noise.Uint64() % uint64(set.DefaultTick)))
		it := item.Item{
			Kind: item.Transaction, Network: w.network, Expiry: sent.Add(w.lifetime),
			Nonce: noise.Uint64(), Fee: noise.Uint64() % 1000, Payload: payload[:noise.Uint64()%payloadSizes],
		}
		for _, field := range [][]byte{it.Sender[:], it.Target[:], it.Payload} {
			must(noise.Read(field))
		}
		bodies = append(bodies, must(it.Encode())...)
	}
	return must(set.NewSegment(name, uint16(count), bodies))
}

// must is for what fails only if this package has a bug.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
