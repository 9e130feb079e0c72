package embed

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/node"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/engine/comet"
	"github.com/tidewater-chain/tidewater/internal/world/store"
	"github.com/tidewater-chain/tidewater/item"
)

// pause is between looks at what the relays know, and between tries of a disk that has failed.
const pause = 100 * time.Millisecond

// An Engine decides which block is final at each height. Relays drop accepted items on its word,
// so it must never finalize two blocks at one height, nor one that no honest builder has vetted.
type Engine interface {
	// Verify checks that a commit shows a block to be final. Every node calls it, concurrently. A peer is banned
	// for passing on what fails, so it must go by its arguments alone, and give the same answer everywhere.
	Verify(id BlockID, commit []byte) error
	// Run takes a builder's part until ctx ends. It is called once a quorum of all relays have confirmed that they know of no later block than the builder has.
	// If the builder has followed a branch that was replaced, ctx ends and Run is called again, perhaps at a height that it has signed.
	Run(ctx context.Context, c *Chain) error
}

// A BlockID is what an engine signs. The hash binds the network, the height, the items and their order, and all earlier blocks.
type BlockID struct {
	Height uint64
	Hash   item.Hash
}

// A Turn is what an engine knows of how a block came. The zero value is the first round of builder 0.
type Turn struct {
	// Proposer is the builder whose turn it is, by its index among the builders.
	Proposer int
	// Round counts the attempts at this height that have failed.
	Round int
	// Endorsed says that a quorum has vetted this very block in an earlier round, so that it may be any age, and anybody's.
	Endorsed bool
	// Abandoned says whether a block that was vetted at this height can do without this builder's copy of its batch: no signature that it has given
	// can make that block final, and it will give none without vetting it again. Vet asks only when it needs room, also about blocks from before a restart,
	// and about some whose IDs it never returned. It must not wait, nor call the Chain. Nil abandons nothing, so an engine whose rounds can fail must set it.
	Abandoned func(BlockID) bool
}

// ErrCrowded is Vet's refusal of a new block while it keeps the batches of 16 others at that height, and none is [Turn.Abandoned].
// Those can still be vetted again, and finalized.
var ErrCrowded = store.ErrCrowded

// Chain is a builder, as its engine sees it. It serves one call at a time. A block is bytes for the engine to
// carry to other builders: a proof and the names of its segments, whose bodies the relays have delivered already.
//
// By itself a builder also takes up any later block that reaches it through its relays, and fetches its batch from other builders.
type Chain struct {
	cfg   comet.Config
	guest guest
	mu    sync.Mutex
}

// Self is this builder's index among the builders.
func (c *Chain) Self() int { return c.cfg.Backbone.Self() }

// Height is that of the newest final block, or 0.
func (c *Chain) Height() uint64 { return c.cfg.App.Tip().Height() }

// Propose makes a block for the next height, of all that waits and fits, in the Orderer's order. It must
// reach Vet within two ticks, and half a second more for each round that has failed. It fails while the builder is not ready; try again later.
func (c *Chain) Propose(ctx context.Context, round int) (block []byte, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	b, err := c.cfg.App.Propose(ctx, chain.Lead(c.cfg.Genesis, chain.ProposeTimeout(c.cfg.Genesis, round)))
	if err != nil {
		return nil, err
	}
	return b.AppendRest(b.Head.Append(nil)), nil
}

