package api

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

func TestPoolPagesListEveryItemOnce(t *testing.T) {
	r := newRig(t)
	var want []item.ID
	for _, s := range r.segments {
		want = append(want, s.IDs()...)
	}
	for _, limit := range []int{0, 1, 4, 15} {
		var got []item.ID
		for page, first := (client.PoolPage{}), true; first || page.Next != ""; first = false {
			if page = must(r.client.Pool(t.Context(), page.Next, limit))(t); limit > 0 && len(page.Items) > limit {
				t.Errorf("limit %d: a page has %d items", limit, len(page.Items))
			}
			for _, it := range page.Items {
				got = append(got, it.ID)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("limit %d: got %d items, want these %d in order", limit, len(got), len(want))
		}
	}
}

func TestBatchesArePagedAndServed(t *testing.T) {
	r := newRig(t)
	want := client.BatchPage{Next: 14, Batches: []client.Batch{
		{Height: 12, Time: 12000, Items: 3, Final: true}, {Height: 13, Time: 13000, Items: 3, Final: true},
	}}
	if got := must(r.client.Batches(t.Context(), 12, 2))(t); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := must(r.client.Batches(t.Context(), 0, 0))(t); len(got.Batches) != 5 || got.Next != 0 {
		t.Errorf("got %+v, want all 5", got)
	}
	if got := must(r.client.BatchFile(t.Context(), 13))(t); !slices.Equal(got, r.files[13]) {
		t.Error("the file was altered")
	}
	_, err := r.client.BatchFile(t.Context(), 10)
	wantProblem(t, err, 404, codeNotFound)
}

// certifying has a head for every height.
type certifying struct{ Builder }

func (certifying) Certificate(_ context.Context, height uint64) ([]byte, error) {
	return (&chain.Notice{Head: chain.Head{Height: height}}).Certificate(), nil
}

func TestHeadsAreServedDownwardsAsFarAsAGapOrTheLimit(t *testing.T) {
	r := newRig(t, func(s *Server) { s.Builder = certifying{s.Builder} })
	for height := uint64(17); height <= 200; height++ {
		r.files[height] = r.files[11]
	}
	for _, c := range []struct {
		from        uint64
		limit, want int
	}{{15, 1, 1}, {15, 3, 3}, {15, 256, 5}, {18, 256, 2}, {200, 256, pageHeads}, {200, 0, pageHeads}} {
		heads := must(chain.ParseTrail(must(r.client.Heads(t.Context(), c.from, c.limit))(t)))(t)
		if len(heads) != c.want || heads[0].Height != c.from || heads[c.want-1].Height != c.from+1-uint64(c.want) {
			t.Errorf("%+v: got %d heads", c, len(heads))
		}
	}
	for _, height := range []uint64{0, 10, 16, 201} {
		_, err := r.client.Heads(t.Context(), height, 5)
		wantProblem(t, err, 404, codeNotFound)
	}
}

func TestCoverageAndSegments(t *testing.T) {
	r := newRig(t)
	want := r.segments[2]
	var coverage batch.Coverage
	err := coverage.UnmarshalBinary(must(r.client.Coverage(t.Context(), want.IDs()[1]))(t))
	if err != nil || coverage.Segment.Digest() != want.Digest() {
		t.Errorf("got the wrong coverage, or %v", err)
	}
	if got := must(r.client.Segment(t.Context(), want.Name()))(t); got.Digest != want.Digest() || !slices.Equal(got.Items, want.IDs()) {
		t.Errorf("got %+v", got)
	}
}

func TestSealPassesTheChoiceOn(t *testing.T) {
	r := newRig(t)
	ids := r.segments[0].IDs()
	file := must(r.client.Seal(t.Context(), client.SealRequest{MaxItems: 2, MaxBytes: 700, Order: client.ByFee, Items: ids}))(t)
	if err := new(batch.Batch).UnmarshalBinary(file); err != nil {
		t.Error(err)
	}
	r.change(func() {
		if want := (core.Choice{MaxItems: 2, MaxBytes: 700, ByFee: true, IDs: ids}); !reflect.DeepEqual(r.choice, want) {
			t.Errorf("got %+v, want %+v", r.choice, want)
		}
	})
	for body, status := range map[string]int{
		``: 200, `{"order":"size"}`: 400, `{"max_items":-1}`: 400, `{"max":1}`: 400, `{"items":[]}`: 400, `{"items":["ab"]}`: 400,
		"{}\n": 200, `{}{"max_items":1}`: 400, `{} and more`: 400,
	} {
		resp, answer := r.send("POST", "/v1/batches", strings.NewReader(body))
		wantAnswer(t, resp, answer, status, "")
	}
}

func TestOnlyTheOwnerSeals(t *testing.T) {
	open := newRig(t)
	for _, header := range []string{"Origin", "X-Forwarded-For"} {
		resp, answer := open.send("POST", "/v1/batches", nil, header, "somebody.example")
		wantAnswer(t, resp, answer, 403, codeNotOwner)
	}
	remote := httptest.NewRecorder()
	open.server.mux.ServeHTTP(remote, httptest.NewRequest("POST", "/v1/batches", nil)) // from 192.0.2.1
	wantAnswer(t, remote.Result(), remote.Body.Bytes(), 403, codeNotOwner)

	locked := newRig(t, func(s *Server) { s.Token = "sesame" })
	for _, token := range []string{"", "sesam"} {
		_, err := locked.client.WithToken(token).Seal(t.Context(), client.SealRequest{})
		wantProblem(t, err, 403, codeNotOwner)
	}
	must(locked.client.WithToken("sesame").Seal(t.Context(), client.SealRequest{}))(t)
}

func TestOnlyTheOwnerTakesProfiles(t *testing.T) {
	s := New(Config{Genesis: testGenesis(), Registry: prometheus.NewRegistry(), Debug: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})})
	ask := func(host string) int {
		request, answer := httptest.NewRequest("GET", "http://"+host+"/debug/pprof/heap", nil), httptest.NewRecorder()
		request.RemoteAddr = "127.0.0.1:50000"
		s.mux.ServeHTTP(answer, request)
		return answer.Code
	}
	for host, want := range map[string]int{"127.0.0.1:7400": 200, "[::1]:7400": 200, "localhost": 200, "rebound.example:7400": 403} {
		if got := ask(host); got != want {
			t.Errorf("asked as %s, it answers %d, want %d", host, got, want)
		}
	}
	if s.exposed = true; ask("127.0.0.1:7400") != 403 {
		t.Error("an API that others can reach gives profiles to whoever comes through a tunnel")
	}
}

