package client

import "github.com/tidewater-chain/tidewater/item"

// Searched says where a node looked, beside a 404 or a list. Neither shows by itself that an item was never
// included: it may be on its way, or in a batch that the builder has pruned. [Searched.RulesOut] tells.
type Searched struct {
	// In names what was searched: "stories" and "recent_batches" at a relay, "pool" and "batches" at a builder.
	In []string `json:"in"`
	// FromHeight and ToHeight are the first and last of the final batches that a builder searched.
	FromHeight uint64 `json:"from_height,omitempty"`
	ToHeight   uint64 `json:"to_height,omitempty"`
	// All says that those are all the batches up to ToHeight: none is pruned or lost.
	All bool `json:"all"`
	// An item that expires after ExpiresAfter, and by ExpiresBy, can be in no other batch.
	ExpiresAfter item.Time `json:"expires_after_ms,omitempty"`
	ExpiresBy    item.Time `json:"expires_by_ms,omitempty"`
}

// RulesOut reports whether an item with this expiry, which the answer lacks, was never included and never will be. s may be nil.
func (s *Searched) RulesOut(expiry item.Time) bool {
	return s != nil && s.ExpiresAfter < expiry && expiry <= s.ExpiresBy
}
