//go:build !realtime

package node

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestABuilderKeepsItsSeatForTheExitDelay(t *testing.T) {
	const leaver = theBuilder + 1
	w := networkOf(t, fixture.NewChain(2, 2, 2*time.Second))
	for _, n := range []genesis.Node{1, leaver} {
		w.start(n, vfs.NewMem())
	}
	relay, _ := w.start(0, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.NewMem())
	w.awaitHeight(builder, 1)
	q := w.Request(roster.New(w.Genesis), leaver, genesis.Member{}, fixture.Key(leaver))
	if err := builder.RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
		t.Fatal(err)
	}
	w.awaitStatus("the announcement", relay, func(s client.Status) bool { return s.Roster == 1 })
	time.Sleep(roster.ExitDelay)
	if s := fixture.Must(builder.Status(t.Context())); s.Roster != 1 || len(s.Links) != 3 {
		t.Fatalf("within the delay the roster has %d amendments, and the other builder %d links", s.Roster, len(s.Links))
	}
	time.Sleep(w.Genesis.Tick().Of(roster.LeadTicks))
	w.awaitStatus("its leaving", builder, func(s client.Status) bool { return s.Roster == 2 && len(s.Links) == 2 })
}
