package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

func ExampleWallet() {
	ctx := context.Background()
	g, err := genesis.Load("genesis.json")
	if err != nil {
		log.Fatal(err)
	}
	var seed [32]byte // the sender's secret
	wallet, err := client.NewWallet(g, item.NewKey(seed),
		client.NewNode("http://relay-a:7400", nil), client.NewNode("http://relay-b:7400", nil))
	if err != nil {
		log.Fatal(err)
	}
	submission, err := wallet.Prove(item.Item{Nonce: 1, Amount: 250, Fee: 3})
	if err != nil {
		log.Fatal(err)
	}
	receipt, err := wallet.Submit(ctx, submission)
	if err != nil && !errors.Is(err, client.ErrUndecided) { // waiting decides it
		log.Fatal(err)
	}
	story, err := wallet.Wait(ctx, receipt, nil)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("included at height", story.Height)
}

func ExampleWallet_Pay() {
	var wallet *client.Wallet // as in the first example
	wallet.Trusted = []*client.Node{client.NewNode("http://my-own-relay:7400", nil)}
	var shop item.Hash
	// Before the sender's first payment, and never again: mkdir payments && touch payments/begun.txt
	fate, err := wallet.Pay(context.Background(), client.Payment{Records: "payments", Name: "invoice-17", Item: item.Item{Target: shop, Amount: 250, Fee: 3}})
	if err != nil {
		log.Fatal(err) // it is safe to run this again
	}
	fmt.Println("included at height", fate.Height)
}

func ExampleWallet_SubmitBundle() {
	var wallet *client.Wallet // as in the first example
	ctx := context.Background()
	wallet.ZeroNonce = true // since it counts from 0
	var payments []client.Submission
	for nonce := range uint64(100) {
		payment, err := wallet.Prove(item.Item{Nonce: nonce, Amount: 250, Fee: 3})
		if err != nil {
			log.Fatal(err)
		}
		payments = append(payments, payment)
	}
	bundle, err := wallet.Fold(payments...)
	if err != nil {
		log.Fatal(err)
	}
	receipt, err := wallet.SubmitBundle(ctx, bundle)
	if err != nil && !errors.Is(err, client.ErrUndecided) {
		log.Fatal(err)
	}
	stories, err := wallet.WaitBundle(ctx, receipt)
	for _, story := range stories {
		fmt.Println(story.ID, story.State)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func ExampleWallet_SendInOrder() {
	var wallet *client.Wallet // as in the first example
	withdrawals := make([]item.Item, 5000)
	for i := range withdrawals {
		withdrawals[i] = item.Item{Nonce: uint64(i), Amount: 250, Fee: 3}
	}
	bundles, err := wallet.ProveAll(withdrawals...)
	if err != nil {
		log.Fatal(err)
	}
	stories, err := wallet.SendInOrder(context.Background(), bundles...)
	for _, story := range stories {
		fmt.Println(story.ID, story.State)
	}
	if err != nil {
		log.Fatal(err) // keep the bundles, and call it again with them
	}
}

func ExampleSubscribe() {
	builders := []*client.Node{client.NewNode("http://builder-a:7400", nil), client.NewNode("http://builder-b:7400", nil)}
	for event, err := range client.Subscribe(context.Background(), client.Filter{MinFee: 10}, client.FromNow, builders...) {
		switch {
		case err != nil:
			log.Fatal(err)
		case event.Gap != nil:
			fmt.Println("some items were missed: Node.Pool lists those that are pending, and the batches have the rest")
		case event.Bodies != nil:
			for _, body := range event.Bodies.Items {
				fmt.Println(body.ID(), body.Decode().Payload)
			}
		}
	}
}
