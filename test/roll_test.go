package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"sync/atomic"
	"testing"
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
	if out, err := exec.CommandContext(ctx, "../deploy/roll.sh", "true", builder.URL+"/").CombinedOutput(); err != nil || asked.Load() != 4 {
		t.Errorf("it asked %d times, want 4: %v\n%s", asked.Load(), err, out)
	}
	if out, err := exec.CommandContext(ctx, "../deploy/roll.sh", "true", devnet.Builders[0], devnet.Builders[1]+"/").CombinedOutput(); err != nil {
		t.Errorf("with real builders: %v\n%s", err, out)
	}
}
