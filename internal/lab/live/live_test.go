package live

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/item"
)

const relay, builder = 0, 1

// answers stands for a node. A status of 0 is a connection that breaks.
type answers func(*http.Request) (status int, body string)

func (a answers) RoundTrip(r *http.Request) (*http.Response, error) {
	if trace := httptrace.ContextClientTrace(r.Context()); trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{})
	}
	status, body := a(r)
	if status == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	w := httptest.NewRecorder()
	if code := map[int]string{404: "not_found", 503: "not_ready"}[status]; code != "" {
		w.Header().Set("Content-Type", "application/problem+json")
		body = fmt.Sprintf(`{"status": %d, "type": "urn:tidewater:problem:%[2]s", "code": %[2]q}`, status, code)
	}
	w.WriteHeader(status)
	_, err := w.WriteString(body)
	return w.Result(), err
}

func hangsUp(*http.Request) (int, string) { return 0, "" }

type killed struct{}

func (killed) Running() bool { return false }
func (killed) Kill()         {}
func (killed) Start() error  { return nil }

// pageOf has a relay that hangs up, and a builder.
func pageOf(ofBuilder answers) *Page {
	p := fixture.Must(New(fixture.NewChain(1, 1, time.Second).Genesis, []string{"relay", "builder"}, []Process{killed{}, killed{}}))
	for id, node := range []answers{relay: hangsUp, builder: ofBuilder} {
		p.nodes[id] = client.NewNode("node", &http.Client{Transport: node})
	}
	p.state.Nodes[builder].Ready = true
	return p
}

// finalAfter is a builder that has every item in a batch, which takes some time to be witnessed.
func finalAfter(stall time.Duration) answers {
	began := time.Now()
	return func(r *http.Request) (int, string) {
		id := strings.TrimPrefix(r.URL.Path, "/v1/items/")
		if r.Method == http.MethodGet {
			return 200, fmt.Sprintf(`{"id": %q, "state": "undecided"}`, id)
		}
		var asked struct{ Items []struct{ Body string } }
		fixture.Must(0, json.NewDecoder(r.Body).Decode(&asked))
		body := item.Body(fixture.Must(text.Hex(asked.Items[0].Body)))
		fate := client.Fate{ID: body.ID(), State: client.StatePending, Expiry: body.Expiry()}
		if time.Since(began) > stall {
			fate.State, fate.Final, fate.Height = client.StateIncluded, true, 7
		}
		return 200, string(fixture.Must(json.Marshal(client.Fates{Items: []client.Fate{fate}})))
	}
}

func TestAnItemThatIsLongInBecomingFinalHasNotExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pageOf(finalAfter(5 * time.Minute))
		if p.trace(t.Context(), fixture.Must(p.newItem()).Body); p.state.Fates != (fates{Arrived: 1}) {
			t.Errorf("it counts %+v", p.state.Fates)
		}
	})
}

func TestAnItemWhoseRelayGivesNoAnswerIsFollowedToItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pageOf(finalAfter(5 * time.Minute))
		ctx, stop := context.WithTimeout(t.Context(), 6*time.Minute)
		defer stop()
		p.requests <- relay
		p.followItems(ctx)
		if f := p.state.Followed; f.Refused || f.Story == nil || f.Story.State != client.StateIncluded || f.Story.Height != 7 {
			t.Errorf("it shows %+v, with the story %+v", f, f.Story)
		}
	})
}

// net/http sends again when a kept connection breaks, and tells only how the last try ended.
func TestAnItemIsRefusedOnlyIfNoTryMayHaveReachedItsRelay(t *testing.T) {
	for _, c := range []struct {
		connections, status int
		refused             bool
	}{{0, 0, true}, {1, 0, false}, {1, 503, true}, {2, 503, false}} {
		p, f := pageOf(hangsUp), &followed{Relay: relay}
		p.nodes[relay] = client.NewNode("node", &http.Client{Transport: resends{c.connections, c.status}})
		if p.send(t.Context(), f); f.Refused != c.refused {
			t.Errorf("%+v: it shows %+v", c, f)
		}
	}
}

// resends is a request whose last try gets a status, or with 0 finds the port closed.
type resends struct{ connections, status int }

func (s resends) RoundTrip(r *http.Request) (*http.Response, error) {
	for try := 1; try <= s.connections; try++ {
		if answer, err := answers(func(*http.Request) (int, string) { return s.status, "" }).RoundTrip(r); err == nil && try == s.connections {
			return answer, nil
		}
	}
	return nil, syscall.ECONNREFUSED
}

func TestANodeThatWasStartedByHandIsNotDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pageOf(func(*http.Request) (int, string) { return 200, `{"ready": true}` })
		p.state.Waits = []delay{{At: now()}}
		ctx, stop := context.WithCancel(t.Context())
		var surveying sync.WaitGroup
		defer surveying.Wait()
		defer stop()
		surveying.Go(func() { p.survey(ctx) })
		time.Sleep(window + 2*surveyInterval)
		p.update(func(s *state) {
			if !s.Nodes[relay].Down || s.Nodes[builder].Down || !s.Nodes[builder].Ready || len(s.Waits) > 0 {
				t.Errorf("it shows %+v, and the old waits %v", s.Nodes, s.Waits)
			}
		})
	})
}

func TestASearchDeniesOnlyWhatABuilderHasLookedFor(t *testing.T) {
	pending := fmt.Sprintf(`{"items": [{"id": "%v"}]}`, item.ID{1})
	for _, c := range []struct {
		byID, lists int
		pool        string
		want        int
	}{{404, 200, `{}`, 404}, {404, 200, pending, 200}, {503, 200, `{}`, 503}, {404, 503, `{}`, 503}, {0, 0, `{}`, 503}} {
		p := pageOf(func(r *http.Request) (int, string) {
			switch r.URL.Path {
			case "/v1/pool":
				return c.lists, c.pool
			case "/v1/items":
				return c.lists, `{}`
			}
			return c.byID, ""
		})
		w := httptest.NewRecorder()
		if p.getSearch(w, httptest.NewRequest("GET", fmt.Sprint("/search?q=", item.Hash{2}), nil)); w.Code != c.want {
			t.Errorf("%+v: the page gets %d, %s", c, w.Code, w.Body)
		}
	}
}

func TestThePageTellsOfAHaltUntilANodeSeesTheChainGoOn(t *testing.T) {
	status := `{"chain": {"halt": {"for_ms": 9000, "waits_for": "builders", "detail": "1 of 4"}}}`
	p := pageOf(func(*http.Request) (int, string) { return 200, status })
	if p.visit(t.Context(), builder, &reading{}); !strings.Contains(p.state.Halt, "stood for 9s, and waits for builders: 1 of 4") {
		t.Errorf("in a halt the page says %q", p.state.Halt)
	}
	status = `{"chain": {}}`
	if p.visit(t.Context(), builder, &reading{}); p.state.Halt != "" {
		t.Errorf("after the halt the page says %q", p.state.Halt)
	}
}
