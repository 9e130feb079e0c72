package comet

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
)

// refusing is an App that stores no batch which a function turns down.
type refusing struct {
	chain.App
	refuses func(chain.Proposal) bool
}

func (r refusing) Vet(ctx context.Context, p chain.Proposal) error {
	if r.refuses(p) {
		return errors.New("no builder supplied the batch")
	}
	return r.App.Vet(ctx, p)
}

// haltOneVoteShort leaves a block with three prevotes and two precommits. Builder 2 is down without having cast the third, and builder 3 has been down throughout.
func haltOneVoteShort(t *testing.T) (c *council, height uint64) {
	c = newCouncil(t, 4)
	c.witnessed.Store(true)
	var stallAt atomic.Int64
	stalled := make(chan struct{})
	c.seats[2].tune = func(e *Engine) { e.Signed = noPrecommit{e.Signed, &stallAt, sync.OnceFunc(func() { close(stalled) })} }
	c.start()
	c.seats[3].stop()
	c.advance(2, c.seats[:3]...)
	height = c.hearsay().Tip.Height() + 3
	stallAt.Store(int64(height))
	<-stalled
	c.await("two precommits", func() bool {
		return !slices.ContainsFunc(c.seats[:2], func(s *seat) bool { return len(listOf(s.round().Votes.Precommits(s.round().Round))) < 2 })
	})
	c.seats[2].stop()
	c.seats[2].tune = nil
	return c, height
}

// noPrecommit is a record of votes that takes no lock at a height.
type noPrecommit struct {
	Cell
	height  *atomic.Int64
	refused func()
}

func (n noPrecommit) Save(encoded []byte) error {
	var p signState
	if err := json.Unmarshal(encoded, &p); err != nil {
		return err
	}
	if p.Lock.Kind == cmtproto.PrecommitType && p.Lock.Height == n.height.Load() {
		n.refused()
		return errors.New("the disk has failed")
	}
	return n.Cell.Save(encoded)
}

func TestAnUndecidedBatchOutlivesDisksThatAreLostOneByOne(t *testing.T) {
	c, height := haltOneVoteShort(t)
	for _, i := range []int{2, 0, 1} {
		s := c.seats[i]
		s.stop()
		s.wipe()
		c.outwait() // so that it finds the proposal too old
		s.start()
		c.outwait()
	}
	if tip := c.hearsay().Tip.Height(); tip >= height {
		t.Fatalf("the chain has reached %d without a quorum", tip)
	}
	c.seats[3].start()
	c.advance(3, c.seats...)
	for _, s := range c.seats {
		if lost := s.validator.Tip().Head.Lost; !s.batches.Has(height) || lost.Height != 0 {
			t.Errorf("builder %d has %v, and the chain has lost %+v, want batch %d", s.index, s.batches.Heights(), lost, height)
		}
	}
}

func TestNoBuilderPrecommitsABlockWhoseBatchItLacks(t *testing.T) {
	c, height := haltOneVoteShort(t)
	var supplied atomic.Bool
	last := c.seats[3]
	last.wrap = func(app chain.App) chain.App {
		return refusing{app, func(chain.Proposal) bool { return !supplied.Load() }}
	}
	last.start()
	c.await("it to say why it can't vote", func() bool {
		return strings.HasPrefix(last.engine.Silent(), Bound) || c.hearsay().Tip.Height() >= height
	})
	if c.outwait(); c.hearsay().Tip.Height() >= height {
		t.Fatalf("batch %d is decided by the vote of a builder that lacks it", height)
	}
	supplied.Store(true)
	c.advance(2, c.seats[0], c.seats[1], last)
}
