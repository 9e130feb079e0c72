// Command clients times the Go client's calls on a running network. The script run, beside it, does the same for curl and Python.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

var (
	relay     = client.NewNode("127.0.0.1:7300", nil)
	builder   = client.NewNode("127.0.0.1:7301", nil)
	subscribe = flag.Duration("subscribe", 0, "in place of the calls, follow the builder for so long")
	pool      = flag.Bool("pool", false, "in place of the calls, list the builder's pool")
)

func main() {
	flag.Parse()
	switch ctx := context.Background(); {
	case *subscribe > 0:
		follow(ctx)
	case *pool:
		for _, limit := range []int{10, 5000} {
			median(fmt.Sprint("pool, ", limit), 21, func() { fixture.Must(builder.Pool(ctx, "", limit)) })
		}
	default:
		calls(ctx)
	}
}

func median(name string, times int, call func()) {
	took := make([]time.Duration, times)
	for i := range took {
		began := time.Now()
		call()
		took[i] = time.Since(began)
	}
	slices.Sort(took)
	fmt.Printf("go      %-32s %8.1f ms, at worst %.1f\n", name, took[times/2].Seconds()*1000, took[times-1].Seconds()*1000)
}

func typical(count int) []item.Item {
	items := make([]item.Item, count)
	for i := range items {
		items[i] = item.Item{Nonce: uint64(count + i), Payload: make([]byte, item.TypicalSize-item.HeaderSize)}
	}
	return items
}

func calls(ctx context.Context) {
	var seed [32]byte
	rand.Read(seed[:])
	wallet := fixture.Must(client.NewWallet(fixture.Must(relay.Genesis(ctx)), item.NewKey(seed), relay))
	median("fees", 21, func() { fixture.Must(relay.Fees(ctx)) })
	var bundles []client.Bundle
	for _, count := range []int{1, 5000} {
		items := typical(count)
		median(fmt.Sprint("prove, ", count), 1, func() { bundles = fixture.Must(wallet.ProveAll(items...)) })
		median(fmt.Sprint("final in order, ", count), 1, func() { fixture.Must(wallet.SendInOrder(ctx, bundles...)) })
	}
	for _, count := range []int{2, 1000} {
		bundle := fixture.Must(wallet.ProveAll(typical(count)...))[0]
		median(fmt.Sprint("a bundle replicated, ", count), 1, func() { fixture.Must(wallet.SubmitBundle(ctx, bundle)) })
	}
	for _, count := range []int{1, 1000} {
		questions := client.About(bundles[0].Bodies[:count]...)
		median(fmt.Sprint("fates at a builder, ", count), 21, func() { fixture.Must(builder.Fates(ctx, questions)) })
		median(fmt.Sprint("unknown fates at a relay, ", count), 7, func() {
			for i := range questions {
				rand.Read(questions[i].ID[:])
			}
			fixture.Must(relay.Fates(ctx, questions))
		})
	}
}

func follow(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, *subscribe)
	defer cancel()
	var lags []time.Duration
	for event, err := range client.Subscribe(ctx, client.Filter{}, client.FromNow, builder) {
		if err != nil || event.Gap != nil {
			log.Fatal(event.Gap, err)
		}
		if b := event.Bodies; b != nil {
			lags = append(lags, slices.Repeat([]time.Duration{item.TimeOf(time.Now()).Sub(b.At)}, len(b.Items))...)
		}
	}
	slices.Sort(lags)
	fmt.Printf("go      %.0f bodies/s, after %v, %v at p99, %v at worst\n", float64(len(lags))/subscribe.Seconds(), lags[len(lags)/2], lags[len(lags)*99/100], lags[len(lags)-1])
}
