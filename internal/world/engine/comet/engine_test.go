package comet

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/zeebo/blake3"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/validator"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

func TestEachItemIsIncludedOnceAndOnEveryDisk(t *testing.T) {
	c := newCouncil(t, 4)
	c.seats[2].blind, c.seats[3].blind = true, true // no quorum without fetching bodies
	c.offer(c.Segment(fixture.Tick, 0, 1, 2), c.Segment(fixture.Tick, 1, 2, 3))
	c.start()
	c.seats[0].awaitIncluded(3)
	c.offer(c.Segment(fixture.Tick+1, 0, 3, 4))
	for _, s := range c.seats {
		s.awaitIncluded(4)
		inclusions := s.inclusions()
		for nonce := 1; nonce <= 4; nonce++ {
			if heights := inclusions[c.Body(nonce).ID()]; len(heights) != 1 {
				t.Errorf("builder %d has item %d at heights %v, want one", s.index, nonce, heights)
			}
		}
	}
}

func TestOneBuilderIsAChainByItself(t *testing.T) {
	c := newCouncil(t, 1)
	only := c.seats[0]
	c.start()
	c.advance(2, only)
	only.stop()
	only.start()
	c.offer(c.Segment(fixture.Tick, 0, 1))
	only.awaitIncluded(1)
}

// hooked is an App with some of its calls watched or replaced.
type hooked struct {
	chain.App
	propose func(context.Context, time.Duration) (*chain.Block, error)
	vetted  func(chain.Proposal, error)
}

func (h hooked) Propose(ctx context.Context, lead time.Duration) (*chain.Block, error) {
	if h.propose != nil {
		return h.propose(ctx, lead)
	}
	return h.App.Propose(ctx, lead)
}

func (h hooked) Vet(ctx context.Context, p chain.Proposal) error {
	err := h.App.Vet(ctx, p)
	if h.vetted != nil {
		h.vetted(p, err)
	}
	return err
}

// cutAtFirstLock isolates everybody at the moment that one builder has signed a
// precommit for a block, which it is then bound to and has not sent. It returns
// that builder, and the step.
func (c *council) cutAtFirstLock() (locked *seat, lock step) { return c.cutAtFirstLockFrom(0)() }

// cutAtFirstLockFrom lets the heights below pass, and returns a function that waits for the cut.
func (c *council) cutAtFirstLockFrom(height int64) func() (*seat, step) {
	var locked *seat
	var lock step
	var once sync.Once
	cut := make(chan struct{})
	c.watch(func(builder int, p signState) {
		if p.Last == p.Lock && p.Lock.Height >= height {
			once.Do(func() {
				c.partition(func(int, int) bool { return true })
				locked, lock = c.seats[builder], p.Lock
				close(cut)
			})
		}
	})
	return func() (*seat, step) {
		<-cut
		return locked, lock
	}
}

func TestABlockLockedBeforeACutIsFinalizedLongAfter(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.advance(1, c.seats...)
	late := c.seats[3]
	late.stop()
	c.advance(1, c.seats[:3]...)
	locked, lock := c.cutAtFirstLock()

	// A minute on, one of the three that voted for the block is gone, and the
	// chain needs the vote of a builder that has never seen it.
	c.seats[(locked.index+1)%3].stop()
	sealedBy := c.now()
	c.skipped.Add(time.Minute.Milliseconds())
	late.deaf.Store(true)
	late.start()
	c.isolate()
	// It hears of that round's prevotes before the block, so it cannot lock on it, and has to vet it.
	prevotes := locked.engine.latest.Load().consensus.GetRoundState().Votes.Prevotes(lock.Round).List()
	c.await("it to pass the round", func() bool {
		if session := late.engine.latest.Load(); session != nil && session.ctx.Err() == nil {
			for _, vote := range prevotes {
				_, _ = session.consensus.AddVote(&vote, "test")
			}
		}
		return c.hasSigned(late.index, lock)
	})
	late.deaf.Store(false)
	c.advance(2, locked, late)
	c.mu.Lock()
	defer c.mu.Unlock()
	if head := c.heads[uint64(lock.Height)]; head.Time > sealedBy {
		t.Errorf("batch %d was sealed %v after the cut; want the one that a builder was locked on", head.Height, head.Time.Sub(sealedBy))
	}
}

func TestEverybodyLosesPowerBetweenPrevoteAndCommit(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.advance(1, c.seats...)
	c.cutAtFirstLock()
	for _, s := range c.seats {
		s.stop()
	}
	c.skipped.Add((10 * time.Second).Milliseconds())
	c.isolate()
	c.start()
	c.advance(3, c.seats...)
}

// The nonces of the items that a hostile proposer plays with.
const includedItem, freshItem, expiredItem = 1, 2, -59_999

