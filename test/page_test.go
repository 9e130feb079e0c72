package test

import (
	"context"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// openBrowser starts the test, and returns the context of a tab.
func openBrowser(t *testing.T) context.Context {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on the PATH")
	}
	// Chromium's sandbox can't start in most containers, and it opens only our own page.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser), chromedp.NoSandbox)
	ctx, stopBrowser := chromedp.NewExecAllocator(start(t), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return ctx
}

func TestAVisitorFollowsAnItemOnThePage(t *testing.T) {
	ctx := openBrowser(t)
	check(t, chromedp.Do(ctx, chromedp.EmulateViewport(1400, 1000), chromedp.Navigate(devnet.page), chromedp.Click(".node.relay:nth-of-type(5)")))
	for _, condition := range []string{
		`all("#item")[0].textContent.includes("sent to relay 3")`,
		`all(".node.reached").length == 6 && all("#spread circle").length == 4`,
		`all("#steps .done").length == 4`,
		`all(".link").length >= 6`,
		`all("#wait .dot").length > 0`,
		`all("#batches a").length > 0`,
		`parseFloat(all("#bytes text.measured")[0]?.textContent.split(":")[1]) > 0`,
	} {
		await(ctx, t, condition)
	}

	fetched, err := chromedp.Run(ctx, chromedp.Evaluate[[]string](`performance.getEntriesByType("resource").map(r => r.name)`))
	check(t, err)
	for _, url := range fetched {
		if !strings.HasPrefix(url, devnet.page) {
			t.Errorf("the page fetched %s", url)
		}
	}
}

func await(ctx context.Context, t *testing.T, condition string) {
	t.Helper()
	expression := `(all => ` + condition + `)(selector => document.querySelectorAll(selector))`
	if _, err := chromedp.Run(ctx, chromedp.Poll[bool](expression, chromedp.WithPollingTimeout(patience))); err != nil {
		t.Fatalf("%s: %v", condition, err)
	}
}
