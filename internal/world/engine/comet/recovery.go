package comet

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// askPause spaces out a recovering builder's questions to each of the others.
	askPause = 500 * time.Millisecond
	// askDoublings of that at most, so a builder that returns is soon heard.
	askDoublings = 2
)

// recovery is a starting builder's inquiry into its own past. An old disk looks
// just like a good one, so every start has one.
//
// Tendermint can't fork while each honest builder's signatures are those of one
// run of the algorithm. A signature that nobody holds any more is as good as
// never made. So the invariant is: a builder signs nothing that conflicts with a
// signature of its own that still exists, and nothing at a height for which it
// can find a notice. It first hears out its relays, or builders that have heard
// out theirs, and then starts to sign when
//
//  1. a batch is final that was sealed after it started, by a quorum's clocks. Its earlier lives
//     knew nothing of that batch, so they signed nothing above it; or
//  2. every builder has testified, but for those that its operator has given up. It then knows each signature that exists,
//     and is bound by them as if its disk had kept them; or
//  3. a quorum has testified for as long as a healthy chain takes to make a block, and
//     nothing puts its disk in doubt, or theirs: those who have forgotten can't say that it hasn't.
//
// The last two also wait for a quorum of all relays, which is sure to show any batch that a client was told of; or for every relay, if the disk is empty or in doubt.
// The first two keep the invariant whatever is on the disks. The third is what
// lets a chain go on when a builder is gone for good, and it trusts the disk. It
// is wrong only if all that the disk forgot is held by nodes that can't be
// reached, and no design can tell that from a restart with those nodes gone.
//
// The builders here are those who vote on the block after the highest that is known to be
// final. A builder that has the wrong idea of who they are has missed a notice, which
// is what relays and witnesses are heard for; and when the idea changes, all testify afresh.
type recovery struct {
	stall  time.Duration         // a chain that makes no block for so long needs this builder
	roster func() *roster.Roster // nil if the builders never change
	self   int
	absent []int  // see Config
	key    []byte // this builder's validator key

	mu         sync.Mutex
	builders   int              // that have seats
	electorate []genesis.Member // by seat; nil until it is known
	state      signState        // the disk's, and all that witnesses have added
	disk       step             // the last that the disk knew of
	tip        *chain.Notice    // the highest that anybody has shown
	witnesses  map[int]attendance
	unsurveyed string // see Hearsay
}

// attendance is a stretch of one life of a witness. It has shown all that it held
// at any moment in it: a builder forgets a vote only for a notice, or by restarting.
type attendance struct {
	life         uint64
	since, until time.Time
	heardRelays  bool // at some time in it
	inDoubt      bool // at its end
}

func newRecovery(state signState, builders int, stall time.Duration) *recovery {
	return &recovery{builders: builders, stall: stall, state: state, disk: state.Last, witnesses: make(map[int]attendance)}
}

func (r *recovery) learn(f findings) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f.tip.Height() > r.tip.Height() {
		r.tip = f.tip
	}
	for _, vote := range f.votes {
		r.state.noteVote(vote)
	}
	if f.proposal != nil {
		r.state.noteProposal(f.proposal)
	}
	switch {
	case r.disk == step{} && (r.tip != nil || r.state.Last != step{}):
		r.state.Doubt = cmp.Or(r.state.Doubt, "its disk has no record of votes")
	case r.state.Last.after(r.disk):
		r.state.Doubt = cmp.Or(r.state.Doubt, "it has signed what its disk does not know of")
	}
}

func (r *recovery) survey(unsurveyed string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unsurveyed = unsurveyed
}

// elect brings the builders up to date with the tip. It says why this one is not known to be among them, or returns "".
func (r *recovery) elect() string {
	if r.roster == nil {
		return ""
	}
	by := r.roster()
	seats := electorate(by, r.tip.Height())
	if !slices.EqualFunc(seats, r.electorate, func(a, b genesis.Member) bool { return a.MemberKey == b.MemberKey }) {
		r.electorate, r.builders = seats, len(slices.DeleteFunc(slices.Clone(seats), func(m genesis.Member) bool { return m.Vacant() }))
		clear(r.witnesses)
	}
	switch {
	case r.tip != nil && r.tip.Head.Roster > by.Number():
		return "it is fetching amendments to the roster"
	case !slices.ContainsFunc(seats, func(m genesis.Member) bool { return bytes.Equal(m.ValidatorKey, r.key) }):
		return "its key has no vote on the next block"
	}
	return ""
}

