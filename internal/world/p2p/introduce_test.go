package p2p

import (
	"context"
	"encoding/binary"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

func TestAStrangersIntroductionGetsNoSignatureAndCannotBeLarge(t *testing.T) {
	w, heard := newNetwork(t), make(chan error, 1)
	w.start(0, func(c *Config) {
		c.Introduced = func(_ context.Context, _ item.Hash, ask func(uint32) ([]byte, error)) {
			_, err := ask(7)
			heard <- err
		}
	})
	stranger := w.start(2, func(c *Config) { c.Key = keyOf(99) })
	c, err := stranger.connect(t.Context(), 0, introductionService, wire.Column{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	var after uint32
	if err := binary.Read(c.stream, binary.BigEndian, &after); err != nil || after != 7 {
		t.Fatalf("the first that it reads is %d, and not the question: %v", after, err)
	}
	size := chain.LimitsOf(w.genesis).CertificateBytes() + 1
	_, _ = c.stream.Write(append(binary.BigEndian.AppendUint32(nil, uint32(size)), make([]byte, size)...))
	if <-heard == nil {
		t.Error("it has read more than any certificate takes")
	}
}