func TestEveryErrorIsAProblem(t *testing.T) {
	r := newRig(t)
	for _, c := range []struct {
		method, path string
		status       int
		code         core.Code
	}{
		{"GET", "/", 404, codeNotFound},
		{"PUT", "/v1/items", 405, codeBadMethod},
		{"DELETE", "/v1/batches", 405, codeBadMethod},
		{"GET", "/v1/items/xyz", 400, codeBadRequest},
		{"GET", "/v1/items/" + item.ID{}.String() + "/proof", 404, codeNotFound},
		{"GET", "/v1/segments/1/1", 404, codeNotFound},
		{"GET", "/v1/segments/1/-1", 400, codeBadRequest},
		{"GET", "/v1/pool?cursor=12", 400, codeBadRequest},
		{"GET", "/v1/pool?limit=-1", 400, codeBadRequest},
		{"GET", "/v1/batches/last", 400, codeBadRequest},
		{"GET", "/v1/stream?cursor=x", 400, codeBadRequest},
	} {
		resp, answer := r.send(c.method, c.path, nil)
		wantAnswer(t, resp, answer, c.status, c.code)
	}
}

func TestARelayServesNothingOfABuilders(t *testing.T) {
	r := newRig(t, func(s *Server) {
		s.Builder = nil
		s.route()
	})
	_, err := r.client.Pool(t.Context(), "", 0)
	wantProblem(t, err, 404, codeWrongRole)
}