// hear takes a witness's answer to a question.
func (r *recovery) hear(witness int, f findings, asked, answered time.Time) {
	r.learn(f)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.elect(); r.electorate != nil && r.electorate[witness].Vacant() {
		return
	}
	a, known := r.witnesses[witness]
	if !known || a.life != f.life {
		a = attendance{life: f.life, since: answered}
	}
	if asked.After(a.until) { // answers may overtake each other
		a.until, a.inDoubt = asked, f.inDoubt
	}
	a.heardRelays = a.heardRelays || f.heard
	r.witnesses[witness] = a
}

// awaited lists the other builders that it needs to hear from, if it must hear from all.
func (r *recovery) awaited() (builders []int) {
	for i := range cmp.Or(len(r.electorate), r.builders) {
		if i != r.self && !slices.Contains(r.absent, i) && (r.electorate == nil || !r.electorate[i].Vacant()) {
			builders = append(builders, i)
		}
	}
	return builders
}

// allTogether reports whether every builder that it awaits was in attendance at once for so long. It takes a quorum in any case.
func (r *recovery) allTogether(span time.Duration) bool {
	awaited := r.awaited()
	return r.together(span, awaited) == len(awaited)+1 && r.together(span, r.heard()) >= chain.Quorum(r.builders)
}

func (r *recovery) unheard() []int {
	return slices.DeleteFunc(r.awaited(), func(builder int) bool { return slices.Contains(r.heard(), builder) })
}

func (r *recovery) heard() []int { return slices.Collect(maps.Keys(r.witnesses)) }

// sound lists the witnesses whose own disks are not in doubt.
func (r *recovery) sound() []int {
	return slices.DeleteFunc(r.heard(), func(builder int) bool { return r.witnesses[builder].inDoubt })
}

// together is the most of some builders, and this one, that were in attendance at
// once for so long. One after another would not do: a vote could pass from one
// that had not answered yet to one that had, and the first lose its disk.
func (r *recovery) together(span time.Duration, builders []int) int {
	most := 0
	for _, first := range r.witnesses {
		n := 0
		for _, builder := range builders {
			if a, heard := r.witnesses[builder]; heard && !a.since.After(first.since) && a.until.Sub(first.since) >= span {
				n++
			}
		}
		most = max(most, n)
	}
	return most + 1
}

// vouched reports whether so many builders have heard out their relays that one is honest. Relays choose
// their builders, so this one may have none. It gives its own the first stall in which to speak.
func (r *recovery) vouched() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	vouchers := slices.DeleteFunc(r.heard(), func(builder int) bool { return !r.witnesses[builder].heardRelays })
	return r.together(r.stall, vouchers)-1 > r.builders-chain.Quorum(r.builders)
}

// verdict is what a recovery has come to so far.
type verdict struct {
	state  signState
	tip    *chain.Notice // the highest that is known
	quorum bool          // has answered, so that the tip is as good as can be had
	silent string        // why the builder may not sign, or ""
}

// judge is given Hearsay's StartedBy.
func (r *recovery) judge(relaysHeard bool, started item.Time, tick set.Cadence) verdict {
	r.mu.Lock()
	defer r.mu.Unlock()
	unelected := r.elect()
	quorum, doubt := chain.Quorum(r.builders), r.state.Doubt
	v := verdict{state: r.state, tip: r.tip, quorum: relaysHeard && r.unsurveyed == "" && unelected == "" && len(r.witnesses)+1 >= quorum}
	switch present := r.together(0, r.heard()); {
	case !relaysHeard:
		v.silent = "its relays have not yet told it the chain's height, and confirmed its clock"
	case unelected != "":
		v.silent = unelected
	case r.tip.SealedSince(started, tick):
	case r.unsurveyed != "":
		v.silent = r.unsurveyed
	case doubt == "" && (r.allTogether(0) || r.together(r.stall, r.sound()) >= quorum):
	case doubt == "":
		v.silent = fmt.Sprintf("%d of %d builders have confirmed its record of votes; it waits for all, or for %d whose disks are not in doubt and %v", present, r.builders, quorum, r.stall)
	case r.allTogether(r.stall): // until then it is in no hurry, and sits the height out if the chain can spare it
	case r.allTogether(0):
		v.silent = fmt.Sprintf("%s; all have answered, and it gives the chain %v to go on without it", doubt, r.stall)
	default:
		v.silent = fmt.Sprintf("%s, and %d of %d builders have answered; it waits for all, or for the chain to go on without it; not heard from: %v; bring those back, or if they are gone for good, see --give-up-on", doubt, present, r.builders, r.unheard())
	}
	return v
}

