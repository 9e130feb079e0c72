package main

import (
	"crypto/ed25519"
	"fmt"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// proofSystem is what genesis calls this chain's own. Stock programs then need its prover, and can't use the stand-in.
const proofSystem = "rollup"

// prover shows where a real proof system goes. Its senders sign with Ed25519. Its proofs are the stand-in's, so ANYONE CAN FORGE THEM.
type prover struct {
	*proof.StandIn
	network item.Network
}

// proverOf returns the stand-in itself for a genesis that names no other system.
func proverOf(g *genesis.Genesis) (proof.System, error) {
	if g.System() != proofSystem {
		return proof.NewStandIn(g)
	}
	model, err := proof.NewModel(g)
	return prover{model, g.Network()}, err
}

// ProveItem is the only method that knows of senders. Signed.Message has the rules for orders.
func (p prover) ProveItem(s item.Signed) (proof.Proof, error) {
	context, message, err := s.Message()
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", proof.ErrInvalid, err)
	case s.Body.Network() != p.network:
		return nil, proof.ErrOtherNetwork
	case len(s.Key) != ed25519.PublicKeySize || item.Hash(s.Key) != s.Body.Sender():
		return nil, fmt.Errorf("%w: %w, who must sign with Ed25519", proof.ErrInvalid, item.ErrWrongSender)
	case !ed25519.Verify(s.Key.Bytes(), inContext(context, message), s.Signature):
		return nil, fmt.Errorf("%w: %w", proof.ErrInvalid, item.ErrBadSignature)
	}
	return p.Unmetered().Vouch(s.Body.ID()), nil
}
