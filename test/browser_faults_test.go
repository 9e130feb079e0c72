package test

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// A dyingRelay passes requests on to a real one. It seems to be killed once that has taken an item.
type dyingRelay struct {
	*httptest.Server
	dead atomic.Bool
	sent chan item.Body
}

func newDyingRelay(t *testing.T, answers bool) *dyingRelay {
	d, proxy := &dyingRelay{sent: make(chan item.Body, 100)}, httputil.NewSingleHostReverseProxy(fixture.Must(url.Parse(devnet.Relays[2])))
	d.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if d.dead.Load() {
			panic(http.ErrAbortHandler)
		}
		if r.Method == http.MethodPost && r.URL.Path == "/v1/items" {
			submission := fixture.Must(io.ReadAll(r.Body))
			r.Body = io.NopCloser(bytes.NewReader(submission))
			d.sent <- submission[:len(submission)-proof.Size]
			if d.dead.Store(len(d.sent) == 1); d.dead.Load() {
				answer := outlastRefusals(proxy, r, submission)
				if !answers {
					panic(http.ErrAbortHandler)
				}
				maps.Copy(w.Header(), answer.Header())
				w.WriteHeader(answer.Code)
				_, _ = answer.Body.WriteTo(w)
				return
			}
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(d.Close)
	return d
}

// outlastRefusals sends a submission until the relay has room for it, since a relay that is short of cores may rightly refuse.
func outlastRefusals(relay http.Handler, r *http.Request, submission []byte) *httptest.ResponseRecorder {
	for {
		answer := httptest.NewRecorder()
		r.Body = io.NopCloser(bytes.NewReader(submission))
		relay.ServeHTTP(answer, r)
		if answer.Code != http.StatusTooManyRequests && answer.Code != http.StatusServiceUnavailable || !wait.For(r.Context(), 200*time.Millisecond) {
			return answer
		}
	}
}

// noBuilder is a port that browsers never dial. With it, a payment whose relay has died stays open for as long as a test needs.
const noBuilder = "http://127.0.0.1:9"

func fillIn(ctx context.Context, t *testing.T, relay, builder, prover string) {
	check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.wallet),
		chromedp.SendKeys("[name=relay]", relay), chromedp.SendKeys("[name=builder]", builder),
		chromedp.SendKeys("[name=prover]", prover), chromedp.SendKeys("[name=target]", strings.Repeat("0a", 32)),
		chromedp.SendKeys("[name=amount]", "6"), chromedp.SendKeys("[name=fee]", "3")))
	await(ctx, t, `all("#sender")[0].textContent.length == 64`)
}

const sendLogged = `(all("[name=ack]")[0].value = "logged", all("button")[0].click(), true)`

func pay(ctx context.Context, t *testing.T, relay, prover string) {
	fillIn(ctx, t, relay, noBuilder, prover)
	await(ctx, t, sendLogged)
}

// awaitWrites returns once what the page has begun to save is on the disk, since a read queues behind that. A reload can undo it until then.
func awaitWrites(ctx context.Context, t *testing.T) {
	await(ctx, t, `Boolean(indexedDB.open("wallet").onsuccess = e => e.target.result.transaction("copies").objectStore("copies").count().onsuccess = () => window.written = true)`)
	await(ctx, t, `window.written === true`)
}

const finalForA = `all("ol")[0].textContent.includes("It is included, and that is final. (6 to 0a0a")`

func TestAPageOnAnAllowedOriginPaysOnceThroughAReload(t *testing.T) {
	needExample(t)
	relay := newDyingRelay(t, false)
	ctx := openBrowser(t)
	prover := serveProofs(ctx, t)
	pay(ctx, t, relay.URL, prover)
	await(ctx, t, `all("ol")[0].textContent.includes("sending it again is safe")`)
	relay.dead.Store(false)
	pay(ctx, t, relay.URL, prover)
	await(ctx, t, `all("ol")[0].textContent.includes("that is final")`)
	if first, second := <-relay.sent, <-relay.sent; first.ID() != second.ID() {
		t.Fatal("after a reload it signed another payment")
	}
	awaitWrites(ctx, t)
	pay(ctx, t, relay.URL, prover)
	await(ctx, t, `all("li").length > 0 && !all("ol")[0].textContent.includes("An earlier payment")`)
}

func TestAPageOnAnAllowedOriginTellsEachPaymentsOwnEndWhenItsRelayDies(t *testing.T) {
	needExample(t)
	relay := newDyingRelay(t, true)
	ctx := openBrowser(t)
	fillIn(ctx, t, relay.URL, devnet.Builders[1], serveProofs(ctx, t))
	await(ctx, t, sendLogged)
	await(ctx, t, `all("ol")[0].textContent.includes("has item")`)
	await(ctx, t, `(all("[name=target]")[0].value = "0b".repeat(32), all("button")[0].click(), true)`)
	await(ctx, t, `all("ol")[0].textContent.includes("Nothing was paid. (6 to 0b0b") && `+finalForA)
	fate := fixture.Must(client.NewNode(devnet.Builders[1], nil).Fates(ctx, client.About(<-relay.sent)))[0]
	if fate.State != client.StateIncluded || len(relay.sent) > 0 {
		t.Errorf("its fate is %+v, and %d more items were sent", fate, len(relay.sent))
	}
}

