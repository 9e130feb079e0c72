package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// An untraced transport tells httptrace nothing, as net/http's own does in a browser. It delivers each request, and loses the answer.
type untraced struct{}

func (untraced) RoundTrip(req *http.Request) (*http.Response, error) {
	_, _ = io.Copy(io.Discard, req.Body)
	return nil, io.ErrUnexpectedEOF
}

func TestASubmissionThatAnyTransportHasReadIsUndecided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := walletOf(t)
		w.relays = []*Node{NewNode("relay", &http.Client{Transport: untraced{}})}
		if _, err := w.Submit(t.Context(), s); !errors.Is(err, ErrUndecided) {
			t.Errorf("the relay has had the item, and the wallet says that none has: %v", err)
		}
	})
}

func TestAWalletForAnotherKeyKeepsItsUploadTime(t *testing.T) {
	w, _ := walletOf(t)
	if w.UploadTime = time.Minute; w.WithKey(item.NewKey([32]byte{2})).UploadTime != time.Minute {
		t.Fail()
	}
}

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
