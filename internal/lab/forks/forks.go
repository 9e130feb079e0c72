// Package forks tries to make real builders finalize two batches at one height.
// The simulator can't: it has no votes.
//
// A seed draws a few episodes, in each of which any number of builders die
// together and come back on old, empty, damaged or each other's disks. Every
// notice on a builder's disk is read before anything is done to that disk, so
// no batch that was ever final escapes the comparison. A seed fixes the
// episodes, but not the moments of consensus at which they land.
//
// Up to a third of the builders may be hostile meanwhile. Clients submit throughout, and submit
// again what they have sent before, so a chain that has forgotten an item would include it twice.
package forks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// absence is about twice what restarted builders take to go on without the absent.
	absence = 12 * time.Second
	// recovery is how long a chain may take to go on once every node is back.
	recovery = 45 * time.Second
	// stall is how long it may stand still meanwhile, before its operators do what the documents say.
	stall = 25 * time.Second
	// maxProcedures lets them try each once.
	maxProcedures = 3
	// relayGrace lets a relay write down what it has just heard, which it does once a tick.
	relayGrace = time.Second
	// hearingTime is the longest that a batch may take to reach a relay that is at work.
	hearingTime = 3 * time.Second // six ticks
	poll        = 250 * time.Millisecond
)

// An Ending is how a seed's run ended.
type Ending string

// The endings. Only the first keeps every promise.
const (
	// Recovered means that after each episode the chain went on, and in the end every batch had a copy at an honest builder.
	Recovered Ending = "recovered"
	// Lost is the same, but for batches that no client was served, of which an episode left no honest builder a copy, and that relays did not bring back.
	Lost Ending = "went on without a lost batch"
	// Unheard means a second batch at a height that no client was served, that no honest builder had which came back on its
	// own disk, and that no relay in reach had heard of: either it was too new, or the relays that had were taken away.
	Unheard Ending = "replaced a batch that nobody had heard of"

	Forked  Ending = "FORKED"
	Gone    Ending = "LOST A BATCH THAT WAS SERVED"
	Invalid Ending = "FINALIZED AN INVALID BATCH"
	Twice   Ending = "INCLUDED AN ITEM TWICE"
	Stuck   Ending = "STUCK"
	Crashed Ending = "CRASHED"
)

// Result is what became of one seed.
type Result struct {
	Ending     Ending
	Detail     string
	Cast       string
	Episodes   []string    // those that were played
	Procedures []Procedure // what operators had to do
	Disks      int         // how many were tampered with
	Height     uint64      // the highest that was final
	Items      int         // that were included
	Dir        string      // has the logs and disks of a run that failed
}

// bugs has the number, among the README's known issues, of each ending and each halt that is one.
var bugs = map[any]int{Lost: 26, Unheard: 94, gaveUp: 55, released: 56, choseChain: 94}

// Bugs lists the known issues that the run met.
func (r Result) Bugs() (met []int) {
	if bug, known := bugs[r.Ending]; known {
		met = append(met, bug)
	}
	for _, p := range r.Procedures {
		met = append(met, bugs[p])
	}
	slices.Sort(met)
	return slices.Compact(met)
}

// Passed reports whether the run kept every promise, but for the bugs that were expected.
func (r Result) Passed(expected []int) bool {
	_, known := bugs[r.Ending]
	return (known || r.Ending == Recovered) && !slices.ContainsFunc(r.Bugs(), func(bug int) bool { return !slices.Contains(expected, bug) })
}

