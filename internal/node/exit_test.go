//go:build !realtime && sweeps

package node

import (
	"encoding/json"
	"fmt"
	"strings"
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

func TestEveryBuildersKeyChangesThroughTheExitQueue(t *testing.T) {
	for _, builders := range []int{1, 2} {
		t.Run(fmt.Sprint(builders, " builders"), func(t *testing.T) {
			w := networkOf(t, fixture.NewChain(2, builders, 2*time.Second))
			relay, _ := w.start(0, vfs.NewMem())
			w.start(1, vfs.NewMem())
			q := &roster.Request{Network: w.ID}
			apis, stops, disks := make([]*client.Node, builders), make([]func(), builders), make([]vfs.FS, builders)
			for i := range builders {
				disks[i] = vfs.NewMem()
				apis[i], stops[i] = w.start(theBuilder+i, disks[i])
				q.Changes = append(q.Changes, w.Request(roster.New(w.Genesis), theBuilder+i, fixture.Key(100+i).Builder(fmt.Sprint("new:", 1+i))).Changes...)
			}
			for i := range builders {
				q.Sign(fixture.Key(theBuilder + i).Signer())
				q.Accept(fixture.Key(100 + i))
			}
			w.awaitHeight(apis[0], 1)
			if err := apis[0].RequestChange(t.Context(), fixture.Must(json.Marshal(q))); err != nil {
				t.Fatal(err)
			}
			w.awaitStatus("the announcement", relay, func(s client.Status) bool { return s.Roster == 1 })
			time.Sleep(roster.ExitDelay)
			before := w.submit(relay)
			time.Sleep(w.Genesis.Tick().Of(roster.LeadTicks))
			for _, api := range apis {
				w.awaitStatus("the old key's end", api, func(s client.Status) bool { return strings.Contains(s.NotReady, "left the roster") })
			}
			for i, stop := range stops {
				stop()
				apis[i], _ = w.start(theBuilder+i, disks[i], func(o *Options) { o.Key = fixture.Key(100 + i) })
			}
			w.awaitFinal(apis[0], before)
			w.awaitFinal(apis[0], w.submit(relay))
		})
	}
}
