package vouch

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// An ordinary voucher for a twin's segment looks to the relay like a forgery. A showing one says which version the builder has.

// A Version is the start of a segment's ordinary tag. It is zeros for a name whose segment has expired.
// The start of the digest would not do: with 2^32 hashes, a client could find items that give twins' segments the same one.
type Version [8]byte

// VersionOf returns that of a segment, to or from a node. It means nothing unless ShowingTag has a tag for that node.
func (k *Keys) VersionOf(n genesis.Node, s *set.Segment) Version {
	tag, _ := k.VoucherTag(n, s.Digest(), chain.Check{})
	return Version(tag[:])
}

// ShowingTag returns the version, and then a MAC of it and of its row.
func (k *Keys) ShowingTag(n genesis.Node, row set.Tick, v Version) (tag wire.Tag, ok bool) {
	signed := append(binary.BigEndian.AppendUint64([]byte{'W'}, uint64(row)), v[:]...)
	mac, ok := k.VoucherTag(n, item.Hash(sha256.Sum256(signed)), chain.Check{})
	copy(tag[copy(tag[:], v[:]):], mac[:])
	return tag, ok
}

// Shown returns the version that a voucher shows, if it is a showing one whose MAC is right.
func (k *Keys) Shown(v wire.Voucher) (Version, bool) {
	version := Version(v.Tag[:])
	tag, ok := k.ShowingTag(v.Builder, v.Row, version)
	return version, ok && tag == v.Tag
}
