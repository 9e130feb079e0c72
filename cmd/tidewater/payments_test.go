package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/item"
)

func inPayersFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "1", "--prover", "free")
}

func useStdin(t *testing.T, file *os.File) {
	stdin := os.Stdin
	t.Cleanup(func() { os.Stdin = stdin; file.Close() })
	os.Stdin = file
}

func typeLines(t *testing.T, lines string) {
	writeFile(t, "lines", lines)
	useStdin(t, fixture.Must(os.Open("lines")))
}

func TestEachLineOfABundleIsAnItemOfItsOwn(t *testing.T) {
	inPayersFolder(t)
	typeLines(t, "\n"+strings.Repeat(`{"amount": 5}`+"\r\n", 50)+" \r\n")
	rest, ids := []byte(mustExecute(t, "prove", "--bundle")), map[item.ID]bool{}
	for range 50 {
		body, after, err := item.Cut(rest)
		if err != nil {
			t.Fatal(err)
		}
		rest, ids[body.ID()] = after, true
	}
	if len(ids) != 50 {
		t.Errorf("50 lines made %d items", len(ids))
	}
}

func TestInputThatMayMeanAnotherPaymentIsRefused(t *testing.T) {
	inPayersFolder(t)
	for line, want := range map[string]string{
		`{"target": null, "amount": 250}`: "line 3: target is null",
		`{"seed": null}`:                  "line 3: seed is null",
		`{"amount": null}`:                "line 3",
		`{"amount": "null"}`:              "line 3",
		`null`:                            "line 3",
		`{"amount": 1, "Amount": 2}`:      "line 3: amount is given twice",
		`{"nonce": null}`:                 "line 3",
		`{"nonce": 0, "expiry_ms": 99}`:   "line 3 makes the same item as line 1",
	} {
		typeLines(t, `{"nonce": 0, "expiry_ms": 99}`+"\n{}\n"+line)
		if out, err := execute(t, "prove", "--bundle"); out != "" || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: it wrote %d bytes: %v", line, len(out), err)
		}
	}
	for _, flag := range [][]string{{"--sender", ""}, {"--sender="}, {"--amount", "null"}, {"--amount", ""}, {"--target", "null"}} {
		if out, err := execute(t, append([]string{"prove"}, flag...)...); out != "" || err == nil {
			t.Errorf("%q: it wrote %d bytes: %v", flag, len(out), err)
		}
	}
}

func TestProveFailsIfItIsStoppedBeforeItsInputEnds(t *testing.T) {
	inPayersFolder(t)
	in, more, _ := os.Pipe()
	defer more.Close()
	useStdin(t, in)
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if fixture.Must(newParser(ctx, kong.Writers(io.Discard, io.Discard)).Parse([]string{"prove", "--stdin"})).Run() == nil {
		t.Error("it succeeded")
	}
}

// doubtfulRelay is behind a gateway that loses its first answer. It declines every later submission, and says `never` of any item's bytes.
func doubtfulRelay(t *testing.T) string {
	var requests atomic.Int32
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked struct{ Items []struct{ Body string } }
		switch sent, _ := io.ReadAll(r.Body); {
		case requests.Add(1) == 1:
			w.WriteHeader(http.StatusBadGateway)
		case r.URL.Path == "/v1/genesis":
			http.ServeFile(w, r, "genesis.json")
		case json.Unmarshal(sent, &asked) == nil:
			id := item.Body(fixture.Must(text.Hex(asked.Items[0].Body))).ID()
			_ = json.NewEncoder(w).Encode(client.Fates{Items: []client.Fate{{ID: id, State: client.StateNever, Final: true}}})
		default:
			http.Error(w, `{"type": "urn:tidewater:problem:declined", "code": "declined", "status": 422}`, http.StatusUnprocessableEntity)
		}
	}))
	t.Cleanup(relay.Close)
	return relay.URL
}

func TestAnUnknownFateCanBeFoundOut(t *testing.T) {
	inPayersFolder(t)
	for _, mode := range []string{"--bundle=false", "--bundle"} {
		relay := doubtfulRelay(t)
		typeLines(t, "{}")
		out, err := execute(t, "submit", "--relay", relay, mode)
		printed := regexp.MustCompile(`(?s)^item (\w+)\nexpiry \d{13}\nbytes \w+\n.*unknown (\w+)\n`).FindStringSubmatch(out)
		if printed == nil || !strings.Contains(fmt.Sprint(err), "tidewater fate") {
			t.Fatalf("%s printed %q: %v", mode, out, err)
		}
		if told := mustExecute(t, "fate", "--api", relay, printed[2]); told != printed[1]+" never\n" {
			t.Errorf("fate printed %q", told)
		}
		typeLines(t, "{}")
		if out, err := execute(t, "submit", "--relay", doubtfulRelay(t), mode, "--wait"); err == nil || !strings.Contains(out, "never will be") {
			t.Errorf("%s --wait printed %q: %v", mode, out, err)
		}
	}
}

