package chain

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/item"
)

// ErrOtherChain means that a history does not lead to a checkpoint.
var ErrOtherChain = errors.New("the checkpoint is of another chain")

// ErrOtherNetwork means that a checkpoint was given by a node with another genesis.
var ErrOtherNetwork = errors.New("the checkpoint is of another network")

// A Checkpoint is a word that needs no signature, because its user knows who gave it: that
// at some moment, this was the newest head. It binds the whole roster. The zero value says nothing.
type Checkpoint struct {
	Height uint64
	Time   item.Time // the head's
	AsOf   item.Time // the moment: the head's date, unless somebody knows that the chain stood still for longer
	Head   item.Hash

	Amendments uint32    // up to and including this block's
	Amendment  item.Hash // the head of the last of those

	Network item.Network // of the node that gave it; zero in those that a node keeps for itself

	starts string // see Naming; packed, so that checkpoints can be compared
}

// startBytes is the size of a start in a checkpoint.
const startBytes = 8

// Naming returns the checkpoint as an operator's word to some starts of builders, and to no others: that the chain has no later
// batch, whatever they have lost. A start is known by its life, the random number in its pledges.
func (c Checkpoint) Naming(lives ...uint64) Checkpoint {
	packed, _ := binary.Append(nil, binary.BigEndian, lives) // fails only on a type with no fixed size
	c.starts = string(packed)
	return c
}

// Starts returns the lives that the checkpoint names.
func (c Checkpoint) Starts() []uint64 {
	lives := make([]uint64, len(c.starts)/startBytes)
	_, _ = binary.Decode([]byte(c.starts), binary.BigEndian, lives) // there are enough bytes
	return lives
}

// Of returns the checkpoint as a node of a network gives it to others.
func (c Checkpoint) Of(network item.Network) Checkpoint {
	c.Network = network
	return c.Naming()
}

// leadsTo reports whether a higher head can come after the checkpoint's. It may count amendments that the checkpoint doesn't.
func (c Checkpoint) leadsTo(h Head) bool {
	switch {
	case h.Height <= c.Height || h.Time <= c.Time:
		return false
	case h.Height == c.Height+1 && h.Parent != c.Head:
		return false
	}
	return h.RosterBefore() > c.Amendments || h.RosterBefore() == c.Amendments && h.Amendment == c.Amendment
}

// follows reports whether the checkpoint's head can come after a lower one, with no amendment from that one until it.
func (c Checkpoint) follows(h Head) bool {
	before := c.Amendments
	if c.Head == c.Amendment {
		before--
	}
	return h.Height < c.Height && h.Time < c.Time && !h.Amends() && h.Roster == before
}

// fields lists those that every checkpoint's text begins with.
func (c *Checkpoint) fields() []any {
	return []any{&c.Height, &c.Time, &c.AsOf, &c.Head, &c.Amendments, &c.Amendment, &c.Network}
}

// String returns the height, for people, and then the whole checkpoint with a checksum.
func (c Checkpoint) String() string {
	var b []byte
	for _, field := range c.fields() {
		b, _ = binary.Append(b, binary.BigEndian, field) // fails only on a type with no fixed size
	}
	b = append(b, c.starts...)
	return fmt.Sprintf("%d:%s", c.Height, base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))))
}

// UnmarshalText is the inverse of String.
func (c *Checkpoint) UnmarshalText(text []byte) error {
	var parsed Checkpoint
	_, encoded, _ := strings.Cut(string(text), ":")
	b, _ := base64.RawURLEncoding.DecodeString(encoded)
	for _, field := range parsed.fields() {
		n, _ := binary.Decode(b, binary.BigEndian, field) // the comparison below checks both
		b = b[n:]
	}
	parsed.starts = string(b[:len(b)-len(b)%startBytes]) // the checksum is shorter than a start
	if parsed.String() != string(text) {
		return fmt.Errorf("%.40q is not a whole checkpoint, as `tidewater checkpoint` prints them", text)
	}
	*c = parsed
	return nil
}

// Resume returns the trust that a checkpoint adds to this one, given a roster with all of the amendments of both.
func (t Trust) Resume(c Checkpoint, r *roster.Roster) (Trust, error) {
	if c == (Checkpoint{}) {
		return t, nil
	}
	if c.Network != (item.Network{}) && c.Network != r.Genesis().Network() {
		return t, fmt.Errorf("%w: %v, and this is %v", ErrOtherNetwork, c.Network, r.Genesis().Network())
	}
	if c = c.Of(item.Network{}); r.Number() < c.Amendments {
		return t, fmt.Errorf("%w: it has %d amendments, and the checkpoint %d", ErrOldRoster, r.Number(), c.Amendments)
	}
	resumed, err := t.Merge(Trust{Checkpoint: c, Roster: r})
	if err != nil || !c.passes(r) {
		return t, fmt.Errorf("%w than that which has %d amendments here, and batch %d", ErrOtherChain, r.Number(), max(t.Height, TrustIn(r).Height))
	}
	return resumed, nil
}

// A Source returns the certificates of the next few amendments after so many, and at the end that of its newest head.
type Source func(after uint32) (certificates [][]byte, _ error)

// CatchUp verifies its way from a trust, through a checkpoint, to the newest head that a source has. It returns as far
// as it came, even with an error. Amendments up to the checkpoint may be of any age, but count only once they have led to it.
func (t Trust) CatchUp(c Checkpoint, commits Verifier, now item.Time, source Source) (Trust, error) {
	r, err := Replay(t.Roster, c.Amendments, commits, source)
	if err == nil {
		t, err = t.Resume(c, r)
	}
	for more := true; more && err == nil; {
		had := t.Amendments
		var certificates [][]byte
		certificates, err = source(had)
		for i := 0; i < len(certificates) && err == nil; i++ {
			t, err = t.follow(certificates[i], commits, now)
		}
		more = t.Amendments > had
	}
	return t, err
}

// follow goes on to a certificate's head. A source that is behind is not at fault.
func (t Trust) follow(certificate []byte, commits Verifier, now item.Time) (Trust, error) {
	n, err := ParseCertificate(certificate)
	if err != nil || n.Height() <= t.Height && n.Head.Roster <= t.Amendments {
		return t, err
	}
	if err := t.Verifier(commits, now).Verify(n.Head, n.Commit); err != nil {
		return t, err
	}
	return t.After(n).Dated(now), nil
}