type run struct {
	Result
	*network
	random   *rand.Rand // for the disks, whose files differ from run to run
	outages  *rand.Rand // for the relays; nil if they have none
	verifier *verify.Verifier

	final map[uint64]chain.Head
	items map[chain.Head][]item.ID // of the batches that have been verified
	// unheard is the heights whose batches were known only to disks that were then lost, absent or hostile.
	unheard map[uint64]bool
	// replaced has the second batch of those that have had one. A third is a fork.
	replaced map[uint64]chain.Head
	// kept is the heights of which the last episode spared a copy, on an honest builder's disk.
	kept map[uint64]bool
	// owed is the heights that had been served when an episode took their last copy. Relays must bring those back.
	owed map[uint64]bool
	// missed is all of which an episode has spared none.
	missed map[uint64]bool
	// lost is the highest of which an episode has spared none, and beyondReach the same without the absent.
	lost, beyondReach uint64
}

// Options add to what a seed draws, and change none of the rest.
type Options struct {
	Hostile bool  // builders
	Relays  bool  // are left down, behind and cut off
	Known   []int // bugs that fail no run
}

// Run plays one seed with the tidewater binary at program. An error means that it could not.
func Run(ctx context.Context, program string, seed uint64, o Options) (Result, error) {
	draws := rand.New(rand.NewPCG(seed, 0))
	cast := drawCast(rand.New(rand.NewPCG(seed, 2)), []int{4, 4, 4, 4, 5, 7}[draws.IntN(6)], o.Hostile)
	ports, err := launch.ReservePorts(2 * portsEach * cast.builders)
	if err != nil {
		return Result{}, err
	}
	defer ports.Release()
	dir, err := os.MkdirTemp("", fmt.Sprintf("tidewater-forks-%d-", seed))
	if err != nil {
		return Result{}, err
	}
	r := &run{
		Result: Result{Cast: cast.String()}, random: rand.New(rand.NewPCG(seed, 1)),
		final: map[uint64]chain.Head{}, items: map[chain.Head][]item.ID{}, unheard: map[uint64]bool{}, replaced: map[uint64]chain.Head{},
		owed: map[uint64]bool{}, missed: map[uint64]bool{},
	}
	if o.Relays {
		r.outages = rand.New(rand.NewPCG(seed, 3))
	}
	if r.network, err = newNetwork(program, dir, cast, ports.First); err == nil {
		err = errors.Join(r.play(ctx, draws), ctx.Err())
		kill(r.nodes()...)
	}
	if err == nil && !r.Passed(o.Known) {
		r.Dir = dir
		return r.Result, nil
	}
	return r.Result, errors.Join(err, os.RemoveAll(dir))
}

func (r *run) play(ctx context.Context, draws *rand.Rand) (err error) {
	if r.verifier, err = verify.New(r.genesis); err != nil {
		return err
	}
	var clients errgroup.Group
	submitting, stop := context.WithCancel(ctx)
	clients.Go(func() error { return r.submit(submitting) })
	recovered, err := r.recover(ctx)
	if recovered && err == nil {
		err = errors.Join(r.awaitHostileVotes(ctx), r.awaitLaunch(ctx))
	}
	for i := 0; i < episodes && recovered && err == nil && r.Ending == "" && len(r.replaced) == 0; i++ {
		e := draw(draws, len(r.builders))
		if r.outages != nil {
			e.addOutage(r.outages, len(r.relays))
		}
		r.Episodes = append(r.Episodes, e.String())
		if err = r.strike(ctx, e); err == nil {
			recovered, err = r.recover(ctx)
		}
	}
	stop()
	if err = errors.Join(err, clients.Wait()); err != nil {
		return err
	}
	r.awaitOwed(ctx)
	return r.judge(ctx, recovered)
}

func (r *run) pick(builders []int) (nodes []*node) {
	for _, i := range builders {
		nodes = append(nodes, r.builders[i])
	}
	return nodes
}

func (r *run) pickRelays(relays []int) (nodes []*node) {
	for _, i := range relays {
		nodes = append(nodes, r.relays[i])
	}
	return nodes
}

// takeAway kills some relays, or freezes them. To the other nodes that is a cut: their links stay open, and nothing comes.
func (e episode) takeAway(relays []*node) {
	for _, n := range relays {
		if n.freeze(); !e.cut {
			kill(n)
		}
	}
}

