package relay

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/mesh"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// receiptWithin is how long a segment may take over the one link to the relay's own
	// builder. Any longer, and the other builders could not have it in time.
	receiptWithin set.Ticks = 2.5
	// sentKept is how many segments are remembered: more than can be late before the window has shut.
	sentKept = 16
)

// window is congestion control, as in TCP. The items that a relay takes in a tick are
// halved at each tick that shows a shortage, and grow back at each that doesn't.
type window struct {
	cause core.Code // of the last shortage, while there is a limit
	limit float64
	// How many ticks in a row have shown a shortage, or none.
	short, clear set.Ticks
	taken        int     // in this tick
	usual        float64 // taken, in recent ticks
	sent         []sent  // oldest first
}

type sent struct {
	name set.Name
	at   time.Duration
}

func (w *window) tick(shortage core.Code) {
	w.usual += (float64(w.taken) - w.usual) / 4
	w.taken = 0
	// One bad tick halves this, and so holds up nothing: on shared machines there is always one somewhere.
	ample := 4*w.usual + 16
	if w.cause == "" {
		w.limit = ample
	}
	if shortage != "" {
		w.cause, w.limit, w.short, w.clear = shortage, min(w.limit, ample)/2, w.short+1, 0
		return
	}
	if w.short, w.clear = 0, w.clear+1; w.reopening() {
		w.limit = 2*w.limit + 1
	} else {
		w.limit += max(1, w.limit/4)
	}
	if w.limit >= ample {
		w.cause = ""
	}
}

// reopening reports whether the shortage seems to be over: receipts would have shown by now if growing did harm.
func (w *window) reopening() bool { return w.clear > receiptWithin }

func (w *window) closed(name set.Name, at time.Duration) {
	w.sent = append(w.sent[max(0, len(w.sent)-sentKept+1):], sent{name, at})
}

// shortage says, at a tick, what the relay is short of, by the code of its refusals.
func (r *Relay) shortage() core.Code {
	switch {
	case r.mesh.ShortOfCPU():
		return core.CodeProverBusy
	case r.undelivered():
		return core.CodeRelayBusy
	}
	return ""
}

// undelivered reports whether all of the relay's builders are behind with its column. With none
// in reach it can't tell a shortage from a partition, in which each side must go on accepting.
func (r *Relay) undelivered() bool {
	current := func(report mesh.Report) bool {
		return !slices.ContainsFunc(r.window.sent, func(s sent) bool {
			return s.name.Tick > report.Reached && s.at >= report.Since && r.mesh.Live(s.name) != nil &&
				r.mesh.Clock().At(s.at+r.cfg.Genesis.Tick().Of(receiptWithin)) < report.At
		})
	}
	reports := r.mesh.Reports()
	return len(reports) > 0 && !slices.ContainsFunc(reports, current)
}
