package bench

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-chain/tidewater/client"
)

func TestTheOwnerWaitsForItsBuildersStreamAndFailsAtAGap(t *testing.T) {
	var requests atomic.Int32
	builder := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "text/event-stream")
		fmt.Fprint(w, "event: gap\ndata: {\"reason\": \"slow\", \"missed\": 1}\n\n")
	}))
	defer builder.Close()
	o := &owner{api: client.NewNode(builder.URL, nil)}
	if err := o.follow(t.Context()); err == nil || !strings.Contains(err.Error(), "has a gap") {
		t.Errorf("want it to read as far as the gap, got %v", err)
	}
}
