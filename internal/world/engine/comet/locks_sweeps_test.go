//go:build !realtime && sweeps

package comet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// An alternation is a council in which every second turn at one height is a minority's.
// In each, the traitors have another honest builder lock just as the rest leave the round.
type alternation struct {
	*council
	height   uint64
	honest   []*seat // in the order of their turns
	traitors []*traitor

	after time.Duration // if set, a victim is held until so long after the next proposer's precommit, and not until its proposal
	spent bool          // the budget has no slack
	alone bool          // the victim locks early, and only the next proposer has a quorum's precommits: it and another are held instead
	short bool          // one voter never gets the segments, so honest prevotes make no quorum, and only the endorsement shows the lock
}

func (a *alternation) isHostile(p chain.Proposal) bool {
	return p.Head.Height == a.height && p.Round%2 == 0 && p.Round/2 < len(a.traitors)
}

func (a *alternation) victimIn(round int) *seat { return a.honest[len(a.honest)-1-round/2] }

// drawnOut stands for a voter to which the traitors send a block's segments when they choose, though always within its timeout.
type drawnOut struct {
	chain.App
	*alternation
	self *seat
}

func (d drawnOut) Vet(ctx context.Context, p chain.Proposal) error {
	if !d.isHostile(p) {
		return d.App.Vet(ctx, p)
	}
	for budget, i := &d.self.engine.latest.Load().budget, 0; d.spent && i < 100; i++ {
		budget.Spend(p.Round, chain.OutlivesHalts)
	}
	hold := func(until *seat, round int, kind cmtproto.SignedMsgType) {
		for !d.hasSigned(until.index, step{int64(d.height), int32(round), kind}) && wait.For(ctx, 10*time.Millisecond) {
		}
	}
	deadline, _ := ctx.Deadline()
	switch next, isVictim := d.honest[p.Round/2], d.self == d.victimIn(p.Round); {
	case d.alone && d.self == next:
		hold(d.honest[2], p.Round, cmtproto.PrecommitType)
		wait.For(ctx, d.after)
	case d.alone && d.self == d.honest[1]:
		hold(next, p.Round+1, cmtproto.ProposalType)
	case d.alone:
	case !isVictim:
		wait.For(ctx, time.Until(deadline)/2-8*d.lag) // the other half is for the two waits for votes
		if d.short && d.self == d.victimIn(p.Round+2) {
			return errors.New("its segments did not come")
		}
	case d.after > 0:
		hold(next, p.Round, cmtproto.PrecommitType)
		wait.For(ctx, d.after)
	default:
		hold(next, p.Round+1, cmtproto.ProposalType)
	}
	return d.App.Vet(ctx, p)
}

// A carriage is what an endorsement has to carry, and over what. The zero value has the usual proofs, on a line with no limit.
// A real call first takes three round trips, for TCP, TLS and the hellos.
type carriage struct{ proofBytes, mbit, tripsToDial int }

func newAlternation(t *testing.T, builders int, interval time.Duration, c carriage) *alternation {
	a := &alternation{height: 7, council: councilOf(t, builders, nil, func(g *genesis.Genesis) {
		g.BlockIntervalMs, g.MaxProofBytes = interval.Milliseconds(), c.proofBytes
	})}
	a.lag = 100 * time.Millisecond
	for _, s := range a.seats {
		s.wrap = func(app chain.App) chain.App { return drawnOut{app, a, s} }
		s.tune = func(e *Engine) { // the council's lag is only that of consensus streams
			e.Backbone.HandleLarge(endorsementService, e.maxEndorsementBytes(), func(from int, encoded []byte) ([]byte, error) {
				if time.Sleep(time.Duration(1+2*c.tripsToDial) * a.lag); c.mbit > 0 {
					time.Sleep(time.Duration(8*len(encoded)/c.mbit) * time.Microsecond)
				}
				return e.hearEndorsement(from, encoded)
			})
		}
	}
	a.start()
	for i, builder := range chain.Turns(a.seats[0].roster.Current(), a.height) {
		if i%2 == 0 && i/2 < builders-chain.Quorum(builders) {
			a.traitors = append(a.traitors, a.seats[builder].turn())
		} else {
			a.honest = append(a.honest, a.seats[builder])
		}
	}
	a.await("the block before, by when the traitors have their streams", func() bool { return a.honest[0].height() >= a.height-1 })
	return a
}

