package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/client"
)

func TestOnlyAllowedOriginsMayReadAndNoneMayBeTheOwner(t *testing.T) {
	const wallet = "https://wallet.example"
	closed, open := newRig(t), newRig(t, func(s *Server) { s.Origins = []string{wallet} })
	for _, c := range []struct {
		r              *rig
		origin, header string
		allowed        bool
	}{
		{open, wallet, "content-type", true}, {open, wallet, "authorization", false},
		{open, "https://other.example", "content-type", false}, {closed, wallet, "content-type", false},
	} {
		resp, _ := c.r.send("OPTIONS", "/v1/items", nil, "Origin", c.origin, "Access-Control-Request-Method", "POST", "Access-Control-Request-Headers", c.header)
		if got := resp.Header.Get("Access-Control-Allow-Origin"); (got != "") != c.allowed {
			t.Errorf("%s with %s, where %q are allowed: got %q", c.origin, c.header, c.r.server.Origins, got)
		}
	}
	if resp, _ := open.send("GET", "/nothing", nil, "Origin", wallet); resp.Header.Get("Access-Control-Allow-Origin") != wallet {
		t.Error("a page can't read a problem")
	}
}

func TestTheAPIServesTLSWithHTTP2(t *testing.T) {
	lender := httptest.NewUnstartedServer(nil) // of a certificate, and of a client that trusts it and would speak HTTP/2
	lender.EnableHTTP2 = true
	lender.StartTLS()
	defer lender.Close()
	r := newRig(t, func(s *Server) { s.Certificate = func() *tls.Certificate { return &lender.TLS.Certificates[0] } })
	body := newBody()
	must(client.NewNode("https://"+r.addr, lender.Client()).Submit(t.Context(), body, proofOf(body)))(t)
	resp := must(lender.Client().Get("https://" + r.addr + "/v1/batches/11"))(t)
	if resp.Body.Close(); resp.StatusCode != http.StatusOK || resp.ProtoMajor != 2 {
		t.Errorf("got %s over %s", resp.Status, resp.Proto)
	}
	if client.NewNode(r.addr, nil).Live(t.Context()) == nil {
		t.Error("it answers in the clear too")
	}
}

// everywhere claims to listen on every address.
type everywhere struct{ net.Listener }

func (everywhere) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv6unspecified} }

func TestABuilderThatOthersCanReachSealsOnlyWithAToken(t *testing.T) {
	for _, token := range []string{"", "sesame"} {
		config := newRig(t).server.Config
		config.Token, config.Registry = token, prometheus.NewRegistry()
		listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
		ctx, stop := context.WithCancel(t.Context())
		served := make(chan error)
		go func() { served <- New(config).Serve(ctx, everywhere{listener}) }()
		_, err := client.NewNode(listener.Addr().String(), nil).WithToken(token).Seal(ctx, client.SealRequest{})
		if token == "" {
			wantProblem(t, err, 403, codeNotOwner)
		} else if err != nil {
			t.Error(err)
		}
		stop()
		<-served
	}
}
