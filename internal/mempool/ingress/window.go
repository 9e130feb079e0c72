package ingress

import (
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/set"
)

// window is congestion control, as in TCP. The items that a relay takes in a tick are
// halved at each tick that shows a shortage, and grow back at each that doesn't.
type window struct {
	cause core.Code // of the last shortage, while there is a limit
	limit float64
	// How many ticks in a row have shown a shortage, or none.
	short, clear        set.Ticks
	taken               int     // in this tick
	usual               float64 // taken, in recent ticks
	places, usualPlaces float64 // likewise, in the places that those had in the lobby
}

func (w *window) take(items int) {
	w.taken, w.places = w.taken+items, w.places+float64(core.Places(items))
}

func (w *window) tick(shortage core.Code) {
	w.usual += (float64(w.taken) - w.usual) / 4
	w.usualPlaces += (w.places - w.usualPlaces) / 4
	w.taken, w.places = 0, 0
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

// used is how much of the window is gone when the last of so many items is taken. A bundle may be larger
// than any window that a quiet relay has, so it counts in advance only once a shortage has lasted.
func (w *window) used(items int) int {
	if w.short > 1 {
		return w.taken + items - 1
	}
	return w.taken
}

// reopening reports whether the shortage seems to be over: receipts would have shown by now if growing did harm.
func (w *window) reopening() bool { return w.clear > ReceiptWithin }

// shortage says, at a tick, what the relay is short of, by the code of its refusals.
func (in *Ingress) shortage(undelivered bool) core.Code {
	switch {
	case in.mesh.ShortOfCPU():
		return core.CodeProverBusy
	case undelivered:
		return core.CodeRelayBusy
	}
	return ""
}
