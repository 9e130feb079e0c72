package api

import (
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/tidewater-chain/tidewater/internal/core"
)

// A handler either writes a success or returns an error, never both.
type handler func(http.ResponseWriter, *http.Request) error

// inTurns shares the rate of requests by source. Submissions have their own turns, at their check.
func (s *Server) inTurns(h http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if len(r.Trailer) > maxHeaderLines { // one header can name thousands
			callerOf(r).cut()
			panic(http.ErrAbortHandler)
		}
		if !isSubmission(r) {
			s.awaitTurn(r)
		}
		h.ServeHTTP(w, r)
	}
}

func isSubmission(r *http.Request) bool {
	return r.Method == http.MethodPost && (r.URL.EscapedPath() == "/v1/items" || r.URL.EscapedPath() == "/v1/bundles")
}

func (s *Server) awaitTurn(r *http.Request) {
	c := callerOf(r)
	c.slot.Move(c.address.In(classWaiting))
	if s.requests.TakeFor(r.Context(), c.address, requestTime) != nil {
		panic(http.ErrAbortHandler) // the client has gone, or its connection has been given to another
	}
	c.slot.Move(c.source())
}

func (s *Server) answer(h handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := h(w, r)
		if err == nil {
			return
		}
		problem := problemOf(err)
		problem.Detail = s.private.Replace(problem.Detail)
		if isSubmission(r) {
			problem.Halt = s.halt()
		}
		if problem.Code == string(codeInternal) {
			s.Log.Error("request failed", "route", r.Pattern, "error", err)
		}
		if !problem.Refused() && isSubmission(r) { // it may have cost its sender no upload
			s.awaitTurn(r)
		}
		if problem.Refused() {
			w.Header().Set("Retry-After", strconv.Itoa(int(max(1, math.Ceil(problem.RetryAfter().Seconds())))))
		}
		w.Header().Set("Content-Type", "application/problem+json")
		text, _ := jsonLine(problem) // plain data, which always encodes
		w.Header().Set("Content-Length", strconv.Itoa(len(text)))
		w.WriteHeader(problem.Status)
		_, _ = w.Write(text) // a failure means that the client has gone
		if midway, ok := errors.AsType[midwayRefusal](err); ok {
			midway.discardRest()
		}
	}
}

// notFound gives ErrNotFound a sentence, and leaves other errors as they are.
func notFound(err error, format string, args ...any) error {
	if errors.Is(err, ErrNotFound) {
		return core.Reject(codeNotFound, format, args...)
	}
	return err
}

// only returns a wrapper for the handlers that need a node to have a role.
func only(has bool, role string) func(handler) handler {
	return func(h handler) handler {
		if has {
			return h
		}
		return func(_ http.ResponseWriter, r *http.Request) error {
			return core.Reject(codeWrongRole, "only a %s serves %s, and this node is not one", role, r.Pattern)
		}
	}
}

func plain(h http.Handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		h.ServeHTTP(w, r)
		return nil
	}
}

// noRoute stands in for the mux's own 404 and 405, which are not JSON.
func (s *Server) noRoute(w http.ResponseWriter, r *http.Request) error {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		return core.Reject(codeNotFound, "there is nothing at %.80q; /v1/openapi.json lists the endpoints", r.URL.Path)
	}
	w.Header().Set("Allow", strings.Join(allowed, ", "))
	return core.Reject(codeBadMethod, "use %s here", strings.Join(allowed, " or "))
}

func jsonLine(v any) ([]byte, error) {
	data, err := json.Marshal(v)
	return append(data, '\n'), err
}

// writeJSON sends a success that is small enough for the socket to take at once.
func writeJSON(w http.ResponseWriter, v any) error {
	data, err := jsonLine(v)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(data) // a failure means that the client has gone
	return nil
}
