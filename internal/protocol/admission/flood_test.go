package admission

import (
	"slices"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/set"
)

// crowd is enough origins, of 400 items a tick each, that no ration holds a whole segment.
const crowd = 30

// listener is one gate that hears the crowd, and nobody else.
type listener struct {
	*town
	gate *Gate
}

func newListener(ratedPerTick int) listener {
	town := townOf(8*crowd, ratedPerTick, 1)
	return listener{town, town.gates[crowd]}
}

// hear brings a segment of some age from each of the crowd.
func (l listener) hear(age set.Tick, demand uint16, items int) {
	for origin := range crowd {
		name := set.Name{Tick: l.tick - age, Origin: origin}
		l.gate.Observe(fixture.Must(set.NewSegment(name, demand, slices.Repeat(l.body, items))))
	}
}

// step lets a tick pass, and counts the crowd's segments that would be shed from the next row.
func (l listener) step() (shed int) {
	l.tick++
	l.gate.Tick(l.tick)
	for origin := range crowd {
		if l.gate.Sheds(set.Name{Tick: l.tick, Origin: origin}) {
			shed++
		}
	}
	return shed
}

// overloaded returns a listener for which the crowd has long declared 400 items a tick, and kept to the level of 9.
func overloaded(t *testing.T) listener {
	l := newListener(ratedPerTick)
	for range 10 {
		l.hear(0, 400, 9)
		if l.step() > 0 {
			t.Fatal("origins that keep to the level are shed")
		}
	}
	return l
}

func TestOriginsThatStayAboveTheLevelAreShedThoughTheyNeverLeap(t *testing.T) {
	l := overloaded(t)
	for tick := range 20 {
		l.hear(0, 400, 400)
		if shed := l.step(); (shed > 0) != (tick >= 4) {
			t.Errorf("after %d ticks above the level, %d segments are shed", tick+1, shed)
		}
	}
}

func TestOneBurstIsNotShed(t *testing.T) {
	l := overloaded(t)
	for tick, items := range []int{400, 9, 9, 9, 9, 9} {
		l.hear(0, 400, items)
		if shed := l.step(); shed > 0 {
			t.Errorf("%d ticks after a burst, %d segments are shed", tick, shed)
		}
	}
}

func TestCatchingUpIsNotShedHoweverLongItTakes(t *testing.T) {
	const rated, level, rowsAtOnce = 10_000, 360, 4
	l := newListener(rated)
	for range 10 {
		l.hear(0, 2*level, 1)
		l.step()
	}
	for tick := range set.Tick(10) {
		l.hear(0, 2*level, level)
		for row := range set.Tick(rowsAtOnce) {
			l.hear(20+(rowsAtOnce+1)*tick+row, 2*level, level)
		}
		if shed := l.step(); shed > 0 {
			t.Fatalf("after %d ticks of catching up in an overload, %d segments are shed", tick+1, shed)
		}
	}
}

// To a relay that has just started, every busy origin leaps.
func TestBusyOriginsAreClearedOnceTheirDemandIsKnown(t *testing.T) {
	l := newListener(crowd * 400)
	l.step()
	for age := range set.Tick(20) {
		l.hear(age, 400, 400)
	}
	for tick := range 20 {
		if shed := l.step(); shed > 0 {
			t.Fatalf("%d ticks after catching up, %d segments of a network within its rating are shed", tick+1, shed)
		}
		l.hear(0, 400, 400)
	}
}

// A gate takes up where it left off, however long ago that was.
func TestBusyOriginsAreStillKnownAfterALongSilence(t *testing.T) {
	l := newListener(crowd * 400)
	for _, items := range []int{10, 20, 40, 80, 160, 320, 400, 400, 400, 400, 400, 400} {
		l.hear(0, 400, items)
		l.step()
	}
	for range 1200 {
		l.step()
	}
	l.hear(0, 400, 400)
	for origin := range crowd {
		if l.gate.Sheds(set.Name{Tick: l.tick, Origin: origin}) {
			t.Fatalf("origin %d is shed", origin)
		}
	}
}