// Tabs share only their storage, so the test plays the other tab by writing to that.
func TestAPageOnAnAllowedOriginKeepsItsWordThoughAnotherTabEndsThePayment(t *testing.T) {
	needExample(t)
	relay := newDyingRelay(t, false)
	ctx := openBrowser(t)
	prover := serveProofs(ctx, t)
	pay(ctx, t, relay.URL, prover)
	await(ctx, t, `all("ol")[0].textContent.includes("sending it again is safe")`)
	first, entry := <-relay.sent, `localStorage["unsettled `+strings.Repeat("0a", 32)+` 6"]`
	await(ctx, t, `Boolean(sessionStorage.entry = `+entry+`)`)
	sendAsTold := func(promise string) {
		await(ctx, t, `all("ol")[0].textContent.includes("`+promise+`") && delete `+entry)
		relay.dead.Store(false)
		await(ctx, t, sendLogged)
		await(ctx, t, `all("ol")[0].textContent.split("`+promise+`").slice(1).join().includes("Failed")`)
		if len(relay.sent) != 1 || (<-relay.sent).ID() != first.ID() {
			t.Errorf("after %q it did not send the same item", promise)
		}
	}

	fillIn(ctx, t, relay.URL, noBuilder, prover)
	sendAsTold("An earlier payment")

	await(ctx, t, `delete `+entry)
	fillIn(ctx, t, relay.URL, noBuilder, prover)
	await(ctx, t, sendLogged+` && Boolean(`+entry+` = sessionStorage.entry)`) // while this page asks its dead relay for the network
	sendAsTold("sending it again is safe")
}

// The browser may have sent the request twice, unseen, and the refusal be a second relay's.
func TestAPageOnAnAllowedOriginTakesNoRefusalForEveryRelays(t *testing.T) {
	needExample(t)
	ctx := openBrowser(t)
	declined := `{"type": "urn:tidewater:problem:declined", "code": "declined", "status": 422, "detail": ""}`
	pay(ctx, t, gateway(t, http.StatusUnprocessableEntity, declined, nil), serveProofs(ctx, t))
	wantDoubt(ctx, t)
}

func TestAPageOnAnAllowedOriginKnowsThatAnotherTabMayHavePaidWhileItsProverHung(t *testing.T) {
	needExample(t)
	ctx, killed := openBrowser(t), make(chan struct{})
	prover := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		select {
		case <-killed:
		case <-t.Context().Done():
		}
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(prover.Close)
	pay(ctx, t, devnet.Relays[2], prover.URL)
	entry := `localStorage["unsettled ` + strings.Repeat("0a", 32) + ` 6"]`
	await(ctx, t, `Boolean(`+entry+`) && delete `+entry)
	close(killed)
	wantDoubt(ctx, t)
}

// A browser that is killed loses its last seconds of localStorage.
func TestAPageOnAnAllowedOriginPaysOnceThroughACrash(t *testing.T) {
	needExample(t)
	relay := newDyingRelay(t, false)
	ctx := openBrowser(t)
	prover := serveProofs(ctx, t)
	pay(ctx, t, relay.URL, prover)
	await(ctx, t, `all("ol")[0].textContent.includes("sending it again is safe") && (localStorage.clear(), true)`)
	relay.dead.Store(false)
	pay(ctx, t, relay.URL, prover)
	await(ctx, t, `/that is final|Failed/.test(all("ol")[0].textContent)`)
	if first := <-relay.sent; len(relay.sent) == 0 || (<-relay.sent).ID() != first.ID() {
		t.Fatal("after a crash it did not send the same item")
	}
}

func TestAPageOnAnAllowedOriginKeepsANewKeyThroughACrash(t *testing.T) {
	needExample(t)
	ctx := openBrowser(t)
	senderUntilACrash := func() string {
		check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.wallet)))
		await(ctx, t, `all("#sender")[0].textContent.length == 64`)
		sender, err := chromedp.Run(ctx, chromedp.Evaluate[string](`localStorage.clear(), document.querySelector("#sender").textContent`))
		check(t, err)
		return sender
	}
	if before, after := senderUntilACrash(), senderUntilACrash(); before != after {
		t.Errorf("it showed %s, and now signs as %s", before, after)
	}
}

func wantDoubt(ctx context.Context, t *testing.T) {
	await(ctx, t, `/Nothing was paid|may be included all the same/.test(all("ol")[0].textContent)`)
	said, err := chromedp.Run(ctx, chromedp.Evaluate[string](`document.querySelector("ol").innerText`))
	check(t, err)
	wantSaid(t, []byte(said), "may be included all the same")
}
