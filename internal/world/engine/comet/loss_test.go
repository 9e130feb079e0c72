package comet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/set"
)

// An item's expiry rises with its nonce.
const earlier, doomed, later = 1, 2, 3

// livingFor returns the nonce of an item that expires so long from now, however long the test has taken to get here.
func (c *council) livingFor(life time.Duration) int {
	const most = 60_000 // for a segment of the first ticks
	return min(most, int(c.now().Add(life)-c.Body(0).Expiry()))
}

func (c *council) stopAll() {
	for _, s := range c.seats {
		s.stop()
	}
}

// lose deletes a file of a builder that is down.
func (s *seat) lose(folder string, height uint64) {
	files := fixture.Must(store.OpenBatches(s.disk, folder))
	files.Discard(height)
	if err := files.Close(); err != nil {
		s.t.Fatal(err)
	}
}

// includeDoomed runs the chain a little beyond the batch with the doomed item, and returns that batch's height.
func (c *council) includeDoomed() uint64 {
	c.start()
	c.offer(c.Segment(fixture.Tick, 0, doomed))
	c.seats[0].awaitIncluded(doomed)
	c.advance(2, c.seats...)
	return c.seats[0].inclusions()[c.Body(doomed).ID()][0]
}

// wantResumed submits the doomed item again, with one that a lost batch may have had and one that it can't have.
// The former is barred if the tags of some height are lost too, and only then.
func (c *council) wantResumed(lost, barred uint64) {
	c.t.Helper()
	c.offer(c.Segment(fixture.Tick+1, 1, earlier, doomed, later))
	for _, s := range c.seats {
		s.awaitIncluded(later)
		out, bar := []int{earlier, doomed}, chain.Loss{Height: barred, Until: c.Body(doomed).Expiry()}
		if barred == 0 {
			s.awaitIncluded(earlier)
			out, bar = []int{doomed}, chain.Loss{}
		}
		if said := s.validator.Tip().Head.Barred; said != bar {
			c.t.Errorf("the chain bars %+v, want %+v", said, bar)
		}
		for _, nonce := range out {
			for _, height := range s.inclusions()[c.Body(nonce).ID()] {
				if height > lost {
					c.t.Errorf("item %d is in batch %d, after the loss of batch %d", nonce, height, lost)
				}
			}
		}
		if said, want := s.validator.Tip().Head.Lost, (chain.Loss{Height: lost, Until: c.Body(doomed).Expiry()}); said != want {
			c.t.Errorf("the chain says that it lost %+v, want %+v", said, want)
		}
	}
}

func TestTheChainGoesOnWithoutWhatEveryBuilderHasLost(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"/batches", "/notices"} {
		t.Run(folder[1:], func(t *testing.T) {
			c := newCouncil(t, 4)
			lost := c.includeDoomed()
			c.stopAll()
			for _, s := range c.seats {
				s.lose(folder, lost)
			}
			c.start()
			c.wantResumed(lost, map[string]uint64{"/notices": lost}[folder])

			// A builder that starts afterwards must not wait for it either, and must agree.
			c.seats[0].stop()
			c.seats[0].start()
			c.seats[3].stop()
			c.advance(2, c.seats[:3]...)
		})
	}
}

func TestABatchThatTurnsUpInTimeIsNotGivenUp(t *testing.T) {
	c := newCouncil(t, 4)
	lost := c.includeDoomed()
	c.stopAll()
	var held atomic.Bool
	held.Store(true)
	for _, s := range c.seats[:3] {
		s.lose("/batches", lost)
		s.wrap = func(app chain.App) chain.App {
			return hooked{App: app, propose: func(ctx context.Context, lead time.Duration) (*chain.Block, error) {
				if held.Load() {
					return nil, errors.New("not yet")
				}
				return app.Propose(ctx, lead)
			}}
		}
		s.start()
	}
	for _, s := range c.seats[:3] {
		c.await("it to skip the batch", func() bool { return s.height() > lost })
	}
	c.seats[3].start()
	c.advance(1, c.seats...) // only the fourth proposes, and it has lost nothing
	held.Store(false)
	c.offer(c.Segment(fixture.Tick+1, 1, earlier, doomed))
	c.seats[0].awaitIncluded(earlier)
	if heights := c.seats[0].inclusions()[c.Body(doomed).ID()]; len(heights) != 1 || heights[0] != lost {
		t.Errorf("the item of batch %d is in %v", lost, heights)
	}
}

