package test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const example = "../examples/browser"

func needExample(t *testing.T) {
	if _, err := os.Stat(example + "/dist/wallet.js"); err != nil {
		t.Skip("the example is not built; .ci/run browser builds it")
	}
}

// clickSend waits for the page's script, which reads its books from the disk after the page has loaded.
func clickSend(ctx context.Context, t *testing.T) {
	await(ctx, t, `all("#sender")[0].textContent.length == 64`)
	check(t, chromedp.Do(ctx, chromedp.Click("button")))
}

func TestAPageOnAnAllowedOriginSendsAndFollowsAnItem(t *testing.T) {
	needExample(t)
	ctx := openBrowser(t)
	prover := serveProofs(ctx, t)
	send := func(origin string) {
		check(t, chromedp.Do(ctx, chromedp.Navigate(origin),
			chromedp.SendKeys("[name=relay]", devnet.Relays[2]), chromedp.SendKeys("[name=builder]", devnet.Builders[1]),
			chromedp.SendKeys("[name=prover]", prover), chromedp.SendKeys("[name=target]", strings.Repeat("09", 32)),
			chromedp.SendKeys("[name=amount]", "18446744073709551600"), chromedp.SendKeys("[name=fee]", "3")))
		clickSend(ctx, t)
	}

	send(strings.Replace(devnet.wallet, "127.0.0.1", "localhost", 1))
	await(ctx, t, `all("li")[0]?.textContent.startsWith("Failed: TypeError")`)

	send(devnet.wallet)
	await(ctx, t, `/Failed|it costs/.test(all("ol")[0].textContent)`)
	said, err := chromedp.Run(ctx, chromedp.Evaluate[string](`document.querySelector("ol").innerText`))
	check(t, err)
	wantSaid(t, []byte(said), "It is included, and that is final.")
	wantSaid(t, []byte(said), "it costs 18446744073709551603.")

	// The key outlasts the page.
	check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.wallet)))
	await(ctx, t, `all("#sender")[0].textContent.length == 64`)
	sender, err := chromedp.Run(ctx, chromedp.Evaluate[string](`document.querySelector("#sender").textContent`))
	check(t, err)
	wantSaid(t, []byte(said), "It is from "+sender)
}

func TestAPageOnAnAllowedOriginPaysSeveralRecipientsInOneBundle(t *testing.T) {
	needExample(t)
	ctx := openBrowser(t)
	check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.wallet),
		chromedp.SendKeys("[name=relay]", devnet.Relays[2]), chromedp.SendKeys("[name=builder]", devnet.Builders[1]),
		chromedp.SendKeys("[name=prover]", serveProofs(ctx, t)), chromedp.SendKeys("[name=target]", strings.Repeat("09", 32)+" "+strings.Repeat("0a", 32)),
		chromedp.SendKeys("[name=amount]", "4"), chromedp.SendKeys("[name=fee]", "3")))
	clickSend(ctx, t)
	await(ctx, t, `/Failed|it costs.*it costs/.test(all("ol")[0].textContent)`)
	said, err := chromedp.Run(ctx, chromedp.Evaluate[string](`document.querySelector("ol").innerText`))
	if check(t, err); strings.Count(said, "is included, and that is final.") != 2 {
		t.Errorf("the page says:\n%s", said)
	}
}

// silentRelay passes all but submissions on to a real one. Those it reads, and hangs up on.
func silentRelay(t *testing.T, bodies chan<- []byte) string {
	proxy := httputil.NewSingleHostReverseProxy(fixture.Must(url.Parse(devnet.Relays[2])))
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			proxy.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		select {
		case bodies <- body:
		default:
		}
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(relay.Close)
	return relay.URL
}

func TestAPageOnAnAllowedOriginSignsNoSecondPaymentAfterASilence(t *testing.T) {
	needExample(t)
	ctx, bodies := openBrowser(t), make(chan []byte, 100)
	check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.wallet),
		chromedp.SendKeys("[name=relay]", silentRelay(t, bodies)), chromedp.SendKeys("[name=builder]", devnet.Builders[1]),
		chromedp.SendKeys("[name=prover]", serveProofs(ctx, t)), chromedp.SendKeys("[name=target]", strings.Repeat("09", 32)),
		chromedp.SendKeys("[name=amount]", "1"), chromedp.SendKeys("[name=fee]", "3")))
	for clicks := 1; clicks <= 2; clicks++ {
		check(t, chromedp.Do(ctx))
		clickSend(ctx, t)
		await(ctx, t, fmt.Sprint(`all("ol")[0].textContent.split("Failed:").length > `, clicks))
	}
	if len(bodies) < 2 {
		t.Fatalf("two clicks sent %d items", len(bodies))
	}
	for first := <-bodies; len(bodies) > 0; {
		if !bytes.Equal(<-bodies, first) {
			t.Fatal("the second click signed another payment")
		}
	}
}

