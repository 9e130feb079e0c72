package embed_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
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
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const relays = 2

// A network is embedded nodes in this process, with an engine and a prover of their own.
type network struct {
	started []genesis.Node
	*testing.T
	ctx       context.Context
	genesis   *genesis.Genesis
	prover    *countingProver
	port      int
	way       time.Duration       // from a proposer to its voters
	configure func(*embed.Config) // or nil

	mu     sync.Mutex
	chains map[int]*embed.Chain // of the builders that are running
	signed map[uint64]item.Hash

	closed  atomic.Bool // the checker declines everything
	resting atomic.Bool // the engine makes no block
}

type countingProver struct {
	proof.System
	folds atomic.Int64
}

func (p *countingProver) Fold(f proof.Fold) (proof.Proof, error) {
	p.folds.Add(1)
	return p.System.Fold(f)
}

func newNetwork(t *testing.T, builders int) *network {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute) // only so that a broken test ends
	t.Cleanup(cancel)
	ports := fixture.Must(launch.ReservePorts(2 * (relays + builders)))
	t.Cleanup(ports.Release)
	n := &network{T: t, ctx: ctx, genesis: fixture.NewChain(relays, builders, 500*time.Millisecond).Genesis, port: ports.First,
		chains: map[int]*embed.Chain{}, signed: map[uint64]item.Hash{}}
	n.genesis.Engine, n.genesis.TimeMs = "unanimous", time.Now().UnixMilli()
	for node := range n.genesis.Nodes() {
		n.genesis.Member(node).Address = fmt.Sprint("127.0.0.1:", n.port+2*node+1)
	}
	n.prover = &countingProver{System: fixture.Must(proof.NewStandIn(n.genesis))}
	return n
}

func (n *network) config(node genesis.Node) embed.Config {
	return embed.Config{
		Genesis: n.genesis, Key: fixture.Key(node), Dir: n.TempDir(), API: fmt.Sprint("127.0.0.1:", n.port+2*node),
		Checker: n, Orderer: n, Prover: n.prover, Engine: n, Log: slog.New(slog.NewTextHandler(n.Output(), nil)),
	}
}

