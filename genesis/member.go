package genesis

import (
	"crypto/sha256"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"github.com/tidewater-chain/tidewater/item"
)

// The sizes of a member's public key and of its signatures, which are ML-DSA-44's.
const (
	PublicKeySize = mldsa44.PublicKeySize
	SignatureSize = mldsa44.SignatureSize
)

// A Context says what a signature is for, so that it means nothing elsewhere. It has at most 255 bytes.
type Context string

// The contexts in which a member signs.
const (
	ContextDial    Context = "tidewater/link/dial"
	ContextAnswer  Context = "tidewater/link/answer"
	ContextRun     Context = "tidewater/link/run"
	ContextSegment Context = "tidewater/segment"
	ContextRoster  Context = "tidewater/roster"
	ContextAccept  Context = "tidewater/roster/accept"

	ContextWitnessed Context = "tidewater/witnessed"

	ContextCard     Context = "tidewater/secret/card"
	ContextEnvelope Context = "tidewater/secret/envelope"
)

// A PublicKey is a member's. The roster has only its hash, which keeps the genesis
// of 16,000 relays 21 MB smaller, so whoever signs shows the key as well.
type PublicKey [PublicKeySize]byte

// Hash is the key as the roster has it.
func (p *PublicKey) Hash() item.Hash { return sha256.Sum256(p[:]) }

// Verify reports whether the key signed a message in a context.
func (p *PublicKey) Verify(context Context, message, signature []byte) bool {
	var key mldsa44.PublicKey
	key.Unpack((*[PublicKeySize]byte)(p))
	return mldsa44.Verify(&key, message, []byte(context), signature)
}

// A Signer speaks for a member. It is safe for concurrent use.
type Signer struct {
	private *mldsa44.PrivateKey
	public  PublicKey
}

// Signer expands the node's member key. That costs as much as checking a signature, so keep the result.
func (k Key) Signer() *Signer {
	seed := k.derive("member")
	public, private := mldsa44.NewKeyFromSeed(&seed)
	return &Signer{private, PublicKey(public.Bytes())}
}

// Public returns the public half.
func (s *Signer) Public() *PublicKey { return &s.public }

// Sign is deterministic, so that the protocol may use it.
func (s *Signer) Sign(context Context, message []byte) []byte {
	signature := make([]byte, SignatureSize)
	if err := mldsa44.SignTo(s.private, message, []byte(context), false, signature); err != nil {
		panic(err) // the context is too long
	}
	return signature
}
