package node

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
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
