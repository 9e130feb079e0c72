//go:build !realtime && sweeps

package comet

import (
	"context"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// A row is a council whose first turns at one height are all a minority's.
type row struct {
	*council
	height   uint64
	honest   []*seat
	traitors []*traitor // in the order of their turns
	stalled  atomic.Bool
}

// stalling stands for a voter to which the traitors send a block's segments, and for most, too late.
type stalling struct {
	chain.App
	*row
	index int
}

func (s stalling) Vet(ctx context.Context, p chain.Proposal) error {
	if p.Head.Height != s.height || p.Round >= len(s.traitors) {
		return s.App.Vet(ctx, p)
	}
	s.stalled.Store(true)
	deadline, _ := ctx.Deadline()
	if s.index%2 == 0 && wait.For(ctx, time.Until(deadline)-10*time.Millisecond) {
		return nil // so the prevotes are split
	}
	<-ctx.Done()
	return ctx.Err()
}

func newRow(t *testing.T, builders int, interval time.Duration) *row {
	r := &row{height: 3, council: councilOf(t, builders, nil, func(g *genesis.Genesis) { g.BlockIntervalMs = interval.Milliseconds() })}
	r.lag = 100 * time.Millisecond
	for _, s := range r.seats {
		s.wrap = func(app chain.App) chain.App { return stalling{app, r, s.index} }
	}
	r.start()
	r.await("the block before", func() bool {
		return !slices.ContainsFunc(r.seats, func(s *seat) bool { return s.height() < r.height-1 })
	})
	for i, builder := range chain.Turns(r.seats[0].roster.Current(), r.height) {
		if i < builders-chain.Quorum(builders) {
			r.traitors = append(r.traitors, r.seats[builder].turn())
		} else {
			r.honest = append(r.honest, r.seats[builder])
		}
	}
	return r
}

// play has each traitor act in its turn, and returns how long an item waits that has just missed the block before.
func (r *row) play(act func(*traitor, *cstypes.RoundState)) time.Duration {
	var acting sync.WaitGroup
	defer acting.Wait()
	for next, began := 0, time.Now(); r.honest[0].height() < r.height; time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 10*time.Minute {
			r.t.Fatal("no block has come")
		}
		if at := r.signedUpTo(); next < len(r.traitors) && at >= next-1 {
			if turn := r.honest[0].round(); turn.Height == int64(r.height) && int(turn.Round) == next && turn.Step == cstypes.RoundStepPropose {
				h := r.traitors[next]
				acting.Go(func() { act(h, turn) })
				next++
			}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.heads[r.height].Date().Sub(r.heads[r.height-1].Date()) + r.Genesis.Tick().Of(genesis.Delivery)
}

// signedUpTo is the latest round that the first honest builder has precommitted in. While it vets, nobody can look at its state.
func (r *row) signedUpTo() int {
	round := int32(0)
	for r.hasSigned(r.honest[0].index, step{int64(r.height), round, cmtproto.PrecommitType}) {
		round++
	}
	return int(round) - 1
}

// useEveryTimeout proposes just in time a block that voters then wait for, and votes so that neither vote has a majority.
func (r *row) useEveryTimeout(h *traitor, turn *cstypes.RoundState) {
	like := r.honest[0]
	timeout := like.engine.latest.Load().config.Propose(turn.Round) - 4*r.lag
	parts, id := partsOf(h.blockOf(like, turn, -timeout), 0)
	for _, s := range r.honest {
		h.send(s, consensus.DataChannel, &cmtcons.Proposal{Proposal: *types.NewProposal(turn.Height, turn.Round, -1, id).ToProto()})
	}
	time.Sleep(timeout)
	h.propose(turn, parts, id, r.honest...)
}

func TestNoMinoritysTurnsOutlastADefaultLife(t *testing.T) {
	debug.SetGCPercent(50) // the councils hold 3 GB, and with the tests' usual growth the process takes 16
	for name, c := range map[string]struct {
		builders int
		interval time.Duration
		silent   bool
	}{
		"13 of 40 are silent":          {40, 10 * time.Second, true},
		"13 of 40 use every timeout":   {40, 10 * time.Second, false},
		"7 of 22 use every timeout":    {22, 10 * time.Second, false},
		"4 of 13, in longer intervals": {13, 25 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRow(t, c.builders, c.interval)
			act := r.useEveryTimeout
			if c.silent {
				act = func(*traitor, *cstypes.RoundState) {}
			}
			waited := r.play(act)
			t.Logf("an item waits for %v, and the last round is %d", waited, r.signedUpTo())
			if waited > chain.OutlivesHalts {
				t.Errorf("an item waits for %v, and lives for %v", waited, chain.OutlivesHalts)
			}
			if last := r.signedUpTo(); last != len(r.traitors) || r.stalled.Load() == c.silent {
				t.Errorf("round %d had the block, after %d hostile turns; voters were stalled: %v", last, len(r.traitors), r.stalled.Load())
			}
		})
	}
}
