package vouch

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/cloudflare/circl/kem/xwing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// A keyring has a builder choose each secret, as a function of its own key and the relay's. So a builder
// has all of its secrets the moment that it starts, whatever became of its disk, and only relays need be sent any.
//
// Invariant: to learn a secret from the messages one must break both ML-KEM and X25519,
// and to plant one, or to be sent another relay's, one must forge an ML-DSA signature.
type keyring struct {
	network item.Network
	self    genesis.Node
	signer  *genesis.Signer

	seed *[32]byte         // a builder's
	kem  *xwing.PrivateKey // a relay's
	card []byte
}

// NewKeyring returns that of the node which has a key.
func NewKeyring(g *genesis.Genesis, network item.Network, self genesis.Node, key genesis.Key) core.Keyring {
	k := &keyring{network: network, self: self, signer: key.Signer()}
	if !g.IsRelay(self) {
		k.seed = new(key.SecretsSeed())
		return k
	}
	seed, packed := key.KEMSeed(), make([]byte, xwing.PublicKeySize)
	private, public := xwing.DeriveKeyPair(seed[:])
	public.Pack(packed)
	k.kem, k.card = private, k.sign(genesis.ContextCard, k.seats(self), packed)
	return k
}

// seats begins all that is signed or derived, so that it means nothing in another network or for another seat.
func (k *keyring) seats(nodes ...genesis.Node) []byte {
	message := slices.Clone(k.network[:])
	for _, n := range nodes {
		message = binary.BigEndian.AppendUint32(message, uint32(n))
	}
	return message
}

// sign returns the node's member key, some content, and its signature of a prefix and that content.
func (k *keyring) sign(context genesis.Context, prefix, content []byte) []byte {
	return slices.Concat(k.signer.Public()[:], content, k.signer.Sign(context, slices.Concat(prefix, content)))
}

// verified returns the content of what sign has made, or nil.
func verified(context genesis.Context, member item.Hash, prefix, signed []byte, size int) []byte {
	if len(signed) != size {
		return nil
	}
	key, content := (*genesis.PublicKey)(signed), signed[genesis.PublicKeySize:size-genesis.SignatureSize]
	if key.Hash() != member || !key.Verify(context, slices.Concat(prefix, content), signed[size-genesis.SignatureSize:]) {
		return nil
	}
	return content
}

func (k *keyring) expand(size int, info ...[]byte) []byte {
	out, _ := hkdf.Expand(sha256.New, k.seed[:], string(slices.Concat(info...)), size) // it fails only for sizes over 8 KB
	return out
}

func (k *keyring) Secret(relay genesis.Node, member item.Hash) item.Hash {
	if k.seed == nil {
		return item.Hash{}
	}
	return item.Hash(k.expand(len(item.Hash{}), k.seats(k.self, relay), member[:]))
}

func (k *keyring) Card() []byte { return k.card }

func (k *keyring) Seal(relay genesis.Node, member item.Hash, card []byte) *wire.Secret {
	public := verified(genesis.ContextCard, member, k.seats(relay), card, wire.CardSize)
	if public == nil {
		return nil
	}
	pair, secret := k.seats(k.self, relay), k.Secret(relay, member)
	mask, ciphertext, err := xwing.Encapsulate(public, k.expand(xwing.EncapsulationSeedSize, pair, member[:], public))
	if err != nil {
		return nil
	}
	sealed := &wire.Secret{Builder: k.self, Relay: relay}
	subtle.XORBytes(sealed.Masked[:], secret[:], mask)
	sealed.Envelope = k.sign(genesis.ContextEnvelope, slices.Concat(pair, member[:], sealed.Masked[:]), ciphertext)
	return sealed
}

func (k *keyring) Open(member item.Hash, sealed *wire.Secret) (secret item.Hash) {
	own := k.signer.Public().Hash()
	prefix := slices.Concat(k.seats(sealed.Builder, k.self), own[:], sealed.Masked[:])
	if ciphertext := verified(genesis.ContextEnvelope, member, prefix, sealed.Envelope, wire.EnvelopeSize); ciphertext != nil {
		k.kem.DecapsulateTo(secret[:], ciphertext)
		subtle.XORBytes(secret[:], secret[:], sealed.Masked[:])
	}
	return secret
}
