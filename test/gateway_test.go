package test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// gatewaysAnswers are what a gateway may say in a relay's place, by status. None tells what became of an item.
var gatewaysAnswers = map[int]string{
	http.StatusGatewayTimeout: `{"code": "gateway_timeout", "message": "upstream timed out"}`,
	http.StatusBadRequest:     `{"code": "bad_request", "status": 400}`,
	http.StatusBadGateway:     `<h1>Bad gateway</h1>`,
	http.StatusOK:             `{"ok": true}`,
}

// gateway passes every request on to a real relay, and gives its own answer to each submission. It shows those to seen, unless that is nil.
func gateway(t *testing.T, status int, answer string, seen func([]byte)) string {
	proxy := httputil.NewSingleHostReverseProxy(fixture.Must(url.Parse(devnet.Relays[2])))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			proxy.ServeHTTP(w, r)
			return
		}
		submission := fixture.Must(io.ReadAll(r.Body))
		r.Body = io.NopCloser(bytes.NewReader(submission))
		if proxy.ServeHTTP(httptest.NewRecorder(), r); seen != nil {
			seen(submission)
		}
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.WriteHeader(status)
		fmt.Fprint(w, answer)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

const unconfirmed = `{"type": "urn:tidewater:problem:unconfirmed", "code": "unconfirmed", "status": 503, "detail": "", "retry_after_ms": 1000}`

func TestSubmitTakesNoGatewaysAnswerForARelays(t *testing.T) {
	ctx := start(t)
	for status, answer := range gatewaysAnswers {
		cmd := exec.CommandContext(ctx, devnet.program, "submit", "--relay", gateway(t, status, answer, nil), "--ack", "logged", "--lifetime", "5s")
		cmd.Dir = devnet.dir
		said, _ := cmd.CombinedOutput()
		wantSaid(t, said, "fate is unknown")
	}
}

func TestSubmitAsksByIDAfterUnconfirmed(t *testing.T) {
	ctx := start(t)
	var uploads atomic.Int32
	relay := gateway(t, http.StatusServiceUnavailable, unconfirmed, func([]byte) { uploads.Add(1) })
	wantSaid(t, tidewater(ctx, t, nil, "submit", "--relay", relay), "over a third of the builders")
	if uploads.Load() != 1 {
		t.Errorf("the item took %d uploads", uploads.Load())
	}
}

func TestAPageOnAnAllowedOriginTakesNoGatewaysAnswerForARelays(t *testing.T) {
	needExample(t)
	ctx := openBrowser(t)
	prover := serveProofs(ctx, t)
	open := func(status int, answer string) <-chan []byte {
		sent := make(chan []byte, 100)
		check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.wallet),
			chromedp.SendKeys("[name=relay]", gateway(t, status, answer, func(s []byte) { sent <- s })), chromedp.SendKeys("[name=builder]", noBuilder),
			chromedp.SendKeys("[name=prover]", prover), chromedp.SendKeys("[name=target]", strings.Repeat("09", 32)),
			chromedp.SendKeys("[name=amount]", "4"), chromedp.SendKeys("[name=fee]", "3")))
		await(ctx, t, `all("#sender")[0].textContent.length == 64`)
		return sent
	}
	for status, answer := range gatewaysAnswers {
		sent := open(status, answer)
		for clicks := 1; clicks <= 2; clicks++ {
			await(ctx, t, `(all("button")[0].click(), true)`)
			await(ctx, t, fmt.Sprint(`all("ol")[0].textContent.split("Failed:").length > `, clicks))
		}
		if !bytes.Equal(<-sent, <-sent) {
			t.Errorf("after %s the second click signed another payment", answer)
		}
	}
	sent := open(http.StatusServiceUnavailable, unconfirmed)
	await(ctx, t, `(all("button")[0].click(), true)`)
	if await(ctx, t, `all("ol")[0].textContent.includes("over a third of the builders")`); len(sent) != 1 {
		t.Errorf("an unconfirmed item was uploaded %d times", len(sent))
	}
}

func TestAPageOnAnAllowedOriginLearnsItsItemsFateFromAnotherRelay(t *testing.T) {
	needExample(t)
	ctx := openBrowser(t)
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		relay := devnet.Relays[1]
		if r.In.URL.Path == "/v1/items" {
			relay = devnet.Relays[2]
		} else if strings.HasSuffix(r.In.URL.Path, "/stream") {
			relay = devnet.Builders[0] // which streams no story
		}
		r.SetURL(fixture.Must(url.Parse(relay)))
	}})
	defer balancer.Close()
	check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.wallet),
		chromedp.SendKeys("[name=relay]", balancer.URL), chromedp.SendKeys("[name=builder]", devnet.Builders[1]),
		chromedp.SendKeys("[name=prover]", serveProofs(ctx, t)), chromedp.SendKeys("[name=target]", strings.Repeat("09", 32)),
		chromedp.SendKeys("[name=amount]", "5"), chromedp.SendKeys("[name=fee]", "3")))
	await(ctx, t, `all("#sender")[0].textContent.length == 64`)
	await(ctx, t, `(all("[name=ack]")[0].value = "logged", all("button")[0].click(), true)`)
	await(ctx, t, `/Failed|it costs/.test(all("ol")[0].textContent)`)
	said, err := chromedp.Run(ctx, chromedp.Evaluate[string](`document.querySelector("ol").innerText`))
	check(t, err)
	wantSaid(t, []byte(said), "It is included, and that is final.")
}
