package comet

import (
	"bytes"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// beforeEachWrite calls hook before every change to the builder's disk, syncs included. An error from it fails that.
func (s *seat) beforeEachWrite(hook func(path string) error) {
	s.faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		return hook(op.Path)
	})
}

// At each height a later step of the log fails, until one comes that has no such step.
func TestAnErrorAtAnyStepOfTheLogCostsOnlyTime(t *testing.T) {
	c := newCouncil(t, 3) // whose quorum is all three
	s := c.seats[0]
	var mu sync.Mutex
	var height uint64
	var failing, steps, failures int
	s.beforeEachWrite(func(path string) error {
		if !strings.HasPrefix(path, s.dir) {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		if now := s.height(); now != height {
			height, failing, steps = now, failing+1, 0
		}
		if steps++; steps != failing {
			return nil
		}
		failures++
		return syscall.ENOSPC
	})
	c.start()
	c.await("heights with too few steps", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return failing > failures+3
	})
	c.advance(1, c.seats...)
}

func TestABuilderWhoseLogCannotBeWrittenSaysSoAndThenResumes(t *testing.T) {
	virtual.Exempt() // a write hangs under a mutex, which would stop virtual time
	t.Parallel()
	for name, want := range map[string]error{"full": syscall.ENOSPC, "hung": errHung} {
		t.Run(name, func(t *testing.T) {
			c := newCouncil(t, 3)
			s := c.seats[0]
			var broken, logged atomic.Bool
			s.logTo = lineWatch(func(line string) {
				logged.CompareAndSwap(false, strings.Contains(line, "level=ERROR") && strings.Contains(line, want.Error()))
			})
			s.beforeEachWrite(func(path string) error {
				for broken.Load() && strings.HasPrefix(path, s.dir) {
					if want != errHung {
						return want
					}
					time.Sleep(10 * time.Millisecond)
				}
				return nil
			})
			c.start()
			broken.Store(true)
			defer broken.Store(false)
			c.await("its reason", func() bool { return strings.Contains(s.engine.Silent(), want.Error()) && logged.Load() })
			broken.Store(false)
			c.advance(2, c.seats...)
			c.await("it to have no complaint", func() bool { return s.engine.Silent() == "" })
		})
	}
}

// Consensus waits for the disk before a signature, as a height ends, during a sync in the background, and while the App stores a batch.
func TestEachWriteAtWhichConsensusCanHangIsReported(t *testing.T) {
	virtual.Exempt() // a write hangs under a mutex, which would stop virtual time
	t.Parallel()
	for caller, want := range map[string]error{"beside": errHung, "WriteSync": errHung, "keepSyncing": errHung, "ProcessProposal": errVetHung} {
		t.Run(caller, func(t *testing.T) {
			c := newCouncil(t, 3)
			s := c.seats[0]
			var hung atomic.Bool
			release := make(chan struct{})
			s.beforeEachWrite(func(string) error {
				if bytes.Contains(debug.Stack(), []byte("."+caller)) {
					hung.Store(true)
					<-release
				}
				return nil
			})
			for _, s := range c.seats {
				s.start()
			}
			resume := sync.OnceFunc(func() { close(release) })
			defer resume()
			c.await("its reason", func() bool { return hung.Load() && strings.Contains(s.engine.Silent(), want.Error()) })
			resume()
			c.advance(2, c.seats...)
			c.await("it to have no complaint", func() bool { return s.engine.Silent() == "" })
		})
	}
}

type lineWatch func(string)

func (w lineWatch) Write(line []byte) (int, error) {
	w(string(line))
	return len(line), nil
}

// wantLockedBlock starts a builder alone. It reports whether the disk has a lock above its tip, and fails if the block is not there too.
func (s *seat) wantLockedBlock() bool {
	s.t.Helper()
	signed := (&Engine{Config: Config{Verifier: s.verifier, Signed: fixture.Must(store.OpenCell(s.backup(), "/signed"))}, self: s.engine.self}).load()
	s.start()
	defer s.stop()
	s.await("its session", func() bool { return s.engine.latest.Load() != nil })
	r := s.round()
	if signed.Lock.Height < r.Height {
		return false
	}
	if !r.LockedBlock.HashesTo(signed.Locked) || !r.ValidBlock.HashesTo(signed.Locked) {
		s.t.Errorf("it is locked at %+v, and lacks the block at %d/%d", signed.Lock, r.Height, r.Round)
	}
	return true
}

