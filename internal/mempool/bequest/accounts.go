package bequest

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Hostile relays can give each builder another version of every segment, which is far more than builders can pass on or blocks can hold.
//
// Invariant: a builder vouches for no more than it can deliver. Once it has fallen behind with an origin's rivals, it vouches only for
// those of that origin's segments that a quorum holds, until the rivals have expired. So what it has vouched for waits behind a few
// ticks' worth of each hostile origin's credit, however long the attack lasts.

// A builder is behind with a segment that it has failed to bring to a quorum in arrearsTicks, and with all if they would take that long.
const arrearsTicks = 3 * seatedTicks

// accounts has the origins that have lately had rivals or orphans, so it is bounded by the seats.
type accounts map[genesis.Seat]*account

type account struct {
	arrears int     // ticks until the builder takes this origin's segments for deliverable again
	had     float64 // items that have lately needed a block's scarce room
}

func (as accounts) of(seat genesis.Seat) *account {
	if as[seat] == nil {
		as[seat] = new(account)
	}
	return as[seat]
}

func (as accounts) tick(lifeTicks int) {
	for seat, a := range as {
		if a.arrears, a.had = max(0, a.arrears-1), a.had-a.had/float64(lifeTicks); a.arrears == 0 && a.had < 1 {
			delete(as, seat)
		}
	}
}

// Had returns how many items each origin has lately had among those that a block has little room for.
func (as accounts) Had() map[genesis.Seat]int {
	had := make(map[genesis.Seat]int, len(as))
	for seat, a := range as {
		had[seat] = int(a.had)
	}
	return had
}

func (w *Will) lifeTicks() int { return int(item.MaxLifetime / w.cfg.Genesis.Tick().Length()) }

func (w *Will) noteArrears() {
	var undelivered []*entry
	bytes := 0
	for _, e := range w.order {
		if !e.Inherited && !e.lackers.Empty() && !w.available(e) {
			undelivered, bytes = append(undelivered, e), bytes+len(e.Bodies())
		}
	}
	swamped := bytes > arrearsTicks*min(Pace(w.cfg.Genesis), bequestBytes/seatedTicks)
	for _, e := range undelivered {
		if swamped || w.ticks-e.since > arrearsTicks {
			w.accounts.of(e.seat()).arrears = w.lifeTicks()
		}
	}
}

// Vouchable returns those of some new live segments that the builder may vouch for at once. Released returns the others in time.
func (w *Will) Vouchable(segments []*set.Segment, equivocates func(genesis.Seat) bool) []*set.Segment {
	if len(w.accounts) == 0 {
		return segments
	}
	return slices.DeleteFunc(slices.Clone(segments), func(s *set.Segment) bool {
		seat := genesis.SeatOf(s.Name())
		if a := w.accounts[seat]; a == nil || a.arrears == 0 || !equivocates(seat) { // the seat may have changed hands
			return false
		}
		w.enter(s).withheld = true
		return true
	})
}

// Released returns, once, each segment that Vouchable has kept back and that a quorum now holds.
func (w *Will) Released() (segments []*set.Segment) {
	for _, e := range w.order {
		if e.withheld && w.available(e) {
			e.withheld, segments = false, append(segments, e.Segment)
		}
	}
	return segments
}
