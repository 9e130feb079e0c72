package api

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"math"
	"net/http"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

// getSegments serves a follower, which keeps a pool of its own. Its place in the feed is taken before the pool is listed, so no segment falls between the two.
func (s *Server) getSegments(w http.ResponseWriter, r *http.Request) error {
	if !s.Final {
		return errNoChain
	}
	if _, _, err := s.Builder.Pool(r.Context(), set.Name{}, 0); err != nil {
		return err
	}
	ctx, end := context.WithCancel(r.Context())
	defer end()
	go s.endInDoubt(ctx, end)
	return s.serveFeed(w, r.WithContext(ctx), reading{contentType: client.FramesType, heartbeat: s.Genesis.Tick().Length(), frame: func(write func([]byte) error) framing {
		return &copier{s.frames(r, write), s, r}
	}})
}

// endInDoubt ends a follower's stream once this node has been unsure of the chain for a tick, even while it covers segments.
// A follower takes the stream for this node's word that there is no newer batch.
func (s *Server) endInDoubt(ctx context.Context, end context.CancelFunc) {
	defer end()
	for doubts := 0; doubts < 2 && wait.For(ctx, s.Genesis.Tick().Length()); {
		if doubts++; s.vouch(math.MaxUint64) == nil {
			doubts = 0
		}
	}
}

// A copier gets the pool, and then the feed, with whole segments.
type copier struct {
	*frames
	server  *Server
	request *http.Request
}

func (c *copier) open(cursor string) error {
	s := c.server
	status, err := s.status(c.request.Context())
	if err != nil {
		return err
	}
	for part, err := range s.poolParts(c.request.Context(), set.Name{}, maxPage) {
		if err == nil {
			err = c.segments(cursor, status.Time, part.segments)
		}
		if err != nil {
			return err
		}
	}
	if status, err = s.status(c.request.Context()); err != nil { // after the pool, since a batch takes segments out of that
		return err
	}
	data, _ := json.Marshal(client.Listed{Decided: status.Height, Final: s.Builder.Witnessed()}) // plain data, which always encodes
	return c.write(append(c.header("listed", cursor, len(data)), data...))
}

func (c *copier) event(e *event) error {
	if e.covered == nil {
		return c.plain(e)
	}
	return c.segments(e.cursor(), e.at, e.covered.segments)
}

// segments sends frames of about a piece each, so that a reader holds no more than that, or than one segment.
func (c *copier) segments(cursor string, at item.Time, rest []*set.Segment) error {
	for len(rest) > 0 {
		n := 0
		for bytes := 0; n < len(rest) && bytes < pieceBytes; n++ {
			bytes += len(rest[n].Bodies())
		}
		size := codec.Measure()
		size.Segments(rest[:n])
		w := codec.AppendTo(binary.BigEndian.AppendUint64(c.header("segments", cursor, 8+size.Len()), uint64(at)))
		w.Segments(rest[:n])
		if err := c.charge(size.Len()); err != nil {
			return err
		}
		if err := c.write(w.Buffer()); err != nil {
			return err
		}
		if rest = rest[n:]; cap(w.Buffer()) <= 4*pieceBytes {
			c.piece = w.Buffer()
		}
	}
	return nil
}
