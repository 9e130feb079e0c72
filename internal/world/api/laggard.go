package api

import "github.com/tidewater-chain/tidewater/internal/world/edge"

// A helping is the events that a reader is being sent. Once the feed has dropped them, that reader
// alone keeps them in memory, for as long as it goes on reading slowly. So they then count as its download.
type helping struct {
	events []*event
	slot   *edge.Slot // among the downloads, or nil
}

// charge comes before each write.
func (h *helping) charge(s *Server, c *caller) {
	if h.slot != nil || len(h.events) == 0 || s.Feed.keeps(h.events[0]) {
		return
	}
	bytes := 0
	for _, e := range h.events {
		bytes += e.bytes
	}
	h.slot = s.downloads.Enter(c.address, bytes, s.hangUp(c, "download"))
}

func (h *helping) release() {
	if h.slot != nil {
		h.slot.Leave()
	}
	*h = helping{}
}

func (f *Feed) keeps(e *event) bool {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return e.number > f.dropped
}
