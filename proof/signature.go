package proof

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Signature is an origin's consent to one segment. It is in the witness of the
// fold that adds the segment, and nowhere else. Whoever learns it can prove only
// that same segment again, so the prover need be neither trusted nor zero-knowledge.
type Signature struct {
	Key   *genesis.PublicKey // the origin's member key
	Bytes []byte
}

// A Signer signs segments as one relay. The same segment always gets the same signature.
type Signer func(*set.Segment) Signature

// NewSigner returns the signer of the relay that has the key.
func NewSigner(network item.Network, key genesis.Key) Signer {
	member := key.Signer()
	return func(s *set.Segment) Signature {
		return Signature{member.Public(), member.Sign(genesis.ContextSegment, signed(network, s))}
	}
}

// signed is the message. The digest binds the segment's name as well as its items.
func signed(network item.Network, s *set.Segment) []byte {
	digest := s.Digest()
	return slices.Concat(network[:], digest[:])
}

// SimulatedSigner returns a relay's signer whose signatures are mere hashes,
// and convince only a simulated prover. That charges for them as for real ones.
func (s *StandIn) SimulatedSigner(relay genesis.Node) Signer {
	return func(segment *set.Segment) Signature {
		key := s.title(relay, segment.Term())
		token := sha256.Sum256(append(signed(s.network, segment), key[:]...))
		return Signature{Bytes: token[:]}
	}
}

// Titles returns the member key to which the chain gave a relay's seat for a term
// after the first, or zeros. It must go by nothing but commits that it has verified.
//
// A title stays true for ever, so the relation needs no roster, and provers that have heard
// of more or fewer changes agree on every proof. That a term has ended, or that former
// builders made its title up, is for nodes to see. A real system would prove a title once,
// from the commits, and take that proof as one more input of each fold; the stand-in
// looks it up, and charges for the input.
type Titles func(relay genesis.Node, term set.Term) item.Hash

// WithTitles returns a prover that can also add the segments of relays that are not in genesis.
func (s *StandIn) WithTitles(titles Titles) *StandIn {
	with := *s
	with.titles = titles
	return &with
}

// Ceilings returns the most items that a segment of a tick may hold. Like Titles, it must go by verified commits.
//
// A tick's ceiling only ever rises, so a proof stays true, and its verifier needs nothing but genesis. A real system
// would prove a raise once, and take that proof as one more input for a segment that is above the ceiling of genesis.
type Ceilings func(set.Tick) int

// WithCeilings returns a prover that can also add the segments which a higher rating allows.
func (s *StandIn) WithCeilings(ceilings Ceilings) *StandIn {
	with := *s
	with.ceilings = ceilings
	return &with
}

func (s *StandIn) ceiling(tick set.Tick) int {
	if s.ceilings == nil {
		return s.genesis.SegmentCeiling()
	}
	return s.ceilings(tick)
}

func (s *StandIn) title(relay genesis.Node, term set.Term) item.Hash {
	switch {
	case term == 0:
		return s.genesis.Relays[relay].MemberKey
	case s.titles == nil:
		return item.Hash{}
	}
	return s.titles(relay, term)
}

func (s *StandIn) signedBy(relay genesis.Node, own *Own) bool {
	signature, key := own.Signature, s.title(relay, own.Segment.Term())
	if key == (item.Hash{}) || own.Segment.Title() != set.TitleOf(own.Segment.Term(), key) {
		return false
	}
	if s.simulated {
		return bytes.Equal(signature.Bytes, s.SimulatedSigner(relay)(own.Segment).Bytes)
	}
	return signature.Key != nil && signature.Key.Hash() == key &&
		signature.Key.Verify(genesis.ContextSegment, signed(s.network, own.Segment), signature.Bytes)
}

// SignatureHashes is what a circuit does to check one ML-DSA-44 signature and its
// key, in 64-byte hashes. Other work is converted by its AND gates in a binary circuit.
const SignatureHashes = keyHashes + (keccaks*keccakGates+products*productGates)/hashGates

const (
	keyHashes = (genesis.PublicKeySize + 9 + 63) / 64 // SHA-256, for the roster's entry
	// Keccak permutations: to expand the matrix, and to hash the key, the message, the challenge and the commitment.
	keccaks = 16*5 + 10 + 1 + 1 + 7
	// Products modulo a 23-bit prime: 13 transforms, and 20 polynomials multiplied point by point.
	products = 13*1024 + 20*256

	hashGates    = 10_400 // a BLAKE3 compression
	keccakGates  = 24 * 1600
	productGates = 2000 // an estimate: 2 × 23² for the product, and nearly as much to reduce it
)
