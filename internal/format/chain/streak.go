package chain

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// LastOwed is the newest row that every builder had by a date.
func LastOwed(tick set.Cadence, date item.Time) set.Tick {
	return tick.At(date) - set.Tick(genesis.Delivery)
}

// DateBefore is about that of the block before: it differs only after a leap.
func (h Head) DateBefore() item.Time { return min(h.Previous, h.Date()) }

// PassesOver reports whether a block lacks a live segment that was owed by a date. That accuses nobody: an honest block may be full, or the segment late.
func (n *Notice) PassesOver(s *set.Segment, tick set.Cadence, owedBy item.Time) bool {
	return s.Name().Tick <= LastOwed(tick, owedBy) && s.Expiry() > n.Head.Date() && !n.Settlement.Has(s)
}

// A streak is the heights through which some item may have waited for an honest block, oldest first. See [Budget].
type streak []stint

// A stint is what one height has cost.
type stint struct {
	height uint64
	sealer int // or nobody, once nothing that the block owed is left
	turns  []turn
	debt   time.Duration // to the slack
	unused time.Duration // of what was set aside for the last turn
	age    time.Duration // of the block, when it was decided
}

const nobody = -1

type turn struct {
	builder int
	took    time.Duration
}

func (r streak) debt() (debt time.Duration) {
	for _, s := range r {
		debt += s.debt
	}
	return debt
}

func (r streak) has(builder int) bool {
	return slices.ContainsFunc(r, func(s stint) bool { return s.turnOf(builder) >= 0 })
}

func (s stint) turnOf(builder int) int {
	return slices.IndexFunc(s.turns, func(t turn) bool { return t.builder == builder })
}

// with adds a height, and forgets those for whose items nothing more can be done. Either an honest block has come since,
// because more builders have sealed one than can be hostile, or no item lives so long.
func (r streak) with(g *genesis.Genesis, last stint, minority int) streak {
	r = append(slices.Clip(r), last)
	sealers, since := map[int]bool{}, time.Duration(0)
	for i, s := range slices.Backward(r) {
		if s.sealer != nobody {
			sealers[s.sealer] = true
		}
		if len(sealers) > minority || since > OutlivesHalts {
			return r[i+1:]
		}
		var took time.Duration
		for _, t := range s.turns {
			took += t.took
		}
		since += max(took, LeastPause(g))
	}
	return r
}

// since returns what has followed the date of a height's block, and whether that is less than the whole streak.
// A block can be decided many turns after it was sealed, and those turns count.
func (r streak) since(g *genesis.Genesis, height uint64) (_ streak, changed bool) {
	i := slices.IndexFunc(r, func(s stint) bool { return s.height == height && s.sealer != nobody })
	if i < 0 {
		return r, false
	}
	s := r[i]
	s.turns, s.sealer = s.turns[s.turnOf(s.sealer)+1:], nobody
	late := s.age - g.BlockInterval()
	for _, t := range s.turns {
		late -= min(t.took, leastRound(g))
	}
	s.debt = min(s.debt, max(0, late))
	return append(streak{s}, r[i+1:]...), true
}
