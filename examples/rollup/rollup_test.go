package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/client/verify"
	"github.com/tidewater-chain/tidewater/embed"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	relays       = 4
	theSequencer = relays
	users        = 10
	perUser      = 100 // payments, ten a second
	grant        = 10_000
	// patience only stops a broken test from hanging.
	patience = 2 * time.Minute
)

var firstPort = flag.Int("port", 9400, "the first port to try")

// A network is this program's processes.
type network struct {
	*testing.T
	ctx      context.Context
	dir      string
	genesis  *genesis.Genesis
	bank     sender
	nodes    []*client.Node
	balances []string
	running  []*exec.Cmd
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// freeAddresses are below the ports that the system gives to outgoing connections, so a node that restarts finds its own free.
func freeAddresses(n int) (addresses []string) {
	for port := *firstPort; len(addresses) < n; port++ {
		if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			addresses = append(addresses, l.Addr().String())
			l.Close()
		}
	}
	return addresses
}

func newNetwork(t *testing.T) *network {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	n := &network{T: t, ctx: ctx, dir: t.TempDir(), bank: newSender([32]byte{}), running: make([]*exec.Cmd, relays+1)}
	if out, err := exec.Command("go", "build", "-o", filepath.Join(n.dir, "rollup"), ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	n.genesis = &genesis.Genesis{Name: "rollup", Prover: "rated", RatedItemsPerS: 400, BlockIntervalMs: 1000, Engine: "rollup", ProofSystem: proofSystem, TimeMs: time.Now().UnixMilli()}
	for addresses := range slices.Chunk(freeAddresses(3*len(n.running)), 3) {
		var key genesis.Key
		rand.Read(key[:])
		if len(n.nodes) == theSequencer {
			n.genesis.Builders = append(n.genesis.Builders, key.Builder(addresses[0]))
		} else {
			n.genesis.Relays = append(n.genesis.Relays, key.Relay(addresses[0]))
		}
		must(0, key.Save(filepath.Join(n.dir, fmt.Sprint(len(n.nodes), ".key"))))
		n.nodes, n.balances = append(n.nodes, client.NewNode(addresses[1], nil)), append(n.balances, addresses[2])
	}
	must(0, n.genesis.Save(filepath.Join(n.dir, "genesis.json")))
	must(0, embed.Launch(filepath.Join(n.dir, fmt.Sprint(theSequencer))))
	for i := range n.nodes {
		n.start(i)
	}
	return n
}

func (n *network) start(i int) {
	cmd := exec.Command("./rollup", "-key", fmt.Sprint(i, ".key"), "-dir", fmt.Sprint(i), "-api", strings.TrimPrefix(n.nodes[i].URL(), "http://"),
		"-balances", n.balances[i], "-batches", n.nodes[theSequencer].URL(), "-bank", n.bank.Sender().String())
	cmd.Dir, cmd.Stderr = n.dir, n.Output()
	must(0, cmd.Start())
	n.running[i] = cmd
	n.Cleanup(func() { kill(cmd) })
}

func kill(cmd *exec.Cmd) { _, _ = cmd.Process.Kill(), cmd.Wait() }

// wallet tries every relay, beginning with one.
func (n *network) wallet(key sender, first int) *client.Wallet {
	w := client.NewWalletWith(must(proverOf(n.genesis)), n.genesis, key, slices.Concat(n.nodes[first:relays], n.nodes[:first])...)
	w.ZeroNonce = true // its senders count from 0
	return w
}

// pay returns the height at which the very relay that accepted a payment says that it is included.
func (n *network) pay(w *client.Wallet, payment item.Item) (height uint64) {
	receipt, err := w.Submit(n.ctx, must(w.Prove(payment)))
	if err != nil {
		n.Errorf("payment %d: %v", payment.Nonce, err)
		return 0
	}
	// It is never sent again, as Wallet.Wait would: that could hide a loss.
	n.await("a final story", func() bool {
		receipt.Story, err = receipt.Relay.Story(n.ctx, receipt.Body.ID())
		return err == nil && receipt.Story.Final
	})
	if receipt.Story.State != client.StateIncluded {
		n.Errorf("an accepted payment ended as %+v", receipt.Story)
	}
	return receipt.Story.Height
}

func (n *network) await(what string, done func() bool) {
	for !done() {
		if time.Sleep(500 * time.Millisecond); n.ctx.Err() != nil {
			n.Errorf("gave up waiting for %s", what)
			return
		}
	}
}

// balance is an account's, at a node that has executed a height.
func (n *network) balance(node int, account item.Hash, height uint64) uint64 {
	var answer struct{ Height, Balance uint64 }
	n.await("a ledger to catch up", func() bool {
		response, err := http.Get(fmt.Sprint("http://", n.balances[node], "/", account))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(&answer) == nil && answer.Height >= height
	})
	return answer.Balance
}

// payments runs some side by side, and remembers the highest batch that any is in.
type payments struct {
	sync.WaitGroup
	mu     sync.Mutex
	height uint64
}

func (p *payments) add(n *network, w *client.Wallet, payment item.Item) {
	p.Go(func() {
		height := n.pay(w, payment)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.height = max(p.height, height)
	})
}

func TestEveryPaymentIsExecutedOnceThoughNodesAreKilled(t *testing.T) {
	n := newNetwork(t)
	bank, shop := n.wallet(n.bank, 0), item.Hash{1}
	var paid payments
	var wallets []*client.Wallet
	var failovers atomic.Int64
	for i := range users {
		key := newSender([32]byte{1, byte(i)})
		wallets = append(wallets, n.wallet(key, i%relays))
		wallets[i].OnFailure = func(error) { failovers.Add(1) }
		paid.add(n, bank, item.Item{Nonce: uint64(i), Target: key.Sender(), Amount: grant})
	}
	paid.Wait()
	for node := range n.nodes {
		n.balance(node, shop, paid.height)
	}

	_, err := wallets[0].Submit(n.ctx, must(wallets[0].Prove(item.Item{Amount: grant, Fee: 1})))
	if p := client.AsProblem(err); p == nil || p.Code != "declined" || !strings.Contains(p.Detail, "has 10000") {
		t.Errorf("a payment of more than its sender has: %v", err)
	}

	// Relay 0 dies between two ticks, so only its disk has the items that it accepted last.
	faults := map[int]func(){
		20: func() { kill(n.running[0]) }, 50: func() { n.start(0) },
		70: func() { kill(n.running[theSequencer]) }, 80: func() { n.start(theSequencer) },
	}
	for nonce, pace := 0, time.Tick(100*time.Millisecond); nonce < perUser; nonce++ {
		for _, w := range wallets {
			paid.add(n, w, item.Item{Nonce: uint64(nonce), Target: shop, Amount: 1, Fee: 5})
		}
		paid.add(n, bank, item.Item{Nonce: uint64(users + nonce), Target: shop, Amount: 1}) // by its fee it would come last
		if <-pace; faults[nonce] != nil {
			faults[nonce]()
		}
	}
	paid.Wait()

	for i, node := range n.nodes {
		if got, want := n.balance(i, shop, paid.height), uint64((users+1)*perUser); got != want {
			t.Errorf("node %d says that the shop has %d, want %d", i, got, want)
		}
		n.await("every item to be dropped", func() bool {
			status, err := node.Status(n.ctx)
			return err == nil && status.Items == 0
		})
	}
	if reordered := n.reordered(paid.height); reordered == 0 || failovers.Load() == 0 {
		t.Errorf("%d blocks have the bank ahead of higher fees, and wallets failed over %d times", reordered, failovers.Load())
	}
}

// The relays refuse a second item of the order, as from a thief. Its first is shown to be final by a verifier that knows no engine.
func TestAnOrderIsPaidOnceAndVerified(t *testing.T) {
	n, shop, now := newNetwork(t), item.Hash{1}, item.TimeOf(time.Now())
	order := must(client.SignOrder(n.genesis.Network(), n.bank, item.Item{Target: shop, Amount: 7, Nonce: client.NewNonce()}, item.Term{Start: now, Deadline: now.Add(item.OrderStep + time.Second)}))
	system := must(proverOf(n.genesis))
	holder := client.NewWalletWith(system, n.genesis, nil, n.nodes[:relays]...)
	fate := must(holder.Pay(n.ctx, client.Payment{Records: t.TempDir(), Order: &order}))
	for node := range relays {
		if got := n.balance(node, shop, fate.Height); got != 7 {
			t.Errorf("the shop has %d", got)
		}
	}
	_, err := holder.Submit(n.ctx, must(holder.ProveSigned(n.ctx, order.Item(1))))
	if p := client.AsProblem(err); p == nil || !strings.Contains(p.Detail, "has used nonce") {
		t.Errorf("a second item: %v", err)
	}

	verifier, file := must(verify.NewWith(system, n.genesis)), must(n.nodes[theSequencer].FinalBatch(n.ctx, fate.Height))
	if b, err := verifier.Batch(file); err != nil || !b.Final || b.Ordered()[0].ID != fate.ID {
		t.Errorf("its batch: %+v, %v", b, err)
	}
	if in, err := verifier.Inclusion(must(n.nodes[0].Inclusion(n.ctx, fate.Height, fate.ID)), fate.ID); err != nil || !in.Final {
		t.Errorf("its evidence: %+v, %v", in, err)
	}
	attestation, bare, _ := batch.CutAttestation(file)
	if _, err := verifier.Batch(bare); !errors.Is(err, verify.ErrUnknown) {
		t.Errorf("with no attestation: %v", err)
	}
	attestation[len(attestation)-100] ^= 1 // in a signature
	if _, err := verifier.Batch(file); err == nil {
		t.Error("a false attestation passed")
	}
}

// reordered verifies the batches up to a height, and counts those that have the bank's items and then others.
func (n *network) reordered(top uint64) (count int) {
	for height := uint64(1); height <= top; height++ {
		file := must(n.nodes[theSequencer].FinalBatch(n.ctx, height))
		ordered := must(embed.OpenFinal(embed.Config{Genesis: n.genesis, Prover: must(proverOf(n.genesis)), Engine: sequencer{genesis: n.genesis}}, file)).Ordered()
		ofBank := func(e batch.Entry) bool { return e.Body.Sender() == n.bank.Sender() }
		if other := slices.IndexFunc(ordered, func(e batch.Entry) bool { return !ofBank(e) }); other > 0 && !slices.ContainsFunc(ordered[other:], ofBank) {
			count++
		}
	}
	return count
}
