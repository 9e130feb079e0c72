package node

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestRelaysTakeNoItemUntilTooManyBuildersAreFewEnough(t *testing.T) {
	const relays, builders, leaver = 2, 4, 5
	w := networkOf(t, fixture.NewChain(relays, builders, 50*time.Second))
	w.Network = w.With(func(g *genesis.Genesis) { g.NoExitQueue = true })
	if most := chain.MostBuilders(w.Genesis); most != builders-1 {
		t.Fatalf("it may have %d builders", most)
	}
	var apis []*client.Node
	for n := range w.Genesis.Nodes() {
		api, _ := w.start(n, vfs.NewMem())
		apis = append(apis, api)
	}
	relay, builder := apis[0], apis[relays]
	time.Sleep(2 * w.Genesis.BlockInterval())
	w.awaitFile(builder, 1)
	body := w.liveBody(1)
	if _, err := relay.Submit(t.Context(), body, w.Part(body).Proof); err == nil || !strings.Contains(err.Error(), "remove builders until there are 3") {
		t.Fatalf("the answer is %v", err)
	}

	q := w.Request(roster.New(w.Genesis), leaver, genesis.Member{}, fixture.Key(leaver))
	fixture.Must(0, builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))))
	time.Sleep(2 * w.Genesis.BlockInterval())
	id := w.submit(relay)
	time.Sleep(w.Genesis.BlockInterval())
	w.awaitFinal(builder, id)
}
