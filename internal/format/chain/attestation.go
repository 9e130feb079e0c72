package chain

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cloudflare/circl/sign/mldsa/mldsa65"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
)

// A commit does not show a stranger that a batch is final: builders that forget it before it is witnessed can commit another.
//
// Invariant: an honest builder attests only a head that it takes as witnessed. So a quorum of the present builders attest no
// batch that can be replaced, and nor can any batch be that hashes lead to from there.

const (
	// MaxAttested heads share one quorum's signatures, which spares a reader of the history a round of calls for each batch.
	MaxAttested = 64
	// AttestingBytes is the size of one builder's signature.
	AttestingBytes = mldsa65.SignatureSize

	maxSeats = 1 << 16 // a file is read without its genesis
)

// ErrUnattested means that too few of the present builders have said that a batch is witnessed. It may be so all the same.
var ErrUnattested = errors.New("no quorum of the builders attests that the batch is witnessed")

// An Attestation is some builders' word that a head is witnessed.
type Attestation struct {
	// Heads begin with the one that is signed. Each is the parent of the one before.
	Heads      []Head
	Signatures map[int][]byte // by the builder's index
}

// A Claim is what a builder signs to attest a head.
type Claim []byte

// ClaimOf returns that of a head on a network.
func ClaimOf(network item.Network, head Head) Claim {
	hash := head.Hash()
	return slices.Concat(network[:], hash[:])
}

// Sign attests a head. The caller must take it as witnessed.
func (c Claim) Sign(key genesis.Key) []byte { return key.SignAsValidator(genesis.ContextWitnessed, c) }

// SignedBy checks one builder's signature.
func (c Claim) SignedBy(builder genesis.Member, signature []byte) bool {
	return builder.SignedAsValidator(genesis.ContextWitnessed, c, signature)
}

// Present returns the present builders, by their indexes.
func (t Trust) Present() map[int]genesis.Member {
	g, epoch := t.Roster.Genesis(), roster.Epoch{Builders: t.Roster.InForceAfter(t.Height)}
	present := map[int]genesis.Member{}
	for i := range g.Builders {
		if holder := t.Roster.Holder(len(g.Relays)+i, epoch); !holder.Vacant() {
			present[i] = holder.Member
		}
	}
	return present
}

// CheckAttestation fails with ErrUnattested unless a quorum of the present builders have signed. Those who have left can sign anything, even of their own heights.
func (t Trust) CheckAttestation(a Attestation, network item.Network) error {
	present, claim, signed := t.Present(), ClaimOf(network, a.Heads[0]), 0
	for i, builder := range present {
		if claim.SignedBy(builder, a.Signatures[i]) {
			signed++
		}
	}
	if signed < Quorum(len(present)) {
		return fmt.Errorf("%w: %d of the %d that are known here do", ErrUnattested, signed, len(present))
	}
	return nil
}

// DownTo returns the attestation with no heads below a height, or false if it has none at that height.
func (a Attestation) DownTo(height uint64) (Attestation, bool) {
	i := slices.IndexFunc(a.Heads, func(h Head) bool { return h.Height == height })
	return Attestation{a.Heads[:i+1], a.Signatures}, i >= 0
}

// Check fails unless a head is among those that are attested.
func (a Attestation) Check(head Head) error {
	if !slices.Contains(a.Heads, head) {
		return errors.New("its attestation is of another batch")
	}
	return nil
}

// Bytes is the inverse of ParseAttestation.
func (a Attestation) Bytes() []byte {
	w := codec.AppendTo(make([]byte, 0, 8+HeadBytes*len(a.Heads)+(AttestingBytes+2)*len(a.Signatures)))
	w.Count(len(a.Heads))
	for _, head := range a.Heads {
		w = codec.AppendTo(head.Append(w.Buffer()))
	}
	w.Count(len(a.Signatures))
	for _, builder := range slices.Sorted(maps.Keys(a.Signatures)) {
		w.Count(builder)
		w.Bytes(a.Signatures[builder])
	}
	return w.Buffer()
}

// ParseAttestation checks the hashes between the heads, and no signature.
func ParseAttestation(encoded []byte) (Attestation, error) {
	r, a := codec.NewReader(encoded), Attestation{Signatures: map[int][]byte{}}
	for i := range r.Count("heads", MaxAttested, HeadBytes) {
		if a.Heads = append(a.Heads, ReadHead(&r)); i > 0 && r.OK() && a.Heads[i-1].Parent != a.Heads[i].Hash() {
			r.Failf("head %d is not the parent of the one before", a.Heads[i].Height)
		}
	}
	if len(a.Heads) == 0 {
		r.Failf("it has no head")
	}
	last := -1
	for range r.Count("signatures", maxSeats, AttestingBytes) {
		builder := r.Index("builder", maxSeats)
		if builder <= last {
			r.Failf("builder %d comes after %d", builder, last)
		}
		a.Signatures[builder], last = r.Bytes(AttestingBytes), builder
	}
	if err := r.Finish(); err != nil {
		return Attestation{}, fmt.Errorf("%w: attestation: %w", ErrMalformed, err)
	}
	return a, nil
}
