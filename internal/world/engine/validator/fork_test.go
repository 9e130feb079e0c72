package validator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/proof"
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

// showHead has the other builders answer with a head, whatever height they are asked for.
func (r *ruin) showHead(head chain.Head) {
	for builder := 1; builder < 4; builder++ {
		r.other(builder).Handle(headService, func(int, []byte) ([]byte, error) { return head.Append(nil), nil })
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
			r.showHead(r.chain[forkHeight].Head)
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
			if stop(); r.v.base <= forkHeight || r.v.Unlinked(forkHeight) != forked {
				t.Errorf("with a fork %v, it has leapt to %d, and holds the tip back: %v", forked, r.v.base, r.v.Unlinked(forkHeight))
			}
		})
	}
}

func TestABuilderThatHasLeaptWaitsForTheBackfillOnlyIfOthersShowARival(t *testing.T) {
	for _, forked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRuin()
			own := map[bool]*chain.Draft{false: r.chain[forkHeight], true: r.rival}[forked]
			r.store(t, r.chain[1], r.chain[2], own, r.chain[tipHeight])
			r.showHead(r.chain[forkHeight].Head)
			r.other(3).Handle(headService, func(int, []byte) ([]byte, error) { // a liar
				return map[bool]*chain.Draft{false: r.rival, true: own}[forked].Head.Append(nil), nil
			})
			r.v.Witnessed, r.v.Firm = func() uint64 { return forkHeight }, own.Head.Hash
			r.restart()
			r.v.applied, r.v.base = tipHeight, tipHeight-1
			if r.v.fillFrom(tipHeight - 1); !r.v.Unlinked(forkHeight) {
				t.Error("it would serve the tip before it has asked")
			}
			if r.v.askForRivals(t.Context()); r.v.Unlinked(forkHeight) != forked {
				t.Errorf("with a fork %v, it holds the tip back: %v", forked, !forked)
			}
		})
	}
}

func TestAForkShowsWithNoLinkIfOverAThirdOfTheBuildersHaveAWitnessedRival(t *testing.T) {
	for name, c := range map[string]struct {
		forked bool
		rivals int // the rest have the builder's own head
	}{"a fork": {true, 2}, "no fork": {false, 0}, "no fork, and a liar": {false, 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRuin()
				r.v.Relays = nil
				own, rival := r.chain[forkHeight], r.rival
				if c.forked {
					own, rival = rival, own
				}
				r.store(t, r.chain[1], r.chain[2], own, r.chain[tipHeight])
				r.has(1, r.chain[forkHeight+2:]...)
				for builder := 1; builder < 4; builder++ {
					head := map[bool]chain.Head{false: own.Head, true: rival.Head}[builder <= c.rivals]
					r.other(builder).Handle(firmService, func(int, []byte) ([]byte, error) { return head.Append(nil), nil })
				}
				r.v.Witnessed, r.v.Firm = func() uint64 { return forkHeight }, own.Head.Hash
				r.restart()
				r.v.applied, r.v.base = tipHeight, tipHeight-1
				r.v.fillFrom(tipHeight - 1)
				defer r.run(t)()
				time.Sleep(time.Minute)
				if (r.v.Fork() != "") != c.forked || r.v.Passed(forkHeight, tipHeight) == c.forked {
					t.Errorf("it says %q, and takes the tip for its own: %v", r.v.Fork(), r.v.Passed(forkHeight, tipHeight))
				}
			})
		})
	}
}