func (c *council) draft(ledger *chain.Ledger, a proof.Aggregate) *chain.Block {
	return &fixture.Must(ledger.Draft(c.ID, chain.LimitsOf(c.Genesis), 0, a)).Block
}

// unsettledTick is another at each height. An honest block settles a segment that was offered, and the next attempt needs one that builders still hold.
func unsettledTick(l *chain.Ledger) set.Tick { return fixture.Tick + set.Tick(l.Tip().Height) }

// Each of hostileBlocks is given a ledger that is at the tip and has forgotten every item.
var hostileBlocks = map[string]struct {
	want  error
	block func(*council, *chain.Ledger) *chain.Block
}{
	"forged": {proof.ErrInvalid, func(c *council, l *chain.Ledger) *chain.Block {
		a := c.prove()
		a.Set = fixture.Must(set.Of(c.Segment(fixture.Tick+1, 0, freshItem)))
		return c.draft(l, a)
	}},
	"unavailable": {validator.ErrUnavailable, func(c *council, l *chain.Ledger) *chain.Block {
		return c.draft(l, c.prove(c.Segment(fixture.Tick+1, 0, freshItem)))
	}},
	"repeated": {validator.ErrNotDerived, func(c *council, l *chain.Ledger) *chain.Block {
		again := c.Segment(unsettledTick(l), 0, includedItem)
		c.offer(again)
		return c.draft(l, c.prove(again))
	}},
	"expired": {validator.ErrNotDerived, func(c *council, l *chain.Ledger) *chain.Block {
		stale := c.Segment(unsettledTick(l), 0, expiredItem)
		c.offer(stale)
		b := c.draft(l, c.prove(stale))
		id := c.Body(expiredItem).ID()
		b.Head.Items, b.Head.Included = 1, blake3.Sum256(id[:])
		return b
	}},
	"misordered": {batch.ErrOrder, func(c *council, l *chain.Ledger) *chain.Block {
		b := c.draft(l, c.prove())
		b.Order.Top = []item.ID{c.Body(includedItem).ID()} // whoever executed it would do so twice
		b.Head.Order = chain.HashOf(b.Order)
		return b
	}},
	"postdated": {validator.ErrUntimely, func(c *council, l *chain.Ledger) *chain.Block {
		later := c.now().Add(time.Minute)
		return c.draft(l, proof.Aggregate{Cutoff: later, Proof: fixture.Must(c.Prover.Fold(proof.Fold{Cutoff: later}))})
	}},
}

func TestAProposerKnowsWhenTheOneBeforeItWasUnavailable(t *testing.T) {
	c := newCouncil(t, 4)
	var hostile atomic.Bool
	hostile.Store(true)
	c.seats[0].wrap = func(app chain.App) chain.App {
		return hooked{App: app, propose: func(ctx context.Context, lead time.Duration) (*chain.Block, error) {
			if !hostile.Load() || app.Tip() == nil {
				return app.Propose(ctx, lead)
			}
			var ledger chain.Ledger
			ledger.Apply(app.Tip().Head, new(batch.Batch))
			draft, err := ledger.Draft(c.ID, chain.LimitsOf(c.Genesis), 0, c.prove(c.Segment(fixture.Tick, 0, 1)))
			if err != nil {
				return nil, err
			}
			return &draft.Block, nil
		}}
	}
	c.start()
	cautious := func() bool { return slices.ContainsFunc(c.seats[1:], func(s *seat) bool { return s.cautious.Load() }) }
	c.await("a cautious proposal", cautious)
	hostile.Store(false)
	c.await("the caution to end", func() bool { return !cautious() })
}

// halt cuts builders 0 and 1 off from 2 and 3, and waits until each one's last
// vote has reached its partner. It returns the step of builder 0's.
func (c *council) halt() step {
	c.partition(func(a, b int) bool { return a/2 != b/2 })
	heard := func() (steps [4]step) {
		for i, s := range c.seats {
			for _, vote := range c.seats[i^1].engine.latest.Load().signedBy(s.engine.self).Votes {
				steps[i] = stepOf(vote)
			}
		}
		return steps
	}
	var last [4]step
	c.await("the chain to halt", func() bool {
		last = heard()
		time.Sleep(2 * chain.ProposeTimeout(c.Genesis, int(last[0].Round)))
		return !slices.Contains(last[:], step{}) && last == heard()
	})
	return last[0]
}

