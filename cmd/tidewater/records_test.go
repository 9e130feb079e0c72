package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/world/records"
	"github.com/tidewater-chain/tidewater/item"
)

var shop = item.Hash{0x5a}

// A quickChain is a relay whose chain includes an item at once.
type quickChain struct {
	url     string
	network item.Network

	mu    sync.Mutex
	items map[item.ID]bool
}

func newQuickChain(t *testing.T) *quickChain {
	c := &quickChain{network: fixture.Must(genesis.Load("genesis.json")).Network(), items: map[item.ID]bool{}}
	relay := httptest.NewServer(c)
	t.Cleanup(relay.Close)
	c.url = relay.URL
	return c
}

func (c *quickChain) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	sent, _ := io.ReadAll(r.Body)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch r.URL.Path {
	case "/v1/status":
		_ = json.NewEncoder(w).Encode(client.Status{Ready: true, Network: c.network, Time: item.TimeOf(time.Now())})
	case "/v1/fates":
		var asked struct {
			Items []struct {
				client.Question
				Body string
			}
		}
		var told client.Fates
		_ = json.Unmarshal(sent, &asked)
		for _, q := range asked.Items {
			if q.Body != "" {
				q.Question = client.About(fixture.Must(text.Hex(q.Body)))[0]
			} else if q.Expiry < 1e11 {
				w.WriteHeader(http.StatusBadRequest)
				return
			}
			f := client.Fate{ID: q.ID, State: client.StateUnseen}
			if c.items[q.ID] {
				f = client.Fate{ID: q.ID, State: client.StateIncluded, Final: true, Height: 7}
			} else if q.Expiry < item.TimeOf(time.Now()) {
				f.State, f.Final = client.StateNever, true
			}
			told.Items = append(told.Items, f)
		}
		_ = json.NewEncoder(w).Encode(told)
	default:
		body, _, _ := item.Cut(sent)
		c.items[body.ID()] = true
		_ = json.NewEncoder(w).Encode(client.Story{ID: body.ID(), State: client.StateAccepted, Replicated: true})
	}
}

func (c *quickChain) count() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.items)
}

func (c *quickChain) pay(t *testing.T, flags ...string) (status int, said string) {
	out, err := execute(t, append([]string{"submit", "--relay", c.url, "--until-included", "--target", shop.String(), "--amount", "250"}, flags...)...)
	return statusOf(err), fmt.Sprint(out, err)
}

func statusOf(err error) int {
	if exit, _ := errors.AsType[exitError](err); err != nil {
		return max(1, exit.status)
	}
	return 0
}

func layOut(t *testing.T, files map[string]string, paid item.Body) {
	for path, content := range files {
		_ = os.MkdirAll(filepath.Dir(path), 0o777)
		if target, isLink := strings.CutPrefix(content, "->"); isLink {
			_ = os.Symlink(target, path)
		} else if content == "PAID" {
			_ = os.Mkdir(path, 0o777)
			for i, state := range []string{`"issued"`, `"included","height":7`} {
				writeFile(t, fmt.Sprintf("%s/%d.json", path, i+1), fmt.Sprintf(`{"format":1,"issues":[{"line":1,"id":"%v","item":"%x","state":%s}]}`, paid.ID(), []byte(paid), state))
			}
		} else {
			writeFile(t, path, strings.NewReplacer("SENDER INODE", identityOf("key", paid.Sender()), "SENDER", paid.Sender().String()).Replace(content))
		}
	}
}

