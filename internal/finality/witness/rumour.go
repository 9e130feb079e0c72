package witness

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// rumours are what builders' pledges say of the builders themselves.
type rumours struct {
	lives        map[genesis.Node]uint64 // of their latest starts
	alarmedUntil map[genesis.Node]uint64 // see Alarmed
}

// Allege is Attest for over a third of the builders, which leaves the rest without a quorum. Their word may stop a node, and never moves it to another branch.
func (t *Tally) Allege(passes func(wire.Mark) bool) bool { return t.naming(passes) >= t.overAThird() }

// alarmTicks outlasts a few of a builder's pledges, so that an alarm ends only when they stop saying it.
const alarmTicks = 5 * repeatTicks

func (t *Tally) noteAlarm(p wire.Pledge) {
	if p.Forked {
		t.rumours.alarmedUntil[p.From] = t.ticks + alarmTicks
	}
}

// Alarmed reports whether over a third of the builders have lately said that they have the evidence of a fork.
func (t *Tally) Alarmed() bool {
	count := 0
	for _, builder := range t.builders() {
		if t.rumours.alarmedUntil[builder] > t.ticks {
			count++
		}
	}
	return count >= t.overAThird()
}

func (t *Tally) overAThird() int { return (len(t.builders())-1)/3 + 1 }

// Rumoured is a height that over a third of the builders have named to a relay as witnessed. That makes nothing final, since they may have left.
func (t *Tally) Rumoured() uint64 {
	var heights []uint64
	for _, builder := range t.builders() {
		heights = append(heights, t.words.of(builder).reached)
	}
	return reachedBy(t.overAThird(), heights)
}
