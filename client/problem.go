package client

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// A Problem is a node's explicit error, in the form of RFC 9457.
type Problem struct {
	Type   string `json:"type"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	// Code is stable and meant for programs. docs/api.md lists every code.
	Code string `json:"code"`
	// Detail is meant for people: it says what was wrong and what to change.
	Detail string `json:"detail"`
	// RetryAfterMs is the Retry-After header before it was rounded up to whole seconds.
	RetryAfterMs int64 `json:"retry_after_ms,omitempty"`
	// Item is the item of a bundle for which all of it was turned down, if there is such a one.
	Item item.ID `json:"item,omitzero"`
	// MinFee and SuggestedFee come with fee_too_low, and are as in [Fees].
	MinFee       uint64 `json:"min_fee,string,omitempty"`
	SuggestedFee uint64 `json:"suggested_fee,string,omitempty"`
	// Searched comes with a 404 for an item.
	Searched *Searched `json:"searched,omitempty"`
	// Halt comes with any answer to a submission while the chain stands.
	Halt *Halt `json:"halt,omitempty"`
}

func (p *Problem) Error() string {
	if p.Halt != nil {
		return fmt.Sprintf("%s (%d): %s; %v", p.Code, p.Status, p.Detail, p.Halt)
	}
	return fmt.Sprintf("%s (%d): %s", p.Code, p.Status, p.Detail)
}

// problemType, and then its code, is the Type of every problem that a node sends. A gateway's own JSON has another.
const problemType = "urn:tidewater:problem:"

// notAccepted lists the codes with which a relay says that it did not take an item, and never will from that request.
var notAccepted = []string{
	"truncated", "oversized", "malformed", "bad_request", "not_found", "wrong_role", "method_not_allowed",
	"bad_proof", "wrong_network", "expired", "expires_too_soon", "expires_too_late", "declined", "out_of_order", "order_broken",
	"over_rating", "fee_too_low", "over_quota", "no_credit", "relay_busy", "prover_busy", "pool_full", "checker_failing", "not_ready", "upload_too_slow",
}

// Conclusive reports whether the problem is a relay's word that it did not take the item from this request.
// After any other answer, one with a code that is newer than this package included, the item may be carried.
func (p *Problem) Conclusive() bool {
	return p.Type == problemType+p.Code && slices.Contains(notAccepted, p.Code)
}

// Refused reports whether the node declined for now, so that the same request
// may succeed later or elsewhere.
func (p *Problem) Refused() bool {
	return p.Status == http.StatusTooManyRequests || p.Status == http.StatusServiceUnavailable
}

// RetryAfter is how long the node asks the client to stay away after a refusal.
func (p *Problem) RetryAfter() time.Duration {
	return time.Duration(p.RetryAfterMs) * time.Millisecond
}

// AsProblem returns the node's answer inside err, or nil if the node gave none,
// in which case the request may or may not have taken effect.
func AsProblem(err error) *Problem {
	p, _ := errors.AsType[*Problem](err)
	return p
}
