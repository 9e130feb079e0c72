// Package item defines what the network carries: signed transactions and blob
// roots, each with exactly one encoding.
package item

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-chain/tidewater/internal/text"
)

const (
	// HeaderSize is the length of an item with no payload.
	HeaderSize = 107
	// TypicalSize is what a network's rating assumes.
	TypicalSize = 300
	// MaxSize keeps the largest item within a small factor of that.
	MaxSize = 512
	// MaxPayload is what MaxSize leaves for the payload.
	MaxPayload = MaxSize - HeaderSize

	// MaxBundle is the most items that a client may submit under one proof. They cross a link well within a tick.
	MaxBundle = 1000

	// MinLifetime is six of the shortest ticks: an item that expires sooner could not be
	// promised to a builder. A network with a longer tick asks for more.
	MinLifetime = 3 * time.Second
	// MaxLifetime bounds how long any node must hold or remember an item.
	MaxLifetime = 120 * time.Second
)

// Offsets of the fields in an encoded item. Integers are big-endian.
const (
	atKind    = 0
	atNetwork = 1
	atExpiry  = 9
	atSender  = 17
	atNonce   = 49
	atFee     = 57
	atTarget  = 65
	atAmount  = 97
	atLength  = 105
)

// Reasons why bytes are not an item.
var (
	ErrTruncated = errors.New("item is truncated")
	ErrOversized = errors.New("item is too large")
	ErrMalformed = errors.New("item is malformed")
)

// Kind says what an item asks of the chain.
type Kind uint8

// The kinds of item.
const (
	Transaction Kind = 1
	BlobRoot    Kind = 2
)

// Time is milliseconds since the Unix epoch.
type Time int64

// TimeOf converts from the standard library's time.
func TimeOf(t time.Time) Time { return Time(t.UnixMilli()) }

// Add returns t moved by d, to the millisecond.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Milliseconds()) }

// Sub returns how long after u t is, up to 146 years either way. Clients and
// peers choose times: if this wrapped, an expiry 2^58 ms too late would look timely.
func (t Time) Sub(u Time) time.Duration {
	const limit = Time(1 << 62 / time.Millisecond)
	d := t - u
	switch {
	case t > u && (d > limit || d < 0):
		d = limit
	case t < u && (d < -limit || d > 0):
		d = -limit
	}
	return time.Duration(d) * time.Millisecond
}

// Network names the chain that an item is meant for.
type Network [8]byte

func (n Network) String() string { return hex.EncodeToString(n[:]) }

// MarshalText writes hexadecimal.
func (n Network) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n[:]), nil }

// UnmarshalText reads hexadecimal.
func (n *Network) UnmarshalText(text []byte) error { return unhex(n[:], text) }

// Hash is a 256-bit digest, written in hexadecimal.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads hexadecimal.
func (h *Hash) UnmarshalText(text []byte) error { return unhex(h[:], text) }

func unhex(dst, written []byte) error {
	digits := text.HexDigits(string(written))
	if len(digits) != 2*len(dst) {
		return fmt.Errorf("want %d hexadecimal digits, got %d", 2*len(dst), len(digits))
	}
	_, err := hex.Decode(dst, []byte(digits))
	return err
}

// ID is the SHA-256 of an item's body.
type ID = Hash

// Item is the decoded form of a body.
type Item struct {
	Kind    Kind
	Network Network
	Expiry  Time // the item is valid strictly before this moment
	Sender  Hash // see Key.Sender
	Nonce   uint64
	Fee     uint64
	Target  Hash   // a transaction's recipient, or the blob's root
	Amount  uint64 // what a transaction pays, or the blob's length in bytes
	Payload []byte
}

// Encode returns the item's one encoding.
func (it Item) Encode() (Body, error) {
	if len(it.Payload) > MaxPayload {
		return nil, fmt.Errorf("%w: payload of %d bytes, at most %d", ErrOversized, len(it.Payload), MaxPayload)
	}
	b := make([]byte, 0, HeaderSize+len(it.Payload))
	b = append(b, byte(it.Kind))
	b = append(b, it.Network[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(it.Expiry))
	b = append(b, it.Sender[:]...)
	b = binary.BigEndian.AppendUint64(b, it.Nonce)
	b = binary.BigEndian.AppendUint64(b, it.Fee)
	b = append(b, it.Target[:]...)
	b = binary.BigEndian.AppendUint64(b, it.Amount)
	b = binary.BigEndian.AppendUint16(b, uint16(len(it.Payload)))
	return Parse(append(b, it.Payload...))
}

// Body is a well-formed encoded item. Nodes hold items in this form only, and
// read fields in place. Get one from Encode, Parse or Cut, and never change it.
type Body []byte

// Size returns the length of the item that starts with the given header.
func Size(header []byte) (int, error) {
	if len(header) < HeaderSize {
		return 0, fmt.Errorf("%w: %d bytes, and the header alone takes %d", ErrTruncated, len(header), HeaderSize)
	}
	if k := Kind(header[atKind]); k != Transaction && k != BlobRoot {
		return 0, fmt.Errorf("%w: kind %d is neither %d (transaction) nor %d (blob root)", ErrMalformed, k, Transaction, BlobRoot)
	}
	size := HeaderSize + int(binary.BigEndian.Uint16(header[atLength:]))
	if size > MaxSize {
		return 0, fmt.Errorf("%w: %d bytes, at most %d", ErrOversized, size, MaxSize)
	}
	return size, nil
}

// Cut splits the first item off b, without copying.
func Cut(b []byte) (body Body, rest []byte, err error) {
	size, err := Size(b)
	if err != nil {
		return nil, nil, err
	}
	if len(b) < size {
		return nil, nil, fmt.Errorf("%w: %d bytes of %d", ErrTruncated, len(b), size)
	}
	return Body(b[:size:size]), b[size:], nil
}

// Parse checks that b is exactly one item.
func Parse(b []byte) (Body, error) {
	body, rest, err := Cut(b)
	if err == nil && len(rest) > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow the payload", ErrMalformed, len(rest))
	}
	return body, err
}

// ID hashes the body.
func (b Body) ID() ID { return sha256.Sum256(b) }

// Network reads the field of that name.
func (b Body) Network() Network { return Network(b[atNetwork:]) }

// Expiry reads the field of that name.
func (b Body) Expiry() Time { return Time(binary.BigEndian.Uint64(b[atExpiry:])) }

// Sender reads the field of that name.
func (b Body) Sender() Hash { return Hash(b[atSender:]) }

// Target returns the recipient, or the blob's root.
func (b Body) Target() Hash { return Hash(b[atTarget:]) }

// Nonce reads the field of that name.
func (b Body) Nonce() uint64 { return binary.BigEndian.Uint64(b[atNonce:]) }

// Fee reads the field of that name.
func (b Body) Fee() uint64 { return binary.BigEndian.Uint64(b[atFee:]) }

// Decode returns every field. The payload shares the body's memory.
func (b Body) Decode() Item {
	return Item{
		Kind:    Kind(b[atKind]),
		Network: b.Network(),
		Expiry:  b.Expiry(),
		Sender:  b.Sender(),
		Nonce:   b.Nonce(),
		Fee:     b.Fee(),
		Target:  Hash(b[atTarget:]),
		Amount:  binary.BigEndian.Uint64(b[atAmount:]),
		Payload: b[HeaderSize:],
	}
}

// IDs returns the ID of each of some items.
func IDs(bodies []Body) []ID {
	ids := make([]ID, len(bodies))
	for i, body := range bodies {
		ids[i] = body.ID()
	}
	return ids
}