// The council fails any test in which a builder signs twice at one step. Here
// the builder forgets in mid-height, while the others wait for its vote.
func TestABuilderThatForgetsDoesNotSignTwice(t *testing.T) {
	for _, name := range []string{"wiped", "rolled back"} {
		t.Run(name, func(t *testing.T) {
			c := newCouncil(t, 4)
			c.start()
			c.advance(1, c.seats...)
			forgetful := c.seats[0]
			backup := forgetful.disk.CrashClone(vfs.CrashCloneCfg{})
			c.advance(2, c.seats...)

			stuckAt := c.halt()
			forgetful.stop()
			if forgetful.wipe(); name == "rolled back" {
				forgetful.disk = backup
			}
			forgetful.start()
			c.isolate()
			c.await("it to vote again", func() bool { return c.signedAbove(0, uint64(stuckAt.Height)) })

			c.seats[3].stop() // and now the chain cannot do without it
			c.advance(2, c.seats[:3]...)
		})
	}
}

func TestAWipedBuilderThatCannotAskEverybodyWaitsForTheChainToPass(t *testing.T) {
	c := newCouncil(t, 7)
	c.start()
	c.advance(1, c.seats...)
	c.seats[6].stop()
	c.seats[0].stop()
	tip := c.seats[0].height()
	c.seats[0].wipe()
	c.seats[0].start()
	c.await("it to vote again", func() bool { return c.signedAbove(0, tip+2) })
}

func TestTwoWipedBuildersOfFourRestartAHaltedChain(t *testing.T) {
	for name, second := range map[string]int{"each leaves a witness": 2, "each was the other's only witness": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCouncil(t, 4)
			c.start()
			c.advance(1, c.seats...)
			c.halt()
			wiped := []*seat{c.seats[0], c.seats[second]}
			for _, s := range wiped {
				s.stop()
				s.wipe()
			}
			if second == 1 {
				// No copy of their last votes is left, so nothing can keep them from
				// that step. The chain must still go on, and must not fork.
				c.mu.Lock()
				maps.DeleteFunc(c.signed, func(at signature, _ bool) bool { return at.builder <= 1 })
				c.mu.Unlock()
			}
			for _, s := range wiped {
				s.start()
			}
			c.isolate()
			c.advance(2, c.seats...)
		})
	}
}

func TestAWipedBuilderStaysSilentWhileAnAbsentOneMayHoldItsVote(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.advance(1, c.seats...)
	wiped, absent := c.seats[0], c.seats[3]
	wiped.stop()
	absent.stop()
	var signed atomic.Bool
	c.watch(func(builder int, _ signState) { signed.CompareAndSwap(false, builder == wiped.index) })
	wiped.wipe()
	wiped.start()
	c.await("it to catch up", func() bool { return wiped.height() > 0 })
	if c.outwait(); signed.Load() {
		t.Error("it signed")
	}
	absent.start()
	c.advance(2, c.seats...)
	c.await("it to vote again", signed.Load)
}

// keepOne has a builder prune all that it may, as if each batch had long been served.
func (s *seat) keepOne() { s.keep, s.firm, s.served = 1, math.MaxUint64, true }

func TestABuilderJoinsAfterPruning(t *testing.T) {
	c := newCouncil(t, 4)
	old, joiner := c.seats[:3], c.seats[3]
	for _, s := range old {
		s.keepOne()
		s.start()
	}
	c.advance(2, old...)
	const later = 830_000 // milliseconds, and the nonce of an item that is alive then
	c.skipped.Add(later)
	c.offer(c.Segment(fixture.Tick+later/500, 0, later))
	for _, s := range old {
		s.awaitIncluded(later)
	}
	c.advance(keptBlocks+2, old...)
	for _, s := range old {
		if first := s.batches.Heights()[0]; first == 1 {
			t.Fatalf("builder %d has pruned nothing", s.index)
		}
	}

	joiner.start()
	c.advance(1, c.seats...)
	c.await("it to vote", func() bool { return c.signedAbove(joiner.index, 0) })
	// Only a joiner that knows what was included can agree on the next batch.
	old[0].stop()
	c.offer(c.Segment(fixture.Tick+later/500+1, 1, later, later+1))
	joiner.awaitIncluded(later + 1)
	if heights := joiner.inclusions()[c.Body(later).ID()]; len(heights) != 1 {
		t.Errorf("the joiner has the earlier item at heights %v, want one", heights)
	}
}

