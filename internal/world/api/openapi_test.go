package api

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/gorillamux"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/set"
)

// document is openapi.json made strict. Clients must tolerate new fields, but
// the handlers may not send one that the document lacks.
var document = sync.OnceValues(func() (*openapi3.T, error) {
	doc, err := openapi3.NewLoader().LoadFromData(openAPI)
	if err != nil {
		return nil, err
	}
	for _, schema := range doc.Components.Schemas {
		schema.Value.AdditionalProperties.Has = new(false)
	}
	return doc, doc.Validate(context.Background())
})

var router = sync.OnceValues(func() (routers.Router, error) {
	doc, err := document()
	if err != nil {
		return nil, err
	}
	return gorillamux.NewRouter(doc)
})

// conforming fails the test on any answer that the document doesn't allow.
type conforming struct {
	t    testing.TB
	next http.RoundTripper
}

func (c conforming) RoundTrip(req *http.Request) (*http.Response, error) {
	resp, err := c.next.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	route, params, err := must(router())(c.t).FindRoute(req)
	if err != nil {
		if resp.StatusCode == http.StatusOK {
			c.t.Errorf("%s %s works, but is not in the document", req.Method, req.URL.Path)
		}
		return resp, nil
	}
	input := &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: req, Route: route, PathParams: params},
		Status:                 resp.StatusCode, Header: resp.Header, Body: resp.Body,
		Options: &openapi3filter.Options{
			IncludeResponseStatus: true,
			ExcludeResponseBody:   slices.Contains([]string{eventStream, client.FramesType}, resp.Header.Get("Content-Type")),
		},
	}
	if err := openapi3filter.ValidateResponse(req.Context(), input); err != nil {
		c.t.Errorf("%s %s breaks the document: %v", req.Method, req.URL.Path, err)
	}
	resp.Body = input.Body
	return resp, nil
}

func TestDocumentListsExactlyTheRoutes(t *testing.T) {
	var listed []string
	for path, operations := range must(document())(t).Paths.Map() {
		for method := range operations.Operations() {
			listed = append(listed, method+" "+path)
		}
	}
	slices.Sort(listed)
	r := newRig(t)
	if served := slices.Sorted(maps.Keys(r.server.routes())); !slices.Equal(listed, served) {
		t.Errorf("the document lists %q, and the server has %q", listed, served)
	}
	if _, answer := r.send("GET", "/v1/openapi.json", nil); !json.Valid(answer) || string(answer) != string(openAPI) {
		t.Error("the server does not serve the document")
	}
}

func TestTheDocumentAllowsTheNameOfASegmentOfAnyShard(t *testing.T) {
	for _, name := range []set.Name{{Tick: 100, Origin: 4}, {Tick: 100, Shard: 1, Origin: 4}} {
		req := must(http.NewRequest("GET", "http://127.0.0.1:7400/v1/segments/"+name.String(), nil))(t)
		route, params, err := must(router())(t).FindRoute(req)
		if err == nil {
			err = openapi3filter.ValidateRequest(t.Context(), &openapi3filter.RequestValidationInput{Request: req, Route: route, PathParams: params})
		}
		if err != nil {
			t.Errorf("%v: %v", name, err)
		}
	}
}

// This reaches the stream's events, and optional fields that no other test fills.
func TestSchemasHaveTheFieldsOfTheGoTypes(t *testing.T) {
	for name, values := range map[string][]any{
		"Problem": {client.Problem{}}, "Story": {client.Story{}, fullStory{}}, "Stories": {client.Stories{}, storyList{}},
		"Status": {client.Status{}, versionedStatus{}}, "Link": {client.Link{}, core.LinkStatus{}},
		"Segment": {client.Segment{}}, "Covered": {client.Covered{}}, "Batch": {client.Batch{}}, "Gap": {client.Gap{}},
		"BatchPage": {client.BatchPage{}}, "PoolPage": {client.PoolPage{}}, "PoolItem": {client.PoolItem{}},
		"Contents": {client.Contents{}}, "ItemPage": {client.ItemPage{}, itemPage{}}, "BatchContents": {client.BatchContents{}}, "BatchItem": {client.BatchItem{}},
		"Halt": {client.Halt{}, core.Halt{}}, "Fate": {client.Fate{}}, "Question": {question{}},
		"SealRequest": {client.SealRequest{}}, "RosterPage": {client.RosterPage{}},
	} {
		want := slices.Sorted(maps.Keys(must(document())(t).Components.Schemas[name].Value.Properties))
		for _, value := range values {
			var got []string
			for _, field := range reflect.VisibleFields(reflect.TypeOf(value)) {
				if tag, _, _ := strings.Cut(field.Tag.Get("json"), ","); tag != "" && tag != "-" {
					got = append(got, tag)
				}
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Errorf("%T has %q, and the schema %s has %q", value, got, name, want)
			}
		}
	}
}

func TestEveryRouteTakesTheDocumentsParametersAndNoOthers(t *testing.T) {
	r := newRig(t)
	example := strings.NewReplacer("{id}", r.segments[0].IDs()[0].String(), "{height}", "11", "{tick}", "100", "{origin}", "0")
	for path, operations := range must(document())(t).Paths.Map() {
		for method, operation := range operations.Operations() {
			var listed []string
			for _, p := range operation.Parameters {
				if p.Value.In == "query" {
					listed = append(listed, p.Value.Name)
				}
			}
			if read := parameters[method+" "+path]; !slices.Equal(listed, read) {
				t.Errorf("%s %s: the document lists %q, and the server reads %q", method, path, listed, read)
			}
			for _, query := range []string{"?colour=red", "?limit=1&limit=2", "?limit=1;2"} {
				resp, answer := r.send(method, example.Replace(path)+query, nil)
				wantAnswer(t, resp, answer, 400, codeBadRequest)
			}
		}
	}
}
