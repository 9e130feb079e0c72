package core

import (
	"bytes"

	"github.com/tidewater-chain/tidewater/set"
)

// CompareSegments is the order of a builder's pool as clients see it: by name, and rivals by digest.
func CompareSegments(a, b *set.Segment) int {
	if byName := a.Name().Compare(b.Name()); byName != 0 {
		return byName
	}
	first, second := a.Digest(), b.Digest()
	return bytes.Compare(first[:], second[:])
}
