package estimator

import (
	"math/rand/v2"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// An origin gains two points for a tick in which it brings a segment of over twice
	// the fair level, and loses one otherwise. No honest relay gets to floodScore: it
	// hears of an overload when we do, and catching up brings more segments, not larger ones.
	floodScore = 10
	// pastFades is what is left of an origin's past demand after a tick in which it declares
	// less: half after a minute. Silence fades nothing, since a gate takes up where it left off.
	pastFades = 0.994

	// The flooders together may add this share of the rating to a row, at 300
	// bytes an item, or leastFloodBytes if that is more. So nothing is ever shed
	// in a network whose links are far from full.
	floodShare      = 0.3
	leastFloodBytes = 900_000
)

// floods finds the origins that skip admission, and rations them. There are two
// signs: staying above the fair level, which takes seconds to show, and leaping
// further ahead of one's past demand than a gate would allow, which shows at once.
type floods struct {
	budget   int
	headroom float64
	fresh    set.Tick // rows before this are catching up, and show nothing
	origins  []floodRecord
	flooders int
}

type floodRecord struct {
	past    float32 // demand, of which the network has had time to hear
	largest int32   // items in one segment, in this tick
	score   int32
	// The size of the latest segment, and of the next for all that we know.
	items, bytes int32
	// marked counts down the ticks for which the origin is taken for a flooder, unless it shows that it has stopped.
	marked int32
}

func newFloods(g *genesis.Genesis, headroom float64) floods {
	return floods{
		budget:   max(leastFloodBytes, int(floodShare*300*g.RatedPerTick())),
		headroom: headroom,
		origins:  make([]floodRecord, len(g.Relays)),
	}
}

// ration is each flooder's bytes a row.
func (f *floods) ration() int { return f.budget / max(f.flooders, 1) }

func (f *floods) observe(s *set.Segment) {
	r := &f.origins[s.Name().Origin]
	r.largest = max(r.largest, int32(s.Len()))
	if f.fresh == 0 || s.Name().Tick < f.fresh {
		return
	}
	r.items, r.bytes = int32(s.Len()), int32(len(s.Bodies()))
	switch {
	case f.leapt(r):
		f.mark(r, wire.MaxRows)
	case r.marked == 0:
	case int(r.bytes) <= f.ration():
		f.mark(r, 0)
	default:
		f.mark(r, wire.MaxRows)
	}
}

// leapt reports whether an origin's latest segment is far more than its gate could have let in.
func (f *floods) leapt(r *floodRecord) bool {
	fullBucket := 2*(f.headroom+growth*float64(r.past)) + burst
	return float64(r.items) > 2*fullBucket
}

func (f *floods) mark(r *floodRecord, ticks int32) {
	f.flooders += int(min(ticks, 1) - min(r.marked, 1))
	r.marked = ticks
}

// recall takes in each origin's demand over the window that ends with a row.
func (f *floods) recall(last set.Tick, demands []float64) {
	f.fresh = last - window
	for i, d := range demands {
		if d > 0 {
			f.origins[i].past = max(float32(d), pastFades*f.origins[i].past)
		}
	}
}

func (f *floods) tick(level float64) {
	for i := range f.origins {
		r := &f.origins[i]
		if float64(r.largest) > 2*level+burst {
			r.score = min(r.score+2, floodScore)
		} else {
			r.score = max(r.score-1, 0)
		}
		switch r.largest = 0; {
		case r.score == floodScore:
			f.mark(r, wire.MaxRows)
		case !f.leapt(r) && float64(r.items) <= level+burst:
			f.mark(r, 0) // if it seemed to leap, that was because we had not heard its demand
		default:
			f.mark(r, max(r.marked-1, 0))
		}
	}
}

// Sheds reports whether a segment that is on offer should be left uncarried. Of a
// flooder's segments, enough are carried to fill its ration. They are drawn by
// name, so relays carry the same ones, and a builder doesn't get them all from one feed or another.
func (g *Gate) Sheds(name set.Name) bool {
	r := &g.floods.origins[name.Origin]
	if r.marked == 0 || name.Origin == g.self {
		return false
	}
	draw := rand.New(rand.NewPCG(uint64(name.Tick), uint64(name.Origin))).Float64()
	return draw*float64(r.bytes) > float64(g.floods.ration())
}