func TestAPaymentHasOneRecord(t *testing.T) {
	var cases []struct {
		Why, Name, Key, Folder, Want, Linked, Dated string
		Files                                       map[string]string
	}
	if err := json.Unmarshal(fixture.Must(os.ReadFile("../../client/testdata/records.json")), &cases); err != nil {
		t.Fatal(err)
	}
	inPayersFolder(t)
	t.Setenv("TIDEWATER_GENESIS", fixture.Must(filepath.Abs("genesis.json")))
	chain, key := newQuickChain(t), genesis.Key{1}
	paid := fixture.Must(item.Item{Kind: item.Transaction, Network: chain.network, Sender: item.NewKey(key).Sender(), Target: shop, Amount: 250, Expiry: 1e12}.Encode())
	for _, c := range cases {
		t.Chdir(t.TempDir())
		_ = key.Save("key")
		layOut(t, c.Files, paid)
		_ = os.Link(c.Linked, "linked") // most cases name no such files
		_ = os.Chtimes(c.Dated, time.Time{}, time.Unix(1e9, 0))
		flags := []string{"--sender", cmp.Or(c.Key, "key"), "--name", c.Name}
		if c.Folder != "" {
			flags = append(flags, "--records", c.Folder)
		}
		before := chain.count()
		status, said := chain.pay(t, flags...)
		_, unrecorded := os.Stat(c.Want + "/2.json")
		switch sent := chain.count() - before; {
		case c.Want == "refused" && status == undecidedStatus && sent == 0:
		case c.Want == "paid" && status == 0 && sent == 0 && strings.Contains(said, paid.ID().String()):
		case status != 0 || sent != 1 || unrecorded != nil:
			t.Errorf("%s, %q: want %s, got status %d and %d items: %s", c.Why, c.Name, c.Want, status, sent, said)
		}
	}
}

func TestANewKeyBeginsOneFolderOfRecords(t *testing.T) {
	inPayersFolder(t)
	mustExecute(t, "keygen", "sender")
	chain := newQuickChain(t)
	_ = os.Link("sender.key", "copy.key")
	for _, c := range []struct {
		flags  string
		status int
	}{
		{"--sender copy.key", undecidedStatus},
		{"--sender sender.key --records books", 0},
		{"--sender sender.key", undecidedStatus},
		{"--sender sender.key --records other", undecidedStatus},
		{"--sender copy.key --records books", 0},
	} {
		_, _ = execute(t, "keygen", "sender") // as a script may at each start
		if status, said := chain.pay(t, strings.Fields("--name 17 "+c.flags)...); status != c.status || chain.count() > 1 {
			t.Errorf("%s: status %d, and %d items: %s", c.flags, status, chain.count(), said)
		}
	}
}

func TestNoMistakeInASecondRunSaysThatAPaymentIsNotMade(t *testing.T) {
	inPayersFolder(t)
	mustExecute(t, "keygen", "sender")
	mustExecute(t, "genesis", "--relays", "10", "--prover", "free", "--dir", "other")
	mustExecute(t, "sign", "--sender", "sender.key", "--deadline", "1h", "--target", shop.String(), "--amount", "1", "--out", "order")
	chain := newQuickChain(t)
	mustExecute(t, "submit", "--relay", chain.url, "--signed", "order")
	chain.pay(t, "--sender", "sender.key", "--name", "17")
	for _, mistake := range []string{"--genesis absent", "--prover-socket absent", "--lifetime 1h", "--records genesis.json", "--payload z"} {
		if status, said := chain.pay(t, strings.Fields("--sender sender.key --name 17 "+mistake)...); status != undecidedStatus {
			t.Errorf("%s: status %d: %s", mistake, status, said)
		}
	}
	for _, mistake := range []string{"--genesis absent", "--genesis other/genesis.json", "--records genesis.json", "--unsent-until 2200-01-01T00:00:00Z"} {
		out, err := execute(t, strings.Fields("submit --signed order --relay "+chain.url+" "+mistake)...)
		if statusOf(err) != undecidedStatus || strings.Contains(out, "invalid") {
			t.Errorf("--signed %s: status %d: %s%v", mistake, statusOf(err), out, err)
		}
	}
}

func TestAPaymentHasNoDefaultRecipient(t *testing.T) {
	inPayersFolder(t)
	mustExecute(t, "keygen", "sender")
	chain := newQuickChain(t)
	for _, command := range []string{"sign --deadline 1h", "submit --until-included --name 17 --relay " + chain.url} {
		if _, err := execute(t, strings.Fields(command+" --sender sender.key --amount 250")...); statusOf(err) != 1 || !strings.Contains(err.Error(), "no target") || chain.count() > 0 {
			t.Errorf("%s: %v", command, err)
		}
	}
}

