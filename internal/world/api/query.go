package api

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tidewater-chain/tidewater/internal/core"
)

// parameters lists the query parameters of the routes that have any.
var parameters = map[string][]string{
	"POST /v1/items":                 {"ack", "wait", "sent", "after"},
	"POST /v1/bundles":               {"items", "ack", "wait", "sent", "after"},
	"GET /v1/items":                  {"sender", "recipient", "cursor", "limit"},
	"GET /v1/pool":                   {"sender", "recipient", "cursor", "limit"},
	"GET /v1/roster":                 {"after", "decided"},
	"GET /v1/stream":                 {"cursor"},
	"GET /v1/stream/bodies":          {"cursor", "sender", "recipient", "kind", "min_fee", "payload_prefix", "events"},
	"POST /v1/stream/bodies":         {"cursor", "sender", "recipient", "kind", "min_fee", "payload_prefix", "events"},
	"GET /v1/batches":                {"from", "limit"},
	"GET /v1/batches/{height}":       {"commit"},
	"GET /v1/batches/{height}/heads": {"limit"},
	"GET /v1/batches/{height}/items": {"from", "limit"},
}

// strict turns away a query that h would not read in full. A filter that was
// ignored would give an answer that looks right and is not.
func strict(known []string, h handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		query, err := url.ParseQuery(r.URL.RawQuery)
		if err != nil {
			return core.Reject(codeBadRequest, "the query is malformed: %.80v", err)
		}
		for _, name := range slices.Sorted(maps.Keys(query)) {
			switch {
			case len(known) == 0:
				return core.Reject(codeBadRequest, "unknown parameter %.40q; %s takes none", name, r.Pattern)
			case !slices.Contains(known, name):
				return core.Reject(codeBadRequest, "unknown parameter %.40q; %s takes %s", name, r.Pattern, strings.Join(known, ", "))
			case len(query[name]) > 1:
				return core.Reject(codeBadRequest, "%s is given %d times; want it once", name, len(query[name]))
			}
		}
		return h(w, r)
	}
}

// choiceOf reads a parameter that has one of a few values. The first is the default.
func choiceOf(r *http.Request, name string, values ...string) (string, error) {
	switch query := r.URL.Query(); {
	case !query.Has(name):
		return values[0], nil
	case slices.Contains(values, query.Get(name)):
		return query.Get(name), nil
	default:
		return "", core.Reject(codeBadRequest, "%s: want one of %q, got %.40q", name, values, query.Get(name))
	}
}
