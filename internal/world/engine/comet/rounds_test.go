package comet

import (
	"io/fs"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// haltInRounds has three of four builders go through rounds with no block, while the fourth is away.
func haltInRounds(t *testing.T, away func(*council), rounds int32) *council {
	return newCouncil(t, 4).failRounds(away, rounds)
}

func (c *council) failRounds(away func(*council), rounds int32) *council {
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
	c := haltInRounds(t, func(c *council) { c.isolate(3) }, missed-1)
	c.seats[1].unproven.Store(true) // so that the rounds go on
	c.await("a round whose block it has not checked", func() bool { return c.seats[1].round().Round >= missed })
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
	c.seats[0].stop()               // so that no later round has a quorum's votes without the one that returns
	c.seats[3].unproven.Store(true) // and none decides a block, after which the rounds would begin again
	others := c.seats[1].round().Round
	c.isolate()
	c.await("it to join", func() bool { return c.seats[3].round().Round >= others })
	c.isolate(3)
	joined := c.seats[3].round()
	time.Sleep(2 * syncPause)
	c.seats[3].stop()
	c.seats[3].start()
	c.await("its log to be replayed", func() bool { return c.seats[3].engine.latest.Load() != nil })
	if at := c.seats[3].round(); at.Height != joined.Height || at.Round < joined.Round {
		t.Errorf("it is in round %d of height %d, and had been in round %d of height %d", at.Round, at.Height, joined.Round, joined.Height)
	}
}

// unsyncedLog takes nothing while it is told so.
type unsyncedLog struct {
	WAL
	fails *atomic.Bool
}

func (l unsyncedLog) Append(records [][]byte) error {
	if l.fails.Load() {
		return fs.ErrInvalid
	}
	return l.WAL.Append(records)
}

func (l unsyncedLog) Replace(height uint64, records [][]byte) error {
	if l.fails.Load() {
		return fs.ErrInvalid
	}
	return l.WAL.Replace(height, records)
}

// A builder announces a round before its log has the votes that led there.
func TestTheChainGoesOnThoughThoseWhoAnnouncedARoundForgetIt(t *testing.T) {
	const last = 4
	var fails atomic.Bool
	c := newCouncil(t, 4)
	for _, s := range c.seats[1:3] {
		s.tune = func(e *Engine) { e.log.disk = unsyncedLog{e.log.disk, &fails} }
	}
	c.start()
	c.advance(2, c.seats...)
	c.watch(func(builder int, p signState) {
		if builder == 0 && p.Last.Round == last && p.Last.Kind == cmtproto.PrecommitType {
			time.Sleep(syncPause) // so that the others' logs have all but this vote
			fails.Store(true)
		}
	})
	c.seats[0].unproven.Store(true)
	c.isolate(3)
	c.await("the end of a round", fails.Load)
	c.await("the next", func() bool { return c.seats[0].round().Round > last })
	time.Sleep(syncPause)
	c.isolate()
	c.await("the leap", func() bool { return c.seats[3].round().Round >= last })

	c.isolate(3)
	for _, s := range c.seats[:3] {
		s.stop()
	}
	fails.Store(false)
	c.seats[1].start()
	c.seats[2].start()
	c.isolate()
	c.advance(1, c.seats[1:]...)
}

func (h *traitor) claimRound(to *seat, height int64, round int32) {
	h.send(to, consensus.StateChannel, &cmtcons.NewRoundStep{Height: height, Round: round, Step: uint32(cstypes.RoundStepPropose)})
}

// A new builder has links to those who are still at a height before its time.
func TestASeatThatDoesNotVoteOnAHeightMovesNobodysRound(t *testing.T) {
	c := newChangingCouncil(t, 4, 3)
	founders, behind, newcomer := c.seats[:3], c.seats[0], &traitor{seat: c.seats[3]}
	newcomer.services = map[string]func(genesis.Node, net.Conn){consensusService: newcomer.accept}
	for _, s := range founders {
		s.start()
	}
	c.advance(2, founders...)
	founders[1].stop()
	at := behind.awaitStandstill([]*traitor{newcomer})
	newcomer.claimRound(behind, at.Height, 1000)
	if c.outwait(); behind.round().Round != at.Round {
		t.Errorf("it has gone from round %d to round %d", at.Round, behind.round().Round)
	}
}

// To a builder that has been away, these two may be former builders.
func TestNoClaimsMakeABuilderKeepMoreRoundsThanAHaltCouldHave(t *testing.T) {
	c, honest, h := oneTraitorOfFour(t)
	traitors, behind := []*traitor{h, honest[2].turn()}, honest[0]
	at := behind.awaitStandstill(traitors)
	for _, h := range traitors {
		h.claimRound(behind, at.Height, 100_000)
	}
	if c.outwait(); behind.round().Round != at.Round {
		t.Errorf("it has gone from round %d to round %d", at.Round, behind.round().Round)
	}
}

func TestABlockComesWithinTwentyTicksOfTheEndOfALongHalt(t *testing.T) {
	c := haltInRounds(t, func(c *council) { c.isolate(3) }, 24)
	c.await("the wait at the end of a round", func() bool { return c.seats[1].round().TriggeredTimeoutPrecommit })
	if took, most := c.endHalt(); took > most {
		t.Errorf("the next block took %v, want at most %v", took, most)
	}
}

func TestAHaltEndsSoonThoughVotesAreHeldForABlockThatIsDatedAhead(t *testing.T) {
	c := newCouncil(t, 4)
	var holding atomic.Bool
	c.seats[1].wrap = func(app chain.App) chain.App {
		return refusing{app, func(p chain.Proposal) bool {
			holding.Store(p.Head.Date().Sub(c.now()) > c.Genesis.Tick().Of(24))
			return false
		}}
	}
	c.failRounds(func(c *council) { c.isolate(3) }, 24)
	for round := c.seats[1].round().Round; !holding.Load(); round++ {
		c.await("a block that is dated far ahead", func() bool {
			return holding.Load() || c.hasSigned(1, step{int64(c.seats[1].height()) + 1, round, cmtproto.PrecommitType})
		})
	}
	if took, most := c.endHalt(); took > most {
		t.Errorf("the next block took %v, want at most %v", took, most)
	}
}

func (c *council) endHalt() (took, most time.Duration) {
	c.isolate()
	returned := time.Now()
	c.advance(1, c.seats[1:]...)
	return time.Since(returned), c.Genesis.Tick().Of(20) + 2*c.Genesis.BlockInterval()
}

func TestTimeoutsBeginAnewAtASecondReturnToo(t *testing.T) {
	var g growth
	g.restart(24)
	knownbug.Expect(t, 767, !g.restart(48), "they stay as they have grown in 24 rounds")
}

// Were a slow check thrown away, a few would use up the height's budget, and the block would wait for a third of the turns.
func TestABlockIsNotRefusedBecauseItsVotersOwnProversAreSlow(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.checking.Store(int64(5 * chain.ProposeTimeout(c.Genesis, 0)))
	c.advance(2, c.seats...)
	height := int64(c.seats[0].height())
	c.advance(2, c.seats...)
	for _, s := range c.seats {
		if c.hasSigned(s.index, step{height + 1, 1, cmtproto.PrevoteType}) {
			t.Errorf("builder %d needed a second round", s.index)
		}
	}
}
