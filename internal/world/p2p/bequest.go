package p2p

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// bequestService is the other that a relay's key is offered once it has left the roster, and by relays only: to hand on its items.
// A builder's key is offered it too, now or former. The caller writes a length and so many bytes, and reads one byte if they were taken.
const bequestService = "bequest"

// maxBequests of relays are read at once, and as many of builders.
const maxBequests = 4

// ErrNotTaken is for an heir that was reached. It may be busy with an earlier bequest.
var ErrNotTaken = errors.New("it has not taken them")

// An Heir takes what former relays and builders hand on. Take may wait, and reports whether it has.
type Heir struct {
	MaxBytes int
	Take     func(_ context.Context, from genesis.Node, encoded []byte) bool
}

// giverSeat finds a key that may bequeath.
func (cfg Config) giverSeat(key item.Hash) (genesis.Node, bool) {
	if cfg.Roster != nil {
		if seat, _, found := cfg.Roster().Find(key); found && !cfg.Genesis.IsRelay(seat) {
			return seat, true
		}
	}
	return cfg.formerSeat(key)
}

// Bequeath returns once a relay has taken some bytes.
func (h *Host) Bequeath(heir genesis.Node, encoded []byte) error {
	ctx, cancel := context.WithTimeout(h.ctx, 2*handshakeTimeout)
	defer cancel()
	c, err := h.connect(ctx, heir, bequestService, wire.Column{})
	if err != nil {
		return err
	}
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	if _, err := c.stream.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)); err != nil {
		return err
	}
	if _, err := io.ReadFull(c.stream, make([]byte, 1)); err != nil {
		return errors.Join(ErrNotTaken, err)
	}
	return nil
}

func (h *Host) inherit(c *conn) {
	ctx, cancel := context.WithTimeout(h.ctx, handshakeTimeout)
	defer cancel()
	places := h.bequests
	if !h.cfg.Genesis.IsRelay(c.peer) { // or hostile builders could push every relay's out
		places = h.buildersBequests
	}
	defer places.Enter(sourceOf(0, c.peer), 1, cancel).Leave()
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	var size uint32
	if binary.Read(c.stream, binary.BigEndian, &size) != nil || int64(size) > int64(h.cfg.Heir.MaxBytes) {
		return
	}
	encoded, err := io.ReadAll(io.LimitReader(c.stream, int64(size)))
	if err != nil || !h.cfg.Heir.Take(ctx, c.peer, encoded) {
		return
	}
	if _, err := c.stream.Write([]byte{1}); err == nil {
		_, _ = c.stream.Read(make([]byte, 1)) // until it hangs up, since closing first could cut the answer short
	}
}
