// Command wallet makes each kind of call of the Go client, and checks the answers. It uses only what 5d0383a8 had, so that it builds there too.
//
//	wallet RELAY BUILDER
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/item"
)

const payments = 300

func main() {
	log.SetFlags(log.Lshortfile)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	relay, builder := client.NewNode(os.Args[1], nil), client.NewNode(os.Args[2], nil)
	g := must(relay.Genesis(ctx))
	var seed [32]byte
	var shop item.Hash
	must(rand.Read(seed[:]))
	must(rand.Read(shop[:]))
	wallet := must(client.NewWallet(g, item.NewKey(seed), relay))

	first := must(wallet.Prove(item.Item{Target: shop, Amount: 250, Fee: 3}))
	story := must(wallet.Wait(ctx, must(wallet.Submit(ctx, first)), nil))
	require(story.State == client.StateIncluded && story.Final, story)

	items := make([]item.Item, payments)
	for i := range items {
		items[i] = item.Item{Target: shop, Nonce: uint64(1 + i), Amount: 1, Fee: 3}
	}
	stories := must(wallet.SendInOrder(ctx, must(wallet.ProveAll(items...))...))
	require(len(stories) == payments, len(stories))

	heard := make(map[item.ID]bool)
	for event, err := range client.Subscribe(ctx, client.Filter{Recipients: []item.Hash{shop}}, client.FromOldest, builder) {
		if must(event, err).Bodies == nil {
			continue
		}
		for _, body := range event.Bodies.Items {
			heard[body.ID()] = true
		}
		if len(heard) == 1+payments {
			break
		}
	}
	require(len(heard) == 1+payments, len(heard))

	for _, node := range []*client.Node{relay, builder} {
		fate := must(client.FatesAtAny(ctx, []*client.Node{node}, client.About(first.Body)))[0]
		require(fate.Final && fate.Height == story.Height, fate)
	}
	must(relay.Fees(ctx))
	must(builder.Pending(ctx, client.To(shop), "", 10))
	must(builder.Batches(ctx, 0, 10))
	require(len(must(builder.Included(ctx, client.To(shop), "", 10)).Items) > 0, "no list")
	require(len(must(builder.BatchContents(ctx, story.Height, 0, 10)).Items) > 0, "no contents")

	var checkpoint verify.Checkpoint
	must(0, checkpoint.UnmarshalText([]byte(must(builder.Status(ctx)).Chain.Checkpoint)))
	verifier := must(must(verify.New(g)).Trusting(checkpoint, func(after uint32) ([][]byte, error) { return builder.History(ctx, after) })).
		Tracing(func(from uint64, most int) ([]byte, error) { return builder.Heads(ctx, from, most) })
	for _, node := range []*client.Node{relay, builder} {
		inclusion := must(verifier.Inclusion(must(node.Inclusion(ctx, story.Height, story.ID)), story.ID))
		require(inclusion.Final && inclusion.Height == story.Height, inclusion)
	}
	for _, height := range []uint64{1, story.Height} {
		batch := must(verifier.Batch(must(builder.FinalBatch(ctx, height))))
		require(batch.Final && batch.Height == height, batch.Finality)
	}
	fmt.Println(1+payments, "items are final")
}

func must[T any](value T, err error) T {
	if err != nil {
		_ = log.Output(2, err.Error())
		os.Exit(1)
	}
	return value
}

func require(holds bool, got any) {
	if !holds {
		_ = log.Output(2, fmt.Sprintf("got %+v", got))
		os.Exit(1)
	}
}