// With shards a relay has only a part of each notice.
func TestWithEveryDiskLostBuildersGoOnFromAPartOfANotice(t *testing.T) {
	c := newCouncil(t, 1)
	only := c.seats[0]
	c.includeDoomed()
	only.stop()
	heard := only.validator.Tip()
	c.tip = fixture.Must(chain.OpenPart(heard.Part(1), 1, c.verifier))
	c.witnessed.Store(true)
	// No copy is left of what it signed above that. At or below it, the council fails the test on a second signature.
	maps.DeleteFunc(c.signed, func(at signature, _ bool) bool { return uint64(at.Height) > heard.Height() })
	only.wipe()
	only.start()
	c.wantResumed(heard.Height(), heard.Height()-1) // the last batch is empty, so that part has all its tags
}

// This is one procedure in docs/operations.md.
func TestOperatorsReleaseBuildersThatAreLockedOnALostBlock(t *testing.T) {
	t.Parallel()
	t.Run("two are", func(t *testing.T) { lockAndRelease(t, 2) })
	t.Run("three are, which decides it", func(t *testing.T) { lockAndRelease(t, 3) })
}

func TestBuildersThatAreLockedGoOnThoughEveryLogIsLost(t *testing.T) {
	t.Parallel()
	for name, locks := range map[string]int32{"two are": 2, "three are, which decides it": 3} {
		t.Run(name, func(t *testing.T) {
			c, height := lockedCouncil(t, locks)
			c.restartWithNoLogs(func(*seat) {})
			c.await("the height that they were locked at", func() bool { return c.hearsay().Tip.Height() >= uint64(height) })
		})
	}
}

// lockedCouncil cuts every link as soon as so many builders have precommitted a block.
func lockedCouncil(t *testing.T, locks int32) (*council, int64) {
	c := newCouncil(t, 4)
	c.witnessed.Store(true)
	c.includeDoomed()
	height := int64(c.hearsay().Tip.Height()) + 3
	var locked atomic.Int32
	enough := make(chan struct{})
	c.watch(func(_ int, p signState) {
		if p.Lock.Height == height && p.Lock == p.Last {
			if locked.Add(1) == locks {
				c.isolate(0, 1, 2, 3)
				close(enough)
			}
			<-enough
		}
	})
	<-enough
	return c, height
}

func (c *council) restartWithNoLogs(lose func(*seat)) {
	c.stopAll()
	c.watch(nil)
	c.isolate()
	for _, s := range c.seats {
		s.dir = c.t.TempDir()
		lose(s)
	}
	c.start()
}

// forgetLockedBlock leaves a stopped builder's record as one is that was made again from what a witness showed.
func (s *seat) forgetLockedBlock() {
	state, cell := s.engine.signed, fixture.Must(store.OpenCell(s.disk, "/signed"))
	state.Endorsement = nil
	if err := errors.Join(cell.Save(fixture.Must(json.Marshal(state))), cell.Close()); err != nil {
		s.t.Fatal(err)
	}
}

func lockAndRelease(t *testing.T, locks int32) {
	c, height := lockedCouncil(t, locks)
	c.restartWithNoLogs((*seat).forgetLockedBlock)
	c.await("a builder to say why it can't vote", func() bool {
		return slices.ContainsFunc(c.seats, func(s *seat) bool {
			why := s.engine.Silent()
			return strings.HasPrefix(why, Bound) && strings.Contains(why, "release them")
		})
	})
	c.outwait()
	knownbug.Expect(t, 56, c.hearsay().Tip.Height() < uint64(height), "every builder is up, and the chain waits for operators at height %d", height)
	c.restartWithNoLogs(func(s *seat) {
		maps.DeleteFunc(c.signed, func(at signature, _ bool) bool { return at.Height >= height }) // on purpose
		if err := s.disk.RemoveAll("/signed"); err != nil {
			t.Fatal(err)
		}
	})
	c.offer(c.Segment(fixture.Tick+1, 1, earlier, doomed))
	c.seats[0].awaitIncluded(earlier)
	if heights := c.seats[0].inclusions()[c.Body(doomed).ID()]; len(heights) != 1 {
		t.Errorf("an item is in batches %v", heights)
	}
}

