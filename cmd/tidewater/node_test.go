package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/version"
)

func TestANodeOutlivesSIGHUPAndStatusNamesItsNetworkAndVersion(t *testing.T) {
	t.Chdir(t.TempDir())
	n := fixture.NewNetwork(1, "free")
	for node := range n.Genesis.Nodes() {
		n.Genesis.Member(node).Address = "127.0.0.1:0"
	}
	if err := n.Genesis.Save("genesis.json"); err != nil || fixture.Key(0).Save("relay.key") != nil {
		t.Fatal(err)
	}
	ports := fixture.Must(launch.ReservePorts(1))
	t.Cleanup(ports.Release)
	api := fmt.Sprint("127.0.0.1:", ports.First)

	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	command := fixture.Must(newParser(ctx).Parse([]string{"relay", "--genesis", "genesis.json", "--key", "relay.key", "--dir", "data", "--api", api}))
	running.Go(func() {
		defer stop()
		if err := command.Run(); err != nil {
			t.Error(err)
		}
	})
	for range 2 {
		for out := ""; !strings.Contains(out, n.ID.String()) || !strings.Contains(out, fmt.Sprint(", protocol ", version.Protocol)); out, _ = execute(t, "status", api) {
			if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
				t.Fatalf("status says %q", out)
			}
		}
		if err := syscall.Kill(os.Getpid(), syscall.SIGHUP); err != nil { // by default, this ends the test's process
			t.Fatal(err)
		}
	}
}

func TestAJSONLogGivesTheAPIAsAnAddress(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "1")
	log, stderr := fixture.Must(os.Create("log")), os.Stderr
	os.Stderr = log
	defer func() { os.Stderr = stderr; log.Close() }()

	ctx, stop := context.WithCancel(t.Context())
	stop()
	args := strings.Fields("relay --config relay0.toml --log-format json --api 127.0.0.1:0 --listen 127.0.0.1:0")
	err := fixture.Must(newParser(ctx).Parse(args)).Run()
	if said := string(fixture.Must(os.ReadFile("log"))); !strings.Contains(said, `"api":"127.0.0.1:`) {
		t.Errorf("it ended with %v, and logged %s", err, said)
	}
}

func TestRedirectDialsTheRightAddressForAWrongOne(t *testing.T) {
	listener := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	right := listener.Addr().String()
	dial := fixture.Must(redirected([]string{"127.0.0.1:9=" + right}))
	for _, address := range []string{"127.0.0.1:9", right} {
		fixture.Must(dial(t.Context(), address)).Close()
	}
	if _, err := redirected([]string{right}); err == nil {
		t.Error("it takes half a pair")
	}
}
