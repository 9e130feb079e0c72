package core

import (
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// A Keyring is a node's cryptography for the secret that each relay shares with each builder. A peer is
// given by its seat and its member key. The methods are pure, and all but Card are slow and are called in tasks.
type Keyring interface {
	// Secret returns the one for a peer, or zeros if the node must be sent it. A builder derives all of its own.
	Secret(peer genesis.Node, member item.Hash) item.Hash
	// Card is what a relay shows to be sent its secrets.
	Card() []byte
	// Seal returns a relay's secret for the holder of a card, or nil if that relay has not signed the card.
	Seal(relay genesis.Node, member item.Hash, card []byte) *wire.Secret
	// Open returns what a builder has sealed for this relay, or zeros if that builder has not.
	Open(member item.Hash, sealed *wire.Secret) item.Hash
}