// This is the other. A hostile builder need only keep quiet to be gone for good, and nobody else has its key.
func TestOperatorsGiveUpOnABuilderThatNeverTestifies(t *testing.T) {
	c := newCouncil(t, 4)
	c.witnessed.Store(true)
	c.includeDoomed()
	wiped, gone := c.seats[0], c.seats[3]
	gone.stop()
	c.advance(2, c.seats[:3]...)
	wiped.stop()
	wiped.wipe()
	c.wantSilent("not heard from: [3]; bring those back, or if they are gone for good, see --give-up-on", wiped)

	wiped.stop()
	c.forgetUnwitnessed(wiped, c.seats[1])
	wiped.absent = []int{gone.index}
	wiped.start()
	c.offer(c.Segment(fixture.Tick+1, 1, earlier, doomed))
	wiped.awaitIncluded(earlier)
	if heights := c.seats[1].inclusions()[c.Body(doomed).ID()]; len(heights) != 1 {
		t.Errorf("an item is in batches %v", heights)
	}
}

func TestGivingUpOnBuildersStillLeavesAQuorumToHear(t *testing.T) {
	r := newRecovery(signState{Doubt: "its disk has no record of votes"}, 4, 0)
	r.absent = []int{2, 3}
	r.hear(1, findings{life: 1}, time.Unix(0, 0), time.Unix(0, 0))
	if r.judge(true, fixture.Now, set.DefaultCadence).silent == "" {
		t.Error("it would sign on the word of one other builder")
	}
}

// fullDisk is an App whose Finalize fails while it is full.
type fullDisk struct {
	chain.App
	full *atomic.Bool
}

func (d fullDisk) Finalize(n *chain.Notice) error {
	if d.full.Load() {
		return syscall.ENOSPC
	}
	return d.App.Finalize(n)
}

func TestABuilderWithAFullDiskSaysSo(t *testing.T) {
	c := newCouncil(t, 1)
	only := c.seats[0]
	var full atomic.Bool
	only.wrap = func(app chain.App) chain.App { return fullDisk{app, &full} }
	c.start()
	full.Store(true)
	c.await("its reason", func() bool { return strings.Contains(only.engine.Silent(), syscall.ENOSPC.Error()) })
	full.Store(false)
	c.advance(2, only)
	if why := only.engine.Silent(); why != "" {
		t.Errorf("it votes again, and says %q", why)
	}
}

func TestAFailureOfCometBFTsLogIsToldWithoutItsStack(t *testing.T) {
	var logged strings.Builder
	var cause error
	log := logger{slog.New(slog.NewTextHandler(&logged, nil)), func(err error) { cause = err }}
	panicked := "failed to write " + strings.Repeat("vote ", 1000) + ": " + syscall.ENOSPC.Error()
	log.With("module", "consensus").Error("CONSENSUS FAILURE!!!", "err", panicked, "stack", "goroutine 1")
	if logged.Len() > 0 || cause == nil || !strings.HasSuffix(cause.Error(), syscall.ENOSPC.Error()) || len(cause.Error()) > 300 {
		t.Errorf("it logged %q, and gave the cause as %v", logged.String(), cause)
	}
}

// Their ledgers still have its items, so at first they refuse to give it up, and neither pair is a quorum.
func TestBuildersThatKeptRunningAgreeThatABatchIsLost(t *testing.T) {
	c := newCouncil(t, 4)
	lost := c.includeDoomed()
	c.advance(keptBlocks, c.seats...) // until nobody has it in memory
	for _, s := range c.seats[2:] {
		s.stop()
		s.lose("/batches", lost)
	}
	for _, s := range c.seats[:2] {
		s.batches.Discard(lost)
	}
	for _, s := range c.seats[2:] {
		s.start()
	}
	c.wantResumed(lost, 0)
}

func TestABuilderSignsNoStepTwiceThoughEveryCopyOfItsVoteIsLost(t *testing.T) {
	c := newCouncil(t, 2)
	first := step{Height: 1, Kind: cmtproto.PrevoteType}
	prevote := func() []byte {
		cast := make(chan []byte, 1)
		c.watch(func(builder int, p signState) {
			if builder == 0 && p.Last == first {
				c.isolate(0, 1) // so that nothing is decided
				cast <- p.Votes[0].Signature
			}
		})
		c.isolate()
		for _, s := range c.seats {
			s.wipe()
			s.start()
		}
		c.await("its first prevote", func() bool { return len(cast) > 0 })
		c.stopAll()
		clear(c.signed) // or the council would fail the test itself
		return <-cast
	}
	knownbug.Expect(t, 90, !bytes.Equal(prevote(), prevote()), "builder 0 has signed two prevotes at %+v", first)
}
