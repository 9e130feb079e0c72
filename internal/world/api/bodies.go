package api

import (
	"encoding/binary"
	"iter"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

// anyExpiry is before that of every item.
const anyExpiry item.Time = math.MinInt64

func (s *Server) getBodies(w http.ResponseWriter, r *http.Request) error {
	out := &subscriber{frames: s.frames(r, nil), server: s, request: r}
	query, err := s.withForm(w, r, out.charge)
	if err == nil {
		out.filter, err = bodyFilterOf(query)
	}
	if err == nil {
		out.wants, err = s.eventsOf(query)
	}
	if err != nil {
		return err
	}
	return s.serveFeed(w, r, reading{
		cursor: cursorOf(r), contentType: client.FramesType, heartbeat: heartbeat,
		sparse: out.filter.keys != nil, extra: out.filter.accounts() / accountsPerStream,
		frame: func(write func([]byte) error) framing {
			out.write = write
			return out
		},
	})
}

// wanted is the events that a subscriber has asked for. It gets gaps and heartbeats in any case.
type wanted struct{ bodies, decided, batch, included, expired bool }

func (s *Server) eventsOf(query url.Values) (wanted, error) {
	if !query.Has("events") {
		return wanted{bodies: true, decided: true, batch: true}, nil
	}
	var w wanted
	flags := map[string]*bool{"bodies": &w.bodies, "decided": &w.decided, "batch": &w.batch, "included": &w.included, "expired": &w.expired}
	for name := range strings.SplitSeq(query.Get("events"), ",") {
		if flags[name] == nil {
			return w, core.Reject(codeBadRequest, "events: want some of bodies, decided, batch, included and expired, with commas between them, got %.40q", name)
		}
		*flags[name] = true
	}
	if (w.included || w.expired) && !s.Final {
		return w, core.Reject(codeBadRequest, "events: this network has no chain, so no item is included or expires for good")
	}
	return w, nil
}

// A subscriber gets the feed as binary frames, with the bodies that pass its filter. It copies them from
// the pool's own segments a piece at a time, so that nothing is encoded or kept for it, however far it lags.
type subscriber struct {
	*frames
	filter  bodyFilter
	wants   wanted
	server  *Server
	request *http.Request
}

func (s *subscriber) open(cursor string) error { return s.alive(cursor) }

func (s *subscriber) event(e *event) error {
	switch {
	case e.covered != nil && s.wants.bodies:
		picked, price := s.filter.pick(e.items, e.at)
		if err := s.charge(price); err != nil || picked == nil {
			return err
		}
		return s.items("bodies", e.cursor(), uint64(e.at), picked)
	case e.name == "batch":
		return s.final(e)
	case e.name == "gap", e.name == "decided" && s.wants.decided:
		return s.plain(e)
	}
	return nil
}

// items sends one frame, unless there are none. Its data begins with a number.
func (s *subscriber) items(name, cursor string, number uint64, bodies iter.Seq[item.Body]) error {
	size := 0
	for body := range bodies {
		size += len(body)
	}
	if err := s.charge(size); err != nil || size == 0 {
		return err
	}
	s.piece = binary.BigEndian.AppendUint64(s.header(name, cursor, 8+size), number)
	for body := range bodies {
		if len(s.piece)+len(body) > pieceBytes {
			if err := s.write(s.piece); err != nil {
				return err
			}
			s.piece = s.piece[:0]
		}
		s.piece = append(s.piece, body...)
	}
	return s.write(s.piece)
}

// inFrames is items for any number of them.
func (s *subscriber) inFrames(name, cursor string, number uint64, bodies iter.Seq[item.Body]) error {
	var frame []item.Body
	for body := range bodies {
		if frame = append(frame, body); len(frame) == chunkItems {
			if err := s.items(name, cursor, number, slices.Values(frame)); err != nil {
				return err
			}
			frame = frame[:0]
		}
	}
	return s.items(name, cursor, number, slices.Values(frame))
}
