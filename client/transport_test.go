package client

import (
	"errors"
	"io"
	"net/http"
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
