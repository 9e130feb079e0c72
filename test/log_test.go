package test

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

func wantJSON(t *testing.T, log, words string) {
	t.Helper()
	for line := range strings.Lines(log) {
		if !json.Valid([]byte(line)) {
			t.Fatalf("this line is not JSON: %s", line)
		}
	}
	if !strings.Contains(log, words) {
		t.Errorf("the log lacks %q:\n%s", words, log)
	}
}

func TestEveryLineOfAJSONLogIsJSON(t *testing.T) {
	s := newSite(t, "--relays", "1")
	taken := fixture.Must(net.Listen("tcp", s.api(0)))
	broken := s.write("broken.toml", "log_format = \"json\"\ndir = data\n")
	for words, flags := range map[string][]string{
		"address already in use": {"--log-format=json"},
		"unknown flag":           {"--log-format", "json", "--nonsense"},
		"--genesis":              {"--log-format", "json", "--genesis", "absent"},
		"broken.toml:2":          {"--config", broken},
	} {
		out, _ := s.node(0, flags...).CombinedOutput()
		wantJSON(t, string(out), words)
	}
	taken.Close()

	var log strings.Builder
	crashing := s.node(0, "--log-format", "json")
	crashing.Stdout, crashing.Stderr = &log, &log
	check(t, crashing.Start())
	s.await(0, "its status", func(client.Status) bool { return true })
	check(t, crashing.Process.Signal(syscall.SIGQUIT))
	_ = crashing.Wait()
	wantJSON(t, log.String(), "goroutine 1 ")
}

func TestALogRotatorsSignalLeavesARelayInService(t *testing.T) {
	s := newSite(t, "--relays", "1")
	s.start(0)
	s.start(1)
	before := s.awaitReadyAbove(0, 0)
	for s.running["relay0"].HandOn(); !strings.Contains(s.log(0), "SIGUSR1 is ignored"); {
		if !wait.For(s.ctx, 50*time.Millisecond) {
			t.Fatal(s.describe())
		}
	}
	s.awaitReadyAbove(0, before.Height+2)

	file := filepath.Join(s.dir, s.write("relay0/HAND-ON", ""))
	s.running["relay0"].HandOn()
	s.await(0, "that it hands on", func(status client.Status) bool {
		return !status.Ready && strings.Contains(s.log(0), "taking no more items")
	})
	if _, err := os.Stat(file); err == nil {
		t.Error("the file is left for a log rotator's signal")
	}
}
