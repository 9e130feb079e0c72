package set

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

const (
	// MaxLinks are in one segment. With those, all that a segment says beside its items is under 80 bytes.
	MaxLinks = 10
	// MaxLinkTicks is how far back a link reaches, which is more than any segment lives.
	MaxLinkTicks = math.MaxUint8
	// LinkBytes is the size of a Link.
	LinkBytes = 4
)

// A Link keeps a relay's items in order. It names an earlier segment of the same origin, and a time.
// Before that time, a batch may have the link's segment only if it, or an earlier batch, has the one that is named.
//
// Its first byte is how many ticks earlier that segment is, and the rest are the milliseconds from the start of its tick.
type Link [LinkBytes]byte

// NewLink links a segment of one tick to its origin's segment of an earlier tick, until a time in that segment's life.
func NewLink(from, to Tick, until item.Time, cadence Cadence) (l Link) {
	ms := max(0, min(until, cadence.Horizon(to))-cadence.Start(to))
	binary.BigEndian.PutUint32(l[:], uint32(from-to)<<24|uint32(ms))
	return l
}

// Target returns what the link of a segment says. No link binds for longer than the segment that it names can live.
func (l Link) Target(from Name, cadence Cadence) (to Name, until item.Time) {
	from.Tick -= Tick(l[0])
	after := time.Duration(binary.BigEndian.Uint32(l[:])<<8>>8) * time.Millisecond
	return from, min(cadence.Start(from.Tick).Add(after), cadence.Horizon(from.Tick))
}

// AppendLinks encodes links.
func AppendLinks(b []byte, links []Link) []byte {
	for _, l := range links {
		b = append(b, l[:]...)
	}
	return b
}

// ParseLinks decodes as many links as some bytes hold.
func ParseLinks(b []byte) []Link {
	if len(b) < LinkBytes {
		return nil
	}
	links := make([]Link, len(b)/LinkBytes)
	for i := range links {
		links[i] = Link(b[i*LinkBytes:])
	}
	return links
}
