package api

import (
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
)

// halt returns nil unless the chain stands.
func (s *Server) halt() *client.Halt {
	if s.Halt == nil {
		return nil
	}
	h := s.Halt()
	if h == nil {
		return nil
	}
	return &client.Halt{ForMs: h.ForMs, WaitsFor: string(h.WaitsFor), Detail: h.Detail}
}

// withHalt adds nothing to a final story, since that answer never changes.
func (s *Server) withHalt(story core.Story) fullStory {
	if story.Final {
		return fullStory{Story: story}
	}
	return fullStory{Story: story, Halt: s.halt()}
}
