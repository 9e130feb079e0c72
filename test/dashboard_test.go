package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/launch"
	"github.com/tidewater-chain/tidewater/internal/wait"
)

// glance.py fails if Prometheus refuses any panel's query.
func TestTheDashboardsLeadingPanelsHaveFiguresInPrometheus(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("prometheus is not on the PATH")
	}
	ctx, dir, ports := start(t), t.TempDir(), fixture.Must(launch.ReservePorts(1))
	defer ports.Release()
	address := fmt.Sprint("127.0.0.1:", ports.First)
	targets := strings.ReplaceAll(strings.Join(slices.Concat(devnet.Relays, devnet.Builders, devnet.Followers), `", "`), "http://", "")
	config := strings.NewReplacer("15s", "1s", "127.0.0.1:7400", targets, "alerts.yml", fixture.Must(filepath.Abs("../deploy/alerts.yml"))).Replace(string(fixture.Must(os.ReadFile("../deploy/prometheus.yml"))))
	check(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o600))
	defer fixture.Must(launch.Start(exec.Command("prometheus", "--config.file", filepath.Join(dir, "prometheus.yml"), "--storage.tsdb.path", dir, "--web.listen-address", address))).Kill()
	fixture.Must(os.ReadFile("../deploy/dashboard.json")) // so that go test knows when its cache is stale

	wanted := regexp.MustCompile(`(?s)The wait by shard, p99\n[^\n]* shard 0\nTime to final by shard, p99\n[^\n]* shard 0\n.*1 upload.*2 tick.*3 upload.*4 block.*5 decided.*6 tick.*builder 1 at 127`)
	for {
		tidewater(ctx, t, nil, "submit", "--relay", devnet.Relays[0], "--ack", "logged") // the devnet's own traffic waits for replicated
		out, err := exec.CommandContext(ctx, "python3", "../deploy/glance.py", "--minutes", "0.5", "http://"+address).CombinedOutput()
		if err == nil && wanted.Match(out) {
			return
		}
		if !wait.For(ctx, 3*time.Second) {
			t.Fatalf("%v\n%s", err, out)
		}
	}
}
