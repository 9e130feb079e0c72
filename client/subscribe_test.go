package client

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// opens is a builder that opens a stream at a cursor of three bytes, and falls silent.
func opens(cursor string) transport {
	return func(req *http.Request) (*http.Response, error) {
		rest, end := io.Pipe()
		context.AfterFunc(req.Context(), func() { end.CloseWithError(context.Cause(req.Context())) })
		frames := io.MultiReader(strings.NewReader("\x00\x00\x00\x0a\x05alive\x03"+cursor), rest)
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {FramesType}}, Body: io.NopCloser(frames)}, nil
	}
}

func TestASubscriberHearsEachStreamOpenAndLeavesASilentBuilder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), maxSilence+time.Second)
		defer cancel()
		var opened string
		for event := range Subscribe(ctx, Filter{Heartbeats: true}, FromNow, nodesOf(opens("a-0"), opens("b-0"))...) {
			if event.Alive {
				opened += event.Cursor
			}
		}
		if opened != "a-0b-0" {
			t.Errorf("it heard %q", opened)
		}
	})
}

func TestALongFilterThatNoBuilderTakesIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		tooLong := transport(func(req *http.Request) (*http.Response, error) {
			return reply(req, http.StatusRequestHeaderFieldsTooLarge, "")
		})
		var err error
		for _, err = range Subscribe(ctx, Filter{Recipients: make([]item.Hash, 200)}, FromNow, nodesOf(tooLong, tooLong)...) {
		}
		if err == nil || !strings.Contains(err.Error(), "200 accounts") {
			t.Errorf("got %.200v", err)
		}
	})
}