// The power is cut before every write, sync, rename and deletion of the first two heights, whichever file it is to.
func TestNoPowerLossLeavesALockWithoutItsBlock(t *testing.T) {
	c := newCouncil(t, 3)
	s := c.seats[0]
	var mu sync.Mutex
	var left []*vfs.MemFS
	disk, rng := s.disk, rand.New(rand.NewPCG(1, 1))
	s.beforeEachWrite(func(string) error {
		mu.Lock()
		defer mu.Unlock()
		for _, percent := range []int{0, 50} {
			if s.height() < 2 {
				left = append(left, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rng}))
			}
		}
		return nil
	})
	c.start()
	c.await("two heights", func() bool { return s.height() >= 2 })
	c.stopAll()
	s.faults = nil
	locks := 0
	for _, s.disk = range left {
		if s.wantLockedBlock() {
			locks++
		}
	}
	if locks == 0 {
		t.Errorf("none of %d disks had a lock", len(left))
	}
}

// Only the logs have the block, and all three builders are needed. They go on voting meanwhile, and so write new logs.
func TestALogThatCannotBeReadAtAStartIsReadLater(t *testing.T) {
	c := newCouncil(t, 3)
	awaitCut := c.cutAtFirstLockFrom(2) // before any vote, or the others' precommits could be out already, and the block be decided
	c.start()
	_, lock := awaitCut()
	c.stopAll()
	c.watch(nil)
	var mended atomic.Bool
	for _, s := range c.seats {
		s.forgetLockedBlock()
		s.faults = errorfs.InjectorFunc(func(op errorfs.Op) error {
			if !mended.Load() && op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".wal") {
				return syscall.EMFILE
			}
			return nil
		})
		s.start()
	}
	c.isolate()
	for _, s := range c.seats {
		c.await("it to go on without its log", func() bool {
			if s.engine.latest.Load() == nil {
				return false
			}
			r := s.round() // all three may have precommitted before the cut, and then no other round comes
			return r.Round > lock.Round+1 || r.Step == cstypes.RoundStepCommit
		})
	}
	for _, s := range c.seats {
		if s.height() >= uint64(lock.Height) {
			t.Fatalf("builder %d has the locked height without its log", s.index)
		}
	}
	mended.Store(true)
	c.advance(2, c.seats...)
}

func timeoutEntry(height int64, round int32, step uint32) []byte {
	timeout := &cmtcons.TimeoutInfo{Height: height, Round: round, Step: step}
	return fixture.Must((&cmtcons.WALMessage{Sum: &cmtcons.WALMessage_TimeoutInfo{TimeoutInfo: timeout}}).Marshal())
}

func TestNothingInTheLogKeepsABuilderDownOrLosesItsLockedBlock(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.advance(1, c.seats...)
	locked, lock := c.cutAtFirstLock()
	c.stopAll()
	c.watch(nil)
	for _, s := range c.seats {
		wal := fixture.Must(store.OpenWAL(s.disk, s.dir))
		poison := [][]byte{
			timeoutEntry(lock.Height, 0, 99), // at which CometBFT panics
			timeoutEntry(lock.Height, math.MaxInt32-2, uint32(cstypes.RoundStepPrecommitWait)), // for which it would make every round
			[]byte("no entry at all"),
		}
		records := slices.Concat(poison, fixture.Must(wal.Read(uint64(lock.Height))), poison)
		if err := wal.Replace(uint64(lock.Height), records); err != nil {
			t.Fatal(err)
		}
		s.disk = s.backup()
	}
	locked.wantLockedBlock()
	c.isolate()
	c.start()
	c.advance(2, c.seats...)
}

func (s *seat) logBytes() (n int) {
	for _, e := range s.engine.log.list() {
		n += len(e.encoded)
	}
	return n
}

func TestWhatConsensusRefusesIsNotLogged(t *testing.T) {
	c := newCouncil(t, 3)
	c.start()
	c.advance(1, c.seats...)
	victim, h := c.seats[0], c.seats[2].turn() // and the chain stands still
	c.seats[1].stop()
	at, before := victim.awaitStandstill([]*traitor{h}), victim.logBytes()
	junk := types.NewPartSetFromData(make([]byte, 2<<20), types.BlockPartSizeBytes)
	at.Round += 2
	forged := h.ballot(at, cmtproto.PrevoteType, types.BlockID{})
	forged.Signature = make([]byte, 3309)
	for i := range int(junk.Total()) {
		h.send(victim, consensus.DataChannel, &cmtcons.BlockPart{Height: at.Height, Part: *fixture.Must(junk.GetPart(i).ToProto())})
		h.send(victim, consensus.VoteChannel, &cmtcons.Vote{Vote: forged})
	}
	h.vote(at, cmtproto.PrevoteType, types.BlockID{}, victim)
	c.await("the one true vote", func() bool {
		return slices.ContainsFunc(victim.engine.log.list(), func(e *entry) bool {
			vote := victim.round().Votes.Prevotes(at.Round).GetByIndex(forged.ValidatorIndex)
			return vote != nil && bytes.Contains(e.encoded, vote.Signature)
		})
	})
	if grown := victim.logBytes() - before; grown > 4*voteBytes {
		t.Errorf("the log grew by %d bytes", grown)
	}
}