// strike plays an episode up to the return of the absent.
func (r *run) strike(ctx context.Context, e episode) (err error) {
	for _, n := range r.pick(e.lagging) {
		if n.freeze(); !e.frozen {
			kill(n)
		}
	}
	behind, away := r.pickRelays(e.behind), r.pickRelays(e.away)
	e.takeAway(behind)
	for _, pause := range e.waits {
		for _, n := range r.builders {
			err = errors.Join(err, n.backUp())
		}
		wait.For(ctx, pause)
	}
	served := highestServed(ctx, r.honest())
	kill(r.pick(e.killed)...)
	served, heardOf := max(served, highestWitnessed(ctx, r.relays)), highest(ctx, away)
	e.takeAway(away)
	err = errors.Join(err, r.noteWhatWasHeard(ctx, e, served, heardOf))
	known := max(r.Height, heardOf, highest(ctx, r.relays))
	if e.relays {
		wait.For(ctx, relayGrace)
		kill(r.relays...)
	}
	for _, builder := range slices.Sorted(maps.Keys(e.fates)) {
		err = errors.Join(err, r.tamper(builder, e.fates[builder]))
	}
	err = errors.Join(err, r.noteWhatWasKept(e, known))
	r.noteWhatIsOwed(served)
	for _, n := range r.nodes() {
		if !slices.Contains(r.pick(e.absent), n) && !slices.Contains(away, n) {
			err = errors.Join(err, n.start())
		}
	}
	if len(e.absent)+len(away) > 0 {
		wait.For(ctx, absence)
	}
	return err
}

// noteWhatWasHeard reads the disks of the builders that are down, and sets apart
// the newest batches, if no client could have had them, and no relay that stays knows them, and no builder that will return unharmed.
func (r *run) noteWhatWasHeard(ctx context.Context, e episode, served, heardByTheAway uint64) error {
	struck, heard := item.TimeOf(time.Now()), max(served, highest(ctx, r.relays))
	for i, n := range slices.Concat(r.builders, r.twins) {
		if n.process != nil && !n.hostile {
			if !n.frozen {
				heard = max(heard, n.status(ctx).Height)
			}
			continue
		}
		disk, err := r.read(n)
		if err != nil {
			return err
		}
		if e.fates[i] == "" && !n.hostile && !slices.Contains(e.absent, i) && len(disk.heads) > 0 {
			heard = max(heard, disk.heads[len(disk.heads)-1].Height)
		}
	}
	clear(r.unheard)
	for height := heard + 1; height <= r.Height; height++ {
		r.unheard[height] = struck.Sub(r.final[height].Time) < hearingTime || height <= heardByTheAway
	}
	return nil
}

// noteWhatWasKept looks before any builder starts, so that what the builders then delete is not put down to the episode.
func (r *run) noteWhatWasKept(e episode, known uint64) error {
	var disks, inReach []holdings
	for _, n := range r.honest() {
		disk, err := n.inspect(nil)
		if err != nil {
			return err
		}
		if disks = append(disks, disk); !slices.Contains(r.pick(e.absent), n) {
			inReach = append(inReach, disk)
		}
		for _, head := range disk.heads {
			known = max(known, head.Height)
		}
	}
	r.kept = copies(disks)
	r.lost, r.beyondReach = max(r.lost, lastGap(r.kept, known)), max(r.beyondReach, lastGap(copies(inReach), known))
	return nil
}

// noteWhatIsOwed sorts the heights that have just lost their last copy by whether a client could have had them.
func (r *run) noteWhatIsOwed(served uint64) {
	for height := uint64(1); height <= r.lost; height++ {
		if !r.kept[height] && !r.missed[height] && height <= served {
			r.owed[height] = true
		}
		r.missed[height] = !r.kept[height]
	}
}

