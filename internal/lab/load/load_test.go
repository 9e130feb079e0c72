package load

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/record"
	"github.com/tidewater-chain/tidewater/internal/lab/scenario"
	"github.com/tidewater-chain/tidewater/item"
)

// forgetful is a relay that has no story, and takes a tick to hear that from the builders too. It refuses the first question about each item.
type forgetful struct{ asked *sync.Map }

func (f forgetful) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(500 * time.Millisecond)
	w := httptest.NewRecorder()
	w.Header().Set("Content-Type", "application/problem+json")
	status, code := http.StatusServiceUnavailable, "not_ready"
	if _, again := f.asked.LoadOrStore(r.URL.Path, true); again {
		status, code = http.StatusNotFound, "not_found"
	}
	w.WriteHeader(status)
	_, err := fmt.Fprintf(w, `{"type": "urn:tidewater:problem:%s", "status": %d, "code": %[1]q, "retry_after_ms": 100}`, code, status)
	return w.Result(), err
}

func TestAskingForEveryOldStoryTakesFarLessTimeThanTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := fixture.Must(scenario.Parse([]byte(`name = "old"
network = {relays = 4, builders = 1, rated_items_per_s = 200, block_interval = "2s"}
load = [{until = "60s", items_per_s = 200, senders = 1, lifetime = ["30s", "30s"]}]
`)))
		relay := client.NewNode("http://relay.test", &http.Client{Transport: forgetful{new(sync.Map)}})
		g := &Generator{
			Plan: plan, Items: scenario.NewItems(plan, item.Network{}, [32]byte{}), Client: func(genesis.Node) *client.Node { return relay },
			Clock: record.NewClock(item.TimeOf(time.Now())), Recorder: record.NewRecorder(record.Run{}, record.Machine{}), accepted: slices.Collect(plan.Sends()),
		}
		time.Sleep(30 * time.Minute)
		began := time.Now()
		g.AskStories(t.Context(), 1)
		if took, told := time.Since(began), len(g.Recorder.Finish(g.Clock.Now()).Stories); took > 15*time.Second || told != len(g.accepted) {
			t.Errorf("%d stories of %d took %v", told, len(g.accepted), took)
		}
	})
}
