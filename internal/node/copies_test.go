package node

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// Only the builder's ledger can tell, since a relay has no tags of another shard.
func TestACopyFromAnotherShardIsAnsweredWithItsEnding(t *testing.T) {
	w := networkOf(t, fixture.NewChain(4, 1, time.Second).With(func(g *genesis.Genesis) { g.Shards = 2 }))
	var byShard [2]*client.Node
	for n := range w.Genesis.Relays {
		byShard[w.Genesis.Seat(n).Shard], _ = w.start(n, vfs.NewMem())
	}
	w.start(len(w.Genesis.Relays), vfs.NewMem())
	body, fresh := w.liveBody(1), w.liveBody(2)
	w.awaitDenial(byShard[1], fresh)
	w.place(byShard[0], body)
	height := w.heightOf(byShard[0], body)
	if story, err := byShard[1].Submit(t.Context(), body, w.Part(body).Proof); err != nil || !story.Final || story.Height != height {
		t.Errorf("to an item in batch %d the answer is %+v, %v", height, story, err)
	}
	if story, err := byShard[1].Submit(t.Context(), fresh, w.Part(fresh).Proof); err != nil || story.State != client.StateCovered {
		t.Errorf("to a new item the answer is %+v, %v", story, err)
	}
}

// With no quorum in reach, the two that are left can't know that the chain has no later batch.
func TestBuildersThatMayBeBehindClearNoItemOfARestartedRelay(t *testing.T) {
	w := networkOf(t, fixture.NewChain(4, 4, time.Second).With(fixture.Dated).With(func(g *genesis.Genesis) { g.Shards = 2 }))
	nodes, stops := make([]*client.Node, w.Genesis.Nodes()), make([]func(), w.Genesis.Nodes())
	disk := vfs.NewMem()
	nodes[0], stops[0] = w.start(0, disk)
	for n := 1; n < len(nodes); n++ {
		nodes[n], stops[n] = w.start(n, vfs.NewMem())
	}
	w.awaitHeight(nodes[4], 5)
	for _, n := range []int{6, 7, 0} {
		stops[n]()
	}
	relay, _ := w.start(0, disk)
	time.Sleep(w.Genesis.Tick().Of(3 * chain.CurrentFor))
	body := w.liveBody(1)
	var story client.Story
	w.eventually("replicated", func(ctx context.Context) (err error) {
		story, err = relay.Submit(ctx, body, w.Part(body).Proof)
		return err
	})
	if story.State != client.StateUndecided {
		t.Errorf("the answer is %+v", story)
	}
}
