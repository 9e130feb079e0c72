package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/item"
)

func newBundle(items int) (bodies []item.Body, encoded []byte) {
	for range items {
		bodies = append(bodies, newBody())
	}
	return bodies, append(slices.Concat(bodies...), proofOf(bodies[items-1])...)
}

func TestABundleIsAnsweredWithEachItemsStoryInOrder(t *testing.T) {
	r := newRig(t)
	for _, items := range []int{1, 2, testGenesis().MaxBundle()} {
		for _, ack := range []client.Ack{client.AckLogged, client.AckReplicated} {
			bodies, _ := newBundle(items)
			stories := must(r.client.WithAck(ack).SubmitBundle(t.Context(), bodies, proofOf(bodies[items-1])))(t)
			if !slices.EqualFunc(stories, bodies, func(s client.Story, b item.Body) bool { return s.ID == b.ID() && s.State == client.StateAccepted }) {
				t.Errorf("%d items, %s: got %v", items, ack, stories)
			}
		}
	}
}

// A gateway sends thousands of these in one moment.
func TestASmallBundlesAnswerNeedsNoRoomAmongTheDownloads(t *testing.T) {
	r := newRig(t, func(s *Server) { s.downloads = edge.NewPool(1) })
	bodies, _ := newBundle(2)
	must(r.client.SubmitBundle(t.Context(), bodies, proofOf(bodies[1])))(t)
}

func TestAMisshapenBundleNeverReachesTheRelay(t *testing.T) {
	r := newRig(t)
	_, good := newBundle(3)
	spoilt := slices.Clone(good)
	spoilt[300] = 9
	for _, c := range []struct {
		query  string
		body   []byte
		status int
		code   core.Code
	}{
		{"", good, 400, codeBadRequest},
		{"items=0", good, 400, codeBadRequest},
		{"items=-1", good, 400, codeBadRequest},
		{"items=1001", good, 413, codeOversized},
		{"items=2", good, 413, codeOversized},
		{"items=4", good[:900], 400, codeTruncated},
		{"items=3", good[:len(good)-1], 400, codeTruncated},
		{"items=3", spoilt, 400, codeMalformed},
	} {
		for _, upload := range []io.Reader{bytes.NewReader(c.body), io.MultiReader(bytes.NewReader(c.body))} {
			resp, answer := r.send("POST", "/v1/bundles?"+c.query, upload)
			wantAnswer(t, resp, answer, c.status, c.code)
		}
	}
	if n := r.submits.Load(); n != 0 {
		t.Errorf("the relay got %d", n)
	}
}

func TestWaitingForABundleIsWaitingForEachItem(t *testing.T) {
	r := newRig(t)
	bodies, encoded := newBundle(3)
	r.change(func() {
		r.onLogged = func(context.Context) error {
			for i, body := range bodies {
				time.AfterFunc(time.Duration(i%2)*3*lookInterval, func() {
					r.change(func() {
						r.stories[body.ID()] = core.Story{ID: body.ID(), State: core.StateIncluded, Final: true, Height: 7}
					})
				})
			}
			return nil
		}
	})
	if _, answer := r.send("POST", "/v1/bundles?items=3&wait=included", bytes.NewReader(encoded)); bytes.Count(answer, []byte(`"final":true`)) != 3 {
		t.Errorf("got %s", answer)
	}
}

func TestARefusalCostsNoUploadIfTheClientAsksFirst(t *testing.T) {
	for path, items := range map[string]int{"/v1/items": 1, "/v1/bundles?items=5": 5} {
		r := newRig(t)
		_, encoded := newBundle(items)
		ask := func() (*rawConn, *http.Response, []byte) {
			conn := r.dial()
			must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: relay\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", path, len(encoded)))(t)
			resp, answer := conn.answer()
			return conn, resp, answer
		}
		conn, resp, answer := ask()
		wantAnswer(t, resp, answer, http.StatusContinue, "")
		must(conn.Write(encoded))(t)
		resp, answer = conn.answer()
		wantAnswer(t, resp, answer, http.StatusOK, "")

		r.change(func() { r.refusal = core.Refuse(core.CodeOverRating, "not now") })
		conn, resp, answer = ask()
		wantAnswer(t, resp, answer, http.StatusTooManyRequests, core.CodeOverRating)
		conn.Close()
	}
}
