package node

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// offender answers every message with segments that nobody asked for.
type offender struct{ core.Machine }

func (o offender) Step(now core.Now, event core.Event) []core.Effect {
	effects := o.Machine.Step(now, event)
	if e, ok := event.(core.Received); ok {
		effects = append(effects, core.Send{Peer: e.Peer, Message: &wire.Segments{}})
	}
	return effects
}

func TestABannedNodeSeesWhoBannedItWhyAndUntilWhen(t *testing.T) {
	w := newNetwork(t)
	peer, stopPeer := w.start(1, vfs.NewMem())
	_, stop := w.start(0, vfs.NewMem(), func(o *Options) {
		o.Machine = func(m core.Machine, _ core.Config) core.Machine { return offender{m} }
	})
	given := w.awaitStatus("the ban", peer, func(s client.Status) bool { return len(s.Bans) == 1 }).Bans[0]
	stop()

	var log bytes.Buffer
	relay, stop := w.start(0, vfs.NewMem(), func(o *Options) { o.Log = slog.New(slog.NewTextHandler(&log, nil)) })
	status := w.awaitStatus("news of the ban", relay, func(s client.Status) bool { return len(s.BannedBy) == 1 })
	heard := status.BannedBy[0]
	if given.Peer != 0 || heard.Peer != 1 || heard.Reason != given.Reason || !strings.Contains(heard.Reason, wire.KindSegments.String()) {
		t.Errorf("the peer says %+v, and the banned node %+v", given, heard)
	}
	if heard.Until.Sub(given.Until).Abs() > time.Minute || heard.Until < item.TimeOf(time.Now().Add(5*time.Minute)) {
		t.Errorf("the ban ends at %d, and the node has heard %d", given.Until, heard.Until)
	}
	if err := relay.Ready(t.Context()); err == nil || !strings.Contains(err.Error(), "banned") {
		t.Errorf("/readyz says %v", err)
	}
	w.wantMetric(relay, "tidewater_banned_by_peers 1")

	stopPeer() // a ban does not outlast its process
	w.start(1, vfs.NewMem())
	w.awaitStatus("the ban's end", relay, func(s client.Status) bool { return len(s.BannedBy) == 0 })
	stop()
	if said := log.String(); strings.Count(said, `msg="banned by a peer"`) != 1 || !strings.Contains(said, heard.Reason) {
		t.Errorf("it logged:\n%s", said)
	}
}
