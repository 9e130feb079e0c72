package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestUntilIncludedSaysWhatItLacks(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "10", "--prover", "free")
	mustExecute(t, "keygen", "sender")
	for flags, want := range map[string]string{
		"--name 17":                                                    "are for --until-included",
		"--until-included --name 17":                                   "needs --name and --sender",
		"--until-included --sender sender.key":                         "needs --name and --sender",
		"--until-included --sender sender.key --name caf\xe9":          "must be UTF-8",
		"--until-included --sender sender.key --name 17 --bundle":      "no --bundle",
		"--until-included --sender sender.key --name 17 --lifetime 3m": "at most 2m0s",
		"--until-included --sender sender.key --name 17":               "give --trust, --builder",
	} {
		if _, err := execute(t, strings.Fields("submit --relay relay.invalid "+flags)...); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: %v", flags, err)
		}
	}
}

func TestUntilIncludedHasItsOwnStatusForAPaymentThatMayBeMade(t *testing.T) {
	inPayersFolder(t)
	mustExecute(t, "keygen", "sender")
	network := fixture.Must(genesis.Load("genesis.json")).Network()
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { // every answer is its status
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprintf(w, `{"ready": true, "network": "%v", "time_ms": %d}`, network, time.Now().UnixMilli())
	}))
	defer relay.Close()
	items := map[string]bool{}
	for range 2 {
		out, err := execute(t, "submit", "--relay", relay.URL, "--until-included", "--sender", "sender.key", "--name", "17", "--timeout", "2s")
		if exit, _ := errors.AsType[exitError](err); exit.status != undecidedStatus {
			t.Fatalf("it printed %q: %v", out, err)
		}
		items[strings.Fields(out)[1]] = true
	}
	if len(items) != 1 {
		t.Errorf("two runs issued %v", items)
	}
}
