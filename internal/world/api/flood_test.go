package api

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture/crowd"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// The client has two connections, and so more than any address of a botnet.
func TestIdleConnectionsCutOffNoRequest(t *testing.T) {
	crowd.Each(t, func(t *testing.T, c crowd.Crowd) {
		for name, say := range map[string]string{"silent": "", "after one request": "GET /livez HTTP/1.1\r\nHost: relay\r\n\r\n"} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t)
				honest := []*rawConn{r.dial(), r.dial()}
				for _, conn := range honest {
					conn.upload(newBody(), proof.Size-1)
				}
				awaitTaken(t, r.server.uploads, len(honest))
				c.Connect(t, r.addr, maxConnections+500, []byte(say))
				if err := r.submitGood(); err != nil { // it is accepted after all of the flood
					t.Fatal(err)
				}
				for _, conn := range honest {
					must(conn.Write([]byte{0}))(t)
					resp, answer := conn.answer()
					wantAnswer(t, resp, answer, 200, "")
				}
			})
		}
	})
}

func TestOnlyNewItemsEarnAConnectionItsStanding(t *testing.T) {
	r, body := newRig(t), newBody()
	standing := func(conn *rawConn, body item.Body) fair.Class {
		conn.upload(body, proof.Size)
		conn.answer()
		r.mu.Lock()
		defer r.mu.Unlock()
		return fair.Class(r.sources[len(r.sources)-1][0])
	}
	honest, replayer := r.dial(), r.dial()
	got := []fair.Class{standing(honest, body), standing(honest, newBody()), standing(replayer, body), standing(replayer, newBody())}
	if want := []fair.Class{core.Newcomer, core.Proven, core.Newcomer, core.Wasteful}; !slices.Equal(got, want) {
		t.Errorf("the standings were %v, want %v", got, want)
	}
}

func TestScrapersThatReadNothingKeepNoOtherWaiting(t *testing.T) {
	const idlers = 9
	var gathered atomic.Int32
	r := newRig(t, func(s *Server) { // an answer is more than a socket holds
		s.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "long", Help: strings.Repeat("x", 6<<20)}, func() float64 {
			return float64(gathered.Add(1))
		}))
	})
	for i := range int32(idlers) {
		must(r.dial().Write([]byte("GET /metrics HTTP/1.1\r\nHost: relay\r\n\r\n")))(t)
		for deadline := time.Now().Add(writeTimeout / 2); gathered.Load() <= i && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
	}
	if resp, _ := r.send("GET", "/metrics", nil); resp.StatusCode != 200 {
		t.Errorf("after %d that read nothing, a scrape got %s", idlers, resp.Status)
	}
}

func TestRequestsAreHeldToARateAndWalletsAreNot(t *testing.T) {
	r := newRig(t, func(s *Server) { s.requests = edge.NewTurns(1, maxConnections) })
	for name, request := range map[string]func(){
		"a probe":             func() { r.send("GET", "/livez", nil) },
		"an empty submission": func() { r.send("POST", "/v1/items", nil) },
	} {
		began := time.Now()
		for range 6 {
			request()
		}
		if took := time.Since(began); took < 5*requestTime {
			t.Errorf("%s was answered six times in %v, with one turn", name, took)
		}
	}
	if err := r.server.requests.Take(t.Context(), fair.Source{}); err != nil {
		t.Fatal(err)
	}
	if err := r.submitGood(); err != nil {
		t.Errorf("with every turn taken: %v", err)
	}
}

func TestARefusalThatCostNoUploadTakesATurn(t *testing.T) {
	r := newRig(t, func(s *Server) { s.requests = edge.NewTurns(1, maxConnections) })
	r.change(func() { r.refusal = core.Refuse(core.CodeNotReady, "it was not running when the item was sent") })
	began := time.Now()
	for range 6 {
		resp, answer := r.send("POST", "/v1/items", io.MultiReader(bytes.NewReader(newBody()))) // of no declared length
		wantAnswer(t, resp, answer, 503, core.CodeNotReady)
	}
	if took := time.Since(began); took < 5*requestTime {
		t.Errorf("an item with no proof was refused six times in %v, with one turn", took)
	}
	if err := r.server.requests.Take(t.Context(), fair.Source{}); err != nil {
		t.Fatal(err)
	}
	wantProblem(t, r.submitGood(), 503, core.CodeNotReady)
}
