package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// scribe is a machine that only reports its events.
type scribe struct {
	core.Machine
	heard func(core.Event)
}

func (s scribe) Step(_ core.Now, event core.Event) []core.Effect {
	s.heard(event)
	return nil
}

// Clients stand in for peers here: the loop treats the two alike.
func TestResultsDoNotWaitBehindAFlood(t *testing.T) {
	const results, clients = 100, 100
	w := newNetwork(t)
	n := newNode(Options{Genesis: w.Genesis, Key: fixture.Key(0), Dir: w.dir, Seams: Seams{Dial: w.dial, Listen: w.listen, FS: vfs.NewMem()}})
	if err := cmp.Or(n.prepare(t.Context()), n.openHost()); err != nil {
		t.Fatal(err)
	}
	defer n.host.Close()

	var order []core.Event
	n.role = &builderRole{node: n}
	n.machine = scribe{heard: func(e core.Event) { order = append(order, e) }}
	ctx, stop := context.WithCancel(t.Context())
	go n.loop(ctx)
	var flood sync.WaitGroup
	for range clients {
		flood.Go(func() {
			_ = n.call(ctx, func() {
				if order = append(order, "client"); len(order) == 2 { // after the first wake
					for range results {
						n.post("result")
					}
				}
			})
		})
	}
	flood.Wait()
	stop()
	if <-n.stopped; slices.Contains(order[2:2+results], "client") {
		t.Errorf("the loop took %v", order)
	}
}
