//go:build realtime

package test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// An abuse is one request, which its clients repeat as fast as they can.
type abuse func(context.Context, *client.Node, item.Body)

func badProof(ctx context.Context, relay *client.Node, body item.Body) {
	_, _ = relay.Submit(ctx, body, zeros)
}

var zeros = make([]byte, proof.Size)

// stall sends an item and half a proof, and waits to be thrown out.
func stall(ctx context.Context, relay *client.Node, body item.Body) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", strings.TrimPrefix(relay.URL(), "http://"))
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	fmt.Fprintf(conn, "POST /v1/items HTTP/1.1\r\nHost: relay\r\nContent-Length: %d\r\n\r\n%s%s", len(body)+proof.Size, body, zeros[:proof.Size/2])
	_, _ = io.Copy(io.Discard, conn)
}

// The wallet shares the attackers' address, which is the hard case. The figures
// in journal/api.md are what this logs with -prover rated.
func TestAbuseNeitherLocksAWalletOutNorStopsTicks(t *testing.T) {
	for _, c := range []struct {
		name    string
		abuse   abuse
		clients int
	}{{"bad proofs", badProof, 400}, {"slow uploads", stall, 400}} {
		t.Run(c.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			wallet, err := client.NewWallet(devnet.genesis, item.NewKey([32]byte{7}), connect(t, 0))
			check(t, err)
			var failures int
			wallet.OnFailure = func(err error) { failures++; t.Log(err) }
			bait, err := wallet.Prove(item.Item{})
			check(t, err)

			var attackers sync.WaitGroup
			var requests atomic.Int64
			defer attackers.Wait()
			defer cancel()
			for range c.clients {
				relay := connect(t, 0)
				attackers.Go(func() {
					for ; ctx.Err() == nil; requests.Add(1) {
						c.abuse(ctx, relay, bait.Body)
					}
				})
			}
			time.Sleep(time.Second)
			times := submitAndSeeCovered(ctx, t, wallet, 20)
			t.Logf("%d hostile requests; the wallet's %d items took %v at the median and %v at worst, with %d retries",
				requests.Load(), len(times), times[len(times)/2], times[len(times)-1], failures)
		})
	}
}

// connect returns a client of a relay with a connection of its own.
func connect(t *testing.T, relay int) *client.Node {
	transport := new(http.Transport)
	t.Cleanup(transport.CloseIdleConnections)
	return client.NewNode(devnet.Relays[relay], &http.Client{Transport: transport})
}

// submitAndSeeCovered returns how long each item took to be accepted, sorted.
func submitAndSeeCovered(ctx context.Context, t *testing.T, wallet *client.Wallet, items int) (times []time.Duration) {
	waiting := make(map[item.ID]bool)
	for nonce := range uint64(items) {
		s, err := wallet.Prove(item.Item{Nonce: 1 + nonce})
		check(t, err)
		sent := time.Now()
		_, err = wallet.Submit(ctx, s)
		check(t, err)
		times, waiting[s.Body.ID()] = append(times, time.Since(sent).Round(time.Millisecond)), true
		time.Sleep(50 * time.Millisecond)
	}
	for event := range builder(0).Follow(ctx, client.FromOldest) {
		for i := 0; event.Covered != nil && i < len(event.Covered.Segments); i++ {
			for _, id := range event.Covered.Segments[i].Items {
				delete(waiting, id)
			}
		}
		if len(waiting) == 0 {
			return slices.Sorted(slices.Values(times))
		}
	}
	t.Fatalf("%d items never reached the builder", len(waiting))
	return nil
}
