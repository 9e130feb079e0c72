package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// awaitTooFarBehind waits until a node that hears its peers has still believed nothing, and says why.
func (s *site) awaitTooFarBehind(n genesis.Node) {
	s.Helper()
	status := s.await(n, "its peers", func(status client.Status) bool {
		return status.Ticks > 4 && slices.ContainsFunc(status.Links, func(l client.Link) bool { return l.State != "new" })
	})
	if status.Height > 0 || status.Roster > 0 || status.Chain.TooFarBehind == "" || !strings.Contains(status.NotReady, "--checkpoint") {
		s.Errorf("%s says %+v, %+v", s.name(n), status, status.Chain)
	}
	if client.NewNode(s.api(n), nil).Ready(s.ctx) == nil || !strings.Contains(s.log(n), "too far behind") {
		s.Errorf("%s is ready, or its log doesn't say why not:\n%s", s.name(n), s.log(n))
	}
}

func TestANodeThatIsTooFarBehindSaysSoAndTakesACheckpoint(t *testing.T) {
	const relay, leaver, builder = 0, 1, 2
	s := newSite(t, "--relays", "2")
	s.genesis.TimeMs -= (s.genesis.TrustingPeriod() + time.Hour).Milliseconds()
	check(t, s.genesis.Save(filepath.Join(s.dir, "genesis.json")))

	// The whole network has stood still for too long, so its operators must say that it has.
	s.start(relay)
	s.start(builder)
	s.awaitTooFarBehind(relay)
	s.awaitTooFarBehind(builder)
	s.wantExit(s.command("checkpoint", "--api", s.api(builder)), 1, "--renew")
	renewed := s.must("checkpoint", "--api", s.api(builder), "--renew")
	for _, n := range []genesis.Node{relay, builder} {
		s.kill(n)
		s.start(n, "--checkpoint", renewed)
	}
	s.start(leaver, "--checkpoint", renewed) // a chain of two relays starts only with both
	s.awaitReadyAbove(relay, 1)
	s.kill(leaver)
	s.wantExit(s.command("roster", "--api", s.api(builder)), 1, "--checkpoint")
	roster := func(args ...string) string {
		return s.must(append([]string{"roster"}, append(args, "--api", s.api(builder), "--checkpoint", renewed)...)...)
	}
	s.write("request.json", roster("remove", s.name(leaver)))
	roster("sign", "request.json", "--key", s.name(builder)+".key")
	roster("submit", "request.json")

	// One node has lost its disk, and genesis is too old to lead it to the present.
	s.kill(relay)
	check(t, os.RemoveAll(filepath.Join(s.dir, s.name(relay))))
	s.start(relay, "--join", s.api(builder))
	s.awaitTooFarBehind(relay)
	s.wantExit(s.command("checkpoint", "--api", s.api(relay)), 1, "ask another node")
	s.awaitReadyAbove(builder, 1)
	checkpoint := s.must("checkpoint", "--api", s.api(builder))
	s.kill(relay)
	s.wantExit(s.node(relay, "--checkpoint", checkpoint[:len(checkpoint)-1]), 2, "not a whole checkpoint")
	s.wantExit(s.node(relay, "--checkpoint", checkpoint), 2, "--join")
	s.start(relay, "--checkpoint", checkpoint, "--join", s.api(builder))
	height := s.awaitReadyAbove(relay, 1).Height
	s.kill(relay)
	s.start(relay) // it needs neither flag again
	s.awaitReadyAbove(relay, height)

	s.write("batch", string(fixture.Must(client.NewNode(s.api(builder), nil).FinalBatch(s.ctx, 1))))
	s.write("roster.json", roster("history"))
	s.wantExit(s.command("verify", "batch"), 3, "Proven: ")
	wantSaid(t, []byte(s.must("verify", "batch", "--roster", "roster.json", "--checkpoint", checkpoint)), "\nFinal: ")
}

func TestARelayThatHasNotCaughtUpGivesNoCheckpointAndNoRoster(t *testing.T) {
	s := newSite(t, "--relays", "2")
	s.start(0)
	for node := client.NewNode(s.api(0), nil); ; time.Sleep(50 * time.Millisecond) {
		// The history, which --join needs, is served ready or not. The status comes once the node has read its disk.
		_, noHistory := node.History(s.ctx, 0)
		if _, noStatus := node.Status(s.ctx); noHistory == nil && noStatus == nil {
			break
		}
		check(t, s.ctx.Err())
	}
	s.wantExit(s.command("checkpoint", "--api", s.api(0)), 1, "may be behind")
	s.wantExit(s.command("roster", "--api", s.api(0)), 1, "may not know the latest")
}

// The relay is ready, and can't tell a chain that stands from one that has gone on without it.
func TestARosterIsTheLatestOnlyIfALaterBatchShowsIt(t *testing.T) {
	s := newSite(t, "--relays", "2")
	for n := range s.genesis.Nodes() {
		s.start(n)
	}
	s.awaitReadyAbove(0, 1)
	s.must("roster", "--api", s.api(0))
	s.kill(2)
	s.wantExit(s.command("roster", "--api", s.api(0)), 1, "may not be the latest")
}
