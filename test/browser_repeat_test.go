package test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

const alreadyPaid = `all("ol")[0].textContent.includes("You have already paid this")`

// signedFor counts the different items that a relay has been sent. It leaves them there, or the relay would die again.
func signedFor(relay *dyingRelay) int {
	ids := map[item.ID]bool{}
	for range len(relay.sent) {
		body := <-relay.sent
		ids[body.ID()] = true
		relay.sent <- body
	}
	return len(ids)
}

// resendToTheEnd leaves a payment in doubt, reloads the page, and sends the payment again as the page advises.
func resendToTheEnd(t *testing.T) (_ context.Context, _ *dyingRelay, prover string) {
	needExample(t)
	relay, ctx := newDyingRelay(t, false), openBrowser(t)
	prover = serveProofs(ctx, t)
	pay(ctx, t, relay.URL, prover)
	await(ctx, t, `all("ol")[0].textContent.includes("sending it again is safe")`)
	relay.dead.Store(false)
	fillIn(ctx, t, relay.URL, noBuilder, prover)
	await(ctx, t, `all("ol")[0].textContent.includes("An earlier payment") && `+sendLogged)
	await(ctx, t, finalForA)
	return ctx, relay, prover
}

// A double click's second half can come after the first has ended.
func TestAPageOnAnAllowedOriginRepeatsAPaymentOnlyByAnExplicitChoice(t *testing.T) {
	ctx, relay, prover := resendToTheEnd(t)
	sendInVain := func(want int) {
		t.Helper()
		await(ctx, t, `(all("ol")[0].replaceChildren(), true) && `+sendLogged)
		await(ctx, t, alreadyPaid+` || all("ol")[0].textContent.includes("has item")`)
		if got := signedFor(relay); got != want {
			t.Fatalf("it has signed %d payments, want %d", got, want)
		}
	}
	sendInVain(1)
	awaitWrites(ctx, t)
	await(ctx, t, `(localStorage.clear(), true)`) // as a crash may
	fillIn(ctx, t, relay.URL, noBuilder, prover)
	sendInVain(1)

	await(ctx, t, sendLogged)
	await(ctx, t, `all("li button").length == 2 && (all("li button").forEach(button => (button.click(), button.click())), true)`)
	await(ctx, t, `all("ol")[0].textContent.split("It is paid").length > 2`)
	sendInVain(2)
}

func TestAPageOnAnAllowedOriginWithdrawsItsAdviceOnceThePaymentHasEnded(t *testing.T) {
	ctx, _, _ := resendToTheEnd(t)
	await(ctx, t, `!all("ol")[0].textContent.includes("An earlier payment") && all("li button").length == 0`)
}

func TestAPageOnAnAllowedOriginAsksTheBuilderWhenASubmissionFails(t *testing.T) {
	needExample(t)
	ctx := openBrowser(t)
	fillIn(ctx, t, newDyingRelay(t, false).URL, devnet.Builders[1], serveProofs(ctx, t))
	await(ctx, t, sendLogged)
	await(ctx, t, `all("ol")[0].textContent.includes("may be included all the same") && `+finalForA)
	await(ctx, t, sendLogged+` && `+alreadyPaid)
}

func TestAPageOnAnAllowedOriginGivesUpOnARelayThatPauses(t *testing.T) {
	needExample(t)
	proxy := httputil.NewSingleHostReverseProxy(fixture.Must(url.Parse(devnet.Relays[2])))
	paused := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			<-t.Context().Done()
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(paused.Close)
	ctx := openBrowser(t)
	pay(ctx, t, paused.URL, serveProofs(ctx, t))
	await(ctx, t, `all("[role=status]")[0].textContent.includes("under way")`)
	wantDoubt(ctx, t)
	await(ctx, t, `all("[role=status]")[0].textContent == ""`)
}