func TestReadiness(t *testing.T) {
	r := newRig(t)
	if err := r.client.Ready(t.Context()); err != nil {
		t.Error(err)
	}
	r.change(func() { r.notReady = "catching up" })
	wantProblem(t, r.client.Ready(t.Context()), 503, core.CodeNotReady)
	if err := r.client.Live(t.Context()); err != nil {
		t.Error(err)
	}
	if got := must(r.client.Status(t.Context()))(t); got.Ready || got.NotReady != "catching up" || got.Links[0].Peer != 3 {
		t.Errorf("got %+v", got)
	}
}

func TestWideNumbersSurviveAReaderWhoseNumbersAreFloats(t *testing.T) {
	r := newRig(t)
	body := must(item.Item{Kind: item.Transaction, Nonce: 1<<64 - 1, Fee: 1<<53 + 1}.Encode())(t)
	r.segments = []*set.Segment{must(set.NewSegment(set.Name{Tick: 1}, 0, body))(t)}
	var page struct{ Items []map[string]any }
	if _, answer := r.send("GET", "/v1/pool", nil); json.Unmarshal(answer, &page) != nil || len(page.Items) != 1 {
		t.Fatalf("got %s", answer)
	}
	if got := page.Items[0]; got["nonce"] != "18446744073709551615" || got["fee"] != "9007199254740993" {
		t.Errorf("got %v", got)
	}
}

// countedReads is a builder whose every batch is one file.
type countedReads struct {
	Builder
	file *bytes.Reader
}

func (c countedReads) OpenBatch(uint64) (File, error) { return memoryFile{c.file}, nil }

// Nothing is sent, so the client's line would not slow the reading.
func TestAskingForABatchsHeadersReadsNoneOfIt(t *testing.T) {
	file := bytes.NewReader(make([]byte, 1<<20))
	r := newRig(t, func(s *Server) { s.Builder = countedReads{s.Builder, file} })
	resp := must(r.http.Transport.(conforming).next.RoundTrip(must(http.NewRequest("HEAD", "http://"+r.addr+"/v1/batches/1?commit=false", nil))(t)))(t) // the document names only GET
	defer resp.Body.Close()
	if resp.StatusCode != 200 || resp.ContentLength != file.Size() || int64(file.Len()) != file.Size() {
		t.Errorf("the answer is %d, with a length of %d, and %d bytes are unread", resp.StatusCode, resp.ContentLength, file.Len())
	}
}

// A segment stays until its last item expires.
func TestThePoolListsNoExpiredItem(t *testing.T) {
	r := newRig(t)
	brief, lasting := must(item.Item{Kind: item.Transaction, Expiry: builderTime}.Encode())(t), newBody()
	r.segments = []*set.Segment{must(set.NewSegment(set.Name{Tick: 1}, 0, slices.Concat(brief, lasting)))(t)}
	if page := must(r.client.Pool(t.Context(), "", 0))(t); len(page.Items) != 1 || page.Items[0].ID != lasting.ID() {
		t.Errorf("it lists %d items, and one is alive", len(page.Items))
	}
}

// pruning has the commits of the batches that it still has.
type pruning struct{ Builder }

func (p pruning) Certificate(ctx context.Context, height uint64) ([]byte, error) {
	if _, err := p.BatchFile(height); err != nil {
		return nil, core.Refuse(core.CodeNotReady, "it has lost the commit")
	}
	return p.Builder.Certificate(ctx, height)
}

func TestEvidenceFromAPrunedBatchIsNotFoundThoughItsTreeIsKept(t *testing.T) {
	r, a := newArchivedRig(t, func(s *Server) { s.Builder = pruning{s.Builder} })
	path := "/v1/batches/11/items/" + a.batch.Ordered()[0].ID.String()
	resp, answer := r.send("GET", path, nil)
	wantAnswer(t, resp, answer, 200, "")
	delete(r.files, 11)
	resp, answer = r.send("GET", path, nil)
	wantAnswer(t, resp, answer, 404, codeNotFound)
}
