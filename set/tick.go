package set

import (
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// Tick numbers a network's ticks, from the Unix epoch.
type Tick int64

// Ticks is a length of time that follows the network's tick.
type Ticks float64

// Cadence is the length of a network's tick: the period at which every node folds and sends.
// It is whole milliseconds.
type Cadence time.Duration

// The tick of a network whose genesis names none.
const (
	DefaultTick    = 500 * time.Millisecond
	DefaultCadence = Cadence(DefaultTick)
)

// Length is how long one tick lasts.
func (c Cadence) Length() time.Duration { return time.Duration(c) }

// Of is how long so many ticks last.
func (c Cadence) Of(n Ticks) time.Duration { return time.Duration(math.Round(float64(n) * float64(c))) }

// At returns the tick that t falls in.
func (c Cadence) At(t item.Time) Tick { return Tick(int64(t) / c.Length().Milliseconds()) }

// Start returns a tick's first moment.
func (c Cadence) Start(t Tick) item.Time { return item.Time(int64(t) * c.Length().Milliseconds()) }

// Horizon is the latest that an item in a tick's rows may expire. A late tick may close a
// segment with items that were accepted up to two ticks after its row began.
func (c Cadence) Horizon(t Tick) item.Time { return c.Start(t + 2).Add(item.MaxLifetime) }