// lockOne proposes just in time, and shows the traitors' prevotes for the block only to the round's victim.
func (a *alternation) lockOne(h *traitor, turn *cstypes.RoundState) {
	like, victim := a.honest[0], a.victimIn(int(turn.Round))
	rest := slices.DeleteFunc(slices.Clone(a.honest), func(s *seat) bool { return s == victim })
	timeout := like.engine.latest.Load().config.Propose(turn.Round) - 5*a.lag
	parts, id := partsOf(h.blockOf(like, turn, -timeout), 0)
	time.Sleep(timeout)
	for _, s := range a.honest {
		h.send(s, consensus.DataChannel, &cmtcons.Proposal{Proposal: *types.NewProposal(turn.Height, turn.Round, -1, id).ToProto()})
	}
	for _, voter := range a.traitors {
		voter.vote(turn, cmtproto.PrevoteType, id, victim)
		voter.vote(turn, cmtproto.PrevoteType, types.BlockID{}, rest...)
	}
	h.propose(turn, parts, id, a.honest...)
	time.Sleep(2 * a.lag) // until the victim is checking the block, and asks for nothing
	if a.alone {
		rest = rest[:1]
	}
	for _, voter := range a.traitors {
		voter.vote(turn, cmtproto.PrecommitType, types.BlockID{}, rest...)
	}
}

// play returns how long an item waits for the height's block, and how many rounds that takes.
func (a *alternation) play() (waited time.Duration, rounds int32) {
	s, began := a.honest[0], time.Now()
	for next := 0; s.height() < a.height; time.Sleep(20 * time.Millisecond) {
		for a.hasSigned(s.index, step{int64(a.height), rounds, cmtproto.PrecommitType}) {
			rounds++
		}
		if time.Since(began) > 10*time.Minute {
			a.t.Fatal("no block has come")
		}
		if next < len(a.traitors) && int(rounds) >= 2*next { // while it vets, nobody can look at its state
			if turn := s.round(); turn.Height == int64(a.height) && int(turn.Round) == 2*next && turn.Step == cstypes.RoundStepPropose {
				a.lockOne(a.traitors[next], turn)
				next++
			}
		}
	}
	for a.hasSigned(s.index, step{int64(a.height), rounds, cmtproto.PrecommitType}) {
		rounds++
	}
	return time.Since(began) + a.Genesis.Tick().Of(genesis.Delivery), rounds
}

func TestLocksInEverySecondTurnOutlastNoDefaultLife(t *testing.T) {
	waited, rounds := newAlternation(t, 25, time.Second, carriage{}).play()
	if t.Logf("an item waits for %v, through %d rounds", waited, rounds); waited > chain.OutlivesHalts {
		t.Error("that is longer than a default life")
	}
}

// The victim sees the quorum's prevotes just before the others' precommits, or just after. With no slack, voters don't wait for more precommits.
func TestNoMomentForALockFailsTheNextTurn(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 10 * time.Second} {
		for _, spent := range []bool{false, true} {
			for _, ms := range []time.Duration{1, 40, 80, 120, 200, 300, 450} {
				t.Run(fmt.Sprintf("blocks %v apart, budget spent %t, after %d ms", interval, spent, ms), func(t *testing.T) {
					a := newAlternation(t, 7, interval, carriage{})
					a.after, a.spent = ms*time.Millisecond, spent
					if _, rounds := a.play(); rounds != 2 {
						t.Errorf("the height takes %d rounds, want the hostile one and the next", rounds)
					}
				})
			}
		}
	}
}

func TestAProposerThatLeavesARoundAloneHearsOfItsLock(t *testing.T) {
	for _, spent := range []bool{false, true} {
		t.Run(fmt.Sprintf("budget spent %t", spent), func(t *testing.T) {
			a := newAlternation(t, 7, time.Second, carriage{})
			a.alone, a.after, a.spent = true, 150*time.Millisecond, spent
			if _, rounds := a.play(); rounds != 2 {
				t.Errorf("the height takes %d rounds, want the hostile one and the next", rounds)
			}
		})
	}
}

// The next proposer waits for one round trip, but an endorsement needs a connection of its own.
func TestALockThatMustBeDialledThroughFailsNoHonestTurn(t *testing.T) {
	play := func(t *testing.T, c carriage) int32 {
		a := newAlternation(t, 7, time.Second, c)
		a.after, a.short = 40*time.Millisecond, true
		_, rounds := a.play()
		return rounds
	}
	t.Run("with no handshake", func(t *testing.T) {
		if rounds := play(t, carriage{}); rounds != 2 {
			t.Errorf("the height takes %d rounds, want the hostile one and the next", rounds)
		}
	})
	t.Run("with a handshake", func(t *testing.T) {
		rounds := play(t, carriage{tripsToDial: 3})
		knownbug.Expect(t, 23, rounds > 2, "the height takes %d rounds, with two hostile builders", rounds)
	})
}
