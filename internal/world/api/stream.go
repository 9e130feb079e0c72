package api

import (
	"cmp"
	"fmt"
	"net/http"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
)

// heartbeat is how often a quiet stream says something, so that both ends and
// any proxy between them can tell it from a dead one.
const heartbeat = 5 * time.Second

// openStream sets a stream's headers, and reports whether its events are wanted too. After a HEAD, the connection has its next request.
func openStream(w http.ResponseWriter, r *http.Request) bool {
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("Cache-Control", "no-store")
	return r.Method != http.MethodHead
}

func (s *Server) getStream(w http.ResponseWriter, r *http.Request) error {
	// A browser reconnects to the URL that it began with, so its header is the newer of the two.
	at, err := s.Feed.seek(cmp.Or(r.Header.Get("Last-Event-ID"), r.URL.Query().Get("cursor")))
	if err != nil {
		return core.Reject(codeBadRequest, "%v", err)
	}
	if !openStream(w, r) {
		return nil
	}
	c := callerOf(r)
	slot := s.streams.Enter(c.address, 1, s.hangUp(c, "stream"))
	defer slot.Leave()

	quiet := time.NewTicker(heartbeat)
	defer quiet.Stop()
	controller := http.NewResponseController(w)
	// This sends the headers, and gives a browser a cursor before the first event.
	gone := c.write(w, slot, s.Feed.greeting(at))
	for gone == nil {
		events, grown := s.Feed.read(&at)
		for i := 0; i < len(events) && gone == nil; i++ {
			gone = c.write(w, slot, events[i].frame())
		}
		if len(events) > 0 || gone != nil {
			continue
		}
		if gone = controller.Flush(); gone != nil {
			break
		}
		select {
		case <-grown:
		case <-quiet.C:
			gone = c.write(w, slot, []byte(": alive\n\n"))
		case <-r.Context().Done():
			return nil
		case <-s.stopping:
			return nil
		}
	}
	return nil
}

// greeting names the reader's place, unless it is owed the news of a restart first.
func (f *Feed) greeting(p place) []byte {
	if p.restarted {
		return nil
	}
	return fmt.Appendf(nil, "id: %s-%d\n\n", f.run, p.after)
}