// question asks a witness again and again, until ctx ends. An answer that doesn't come stops no later question.
// But it spaces them out, since their handshakes could fill a thin line, so that none ever ended.
func (e *Engine) question(ctx context.Context, r *recovery, witness int) {
	var asking sync.WaitGroup
	defer asking.Wait()
	var unanswered atomic.Int32
	for pause := time.Duration(0); pause == 0 || wait.For(ctx, pause); {
		pause = askPause << min(unanswered.Add(1)-1, askDoublings)
		asking.Go(func() {
			defer unanswered.Add(-1)
			asked := time.Now()
			if f, err := e.ask(ctx, witness); err == nil {
				r.hear(witness, f, asked, time.Now())
			} else {
				e.Log.Debug("no testimony", "err", err)
			}
		})
	}
}

// recover follows the chain without signing, until the builder may sign or ctx ends.
func (e *Engine) recover(ctx context.Context) {
	r := newRecovery(e.signed, len(e.Genesis.Builders), e.overdue()+chain.ProposeTimeout(e.Genesis, 1))
	r.roster, r.key, r.self, r.absent = e.Verifier.roster, e.public.Bytes(), e.Backbone.Self(), e.Absent
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, done := context.WithCancel(ctx)
	defer done()
	for _, witness := range e.others() {
		asking.Go(func() { e.question(ctx, r, witness) })
	}
	e.runSessions(ctx, false, func(s *session) (*chain.Notice, bool) {
		for {
			v := e.review(s, r)
			if v.silent == "" {
				e.signed, e.signed.Doubt = v.state, ""
			}
			if v.silent == "" || v.tip.Height() > e.App.Tip().Height() {
				return v.tip, v.silent == ""
			}
			if !wait.For(s.ctx, retryPause) {
				return nil, false
			}
		}
	})
}

// review adds what the relays and the builder's own disk show, and acts on the verdict.
func (e *Engine) review(s *session, r *recovery) verdict {
	relays := e.Relays()
	r.learn(e.own(s.signedBy(e.self))) // its log may have outlived its record
	for _, tip := range []*chain.Notice{e.App.Tip(), relays.Tip} {
		// By a roster that is older than the notice, the vote in this builder's place may be another's.
		r.learn(findings{tip: tip, votes: e.own(testimony{Votes: e.Verifier.precommits(tip, e.self)}).votes})
	}
	r.survey(relays.Unsurveyed)
	v := r.judge(relays.Heard || relays.Timed && r.vouched(), relays.StartedBy, e.Genesis.Tick())
	if v.quorum || v.silent == "" {
		e.shown.CompareAndSwap(nil, new(v.tip.Height()))
	}
	// What it has learnt must outlive the witnesses that showed it, and another restart.
	if v.state.Doubt != "" && (e.signed.Doubt == "" || v.state.Last != e.signed.Last || v.state.Lock != e.signed.Lock) {
		e.signed = v.state
		_ = e.record(e.signed) // it fails only when the engine stops
	}
	e.forgetful.CompareAndSwap(false, v.state.Doubt != "")
	e.inDoubt.Store(v.silent != "" && v.state.Doubt != "")
	if was := e.silent.Swap(&v.silent); v.silent != "" && v.silent != *was {
		if v.state.Doubt != "" {
			e.Log.Warn("not voting", "reason", v.silent)
		} else {
			e.Log.Info("not voting", "reason", v.silent)
		}
	}
	return v
}
