package test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// A site is a network of its own, whose nodes a test starts and stops by name.
type site struct {
	*testing.T
	ctx     context.Context
	dir     string
	port    int
	genesis *genesis.Genesis
	running map[string]*launch.Process
}

func newSite(t *testing.T, flags ...string) *site {
	s := &site{T: t, ctx: start(t), dir: t.TempDir(), running: map[string]*launch.Process{}}
	ports, err := launch.ReservePorts(guidePorts)
	check(t, err)
	t.Cleanup(ports.Release)
	s.port = ports.First
	s.must(append([]string{"genesis", "--spare-relays", "0", "--spare-builders", "0", "--prover", "free", "--block-interval", "500ms", "--port", fmt.Sprint(s.port)}, flags...)...)
	s.genesis = fixture.Must(genesis.Load(filepath.Join(s.dir, "genesis.json")))
	return s
}

func (s *site) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.ctx, devnet.program, args...)
	cmd.Dir = s.dir
	return cmd
}

func (s *site) must(args ...string) string {
	s.Helper()
	var complaints strings.Builder
	cmd := s.command(args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		s.Fatalf("tidewater %q: %v\n%s%s", args, err, out, &complaints)
	}
	return strings.TrimSpace(string(out))
}

func (s *site) write(name, contents string) string {
	check(s.T, os.WriteFile(filepath.Join(s.dir, name), []byte(contents), 0o600))
	return name
}

func (s *site) name(n genesis.Node) string { return strings.ReplaceAll(s.genesis.Describe(n), " ", "") }
func (s *site) api(n genesis.Node) string  { return fmt.Sprint("127.0.0.1:", s.port+2*n) }

func (s *site) node(n genesis.Node, flags ...string) *exec.Cmd {
	name := s.name(n)
	return s.command(append([]string{strings.TrimRight(name, "0123456789"), "--key", name + ".key", "--dir", name, "--api", s.api(n)}, flags...)...)
}

func (s *site) start(n genesis.Node, flags ...string) {
	name, cmd := s.name(n), s.node(n, flags...)
	log := fixture.Must(os.OpenFile(filepath.Join(s.dir, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	defer log.Close()
	cmd.Stderr = log
	s.running[name] = fixture.Must(launch.Start(cmd))
	s.Cleanup(s.running[name].Kill)
}

func (s *site) kill(n genesis.Node) { s.running[s.name(n)].Kill() }

func (s *site) log(n genesis.Node) string {
	return string(fixture.Must(os.ReadFile(filepath.Join(s.dir, s.name(n)+".log"))))
}

func (s *site) await(n genesis.Node, what string, want func(client.Status) bool) client.Status {
	s.Helper()
	for {
		status, err := client.NewNode(s.api(n), nil).Status(s.ctx)
		if err == nil && want(status) {
			return status
		}
		if !wait.For(s.ctx, 100*time.Millisecond) {
			s.Fatalf("%s never showed %s\n%s", s.name(n), what, s.describe())
		}
	}
}

// describe returns the status and the end of the log of every node that was started, since what holds one node up is often at another.
func (s *site) describe() string {
	var all strings.Builder
	for n := range s.genesis.Nodes() {
		if s.running[s.name(n)] == nil {
			continue
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), time.Second)
		status, err := client.NewNode(s.api(n), nil).Status(ctx)
		cancel()
		log := s.log(n)
		fmt.Fprintf(&all, "%s: %v, %s\n%s\n", s.name(n), err, fixture.Must(json.Marshal(status)), log[max(0, len(log)-4000):])
	}
	return all.String()
}

func (s *site) awaitReadyAbove(n genesis.Node, height uint64) client.Status {
	s.Helper()
	return s.await(n, "a new block", func(status client.Status) bool { return status.Ready && status.Height > height })
}

// awaitVoting is for a builder, which can be ready before it votes. Until then a new one can't be told from a wiped one, and counts as a fault.
func (s *site) awaitVoting(n genesis.Node) {
	s.Helper()
	s.await(n, "that it votes", func(status client.Status) bool { return status.Ready && status.Chain.NotVoting == "" })
}

// wantExit runs a command that must fail, with a status and some words.
func (s *site) wantExit(cmd *exec.Cmd, status int, words string) {
	s.Helper()
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != status || !strings.Contains(string(out), words) {
		s.Errorf("%q exited with %d, and said %s; want %d and %q", cmd.Args[1:], cmd.ProcessState.ExitCode(), out, status, words)
	}
}
