package client

import (
	"fmt"
	"time"
)

// A Halt is a node's word that the chain has stood for longer than a late block explains. Items may expire meanwhile.
type Halt struct {
	ForMs int64 `json:"for_ms"`
	// WaitsFor is "builders" if too few run, "votes" if enough run and decide nothing, "witnesses" if decided batches
	// do not become final, and "contact" if the node hears so few builders that the chain may be going on without it.
	WaitsFor string `json:"waits_for"`
	Detail   string `json:"detail"`
}

// Everywhere reports whether no relay's items get into a batch, so that a copy at another relay would only add load. It is false of nil.
func (h *Halt) Everywhere() bool {
	return h != nil && (h.WaitsFor == "builders" || h.WaitsFor == "votes")
}

func (h *Halt) String() string {
	return fmt.Sprintf("the chain has stood for %v, and waits for %s: %s", (time.Duration(h.ForMs) * time.Millisecond).Round(time.Second), h.WaitsFor, h.Detail)
}
