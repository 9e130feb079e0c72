package client

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/item"
)

func TestOneBuilderThatHidesItsSeatTellsNoNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledgerOf(2, 4, 0)
		w := l.wallet(l)
		s, _ := w.Prove(item.Item{})
		if _, err := w.Submit(t.Context(), s); err != nil || l.paid() != 1 {
			t.Fatalf("the item is not included: %v", err)
		}
		told := func(seat string) State { // while the other three builders are out of reach
			fates, err := l.wallet(seated(seat, l.liar(StateNever)), says(errDown), says(errDown), says(errDown)).Fates(t.Context(), About(s.Body))
			if err != nil {
				t.Fatal(err)
			}
			return fates[0].State
		}
		if named := told("builder 0"); named != StateUnknown {
			t.Fatalf("with the liar's seat named, the item is told as %s", named)
		}
		hidden := told("")
		knownbug.Expect(t, 2374, hidden == StateNever, "an included item is told as %s", hidden)
	})
}

func TestWaitingTakesNoOneRelaysWordThatAnItemIsIncluded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledgerOf(10, 1, 0)
		honest := transport(func(req *http.Request) (*http.Response, error) {
			if strings.HasPrefix(req.URL.Path, "/v1/items/") {
				return reply(req, 404, unknown)
			}
			return l.RoundTrip(req)
		})
		liar := transport(func(req *http.Request) (*http.Response, error) { // it drops what it accepts
			var id item.ID
			if id.UnmarshalText([]byte(strings.TrimPrefix(req.URL.Path, "/v1/items/"))) == nil {
				return reply(req, 200, Story{ID: id, State: StateIncluded, Final: true, Replicated: true, Height: 7})
			}
			return l.liar(StateIncluded).RoundTrip(req)
		})
		w := l.wallet(liar, honest, honest)
		w.Trusted = distinctNodes("own", honest)
		s, _ := w.Prove(item.Item{})
		receipt, err := w.Submit(t.Context(), s)
		if err != nil || len(l.taken) != 0 {
			t.Fatalf("the liar did not take the item: %v", err)
		}
		story, err := w.Wait(within(t, 10*time.Minute), receipt, nil)
		knownbug.Expect(t, 2375, err == nil && l.paid() == 0, "an item that is in no batch is told as %s", story.State)
	})
}
