package api

import (
	"context"
	"errors"
	"net/http"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	codeOutOfOrder  core.Code = "out_of_order"
	codeOrderBroken core.Code = "order_broken"
)

// checkAfter fails unless a submission can't be in an earlier batch than the item that it names as `after`. Order holds only among one relay's
// items, and a client can't tell which relay a balancer has picked. So this relay must link its new segments to that item's, or the item must be in the chain.
func (s *Server) checkAfter(ctx context.Context, r *http.Request) error {
	query := r.URL.Query()
	if !query.Has("after") {
		return nil
	}
	if s.Genesis.BlockInterval() == 0 {
		return core.Reject(codeBadRequest, "after: this network has no chain, and so promises no order; leave it out")
	}
	var after item.ID
	if err := after.UnmarshalText([]byte(query.Get("after"))); err != nil {
		return core.Reject(codeBadRequest, "after: %v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, AnswerTimeout/2) // the relay may ask the builders, and must still have time for the submission
	defer cancel()
	if s.requests.TakeFor(ctx, callerOf(r).address, requestTime) != nil { // this is a lookup, and its sender has uploaded nothing yet
		return core.Refuse(codeOutOfOrder, "this relay has too many requests to look up item %v; send this again", after)
	}
	switch story, err := s.Node.Story(ctx, after); {
	case errors.Is(err, ErrNotFound):
	case err != nil && !story.Followed: // a relay that can't tell an item's state may still know its place
		return core.Refuse(codeOutOfOrder, "this relay can't tell yet what has become of item %v; send this again", after)
	case story.State == core.StateCovered && story.Segment == set.Name{}: // by builders, from another relay
	case story.State == core.StateIncluded:
		return nil
	case story.State == core.StateAccepted, story.State == core.StateCovered, story.State == core.StateUndecided && story.Replicated:
		if !s.Genesis.Ordered {
			return core.Refuse(codeOutOfOrder, "item %v is pending, and this network's genesis promises no order; send this again once that item is final", after)
		}
		if !story.Followed {
			return core.Refuse(codeOutOfOrder, "item %v is not replicated yet, or was late; send this again once that item is replicated, or else final", after)
		}
		return nil
	case story.State == core.StateExpired:
		return core.Reject(codeOrderBroken, "item %v has expired without being included, so nothing can come after it", after)
	}
	return core.Refuse(codeOutOfOrder, "this relay neither carries item %v nor knows it to be included; send this to the relay that accepted that item, or again once that item is final", after)
}
