package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestRollGoesOnOnlyOnABuildersOwnWord(t *testing.T) {
	ctx := start(t)
	var asked atomic.Int32
	mux := http.NewServeMux()
	mux.HandleFunc("GET /syncz", func(w http.ResponseWriter, r *http.Request) {
		switch asked.Add(1) {
		case 1:
			http.Redirect(w, r, "/login", http.StatusFound)
		case 2:
			fmt.Fprintln(w, "<h1>Log in</h1>")
		default:
			fmt.Fprintln(w, `{"ok":true}`)
		}
	})
	builder := httptest.NewServer(mux)
	defer builder.Close()
	// It asks until the first true answer, and once more after the command.
	if out, err := exec.CommandContext(ctx, "../deploy/roll.sh", "--keeps-disks", "true", builder.URL+"/").CombinedOutput(); err != nil || asked.Load() != 4 {
		t.Errorf("it asked %d times, want 4: %v\n%s", asked.Load(), err, out)
	}
	if out, err := exec.CommandContext(ctx, "../deploy/roll.sh", "true", devnet.Builders[0], devnet.Builders[1]+"/").CombinedOutput(); err != nil {
		t.Errorf("with real builders: %v\n%s", err, out)
	}
}

func TestRollWipesNoBuilderThatKeepsMoreThanTheOthers(t *testing.T) {
	ctx := start(t)
	for keeps, rolled := range map[string]int{"0 10 10": 0, "10 20 10": 1, "10 0": 1, "0": 0, "null null": 0, "0 0 10": 3, "10 20 20": 3} {
		args := []string{"echo"}
		for seat, keep := range strings.Fields(keeps) {
			mux := http.NewServeMux()
			mux.HandleFunc("GET /syncz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, `{"ok":true}`) })
			mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, _ *http.Request) {
				fmt.Fprintf(w, `{"index":%d,"chain":{"keep_batches":%s}}`+"\n", seat, keep)
			})
			builder := httptest.NewServer(mux)
			t.Cleanup(builder.Close)
			args = append(args, builder.URL)
		}
		out, err := exec.CommandContext(ctx, "../deploy/roll.sh", args...).Output()
		if got := len(strings.Fields(string(out))); got != rolled || (err == nil) != (rolled == len(args)-1) {
			t.Errorf("of builders that keep %s, it has wiped %d, want %d: %v", keeps, got, rolled, err)
		}
	}
}

// A plain probe passes a builder whose batch has a flipped bit: bug 733.
func TestTheGuidesStepBeforeAWipeByHandWaitsForAFreshRead(t *testing.T) {
	var asked atomic.Int32
	builder := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Tidewater-Read-Within") != "" && asked.Add(1) == 1 {
			http.Error(w, "it is still reading", http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, `{"ok":true}`)
		}
	}))
	defer builder.Close()
	step := regexp.MustCompile("By hand, first run `(.*?) OTHER_BUILDERS").FindSubmatch(fixture.Must(os.ReadFile("../docs/operations.md")))
	if step == nil {
		t.Fatal("the guide has no such step")
	}
	cmd := exec.CommandContext(start(t), "sh", "-c", fmt.Sprintf("%s %s", step[1], builder.URL))
	cmd.Dir = ".."
	if out, err := cmd.CombinedOutput(); err != nil || asked.Load() != 2 {
		t.Errorf("it asked for a fresh read %d times, want 2: %v\n%s", asked.Load(), err, out)
	}
}
