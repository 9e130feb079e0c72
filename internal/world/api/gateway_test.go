package api

import (
	"bytes"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/core/fair"
	"github.com/tidewater-chain/tidewater/item"
)

var behindProxy = Gateway{Proxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32"), netip.MustParsePrefix("10.0.0.0/8")}, CustomerHeader: "X-Customer"}

func (r *rig) sendItem(body item.Body, headers ...string) (*http.Response, []byte) {
	return r.send("POST", "/v1/items", bytes.NewReader(slices.Concat(body, item.Body(proofOf(body)))), headers...)
}

func (r *rig) lastSource() (from fair.Source) {
	r.change(func() { from = r.sources[len(r.sources)-1] })
	return from
}

func sourceAt(address string) fair.Source {
	return fair.SourceOf(netip.MustParseAddr(address).AsSlice())
}

func TestAClientIsTheLastHopThatIsNoProxy(t *testing.T) {
	for lines, want := range map[string]string{
		"":                            "127.0.0.1",
		"192.0.2.1":                   "192.0.2.1",
		"198.51.100.9, 192.0.2.1":     "192.0.2.1",
		"198.51.100.9|192.0.2.1":      "192.0.2.1",
		"10.0.0.7,192.0.2.1|10.1.1.1": "192.0.2.1",
		"10.0.0.7, 10.1.1.1":          "10.0.0.7",
		"192.0.2.1:4711":              "192.0.2.1",
		"::ffff:192.0.2.1":            "192.0.2.1",
		"[2001:db8::1]:4711":          "2001:db8::1",
		"198.51.100.9, unknown":       "127.0.0.1",
	} {
		if got, _ := behindProxy.clientOf(http.Header{"X-Forwarded-For": strings.Split(lines, "|")}, sourceAt("127.0.0.1")); got != sourceAt(want) {
			t.Errorf("%q: got %v, want %s", lines, got, want)
		}
	}
}

func TestOnlyATrustedProxyIsBelieved(t *testing.T) {
	r := newRig(t, func(s *Server) { s.Gateway = Gateway{Proxies: behindProxy.Proxies[1:], CustomerHeader: "X-Customer"} })
	resp, _ := r.sendItem(newBody(), "X-Forwarded-For", "192.0.2.1", "X-Customer", "alice")
	if got := r.lastSource(); got != sourceAt("127.0.0.1").In(core.Newcomer) || resp.Header.Get("RateLimit") != "" {
		t.Errorf("the source is %v, and with no quota the headers are %v", got, resp.Header)
	}
	_, err := r.client.Seal(t.Context(), client.SealRequest{})
	wantProblem(t, err, 403, codeNotOwner)
}

func TestAClientsStandingIsItsOwnOnAProxysConnection(t *testing.T) {
	for _, header := range []string{"X-Forwarded-For", "X-Customer"} {
		r, repeated := newRig(t, func(s *Server) { s.Gateway = behindProxy }), newBody()
		var honest fair.Source
		for range 3 {
			r.sendItem(newBody(), header, "192.0.2.1")
			honest = r.lastSource()
			r.sendItem(repeated, header, "192.0.2.2")
		}
		if spammer := r.lastSource(); honest != honest.In(core.Proven) || spammer != spammer.In(core.Wasteful) || honest.In(0) == spammer.In(0) {
			t.Errorf("by %s, the honest client is %v, and the spammer %v", header, honest, spammer)
		}
	}
}

func TestRateLimitTellsWhatTheQuotaDoes(t *testing.T) {
	r := newRig(t, func(s *Server) {
		s.Gateway = behindProxy
		s.Gateway.Quota, s.Gateway.Quotas = 0.3, map[string]float64{"small": 0.1, "free": 0}
	})
	for _, name := range []string{"alice", "bob", "small"} { // so that no window ends, however slow the host
		r.server.accounts.of(sourceOfCustomer(name)).quota.take(time.Now().Add(time.Hour), 0, 1)
	}
	busy := core.Refuse(core.CodeRelayBusy, "try again")
	for i, step := range []struct {
		customer    string
		refusal     error
		status      int
		code        core.Code
		limit, left int
	}{
		{"alice", nil, 200, "", 3, 2},
		{"alice", busy, 429, core.CodeRelayBusy, 3, 2},
		{"alice", core.Reject(core.CodeBadProof, "prove it again"), 422, core.CodeBadProof, 3, 1},
		{"alice", nil, 200, "", 3, 0},
		{"alice", nil, 429, codeOverQuota, 3, 0},
		{"bob", nil, 200, "", 3, 2},
		{"small", nil, 200, "", 1, 0},
		{"small", nil, 429, codeOverQuota, 1, 0},
	} {
		r.change(func() { r.refusal = step.refusal })
		resp, answer := r.sendItem(newBody(), "X-Customer", step.customer, "X-Forwarded-For", fmt.Sprint("192.0.2.", i))
		wantAnswer(t, resp, answer, step.status, step.code)
		if h := resp.Header; h.Get("RateLimit-Policy") != fmt.Sprintf(`"items";q=%d;w=10`, step.limit) || !strings.HasPrefix(h.Get("RateLimit"), fmt.Sprintf(`"items";r=%d;t=`, step.left)) {
			t.Errorf("step %d: the headers are %v, want %d left of %d", i, h, step.left, step.limit)
		}
	}
	if resp, _ := r.sendItem(newBody(), "X-Customer", "free"); resp.Header.Get("RateLimit") != "" || r.submits.Load() != 5 {
		t.Errorf("a customer with no limit got %v, and the relay %d submissions in all", resp.Header, r.submits.Load())
	}
	for items, code := range map[int]core.Code{3: codeOverQuota, 4: codeOversized} {
		conn := r.dial()
		must(fmt.Fprintf(conn, "POST /v1/bundles?items=%d HTTP/1.1\r\nHost: relay\r\nX-Customer: bob\r\nExpect: 100-continue\r\nContent-Length: 140000\r\n\r\n", items))(t)
		resp, answer := conn.answer()
		wantAnswer(t, resp, answer, statusOf(&core.Refusal{Code: code}), code)
	}
}

func TestAQuotaIsWholeAgainWhenItsWindowEnds(t *testing.T) {
	var q quota
	began := time.Now()
	ends, _ := q.take(began, 5, 5)
	if used, left := q.settle(began.Add(time.Second), ends, 0); used != 5 || left != QuotaWindow-time.Second {
		t.Errorf("after a second, %d are used for %v more", used, left)
	}
	if _, ok := q.take(ends.Add(-1), 1, 5); ok {
		t.Error("a sixth item fits")
	}
	if _, ok := q.take(ends, 5, 5); !ok {
		t.Error("the next window is not whole")
	}
	if used, _ := q.settle(ends, ends, 5); used != 5 {
		t.Errorf("a late refusal has left %d used in the next window", used)
	}
}

func TestLivenessWatchesTheLoop(t *testing.T) {
	var busy atomic.Int64
	r := newRig(t, func(s *Server) { s.BusyFor = func() time.Duration { return time.Duration(busy.Load()) } })
	busy.Store(int64(stuckAfter - 1))
	must(0, r.client.Live(t.Context()))(t)
	busy.Add(1)
	wantProblem(t, r.client.Live(t.Context()), 503, codeTimeout)
}

func TestNoAnswerSaysWhereTheNodesFilesAre(t *testing.T) {
	const reason, want = "open /srv/alice/relay/log: dial /run/alice/prover.sock", "open relay/log: dial prover.sock"
	r := newRig(t, func(s *Server) {
		s.private = withoutFolders([]string{"/srv/alice/relay/", "/run/alice/prover.sock", ""})
	})
	r.change(func() { r.notReady, r.refusal = reason, core.Refuse(core.CodeDisk, reason) })
	status := must(r.client.Status(t.Context()))(t)
	for _, got := range []string{status.NotReady, client.AsProblem(r.client.Ready(t.Context())).Detail, client.AsProblem(r.submitGood()).Detail} {
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
