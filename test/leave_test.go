package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/item"
)

func TestARelaysKeySignsItsLeaveOnlyWhenItHasHandedOnAndThenAcceptsNoMore(t *testing.T) {
	ctx, n := startWithin(t, patience+item.MaxLifetime), byHand{t, t.TempDir()} // a relay hands on a lifetime after its start
	ports, err := launch.ReservePorts(6)
	check(t, err)
	t.Cleanup(ports.Release)
	api := func(node int) string { return fmt.Sprint("127.0.0.1:", ports.First+2*node) }
	tidewater(ctx, t, nil, "genesis", "--relays", "2", "--prover", "free", "--block-interval", "1s", "--dir", n.dir, "--port", fmt.Sprint(ports.First))
	run := func(line string) ([]byte, error) {
		cmd := exec.CommandContext(ctx, devnet.program, strings.Fields(line)...)
		cmd.Dir = n.dir
		return cmd.CombinedOutput()
	}
	refused := func(line, why string) {
		t.Helper()
		if out, err := run(line); err == nil || !strings.Contains(string(out), why) {
			t.Fatalf("%s: %v, want %q in: %s", line, err, why, out)
		}
	}
	leaver, second := n.start("relay", "relay0"), n.start("relay", "relay1")
	second.AwaitReady(ctx, client.NewNode(api(1), nil))
	leaver.AwaitReady(ctx, client.NewNode(api(0), nil))
	request, err := run("roster leave relay0 --api " + api(1))
	check(t, err)
	check(t, os.WriteFile(filepath.Join(n.dir, "request.json"), request, 0o600))
	sign := "roster sign request.json --key relay0.key --api " + api(1)
	refused(sign, "not the folder of relay 0")
	refused(sign+" --dir relay0", "stop relay 0 first")

	submitted, err := run("submit --ack logged --relay " + api(0))
	check(t, err)
	leaver.Stop(patience)
	refused(sign+" --dir relay0", "before its last items were included")

	n.start("builder", "builder0").AwaitReady(ctx, client.NewNode(api(2), nil))
	leaver = n.start("relay", "relay0")
	leaver.AwaitReady(ctx, client.NewNode(api(0), nil))
	var id item.ID
	check(t, id.UnmarshalText(regexp.MustCompile(`[0-9a-f]{64}`).Find(submitted)))
	relay := client.NewNode(api(0), nil)
	awaitState(ctx, t, relay, id, client.StateIncluded)
	for story, err := relay.Story(ctx, id); !story.Final; story, err = relay.Story(ctx, id) { // until then its batch may be replaced
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("the story is %+v: %v", story, err)
		}
	}
	leaver.Stop(patience)
	refused(sign+" --dir relay0", "has not handed on in this folder") // it could have moved

	leaver = n.start("relay", "relay0")
	leaver.AwaitReady(ctx, relay)
	check(t, os.WriteFile(filepath.Join(n.dir, "relay0", "HAND-ON"), nil, 0o600))
	leaver.HandOn()
	for status, err := relay.Status(ctx); !strings.Contains(status.NotReady, "handed on"); status, err = relay.Status(ctx) {
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("the status is %+v: %v", status, err)
		}
	}
	leaver.Stop(patience)
	secretive := exec.CommandContext(ctx, "sh", "-c", `umask 077 && exec "$0" `+sign+" --dir relay0", devnet.program)
	secretive.Dir = n.dir
	if out, err := secretive.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	mark, err := os.Stat(filepath.Join(n.dir, "relay0", "STOPPED"))
	if check(t, err); mark.Mode()&0o004 == 0 {
		t.Errorf("the mark's mode is %v: if root had signed, the relay's next key could not read it", mark.Mode())
	}
	refused("relay --config relay0.toml", "has signed a request to leave")
}
