package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/item"
)

// byHand is a network of two relays and a builder, whose processes the test starts itself.
type byHand struct {
	t   *testing.T
	dir string
}

func (n byHand) start(role, name string) *launch.Process {
	log, err := os.OpenFile(filepath.Join(n.dir, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	check(n.t, err)
	defer log.Close()
	cmd := exec.Command(devnet.program, role, "--config", filepath.Join(n.dir, name+".toml"))
	cmd.Stderr = log
	process, err := launch.Start(cmd)
	check(n.t, err)
	n.t.Cleanup(process.Kill)
	return process
}

func awaitState(ctx context.Context, t *testing.T, relay *client.Node, id item.ID, want client.State) {
	t.Helper()
	for story, err := relay.Story(ctx, id); story.State != want; story, err = relay.Story(ctx, id) {
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("the item is %q, and not %s: %v", story.State, want, err)
		}
	}
}

// Nobody else has the item by the time the builder starts, so only the wallet can get it included.
func TestARelayThatLostAnItemSaysSoAndTheWalletSendsItAgain(t *testing.T) {
	ctx, n := start(t), byHand{t, t.TempDir()}
	ports, err := launch.ReservePorts(6)
	check(t, err)
	t.Cleanup(ports.Release)
	port := ports.First
	tidewater(ctx, t, nil, "genesis", "--relays", "2", "--prover", "free", "--block-interval", "1s", "--dir", n.dir, "--port", fmt.Sprint(port))
	g, err := genesis.Load(filepath.Join(n.dir, "genesis.json"))
	check(t, err)
	relay := client.NewNode(fmt.Sprint("127.0.0.1:", port), nil)
	wallet, err := client.NewWallet(g, item.NewKey([32]byte{7}), relay.WithAck(client.AckLogged))
	check(t, err)
	submission, err := wallet.Prove(item.Item{Expiry: item.TimeOf(time.Now().Add(110 * time.Second))})
	check(t, err)

	first, second := n.start("relay", "relay0"), n.start("relay", "relay1")
	receipt, err := wallet.Submit(ctx, submission)
	check(t, err)
	checkpoint := filepath.Join(n.dir, "relay0", "checkpoint")
	for !replacedByCheckpoint(checkpoint) {
		time.Sleep(50 * time.Millisecond)
		check(t, ctx.Err())
	}
	first.Kill()
	second.Kill()
	check(t, os.Remove(checkpoint))
	n.start("relay", "relay0")
	n.start("relay", "relay1")
	n.start("builder", "builder0") // until that has looked, the relay can't know that no batch has the item
	awaitState(ctx, t, relay, receipt.Story.ID, client.StateLost)

	status, err := relay.Status(ctx)
	check(t, err)
	metrics, err := relay.Metrics(ctx)
	check(t, err)
	log, err := os.ReadFile(filepath.Join(n.dir, "relay0.log"))
	check(t, err)
	for _, want := range []string{"tidewater_disk_damage 1\n", "tidewater_items_lost 1\n", "the disk lost data"} {
		if !strings.Contains(string(metrics)+string(log), want) || status.Damage != 1 || status.Lost != 1 {
			t.Errorf("%q is in neither the metrics nor the log, or the status is wrong: %+v", want, status)
		}
	}

	_, err = wallet.Wait(ctx, receipt, nil)
	check(t, err)
}

func replacedByCheckpoint(checkpoint string) bool {
	_, err := os.Stat(checkpoint)
	items, _ := filepath.Glob(filepath.Join(filepath.Dir(checkpoint), "*.items"))
	return err == nil && len(items) == 0
}
