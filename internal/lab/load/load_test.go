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

// forgetful is a relay that has no story, and takes a tick to hear that from the builders too. It refuses the first question about each item, or all.
type forgetful struct {
	asked    *sync.Map
	stubborn bool
}

func (f forgetful) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(500 * time.Millisecond)
	w := httptest.NewRecorder()
	w.Header().Set("Content-Type", "application/problem+json")
	status, code := http.StatusServiceUnavailable, "not_ready"
	if _, again := f.asked.LoadOrStore(r.URL.Path, true); again && !f.stubborn {
		status, code = http.StatusNotFound, "not_found"
	}
	w.WriteHeader(status)
	_, err := fmt.Fprintf(w, `{"type": "urn:tidewater:problem:%s", "status": %d, "code": %[1]q, "retry_after_ms": 100}`, code, status)
	return w.Result(), err
}

// askLongAfter returns the stories that were recorded, how many were asked for, and how long that took.
func askLongAfter(t *testing.T, relays forgetful, every int) (stories []record.Story, asked int, took time.Duration) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		plan := fixture.Must(scenario.Parse([]byte(`name = "old"
network = {relays = 4, builders = 1, rated_items_per_s = 200, block_interval = "2s"}
load = [{until = "60s", items_per_s = 200, senders = 1, lifetime = ["30s", "30s"]}]
`)))
		relay := client.NewNode("http://relay.test", &http.Client{Transport: relays})
		g := &Generator{
			Plan: plan, Items: scenario.NewItems(plan, item.Network{}, [32]byte{}), Client: func(genesis.Node) *client.Node { return relay },
			Clock: record.NewClock(item.TimeOf(time.Now())), Recorder: record.NewRecorder(record.Run{}, record.Machine{}), accepted: slices.Collect(plan.Sends()),
		}
		time.Sleep(30 * time.Minute)
		began := time.Now()
		g.AskStories(t.Context(), every)
		stories, asked, took = g.Recorder.Finish(g.Clock.Now()).Stories, (len(g.accepted)+every-1)/every, time.Since(began)
	})
	return stories, asked, took
}

func TestAskingForEveryOldStoryTakesFarLessTimeThanTheLoad(t *testing.T) {
	stories, asked, took := askLongAfter(t, forgetful{asked: new(sync.Map)}, 1)
	if told := len(slices.DeleteFunc(stories, func(s record.Story) bool { return s.State == record.Withheld })); took > 15*time.Second || told != asked {
		t.Errorf("%d stories of %d took %v", told, asked, took)
	}
}

func TestAnOldStoryThatIsRefusedThroughoutReachesTheAudit(t *testing.T) {
	stories, asked, _ := askLongAfter(t, forgetful{asked: new(sync.Map), stubborn: true}, 1000)
	if withheld := len(slices.DeleteFunc(stories, func(s record.Story) bool { return s.State != record.Withheld })); withheld != asked {
		t.Errorf("%d stories of %d are recorded as withheld", withheld, asked)
	}
}
