package p2p

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
)

// bequestService is how segments reach a builder outside the mesh, and a void segment's items a relay. It is offered to any builder's key, and to a relay's once that
// has left the roster. The caller writes a length and so many bytes, and reads an answer of that form, until either end hangs up.
const bequestService = "bequest"

const (
	// maxBequests of relays are read at once, beside one for each builder.
	maxBequests = 8
	// maxBequestAnswer is ample for a bitmap of what was listed.
	maxBequestAnswer = 4 << 10
)

// An Heir takes what builders and former relays hand on. Hear returns what answers one call's requests, which may wait.
type Heir struct {
	MaxBytes int
	Hear     func(_ context.Context, key item.Hash) func(request []byte) ([]byte, error)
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

// Bequeath calls a node, and has give make its requests. Each fails if the node was not reached.
func (h *Host) Bequeath(heir genesis.Node, give func(call func(request []byte) ([]byte, error))) {
	ctx, cancel := context.WithTimeout(h.ctx, 2*handshakeTimeout)
	defer cancel()
	c, err := h.connect(ctx, heir, bequestService, wire.Column{})
	if err != nil {
		give(func([]byte) ([]byte, error) { return nil, err })
		return
	}
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	give(func(request []byte) ([]byte, error) {
		if err := writeSized(c.stream, request); err != nil {
			return nil, err
		}
		return readSized(c.stream, maxBequestAnswer)
	})
}

func (h *Host) inherit(c *conn) {
	ctx, cancel := context.WithTimeout(h.ctx, 2*handshakeTimeout)
	defer cancel()
	places := h.bequests
	if !h.cfg.Genesis.IsRelay(c.peer) { // or hostile builders could push every relay's out
		places = h.buildersBequests
	}
	defer places.Enter(sourceOf(0, c.peer), 1, cancel).Leave()
	defer c.close()
	defer context.AfterFunc(ctx, c.close)()
	for answer := h.cfg.Heir.Hear(ctx, c.key); ; {
		request, err := readSized(c.stream, h.cfg.Heir.MaxBytes)
		if err != nil {
			return
		}
		if reply, err := answer(request); err != nil || writeSized(c.stream, reply) != nil {
			return
		}
	}
}

func writeSized(w io.Writer, b []byte) error {
	_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(b))), b...))
	return err
}

func readSized(r io.Reader, most int) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if int64(size) > int64(most) {
		return nil, fmt.Errorf("%d bytes, at most %d", size, most)
	}
	b := make([]byte, size)
	_, err := io.ReadFull(r, b)
	return b, err
}