func TestEqualOrdersThatStateOneNonceShareNoItem(t *testing.T) {
	inPayersFolder(t)
	mustExecute(t, "keygen", "sender")
	_ = os.Symlink("sender.key", "link.key")
	owners, sign := map[item.ID]string{}, fmt.Sprint("sign --nonce 0 --amount 250 --target ", shop, " ")
	for _, c := range []struct {
		flags   string
		refused bool
	}{
		{"--sender sender.key --start 2030-01-01T00:00:00Z --deadline 3h", false},
		{"--sender sender.key --start 2030-01-01T01:00:00Z --deadline 3h", true},
		{"--sender link.key --start 2030-01-01T02:00:00Z --deadline 3h", true},
		{"--sender sender.key --start 2030-01-01T00:00:50Z --deadline 2h59m10s", true}, // only its last item is the first order's
		{"--sender sender.key --start 2029-12-31T23:00:00Z --deadline 5h", true},
		{"--sender sender.key --start 2030-01-01T00:00:01Z --deadline 3h", false},
		{"--sender sender.key --start 2030-01-01T03:00:00Z --deadline 3h", false},
	} {
		out, err := execute(t, strings.Fields(sign+c.flags)...)
		if c.refused {
			if !strings.Contains(fmt.Sprint(err), "its own nonce") || strings.Contains(out, "signature") {
				t.Errorf("%s printed %q: %v", c.flags, out, err)
			}
			continue
		}
		var order, again item.Order
		if err := errors.Join(err, order.UnmarshalJSON(firstLine(out)), again.UnmarshalJSON(firstLine(mustExecute(t, strings.Fields(sign+c.flags)...)))); err != nil || order.ID() != again.ID() || order.Last.Nonce() != 0 {
			t.Fatalf("%s, twice, gave %v and %v with nonce %d: %v", c.flags, order.ID(), again.ID(), order.Last.Nonce(), err)
		}
		for i := range order.Term().Items() {
			id := order.Item(i).Body.ID()
			if owners[id] != "" {
				t.Fatalf("%s shares item %d with %s", c.flags, i, owners[id])
			}
			owners[id] = c.flags
		}
	}
}

func TestAStatedStartIsNeverMoved(t *testing.T) {
	inPayersFolder(t)
	mustExecute(t, "keygen", "sender")
	for _, start := range []string{"2030-01-01T00:00:00Z", "2030-01-08T00:00:00Z"} {
		var order item.Order
		err := order.UnmarshalJSON(firstLine(mustExecute(t, "sign", "--sender", "sender.key", "--nonce", "0", "--deadline", "1h", "--start", start)))
		if want := item.TimeOf(fixture.Must(time.Parse(time.RFC3339, start))); err != nil || order.Start != want {
			t.Errorf("it starts at %d, and not at %d: %v", order.Start, want, err)
		}
	}
}

func TestATermThatStartsNowMovesPastEqualOrders(t *testing.T) {
	term, err := new(signCmd).freeTerm(item.Term{Start: 1e6, Deadline: 2e6}, []item.Term{{Start: 1e6, Deadline: 2e6}, {Start: 9e5 - 1, Deadline: 3e6}})
	if want := (item.Term{Start: 1e6 - 2, Deadline: 2e6 - 2}); err != nil || term != want {
		t.Errorf("got %v, want %v: %v", term, want, err)
	}
}

func firstLine(out string) []byte {
	line, _, _ := strings.Cut(out, "\n")
	return []byte(line)
}

// A node rejects a whole request if one ID has an expiry before 1973, which it takes for seconds.
func TestAnOrderFrom1970Lapses(t *testing.T) {
	inPayersFolder(t)
	mustExecute(t, "keygen", "sender")
	mustExecute(t, "sign", "--sender", "sender.key", "--start", "1970-01-01T00:05:00Z", "--deadline", "1000s", "--out", "order")
	out, err := execute(t, "submit", "--relay", newQuickChain(t).url, "--signed", "order", "--timeout", "1m")
	if !strings.Contains(out, `"state":"lapsed"`) {
		t.Errorf("it printed %q: %v", out, err)
	}
}

func TestAMendedNameIsFoundInALargeFolder(t *testing.T) {
	folder := t.TempDir()
	for i := range 2500 {
		writeFile(t, fmt.Sprint(folder, "/", i, ".order"), "")
	}
	_ = os.Mkdir(folder+"/%09a", 0o777)
	writeFile(t, folder+"/%09a/1.json", "{}")
	for range 2 { // the second time from memory
		if dir, used, err := records.Locate(folder, "a"); dir != folder+"/%09a" || !used || err != nil {
			t.Error(dir, used, err)
		}
	}
}
