// Package deposit keeps recent batches where they outlive every builder's disk.
//
// Each builder deals each finalized batch, with its whole notice, among its group of relays. The pieces are
// erasure-coded, and a relay keeps them on its disk, unread. This runs beside the links, and only `final` waits for it.
//
// Invariant: a builder gets back what any key of its seat has dealt, from any half of its group that has taken it, whatever the rest
// send. No builder needs another's pieces, so one honest builder with half of its relays' disks is enough for the whole network.
package deposit

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/overlay"
)

// Service names the stream that a builder opens to each relay of its group.
const Service = "deposit"

const (
	// maxGroup is as many pieces as a code over bytes can have.
	maxGroup = 256
	// maxPiece bounds a relay's memory: a larger piece goes in parts. A rated batch of 10 s makes pieces of 1.3 MB.
	maxPiece = 8 << 20
	// cheapPiece is as large as a piece is made so that fewer are needed. It is half a second of what a relay takes from a builder.
	cheapPiece = vaultBytesPerS / 2
	// patience is for a dial, for a small answer or a sync, and for a transfer whose bytes have stopped.
	patience = 5 * time.Second
)

// Host makes authenticated connections. A p2p.Host is one.
type Host interface {
	Open(ctx context.Context, peer genesis.Node, service string) (net.Conn, error)
	Handle(service string, handler func(peer genesis.Node, c net.Conn))
}

// A grouping says which relays keep whose pieces, as seats are taken and left.
type grouping struct {
	g      *genesis.Genesis
	seated func(genesis.Node) bool
}

func (g grouping) group(builder genesis.Node) []genesis.Node {
	group := overlay.Group(g.g, builder, g.seated)
	return group[:min(len(group), maxGroup)]
}

// A frame from a builder has a piece to keep, or none. The relay answers each with the highest
// height that it has up to that one. If that is the one, it adds the piece if it is wanted, and otherwise its seal.
// A piece that comes with wanted set is an old one, and must not push out those of later heights. An answer has that set if there is no room for it.
// A piece may go on from where an earlier one broke off, and a request for a piece may leave out its first bytes.
type frame struct {
	height uint64
	part   uint16 // 0 for a piece, a number for a part of a large one or for a cover, or stagedPart, adoptPart, amendmentPart, startPart or headsPart
	wanted bool
	from   int // bytes of the piece that are left out
	piece  []byte
	came   bool // it was read whole, and does not stand for a failure
}

type header struct {
	Height     uint64
	Part       uint16
	Wanted     bool
	From, Size uint32
}

func (f frame) header() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, header{f.height, f.part, f.wanted, uint32(f.from), uint32(len(f.piece))})
	return encoded
}

func (f frame) write(w io.Writer) error {
	if _, err := w.Write(f.header()); err != nil || len(f.piece) == 0 {
		return err
	}
	_, err := w.Write(f.piece)
	return err
}

// readFrame takes memory only as the bytes come. If they break off, it returns those that have come.
func readFrame(r io.Reader, most int64) (frame, error) {
	return readPart(r, func(uint16) int64 { return most })
}

// readPart is readFrame with a bound for each part.
func readPart(r io.Reader, mostFor func(part uint16) int64) (f frame, err error) {
	var h header
	if err := binary.Read(r, binary.BigEndian, &h); err != nil {
		return f, err
	}
	size, most := int64(h.Size), mostFor(h.Part)
	if size > most {
		return f, fmt.Errorf("a piece of %d bytes, at most %d", size, most)
	}
	f.height, f.part, f.wanted, f.from = h.Height, h.Part, h.Wanted, int(h.From)
	if f.piece, err = io.ReadAll(io.LimitReader(r, size)); err == nil && int64(len(f.piece)) < size {
		err = io.ErrUnexpectedEOF
	}
	f.came = err == nil
	return f, err
}
