package main

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestHistoryTakesNoWordOfAReadyNodeThatIsBehind(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var asked atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" && asked.Add(1) == 2 {
			cancel()
		}
		_, _ = io.WriteString(w, "{}")
	}))
	defer node.Close()
	c := rosterHistoryCmd{rosterSource{Genesis: filepath.Join(t.TempDir(), "genesis.json"), API: node.URL}}
	fixture.Must(0, os.WriteFile(c.Genesis, fixture.Must(json.Marshal(fixture.NewChain(2, 1, time.Second).Genesis)), 0o600))
	if err := c.Run(ctx, &kong.Context{Kong: &kong.Kong{Stdout: io.Discard}}); err == nil || asked.Load() < 2 {
		t.Errorf("the node shows no head since the command began, and is asked %d times: %v", asked.Load(), err)
	}
}
