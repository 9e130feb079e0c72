package p2p

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// bequestService is how segments reach a builder outside the mesh, and a void segment's items a relay. It is offered to any builder's key, and to a relay's once that
// has left the roster. The caller writes a length and so many bytes, and reads an answer of that form, until either end hangs up.
// Between builders, a length of 0 begins another call on the same connection, and has no answer.
const bequestService = "bequest"

const (
	// maxBequests of relays are read at once, beside one for each builder.
	maxBequests = 8
	// maxBequestAnswer is ample for a bitmap of what was listed.
	maxBequestAnswer = 4 << 10
	// callTimeout is for one call, its handshake included.
	callTimeout = 2 * handshakeTimeout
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

// A Call sends one request, and returns its answer. A request that ends with a proof names it, and waits for its turn among all the proofs to that node.
type Call func(request []byte, carried proof.Proof) ([]byte, error)

// Bequeath calls a node, and has give make its requests. Each fails if the node was not reached.
func (h *Host) Bequeath(heir genesis.Node, give func(Call)) {
	h.giveBy(bequestService, heir, callTimeout, give)
}

func (h *Host) giveBy(service string, heir genesis.Node, patience time.Duration, give func(Call)) {
	ctx, cancel := context.WithTimeout(h.ctx, patience)
	defer cancel()
	c, err := h.callHeir(ctx, service, heir)
	if err != nil {
		give(func([]byte, proof.Proof) ([]byte, error) { return nil, err })
		return
	}
	var stalled atomic.Bool
	if service == appealService {
		go func() {
			stalled.Store(stalls(ctx, func() flow { return flowOf(c.socket.raw) }))
			cancel()
		}()
	}
	inTime := context.AfterFunc(ctx, c.close)
	give(func(request []byte, carried proof.Proof) (answer []byte, _ error) {
		if err = h.writeRequest(ctx, c, request, carried); err == nil {
			answer, err = readSized(c.stream, maxBequestAnswer)
		}
		if err != nil && stalled.Load() {
			err = ErrStalled
		}
		return answer, err
	})
	if inTime() && err == nil && h.betweenBuilders(c) {
		h.park(c)
	} else {
		c.close()
	}
}

// writeRequest holds back only the last byte of a proof, so that a call on a thin line keeps no link's proofs waiting.
func (h *Host) writeRequest(ctx context.Context, c *conn, request []byte, carried proof.Proof) error {
	if carried == nil {
		return writeSized(c.stream, request)
	}
	whole := sized(request)
	if _, err := c.stream.Write(whole[:len(whole)-1]); err != nil {
		return err
	}
	h.mu.Lock()
	spacing := h.spacingOf(c.peer)
	h.mu.Unlock()
	if !spacing.await(ctx) {
		return ctx.Err()
	}
	_, err := c.stream.Write(whole[len(whole)-1:])
	if err == nil && h.cfg.Wrote != nil {
		h.cfg.Wrote(c.peer, &wire.Proof{Proof: carried})
	}
	spacing.called(time.Now())
	return err
}

func (h *Host) betweenBuilders(c *conn) bool {
	return !h.cfg.Genesis.IsRelay(c.peer) && !h.cfg.Genesis.IsRelay(h.cfg.Self)
}

// A parked connection waits for the next call to its heir. Take reports whether it is still open, and keeps it so.
type parked struct {
	*conn
	take func() bool
}

// park spares a builder 39 handshakes, and the others as many, every four ticks for as long as any relay signs rivals.
func (h *Host) park(c *conn) {
	ctx, cancel := context.WithTimeout(h.ctx, handshakeTimeout/2)
	keep := context.AfterFunc(ctx, c.close)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.heirs[c.peer] = parked{c, func() bool {
		defer cancel()
		return keep()
	}}
}

func (h *Host) callHeir(ctx context.Context, service string, heir genesis.Node) (*conn, error) {
	h.mu.Lock()
	p, found := h.heirs[heir]
	delete(h.heirs, heir)
	found = found && h.seated(p.conn) && p.take()
	h.mu.Unlock()
	if found {
		if writeSized(p.stream, nil) == nil {
			return p.conn, nil
		}
		p.close()
	}
	return h.connect(ctx, heir, service, wire.Column{})
}

func (h *Host) inherit(c *conn) {
	defer c.close()
	for h.answerCall(c) && h.betweenBuilders(c) {
	}
}

// answerCall reports whether the giver has asked something, and then begun another call.
func (h *Host) answerCall(c *conn) (again bool) {
	ctx, cancel := context.WithTimeout(h.ctx, callTimeout)
	defer cancel()
	places := h.bequests
	if !h.cfg.Genesis.IsRelay(c.peer) { // or hostile builders could push every relay's out
		places = h.buildersBequests
	}
	defer places.Enter(sourceOf(0, c.peer), 1, cancel).Leave()
	defer context.AfterFunc(ctx, c.close)()
	for answer, asked := h.cfg.Heir.Hear(ctx, c.key), false; ; asked = true {
		request, err := readSized(c.stream, h.cfg.Heir.MaxBytes)
		if err != nil || len(request) == 0 {
			return err == nil && asked
		}
		if reply, err := answer(request); err != nil || writeSized(c.stream, reply) != nil {
			return false
		}
	}
}

func sized(b []byte) []byte { return append(binary.BigEndian.AppendUint32(nil, uint32(len(b))), b...) }

func writeSized(w io.Writer, b []byte) error {
	_, err := w.Write(sized(b))
	return err
}

func readSize(r io.Reader, most int) (int, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return 0, err
	}
	if int64(size) > int64(most) {
		return 0, fmt.Errorf("%d bytes, at most %d", size, most)
	}
	return int(size), nil
}

func readSized(r io.Reader, most int) ([]byte, error) {
	size, err := readSize(r, most)
	if err != nil {
		return nil, err
	}
	b := make([]byte, size)
	_, err = io.ReadFull(r, b)
	return b, err
}
