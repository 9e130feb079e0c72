package bequest

import (
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/set"
)

// Hostile relays can give each builder another version of every segment, which is far more than builders can pass on or blocks can hold.
//
// Invariant: a builder vouches at once only for a segment that has a claim on an allowance (package orphan) which is nearly whole.
// If the segment is excess, or its origin is strained, or the builder is behind with that origin's rivals, others must first keep the segment.

// A builder is behind with a segment for which a quorum has had no room in arrearsTicks, and with all if they would take that long to send.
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

func (w *Will) noteArrears() {
	var undelivered []*entry
	bytes := 0
	for _, e := range w.order {
		if !e.Inherited && !e.lackers.Empty() && !w.secured(e) {
			undelivered, bytes = append(undelivered, e), bytes+len(e.Bodies())
		}
	}
	swamped := bytes > arrearsTicks*min(Pace(w.cfg.Genesis), bequestBytes/seatedTicks)
	for _, e := range undelivered {
		if swamped || w.ticks-e.since > arrearsTicks {
			w.accounts.of(e.seat()).arrears = lifeTicks(w.cfg.Genesis)
		}
	}
}

// Vouchable returns those of some new live segments that the builder may vouch for at once. Released returns the others in time.
func (w *Will) Vouchable(segments []*set.Segment, equivocates, strained func(genesis.Seat) bool) []*set.Segment {
	doubtful := func(s *set.Segment) bool {
		seat := genesis.SeatOf(s.Name())
		return s.Excess() || strained(seat) || equivocates(seat) && w.accounts[seat] != nil && w.accounts[seat].arrears > 0
	}
	if w.cfg.Genesis.BlockInterval() == 0 || w.quorum == 1 || !slices.ContainsFunc(segments, doubtful) { // with no chain, or alone, it includes what it likes
		return segments
	}
	return slices.DeleteFunc(slices.Clone(segments), func(s *set.Segment) bool {
		if !doubtful(s) {
			return false
		}
		e, origins := w.enter(s), w.withheld[s.Name().Row()]
		origins.Add(e.name.Origin)
		w.withheld[e.name.Row()] = origins
		if e.withheld, e.kept = true, true; !equivocates(e.seat()) && len(w.awaited) < mostAwaited {
			e.Probe, w.awaited = true, append(w.awaited, e)
		}
		return true
	})
}

// Released returns, once, each segment that Vouchable has kept back and that a quorum now know to be secured.
func (w *Will) Released() (segments []*set.Segment) {
	for _, e := range w.order {
		segments = w.release(segments, e)
	}
	return segments
}

// ReleasedBy is Released for the segments of a call that has just ended.
func (w *Will) ReleasedBy(o Offered) (segments []*set.Segment) {
	for _, a := range o.Assets {
		segments = w.release(segments, w.entries[a.Digest()])
	}
	return segments
}

func (w *Will) release(segments []*set.Segment, e *entry) []*set.Segment {
	if e == nil || !e.withheld || !w.widelyKnown(e) {
		return segments
	}
	e.withheld = false
	w.letGo(e)
	return append(segments, e.Segment)
}

// Withheld returns a row's live cells that Released has yet to return. The caller must not change it.
func (w *Will) Withheld(id set.RowID) set.Bitmap { return w.withheld[id] }

// Dropped takes segments that have ceased to be live.
func (w *Will) Dropped(segments []*set.Segment) {
	for _, s := range segments {
		if w.withheld[s.Name().Row()].Has(s.Name().Origin) {
			w.letGo(w.entries[s.Digest()])
		}
	}
}

// letGo has an entry last only while it is in the estate.
func (w *Will) letGo(e *entry) {
	if e == nil || !e.kept {
		return
	}
	e.kept = false
	row := e.name.Row()
	if w.withheld[row].Remove(e.name.Origin); w.withheld[row].Empty() {
		delete(w.withheld, row)
	}
	if !e.ordered {
		delete(w.entries, e.Digest())
	}
}
