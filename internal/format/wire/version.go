package wire

import (
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// Version is one version of a segment, whose origin is the relay at one end of the link.
type Version struct {
	Tick   set.Tick
	Digest item.Hash
}

// VersionOf names a segment.
func VersionOf(s *set.Segment) Version { return Version{s.Name().Tick, s.Digest()} }
