package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

const example = "../examples/browser"

func TestAPageOnAnAllowedOriginSendsAndFollowsAnItem(t *testing.T) {
	if _, err := os.Stat(example + "/dist/wallet.js"); err != nil {
		t.Skip("the example is not built; .ci/run browser builds it")
	}
	ctx := openBrowser(t)
	submission := filepath.Join(t.TempDir(), "submission")
	check(t, os.WriteFile(submission, tidewater(ctx, t, nil, "prove", "--amount", "18446744073709551600", "--fee", "3"), 0o644))
	send := func(origin string) {
		check(t, chromedp.Do(ctx, chromedp.Navigate(origin),
			chromedp.SendKeys("[name=relay]", devnet.Relays[2]), chromedp.SendKeys("[name=builder]", devnet.Builders[1]),
			chromedp.SetUploadFiles("[name=submission]", []string{submission}), chromedp.Click("button")))
	}

	send(strings.Replace(devnet.wallet, "127.0.0.1", "localhost", 1))
	await(ctx, t, `all("li")[0]?.textContent.startsWith("Failed: TypeError")`)

	send(devnet.wallet)
	await(ctx, t, `/Failed|it costs/.test(all("ol")[0].textContent)`)
	said, err := chromedp.Run(ctx, chromedp.Evaluate[string](`document.querySelector("ol").innerText`))
	check(t, err)
	wantSaid(t, []byte(said), "It is included, and that is final.")
	wantSaid(t, []byte(said), "it costs 18446744073709551603.")
}
