package item

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
)

// signingContext keeps an item's signature from meaning anything elsewhere.
const signingContext = "tidewater/item"

// Reasons why a signature does not authorize an item.
var (
	ErrWrongSender  = errors.New("the key is not the item's sender")
	ErrBadSignature = errors.New("the signature does not verify")
)

// Key is a sender's ML-DSA-44 key.
type Key struct {
	private *mldsa44.PrivateKey
	public  *mldsa44.PublicKey
	sender  Hash
}

// NewKey derives a key from a secret seed.
func NewKey(seed [32]byte) *Key {
	public, private := mldsa44.NewKeyFromSeed(&seed)
	return &Key{private: private, public: public, sender: sha256.Sum256(public.Bytes())}
}

// Sender is the name by which items refer to the key: the SHA-256 of its public half.
func (k *Key) Sender() Hash { return k.sender }

// Signed is the witness for an item's proof. It stays with the user: only the
// body and the proof go to a relay.
type Signed struct {
	Body      Body
	Key       *mldsa44.PublicKey
	Signature []byte
}

// MaxSignedSize is the most that ParseSigned takes.
const MaxSignedSize = MaxSize + witnessSize

const witnessSize = mldsa44.PublicKeySize + mldsa44.SignatureSize

// ParseSigned splits an item, its sender's public key and its signature. It checks the form only.
func ParseSigned(b []byte) (Signed, error) {
	body, witness, err := Cut(b)
	if err != nil {
		return Signed{}, err
	}
	if len(witness) != witnessSize {
		return Signed{}, fmt.Errorf("%w: %d bytes follow it; want a key of %d and a signature of %d", ErrMalformed, len(witness), mldsa44.PublicKeySize, mldsa44.SignatureSize)
	}
	key := new(mldsa44.PublicKey)
	key.Unpack((*[mldsa44.PublicKeySize]byte)(witness))
	return Signed{Body: body, Key: key, Signature: witness[mldsa44.PublicKeySize:]}, nil
}

// Sign signs a body, deterministically.
func (k *Key) Sign(body Body) Signed {
	signature := make([]byte, mldsa44.SignatureSize)
	// SignTo fails only on an overlong context, or on randomness that we don't ask for.
	_ = mldsa44.SignTo(k.private, body, []byte(signingContext), false, signature)
	return Signed{Body: body, Key: k.public, Signature: signature}
}

// Verify checks that the item's sender signed it.
func (s Signed) Verify() error {
	if _, err := Parse(s.Body); err != nil {
		return err
	}
	if s.Key == nil || sha256.Sum256(s.Key.Bytes()) != s.Body.Sender() {
		return ErrWrongSender
	}
	if !mldsa44.Verify(s.Key, s.Body, []byte(signingContext), s.Signature) {
		return ErrBadSignature
	}
	return nil
}