// awaitOwed gives relays the time to bring batches back, and strikes off each that some builder serves again.
func (r *run) awaitOwed(ctx context.Context) {
	for deadline := time.Now().Add(recovery); len(r.owed) > 0 && time.Now().Before(deadline) && wait.For(ctx, poll); {
		maps.DeleteFunc(r.owed, func(height uint64, _ bool) bool {
			return slices.ContainsFunc(r.honest(), func(n *node) bool { return n.serves(ctx, height, height) })
		})
	}
}

func lastGap(heights map[uint64]bool, top uint64) uint64 {
	for top > 0 && heights[top] {
		top--
	}
	return top
}

func highest(ctx context.Context, nodes []*node) (height uint64) {
	for _, n := range nodes {
		if !n.frozen {
			height = max(height, n.status(ctx).Height)
		}
	}
	return height
}

// highestWitnessed is the last batch that some relay's final stories may name.
func highestWitnessed(ctx context.Context, relays []*node) (height uint64) {
	for _, n := range relays {
		if n.frozen {
			continue
		}
		var checkpoint chain.Checkpoint
		if status := n.status(ctx).Chain; status != nil && checkpoint.UnmarshalText([]byte(status.Checkpoint)) == nil {
			height = max(height, checkpoint.Height)
		}
	}
	return height
}

func highestServed(ctx context.Context, builders []*node) (height uint64) {
	for _, n := range builders {
		if n.process != nil && !n.frozen {
			height = max(height, n.latest(ctx))
		}
	}
	return height
}

// read compares the notices on a disk with all that were read before.
func (r *run) read(n *node) (holdings, error) {
	disk, err := n.inspect(r.check)
	for _, head := range disk.heads {
		switch first, known := r.final[head.Height]; {
		case !known:
			r.final[head.Height], r.Height = head, max(r.Height, head.Height)
		case first == head || r.replaced[head.Height] == head || r.Ending == Forked:
		case r.unheard[head.Height] && r.replaced[head.Height] == chain.Head{}:
			r.replaced[head.Height] = head
		default:
			r.Ending = Forked
			r.Detail = fmt.Sprintf("%s has a second batch at height %d, sealed %v from the first", n.name, head.Height, head.Time.Sub(first.Time).Abs())
		}
	}
	return disk, err
}

func (r *run) tamper(builder int, f fate) error {
	r.Disks++
	n := r.builders[builder]
	switch from := n; f {
	case empty:
		return os.RemoveAll(n.dir)
	case damaged:
		return damage(r.random, n.dir)
	case foreign:
		from = r.builders[(builder+1+r.random.IntN(len(r.builders)-1))%len(r.builders)]
		// A builder refuses a folder with another's mark, so the hard case is one that has lost it.
		return errors.Join(copyFolder(n.dir, from.backups[r.random.IntN(len(from.backups))]), os.RemoveAll(filepath.Join(n.dir, "SEAT")))
	default:
		return copyFolder(n.dir, from.backups[r.random.IntN(len(from.backups))])
	}
}

// recover starts every node, and reports whether every honest builder came to serve a chain that goes a few
// batches beyond any that was known. Each of the operators' procedures gives it new time.
func (r *run) recover(ctx context.Context) (recovered bool, err error) {
	for _, n := range r.nodes() {
		err = errors.Join(err, n.start())
	}
	goal := max(r.Height, r.lost, highest(ctx, slices.Concat(r.relays, r.honest()))) + r.newBatches()
	height, moved, procedures := uint64(0), time.Now(), len(r.Procedures)
	for deadline := moved.Add(recovery); time.Now().Before(deadline) && wait.For(ctx, poll); {
		if !slices.ContainsFunc(r.honest(), func(n *node) bool { return !n.serves(ctx, r.lost+1, max(goal, r.lost+3)) }) {
			return true, err
		}
		if now := highest(ctx, r.honest()); now > height {
			height, moved = now, time.Now()
		}
		if (time.Since(moved) > stall || r.alarmed(ctx)) && len(r.Procedures) < procedures+maxProcedures {
			procedure, failure := r.operate(ctx)
			if err = errors.Join(err, failure); procedure != "" {
				r.Procedures, moved, deadline = append(r.Procedures, procedure), time.Now(), time.Now().Add(recovery)
			}
		}
	}
	return false, err
}

