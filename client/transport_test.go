package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestAFollowerLeavesAnHTTP2ConnectionThatHasGoneSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 2*maxSilence)
		defer stop()
		var dials atomic.Int32
		transport := NewNode("builder", nil).http.Transport.(*http.Transport).Clone()
		transport.Proxy, transport.Protocols = nil, new(http.Protocols)
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			dials.Add(1)
			context.AfterFunc(ctx, func() { far.Close() })
			go func() { _, _ = io.Copy(io.Discard, far) }()
			return near, nil
		}
		for range NewNode("builder", &http.Client{Transport: transport}).Follow(ctx, FromNow) {
		}
		if n := dials.Load(); n < 2 {
			t.Errorf("it dialled %d times", n)
		}
	})
}
