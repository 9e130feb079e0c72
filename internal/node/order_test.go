//go:build sweeps

package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/virtual"
	"github.com/tidewater-chain/tidewater/item"
)

// Every node is down for three days, with an item of each order on its way. If the machines restart too, an idle chain
// waits for ten minutes before it trusts its clocks, and does not close the expiries of the outage.
func TestOrdersOutlastAnOutageOfThreeDays(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		reboots bool
		within  time.Duration
	}{"of the processes": {false, 30 * time.Second}, "of the machines": {true, 15 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			w := networkOf(t, fixture.NewChain(2, 1, time.Second))
			if !virtual.Active() {
				t.Skip("it takes three days")
			}
			nodes, stops, disks := make([]*client.Node, 3), make([]func(), 3), []vfs.FS{vfs.NewMem(), vfs.NewMem(), vfs.NewMem()}
			for n := range nodes {
				nodes[n], stops[n] = w.start(n, disks[n])
			}
			w.awaitFinal(nodes[theBuilder], w.submit(nodes[0]))
			stops[theBuilder]()

			wallet, began := fixture.Must(client.NewWallet(w.Genesis, nil, nodes[:2]...)), item.TimeOf(time.Now())
			sign := func(deadline time.Duration) *item.Order {
				return new(fixture.Must(client.SignOrder(w.ID, w.Sender, item.Item{Nonce: client.NewNonce()}, item.Term{Start: began, Deadline: began.Add(deadline)})))
			}
			long, short, records := sign(7*day), sign(time.Hour), t.TempDir()
			pay := func(o *item.Order, limit time.Duration) chan error {
				ended := make(chan error, 1)
				go func() {
					ctx, cancel := context.WithTimeout(t.Context(), limit)
					defer cancel()
					_, err := wallet.Pay(ctx, client.Payment{Records: records, Order: o})
					ended <- err
				}()
				return ended
			}
			longEnded, shortEnded := pay(long, time.Hour), pay(short, time.Hour) // the wallet is then killed, and comes back an hour before the nodes
			time.Sleep(time.Minute)
			stops[0]()
			stops[1]()
			if err := errors.Join(<-longEnded, <-shortEnded); !errors.Is(err, client.ErrUndecided) || errors.Is(err, client.ErrExpired) {
				t.Errorf("in the outage: %v", err)
			}
			time.Sleep(3*day - time.Hour)
			longEnded, shortEnded = pay(long, time.Hour+c.within), pay(short, time.Hour+c.within)
			time.Sleep(time.Hour)
			for n, node := range nodes {
				w.start(n, disks[n], func(o *Options) {
					o.APIListener.Close()
					if o.APIListener = fixture.Must(virtual.ListenAt(strings.TrimPrefix(node.URL(), "http://"))); c.reboots {
						o.Uptime = func() (string, time.Duration, error) { return "another", time.Since(w.booted) - 3*day, nil }
					}
				})
			}
			back := time.Now()
			if err := <-longEnded; err != nil {
				t.Errorf("the order of seven days: %v", err)
			}
			t.Logf("paid %v after the nodes' return", time.Since(back))
			if err := <-shortEnded; !errors.Is(err, client.ErrLapsed) {
				t.Errorf("the order of an hour: %v", err)
			}
			time.Sleep(2 * item.OrderStep)
			if got := fmt.Sprint(included(t, nodes[theBuilder], long), included(t, nodes[theBuilder], short)); got != "1 0" {
				t.Errorf("the orders have %s items in the chain", got)
			}
		})
	}
}

// The builder keeps 790 s of batches, and the wallet asks only relays.
func TestOrdersThatAreOlderThanTheBatchesAreNotPaidAgain(t *testing.T) {
	w := networkOf(t, fixture.NewChain(2, 1, 2*time.Second))
	if !virtual.Active() {
		t.Skip("it takes twenty minutes")
	}
	first, _ := w.start(0, vfs.NewMem())
	second, _ := w.start(1, vfs.NewMem())
	builder, _ := w.start(theBuilder, vfs.NewMem(), func(o *Options) { o.KeepBatches = 1 })
	w.awaitFinal(builder, w.submit(first))
	wallet, began := fixture.Must(client.NewWallet(w.Genesis, nil, first)), time.Now()
	sign := func() client.Payment {
		term := item.Term{Start: item.TimeOf(began), Deadline: item.TimeOf(began.Add(item.MaxTerm))}
		return client.Payment{Records: t.TempDir(), Order: new(fixture.Must(client.SignOrder(w.ID, w.Sender, item.Item{Nonce: client.NewNonce()}, term)))}
	}
	want := func(what string, p client.Payment, limit time.Duration, want error, items int) {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		if _, err := wallet.Pay(ctx, p); !errors.Is(err, want) || included(t, builder, p.Order) != items {
			t.Errorf("%s: %v, and the builder knows of %d items", what, err, included(t, builder, p.Order))
		}
	}
	killed, restored, cold := sign(), sign(), sign()
	want("at first", restored, time.Minute, nil, 1)
	killed.OnItem = func(item.Body) { time.Sleep(time.Minute) }
	want("a payer that is killed", killed, time.Minute, client.ErrUndecided, 0)
	time.Sleep(20 * time.Minute)
	wallet = fixture.Must(client.NewWallet(w.Genesis, nil, second)) // the first relay may still tell of its own item

	killed.UnsentUntil, restored.UnsentUntil, restored.Records = time.Now(), began, t.TempDir()
	want("a payer that was away", killed, time.Minute, client.ErrForgotten, 0)
	want("an old word, with no record", restored, time.Minute, client.ErrUnvouched, 0)
	want("an order from a safe", cold, time.Minute, client.ErrUnvouched, 0)
	cold.UnsentUntil = time.Now()
	want("the same, with the word", cold, time.Minute, nil, 1)
}

func included(t *testing.T, builder *client.Node, o *item.Order) (count int) {
	var bodies []item.Body
	for i := range o.Term().Items() {
		bodies = append(bodies, o.Item(i).Body)
	}
	for _, f := range fixture.Must(builder.Fates(t.Context(), client.About(bodies...))) {
		if f.State == client.StateIncluded {
			count++
		}
	}
	return count
}
