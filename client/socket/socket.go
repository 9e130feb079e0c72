// Package socket reaches a prover in another process, or serves one to it. docs/prover.md has the protocol.
//
// It is apart from package client because it links gRPC and CometBFT, which a wallet with its prover in the process can do without.
package socket

import (
	"context"
	"io"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/world/prover"
	"github.com/tidewater-chain/tidewater/proof"
)

// A Prover is for client.NewWalletWith, verify.NewWith and embed.Config.
type Prover interface {
	proof.System
	io.Closer
}

// Dial returns the prover at a Unix socket, which need not be there yet.
func Dial(g *genesis.Genesis, path string) (Prover, error) {
	remote, err := prover.Dial(g, path)
	if err != nil {
		return nil, err
	}
	return remote, nil
}

// Serve answers for a prover at a Unix socket that only this user may use, until ctx ends. That is what --prover-socket names.
func Serve(ctx context.Context, g *genesis.Genesis, path string, system proof.System) error {
	l, err := prover.Listen(path)
	if err != nil {
		return err
	}
	return prover.Serve(ctx, l, g.Network(), system)
}
