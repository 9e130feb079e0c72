package mirror

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/api"
	"github.com/tidewater-chain/tidewater/item"
)

// A scriptedRelay answers with a code. With none, it never takes the connection.
type scriptedRelay struct {
	code  string
	asked int
}

func (r *scriptedRelay) RoundTrip(req *http.Request) (*http.Response, error) {
	if r.code == "" || req.Context().Err() != nil {
		<-req.Context().Done()
		return nil, req.Context().Err()
	}
	r.asked++
	httptrace.ContextClientTrace(req.Context()).GotConn(httptrace.GotConnInfo{})
	problem := fmt.Sprintf(`{"type": "urn:tidewater:problem:%[1]s", "code": %[1]q, "status": 503}`, r.code)
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(strings.NewReader(problem))}, nil
}

func TestASubmissionGetsPastARelayThatIsDeadOrUnwell(t *testing.T) {
	for code, tries := range map[string]int{"": 1, "disk_failing": 2, "removed": 2} {
		synctest.Test(t, func(t *testing.T) {
			m := &Mirror{upstreams: &upstreams{}}
			m.Genesis, m.Relays = &genesis.Genesis{}, []string{"first", "second"}
			p, well := newPasser(m), &scriptedRelay{code: "pool_full"}
			for i, r := range p.order(fair.Source{}, item.ID{}) {
				r.Node = client.NewNode("relay", &http.Client{Transport: []*scriptedRelay{{code: code}, well}[i]})
			}
			for range tries {
				_, _ = p.Pass(t.Context(), api.Passed{Bodies: []item.Body{fixture.Must(item.Item{Kind: item.Transaction}.Encode())}})
			}
			if well.asked != 1 {
				t.Errorf("beside a relay that says %q, the other was asked %d times in %d tries", code, well.asked, tries)
			}
		})
	}
}
