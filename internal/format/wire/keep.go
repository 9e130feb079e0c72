package wire

import (
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// MaxKept bounds the segments in a Keep or a Receipt.
const MaxKept = 8

// Version is one version of a segment, whose origin is the relay at one end of the link.
type Version struct {
	Tick   set.Tick
	Digest item.Hash
}

// VersionOf names a segment.
func VersionOf(s *set.Segment) Version { return Version{s.Name().Tick, s.Digest()} }

// Keep asks a peer to sync some of the sender's own segments, as soon as it has them under a proof. It replaces the last one.
type Keep struct{ Segments []Version }

// Receipt says that the sender has synced some of the segments that a Keep named, and will carry them after a restart.
type Receipt struct{ Segments []Version }

// Kind implements Message.
func (*Keep) Kind() Kind { return KindKeep }

// Kind implements Message.
func (*Receipt) Kind() Kind { return KindReceipt }

func writeVersions(w *codec.Writer, versions []Version) {
	w.Count(len(versions))
	var last set.Tick
	for _, v := range versions {
		w.Tick(v.Tick, &last)
		w.Bytes(v.Digest[:])
	}
}

func readVersions(r *codec.Reader) (versions []Version) {
	var last set.Tick
	for range r.Count("segments", MaxKept, 1+len(item.Hash{})) {
		versions = append(versions, Version{r.Tick(&last), r.Hash()})
	}
	return versions
}
