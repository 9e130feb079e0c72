package api

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/set"
)

func TestAStalledBuilderGivesAReaderWhatItOwesAndNoMore(t *testing.T) {
	r := newRig(t)
	r.fake.mu.Lock()
	r.notReady = "it has no live peer"
	r.fake.mu.Unlock()
	r.server.Feed.Batch(client.Batch{Height: 1})
	for _, cursor := range []string{client.FromNow, "another-0", r.server.Feed.cursor(1)} {
		s, err := r.client.StreamBodies(t.Context(), client.Filter{}, cursor)
		if err == nil {
			s.Close()
			t.Fatalf("it opened a stream from %q", cursor)
		}
		wantProblem(t, err, 503, core.CodeNotReady)
	}
	if _, events := r.send("GET", "/v1/stream?cursor="+r.server.Feed.cursor(0), nil); !strings.Contains(string(events), "event: batch") {
		t.Errorf("a reader that was behind got %q", events)
	}
	if resp, _ := r.send("GET", "/v1/stream", nil, "Last-Event-ID", "another-0"); resp.StatusCode != http.StatusOK {
		t.Errorf("a browser that reconnects got %s", resp.Status)
	}
}

func TestStreamsEndOnlyOnceABuilderIsNeitherReadyNorCovering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := new(fake)
		s := &Server{Config: Config{Node: node, Feed: NewFeed()}, streams: edge.NewPool(1)}
		s.streams.Enter(fair.Source{}, 1, nil)
		serving := s.watchForStalls(t.Context())()
		time.Sleep(time.Minute)
		node.mu.Lock()
		node.notReady = "it is catching up"
		node.mu.Unlock()
		for range 10 {
			time.Sleep(stallCheck)
			s.Feed.Covered(77, []*set.Segment{newSegment(3, 0, 1)})
		}
		if serving.Err() != nil {
			t.Error("they ended while it was ready, or covering")
		}
		if time.Sleep(stallPatience + 2*stallCheck); serving.Err() == nil {
			t.Error("they go on")
		}
	})
}
