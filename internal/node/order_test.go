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

// Every node is down for three days, with an item of each order on its way. If the machines restart too,
// builders take two minutes to trust their clocks, and never close the expiries of the outage within this test.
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
			pay := func(deadline time.Duration) (item.Order, chan error) {
				o := fixture.Must(client.SignOrder(w.ID, w.Sender, item.Item{Nonce: client.NewNonce()}, item.Term{Start: began, Deadline: began.Add(deadline)}))
				ctx, cancel := context.WithTimeout(t.Context(), 3*day+time.Minute+c.within)
				ended, records := make(chan error, 1), t.TempDir()
				go func() {
					defer cancel()
					_, err := wallet.Pay(ctx, client.Payment{Records: records, Order: &o})
					ended <- err
				}()
				return o, ended
			}
			long, longEnded := pay(7 * day)
			short, shortEnded := pay(time.Hour)
			time.Sleep(time.Minute)
			stops[0]()
			stops[1]()
			time.Sleep(3 * day)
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
			if err := <-shortEnded; !errors.Is(err, client.ErrLapsed) && (!c.reboots || !errors.Is(err, client.ErrUndecided)) {
				t.Errorf("the order of an hour: %v", err)
			}
			time.Sleep(2 * item.OrderStep)
			if got := fmt.Sprint(included(t, nodes[theBuilder], long), included(t, nodes[theBuilder], short)); got != "1 0" {
				t.Errorf("the orders have %s items in the chain", got)
			}
		})
	}
}

func included(t *testing.T, builder *client.Node, o item.Order) (count int) {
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
