package genesis

import (
	"cmp"
	"fmt"
)

// StandIn names the proof system that is built in. It is a model, and is not secure.
const StandIn = "stand-in"

// The sizes of proofs, in bytes.
const (
	// DefaultProofBytes is every proof's, unless genesis says otherwise.
	DefaultProofBytes = 128 << 10
	// SmallestProof is far below any post-quantum proof, and above the simulator's tokens for them.
	SmallestProof = 4 << 10
	// LargestProof is twice the largest published, and fits the room that messages and blocks leave for one.
	LargestProof = 512 << 10
)

// Sizes is the least and the most bytes that a network's proofs have.
type Sizes struct{ Least, Most int }

// Has reports whether a proof may have so many bytes.
func (s Sizes) Has(bytes int) bool { return s.Least <= bytes && bytes <= s.Most }

// Mean is halfway between them.
func (s Sizes) Mean() int { return (s.Least + s.Most) / 2 }

func (s Sizes) String() string {
	if s.Least == s.Most {
		return fmt.Sprint("exactly ", s.Most)
	}
	return fmt.Sprintf("%d to %d", s.Least, s.Most)
}

// Check fails if no network may have these sizes.
func (s Sizes) Check() error {
	switch {
	case s.Most < SmallestProof || s.Most > LargestProof:
		return fmt.Errorf("max_proof_bytes: %d, want %d to %d", s.Most, SmallestProof, LargestProof)
	case s.Least < SmallestProof || s.Least > s.Most:
		return fmt.Errorf("min_proof_bytes: %d, want %d to %d", s.Least, SmallestProof, s.Most)
	}
	return nil
}

// System names the network's proof system.
func (g *Genesis) System() string { return cmp.Or(g.ProofSystem, StandIn) }

// ProofSizes bounds the network's proofs.
func (g *Genesis) ProofSizes() Sizes {
	most := cmp.Or(g.MaxProofBytes, DefaultProofBytes)
	return Sizes{Least: cmp.Or(g.MinProofBytes, most), Most: most}
}