// Vet returns what to sign, if a block is valid for the next height. Its batch is then
// on this builder's disk, until the height is decided or the engine abandons it. A proposer vets its own block like any other. After failed rounds a block is dated ahead, and Vet waits for that.
func (c *Chain) Vet(ctx context.Context, block []byte, turn Turn) (BlockID, error) {
	p := chain.Proposal{Round: turn.Round, Proposer: turn.Proposer, Endorsed: turn.Endorsed, Arrived: c.cfg.Now()}
	b, err := parseBlock(block)
	if err != nil {
		return BlockID{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.catchUp(ctx); err != nil {
		return BlockID{}, err
	}
	if b.Head.Height != c.Height()+1 {
		return BlockID{}, fmt.Errorf("the block is for height %d, and %d is next", b.Head.Height, c.Height()+1)
	}
	p.Block = *b
	p.Abandoned = func(head item.Hash) bool {
		return turn.Abandoned != nil && turn.Abandoned(c.guest.idOf(b.Head.Height, head))
	}
	if err := c.cfg.App.Vet(ctx, p); err != nil {
		return BlockID{}, err
	}
	return c.guest.idOf(b.Head.Height, b.Head.Hash()), nil
}

// Finalize makes a block final, durably, and only then tells the relays. It waits out a failing disk, until ctx ends.
// Every relay fetches the commit, which may have 4 KiB, and 3,400 bytes more for each builder.
func (c *Chain) Finalize(ctx context.Context, block, commit []byte) error {
	b, err := parseBlock(block)
	if err != nil {
		return err
	}
	if limit := chain.LimitsOf(c.cfg.Genesis).CommitBytes; len(commit) > limit {
		return fmt.Errorf("the commit has %d bytes, at most %d", len(commit), limit)
	}
	if err := c.guest.Verify(b.Head, commit); err != nil {
		return fmt.Errorf("the engine's own commit does not verify: %w", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch tip := c.cfg.App.Tip(); {
	case b.Head.Height > tip.Height():
		return c.finalize(ctx, chain.NewNotice(b, slices.Clone(commit)))
	case tip == nil || b.Head != tip.Head:
		return fmt.Errorf("the block is for height %d, and another is final at %d", b.Head.Height, tip.Height())
	}
	return nil // the relays brought it first
}

// finalize can't give up: once the builder has seen the commit, any other block at that height would be a fork.
func (c *Chain) finalize(ctx context.Context, n *chain.Notice) error {
	err := c.cfg.App.Finalize(n)
	if err != nil {
		c.cfg.Log.Error("cannot record a finalized batch; the engine waits for the disk", "err", err)
	}
	for err != nil && wait.For(ctx, pause) {
		err = c.cfg.App.Finalize(n)
	}
	return err
}

// catchUp takes up the newest block that relays have, which remember the chain whatever a builder's disk forgets.
func (c *Chain) catchUp(ctx context.Context) error {
	switch relays := c.cfg.Relays(); {
	case relays.Fork != "":
		return errors.New(relays.Fork)
	case relays.Tip.Height() > c.Height():
		return c.finalize(ctx, relays.Tip)
	}
	return nil
}

func parseBlock(block []byte) (*chain.Block, error) {
	r := codec.NewReader(slices.Clone(block)) // the builder keeps its proof
	head, rest := chain.ReadHead(&r), r.Rest()
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%w: block: %w", chain.ErrMalformed, err)
	}
	return chain.ParseBlock(head, rest)
}

// guest is an Engine as a node.Engine.
type guest struct {
	engine  Engine
	network item.Network
	failed  func(error)
}

// idOf goes by the head's hash, which is all that a builder knows of a staged block after a restart.
func (g guest) idOf(height uint64, head item.Hash) BlockID {
	return BlockID{height, sha256.Sum256(slices.Concat([]byte("tidewater/block"), g.network[:], head[:]))}
}

// Verify believes no change to the roster, which an Engine can't know of.
func (g guest) Verify(head chain.Head, commit []byte) error {
	if head.Roster != 0 {
		return roster.ErrFixed
	}
	return g.engine.Verify(g.idOf(head.Height, head.Hash()), commit)
}

func (g guest) Under(*roster.Roster) chain.Verifier { return g }

func (g guest) Seat(cfg comet.Config) node.Voter { return &voter{Chain: Chain{cfg: cfg, guest: g}} }

// voter runs an Engine at a builder.
type voter struct {
	Chain
	shown atomic.Pointer[uint64] // the height that it had once it had surveyed the relays
}

func (v *voter) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for wait.For(ctx, pause) {
		surveyed := awaited(v.cfg.Relays()) == ""
		v.mu.Lock()
		err := v.catchUp(ctx)
		v.mu.Unlock()
		if surveyed && err == nil && v.shown.CompareAndSwap(nil, new(v.Height())) {
			running.Go(func() {
				if err := v.guest.engine.Run(ctx, &v.Chain); ctx.Err() == nil {
					v.guest.failed(errors.Join(errors.New("the engine has stopped"), err))
				}
			})
		}
	}
}

func (v *voter) Silent() string {
	relays := v.cfg.Relays()
	if relays.Fork != "" || v.shown.Load() != nil {
		return relays.Fork
	}
	return cmp.Or(awaited(relays), "it is taking up its relays' newest block")
}

// awaited says why a batch that was served as final may be above the relays' tip, or returns "". The relays that are linked may all have been away.
func awaited(relays comet.Hearsay) string {
	if !relays.Heard {
		return "it has not heard out its relays"
	}
	return relays.Unsurveyed
}

func (v *voter) CaughtUp(height uint64) bool {
	shown := v.shown.Load()
	return shown != nil && height >= *shown
}
