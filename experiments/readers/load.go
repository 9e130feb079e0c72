package main

import (
	"context"
	bin "encoding/binary"
	"log"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	senders      = 10_000 // as in the scenarios
	perBundle    = 500
	payloadBytes = 300 - item.HeaderSize
)

// A load sends bundles at a steady rate. An item follows from its number, which is its nonce, so only each bundle's expiry and height are kept.
type load struct {
	*network
	id     item.Network
	prover *proof.StandIn

	mu      sync.Mutex
	bundles []bundle
}

type bundle struct {
	expiry   item.Time
	accepted bool
	height   uint64 // by the builder's word, or 0
}

func newLoad(n *network) (*load, error) {
	prover, err := proof.NewStandIn(n.genesis)
	if err != nil {
		return nil, err
	}
	return &load{network: n, id: n.genesis.Network(), prover: prover.Unmetered()}, nil
}

func account(rank int) (h item.Hash) {
	bin.BigEndian.PutUint32(h[:], uint32(rank+1))
	return h
}

// senderOf returns a rank, by Zipf's law with an exponent of 1.
func senderOf(number int) int {
	return int(0.5*math.Pow(2*senders+1, rand.New(rand.NewPCG(uint64(number), 1)).Float64()) - 0.5)
}

func (l *load) body(number int, expiry item.Time) item.Body {
	body, _ := item.Item{
		Kind: item.Transaction, Network: l.id, Expiry: expiry, Nonce: uint64(number), Fee: uint64(number * 7919 % 1000),
		Sender: account(senderOf(number)), Target: account(number % senders), Payload: make([]byte, payloadBytes),
	}.Encode() // it is of a size that fits
	return body
}

// sent is the number of the next item.
func (l *load) sent() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.bundles) * perBundle
}

func (l *load) bundleOf(number int) bundle {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bundles[number/perBundle]
}

func (l *load) change(n int, change func(*bundle)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.bundles[n])
}

func (l *load) send(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	for n, began := 0, time.Now(); wait.For(ctx, time.Until(began.Add(time.Duration(n)*perBundle*time.Second/time.Duration(*rate)))); n++ {
		expiry := item.TimeOf(time.Now().Add(client.DefaultLifetime))
		l.mu.Lock()
		l.bundles = append(l.bundles, bundle{expiry: expiry})
		l.mu.Unlock()
		sending.Go(func() { l.sendOne(ctx, n, expiry) })
	}
}

// sendOne then asks the builder for the bundle's height, against which the follower's answers are checked.
func (l *load) sendOne(ctx context.Context, n int, expiry item.Time) {
	bodies := make([]item.Body, perBundle)
	for i := range bodies {
		bodies[i] = l.body(n*perBundle+i, expiry)
	}
	p := l.prover.VouchAll(item.IDs(bodies))
	for try := 0; ; try++ {
		_, err := l.relays[(n+try)%relays].WithAck(client.AckLogged).SubmitBundle(ctx, bodies, p)
		if err == nil {
			break
		}
		if !wait.For(ctx, 250*time.Millisecond) {
			return
		} else if try == 8 {
			log.Printf("bundle %d: %v", n, err)
			return
		}
	}
	l.change(n, func(b *bundle) { b.accepted = true })
	for wait.For(ctx, 2*time.Second) {
		if fates, err := l.builder.Fates(ctx, client.About(bodies[0])); err == nil && fates[0].Final {
			l.change(n, func(b *bundle) { b.height = fates[0].Height })
			return
		}
	}
}
