package client

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

func TestAnItemThatAProxySentTwiceIsNotToldAsNotAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := walletOf(t)
		first, second, taken := says(accepted), knows(rejection(422, "declined"), nil), false
		w.relays = nodesOf(transport(func(req *http.Request) (*http.Response, error) {
			if lost, err := first.RoundTrip(req); err == nil {
				taken = lost.StatusCode < http.StatusMultipleChoices
				_ = lost.Body.Close()
			}
			return second.RoundTrip(req)
		}))
		_, err := w.Submit(t.Context(), s)
		if !taken {
			t.Fatal("the first relay did not accept the item")
		}
		knownbug.Expect(t, 791, err != nil && !errors.Is(err, ErrUndecided), "a relay has the item, and the wallet says: %v", err)
	})
}
