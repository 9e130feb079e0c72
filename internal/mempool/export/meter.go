package export

import (
	"time"

	"github.com/tidewater-chain/tidewater/set"
)

const (
	// meterOver is the ticks over which the meter averages. No tick counts for more than mostLoad or mostStretch, so one stall shows little.
	meterOver, mostLoad, mostStretch = 4, 1, 3.5
	// foldGrace is for a fold's way to a worker and back, which is all that a cheap one takes.
	foldGrace = 5 * time.Millisecond
)

// meter times the export's folds by the wall clock.
type meter struct {
	took, price time.Duration // since the last tick
	load        set.Ticks
	stretch     float64
}

// Load is how long a tick's folds have lately kept all the workers busy, and how many times their price they took.
func (x *Exporter) Load() (load set.Ticks, stretch float64) { return x.meter.load, x.meter.stretch }

func (m *meter) add(took, price time.Duration) {
	m.took, m.price = m.took+took, m.price+price+foldGrace
}

func (m *meter) tick(tick set.Cadence, workers int) {
	load := min(set.Ticks(m.took)/set.Ticks(tick.Length())/set.Ticks(workers), mostLoad)
	stretch := min(float64(m.took)/float64(max(m.price, foldGrace)), mostStretch)
	*m = meter{load: m.load + (load-m.load)/meterOver, stretch: m.stretch + (stretch-m.stretch)/meterOver}
}
