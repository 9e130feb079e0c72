package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// keygen makes NAME.key and NAME.json.
func keygen(t *testing.T, role, name string) {
	writeFile(t, name+".json", mustExecute(t, "keygen", role, "--key", name+".key", "--address", name+":1"))
}

// unamended makes a network in the working folder, and has the commands ask a node that knows of no amendment.
func unamended(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "3", "--builders", "4", "--spare-relays", "2")
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") }))
	t.Cleanup(node.Close)
	t.Setenv("TIDEWATER_API", node.URL)
}

func TestGenesisGivesEachFileTheSeatInItsName(t *testing.T) {
	t.Chdir(t.TempDir())
	for i := range 11 {
		keygen(t, "relay", fmt.Sprint("relay", i))
	}
	keygen(t, "builder", "acme")
	out := mustExecute(t, append([]string{"genesis", "--spare-relays=0"}, fixture.Must(filepath.Glob("*.json"))...)...) // relay10 comes before relay2
	for n, m := range fixture.Must(genesis.Load("genesis.json")).Relays {
		if m.Address != fmt.Sprintf("relay%d:1", n) {
			t.Errorf("relay %d is %s", n, m.Address)
		}
	}
	for _, line := range []string{`relay10 +relay10.json +relay10:1`, `builder0 +acme.json`} {
		if !regexp.MustCompile(line).MatchString(out) {
			t.Errorf("no line has %q in:\n%s", line, out)
		}
	}
	if _, err := execute(t, "genesis", "--spare-relays=0", "--dir", "other", "relay1.json", "relay2.json", "acme.json"); err == nil || !strings.Contains(err.Error(), "relay0 to relay1") {
		t.Errorf("names that count from 1 gave %v", err)
	}
}

func TestJoinGivesEachFileTheSeatInItsName(t *testing.T) {
	unamended(t)
	for _, name := range []string{"acme", "relay1", "relay3"} {
		os.Remove(name + ".key")
		keygen(t, "relay", name)
	}
	out := mustExecute(t, "roster", "join", "acme.json", "relay3.json")
	if !strings.Contains(out, "acme.json is to be relay4") || !strings.Contains(out, `"node":3,"member":{"address":"relay3:1"`) {
		t.Errorf("printed %s", out)
	}
	if _, err := execute(t, "roster", "join", "relay1.json"); err == nil {
		t.Error("relay1.json got another seat")
	}
}

func TestASwappedValidatorKeyShowsAndTheNewMemberWillNotSign(t *testing.T) {
	unamended(t)
	keygen(t, "builder", "new")
	keygen(t, "builder", "drafter")
	swapped := fixture.Must(readApplicant("new.json")).Member
	swapped.ValidatorKey = fixture.Must(readApplicant("drafter.json")).ValidatorKey
	writeFile(t, "swapped.json", string(fixture.Must(json.Marshal(swapped))))

	shown := map[string]string{}
	for _, name := range []string{"new", "swapped"} {
		writeFile(t, name, mustExecute(t, "roster", "replace", "builder2", name+".json"))
		for _, key := range []string{"builder0.key", "builder1.key", "builder3.key"} {
			shown[name] = mustExecute(t, "roster", "sign", name, "--key", key)
		}
		if !strings.Contains(shown[name], "Not ready to submit") {
			t.Errorf("without the new member: %s", shown[name])
		}
		out, err := execute(t, "roster", "sign", name, "--key", "new.key")
		if ready := err == nil && strings.Contains(out, "It can be submitted"); ready != (name == "new") {
			t.Errorf("signing %s: %s, %v", name, out, err)
		}
	}
	if shown["new"] == shown["swapped"] {
		t.Errorf("both show as %s", shown["new"])
	}
}

// An entry may gain fields, and each would be one that its signers never saw.
func TestEveryFieldOfAnEntryIsShown(t *testing.T) {
	entry, other := fixture.Key(0).Builder("a:1"), reflect.ValueOf(fixture.Key(1).Builder("b:1"))
	for i := range other.NumField() {
		changed := entry
		if reflect.ValueOf(&changed).Elem().Field(i).Set(other.Field(i)); fieldsOf(changed) == fieldsOf(entry) {
			t.Errorf("a change to %s is not shown", other.Type().Field(i).Name)
		}
	}
}

func TestSubmitWaitsForNoBuilderThatIsShutOut(t *testing.T) {
	const seat, granted = 1, 5
	n := fixture.NewChain(1, 4, time.Second)
	r := roster.New(n.Genesis)
	q := n.Request(r, seat, fixture.Key(100).Builder("new:1"))
	r = r.With(&roster.Amendment{Number: 1, Height: granted, Grants: []roster.Grant{{Change: q.Changes[0]}}})
	for links, shutOut := range map[string]bool{``: true, `{"peer": 0}`: false, `{"peer": 2}`: true, `{"peer": 2}, {"peer": 3}`: false} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"role": "builder", "height": %d, "links": [%s]}`, granted, links)
		}))
		defer node.Close()
		var c rosterSubmitCmd
		var done bool
		var err error
		for waited := time.Duration(0); waited < 2*askPatience && !done && err == nil; waited += askPause {
			done, err = c.press(t.Context(), client.NewNode(node.URL, nil), r, q, nil)
		}
		if done || (err != nil) != shutOut {
			t.Errorf("with the links [%s], and without the block that ends its term: done is %v, and the error %v", links, done, err)
		}
	}
}

func TestSubmitWaitsForNoBuilderThatWasShutOutBeforeItHeardOfTheGrant(t *testing.T) {
	n := fixture.NewChain(1, 4, time.Second)
	r := roster.New(n.Genesis)
	q := n.Request(r, 1, fixture.Key(100).Builder("new:1"))
	for links, shutOut := range map[string]bool{``: true, `{"peer": 0}`: false} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"role": "builder", "links": [%s]}`, links)
		}))
		defer node.Close()
		var c rosterSubmitCmd
		var err error
		for waited := time.Duration(0); waited < 2*askPatience && err == nil; waited += askPause {
			_, err = c.press(t.Context(), client.NewNode(node.URL, nil), r, q, nil)
		}
		if (err != nil) != shutOut {
			t.Errorf("with the links [%s] the error is %v", links, err)
		}
	}
}

