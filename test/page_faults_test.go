package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
)

func awaitEach(ctx context.Context, t *testing.T, conditions ...string) {
	t.Helper()
	for _, condition := range conditions {
		await(ctx, t, condition)
	}
}

// says is the condition that an element shows, and that its text matches a pattern.
func says(selector, pattern string) string {
	return `[...all("` + selector + `")].some(e => !e.hidden && /` + pattern + `/.test(e.textContent))`
}

func posts(path string) string { return `fetch("` + path + `", {method: "POST"}).then(r => r.ok)` }

func TestADevnetResumesWithItsHistoryAndItsPage(t *testing.T) {
	ctx, dir := openBrowser(t), t.TempDir()
	ports := fixture.Must(launch.ReservePorts(9)) // so that no other test takes them between the two starts
	defer ports.Release()
	port := fmt.Sprint(ports.First + 1)
	first, page := startDevnet(t, "--dir", dir, "--port", port, "--page", fmt.Sprint("127.0.0.1:", ports.First+8), "--relays", "2", "--builders", "1", "--followers", "1", "--prover", "free")
	network := filepath.Join(dir, "genesis.json")
	submit := func() string {
		return string(regexp.MustCompile(`[0-9a-f]{64}`).Find(tidewater(ctx, t, nil, "submit", "--genesis", network, "--relay", "127.0.0.1:"+port, "--wait")))
	}
	id := submit()
	check(t, chromedp.Do(ctx, chromedp.Navigate(page)))
	await(ctx, t, says("#figures", "3 of 3"))

	for flag, value := range map[string]string{"--dir": dir, "--port": port} {
		if out, err := exec.CommandContext(ctx, devnet.program, "devnet", "--for", "1s", flag, value).CombinedOutput(); err == nil || !strings.Contains(string(out), "error: "+flag) {
			t.Errorf("a second devnet with the same %s ended with %v:\n%s", flag, err, out)
		}
	}

	first.Stop(patience)
	await(ctx, t, says("#offline", "does not answer"))
	if _, again := startDevnet(t, "--dir", dir); again != page {
		t.Fatalf("the page has moved from %s to %s", page, again)
	}
	awaitEach(ctx, t, `all("#offline")[0].hidden`, `(all("#query")[0].value = "`+id+`") && `+click("#search button"), says("#found", "included at height"))
	submit()
	if endpoints := fixture.Must(os.ReadFile(filepath.Join(dir, "endpoints.json"))); strings.Count(string(endpoints), "http://") != 4 {
		t.Errorf("its follower is not back: %s", endpoints)
	}
}

func TestThePageFollowsAnItemThroughAHaltAndAReload(t *testing.T) {
	ctx, page := openBrowser(t), privateDevnet(t)
	check(t, chromedp.Do(ctx, chromedp.Navigate(page)))
	awaitEach(ctx, t, says("#figures", "5 of 5"), posts("kill?node=4"), posts("follow?relay=1"),
		says("#item.failed", "Relay 1 did not confirm"), says("#halted", `stood for (1[2-9]s|[2-9]\ds|\dm).*0 of 1 run`))
	check(t, chromedp.Do(ctx, chromedp.Navigate(page)))
	awaitEach(ctx, t, says("#item.failed", "Relay 1 did not confirm"), click("#down button"), says("#steps .done", "at height"),
		says("#item:not(.failed)", "included all the same"), says("#steps .done", "At every builder"), `all("#halted")[0].hidden`)
}

func TestThePageSaysWhyNothingIsFinal(t *testing.T) {
	ctx := openBrowser(t)
	check(t, chromedp.Do(ctx, chromedp.Navigate(privateDevnet(t))))
	const space = `all(".node.relay")[0].dispatchEvent(new KeyboardEvent("keydown", {key: " ", cancelable: true})) === false`
	awaitEach(ctx, t, says("#figures", "5 of 5"), click(`#mode [value=power]`), space, `all(".node.down").length == 1`,
		posts("follow?relay=0"), says("#item.failed", "Relay 0 did not.*: it is not running$"),
		posts("kill?node=1"), says("#halted", `stood for \d.*55% of the relays.*2 of 4 run`),
		posts("start?node=1"), `all("#halted")[0].hidden`)
}

func TestANewSearchClearsTheLastResult(t *testing.T) {
	ctx := openBrowser(t)
	check(t, chromedp.Do(ctx, chromedp.Navigate(devnet.page)))
	awaitEach(ctx, t, click(`#pending a`), `all("#found dl").length > 0`,
		`(window.fetch = () => new Promise(() => {})) && (all("#query")[0].value = "`+strings.Repeat("5f", 32)+`") && `+click("#search button"), says("#found", "^Searching"))
}

func TestThePageAndTheReportFitAPhone(t *testing.T) {
	ctx, report := openBrowser(t), filepath.Join(t.TempDir(), "report.html")
	tidewater(ctx, t, nil, "run", fixture.Must(filepath.Abs("../scenarios/smoke.toml")), "--simulate", "--html", report)
	for _, page := range []string{devnet.page, "file://" + report} {
		check(t, chromedp.Do(ctx, chromedp.EmulateViewport(320, 700), chromedp.Navigate(page)))
		await(ctx, t, `all("svg path").length > 0`)
		if beyond := fixture.Must(chromedp.Run(ctx, chromedp.Evaluate[int](`document.documentElement.scrollWidth - innerWidth`))); beyond > 0 {
			t.Errorf("%s is %d pixels too wide", page, beyond)
		}
	}
}

// startDevnet starts one that a test may break, and returns the address of its page too.
func startDevnet(t *testing.T, flags ...string) (*launch.Process, string) {
	log, err := os.Create(filepath.Join(t.TempDir(), "devnet.log"))
	check(t, err)
	defer log.Close()
	cmd := exec.Command(devnet.program, append([]string{"devnet", "--traffic", "0"}, flags...)...)
	cmd.Stdout, cmd.Stderr = log, log
	process, err := launch.Start(cmd)
	check(t, err)
	t.Cleanup(func() { process.Stop(patience) })
	page, err := awaitPage(process, log.Name())
	check(t, err)
	return process, page
}
