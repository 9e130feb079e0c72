package validator

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// longAfter adds batches to the chain, half a minute apart, until those that it had are bygone.
func (r *ruin) longAfter() {
	var ledger chain.Ledger
	for _, d := range r.chain[1:] {
		ledger.Apply(d.Head, d.Batch)
	}
	for range 10 {
		a := r.Aggregate()
		input := a.Input()
		a.Cutoff = ledger.Tip().Time.Add(30 * time.Second)
		a.Proof = fixture.Must(r.Prover.Fold(proof.Fold{Inputs: []proof.Input{input}, Output: a.Set, Cutoff: a.Cutoff}))
		d := fixture.Must(ledger.Draft(r.ID, chain.LimitsOf(r.Genesis), 0, a))
		ledger.Apply(d.Head, d.Batch)
		r.chain = append(r.chain, d)
	}
}

// hasHeads gives another builder the heads of some blocks, as if it had pruned the rest.
func (r *ruin) hasHeads(builder int, drafts ...*chain.Draft) {
	r.other(builder).Handle(headsService, func(_ int, request []byte) ([]byte, error) {
		top := codec.NewReader(request)
		return headsOf(drafts).Down(top.Uint(), 2, headsBytes), nil
	})
}

// leap has builder 0 come back to the tip, with the chain's first two batches and a witnessed third. No relay has a notice.
func (r *ruin) leap(t *testing.T, forked bool) {
	own := map[bool]*chain.Draft{false: r.chain[forkHeight], true: r.rival}[forked]
	r.store(t, r.chain[1], r.chain[2], own, r.chain[tipHeight])
	r.v.Relays, r.v.Witnessed, r.v.Firm = nil, func() uint64 { return forkHeight }, own.Head.Hash
	r.restart()
	r.v.applied, r.v.keeper.base = tipHeight, tipHeight-1
	if r.v.holes.fillFrom(tipHeight - 1); !r.v.Unlinked(forkHeight) {
		t.Error("it would serve the tip before it has asked")
	}
}

// A watchful pool checks something at each batch that is applied.
type watchful struct {
	Pool
	check func()
}

func (w watchful) Finalized(*chain.Notice, *chain.Census) { w.check() }

func TestABuilderThatLeapsToAnotherBranchServesNothingOfThat(t *testing.T) {
	for _, forked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			r.longAfter()
			own, tip := map[bool]*chain.Draft{false: r.chain[forkHeight], true: r.rival}[forked], r.chain[len(r.chain)-1]
			r.store(t, r.chain[1], r.chain[2], own)
			r.has(1, r.chain[1:]...)
			r.v.Witnessed, r.v.Firm = func() uint64 { return forkHeight }, own.Head.Hash
			r.v.Pool = watchful{check: func() {
				if forked && !r.v.Unlinked(forkHeight) {
					t.Error("it would serve batches of both branches")
				}
			}}
			r.restart()
			if err := r.v.Finalize(r.notice(tip)); err != nil {
				t.Fatal(err)
			}
			stop := r.run(t)
			time.Sleep(time.Minute)
			if stop(); r.v.keeper.base <= forkHeight || r.v.Unlinked(forkHeight) != forked {
				t.Errorf("with a fork %v, it has leapt to %d, and holds the tip back: %v", forked, r.v.keeper.base, r.v.Unlinked(forkHeight))
			}
		})
	}
}

func TestOneBuildersHeadsShowWhetherThereIsAForkThoughTheBatchesArePrunedAndAnotherLies(t *testing.T) {
	for _, forked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			r.hasHeads(1, r.chain[1:]...)
			forged := *r.chain[tipHeight-1]
			forged.Head.Items++
			r.hasHeads(3, &forged, r.rival)
			r.leap(t, forked)
			defer r.run(t)()
			time.Sleep(answerTime)
			if (r.v.Fork() != "") != forked || r.v.Unlinked(forkHeight) != forked || r.v.Passed(forkHeight, tipHeight) == forked || !r.v.Batches.Has(forkHeight) {
				t.Errorf("with a fork %v, it says %q, holds the tip back: %v, and has %v", forked, r.v.Fork(), r.v.Unlinked(forkHeight), r.v.Batches.Heights())
			}
			if !forked && !r.v.Linked(1) {
				t.Error("it would not serve its old batches")
			}
		})
	}
}

// Only a liar has the head that links the builder's own batch to the tip, and has made it name that batch as its parent.
func TestNoBuilderOrRelayCanMakeUpAHead(t *testing.T) {
	for _, liar := range []string{"builder", "relay"} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			forged := *r.chain[forkHeight+1]
			forged.Head.Parent = r.rival.Head.Hash()
			trail := append([]*chain.Draft{&forged}, r.chain[forkHeight+2:]...)
			if liar == "builder" {
				r.hasHeads(1, trail...)
			} else {
				r.group().heads = trail
			}
			r.leap(t, true)
			defer r.run(t)()
			time.Sleep(time.Minute)
			if !r.v.Linked(forkHeight + 2) {
				t.Errorf("it has not taken the %s's true heads", liar)
			}
			if head, _ := r.v.Heads.Get(forkHeight + 1); head == forged.Head || r.v.Linked(forkHeight) {
				t.Errorf("on a %s's word it would serve a batch of another branch: %v", liar, r.v.Linked(forkHeight))
			}
		})
	}
}