func TestAPageOnAnAllowedOriginPaysOnceForADoubleClickAndNeedsNoBuilder(t *testing.T) {
	needExample(t)
	ctx := openBrowser(t)
	check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.wallet),
		chromedp.SendKeys("[name=relay]", devnet.Relays[2]), chromedp.SendKeys("[name=builder]", noBuilder),
		chromedp.SendKeys("[name=prover]", serveProofs(ctx, t)), chromedp.SendKeys("[name=target]", strings.Repeat("09", 32)),
		chromedp.SendKeys("[name=amount]", "2"), chromedp.SendKeys("[name=fee]", "3")))
	await(ctx, t, `all("#sender")[0].textContent.length == 64`)
	await(ctx, t, `(all("button")[0].click(), all("button")[0].click(), true)`)
	await(ctx, t, `all("ol")[0].textContent.split(/Failed|It is paid/).length > 2`)
	said, err := chromedp.Run(ctx, chromedp.Evaluate[string](`document.querySelector("ol").innerText`))
	check(t, err)
	if items := slices.Compact(regexp.MustCompile(`has item \w+`).FindAllString(said, -1)); len(items) != 1 {
		t.Errorf("a double click sent %d items", len(items))
	}
	if strings.Contains(said, "Failed") {
		t.Errorf("of an included payment the page says:\n%s", said)
	}
}

func TestAPageOnAnAllowedOriginSignsAgainOnlyWhatNoRelayCanHave(t *testing.T) {
	needExample(t)
	sent, codes := make(chan item.Body, 100), make(chan string, 100)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "*")
		if r.Method == http.MethodPost {
			submission := fixture.Must(io.ReadAll(r.Body))
			sent <- submission[:len(submission)-proof.Size]
			w.WriteHeader(http.StatusUnprocessableEntity) // so that the page does not try again by itself
			fmt.Fprintf(w, `{"status": 422, "type": "urn:tidewater:problem:%[1]s", "code": %[1]q}`, <-codes)
		} else {
			fmt.Fprintf(w, `{"network": "%v"}`, devnet.genesis.Network())
		}
	}))
	defer relay.Close()
	ctx := openBrowser(t)
	check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.wallet),
		chromedp.SendKeys("[name=relay]", relay.URL), chromedp.SendKeys("[name=builder]", noBuilder),
		chromedp.SendKeys("[name=prover]", serveProofs(ctx, t)), chromedp.SendKeys("[name=target]", strings.Repeat("09", 32)), chromedp.SendKeys("[name=amount]", "2")))
	await(ctx, t, `all("#sender")[0].textContent.length == 64`)
	for _, code := range []string{"bad_proof", "unconfirmed", "declined", "expired", "declined"} {
		codes <- code
	}
	for i, fee := range []int{900, 1, 2, 1, 1, 3} {
		if fee == 3 {
			await(ctx, t, believeTheExpiry)
		}
		await(ctx, t, fmt.Sprintf(`(all("[name=fee]")[0].value = %d, all("button")[0].click(), true)`, fee))
		await(ctx, t, fmt.Sprintf(`all("ol")[0].textContent.split("Failed").length > %d`, i+1))
	}
	var fees []uint64
	var ids []item.ID
	for len(sent) > 0 {
		body := <-sent
		fees, ids = append(fees, body.Decode().Fee), append(ids, body.ID())
	}
	if !slices.Equal(fees, []uint64{900, 1, 1, 1, 3}) || ids[1] != ids[2] || ids[1] != ids[3] {
		t.Errorf("it sent %v, with the fees %v; want a new item after the first, and then that one, only at its own fee, until it has expired", ids, fees)
	}
}

