package attest

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// signService gives another builder this one's signature of its own head at a height.
	signService = "chain-attest"
	// RelayService gives a relay a whole attestation that reaches a height.
	RelayService = "attestation"

	// A builder waits for up to witnessWait to hear that a batch is witnessed, since the one that asks may have heard first.
	witnessWait, witnessPoll = 2 * time.Second, 20 * time.Millisecond
	gatherPatience           = witnessWait + time.Second
	// A builder gathers once a tick, which takes a quarter of its handshakes with each other builder, and may save up a few.
	gatherBurst = 8
)

// Config is what attesting needs of a builder.
type Config struct {
	Genesis  *genesis.Genesis
	Network  item.Network
	Key      genesis.Key
	Backbone *backbone.Backbone
	Trust    func() chain.Trust
	// Witnessed is the height up to which the builder tells clients that batches are final.
	Witnessed func() uint64
	// FinalHead returns the chain's head at such a height, and fails for any other.
	FinalHead func(height uint64) (chain.Head, error)
}

// A Builder signs for the other builders, and gathers their signatures.
type Builder struct {
	Config
	*Cache
}

// NewBuilder begins to answer the other builders.
func NewBuilder(cfg Config) *Builder {
	b := &Builder{Config: cfg}
	b.Cache = NewCache(cfg.Trust, b.gather, cfg.Genesis.Tick().Length(), gatherBurst)
	cfg.Backbone.Handle(signService, b.sign)
	return b
}

func requestFor(height uint64) []byte { return binary.BigEndian.AppendUint64(nil, height) }

// awaitHeight reads a request, and gives the builder a moment to hear that its height is witnessed.
func (b *Builder) awaitHeight(request []byte) (uint64, error) {
	if len(request) != 8 {
		return 0, fmt.Errorf("%d bytes, want a height in 8", len(request))
	}
	height := binary.BigEndian.Uint64(request)
	ctx, cancel := context.WithTimeout(context.Background(), witnessWait)
	defer cancel()
	for b.Witnessed() < height && wait.For(ctx, witnessPoll) {
	}
	return height, nil
}

func (b *Builder) sign(_ int, request []byte) ([]byte, error) {
	height, err := b.awaitHeight(request)
	if err != nil {
		return nil, err
	}
	head, err := b.FinalHead(height)
	if err != nil {
		return nil, err
	}
	return chain.ClaimOf(b.Network, head).Sign(b.Key), nil
}

// AnswerRelay serves one call of RelayService.
func (b *Builder) AnswerRelay(_ genesis.Node, stream net.Conn) {
	b.Backbone.Answer(stream, func(request []byte) ([]byte, error) {
		height, err := b.awaitHeight(request)
		if err == nil {
			_, err = b.FinalHead(height)
		}
		if err != nil {
			return nil, err
		}
		a, err := b.Get(context.Background(), edge.SourceOf(stream.RemoteAddr()), height)
		return a.Bytes(), err
	})
}

// run returns the heads that share an attestation with a height's, highest first. Runs end at multiples of chain.MaxAttested,
// or else below the newest witnessed batch, which the other builders may have yet to hear of.
func (b *Builder) run(height uint64) (heads []chain.Head, err error) {
	below := (max(height, 1) - 1) / chain.MaxAttested * chain.MaxAttested
	top := max(height, min(below+chain.MaxAttested, max(b.Witnessed(), 1)-1))
	for at := top; at > below && err == nil; at-- {
		var head chain.Head
		if head, err = b.FinalHead(at); err == nil {
			heads = append(heads, head)
		}
	}
	if len(heads) <= int(top-height) {
		return nil, errors.Join(fmt.Errorf("no head of batch %d", height), err)
	}
	return heads, nil
}

// gather asks each present builder once, and stops at a quorum.
func (b *Builder) gather(ctx context.Context, t chain.Trust, height uint64) (chain.Attestation, error) {
	heads, err := b.run(height)
	if err != nil {
		return chain.Attestation{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, gatherPatience)
	defer cancel()
	type answer struct {
		builder   int
		signature []byte
		err       error
	}
	present, claim := t.Present(), chain.ClaimOf(b.Network, heads[0])
	answers := make(chan answer, len(present))
	for builder := range present {
		go func() {
			signature, err := b.ask(ctx, builder, heads[0].Height)
			answers <- answer{builder, signature, err}
		}()
	}
	a, quorum, answering := chain.Attestation{Heads: heads, Signatures: map[int][]byte{}}, chain.Quorum(len(present)), len(present)
	for range present {
		switch got := <-answers; {
		case got.err == nil && claim.SignedBy(present[got.builder], got.signature):
			if a.Signatures[got.builder] = got.signature; len(a.Signatures) == quorum {
				return a, nil
			}
		case got.err != nil && !errors.Is(got.err, backbone.ErrRefused):
			if answering--; answering < quorum {
				return chain.Attestation{}, fmt.Errorf("%w: %w", ErrUnreached, got.err)
			}
		}
	}
	return chain.Attestation{}, fmt.Errorf("%w: %d of %d do", chain.ErrUnattested, len(a.Signatures), len(present))
}

func (b *Builder) ask(ctx context.Context, builder int, height uint64) ([]byte, error) {
	if builder == b.Backbone.Self() {
		return b.sign(builder, requestFor(height))
	}
	return b.Backbone.Call(ctx, builder, signService, requestFor(height), chain.AttestingBytes)
}
