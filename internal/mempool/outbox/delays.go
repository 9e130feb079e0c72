package outbox

import (
	"math"
	"time"
)

// delays is how many times its price a fold takes to end, from when it should have begun. It is estimated as TCP does a round trip.
type delays struct {
	usual, deviation float64
	lateBy           time.Duration // how long after its time the latest fold began
}

func (d *delays) measure(stretch float64) {
	if d.usual == 0 {
		d.usual, d.deviation = stretch, stretch/2
	}
	d.deviation += (math.Abs(stretch-d.usual) - d.deviation) / 8
	d.usual += (stretch - d.usual) / 4
}

// slow is seldom passed.
func (d *delays) slow() float64 { return d.beyondUsual(4) }

func (d *delays) beyondUsual(deviations float64) float64 { return d.usual + deviations*d.deviation }