func TestFateAndWaitTakeNoOneRelaysWordOfTen(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "10", "--prover", "free")
	out, err := execute(t, "submit", "--relay", doubtfulRelay(t), "--wait", "--lifetime", "3s")
	if !errors.Is(err, client.ErrTooFewNodes) || strings.Contains(out, "never will be") {
		t.Fatalf("it printed %q: %v", out, err)
	}
	first, second, words := doubtfulRelay(t), doubtfulRelay(t), strings.Fields(out)
	id, expiry, body := words[1], words[3], words[5]
	_, _ = execute(t, "fate", "--api", first+","+second, body) // each loses its first answer
	for flags, want := range map[string]string{
		body + " --api " + first:                        "unknown",
		body + " --api " + first + " --wait":            "unknown",
		body + " --api " + first + "," + second:         "never",
		body + " --api " + first + " --trust " + second: "never",
	} {
		if out, err := execute(t, strings.Fields("fate "+flags)...); out != id+" "+want+"\n" || (err == nil) != (want == "never") {
			t.Errorf("%s: it printed %q: %v", flags[len(body):], out, err)
		}
	}
	if out, err := execute(t, "fate", "--wait", "--api", newQuickChain(t).url, id+"@"+expiry); out != id+" unseen\n" || !strings.Contains(fmt.Sprint(err), "bytes") {
		t.Errorf("of an ID it printed %q: %v", out, err)
	}
}

func TestASilentSignerHoldsNoCommandPastItsTimeout(t *testing.T) {
	inPayersFolder(t)
	for _, signer := range []string{"cat >/dev/null; exit", fmt.Sprintf("echo %v beef; cat >/dev/null; exit", shop)} {
		if _, err := execute(t, "submit", "--relay", "127.0.0.1:1", "--timeout", "100ms", "--signer", signer); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: %v", signer, err)
		}
	}
}

func TestCommandsThatShareAKeyFileMakeDifferentItemsOfEqualPayments(t *testing.T) {
	inPayersFolder(t)
	mustExecute(t, "keygen", "sender")
	synctest.Test(t, func(t *testing.T) {
		made := make(chan string)
		for range 2 {
			go func() {
				made <- fixture.Must(execute(t, "prove", "--sender", "sender.key", "--amount", "5", "--nonce", "0"))
			}()
		}
		if first, second := <-made, <-made; first[:item.HeaderSize] == second[:item.HeaderSize] {
			t.Error("they made one item")
		}
	})
}

func provenLines(t *testing.T, lines []string, flags ...string) (items []item.Item) {
	typeLines(t, strings.Join(lines, "\n"))
	rest := []byte(mustExecute(t, append([]string{"prove", "--bundle"}, flags...)...))
	for range lines {
		body, after, err := item.Cut(rest)
		if err != nil {
			t.Fatal(err)
		}
		items, rest = append(items, body.Decode()), after
	}
	return items
}

func TestNoncesThatAreLeftOutRiseAndStatedOnesStay(t *testing.T) {
	inPayersFolder(t)
	items := provenLines(t, append([]string{`{"nonce": 0}`}, slices.Repeat([]string{"{}"}, 20)...))
	for i := 1; i < len(items); i++ {
		if items[0].Nonce != 0 || items[i].Nonce <= items[i-1].Nonce {
			t.Errorf("line 1 has nonce %d, and line %d has %d after %d", items[0].Nonce, i+1, items[i].Nonce, items[i-1].Nonce)
		}
	}
	if items := provenLines(t, []string{`{"nonce": 7}`, "{}"}, "--nonce", "0"); items[0].Nonce != 7 || items[1].Nonce != 0 {
		t.Errorf("with --nonce 0, the nonces are %d and %d", items[0].Nonce, items[1].Nonce)
	}
}

func TestAnItemLives110SecondsByDefault(t *testing.T) {
	inPayersFolder(t)
	synctest.Test(t, func(t *testing.T) {
		if life := provenLines(t, []string{"{}"})[0].Expiry.Sub(item.TimeOf(time.Now())); life != 110*time.Second {
			t.Errorf("it lives %v", life)
		}
	})
}
