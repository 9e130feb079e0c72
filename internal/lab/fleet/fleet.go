// Package fleet runs one machine's nodes through a scenario. It starts them, applies
// the faults that happen to a process from outside, and records each life.
package fleet

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/labnode"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

// Member describes one node of a fleet.
type Member struct {
	Spec labnode.Spec
	// Name is for people, such as "relay 7".
	Name string
	// Log is the file that all its lives log to.
	Log    string
	Client *client.Node
	// Joins says that its seat is spare at the start, so that it has no process until a change gives it one.
	Joins bool
}

// A Fleet is one machine's nodes.
type Fleet struct {
	nodes []*node
}

// Run is what a fleet needs once the start of the run is fixed.
type Run struct {
	Plan     *scenario.Plan
	Rations  Rations          // for that plan
	Thefts   []scenario.Theft // likewise: they stop every node here
	Clock    record.Clock
	Recorder *record.Recorder
	// Observe is called for each life of each node, with a context that ends with it.
	Observe func(context.Context, genesis.Node)
	// Sealed is told the true time at which a batch with some timestamp was sealed.
	Sealed func(builder genesis.Node, claimed item.Time, at record.Time)
	// Change returns once a change to a stopped node's seat is in force, with what its next process is to be told.
	Change func(context.Context, *scenario.PlannedChange, labnode.Spec) (labnode.Spec, error)
}

// Launch starts each member with the command that runs a lab node. Whatever it
// returns, the caller must Kill the fleet in the end.
func Launch(command []string, members []Member) (*Fleet, error) {
	f := new(Fleet)
	for _, m := range members {
		if m.Joins {
			f.nodes = append(f.nodes, &node{Member: m, command: command})
			continue
		}
		first, err := start(command, m)
		if err != nil {
			return f, fmt.Errorf("%s: %w", m.Name, err)
		}
		f.nodes = append(f.nodes, &node{Member: m, command: command, life: first})
	}
	return f, nil
}

// mostNamed keeps an error about many nodes readable.
const mostNamed = 5

// WaitReady waits until every node is ready or has ended, or until ctx ends, and
// says which are not ready. It is for the time before Follow.
func (f *Fleet) WaitReady(ctx context.Context) error {
	var late []string
	for _, n := range f.nodes {
		if n.Joins {
			continue
		}
		select {
		case <-n.life.ready:
		case <-n.life.process.Done():
			return fmt.Errorf("%s ended before it was ready: %s", n.Name, n.lastWords())
		case <-ctx.Done():
			if !n.life.isReady() {
				late = append(late, n.Name)
			}
		}
	}
	if len(late) == 0 {
		return nil
	}
	return fmt.Errorf("%d nodes are not ready, among them %s", len(late), strings.Join(late[:min(len(late), mostNamed)], ", "))
}

// WaitLaunched follows WaitReady, and waits until the chain no longer needs every node.
func (f *Fleet) WaitLaunched(ctx context.Context) error {
	for _, n := range f.nodes {
		if n.Joins {
			continue
		}
		if err := launch.AwaitLaunch(ctx, n.Client); err != nil {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	return nil
}

// Follow takes the nodes through the plan's faults and records their lives, until
// ctx ends. It leaves them running.
func (f *Fleet) Follow(ctx context.Context, run Run) {
	var following sync.WaitGroup
	for _, n := range f.nodes {
		n.Run = run
		following.Go(func() { n.follow(ctx) })
	}
	following.Wait()
}

// Kill ends every node's process. It is for the time after Follow.
func (f *Fleet) Kill() {
	var dying sync.WaitGroup
	for _, n := range f.nodes {
		if n.life != nil {
			dying.Go(n.life.process.Kill)
		}
	}
	dying.Wait()
}
