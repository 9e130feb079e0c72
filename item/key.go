package item

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
)

// A context keeps a signature from meaning anything elsewhere.
const (
	ItemContext  = "tidewater/item"
	OrderContext = "tidewater/order"
)

// The sizes of a [Key]'s public half and of its signatures.
const (
	PublicKeySize = mldsa44.PublicKeySize
	SignatureSize = mldsa44.SignatureSize
)

// Reasons why a signature does not authorize an item.
var (
	ErrWrongSender  = errors.New("the key is not the item's sender")
	ErrBadSignature = errors.New("the signature does not verify")
)

// A Signer is a sender, in whichever scheme the network's prover checks. It is safe for concurrent use.
type Signer interface {
	// Sender is the name by which items refer to it.
	Sender() Hash
	// Public is its key, as the prover wants it.
	Public() PublicKey
	// SignMessage signs in [ItemContext] or [OrderContext]. A signature must not verify in the other.
	SignMessage(context string, message []byte) ([]byte, error)
}

// A PublicKey means something only to the network's prover.
type PublicKey []byte

// Bytes returns the key.
func (k PublicKey) Bytes() []byte { return k }

// Key is a sender's ML-DSA-44 key, which is the [Signer] that the stand-in prover knows.
type Key struct {
	private *mldsa44.PrivateKey
	public  PublicKey
	sender  Hash
}

// NewKey derives a key from a secret seed.
func NewKey(seed [32]byte) *Key {
	public, private := mldsa44.NewKeyFromSeed(&seed)
	encoded := public.Bytes()
	return &Key{private: private, public: encoded, sender: sha256.Sum256(encoded)}
}

// Sender implements Signer, with the SHA-256 of the key's public half.
func (k *Key) Sender() Hash { return k.sender }

// Public implements Signer.
func (k *Key) Public() PublicKey { return k.public }

// SignMessage implements Signer, deterministically.
func (k *Key) SignMessage(context string, message []byte) ([]byte, error) {
	signature := make([]byte, SignatureSize)
	return signature, mldsa44.SignTo(k.private, message, []byte(context), false, signature)
}

// Sign signs a body.
func (k *Key) Sign(body Body) Signed {
	signed, _ := Sign(k, body) // a Key fails only on an overlong context
	return signed
}

// Signed is the witness for an item's proof. It stays with the user: only the
// body and the proof go to a relay.
type Signed struct {
	Body      Body
	Key       PublicKey
	Signature []byte
	// Term is zero, unless the signature is that of an [Order]. The signature is then a secret, which the proof must hide.
	Term Term
}

// Sign has any signer sign a body.
func Sign(signer Signer, body Body) (Signed, error) {
	signature, err := signer.SignMessage(ItemContext, body)
	return Signed{Body: body, Key: signer.Public(), Signature: signature}, err
}

// MaxSignedSize is the most that ParseSigned takes.
const MaxSignedSize = MaxSize + PublicKeySize + SignatureSize

// ParseSigned splits an item, its sender's ML-DSA-44 public key and its signature. It checks the form only.
func ParseSigned(b []byte) (Signed, error) {
	signed, rest, err := CutSigned(b, PublicKeySize, SignatureSize)
	if err == nil && len(rest) > 0 {
		return Signed{}, fmt.Errorf("%w: %d bytes follow its signature", ErrMalformed, len(rest))
	}
	return signed, err
}

// CutSigned splits the first item off b, with a key and a signature of the given sizes. It checks the form only.
func CutSigned(b []byte, keySize, signatureSize int) (_ Signed, rest []byte, _ error) {
	body, witness, err := Cut(b)
	if err != nil {
		return Signed{}, nil, err
	}
	end := keySize + signatureSize
	if len(witness) < end {
		return Signed{}, nil, fmt.Errorf("%w: %d bytes follow it; want a key of %d and a signature of %d", ErrMalformed, len(witness), keySize, signatureSize)
	}
	return Signed{Body: body, Key: witness[:keySize], Signature: witness[keySize:end]}, witness[end:], nil
}

// Message returns what the sender must have signed. It is the part of the item's relation that is the same in every scheme,
// and fails if the body is malformed, or is no item of an order with this term.
func (s Signed) Message() (context string, message []byte, _ error) {
	if _, err := Parse(s.Body); err != nil || s.Term == (Term{}) {
		return ItemContext, s.Body, err
	}
	if err := s.Term.Check(); err != nil {
		return "", nil, err
	}
	if expiry := s.Body.Expiry(); s.Term.Expiry(s.Term.Index(expiry)) != expiry {
		return "", nil, fmt.Errorf("%w: it has no item that expires at %d", ErrTerm, expiry)
	}
	return OrderContext, s.Term.message(s.Body), nil
}

// Verify checks that the item's sender signed it, or an order that has it, with ML-DSA-44.
func (s Signed) Verify() error {
	context, message, err := s.Message()
	if err != nil {
		return err
	}
	var key mldsa44.PublicKey
	if sha256.Sum256(s.Key) != s.Body.Sender() || key.UnmarshalBinary(s.Key) != nil {
		return ErrWrongSender
	}
	if !mldsa44.Verify(&key, message, []byte(context), s.Signature) {
		return ErrBadSignature
	}
	return nil
}