// awaitHostileVotes keeps a seed from passing because its attackers never got in.
func (r *run) awaitHostileVotes(ctx context.Context) error {
	deadline := time.Now().Add(recovery)
	for _, n := range r.nodes() {
		for s := n.status(ctx); n.hostile && (s.Height == 0 || s.Chain.NotVoting != ""); s = n.status(ctx) {
			if !wait.For(ctx, poll) || time.Now().After(deadline) {
				return fmt.Errorf("hostile %s never came to vote: at height %d, it says %+v", n.name, s.Height, s.Chain)
			}
		}
	}
	return nil
}

// awaitLaunch keeps the first episode from the time in which the chain needs every node.
func (r *run) awaitLaunch(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recovery)
	defer cancel()
	for _, n := range r.relays {
		if err := launch.AwaitLaunch(ctx, n.api); err != nil {
			return fmt.Errorf("%s: %w", n.name, err)
		}
	}
	return nil
}

// newBatches is how many show that the chain goes on. With hostile builders it is enough for each to have had a turn.
func (r *run) newBatches() uint64 {
	if len(r.honest()) < len(r.builders) {
		return uint64(len(r.builders)) + 2
	}
	return 3
}

// judge ends the run, and reads every disk once more.
func (r *run) judge(ctx context.Context, recovered bool) error {
	var crash, excuses string
	for _, n := range r.nodes() {
		crash = cmp.Or(crash, n.crash())
	}
	for _, n := range r.honest() {
		if status := n.status(ctx); status.Chain != nil {
			excuses += fmt.Sprintf("\n  %s, at height %d: %s", n.name, status.Height, cmp.Or(status.NotReady, status.Chain.NotVoting))
		}
	}
	kill(r.nodes()...)
	var disks []holdings
	for _, n := range slices.Concat(r.builders, r.twins) {
		disk, err := r.read(n)
		if err != nil {
			return err
		}
		if !n.hostile {
			disks = append(disks, disk)
		}
	}
	r.countItems()
	left := copies(disks)
	replaced := slices.Sorted(maps.Keys(r.replaced))
	maps.DeleteFunc(r.kept, func(height uint64, _ bool) bool { return left[height] || len(replaced) > 0 && height >= replaced[0] })
	maps.DeleteFunc(r.owed, func(height uint64, _ bool) bool { return left[height] })
	switch givenUp := r.final[r.Height].Lost.Height; {
	case crash != "":
		r.end(Crashed, "%s", crash)
	case !recovered:
		r.end(Stuck, "%v after every node was back, some builder did not serve %d new batches and all from %d%s", recovery, r.newBatches(), r.lost+1, excuses)
	case len(r.owed) > 0:
		r.end(Gone, "heights %v", slices.Sorted(maps.Keys(r.owed)))
	case len(r.kept) > 0:
		r.end(Stuck, "the builders themselves lost heights %v, of which the episode had left a copy", slices.Sorted(maps.Keys(r.kept)))
	case len(replaced) > 0:
		r.end(Unheard, "heights %v", replaced)
	case len(r.Procedures) > 0 && !r.mayHalt():
		r.end(Stuck, "it needed operators, though no batch was lost or replaced")
	case givenUp > r.beyondReach:
		r.end(Stuck, "the chain gave up height %d, of which an honest builder that was up had a copy", givenUp)
	case lastGap(left, r.lost) > 0:
		r.end(Lost, "height %d", lastGap(left, r.lost))
	default:
		r.Ending = Recovered
	}
	return nil
}
