package vouch

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// What a real keyring takes of one core, by BenchmarkKeyring.
const sealTime, openTime = 730 * time.Microsecond, 550 * time.Microsecond

// blank is every simulated envelope, or a network of full size would hold 780 MB of them.
var blank = make([]byte, wire.EnvelopeSize)

// Simulated is a core.Keyring that takes no time, and is secret only from those that don't try to guess. Its messages have their real sizes.
type Simulated struct {
	Self genesis.Node
	// Member is its key. If no node has one, their secrets go by their seats alone.
	Member item.Hash
	// Derives says that it needs no secret sent to it. That is so of any builder, and of a relay in a test that has no exchange.
	Derives bool
	// Charge, if set, is told what a real keyring would have taken.
	Charge func(time.Duration)
}

func (s Simulated) charge(d time.Duration) {
	if s.Charge != nil {
		s.Charge(d)
	}
}

// Secret implements core.Keyring.
func (s Simulated) Secret(peer genesis.Node, member item.Hash) (secret item.Hash) {
	if !s.Derives {
		return secret
	}
	if s.Member != (item.Hash{}) {
		subtle.XORBytes(secret[:], s.Member[:], member[:])
	}
	binary.BigEndian.PutUint64(secret[:], uint64(min(s.Self, peer))<<32|uint64(max(s.Self, peer)))
	return secret
}

// Card implements core.Keyring.
func (s Simulated) Card() []byte {
	card := make([]byte, wire.CardSize)
	copy(card, s.Member[:])
	return card
}

// seal stands for a builder's signature.
func seal(builder, relay item.Hash) item.Hash { return sha256.Sum256(append(builder[:], relay[:]...)) }

// Seal implements core.Keyring.
func (s Simulated) Seal(relay genesis.Node, member item.Hash, card []byte) *wire.Secret {
	if s.charge(sealTime); !bytes.HasPrefix(card, member[:]) {
		return nil
	}
	return &wire.Secret{Builder: s.Self, Relay: relay, Masked: seal(s.Member, member), Envelope: blank}
}

// Open implements core.Keyring.
func (s Simulated) Open(member item.Hash, sealed *wire.Secret) item.Hash {
	s.charge(openTime)
	s.Derives = sealed.Masked == seal(member, s.Member)
	return s.Secret(sealed.Builder, member)
}
