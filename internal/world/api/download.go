package api

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
)

// pieceBytes of a long answer are written at a time.
const pieceBytes = 64 << 10

// progressEvery is how often an answer's progress is noted at most. That takes two locks which all clients share.
const progressEvery = 100 * time.Millisecond

// A payload is a success that may be large: bytes in memory, and then perhaps a file.
type payload struct {
	prefix, data []byte
	file         File
}

// lookup makes a costly answer, when there is a turn for it, and sends it.
func (s *Server) lookup(w http.ResponseWriter, r *http.Request, contentType string, find func(context.Context) ([]byte, error)) error {
	var p payload
	err := s.inTurn(r, func(ctx context.Context) (err error) {
		p.data, err = find(ctx)
		return err
	})
	if err == nil {
		s.download(w, r, contentType, p)
	}
	return err
}

// inTurn does a costly read for a request, when its source has a turn.
func (s *Server) inTurn(r *http.Request, read func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
	defer cancel()
	if err := s.lookups.Take(ctx, callerOf(r).address); err != nil {
		return core.Refuse(codeTimeout, "this request got no turn among the reads that are waiting (%v); try again, or try another node", err)
	}
	defer s.lookups.Release()
	return read(ctx)
}

// download sends a payload, which counts against its client's share of the memory for answers.
func (s *Server) download(w http.ResponseWriter, r *http.Request, contentType string, p payload) {
	c := callerOf(r)
	slot := s.downloads.Enter(c.address, pieceBytes+len(p.prefix)+len(p.data), s.hangUp(c, "download"))
	defer slot.Leave()
	c.send(w, r, slot, contentType, p)
}

// send gives the client more time for as long as it keeps reading. If either
// end fails, the answer is shorter than its header says, which the client sees.
func (c *caller) send(w http.ResponseWriter, r *http.Request, held *edge.Slot, contentType string, p payload) {
	rest := int64(0)
	if p.file != nil {
		rest = p.file.Size()
	}
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.FormatInt(int64(len(p.prefix)+len(p.data))+rest, 10))
	if r.Method == http.MethodHead {
		return
	}
	for _, part := range [][]byte{p.prefix, p.data} {
		for piece := range slices.Chunk(part, pieceBytes) {
			if c.write(w, held, piece) != nil {
				return
			}
		}
	}
	for piece := make([]byte, min(rest, pieceBytes)); rest > 0; rest -= pieceBytes {
		n, err := io.ReadFull(p.file, piece[:min(rest, pieceBytes)])
		if err != nil || c.write(w, held, piece[:n]) != nil {
			return
		}
	}
}

// write sends one piece of a long answer, and counts that as progress.
func (c *caller) write(w http.ResponseWriter, held *edge.Slot, piece []byte) error {
	if now := time.Now(); now.Sub(c.progressed) >= progressEvery {
		c.progressed = now
		held.Touch()
		c.slot.Touch()
		if err := c.control.SetWriteDeadline(now.Add(writeTimeout + progressEvery)); err != nil {
			return err
		}
	}
	_, err := w.Write(piece)
	return err
}
