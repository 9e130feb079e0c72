package app

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestACheckIsAskedAgainIfTheApplicationClosesAKeptConnection(t *testing.T) {
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1) == 2 {
			panic(http.ErrAbortHandler)
		}
		if body, _ := io.ReadAll(r.Body); string(body) == "an item" {
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer server.Close()
	s := NewSocket("")
	defer s.Close()
	s.transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
	}
	for call := range 2 {
		if _, err := s.Check(t.Context(), []byte("an item")); err != nil {
			t.Errorf("call %d: %v", call, err)
		}
	}
}