// openOnAnEnding fills in the page for a relay that takes any item, and ends its story in a state once end is closed. It returns what that is sent.
func openOnAnEnding(t *testing.T, state string, end <-chan struct{}) (context.Context, <-chan []byte) {
	needExample(t)
	sent := make(chan []byte, 100)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "*")
		var body item.Body
		if r.Method == http.MethodPost {
			submission := fixture.Must(io.ReadAll(r.Body))
			sent <- submission
			body = submission[:len(submission)-proof.Size]
		}
		if !strings.HasSuffix(r.URL.Path, "/stream") {
			fmt.Fprintf(w, `{"network": "%v", "id": "%v"}`, devnet.genesis.Network(), body.ID())
			return
		}
		w.Header().Set("Content-Type", "text/event-stream")
		w.Header().Set("Cache-Control", "no-store") // or a browser has requests for one URL take turns
		_ = http.NewResponseController(w).Flush()
		select {
		case <-end:
			fmt.Fprintf(w, "event: story\ndata: {\"state\": %q, \"final\": true}\n\n", state)
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(relay.Close)
	ctx := openBrowser(t)
	check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.wallet),
		chromedp.SendKeys("[name=relay]", relay.URL), chromedp.SendKeys("[name=builder]", noBuilder),
		chromedp.SendKeys("[name=prover]", serveProofs(ctx, t)), chromedp.SendKeys("[name=target]", strings.Repeat("09", 32)),
		chromedp.SendKeys("[name=amount]", "2"), chromedp.SendKeys("[name=fee]", "3")))
	await(ctx, t, `all("#sender")[0].textContent.length == 64`)
	return ctx, sent
}

func TestAPageOnAnAllowedOriginSignsNoSecondPaymentAfterAnEndThatTellsNothing(t *testing.T) {
	end := make(chan struct{})
	close(end)
	ctx, sent := openOnAnEnding(t, "undecided", end)
	for clicks := 1; clicks <= 2; clicks++ {
		await(ctx, t, `(all("button")[0].click(), true)`)
		await(ctx, t, fmt.Sprint(`all("ol")[0].textContent.split("that is final").length > `, clicks))
	}
	if !bytes.Equal(<-sent, <-sent) {
		t.Error("the second click signed another payment")
	}
}

// Six streams take all of a browser's connections to the relay, so the seventh click's requests wait until the story has ended.
func TestAPageOnAnAllowedOriginPaysOnceForAClickThatWaitsUntilTheEnd(t *testing.T) {
	const connections = 6
	end := make(chan struct{})
	ctx, sent := openOnAnEnding(t, "included", end)
	for clicks := range connections + 1 {
		await(ctx, t, fmt.Sprint(`all("ol")[0].textContent.split("has item").length > `, clicks))
		await(ctx, t, `(all("button")[0].click(), true)`)
	}
	close(end)
	await(ctx, t, fmt.Sprint(`all("ol")[0].textContent.split("that is final").length > `, connections+1))
	for first := <-sent; len(sent) > 0; {
		if !bytes.Equal(<-sent, first) {
			t.Fatal("a click signed another payment")
		}
	}
}

// serveProofs returns the URL of a prover for the devnet.
func serveProofs(ctx context.Context, t *testing.T) string {
	cmd := exec.CommandContext(ctx, devnet.program, "prove", "--serve", "127.0.0.1:0", "--allow-origin", devnet.wallet)
	cmd.Dir = devnet.dir
	out := fixture.Must(cmd.StdoutPipe())
	check(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	said, err := bufio.NewReader(out).ReadString('\n')
	check(t, err)
	return strings.TrimSpace(strings.TrimPrefix(said, "Proving at "))
}

func TestTheProverProvesOnlyWhatItsSenderSigned(t *testing.T) {
	prover, key := serveProofs(start(t), t), item.NewKey([32]byte{7})
	signed := key.Sign(fixture.Must(item.Item{Kind: item.Transaction, Network: devnet.genesis.Network(), Sender: key.Sender()}.Encode()))
	good := slices.Concat(signed.Body, signed.Key.Bytes(), signed.Signature)
	altered := slices.Clone(good)
	altered[item.HeaderSize-3]++ // the amount
	for i, request := range [][]byte{good, altered, good[:len(good)-1], slices.Repeat(good, 2), nil} {
		response := fixture.Must(http.Post(prover+"/prove", "", bytes.NewReader(request)))
		answer := fixture.Must(io.ReadAll(response.Body))
		if response.Body.Close(); (response.StatusCode == http.StatusOK) != (i == 0) || bytes.HasPrefix(answer, signed.Body) != (i == 0) {
			t.Errorf("request %d: %s, %.100q", i, response.Status, answer)
		}
	}
}
