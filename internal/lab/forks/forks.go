// Package forks tries to make real builders finalize two batches at one height.
// The simulator can't: it has no votes.
//
// A seed draws a few episodes, in each of which any number of builders die
// together and come back on old, empty, damaged or each other's disks. Every
// notice on a builder's disk is read before anything is done to that disk, so
// no batch that was ever final escapes the comparison. A seed fixes the
// episodes, but not the moments of consensus at which they land.
package forks

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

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
	// relayGrace lets a relay write down what it has just heard, which it does once a tick.
	relayGrace = time.Second
	// hearingTime is the longest that a batch is excused for not having reached a relay.
	hearingTime = 3 * time.Second // six ticks
	poll        = 250 * time.Millisecond
)

// An Ending is how a seed's run ended.
type Ending string

// The endings. Only the first three are allowed.
const (
	// Recovered means that after each episode the chain went on, and every builder served all of it.
	Recovered Ending = "recovered"
	// Lost means that an episode left some finalized batch or its notice on no builder's disk.
	Lost Ending = "lost every copy of a batch"
	// Unheard means a second batch at a height that no relay had heard of, and no builder
	// that came back on its own disk. No design can exclude it: see docs/guarantees.md.
	Unheard Ending = "replaced a batch that nobody had heard of"

	Forked  Ending = "FORKED"
	Stuck   Ending = "STUCK"
	Crashed Ending = "CRASHED"
)

// Result is what became of one seed.
type Result struct {
	Ending   Ending
	Detail   string
	Episodes []string // those that were played
	Disks    int      // how many were tampered with
	Height   uint64   // the highest that was final
	Dir      string   // has the logs and disks of a run that failed
}

// Passed reports whether the ending is an allowed one.
func (r Result) Passed() bool {
	return r.Ending == Recovered || r.Ending == Lost || r.Ending == Unheard
}

type run struct {
	Result
	random           *rand.Rand // for the disks, whose files differ from run to run
	relays, builders []*node

	final map[uint64]chain.Head
	// unheard is the heights whose batches were known only to disks that were then lost or absent.
	unheard map[uint64]bool
	// replaced has the second batch of those that have had one. A third is a fork.
	replaced map[uint64]chain.Head
	// kept is the height up to which the last episode spared a copy of every batch and notice.
	kept uint64
}

// Run plays one seed with the tidewater binary at program. An error means that it could not.
func Run(ctx context.Context, program string, seed uint64) (Result, error) {
	draws := rand.New(rand.NewPCG(seed, 0))
	builders := []int{4, 4, 4, 4, 5, 7}[draws.IntN(6)]
	ports, err := launch.ReservePorts(4 * builders)
	if err != nil {
		return Result{}, err
	}
	defer ports.Release()
	dir, err := os.MkdirTemp("", fmt.Sprintf("tidewater-forks-%d-", seed))
	if err != nil {
		return Result{}, err
	}
	r := &run{random: rand.New(rand.NewPCG(seed, 1)), final: map[uint64]chain.Head{}, unheard: map[uint64]bool{}, replaced: map[uint64]chain.Head{}}
	nodes, err := newNodes(program, dir, builders, ports.First)
	if err == nil {
		r.relays, r.builders = nodes[:builders], nodes[builders:]
		err = errors.Join(r.play(ctx, draws), ctx.Err())
		kill(nodes...)
	}
	if err == nil && !r.Passed() {
		r.Dir = dir
		return r.Result, nil
	}
	return r.Result, errors.Join(err, os.RemoveAll(dir))
}

func (r *run) play(ctx context.Context, draws *rand.Rand) error {
	recovered, err := r.recover(ctx)
	for i := 0; i < episodes && recovered && err == nil && r.Ending == "" && len(r.replaced) == 0; i++ {
		e := draw(draws, len(r.builders))
		r.Episodes = append(r.Episodes, e.String())
		if err = r.strike(ctx, e); err == nil {
			recovered, err = r.recover(ctx)
		}
	}
	if err != nil {
		return err
	}
	return r.judge(ctx, recovered)
}

func (r *run) pick(builders []int) (nodes []*node) {
	for _, i := range builders {
		nodes = append(nodes, r.builders[i])
	}
	return nodes
}

