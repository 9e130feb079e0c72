package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
)

// heartbeat is how often a quiet stream says something, so that both ends and
// any proxy between them can tell it from a dead one.
const heartbeat = 5 * time.Second

// openStream sets a stream's headers, and reports whether its events are wanted too. After a HEAD, the connection has its next request.
func openStream(w http.ResponseWriter, r *http.Request, contentType string) bool {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds events back until its buffer is full
	return r.Method != http.MethodHead
}

const eventStream = "text/event-stream"

// A framing writes the feed to one reader, in the format that the reader asked for.
type framing interface {
	// open gives the reader its cursor before the first event.
	open(cursor string) error
	event(*event) error
	// alive says that the reader has had everything up to a cursor.
	alive(cursor string) error
}

func (s *Server) getStream(w http.ResponseWriter, r *http.Request) error {
	return s.serveFeed(w, r, reading{cursor: cursorOf(r), contentType: eventStream, heartbeat: heartbeat, frame: func(write func([]byte) error) framing { return serverSent(write) }})
}

// cursorOf goes by the header first. A browser reconnects to the URL that it began with, so its header is the newer of the two.
func cursorOf(r *http.Request) string {
	return cmp.Or(r.Header.Get("Last-Event-ID"), r.URL.Query().Get("cursor"))
}

// A reading is how one client wants the feed.
type reading struct {
	cursor, contentType string
	heartbeat           time.Duration
	sparse              bool // few events concern it
	extra               int  // streams that it counts as, beside its own
	frame               func(write func([]byte) error) framing
}

// serverSent frames the feed as server-sent events.
type serverSent func([]byte) error

func (write serverSent) open(cursor string) error {
	return write(fmt.Appendf(nil, "id: %s\n\n", cursor))
}
func (write serverSent) event(e *event) error { return write(e.serverSent()) }
func (write serverSent) alive(string) error   { return write([]byte(": alive\n\n")) }

func (s *Server) serveFeed(w http.ResponseWriter, r *http.Request, how reading) error {
	at, err := s.Feed.seek(how.cursor)
	if err != nil {
		return core.Reject(codeBadRequest, "%v", err)
	}
	if at.sparse = how.sparse; !s.Feed.owes(at) && r.Header.Get("Last-Event-ID") == "" { // a browser that is refused never reconnects
		if err := s.stalled(r.Context()); err != nil {
			return err
		}
	}
	if !openStream(w, r, how.contentType) {
		return nil
	}
	c := callerOf(r)
	slot := s.streams.Enter(c.address, min(1+how.extra, s.Limits.Streams), s.hangUp(c, "stream"))
	defer slot.Leave()
	var sending helping
	unflushed := true // the headers
	out := how.frame(func(piece []byte) error {
		sending.charge(s, c)
		unflushed = true
		return c.write(w, slot, piece)
	})

	serving, end := context.WithCancel(r.Context()) // so that a stream waits on one channel that others share, and not on three
	defer end()
	defer context.AfterFunc(s.serving(), end)()
	quiet := time.NewTicker(how.heartbeat)
	defer quiet.Stop()
	controller := http.NewResponseController(w)
	var gone error
	if !at.restarted { // a cursor of this run, ahead of the gap, would hide the gap if the connection broke between them
		gone = out.open(s.Feed.cursor(at.after))
	}
	for gone == nil {
		events, grown := s.Feed.read(&at)
		sending.events = events
		for i := 0; i < len(events) && gone == nil; i++ {
			gone = out.event(events[i])
		}
		if sending.release(); len(events) > 0 || gone != nil {
			continue
		}
		if unflushed {
			if gone, unflushed = controller.Flush(), false; gone != nil {
				break
			}
		}
		select {
		case <-grown:
		case <-quiet.C:
			gone = out.alive(s.Feed.cursor(at.after))
		case <-serving.Done():
			return nil
		}
	}
	return nil
}
