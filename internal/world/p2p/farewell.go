package p2p

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// farewellService is what any node offers a relay whose own key has left the roster, or the key that it dials: one amendment, which is public.
// A relay that was cut off meanwhile may have no other way to hear of that. Its knock is a stranger's, so the door bounds these calls.
const farewellService = "farewell"

// formerSeat returns the seat of a relay's key whose term is over.
func (cfg Config) formerSeat(key item.Hash) (genesis.Node, bool) { return cfg.outdatedSeat(key, key) }

// outdatedSeat returns the seat of a relay's key, if its term is over or that of the key that it calls is.
func (cfg Config) outdatedSeat(caller, called item.Hash) (genesis.Node, bool) {
	if cfg.Roster == nil {
		return 0, false
	}
	r := cfg.Roster()
	left := func(key item.Hash) bool {
		seat, term, found := r.Find(key)
		return found && r.Latest(seat).Follows(term)
	}
	seat, _, found := r.Find(caller)
	return seat, found && cfg.Genesis.IsRelay(seat) && (left(caller) || left(called))
}

// bidFarewell reads how many amendments the caller has, and writes the certificate of the next, or an empty one.
func (h *Host) bidFarewell(c *conn) {
	ctx, cancel := context.WithTimeout(h.ctx, handshakeTimeout)
	defer cancel()
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	if _, err := h.giveAmendment(c, 0); err == nil {
		_, _ = c.stream.Read(make([]byte, 1)) // until it hangs up, since closing first could cut the answer short
	}
}

// giveAmendment answers one question, unless that is for an amendment after fewer than some.
func (h *Host) giveAmendment(c *conn, least uint32) (after uint32, _ error) {
	if err := binary.Read(c.stream, binary.BigEndian, &after); err != nil {
		return 0, err
	}
	if after < least {
		return 0, errors.New("it asks for an amendment again")
	}
	var certificate []byte
	if r := h.cfg.Roster(); after < r.Number() {
		certificate, _ = r.Amendments()[after].Certificate.Read() // the store reports damage, and the caller asks another
	}
	_, err := c.stream.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(certificate))), certificate...))
	return after, err
}

// Farewell asks a node that refuses this one's key for the amendment after so many. It waits, and what it returns is unchecked, or empty.
// Reached says that the node answered the hello, whatever it did next.
func (h *Host) Farewell(peer genesis.Node, after uint32) (certificate []byte, reached bool, _ error) {
	ctx, cancel := context.WithTimeout(h.ctx, handshakeTimeout)
	defer cancel()
	c, err := h.connect(ctx, peer, farewellService, wire.Column{})
	if err != nil {
		_, refused := errors.AsType[Refusal](err)
		return nil, refused, err
	}
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	certificate, err = h.askAmendment(c, after)
	return certificate, true, err
}

func (h *Host) askAmendment(c *conn, after uint32) (certificate []byte, err error) {
	var size uint32
	if err := binary.Write(c.stream, binary.BigEndian, after); err != nil {
		return nil, err
	}
	if err := binary.Read(c.stream, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if most := chain.LimitsOf(h.cfg.Genesis).CertificateBytes(); int64(size) > int64(most) {
		return nil, fmt.Errorf("a certificate of %d bytes, at most %d", size, most)
	}
	certificate = make([]byte, size)
	_, err = io.ReadFull(c.stream, certificate)
	return certificate, err
}
