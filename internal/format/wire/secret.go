package wire

import (
	"bytes"

	"github.com/cloudflare/circl/kem/xwing"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// CardSize is a relay's member key, its X-Wing key, and its signature.
	CardSize = genesis.PublicKeySize + xwing.PublicKeySize + genesis.SignatureSize
	// EnvelopeSize is a builder's member key, an X-Wing ciphertext, and its signature.
	EnvelopeSize = genesis.PublicKeySize + xwing.CiphertextSize + genesis.SignatureSize
	// MaxHops bounds the relays that pass a SecretPull on in search of a builder.
	MaxHops = 8
)

// SecretPull asks some builders for the secrets that they share with a relay. Each answers with a Secret, which goes back the same way.
type SecretPull struct {
	Relay    genesis.Node
	Builders set.Bitmap // by their indexes
	Hops     int
	Card     []byte
}

// Secret is what a builder and a relay share, masked so that only that relay can read it.
type Secret struct {
	Builder, Relay genesis.Node
	Masked         item.Hash
	Envelope       []byte
}

// Kind implements Message.
func (*SecretPull) Kind() Kind { return KindSecretPull }

// Kind implements Message.
func (*Secret) Kind() Kind { return KindSecret }

func (m *SecretPull) encode(w *codec.Writer) {
	w.Count(m.Relay)
	w.Bitmap(m.Builders)
	w.Count(m.Hops)
	w.Bytes(m.Card)
}

func (d *Decoder) secretPull(r *codec.Reader) *SecretPull {
	return &SecretPull{r.Index("node", d.nodes), r.Bitmap(d.builders), r.Index("hops", MaxHops+1), bytes.Clone(r.Bytes(CardSize))}
}

func (m *Secret) encode(w *codec.Writer) {
	w.Count(m.Builder)
	w.Count(m.Relay)
	w.Bytes(m.Masked[:])
	w.Bytes(m.Envelope)
}

func (d *Decoder) secret(r *codec.Reader) *Secret {
	return &Secret{r.Index("node", d.nodes), r.Index("node", d.nodes), r.Hash(), bytes.Clone(r.Bytes(EnvelopeSize))}
}
