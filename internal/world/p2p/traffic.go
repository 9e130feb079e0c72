package p2p

import (
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/internal/format/wire"
)

// Traffic counts what a host has sent and received since it started.
type Traffic struct {
	// Links also has every handshake; Services has what follows theirs.
	Links, Services Meter
	// In and Out say what the links' bytes were for.
	In, Out Content
}

// Meter counts bytes at the socket, with encryption and framing.
type Meter struct{ In, Out atomic.Uint64 }

// Content counts the messages that went one way, in the parts of [wire.Bytes].
type Content struct {
	Proofs                                      atomic.Uint64
	ProofBytes, SetBytes, BodyBytes, OtherBytes atomic.Uint64
}

func (c *Content) count(m wire.Message) {
	if _, ok := m.(*wire.Proof); ok {
		c.Proofs.Add(1)
	}
	parts := wire.Split(m)
	c.ProofBytes.Add(uint64(parts.Proof))
	c.SetBytes.Add(uint64(parts.Set))
	c.BodyBytes.Add(uint64(parts.Bodies))
	c.OtherBytes.Add(uint64(parts.Other))
}
