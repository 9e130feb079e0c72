// Package byzantine is what a hostile builder does with its vote, on real processes.
// Package hostile is what it does in the mesh.
//
// An honest validator and engine go on running inside. This package stands at their two
// seams: it changes the blocks that they propose, and sits in the middle of their
// connections with the other builders, where it signs whatever it likes with their key.
package byzantine

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto/mldsa65"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// Config describes one hostile builder.
type Config struct {
	Genesis *genesis.Genesis
	Self    genesis.Node
	Key     genesis.Key
	Kind    scenario.HostileKind
	// Turned reports whether the time to be honest is over. It is called from many goroutines.
	Turned func() bool
}

// A habit is one way to abuse a seat on the chain.
type habit uint8

const (
	spoils      habit = 1 << iota // proposes blocks with one field wrong, and votes for them
	equivocates                   // proposes and votes differently to different builders
	misleads                      // withholds, drips and falsifies its answers
	pesters                       // asks for all that it can, and sends votes that don't verify
	stonewalls                    // never testifies
)

// habits leaves the other kinds an honest vote.
var habits = map[scenario.HostileKind]habit{
	scenario.Propose:    spoils | misleads | pesters,
	scenario.Equivocate: equivocates | misleads | stonewalls,
	scenario.Withhold:   misleads,
	scenario.Forge:      spoils | misleads,
	scenario.Amplify:    pesters,
	scenario.Random:     equivocates | misleads,
}

// Builder is a hostile builder's side of the chain. Its App and Services are the node's seams of those names.
type Builder struct {
	Config
	life context.Context
	key  mldsa65.PrivKey

	mu     sync.Mutex
	app    chain.App
	turns  int          // its own, since it started
	rival  *chain.Block // to its latest proposal
	vetted *chain.Block // the latest, by anybody
}

// New returns a builder that is hostile until ctx ends.
func New(ctx context.Context, cfg Config) (*Builder, error) {
	seed := cfg.Key.ValidatorSeed()
	key, err := mldsa65.GenPrivKeyFromSeed(seed[:])
	// One that is often restarted should not always begin with the same field.
	return &Builder{Config: cfg, life: ctx, key: key, turns: rand.IntN(len(chaintest.Wrongs))}, err
}

func (b *Builder) has(h habit) bool { return habits[b.Kind]&h != 0 && b.Turned() }

func (b *Builder) index() int { return b.Self - len(b.Genesis.Relays) }

func (b *Builder) blocks() (tip *chain.Notice, vetted, rival *chain.Block) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.app != nil {
		tip = b.app.Tip()
	}
	return tip, b.vetted, b.rival
}

// App wraps the builder's validator.
func (b *Builder) App(honest chain.App) chain.App {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.app = honest
	return app{honest, b}
}

type app struct {
	chain.App
	*Builder
}

func (a app) Propose(ctx context.Context, lead time.Duration) (*chain.Block, error) {
	block, err := a.App.Propose(ctx, lead)
	if err != nil {
		return nil, err
	}
	var rival *chain.Block
	if a.has(equivocates) && wait.For(ctx, 2*time.Millisecond) { // so that it is as valid, at another time
		rival, _ = a.App.Propose(ctx, lead)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.turns, a.rival = a.turns+1, rival; a.has(spoils) {
		block = chaintest.Wrongs[a.turns%len(chaintest.Wrongs)].In(*block)
	}
	return block, nil
}

func (a app) Vet(ctx context.Context, p chain.Proposal) error {
	a.mu.Lock()
	a.vetted = &p.Block
	a.mu.Unlock()
	if a.has(spoils) && p.Proposer == a.index() {
		return nil
	}
	return a.App.Vet(ctx, p)
}