func TestNoBuilderLeavesWhileTheOneThatIsAskedLacksBatches(t *testing.T) {
	n := fixture.NewChain(1, 4, time.Second)
	r := roster.New(n.Genesis)
	q := &roster.Request{Changes: []roster.Change{{Node: 2}}}
	for _, c := range []struct {
		chain           string
		lost, submitted bool
	}{{`"batches_missing": 600`, false, false}, {`"not_voting": "it is behind"`, false, false}, {`"batches_missing": 600`, true, true}, {``, false, true}} {
		var submitted atomic.Bool
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			submitted.Store(submitted.Load() || request.Method == http.MethodPost)
			fmt.Fprintf(w, `{"role": "builder", "chain": {%s}}`, c.chain)
		}))
		defer node.Close()
		submit := rosterSubmitCmd{BatchesLost: c.lost}
		if _, err := submit.press(t.Context(), client.NewNode(node.URL, nil), r, q, nil); submitted.Load() != c.submitted {
			t.Errorf("%+v: submitted is %v, and the error %v", c, submitted.Load(), err)
		}
	}
}

func TestGenesisWritesNothingBesideAnotherNetworksKeys(t *testing.T) {
	unamended(t)
	fixture.Must(0, os.Rename("genesis.json", "kept.json"))
	writeFile(t, "relay0.toml", "edited")
	_, err := execute(t, "genesis", "--relays", "3")
	if _, absent := os.Stat("genesis.json"); err == nil || absent == nil || string(fixture.Must(os.ReadFile("relay0.toml"))) != "edited" {
		t.Errorf("it has written a genesis or settings, and says %v", err)
	}
}

func TestKeygenRunAgainFailsButPrintsTheSamePublicHalf(t *testing.T) {
	t.Chdir(t.TempDir())
	first := mustExecute(t, "keygen", "relay", "--address", "relay0:1")
	if again, err := execute(t, "keygen", "relay", "--address", "relay0:1"); err == nil || again != first {
		t.Errorf("it printed %q after %q, and says %v", again, first, err)
	}
}

// A write in place that failed would take the earlier signatures with it.
func TestSignNeverWritesOverTheSignaturesSoFar(t *testing.T) {
	unamended(t)
	draft := mustExecute(t, "roster", "remove", "relay0")
	writeFile(t, "request.json", draft)
	fixture.Must(0, os.Link("request.json", "same.json"))
	mustExecute(t, "roster", "sign", "request.json", "--key", "builder0.key")
	if string(fixture.Must(os.ReadFile("same.json"))) != draft || string(fixture.Must(os.ReadFile("request.json"))) == draft {
		t.Error("the file was written in place, or not at all")
	}
}

// The guide signs with sudo, and the request's owner must still be able to submit it.
func TestSignKeepsTheRequestsOwnerAndSignsThroughALink(t *testing.T) {
	unamended(t)
	draft, owner := mustExecute(t, "roster", "remove", "relay0"), os.Getuid()
	writeFile(t, "request.json", draft)
	if os.Chown("request.json", owner+1, -1) == nil {
		owner++
	}
	fixture.Must(0, os.Symlink("request.json", "link.json"))
	mustExecute(t, "roster", "sign", "link.json", "--key", "builder0.key")
	if string(fixture.Must(os.ReadFile("request.json"))) == draft {
		t.Error("the file that the link names has no signature")
	}
	mustExecute(t, "roster", "sign", "request.json", "--key", "builder1.key")
	var stat syscall.Stat_t
	if err := syscall.Stat("request.json", &stat); err != nil || int(stat.Uid) != owner {
		t.Errorf("user %d's file is now user %d's: %v", owner, stat.Uid, err)
	}
}

func TestASignerIsToldWhatBecomesOfARelaysOldKey(t *testing.T) {
	unamended(t)
	writeFile(t, "next.json", mustExecute(t, "keygen", "relay", "--key", "next.key", "--address", "127.0.0.1:7999"))
	for command, want := range map[string]string{"remove relay0": "is shut out", "retire relay0": "is retired", "retire relay0 --next next.json": "127.0.0.1:7999"} {
		writeFile(t, "request.json", mustExecute(t, strings.Fields("roster "+command)...))
		if said := mustExecute(t, "roster", "review", "request.json"); !strings.Contains(said, want) {
			t.Errorf("the review of %q lacks %q:\n%s", command, want, said)
		}
	}
}
