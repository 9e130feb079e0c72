package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func TestFilesSavedOnWindowsMeanTheSame(t *testing.T) {
	for name, form := range map[string]encoding.Encoding{"marked UTF-8": unicode.UTF8BOM, "UTF-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			mustExecute(t, "genesis", "--relays", "1", "--prover", "free")
			sender := mustExecute(t, "keygen", "sender")
			for _, role := range []string{"relay", "builder"} {
				writeFile(t, role+".json", mustExecute(t, "keygen", role, "--key", role+".key", "--address", role+":1"))
			}
			writeFile(t, "lines", `{"payload": "0xCAFE", "target": "0X`+strings.Repeat("aB", 32)+`"}`+"\n")
			for _, path := range strings.Fields("genesis.json sender.key relay0.toml relay.json builder.json lines") {
				saved := strings.ReplaceAll(string(fixture.Must(os.ReadFile(path))), "\n", "\r\n")
				writeFile(t, path, fixture.Must(form.NewEncoder().String(saved)))
			}
			mustExecute(t, "genesis", "--dir", "other", "relay.json", "builder.json")
			fixture.Must(newParser(t.Context()).Parse([]string{"relay", "--config", "relay0.toml"}))

			defer func(stdin *os.File) { os.Stdin.Close(); os.Stdin = stdin }(os.Stdin)
			os.Stdin = fixture.Must(os.Open("lines"))
			body, _, err := item.Cut([]byte(mustExecute(t, "prove", "--stdin", "--sender", "sender.key")))
			if err != nil {
				t.Fatal(err)
			}
			if it := body.Decode(); it.Sender.String()+"\n" != sender || string(it.Payload) != "\xca\xfe" || it.Target.String() != strings.Repeat("ab", 32) {
				t.Errorf("the item is %+v", it)
			}
		})
	}
}

func TestAGatewayGetsItsPasswordAndNoCommandPrintsIt(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "1", "--prover", "free")
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if user, password, _ := r.BasicAuth(); user != "alice" || password != "sesame" {
			t.Errorf("the gateway got %q and %q", user, password)
		}
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer gateway.Close()
	for _, before := range []string{"http://alice:sesame@", "alice:sesame@", "http://alice:sesame%@", "http://alice:sesame/#@"} {
		for _, command := range []string{"status", "status --json", "submit --timeout 100ms --relay", "roster --api", "checkpoint --api"} {
			out, err := execute(t, append(strings.Fields(command), before+gateway.Listener.Addr().String())...)
			if said := fmt.Sprint(out, err); err == nil || strings.Contains(said, "sesame") {
				t.Errorf("%s %s: %s", command, before, said)
			}
		}
	}
}
