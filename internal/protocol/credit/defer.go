package credit

import (
	"slices"

	"github.com/tidewater-chain/tidewater/set"
)

const (
	// savedTicks is for how long an origin that isn't heard saves up its equal share, for a heal.
	savedTicks = 32
	// fade is how fast an allowance follows the level down. Its origin hears of an overload up to maxLag ticks later.
	fade = 1 - 1.0/maxLag
	// mostTurns in a tick bounds what an origin gains by looking small.
	mostTurns = 8
)

// An allowance is what a node lets one origin's segments cost it.
type allowance struct {
	rate    float64
	balance float64
	largest float64 // of its segments, since it has been waiting
	usual   float64
	turns   int
}

// queue is the room that origins share, beyond their own allowances.
type queue struct {
	slack, reserveDepth float64
	reserve             float64 // for origins that aren't waiting
	pace                float64 // for those that are
	waiting             set.Bitmap
	turns               []int
	cursor              int
}

func (l *Ledger) openQueue(sharded, builder bool) {
	l.slack, l.reserveDepth = 1.15, 15e6/itemBytes
	if sharded {
		l.reserveDepth /= 2
	}
	if builder {
		l.slack, l.reserveDepth = 1.5, 2*l.reserveDepth
	}
	l.reserve = l.reserveDepth
	for i := range l.accounts {
		l.accounts[i].balance = l.depth(&l.accounts[i])
	}
}

func (l *Ledger) spare() float64 { return l.overbooking / float64(len(l.accounts)) }

func (l *Ledger) depth(a *account) float64 {
	return l.slack * (max(savedTicks*l.share(), 2*l.spare()) + fresh*a.rate + 8)
}

// Carry counts a segment that has just been proven, the node's own too. It reports
// whether the segment goes live. If not it is deferred, and kept as a stub.
func (l *Ledger) Carry(s *set.Segment) bool {
	name, w := s.Name(), weigh(s.Len(), len(s.Bodies()))
	a := &l.accounts[name.Origin]
	carried := l.afford(a, name, w)
	if !carried {
		l.waiting.Add(name.Origin)
	}
	if l.waiting.Has(name.Origin) {
		a.largest = max(a.largest, w)
		return carried
	}
	a.usual = (w + a.usual) / 2
	oldest := set.Tick(maxLag + 1)
	if l.behind {
		oldest = fresh
	}
	if a.note(l.now, oldest, entry{name.Tick, float32(w), float32(s.Demand())}) {
		a.trust += T.Trust * w
	}
	return true
}

func (l *Ledger) afford(a *account, name set.Name, w float64) bool {
	switch late := name.Tick < l.now-maxLag; {
	case l.seen.CatchingUp:
	case a.turns > 0:
		a.turns--
		l.pace -= w
	case l.waiting.Has(name.Origin):
		return false
	case w <= a.balance:
		a.balance -= w
	case w <= l.reserve && (late || w <= 2*a.usual+8) && float64(l.seen.Pending) < 0.75*l.pool:
		l.reserve -= w
	default:
		return false
	}
	return true
}

func (l *Ledger) refill() {
	l.waiting = slices.Clone(l.seen.Deferred)
	for i := range l.accounts {
		a := &l.accounts[i]
		if a.turns = 0; l.waiting.Has(i) {
			continue
		}
		rate := min(l.level, max(l.share(), l.demand(a, l.heard(a)-fresh, fresh))+l.spare()/2)
		a.rate, a.largest = max(rate, fade*a.rate), 0
		a.balance = min(a.balance+l.slack*a.rate, l.depth(a))
	}
	pace := l.share() * float64(l.waiting.Len())
	drip := (l.slack - 1) * max(l.equalPart, 500)
	if l.reserve += drip; l.reserve > l.reserveDepth {
		if l.reserve = l.reserveDepth; float64(l.seen.Pending) < l.pool/2 {
			pace = max(pace, drip)
		}
	}
	l.pace = min(l.pace, 0) + pace*(l.slack-0.15)
	l.deal()
}

func (l *Ledger) deal() {
	l.turns = l.turns[:0]
	line := slices.Collect(l.waiting.All())
	at, _ := slices.BinarySearch(line, l.cursor)
	for n, room := 0, l.pace; room > 0 && n < mostTurns*len(line); n++ {
		origin := line[(at+n)%len(line)]
		a := &l.accounts[origin]
		if a.largest == 0 {
			a.largest = l.ceiling
		}
		a.turns++
		room -= a.largest
		l.turns, l.cursor = append(l.turns, origin), origin+1
	}
}

// Waiting returns the origins whose new segments should be fetched only as stubs for now. The caller must not change it.
func (l *Ledger) Waiting() set.Bitmap { return l.waiting }

// Turns lists, after Tick, the origins whose oldest deferred segment is to be fetched whole now, once for each segment.
func (l *Ledger) Turns() []int { return l.turns }
