package test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

const believeTheExpiry = `[...all("li button")].filter(button => button.textContent.startsWith("I trust it")).map(button => button.click()).length > 0`

func pageText(ctx context.Context) string {
	return fixture.Must(chromedp.Run(ctx, chromedp.Evaluate[string](`document.querySelector("ol").innerText`)))
}

func clearLines(ctx context.Context, t *testing.T) {
	await(ctx, t, `(all("ol")[0].replaceChildren(), true)`)
}

func TestAPageOnAnAllowedOriginForgetsOnePaymentForADoubleClick(t *testing.T) {
	ctx, _ := openOnAnEnd(t, "included")
	silent, _, _, _ := stalledRelay(t, "")
	sendWith(ctx, t, "document", "relay", silent)
	afterFailure(ctx, t, 1)
	sendWith(ctx, t, "document", "amount", "3")
	afterFailure(ctx, t, 2)
	awaitWrites(ctx, t)
	check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.wallet)))
	await(ctx, t, `all("li button").length == 2`)
	at := fixture.Must(chromedp.Run(ctx, chromedp.Evaluate[[]float64](`{
		const button = document.querySelector("li button");
		button.scrollIntoView({block: "nearest"});
		document.body.style.minHeight = "200vh"; // so that the page does not scroll as it shrinks
		const box = button.getBoundingClientRect();
		addEventListener("click", click => (window.hit ??= []).push(click.target.tagName), true);
		[box.x + box.width / 2, box.y + box.height / 2]
	}`)))
	for count := range 2 {
		check(t, chromedp.Do(ctx, chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(count+1))))
	}
	await(ctx, t, `window.hit?.join() == "BUTTON,BUTTON"`) // the second line has slid under the pointer
	if left := strings.Count(pageText(ctx), "An earlier payment"); left != 1 {
		t.Errorf("%d of two payments are left", left)
	}
}

func TestAPageOnAnAllowedOriginKeepsEachNetworksPaymentsApart(t *testing.T) {
	ctx, relay := openOnAnEnd(t, "included")
	sendWith(ctx, t, "document", "relay", relay)
	await(ctx, t, `all("ol")[0].textContent.includes("It is paid")`)
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		fmt.Fprint(w, `{"network": "0102030405060708"}`)
	}))
	defer other.Close()
	clearLines(ctx, t)
	await(ctx, t, `(sessionStorage.prover = all("[name=prover]")[0].value, all("[name=prover]")[0].value = "`+noBuilder+`", true)`)
	sendWith(ctx, t, "document", "relay", other.URL)
	await(ctx, t, alreadyPaid+` || all("ol")[0].textContent.includes("Nothing was paid")`)
	if said := pageText(ctx); strings.Contains(said, "already paid") {
		t.Fatalf("on another network it says:\n%s", said)
	}
	await(ctx, t, `(all("[name=prover]")[0].value = sessionStorage.prover, true)`)
	wantNoNewPayment(ctx, t, relay)
}

func wantNoNewPayment(ctx context.Context, t *testing.T, relay string) {
	t.Helper()
	clearLines(ctx, t)
	sendWith(ctx, t, "document", "relay", relay)
	await(ctx, t, alreadyPaid+` || all("ol")[0].textContent.includes("has item")`)
	if said := pageText(ctx); strings.Contains(said, "has item") {
		t.Fatalf("a plain Send paid again:\n%s", said)
	}
}

func TestAPageOnAnAllowedOriginRemembersAPaymentThoughItsSecondFails(t *testing.T) {
	ctx, relay := openOnAnEnd(t, "included")
	sendWith(ctx, t, "document", "relay", relay)
	await(ctx, t, `all("ol")[0].textContent.includes("It is paid")`)
	repeatAt := func(relay string) {
		await(ctx, t, fmt.Sprintf(`all("li button").length == 1 && (all("[name=relay]")[0].value = %q, all("li button")[0].click(), true)`, relay))
	}
	sendWith(ctx, t, "document", "relay", noBuilder)
	repeatAt(noBuilder)
	afterFailure(ctx, t, 1)
	wantNoNewPayment(ctx, t, relay)

	clearLines(ctx, t)
	sendWith(ctx, t, "document", "relay", noBuilder)
	repeatAt(relay)
	await(ctx, t, `/has item|Failed/.test(all("ol")[0].textContent)`)
	wantSaid(t, []byte(pageText(ctx)), "has item")
}

func TestAPageOnAnAllowedOriginSignsNothingNewOnOneNodesWordOfAnExpiry(t *testing.T) {
	end := make(chan struct{})
	close(end)
	ctx, sent := openOnAnEnding(t, "expired", end)
	for range 2 {
		clearLines(ctx, t)
		await(ctx, t, `(all("button")[0].click(), true)`)
		await(ctx, t, `/I trust it|that is final/.test(all("ol")[0].textContent)`)
	}
	first := <-sent
	if !bytes.Equal(<-sent, first) {
		t.Fatal("the second click signed another payment")
	}
	await(ctx, t, believeTheExpiry+` && (all("button")[0].click(), true)`)
	if bytes.Equal(<-sent, first) {
		t.Error("it signs no other, though the user trusts the node")
	}
}

func TestAPageOnAnAllowedOriginGivesUpOnAProverThatPauses(t *testing.T) {
	ctx, _ := openOnAnEnd(t, "included")
	paused, _, _, _ := stalledRelay(t, http.MethodPost)
	sendWith(ctx, t, "document", "prover", paused)
	wantSaid(t, afterFailure(ctx, t, 1), "Nothing was paid")
}
