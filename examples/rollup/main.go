// Rollup is a chain of payments with one sequencer, whose mempool is Tidewater's. Every
// node is this program; its key says whether it is the sequencer or a relay. See docs/adopting.md.
package main

import (
	"context"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/socket"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/embed"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

var (
	genesisFile              = flag.String("genesis", "genesis.json", "the network's genesis `file`")
	keyFile                  = flag.String("key", "node.key", "this node's secret key `file`")
	dir                      = flag.String("dir", "data", "this node's own `folder`")
	api                      = flag.String("api", "127.0.0.1:7400", "the `address` for Tidewater's API")
	balances                 = flag.String("balances", "127.0.0.1:0", "the `address` at which to tell balances")
	source                   = flag.String("batches", "", "the `URL` of a builder's API, from which to fetch final batches")
	proverSocket             = flag.String("prove-at", "", "run no node, and serve the chain's prover to wallets at this `socket`")
	senderFile               = flag.String("sign-with", "", "run no node, and be a wallet's --signer for the key in this `file`")
	bank                     item.Hash
	checkpoint               verify.Checkpoint
	goneBuilders, goneRelays []int
)

func main() {
	flag.TextVar(&bank, "bank", bank, "the `sender` who has all the money at first")
	flag.Func("checkpoint", "the operator's `word` on the chain", func(text string) error { return checkpoint.UnmarshalText([]byte(text)) })
	flag.Func("give-up-on", "the `seat` of a builder whose disk is gone for good; it may be repeated", addTo(&goneBuilders))
	flag.Func("give-up-on-relays", "the `seat` of such a relay", addTo(&goneRelays))
	if flag.Parse(); *senderFile != "" {
		if err := signLines(*senderFile, os.Stdin, os.Stdout); err != nil {
			log.Fatal(err)
		}
		return
	}
	if *proverSocket == "" && (*source == "" || bank == item.Hash{}) {
		log.Fatal("-batches and -bank are required")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		log.Fatal(err)
	}
}

func addTo(seats *[]int) func(string) error {
	return func(text string) error {
		seat, err := strconv.Atoi(text)
		*seats = append(*seats, seat)
		return err
	}
}

func run(ctx context.Context) error {
	g, err := genesis.Load(*genesisFile)
	if err != nil {
		return err
	}
	system, err := proverOf(g)
	if err != nil {
		return err
	}
	if *proverSocket != "" {
		return socket.Serve(ctx, g, *proverSocket, system)
	}
	key, err := genesis.LoadKey(*keyFile)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", *balances)
	if err != nil {
		return err
	}
	accounts := newLedger(bank, client.NewNode(*api, nil), client.NewNode(*source, nil))
	node := embed.Config{
		Genesis: g, Key: key, Dir: *dir, API: *api,
		Checkpoint: checkpoint, GiveUpOn: goneBuilders, GiveUpOnRelays: goneRelays,
		Checker: accounts, Orderer: accounts, Prover: system, Engine: sequencer{g, key},
	}
	go accounts.follow(ctx, node)
	go http.Serve(listener, accounts)
	return embed.Run(ctx, node)
}
