package test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
)

var ofBuilders = regexp.MustCompile(`^tidewater_(wait_seconds|rounds_failed_total|block_seconds|blocks_total)`)

func TestAlertsDashboardAndGuideNameOnlyRealMetrics(t *testing.T) {
	ctx := start(t)
	tidewater(ctx, t, nil, "submit", "--relay", devnet.Relays[2], "--wait") // so that the relay has done one of everything
	served, err := relay(2).Metrics(ctx)
	check(t, err)
	builders, err := builder(0).Metrics(ctx)
	check(t, err)
	followers, err := client.NewNode(devnet.Followers[0], nil).Metrics(ctx)
	check(t, err)
	for _, path := range []string{"../deploy/alerts.yml", "../deploy/dashboard.json", "../docs/operations.md"} {
		text, err := os.ReadFile(path)
		check(t, err)
		for _, name := range regexp.MustCompile(`tidewater_\w+`).FindAll(text, -1) {
			role, served := "relay", served
			if ofBuilders.Match(name) {
				role, served = "builder", builders
			} else if bytes.HasPrefix(name, []byte("tidewater_upstream_")) {
				role, served = "follower", followers
			}
			if !regexp.MustCompile(`(?m)^(# TYPE )?` + string(name) + `[ {]`).Match(served) {
				t.Errorf("%s names %s, which a %s does not serve", path, name, role)
			}
		}
	}
}

func TestTheGuideHasEveryAlert(t *testing.T) {
	rules, err := os.ReadFile("../deploy/alerts.yml")
	check(t, err)
	guide, err := os.ReadFile("../docs/operations.md")
	check(t, err)
	for _, alert := range regexp.MustCompile(`alert: Tidewater(\w+)`).FindAllSubmatch(rules, -1) {
		if !bytes.Contains(guide, alert[1]) {
			t.Errorf("the guide doesn't say what to do about %s", alert[1])
		}
	}
}

func TestAlertsFireWhenTheyShould(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not on the PATH")
	}
	if out, err := exec.CommandContext(start(t), "promtool", "test", "rules", "../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

// The Go runtime ends a crashed program with 2, which is also the status for a wrong setting.
func TestTheUnitRestartsANodeThatCrashes(t *testing.T) {
	ctx, dir := start(t), t.TempDir()
	unit, err := os.ReadFile("../deploy/tidewater@.service")
	check(t, err)
	ports, err := launch.ReservePorts(4)
	check(t, err)
	defer ports.Release()
	tidewater(ctx, t, nil, "genesis", "--relays", "1", "--dir", dir, "--port", strconv.Itoa(ports.First))
	node := exec.CommandContext(ctx, "sh", "-c", `ulimit -c 0; exec "$0" relay --config relay0.toml`, devnet.program)
	node.Dir = dir
	for _, setting := range regexp.MustCompile(`(?m)^Environment=(.*)`).FindAllSubmatch(unit, -1) {
		node.Env = append(node.Environ(), string(setting[1]))
	}
	log, err := node.StderrPipe()
	check(t, err)
	check(t, node.Start())
	_, err = log.Read(make([]byte, 1)) // so it is running
	check(t, err)
	check(t, node.Process.Signal(syscall.SIGSEGV))
	_, _ = io.Copy(io.Discard, log)
	_ = node.Wait()
	if status := node.ProcessState.ExitCode(); bytes.Contains(unit, fmt.Appendf(nil, "RestartPreventExitStatus=%d\n", status)) {
		t.Errorf("it crashed with status %d, and would stay down", status)
	}
}
