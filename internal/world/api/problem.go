package api

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
)

// The codes that the API adds to those of the protocol.
const (
	codeTruncated  core.Code = "truncated"
	codeOversized            = core.CodeOversized
	codeMalformed  core.Code = "malformed"
	codeBadRequest           = core.CodeBadRequest
	codeBadChange  core.Code = "bad_change"
	codeNotOwner   core.Code = "not_owner"
	codeNotFound   core.Code = "not_found"
	codeWrongRole  core.Code = "wrong_role"
	codeBadMethod  core.Code = "method_not_allowed"
	codeSlowUpload core.Code = "upload_too_slow"
	codeOverQuota  core.Code = "over_quota"
	codeTimeout    core.Code = "timeout"
	codeInternal   core.Code = "internal"
)

// statusOf gives a code's HTTP status. Those that it doesn't name are 422 if
// they are about the item, and 503 if they are about the node.
func statusOf(r *core.Refusal) int {
	switch r.Code {
	case codeTruncated, codeMalformed, codeBadRequest:
		return http.StatusBadRequest
	case codeNotOwner:
		return http.StatusForbidden
	case codeNotFound, codeWrongRole:
		return http.StatusNotFound
	case codeBadMethod:
		return http.StatusMethodNotAllowed
	case codeOversized:
		return http.StatusRequestEntityTooLarge
	case codeOverQuota, core.CodeOverRating, core.CodeFeeTooLow, core.CodeNoCredit, core.CodeRelayBusy, core.CodeProverBusy, codeOutOfOrder:
		return http.StatusTooManyRequests
	case codeInternal:
		return http.StatusInternalServerError
	}
	if r.RetryAfter > 0 {
		return http.StatusServiceUnavailable
	}
	return http.StatusUnprocessableEntity
}

// problemOf says an error in the way that a client is told of it.
func problemOf(err error) *client.Problem {
	refusal, ok := errors.AsType[*core.Refusal](err)
	switch {
	case ok:
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		refusal = core.Refuse(codeTimeout, "the node did not finish in time, and may yet; sending the same request again is safe")
	default:
		refusal = core.Reject(codeInternal, "the node failed; its log says why")
	}
	status := statusOf(refusal)
	missed, _ := errors.AsType[miss](err)
	return &client.Problem{
		Type:         "urn:tidewater:problem:" + string(refusal.Code),
		Title:        strings.ReplaceAll(string(refusal.Code), "_", " "),
		Status:       status,
		Code:         string(refusal.Code),
		Detail:       refusal.Detail,
		RetryAfterMs: refusal.RetryAfter.Milliseconds(),
		Item:         refusal.Item,
		MinFee:       refusal.Fees.Min,
		SuggestedFee: refusal.Fees.Suggested,
		Searched:     missed.searched,
	}
}
