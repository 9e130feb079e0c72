package genesis

import (
	"crypto/ecdh"
	"crypto/sha256"

	"github.com/cloudflare/circl/sign/mldsa/mldsa65"

	"github.com/tidewater-chain/tidewater/item"
)

// Key is a node's one secret, from which all of its keys derive.
type Key [32]byte

func (k Key) derive(purpose string) [32]byte {
	return sha256.Sum256(append([]byte("tidewater/key/"+purpose), k[:]...))
}

// DialKey agrees with each other member on a secret, by which their dials are told from a stranger's before any handshake.
func (k Key) DialKey() *ecdh.PrivateKey {
	seed := k.derive("dial")
	key, _ := ecdh.X25519().NewPrivateKey(seed[:]) // any 32 bytes will do
	return key
}

// KEMSeed is the seed of a relay's X-Wing key, under which builders send it their secrets.
func (k Key) KEMSeed() [32]byte { return k.derive("kem") }

// SecretsSeed is what a builder derives its secret for each relay from.
func (k Key) SecretsSeed() [32]byte { return k.derive("secrets") }

// ValidatorSeed is the seed of a builder's ML-DSA-65 key.
func (k Key) ValidatorSeed() [32]byte { return k.derive("validator") }

// SignAsValidator shows that a builder has its validator key. Votes have no context, so the result is never one.
func (k Key) SignAsValidator(context Context, message []byte) []byte {
	seed, signature := k.ValidatorSeed(), make([]byte, mldsa65.SignatureSize)
	_, private := mldsa65.NewKeyFromSeed(&seed)
	if err := mldsa65.SignTo(private, message, []byte(context), false, signature); err != nil {
		panic(err) // the context is too long
	}
	return signature
}

// SignedAsValidator checks the result of SignAsValidator. A member with no validator key gives no signature.
func (m *Member) SignedAsValidator(context Context, message, signature []byte) bool {
	if len(m.ValidatorKey) == 0 {
		return len(signature) == 0
	}
	var key mldsa65.PublicKey
	return key.UnmarshalBinary(m.ValidatorKey) == nil && mldsa65.Verify(&key, message, []byte(context), signature)
}

// Relay returns the public half of the key, as a relay's entry in the roster.
func (k Key) Relay(address string) Member {
	return Member{Address: address, MemberKey: k.Signer().Public().Hash(), DialKey: item.Hash(k.DialKey().PublicKey().Bytes())}
}

// Builder returns the public half of the key, as a builder's entry in the roster.
func (k Key) Builder(address string) Member {
	seed := k.ValidatorSeed()
	public, _ := mldsa65.NewKeyFromSeed(&seed)
	m := k.Relay(address)
	m.ValidatorKey = public.Bytes()
	return m
}
