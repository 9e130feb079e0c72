package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/client"
)

func TestANewNetworkThatLosesEveryFolderWaits(t *testing.T) {
	s := newSite(t, "--relays", "2")
	const builder = 2
	s.startAll()
	s.must("submit", "--relay", s.api(0), "--wait")
	for n := range s.genesis.Nodes() {
		s.kill(n)
		check(t, os.RemoveAll(filepath.Join(s.dir, s.name(n))))
	}

	for n := range s.genesis.Nodes() {
		s.start(n)
	}
	status := s.await(builder, "its request for a word", func(status client.Status) bool {
		return status.Height > 0 || status.Chain != nil && strings.Contains(status.Chain.NotVoting, "tidewater launch")
	})
	if status.Height > 0 {
		t.Fatal("a second chain has begun")
	}
	s.wantExit(s.command("launch", "--dir", "mistyped"), 2, "no folder")
	s.must("launch", "--dir", s.name(builder))
	s.awaitReadyAbove(0, 0)
	s.must("submit", "--relay", s.api(0), "--wait")
}
