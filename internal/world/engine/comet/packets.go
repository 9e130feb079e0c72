package comet

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
)

const (
	// payloadBytes has a vote in one packet, and one TLS record.
	payloadBytes = 16 << 10
	// packetCost is for decoding one, as a Budget counts.
	packetCost = 512
	// pingCost is for a packet that is no piece of a message. It draws an answer, in a write of its own.
	pingCost = 64 << 10
	// leastPause keeps the pauses from costing more than the packets.
	leastPause = 5 * time.Millisecond
)

// metered is a stream that is read no faster than its builder's budget allows. It charges
// for the multiplexer's packets, since pings and empty ones never come to a message.
type metered struct {
	net.Conn
	ctx    context.Context
	budget *backbone.Budget

	from   *bufio.Reader
	buffer []byte
	unread []byte // of the buffer
}

func meter(ctx context.Context, stream net.Conn, budget *backbone.Budget) *metered {
	return &metered{Conn: stream, ctx: ctx, budget: budget, from: bufio.NewReader(stream)}
}

func (m *metered) Read(p []byte) (int, error) {
	if len(m.unread) == 0 {
		if err := m.nextPacket(); err != nil {
			return 0, err
		}
	}
	n := copy(p, m.unread)
	m.unread = m.unread[n:]
	return n, nil
}

func (m *metered) nextPacket() error {
	const maxBytes, pieceField = payloadBytes + 64, 3
	size, err := binary.ReadUvarint(m.from)
	if err != nil {
		return err
	}
	if size > maxBytes {
		return fmt.Errorf("a packet of %d bytes, at most %d", size, maxBytes)
	}
	length := binary.AppendUvarint(m.buffer[:0], size)
	m.buffer = slices.Grow(length, int(size))[:len(length)+int(size)]
	packet := m.buffer[len(length):]
	if _, err := io.ReadFull(m.from, packet); err != nil {
		return err
	}
	cost := packetCost + len(packet)
	if field, _, _ := protowire.ConsumeTag(packet); field != pieceField {
		cost += pingCost
	}
	if owed := m.budget.Charge(cost); owed > leastPause && !wait.For(m.ctx, owed) {
		return m.ctx.Err()
	}
	if !hasAtMost(1, packet) { // protobuf would decode each of thousands, and keep the last
		return fmt.Errorf("a packet of %d bytes is not one ping, pong or piece", size)
	}
	m.unread = m.buffer
	return nil
}