// strike plays an episode up to the return of the absent.
func (r *run) strike(ctx context.Context, e episode) (err error) {
	for _, n := range r.pick(e.lagging) {
		if n.freeze(); !e.frozen {
			kill(n)
		}
	}
	for _, pause := range e.waits {
		for _, n := range r.builders {
			err = errors.Join(err, n.backUp())
		}
		wait.For(ctx, pause)
	}
	kill(r.pick(e.killed)...)
	err = errors.Join(err, r.noteWhatWasHeard(ctx, e))
	if e.relays {
		wait.For(ctx, relayGrace)
		kill(r.relays...)
	}
	for _, builder := range slices.Sorted(maps.Keys(e.fates)) {
		err = errors.Join(err, r.tamper(builder, e.fates[builder]))
	}
	err = errors.Join(err, r.noteWhatWasKept())
	for _, n := range slices.Concat(r.relays, r.builders) {
		if !slices.Contains(r.pick(e.absent), n) {
			err = errors.Join(err, n.start())
		}
	}
	if len(e.absent) > 0 {
		wait.For(ctx, absence)
	}
	return err
}

// noteWhatWasHeard reads the disks of the builders that are down, and sets apart
// the newest batches, if no relay knows them, and no builder that will return unharmed.
func (r *run) noteWhatWasHeard(ctx context.Context, e episode) error {
	struck, heard := item.TimeOf(time.Now()), highest(ctx, r.relays)
	for i, n := range r.builders {
		if n.process != nil {
			if !n.frozen {
				heard = max(heard, n.status(ctx).Height)
			}
			continue
		}
		disk, err := r.read(n)
		if err != nil {
			return err
		}
		if e.fates[i] == "" && !slices.Contains(e.absent, i) && len(disk.heads) > 0 {
			heard = max(heard, disk.heads[len(disk.heads)-1].Height)
		}
	}
	clear(r.unheard)
	for height := heard + 1; height <= r.Height; height++ {
		r.unheard[height] = struck.Sub(r.final[height].Time) < hearingTime
	}
	return nil
}

// noteWhatWasKept looks before any builder starts, so that what the builders
// then delete is not put down to the episode. It reads copies, to mend nothing.
func (r *run) noteWhatWasKept() error {
	var disks []holdings
	for _, n := range r.builders {
		if _, err := os.Stat(n.dir); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		copied := n.dir + ".copy"
		if err := n.copyTo(copied); err != nil {
			return err
		}
		disk, err := inspect(copied)
		if err != nil {
			return err
		}
		disks = append(disks, disk)
	}
	r.kept = unbroken(disks)
	return nil
}

func highest(ctx context.Context, nodes []*node) (height uint64) {
	for _, n := range nodes {
		height = max(height, n.status(ctx).Height)
	}
	return height
}

// read compares the notices on a disk with all that were read before.
func (r *run) read(n *node) (holdings, error) {
	disk, err := inspect(n.dir)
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

// recover starts every node, and reports whether every builder came to serve a
// chain that goes a few batches beyond any that was known.
func (r *run) recover(ctx context.Context) (recovered bool, err error) {
	nodes := slices.Concat(r.relays, r.builders)
	for _, n := range nodes {
		err = errors.Join(err, n.start())
	}
	goal := max(r.Height, highest(ctx, nodes)) + 3
	for deadline := time.Now().Add(recovery); !recovered && time.Now().Before(deadline) && wait.For(ctx, poll); {
		recovered = !slices.ContainsFunc(r.builders, func(n *node) bool { return !n.serves(ctx, goal) })
	}
	return recovered, err
}

// judge ends the run, and reads every disk once more.
func (r *run) judge(ctx context.Context, recovered bool) error {
	var crash string
	for _, n := range slices.Concat(r.relays, r.builders) {
		if words := n.crash(); words != "" {
			crash = words
		}
	}
	reached := highest(ctx, r.relays)
	kill(r.builders...)
	var disks []holdings
	for _, n := range r.builders {
		disk, err := r.read(n)
		if err != nil {
			return err
		}
		disks = append(disks, disk)
	}
	lost := unbroken(disks) + 1
	switch {
	case r.Ending != "":
	case crash != "":
		r.Ending, r.Detail = Crashed, crash
	case len(r.replaced) > 0:
		r.Ending, r.Detail = Unheard, fmt.Sprint("heights ", slices.Sorted(maps.Keys(r.replaced)))
	case recovered:
		r.Ending = Recovered
	case lost <= r.kept:
		r.Ending, r.Detail = Stuck, fmt.Sprintf("the builders themselves lost height %d, of which the episode had left a copy", lost)
	case lost <= max(reached, r.Height):
		r.Ending, r.Detail = Lost, fmt.Sprint("height ", lost)
	default:
		r.Ending, r.Detail = Stuck, fmt.Sprintf("%v after every node was back, some builder did not serve three new batches", recovery)
	}
	return nil
}
