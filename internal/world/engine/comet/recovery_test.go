package comet

import (
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/set"
)

func (s *seat) backup() *vfs.MemFS { return s.disk.CrashClone(vfs.CrashCloneCfg{}) }

// restore leaves the builder down, on an old disk and with no log.
func (s *seat) restore(backup *vfs.MemFS) {
	s.stop()
	s.wipe()
	s.disk = backup
}

// wantSilent fails if any of the builders signs, for longer than they could take to start.
func (c *council) wantSilent(why string, seats ...*seat) {
	c.t.Helper()
	var signed atomic.Uint32
	c.watch(func(builder int, _ signState) { signed.Or(1 << builder) })
	for _, s := range seats {
		s.start()
	}
	c.outwait()
	for _, s := range seats {
		c.await("its reason", func() bool { return strings.Contains(s.engine.Silent(), why) })
		if signed.Load()>>s.index&1 != 0 {
			c.t.Errorf("builder %d signed", s.index)
		}
	}
}

// forgetUnwitnessed lets a builder sign again what it signed above the only
// surviving witness's tip, and never got to that witness. No copy of it exists.
func (c *council) forgetUnwitnessed(forgetful, witness *seat) {
	shown, held := witness.engine.latest.Load().signedBy(forgetful.engine.self), map[step]bool{}
	for _, vote := range shown.Votes {
		held[stepOf(vote)] = true
	}
	if p := shown.Proposal; p != nil {
		held[step{p.Height, p.Round, p.Type}] = true
	}
	tip := int64(witness.engine.App.Tip().Height())
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.signed, func(at signature, _ bool) bool {
		return at.builder == forgetful.index && at.Height > tip && !held[at.step]
	})
}

// The council fails any test in which two batches are final at one height.
func TestRelaysKeepRestoredBuildersFromFinalizingAgain(t *testing.T) {
	c := newCouncil(t, 4)
	c.witnessed.Store(true)
	c.start()
	c.advance(1, c.seats...)
	restored, newest, lagging := c.seats[:2], c.seats[2], c.seats[3]
	lagging.stop()
	backups := []*vfs.MemFS{restored[0].backup(), restored[1].backup()}
	c.advance(3, c.seats[:3]...)
	newest.stop()
	for i, s := range restored {
		s.restore(backups[i])
		c.forgetUnwitnessed(s, newest)
	}
	lagging.start()
	c.wantSilent("what its disk does not know of", restored...)

	// They remember their doubt, though by now their disks look up to date, and the relays have forgotten.
	c.witnessed.Store(false)
	for _, s := range restored {
		s.stop()
	}
	c.wantSilent("what its disk does not know of", restored...)

	newest.start()
	c.advance(2, c.seats...)
}

func TestTheChainResumesWhenEverybodyRestartsWithOneGoneForGood(t *testing.T) {
	t.Parallel()
	for name, lag := range map[string]uint64{"level": 0, "one had been away": 3} {
		t.Run(name, func(t *testing.T) {
			c := newCouncil(t, 4)
			c.witnessed.Store(true)
			c.start()
			c.advance(1, c.seats...)
			c.seats[0].stop()
			if lag > 0 {
				c.advance(lag, c.seats[1:]...)
			}
			for _, s := range c.seats {
				s.stop()
			}
			for _, s := range c.seats[:3] {
				s.start()
			}
			c.advance(2, c.seats[:3]...)
		})
	}
}

func TestABuilderOnAnothersDiskDoesNotTakeItsVotesForItsOwn(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.advance(1, c.seats...)
	c.seats[3].stop()
	c.seats[0].restore(c.seats[1].backup())
	c.wantSilent("another builder's votes", c.seats[0])
	c.seats[3].start()
	c.advance(2, c.seats...)
}

// None can cast its votes again, and nobody else has them any more.
func TestTheChainResumesWhenEveryLogIsLostInMidHeight(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.advance(1, c.seats...)
	c.seats[3].stop() // its turn to propose makes a second round
	cut := make(chan struct{}, 1)
	c.watch(func(_ int, p signState) {
		if p.Last.Round > 0 && p.Last.Kind == cmtproto.PrevoteType {
			c.partition(func(int, int) bool { return true })
			select {
			case cut <- struct{}{}:
			default:
			}
		}
	})
	<-cut
	for _, s := range c.seats {
		s.stop()
		s.dir = t.TempDir()
	}
	c.watch(nil)
	c.isolate()
	c.start()
	c.advance(2, c.seats...)
}

// Their locks would forbid any other batch at that height, and no builder could propose this one.
func TestANoticeThatEveryBuilderHasLostIsDecidedAgainFromTheLog(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.advance(3, c.seats...)
	for _, s := range c.seats {
		s.stop()
	}
	for _, s := range c.seats {
		notices := fixture.Must(store.OpenBatches(s.disk, "/notices"))
		for _, height := range notices.Heights()[1:] {
			notices.Discard(height)
		}
		if err := notices.Close(); err != nil {
			t.Fatal(err)
		}
	}
	c.start()
	c.advance(2, c.seats...)
}