// Three traitors take one builder through round after round, with a large block in each. They endorse only the first.
func TestALongHaltLeavesFewBlocksInTheLogAndAmongThemTheEndorsedOne(t *testing.T) {
	const rounds, blockBytes = 5 * keptRounds, 256 << 10
	c := newCouncil(t, 4)
	c.start()
	c.advance(1, c.seats...)
	victim, traitors := c.seats[0], []*traitor{c.seats[1].turn(), c.seats[2].turn(), c.seats[3].turn()}
	at := victim.awaitStandstill(traitors)
	all := func(kind cmtproto.SignedMsgType, id types.BlockID) {
		for _, h := range traitors {
			h.vote(at, kind, id, victim)
		}
	}
	for at.Round += 2; at.Round < rounds; at.Round++ {
		block := traitors[0].validBlock(victim, at)
		block.Data, block.DataHash = types.Data{Txs: types.Txs{make([]byte, blockBytes)}}, nil
		parts, id := partsOf(block, 0)
		endorsed := types.BlockID{}
		if victim.round().ValidBlock == nil {
			endorsed = id
		}
		all(cmtproto.PrevoteType, endorsed)
		c.await("the round", func() bool { return victim.round().Round == at.Round })
		proposer := victim.round().Validators.Proposer.Address
		if i := slices.IndexFunc(traitors, func(h *traitor) bool { return bytes.Equal(h.address, proposer) }); i >= 0 {
			traitors[i].propose(at, parts, id, victim)
			c.await("the block", func() bool { return victim.round().ProposalBlock != nil })
		}
	}
	valid := victim.round().ValidBlock
	if size := victim.logBytes(); valid == nil || size > (keptRounds+2)*blockBytes+rounds*8*voteBytes {
		t.Fatalf("the log has %d bytes; a block was endorsed: %v", size, valid != nil)
	}
	victim.stop()
	victim.start()
	c.await("its session", func() bool { return victim.engine.latest.Load() != nil })
	if !victim.round().ValidBlock.HashesTo(valid.Hash()) {
		t.Error("the restart lost the block")
	}
}

// A quorum's prevotes for no block unlock CometBFT, but not the signer. The block is then only the
// latest that was endorsed, and one that another builder tells of takes its place there.
func TestAnEndorsementDoesNotCostTheLogTheBlockOfALock(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.advance(1, c.seats...)
	victim, traitors := c.seats[0], []*traitor{c.seats[1].turn(), c.seats[2].turn(), c.seats[3].turn()}
	at := victim.awaitStandstill(traitors)
	turns := chain.Turns(victim.roster.Current(), uint64(at.Height))
	proposer := func() int { return turns[int(at.Round)%len(turns)] }
	prevote := func(id types.BlockID) {
		for _, h := range traitors {
			h.vote(at, cmtproto.PrevoteType, id, victim)
		}
		c.await("the round", func() bool { return victim.round().Round == at.Round })
	}
	for at.Round += 2; proposer() == victim.index; {
		at.Round++
	}
	block := traitors[0].validBlock(victim, at)
	parts, id := partsOf(block, 0)
	prevote(id)
	traitors[proposer()-1].propose(at, parts, id, victim)
	c.await("the lock", func() bool { return victim.round().LockedBlock.HashesTo(id.Hash) }) // it may have one from before the traitors turned
	at.Round++
	prevote(types.BlockID{})
	c.await("CometBFT to unlock", func() bool { return victim.round().LockedBlock == nil })

	at.Round++
	later := endorsement{parts: parts}
	for _, h := range traitors {
		vote := h.ballot(at, cmtproto.PrevoteType, id)
		h.cast(vote)
		later.prevotes = append(later.prevotes, fixture.Must(types.VoteFromProto(vote)))
	}
	at.Round++
	prevote(types.BlockID{})
	if _, err := victim.engine.hearEndorsement(traitors[0].index, fixture.Must(later.encode())); err != nil {
		t.Fatal(err)
	}
	for range len(turns) + keptRounds {
		at.Round++
		prevote(types.BlockID{})
	}
	if round := victim.round().ValidRound; round != later.prevotes[0].Round {
		t.Fatalf("it has taken up the endorsement of round %d", round)
	}
	victim.stop()
	victim.start()
	c.await("its session", func() bool { return victim.engine.latest.Load() != nil })
	if !victim.round().ValidBlock.HashesTo(id.Hash) {
		t.Error("the restart lost the block")
	}
}
