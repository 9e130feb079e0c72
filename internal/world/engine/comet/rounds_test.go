package comet

import (
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// haltInRounds has three of four builders go through rounds with no block, while the fourth is away.
func haltInRounds(t *testing.T, away func(*council), rounds int32) *council {
	c := newCouncil(t, 4)
	c.start()
	c.advance(2, c.seats...)
	c.seats[0].unproven.Store(true)
	away(c)
	for round := range rounds {
		c.await("another round", func() bool { return c.seats[1].round().Round > round })
	}
	return c
}

func TestABuilderThatReturnsToAHaltWaitsOutNoRoundThatItMissed(t *testing.T) {
	for name, fault := range map[string]struct{ begin, end func(*council) }{
		"killed":  {func(c *council) { c.seats[3].stop() }, func(c *council) { c.seats[3].start() }},
		"cut off": {func(c *council) { c.isolate(3) }, func(c *council) { c.isolate() }},
	} {
		t.Run(name, func(t *testing.T) {
			const missed = 8
			c := haltInRounds(t, fault.begin, missed)
			fault.end(c)
			returned := time.Now()
			c.advance(1, c.seats[1:]...)
			// The timeout that is under way runs out. Then come the rest of its round, the turn of the builder with no prover, and a good one.
			if took, most := time.Since(returned), chain.ProposeTimeout(c.Genesis, missed)+3*chain.ProposeTimeout(c.Genesis, 1); took > most {
				t.Errorf("the next block took %v, want at most %v", took, most)
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			for at := range c.signed {
				if at.builder == 3 && missed/2 < at.Round && at.Round < missed-1 {
					t.Errorf("it signed in round %d, when the others had reached round %d", at.Round, missed)
				}
			}
		})
	}
}

func TestTimeoutsBeginAnewWhenABuilderReturns(t *testing.T) {
	const missed = 8
	c := haltInRounds(t, func(c *council) { c.isolate(3) }, missed)
	c.seats[1].unproven.Store(true) // so that the rounds go on
	c.isolate()
	s := c.seats[2]
	c.await("its return to be heard", func() bool { return s.round().Round >= missed+2 })
	began := time.Now()
	c.await("a turn for each builder", func() bool { return s.round().Round >= missed+6 })
	if took, grown := time.Since(began), 4*chain.ProposeTimeout(c.Genesis, missed); took > grown {
		t.Errorf("four rounds took %v, want under %v", took, grown)
	}
}

func TestBuildersThatComeAndGoKeepNoTimeoutsShort(t *testing.T) {
	var g growth
	var longest int32
	for round := range int32(1000) {
		g.restart(round)
		if longest = max(longest, round-g.from); 3*(longest+1) < round {
			t.Fatalf("by round %d timeouts have grown for at most %d rounds", round, longest)
		}
	}
}

// What its log has of a round means nothing to consensus in an earlier one.
func TestABuilderThatHasJoinedARoundIsInItAfterACrash(t *testing.T) {
	c := haltInRounds(t, func(c *council) { c.isolate(3) }, 6)
	c.seats[0].stop() // so that no later round has a quorum's votes without the one that returns
	joined := c.seats[1].round().Round
	c.isolate()
	c.await("it to join", func() bool { return c.seats[3].round().Round >= joined })
	c.isolate(3)
	time.Sleep(2 * syncPause)
	c.seats[3].stop()
	c.seats[3].start()
	c.await("its log to be replayed", func() bool { return c.seats[3].engine.latest.Load() != nil })
	if round := c.seats[3].round().Round; round < joined {
		t.Errorf("it is in round %d, and had been in round %d", round, joined)
	}
}
