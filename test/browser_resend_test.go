package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// stalledRelay holds the requests of one method until it is let go. It then tells its network, or hangs up on a submission.
func stalledRelay(t *testing.T, method string) (url string, holding <-chan struct{}, letGo func(), sent <-chan []byte) {
	stall, letGo := context.WithCancel(t.Context())
	held, bodies := make(chan struct{}, 100), make(chan []byte, 100)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "*")
		if r.Method == method {
			held <- struct{}{}
			<-stall.Done()
		}
		if r.Method == http.MethodPost {
			body, _ := io.ReadAll(r.Body)
			bodies <- body
			panic(http.ErrAbortHandler)
		}
		fmt.Fprintf(w, `{"network": "%v"}`, devnet.genesis.Network())
	}))
	t.Cleanup(relay.Close)
	return relay.URL, held, letGo, bodies
}

func awaitHold(ctx context.Context, t *testing.T, holding <-chan struct{}) {
	select {
	case <-holding:
	case <-ctx.Done():
		t.Fatal("the page asked the relay nothing")
	}
}

// sendWith sets a field of a document's form, and sends it.
func sendWith(ctx context.Context, t *testing.T, document, field, value string) {
	await(ctx, t, fmt.Sprintf(`(%[1]s.forms[0].elements.%s.value = %q, %[1]s.forms[0].requestSubmit(), true)`, document, field, value))
}

// afterFailure returns the line that follows one of the page's failures. Another click's lines may come after it.
func afterFailure(ctx context.Context, t *testing.T, failures int) []byte {
	await(ctx, t, fmt.Sprint(`all("ol")[0].textContent.split("Failed:").length > `, failures))
	next := fmt.Sprintf(`[...document.querySelectorAll("li")].filter(line => line.textContent.startsWith("Failed:"))[%d].nextElementSibling.textContent`, failures-1)
	return []byte(fixture.Must(chromedp.Run(ctx, chromedp.Evaluate[string](next))))
}

func openOnAnEnd(t *testing.T, state string) (ctx context.Context, relay string) {
	end := make(chan struct{})
	close(end)
	ctx, _ = openOnAnEnding(t, state, end)
	return ctx, fixture.Must(chromedp.Run(ctx, chromedp.Evaluate[string](`document.forms[0].elements.relay.value`)))
}

func TestAPageOnAnAllowedOriginCallsNoResendSafeOnceThePaymentHasEnded(t *testing.T) {
	for state, want := range map[string]string{"included": "You have already paid this", "expired": "would make a new payment"} {
		t.Run(state, func(t *testing.T) {
			ctx, relay := openOnAnEnd(t, state)
			stalled, holding, letGo, _ := stalledRelay(t, http.MethodPost)
			sendWith(ctx, t, "document", "relay", stalled)
			awaitHold(ctx, t, holding)
			sendWith(ctx, t, "document", "relay", relay)
			await(ctx, t, `all("ol")[0].textContent.includes("that is final") || `+believeTheExpiry)
			letGo()
			wantSaid(t, afterFailure(ctx, t, 1), want)
		})
	}
}

func TestAPageOnAnAllowedOriginSignsNothingThatAnotherPagePaidWhileItWaited(t *testing.T) {
	ctx, relay := openOnAnEnd(t, "included")
	stalled, holding, letGo, sent := stalledRelay(t, http.MethodGet)
	sendWith(ctx, t, "document", "relay", stalled)
	awaitHold(ctx, t, holding)

	await(ctx, t, `(document.body.append(Object.assign(document.createElement("iframe"), {src: location.href})), true)`)
	await(ctx, t, `frames[0].document.forms[0]?.hidden === false`)
	await(ctx, t, `(new FormData(document.forms[0]).forEach((value, name) => (frames[0].document.forms[0].elements[name].value = value)), true)`)
	sendWith(ctx, t, "frames[0].document", "relay", relay)
	await(ctx, t, `frames[0].document.querySelector("ol").textContent.includes("that is final")`)

	letGo()
	if wantSaid(t, afterFailure(ctx, t, 1), "You have already paid this"); len(sent) > 0 {
		t.Error("the click that waited signed a second payment")
	}
}

// Two tabs that wait for one paused relay hear from it at once, and each sees the other's localStorage a moment late.
func TestAPageOnAnAllowedOriginSignsNothingThatAnotherPageSignsAtTheSameMoment(t *testing.T) {
	ctx, _ := openOnAnEnd(t, "included")
	stalled, holding, letGo, sent := stalledRelay(t, http.MethodGet)
	sendWith(ctx, t, "document", "relay", stalled)
	awaitHold(ctx, t, holding)

	// The other page's localStorage is its own, so none of its writes has come yet.
	await(ctx, t, `(document.body.append(Object.assign(document.createElement("iframe"), {src: location.href})), true)`)
	await(ctx, t, `frames[0].document.forms[0]?.hidden === false`)
	await(ctx, t, `Boolean(Object.defineProperty(frames[0], "localStorage", {value: sessionStorage}) && Object.assign(sessionStorage, {seed: localStorage.seed, nonce: 5}))`)
	await(ctx, t, `(new FormData(document.forms[0]).forEach((value, name) => (frames[0].document.forms[0].elements[name].value = value)), true)`)
	await(ctx, t, `(addEventListener("storage", event => event.stopImmediatePropagation(), true), true)`)
	silent, _, _, first := stalledRelay(t, "")
	sendWith(ctx, t, "frames[0].document", "relay", silent)
	await(ctx, t, `frames[0].document.querySelector("ol").textContent.includes("Failed")`)

	letGo()
	if wantSaid(t, afterFailure(ctx, t, 1), "sends the same item"); len(sent) > 0 {
		t.Fatal("both pages signed a payment")
	}
	sendWith(ctx, t, "document", "relay", stalled)
	if afterFailure(ctx, t, 2); !bytes.Equal(<-sent, <-first) {
		t.Error("the resend is another payment")
	}
}

func TestAPageOnAnAllowedOriginKnowsAPaymentWhoseRecipientsAreInAnotherOrder(t *testing.T) {
	ctx, _ := openOnAnEnd(t, "included")
	silent, _, _, sent := stalledRelay(t, "")
	a, b := strings.Repeat("0a", 32), strings.Repeat("0b", 32)
	await(ctx, t, fmt.Sprintf(`(all("[name=relay]")[0].value = %q, true)`, silent))
	sendWith(ctx, t, "document", "target", b+" "+a)
	afterFailure(ctx, t, 1)
	sendWith(ctx, t, "document", "target", a+" "+b)
	afterFailure(ctx, t, 2)
	if len(sent) < 2 {
		t.Fatalf("two clicks sent %d bundles", len(sent))
	}
	for first := <-sent; len(sent) > 0; {
		if !bytes.Equal(<-sent, first) {
			t.Fatal("the second click signed another payment")
		}
	}
}
