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

func TestAVisitorLooksUpAPendingItemAndItsSender(t *testing.T) {
	ctx := openBrowser(t)
	check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.page)))
	await(ctx, t, click(`#pending a`))
	await(ctx, t, `/included at height.*with a fee of.*Payload/.test(all("#found")[0].textContent)`)
	await(ctx, t, click(`#found a[title]`))
	await(ctx, t, `all("#found td a").length > 0`)
	for query, want := range map[string]string{"5f": "64 hexadecimal digits", strings.Repeat("5f", 32): "No running node knows"} {
		await(ctx, t, `(all("#query")[0].value = "`+query+`") && `+click("#search button"))
		await(ctx, t, `all("#found")[0].textContent.includes("`+want+`")`)
	}
}

func TestAVisitorKillsAndRestartsNodes(t *testing.T) {
	ctx := openBrowser(t)
	check(t, chromedp.Do(ctx, chromedp.Navigate(privateDevnet(t))))
	const fates = `[...all("#fates dd")].map(n => +n.textContent)`
	for _, step := range []string{
		fates + `[1] > 0`,
		click(`#mode [value=power]`), click(`.node.relay`), click(`.node.builder`),
		`all(".node.down").length == 2 && !all("#halted")[0].hidden && all("#pending-title")[0].textContent.includes("no builder")`,
		// The other relays go on accepting, with no builder to pass anything to.
		`(window.before = ` + fates + `[0]) > 0`, fates + `[0] >= window.before + 8`,
		fates + `[2] >= 8 && (window.accepted = ` + fates + `[0]) > 0`,
		click(`#down button`), `all(".node.down").length == 1`, click(`.node.down`),
		`all(".node.unready").length == 0`,
		fates + `[1] >= window.accepted && ` + fates + `[3] == 0 && all("#wait .excused").length > 0`,
	} {
		await(ctx, t, step)
	}
}

// click is a condition that clicks an element, once there is one.
func click(selector string) string {
	return `all("` + selector + `")[0]?.dispatchEvent(new MouseEvent("click", {bubbles: true, cancelable: true})) !== undefined`
}

// privateDevnet starts a devnet that a test may break, and returns the address of its page.
func privateDevnet(t *testing.T) string {
	_, page := startDevnet(t, "--relays", "4", "--builders", "1", "--prover", "free", "--block-interval", "1s")
	return page
}

func TestAVisitorTypesAShortIDAsThePageShowsIt(t *testing.T) {
	ctx := openBrowser(t)
	check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.page)))
	await(ctx, t, `(all("#query")[0].value = all("#pending a")[0]?.textContent ?? "") && `+click("#search button"))
	await(ctx, t, `all("#found dl").length > 0`)
}
