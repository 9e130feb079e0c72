package test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// request drafts a change by the node at an API, and has the keys of these names sign it.
func (s *site) request(api string, draft []string, signers ...string) string {
	file := s.write("request.json", s.must(append(append([]string{"roster"}, draft...), "--api", api)...))
	for _, name := range signers {
		s.must("roster", "sign", file, "--key", name+".key", "--api", api)
	}
	return file
}

func (s *site) startAll() {
	for n := range s.genesis.Nodes() {
		s.start(n)
	}
	for n := range s.genesis.Nodes() {
		s.awaitReadyAbove(n, 1)
	}
}

func TestTheGuideReplacesTheOnlyBuilderAndLosesNoBatch(t *testing.T) {
	const builder genesis.Node = 2
	s := newSite(t, "--no-exit-queue", "--relays", "2")
	s.startAll()
	s.write("new.json", s.must("keygen", "builder", "--key", "new.key", "--address", fmt.Sprint("127.0.0.1:", s.port+guidePorts-1)))
	submit := []string{"roster", "submit", s.request(s.api(builder), []string{"replace", "builder0", "new.json"}, "new", "builder0"), "--api", s.api(builder)}
	s.wantExit(s.command(submit...), 1, "keep the old keys, start the next builders")
	s.kill(builder)
	if strings.Contains(rehearsal(t, s.port), "rm -r builder") {
		check(t, os.RemoveAll(filepath.Join(s.dir, "builder0")))
	}
	check(t, os.Rename(filepath.Join(s.dir, "new.key"), filepath.Join(s.dir, "builder0.key")))
	last := fixture.Must(client.NewNode(s.api(0), nil).Status(s.ctx)).Height
	s.start(builder, "--join", s.api(0))
	s.awaitReadyAbove(builder, last)
	s.must(submit...)
	s.awaitReadyAbove(0, last+2)
	s.awaitReadyAbove(builder, last+2)
	if _, err := client.NewNode(s.api(builder), nil).FinalBatch(s.ctx, 1); err != nil {
		t.Errorf("the first batch: %v", err)
	}
}

func TestSubmitDoesNotWaitForTheWordOfABuilderThatGoes(t *testing.T) {
	const goes, stays genesis.Node = 1, 2
	s := newSite(t, "--no-exit-queue", "--relays", "1", "--builders", "2")
	s.startAll()
	file := s.request(s.api(stays), []string{"leave", "builder0"}, "builder0")
	s.wantExit(s.command("roster", "submit", file, "--api", s.api(goes)), 1, "submit to another, such as builder1")
	s.must("roster", "submit", file, "--api", s.api(stays))
}

// The block after the amendment needs the mover's vote, and until that block the others dial its old address.
func TestABuilderThatCrashesAsItMovesIsStillReached(t *testing.T) {
	const mover genesis.Node = 2 // of two builders, the one that is dialled
	s := newSite(t, "--no-exit-queue", "--relays", "1", "--builders", "2", "--block-interval", "2s")
	s.startAll()
	moved := fmt.Sprint("127.0.0.1:", s.port+guidePorts-1)
	file := s.request(s.api(1), []string{"move", "builder1", moved}, "builder1")
	check(t, client.NewNode(s.api(1), nil).RequestChange(s.ctx, fixture.Must(os.ReadFile(filepath.Join(s.dir, file)))))
	granted := s.await(mover, "the amendment", func(status client.Status) bool { return status.Roster == 1 })
	s.kill(mover)
	s.start(mover)
	s.awaitReadyAbove(mover, granted.Height+1)
	conn, err := net.Dial("tcp", moved)
	check(t, err)
	conn.Close()
}

func TestNoCommandConfirmsAChangeWhileTooFewRelaysCanWitnessIt(t *testing.T) {
	const away, builder genesis.Node = 1, 2
	s := newSite(t, "--relays", "2")
	s.startAll()
	s.await(builder, "a final batch", func(status client.Status) bool { return status.Chain.Checkpoint != "" })
	s.kill(away)
	request := s.request(s.api(builder), []string{"raise", "4000"}, "builder0")
	submit, history := []string{"roster", "submit", request, "--api", s.api(builder)}, []string{"roster", "history", "--api", s.api(builder)}
	fails := func(args ...string) {
		t.Helper()
		if out, err := s.command(args...).CombinedOutput(); err == nil {
			t.Fatalf("%q has succeeded: %s", args, out)
		}
	}
	for s.awaitReadyAbove(builder, 0).Roster == 0 {
		fails(append(submit, "--timeout", "2s")...)
	}
	fails(history...)
	s.start(away)
	s.must(submit...)
	s.must(history...)

	// A later change could now be hidden from this builder.
	s.kill(away)
	s.awaitReadyAbove(builder, s.awaitReadyAbove(builder, 0).Height+3)
	fails(append(submit, "--timeout", "2s")...)
}