func TestDecidingAHeightAgainLosesNoVoteOfTheNext(t *testing.T) {
	c := newCouncil(t, 4)
	c.start()
	c.advance(3, c.seats...)
	stuckAt, witness := c.halt(), c.seats[1]
	c.isolate(witness.index)
	witness.stop()
	notices := fixture.Must(store.OpenBatches(witness.disk, "/notices"))
	notices.Discard(uint64(stuckAt.Height) - 1)
	if err := notices.Close(); err != nil {
		t.Fatal(err)
	}
	for life := range 2 {
		witness.start()
		c.await("its session", func() bool { return witness.engine.latest.Load() != nil })
		votes := witness.engine.latest.Load().signedBy(c.seats[0].engine.self).Votes
		if len(votes) == 0 || stepOf(votes[len(votes)-1]) != stuckAt {
			t.Errorf("after restart %d it shows %d votes of builder 0, and not the one at %+v", life+1, len(votes), stuckAt)
		}
		witness.stop()
	}
}

func TestWhenARecoveringBuilderMaySign(t *testing.T) {
	const stall = 4 * time.Second
	type answer struct {
		witness int
		life    uint64
		second  time.Duration
	}
	twice := func(apart time.Duration, witnesses ...int) (answers []answer) {
		for _, w := range witnesses {
			answers = append(answers, answer{w, 1, 0}, answer{w, 1, apart})
		}
		return answers
	}
	sealed := func(after time.Duration) findings {
		return findings{tip: &chain.Notice{Head: chain.Head{Height: 9, Time: fixture.Now.Add(after)}}}
	}
	forgotten := findings{votes: []*cmtproto.Vote{{Type: cmtproto.PrevoteType, Height: 8}}}
	for name, c := range map[string]struct {
		shown   findings
		answers []answer
		doubter int // a witness whose own disk is in doubt, if not 0
		deaf    bool
		few     bool // most relays have not answered
		want    bool
	}{
		"all confirm its disk":                     {answers: twice(1, 1, 2, 3), want: true},
		"all do, but no relay was heard":           {answers: twice(9, 1, 2, 3), deaf: true},
		"all do, but few relays were heard":        {answers: twice(9, 1, 2, 3), few: true},
		"few were, and the chain goes on":          {shown: sealed(3 * time.Second), few: true, want: true},
		"a quorum does, briefly":                   {answers: twice(1, 1, 2)},
		"a quorum does, for long":                  {answers: twice(4, 1, 2), want: true},
		"a quorum does, one of them in doubt":      {answers: twice(9, 1, 2), doubter: 2},
		"all do, one of them in doubt":             {answers: twice(1, 1, 2, 3), doubter: 2, want: true},
		"less than a quorum does":                  {answers: twice(9, 1)},
		"a quorum does, one after the other":       {answers: append(twice(4, 1), answer{2, 1, 5}, answer{2, 1, 9})},
		"a quorum shows a forgotten vote":          {shown: forgotten, answers: twice(9, 1, 2)},
		"all answer, and show one":                 {shown: forgotten, answers: twice(4, 1, 2, 3), want: true},
		"and one of them restarted meanwhile":      {shown: forgotten, answers: append(twice(4, 1, 2), answer{3, 1, 0}, answer{3, 2, 4})},
		"a higher batch from before it started":    {shown: sealed(-time.Second)},
		"one whose time could be a proposer's lie": {shown: sealed(time.Second)},
		"a batch from well after it started":       {shown: sealed(3 * time.Second), want: true},
	} {
		r := newRecovery(signState{Last: step{7, 0, cmtproto.PrecommitType}}, 4, stall)
		r.learn(c.shown)
		r.survey(map[bool]string{true: "too few relays"}[c.few])
		for _, a := range c.answers {
			at := time.Unix(0, 0).Add(a.second * time.Second)
			r.hear(a.witness, findings{life: a.life, inDoubt: a.witness == c.doubter}, at, at)
		}
		if v := r.judge(!c.deaf, fixture.Now, set.DefaultCadence); (v.silent == "") != c.want {
			t.Errorf("%s: may sign is %v (%s)", name, !c.want, v.silent)
		}
	}
}

func TestABuilderThatAllHaveAnsweredDoesNotSayThatItWaitsForThem(t *testing.T) {
	r := newRecovery(signState{Doubt: "its disk has no record of votes"}, 4, 4*time.Second)
	for witness := 1; witness < 4; witness++ {
		r.hear(witness, findings{life: 1}, time.Unix(0, 0), time.Unix(0, 0))
	}
	if v := r.judge(true, fixture.Now, set.DefaultCadence); !strings.Contains(v.silent, "all have answered") {
		t.Errorf("it says %q", v.silent)
	}
}

// Relays leave a builder for minutes when their items don't reach the others, as when those have just crashed.
func TestABuilderWithNoRelayGoesByBuildersThatHaveSome(t *testing.T) {
	c := newCouncil(t, 4)
	c.witnessed.Store(true)
	c.start()
	c.advance(1, c.seats...)
	c.stopAll()
	c.seats[0].unfed, c.seats[1].unfed = true, true
	c.seats[2].start()
	c.wantSilent("its relays have not", c.seats[:2]...) // one builder's word is not enough

	c.seats[1].stop()
	c.seats[1].unfed = false
	c.seats[1].start()
	c.advance(2, c.seats[:3]...)
}
