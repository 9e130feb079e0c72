package docs

import (
	"encoding/json"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/audit"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

var (
	reportLink = regexp.MustCompile(`\]\((?:docs/)?(results/[\w-]+\.json)\)`)
	commitHash = regexp.MustCompile(`\b[0-9a-f]{7}`)
)

// A row of a table that begins with a report must also give that report's own commit, verdict and waits.
func TestEveryReportThatIsCitedNamesItsCommit(t *testing.T) {
	for _, page := range append(fixture.Must(filepath.Glob("*.md")), "../README.md") {
		for line := range strings.Lines(string(fixture.Must(os.ReadFile(page)))) {
			for _, link := range reportLink.FindAllStringSubmatch(line, -1) {
				var r struct {
					Commit, Verdict string
					WaitTicks       audit.Wait `json:"wait_ticks"`
				}
				if err := json.Unmarshal(fixture.Must(os.ReadFile(link[1])), &r); err != nil || !commitHash.MatchString(r.Commit) {
					t.Errorf("%s cites %s, whose commit is %q (%v)", page, link[1], r.Commit, err)
				}
				if !strings.HasPrefix(line, "| ["+strings.TrimSuffix(path.Base(link[1]), ".json")+"]") {
					continue
				}
				for _, want := range []string{commitHash.FindString(r.Commit), r.Verdict, ticks(r.WaitTicks.P99) + ", " + ticks(r.WaitTicks.Max)} {
					if !strings.Contains(line, want) {
						t.Errorf("%s: the row of %s does not say %q", page, link[1], want)
					}
				}
			}
		}
	}
}

func TestNoReportHereIsOfAnUnknownCommit(t *testing.T) {
	for _, report := range fixture.Must(filepath.Glob("results/*.json")) {
		if strings.Contains(string(fixture.Must(os.ReadFile(report))), `"commit": "unknown"`) {
			t.Errorf("%s does not name its commit", report)
		}
	}
}

func ticks(wait float64) string {
	if wait >= audit.Infinite {
		return "never"
	}
	return fmt.Sprintf("%.2f", wait)
}
