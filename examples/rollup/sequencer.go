package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tidewater-chain/tidewater/embed"
	"github.com/tidewater-chain/tidewater/genesis"
)

const signingContext genesis.Context = "rollup/block"

// sequencer is an embed.Engine in which a block is final once builder 0 has signed it.
type sequencer struct {
	genesis *genesis.Genesis
	key     genesis.Key
}

func (s sequencer) Verify(id embed.BlockID, commit []byte) error {
	if !s.genesis.Builders[0].SignedAsValidator(signingContext, id.Hash[:], commit) {
		return errors.New("the sequencer did not sign this block")
	}
	return nil
}

// Run has nothing to do at any other builder, which follows the chain by itself.
func (s sequencer) Run(ctx context.Context, chain *embed.Chain) error {
	for turns := time.Tick(s.genesis.BlockInterval()); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-turns:
		}
		if chain.Self() != 0 {
			continue
		}
		if err := s.sequence(ctx, chain); err != nil {
			slog.Warn("no block this time", "err", err)
		}
	}
}

// sequence keeps no record of what it has signed. It needs none: nobody sees a signature until Finalize has it on the disk.
// So it has also abandoned any block that it vetted at this height before a crash.
func (s sequencer) sequence(ctx context.Context, chain *embed.Chain) error {
	block, err := chain.Propose(ctx, 0)
	if err != nil {
		return err
	}
	id, err := chain.Vet(ctx, block, embed.Turn{Abandoned: func(embed.BlockID) bool { return true }})
	if err != nil {
		return err
	}
	return chain.Finalize(ctx, block, s.key.SignAsValidator(signingContext, id.Hash[:]))
}