// With every copy of a head gone, a fork looks like none.
func TestBelowALostHeadNothingIsServedUntilItTurnsUp(t *testing.T) {
	for _, forked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			r.has(1, r.chain[forkHeight+2:]...)
			var back atomic.Bool
			r.other(2).Handle(headsService, func(int, []byte) ([]byte, error) {
				return map[bool][]byte{true: r.chain[forkHeight+1].Head.Append(nil)}[back.Load()], nil
			})
			r.leap(t, forked)
			defer r.run(t)()
			time.Sleep(5 * time.Minute)
			if !r.v.Passed(forkHeight, tipHeight) || !r.v.Linked(forkHeight+2) || r.v.Linked(forkHeight) || r.v.Linked(1) || !r.v.Batches.Has(forkHeight) {
				t.Errorf("with a fork %v, it has %v, and would serve its own: %v", forked, r.v.Batches.Heights(), r.v.Linked(forkHeight))
			}
			back.Store(true)
			if time.Sleep(2 * maxRepairPause); r.v.Linked(1) == forked || (r.v.Fork() != "") != forked {
				t.Errorf("with a fork %v and the head back, it says %q, and would serve its own: %v", forked, r.v.Fork(), r.v.Linked(1))
			}
		})
	}
}

func TestABuilderKeepsAndFetchesTheHeadsOfPrunedBatches(t *testing.T) {
	for name, wiped := range map[string]bool{"its folder has only notices": false, "it is empty": true} {
		synctest.Test(t, func(t *testing.T) {
			r, disk := newRuin(), vfs.NewCrashableMem()
			r.longAfter()
			r.longAfter()
			r.longAfter()
			tip := uint64(len(r.chain) - 1)
			if wiped {
				r.has(1, r.chain[tipHeight:]...)
				r.hasHeads(1, r.chain[1:]...)
				r.store(t, r.chain[tip])
			} else {
				r.store(t, r.chain[1:]...)
			}
			r.v.Heads, r.v.Keep, r.v.Relays = fixture.Must(store.OpenHeads(disk, "/", nil)), 1, nil
			r.v.Witnessed = func() uint64 { return tip }
			_ = r.v.Notices.PutNote(binary.AppendUvarint(nil, tip))
			r.restart()
			defer r.run(t)()
			time.Sleep(map[bool]time.Duration{false: time.Second, true: time.Minute}[wiped])
			saved := fixture.Must(store.OpenHeads(disk.CrashClone(vfs.CrashCloneCfg{}), "/", nil))
			for _, d := range r.chain[1:tipHeight] {
				if head, _ := saved.Get(d.Head.Height); head != d.Head || r.v.Notices.Has(d.Head.Height) {
					t.Fatalf("%s: it has notices %v, and a crash leaves head %d as %+v", name, r.v.Notices.Heights(), d.Head.Height, head)
				}
			}
		})
	}
}

// Operators may choose the builder's own branch, and nobody else may have its last decided batches.
func TestABuilderThatMeetsAForkKeepsItsBatchesAboveTheFirmOne(t *testing.T) {
	t.Run("stored", func(t *testing.T) { meetAFork(t, false) })
	t.Run("set aside as replaced", func(t *testing.T) { meetAFork(t, true) })
}

func meetAFork(t *testing.T, setAside bool) {
	synctest.Test(t, func(t *testing.T) {
		r := newRuin()
		var ledger chain.Ledger
		own := []*chain.Draft{r.chain[1], r.chain[2], r.rival}
		for i := range forkHeight + 3 {
			if i == len(own) {
				own = append(own, r.draft(&ledger, r.Segment(fixture.Tick+set.Tick(i), 1, pending)))
			}
			ledger.Apply(own[i].Head, own[i].Batch)
		}
		r.store(t, own[:forkHeight]...)
		for _, d := range own[forkHeight:] {
			if r.store(t, d); setAside {
				fixture.Must(0, r.v.Batches.SetAside(d.Head.Height, d.Head.Hash()))
				r.v.Notices.Discard(d.Head.Height)
			}
		}
		r.has(1, r.chain[1:]...)
		r.other(1).Handle(headsService, func(_ int, request []byte) ([]byte, error) {
			top := codec.NewReader(request)
			return headsOf(r.chain[1:]).Down(top.Uint(), headsInAnswer, headsBytes), nil
		})
		r.v.Witnessed, r.v.Firm = func() uint64 { return forkHeight }, r.rival.Head.Hash
		r.restart()
		fixture.Must(0, r.v.Finalize(r.notice(r.chain[tipHeight])))
		defer r.run(t)()
		time.Sleep(time.Minute)
		rival := func(head chain.Head) bool {
			hash := head.Hash()
			return r.v.Rival(wire.Mark{Height: head.Height, Time: head.Time, Hash: [wire.MarkBytes]byte(hash[:])})
		}
		if !rival(r.chain[tipHeight].Head) || rival(own[len(own)-1].Head) || rival(r.chain[1].Head) {
			t.Error("it can't tell the other branch's tip from its own batches, or from one that both have")
		}
		for _, d := range own {
			if setAside && d.Head.Height > forkHeight { // as the keeper does if its ledger is already at the firm batch
				_, _ = r.v.keep(t.Context(), r.chain[d.Head.Height].Head)
			}
			head, _ := r.v.storedHead(d.Head.Height)
			file, _ := r.v.storedFile(d.Head)
			if _, err := r.v.open(d.Head, file); err != nil || head != d.Head && !setAside || r.v.Fork() == "" {
				t.Errorf("it has lost batch %d or its notice, or says nothing of a fork: %q, %v", d.Head.Height, r.v.Fork(), err)
			}
		}
	})
}
