package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// A narrow relay holds each submission for a second, and refuses those beyond its room once they are uploaded.
type narrow struct {
	room          int64
	busy, uploads atomic.Int64
}

func (n *narrow) RoundTrip(req *http.Request) (*http.Response, error) {
	n.uploads.Add(1)
	sent, _ := io.ReadAll(req.Body)
	status, answer := refused.Status, any(refused)
	defer n.busy.Add(-1)
	if n.busy.Add(1) <= n.room {
		time.Sleep(time.Second)
		status, answer = http.StatusOK, Story{ID: item.Body(sent).ID()}
	}
	body, err := json.Marshal(answer)
	return &http.Response{StatusCode: status, Body: io.NopCloser(bytes.NewReader(body)), Request: req}, err
}

func TestAWalletSendsAsFastAsItsRelayTakesAndWastesFewUploads(t *testing.T) {
	const items = 5000
	for room, within := range map[int64]time.Duration{60: 100 * time.Second, 300: 25 * time.Second, items: 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			relay, began := &narrow{room: room}, time.Now()
			w, _ := NewWallet(network, item.NewKey([32]byte{1}), NewNode("relay", &http.Client{Transport: relay}))
			var all sync.WaitGroup
			for nonce := range uint64(items) {
				body, _ := item.Item{Kind: item.Transaction, Nonce: nonce, Expiry: item.TimeOf(began.Add(item.MaxLifetime))}.Encode()
				all.Go(func() {
					if _, err := w.Submit(t.Context(), Submission{Body: body}); err != nil {
						t.Error(err)
					}
				})
			}
			all.Wait()
			if took, uploads := time.Since(began), relay.uploads.Load(); took > within || uploads > items*1.25 {
				t.Errorf("with room for %d, it took %v and %d uploads", room, took, uploads)
			}
		})
	}
}

func TestAnItemThatGetsNoTurnIsKnownNotToBeSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay := says(accepted)
		w, s := walletOf(t, relay)
		for range firstWindow {
			<-w.window.places
		}
		if _, err := w.Submit(t.Context(), s); err == nil || errors.Is(err, ErrUndecided) || len(relay.posts) > 0 {
			t.Errorf("after %d uploads: %v", len(relay.posts), err)
		}
	})
}

func TestAWindowRecoversFromAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindow()
		for range firstWindow {
			w.enter(t.Context(), 0)
			w.narrow()
		}
		time.Sleep(wariness + time.Second)
		for range 2 * firstWindow {
			for w.leave(true); w.enter(t.Context(), 0); {
			}
		}
		if w.size < firstWindow {
			t.Errorf("it has %d places", w.size)
		}
	})
}

func TestItemsThatPayTooLittleHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := walletOf(t, says(&Problem{Status: 429, Type: problemType + "fee_too_low", Code: "fee_too_low", RetryAfterMs: 1000}))
		var waiting sync.WaitGroup
		waiting.Go(func() { _, _ = w.Submit(t.Context(), s) })
		if synctest.Wait(); len(w.window.places) != firstWindow {
			t.Errorf("between its tries, %d places are free", len(w.window.places))
		}
		waiting.Wait()
	})
}

// A rotation is a balancer of four relays, of which only the last has the earlier item. It may read each upload before it asks a relay.
type rotation struct {
	buffers           bool
	requests, uploads int
}

func (r *rotation) RoundTrip(req *http.Request) (*http.Response, error) {
	if r.requests++; r.requests%4 == 0 {
		return says(accepted).RoundTrip(req)
	}
	if r.buffers || req.Header.Get("Expect") == "" {
		r.uploads++
	} else {
		req.Body = http.NoBody
	}
	return says(&Problem{Status: 429, Type: problemType + "out_of_order", Code: "out_of_order", RetryAfterMs: 1000}).RoundTrip(req)
}

func TestAWalletLooksForTheEarlierItemsRelayOnlyWhileThatIsFree(t *testing.T) {
	for _, buffers := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			balancer, began := &rotation{buffers: buffers}, time.Now()
			w, s := walletOf(t)
			w.relays = []*Node{NewNode("balancer", &http.Client{Transport: balancer}).After(item.ID{1})}
			if _, err := w.Submit(t.Context(), s); err != nil || (time.Since(began) > 0) != buffers || !buffers && balancer.uploads != 1 {
				t.Errorf("%+v, after %v: %v", balancer, time.Since(began), err)
			}
		})
	}
}