// start runs a node on an empty disk.
func (n *network) start(node genesis.Node) (api *client.Node, stop func()) {
	ctx, cancel := context.WithCancel(n.ctx)
	config := n.config(node)
	if n.configure != nil {
		n.configure(&config)
	}
	if !n.genesis.IsRelay(node) && !slices.Contains(n.started, node) {
		fixture.Must(0, embed.Launch(config.Dir))
	}
	n.started = append(n.started, node)
	var running sync.WaitGroup
	running.Go(func() {
		if err := embed.Run(ctx, config); err != nil {
			n.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	n.Cleanup(stop)
	return client.NewNode(config.API, nil), stop
}

func (n *network) Check(context.Context, item.Body) (string, error) {
	if n.closed.Load() {
		return "closed", nil
	}
	return "", nil
}

func (*network) Order(context.Context, *batch.Batch) (batch.Order, error) {
	return batch.Order{Rest: batch.ByAge}, nil
}

func (*network) Verify(id embed.BlockID, commit []byte) error {
	if !bytes.Equal(commit, id.Hash[:]) {
		return errors.New("not signed")
	}
	return nil
}

// Run has the builders take turns, and every one vet each block. Only its proposer is told that it is final.
func (n *network) Run(ctx context.Context, c *embed.Chain) error {
	for wait.For(ctx, n.genesis.BlockInterval()) {
		n.mu.Lock()
		if n.chains[c.Self()] = c; len(n.chains) == len(n.genesis.Builders) && int(c.Height())%len(n.chains) == c.Self() && !n.resting.Load() {
			if err := n.decide(ctx, c); err != nil {
				n.Log(err)
			}
		}
		n.mu.Unlock()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.chains, c.Self())
	return nil
}

func (n *network) decide(ctx context.Context, proposer *embed.Chain) error {
	turn := embed.Turn{Proposer: proposer.Self(), Round: int(n.way / (300 * time.Millisecond))}
	block, err := proposer.Propose(ctx, turn.Round)
	if err != nil {
		return err
	}
	time.Sleep(n.way)
	var id embed.BlockID
	for _, voter := range n.chains {
		if _, err := voter.Vet(ctx, block[:len(block)-1], turn); err == nil {
			n.Error("a block that was cut short passed")
		}
		if id, err = voter.Vet(ctx, block, turn); err != nil {
			return err
		}
	}
	if proposer.Finalize(ctx, block, []byte("forged")) == nil {
		n.Error("a commit that doesn't verify was taken")
	}
	if earlier, twice := n.signed[id.Height]; twice {
		n.Errorf("height %d has the blocks %v and %v", id.Height, earlier, id.Hash)
	}
	n.signed[id.Height] = id.Hash
	return proposer.Finalize(ctx, block, id.Hash[:])
}

func (n *network) include(relay *client.Node) (client.Receipt, uint64) {
	wallet := fixture.Must(client.NewWallet(n.genesis, item.NewKey([32]byte{}), relay))
	receipt, err := wallet.Submit(n.ctx, fixture.Must(wallet.Prove(item.Item{})))
	if err == nil {
		receipt.Story, err = wallet.Wait(n.ctx, receipt, nil)
	}
	if err != nil {
		n.Fatal(err)
	}
	return receipt, receipt.Story.Height
}

func (n *network) finalBatch(builder *client.Node, height uint64) []byte {
	for {
		file, err := builder.FinalBatch(n.ctx, height)
		if err == nil {
			return file
		} else if !wait.For(n.ctx, 100*time.Millisecond) {
			n.Fatal(err)
		}
	}
}

func TestBuildersVetEachOthersBlocksForAnotherEngine(t *testing.T) {
	n := newNetwork(t, 2)
	var nodes []*client.Node
	for node := range n.genesis.Nodes() {
		api, _ := n.start(node)
		nodes = append(nodes, api)
	}
	receipt, height := n.include(nodes[0])
	for _, builder := range nodes[relays:] {
		n.finalBatch(builder, height+1) // which the other proposed
		file := n.finalBatch(builder, height)
		b, err := embed.OpenFinal(n.config(0), file)
		if err != nil || b.Order.Rest != batch.ByAge || b.Ordered()[0].ID != receipt.Body.ID() {
			t.Fatalf("got %+v, %v", b, err)
		}
		_, bare, _ := batch.CutCertificate(file)
		for what, cut := range map[string][]byte{"its order": file[:len(file)-1], "its commit": bare} {
			if _, err := embed.OpenFinal(n.config(0), cut); err == nil {
				t.Errorf("a batch is final without %s", what)
			}
		}
	}

	if n.prover.folds.Load() == 0 {
		t.Error("the nodes did not use their prover")
	}

	n.closed.Store(true)
	if story, err := nodes[0].Submit(n.ctx, receipt.Body, receipt.Proof); err != nil || story.Height != height {
		t.Errorf("an accepted item, sent again: %+v, %v", story, err)
	}
	wallet := fixture.Must(client.NewWallet(n.genesis, item.NewKey([32]byte{}), nodes[0]))
	_, err := wallet.Submit(n.ctx, fixture.Must(wallet.Prove(item.Item{})))
	if p := client.AsProblem(err); p == nil || p.Code != "declined" || p.Detail != "closed" {
		t.Errorf("a new item: %v", err)
	}
	leave := &roster.Request{Network: n.genesis.Network(), Changes: []roster.Change{{Node: 1}}}
	if _, err := roster.New(n.genesis).Check(leave.Network, leave); !errors.Is(err, roster.ErrFixed) {
		t.Errorf("a change to the roster: %v", err)
	}
}

// The engine keeps no record, and fails the test if it is ever given a second block for a height.
func TestAnotherEngineGoesOnWhileItsBlocksAreLongOnTheirWay(t *testing.T) {
	n := newNetwork(t, 1)
	n.way = 1700 * time.Millisecond
	var builder *client.Node
	for node := range n.genesis.Nodes() {
		builder, _ = n.start(node)
	}
	n.finalBatch(builder, 1)
}

func TestASequencerThatLosesItsDiskDoesNotBeginAgain(t *testing.T) {
	n := newNetwork(t, 1)
	relay, _ := n.start(0)
	other, _ := n.start(1)
	_, stop := n.start(relays)
	n.include(relay)

	// Relays must hear of its last block: one that only the lost disk had may be replaced.
	n.resting.Store(true)
	n.mu.Lock()
	last := uint64(len(n.signed))
	n.mu.Unlock()
	for _, r := range []*client.Node{relay, other} {
		for fixture.Must(r.Status(n.ctx)).Height < last {
			time.Sleep(50 * time.Millisecond)
		}
	}
	stop()
	n.resting.Store(false)
	sequencer, _ := n.start(relays)
	n.finalBatch(sequencer, last+1)
}

// The one relay that it hears knows of no batch, as if it had been away.
func TestASequencerThatLosesItsDiskWaitsForAQuorumOfRelays(t *testing.T) {
	n := newNetwork(t, 1)
	_, stopFirst := n.start(0)
	_, stopSecond := n.start(1)
	sequencer, stop := n.start(relays)
	n.finalBatch(sequencer, 1)
	stop()
	stopFirst()
	stopSecond()

	n.start(1)
	sequencer, _ = n.start(relays)
	for wait.For(n.ctx, 50*time.Millisecond) {
		switch status, err := sequencer.Status(n.ctx); {
		case err != nil:
		case status.Height > 0:
			t.Fatal("it has made another batch 1")
		case strings.HasPrefix(status.Chain.NotVoting, "1 of 2 relays have confirmed"):
			return
		}
	}
	t.Error("it doesn't say what it waits for")
}

type quitter struct{ embed.Engine }

func (quitter) Run(context.Context, *embed.Chain) error { return errors.New("it quit") }

func TestOnlyAnAttestedBatchOpensAsWitnessed(t *testing.T) {
	n := newNetwork(t, 2)
	var builder *client.Node
	for node := range n.genesis.Nodes() {
		builder, _ = n.start(node)
	}
	attested := func(height uint64) (attestation, rest []byte) {
		for attestation == nil {
			if !wait.For(n.ctx, 100*time.Millisecond) {
				t.Fatalf("batch %d came with no attestation", height)
			}
			file, _ := builder.FinalBatch(n.ctx, height)
			attestation, rest, _ = batch.CutAttestation(file)
		}
		return attestation, rest
	}
	first, rest := attested(1)
	if _, err := embed.OpenWitnessed(n.config(0), append(batch.Attest(first), rest...)); err != nil {
		t.Error(err)
	}
	if _, err := embed.OpenWitnessed(n.config(0), rest); !errors.Is(err, embed.ErrUnattested) {
		t.Errorf("with no attestation: %v", err)
	}
	second, later := attested(2)
	if _, err := embed.OpenWitnessed(n.config(0), append(batch.Attest(second), rest...)); err == nil {
		t.Error("it opens with an attestation that doesn't reach it")
	}
	second[len(second)-100] ^= 1
	if _, err := embed.OpenWitnessed(n.config(0), append(batch.Attest(second), later...)); !errors.Is(err, embed.ErrUnattested) {
		t.Errorf("with a false signature: %v", err)
	}
}

func TestANodeNeedsTheEngineThatGenesisNames(t *testing.T) {
	n := newNetwork(t, 1)
	n.start(0)
	n.start(1)
	for want, change := range map[string]func(*embed.Config){
		"is not built in": func(c *embed.Config) { c.Engine = nil },
		"names no engine": func(c *embed.Config) { c.Genesis = fixture.NewChain(relays, 1, time.Second).Genesis },
		"it quit":         func(c *embed.Config) { c.Engine = quitter{n} },
	} {
		config := n.config(relays)
		change(&config)
		fixture.Must(0, embed.Launch(config.Dir))
		if err := embed.Run(n.ctx, config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestANodeOfANetworkThatIsOlderThanItsTrustingPeriodStartsFromACheckpoint(t *testing.T) {
	n := newNetwork(t, 1)
	n.genesis.Engine, n.genesis.TrustingPeriodMs, n.genesis.TimeMs = "", time.Hour.Milliseconds(), time.Now().Add(-2*time.Hour).UnixMilli()
	n.prover = &countingProver{System: fixture.Must(proof.NewStandIn(n.genesis))}
	n.configure = func(c *embed.Config) { c.Engine, c.Checkpoint = nil, verify.Checkpoint{AsOf: item.TimeOf(time.Now())} }
	relay, _ := n.start(0)
	n.start(1)
	n.start(relays)
	for relay.Ready(n.ctx) != nil {
		if !wait.For(n.ctx, 50*time.Millisecond) {
			t.Fatal(relay.Ready(t.Context()))
		}
	}
}

// A ditherer signs its first block, and vets 20 rivals, or as many as it may, before that is final.
type ditherer struct {
	*network
	abandons bool
	vetted   chan int
}

func (d ditherer) Run(ctx context.Context, c *embed.Chain) error {
	var first []byte
	var signed embed.BlockID
	var turn embed.Turn
	if d.abandons {
		turn.Abandoned = func(id embed.BlockID) bool { return id != signed }
	}
	vetted := map[embed.BlockID]bool{}
	for len(vetted) <= 20 && wait.For(ctx, 10*time.Millisecond) {
		block, err := c.Propose(ctx, 0)
		if err != nil {
			continue
		}
		id, err := c.Vet(ctx, block, turn)
		if errors.Is(err, embed.ErrCrowded) {
			break
		} else if err != nil {
			continue
		}
		if vetted[id] = true; first == nil {
			first, signed = block, id
		}
	}
	d.vetted <- len(vetted)
	if err := c.Finalize(ctx, first, signed.Hash[:]); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func TestNoRivalPushesOutTheBatchOfASignedBlock(t *testing.T) {
	for abandons, want := range map[bool]int{false: 16, true: 21} {
		t.Run(fmt.Sprint("abandons=", abandons), func(t *testing.T) {
			n := newNetwork(t, 1)
			engine := ditherer{n, abandons, make(chan int, 1)}
			n.configure = func(c *embed.Config) { c.Engine = engine }
			var builder *client.Node
			for node := range n.genesis.Nodes() {
				builder, _ = n.start(node)
			}
			n.finalBatch(builder, 1)
			if got := <-engine.vetted; got != want {
				t.Errorf("it vetted %d blocks, want %d", got, want)
			}
		})
	}
}
