package p2p

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// maxHelloBytes leaves later versions room for a longer key or a certificate.
const maxHelloBytes = 8 << 10

// Versions is a range of protocol versions.
type Versions struct{ Oldest, Newest uint16 }

func (v Versions) String() string { return fmt.Sprintf("%d to %d", v.Oldest, v.Newest) }

// common returns the newest version in both ranges, if there is one.
func (v Versions) common(other Versions) (uint16, bool) {
	newest := min(v.Newest, other.Newest)
	return newest, newest >= max(v.Oldest, other.Oldest)
}

// A hello is the first thing that each end says under TLS. Every version lays out
// its preamble and note alike, so that any two can tell each other why they can't link.
type hello struct {
	preamble
	// note is the service that a dialler wants. In an answer, it is empty, a refusal or a Ban.
	note string
	// credentials are signed with all that comes before. A refusal has none.
	credentials []byte
}

type preamble struct {
	Versions
	Network item.Network
}

// credentials say who a hello is from.
type credentials struct {
	// To is the member key of the end that it is meant for. Without it, a peer could pass a dial
	// on to a third node, where it would replace the dialler's link with that one.
	To        item.Hash
	Run       run
	Column    wire.Column
	Key       genesis.PublicKey
	Signature [genesis.SignatureSize]byte
}

func (h hello) encode() []byte {
	note := h.note[:min(len(h.note), 255)]
	buf, _ := binary.Append(nil, binary.BigEndian, h.preamble) // it has a fixed size
	return append(append(append(buf, byte(len(note))), note...), h.credentials...)
}

// signed returns what a hello's signature is of: the TLS session's exported
// value, which no other session has, and the hello as far as the signature.
func (h hello) signed(exported []byte, c *credentials) []byte {
	h.credentials = slices.Concat(c.To[:], c.Run[:], c.Column[:], c.Key[:])
	return slices.Concat(exported, h.encode())
}

func writeHello(w io.Writer, h hello) error {
	encoded := h.encode()
	_, err := w.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...))
	return err
}

func readHello(r io.Reader) (h hello, err error) {
	var size uint16
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return h, err
	}
	if size > maxHelloBytes {
		return h, fmt.Errorf("a hello of %d bytes, at most %d", size, maxHelloBytes)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(r, encoded); err != nil {
		return h, err
	}
	n, err := binary.Decode(encoded, binary.BigEndian, &h.preamble)
	rest := encoded[n:]
	if err != nil || len(rest) == 0 || len(rest) <= int(rest[0]) {
		return h, fmt.Errorf("a hello of %d bytes is cut short", size)
	}
	end := 1 + int(rest[0])
	h.note, h.credentials = string(rest[1:end]), rest[end:]
	return h, nil
}
