package roster

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
)

// MaxNewcomers bounds the new keys in one request, which take 3.7 KB each in a block. Relays never see those bytes.
const MaxNewcomers = 256

// An Acceptance is a request's signature by the new keys of one of its entries. Without it, whoever drafts a
// request could put a validator key of their own in an entry, and any member could use up a key that is meant for another seat.
type Acceptance struct {
	Signature
	Validator []byte `json:"validator_signature,omitempty"` // a builder's
}

// Accept signs for the entry that has a key's public halves, and returns its seat. It reports false if there is none.
func (q *Request) Accept(key genesis.Key) (genesis.Node, bool) {
	signer := key.Signer()
	public, hash := signer.Public()[:], signer.Public().Hash()
	i := slices.IndexFunc(q.Changes, func(c Change) bool { return c.Member.MemberKey == hash })
	if i < 0 || q.Changes[i].Member.DialKey != key.Relay("").DialKey {
		return 0, false
	}
	signed := q.signed()
	a := Acceptance{Signature: Signature{public, signer.Sign(genesis.ContextAccept, signed)}}
	if validator := q.Changes[i].Member.ValidatorKey; len(validator) > 0 {
		if !bytes.Equal(validator, key.Builder("").ValidatorKey) {
			return 0, false
		}
		a.Validator = key.SignAsValidator(genesis.ContextAccept, signed)
	}
	q.Acceptances = append(slices.DeleteFunc(q.Acceptances, func(other Acceptance) bool { return bytes.Equal(other.Key, public) }), a)
	return q.Changes[i].Node, true
}

// Newcomers lists the changes that bring in a new key.
func (r *Roster) Newcomers(q *Request) []Change {
	return slices.DeleteFunc(slices.Clone(q.Changes), func(c Change) bool {
		return c.Member.Vacant() || c.Member.MemberKey == r.Latest(c.Node).MemberKey
	})
}

// checkAcceptances requires one for each new key, and no other.
func (r *Roster) checkAcceptances(q *Request, verified bool) error {
	awaited, signed := r.Newcomers(q), q.signed()
	for i, a := range q.Acceptances {
		key, hash := a.key()
		at := slices.IndexFunc(awaited, func(c Change) bool { return c.Member.MemberKey == hash })
		if key == nil || at < 0 {
			return fmt.Errorf("%w: acceptance %d is by no new key of the request, or is there twice", ErrUnauthorized, i)
		}
		c := awaited[at]
		if !verified && (!key.Verify(genesis.ContextAccept, signed, a.Bytes) || !c.Member.SignedAsValidator(genesis.ContextAccept, signed, a.Validator)) {
			return fmt.Errorf("%w: the acceptance for %s is not of this request, or not by the keys in its entry", ErrUnauthorized, r.g.Describe(c.Node))
		}
		awaited = slices.Delete(awaited, at, at+1)
	}
	if len(awaited) > 0 {
		return fmt.Errorf("%w: that of the new key for %s (new keys yet to sign: %d)", ErrUnauthorized, r.g.Describe(awaited[0].Node), len(awaited))
	}
	return nil
}