func TestAWipedBuilderFetchesAllThatStoriesMayDependOn(t *testing.T) {
	c := newCouncil(t, 4)
	for _, s := range c.seats {
		s.keepOne()
	}
	c.start()
	for _, skipped := range []int64{830_000, 200_000} { // past the stories' retention, and then past the horizon alone
		c.advance(2, c.seats...)
		c.skipped.Add(skipped)
	}
	c.advance(keptBlocks+2, c.seats...)
	oldest, wiped := c.seats[0].batches.Heights()[0], c.seats[3]
	if oldest == 1 {
		t.Fatal("nothing was pruned")
	}
	wiped.stop()
	wiped.wipe()
	wiped.start()
	c.advance(1, c.seats...)
	var h validator.History
	c.await("its backfill to end", func() bool {
		h = wiped.validator.History()
		return h.Filling == 0 && len(h.Heights) > 0
	})
	if h.Heights[0] != oldest || h.Wanted != oldest {
		t.Errorf("it has the batches from %d and wants those from %d, where the others keep them from %d", h.Heights[0], h.Wanted, oldest)
	}
}

// The chain has halted, as it does when disks are full.
func TestABuilderPrunesAsItStarts(t *testing.T) {
	c := newCouncil(t, 1)
	s := c.seats[0]
	c.start()
	c.advance(2, s)
	c.skipped.Add(830_000)
	c.advance(3, s)
	s.stop()
	s.keepOne()
	s.unfed = true
	s.start()
	c.await("it to prune", func() bool { return !s.batches.Has(1) })
}

// Most relays are away, so the chain goes on and nothing is witnessed.
func TestABuilderPrunesNoBatchThatClientsCouldNotFetch(t *testing.T) {
	c := newCouncil(t, 1)
	s := c.seats[0]
	s.keep = 1
	c.start()
	c.advance(2, s)
	c.skipped.Add(830_000)
	if c.advance(3, s); !s.batches.Has(1) {
		t.Error("batch 1 is gone, and was never served")
	}
}

func TestABuilderThatStartsBeforeItsProverGivesNoBatchUp(t *testing.T) {
	c := newCouncil(t, 1)
	s := c.seats[0]
	c.offer(c.Segment(fixture.Tick, 0, 1))
	c.start()
	c.advance(2, s)
	s.stop()
	s.unproven.Store(true)
	s.start()
	c.outwait()
	if h := s.validator.History(); h.Applied > 0 {
		t.Errorf("it has checked no batch, and gone on to height %d", h.Applied)
	}
	s.unproven.Store(false)
	c.advance(1, s)
}

func TestABuilderThatWasCutOffCatchesUp(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.advance(1, c.seats...)
	c.isolate(3)
	c.offer(c.Segment(fixture.Tick, 0, 1))
	c.advance(keptBlocks+3, c.seats[:3]...)
	c.isolate()
	c.advance(1, c.seats...)
	if heights := c.seats[3].batches.Heights(); int(heights[len(heights)-1]) != len(heights) {
		t.Errorf("it has batches %v, want all", heights)
	}
}

func TestAVerifierTakesOnlyWhatAQuorumSigned(t *testing.T) {
	c := newCouncil(t, 4)
	c.offer(c.Segment(fixture.Tick, 0, 1))
	c.start()
	c.advance(1, c.seats...)
	tip := c.seats[0].engine.App.Tip()
	if _, err := chain.OpenNotice(tip.Bytes(), c.verifier); err != nil {
		t.Fatal(err)
	}
	for i := 0; i < len(tip.Bytes()); i += 1 + i/200 {
		altered := slices.Clone(tip.Bytes())
		altered[i] ^= 1
		if _, err := chain.OpenNotice(altered, c.verifier); err == nil {
			t.Errorf("a notice with byte %d changed was taken", i)
		}
	}

	signed := fixture.Must(c.verifier.open(tip.Head, tip.Commit))
	first := slices.IndexFunc(signed.Commit.Signatures, func(s types.CommitSig) bool { return s.Signature != nil })
	signed.Commit.Signatures[first] = types.NewCommitSigAbsent()
	short := slices.Concat(tip.Commit[:32], fixture.Must(signed.ToProto().Marshal()))
	if c.verifier.Verify(tip.Head, short) == nil {
		t.Error("two signatures of four were taken")
	}
	other := fixture.Must(NewVerifier(fixture.NewChain(relays+1, 4, time.Second).Genesis))
	if other.Verify(tip.Head, tip.Commit) == nil {
		t.Error("another network's commit was taken")
	}
}

func TestALockOutlivesTheLog(t *testing.T) {
	var p signState
	p.noteVote(&cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 7, Round: 1, BlockID: cmtproto.BlockID{Hash: []byte("x")}})
	p.noteVote(&cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 7, Round: 2}) // for no block
	for _, c := range []struct {
		height int64
		block  string
		polka  int32
		want   bool
	}{{7, "x", 1, false}, {7, "y", 1, true}, {7, "y", -1, true}, {7, "y", 2, false}, {8, "y", -1, false}} {
		if got := p.forbids(c.height, []byte(c.block), c.polka); got != c.want {
			t.Errorf("%+v: forbidden is %v", c, got)
		}
	}
}
