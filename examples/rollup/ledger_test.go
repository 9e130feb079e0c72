package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/embed"
	"github.com/tidewater-chain/tidewater/item"
)

func TestALedgerThatHasNotCaughtUpGivesNoBalance(t *testing.T) {
	l := newLedger(item.Hash{1}, nodeAt(t, 0), nodeAt(t, 0))
	ask := func() int {
		answer := httptest.NewRecorder()
		l.ServeHTTP(answer, httptest.NewRequest("GET", "/"+item.Hash{2}.String(), nil))
		return answer.Code
	}
	if got := ask(); got != http.StatusServiceUnavailable {
		t.Errorf("as it starts, it answers %d", got)
	}
	l.execute(&batch.Batch{Height: 1, Time: item.TimeOf(time.Now())})
	if got := ask(); got != http.StatusOK {
		t.Errorf("with the newest batch, it answers %d", got)
	}
}

// After a long outage the chain waits for an item, so a checker must not wait for a block.
func TestAnOldLedgerPassesWhatItCanAndDeclinesNothing(t *testing.T) {
	bank := item.Hash{1}
	l := newLedger(bank, nodeAt(t, 0), nodeAt(t, 0))
	l.execute(&batch.Batch{Height: 1, Time: item.TimeOf(time.Now().Add(-time.Hour))})
	for sender, passes := range map[item.Hash]bool{bank: true, {2}: false} {
		body, err := item.Item{Kind: item.Transaction, Sender: sender, Amount: 1}.Encode()
		if err != nil {
			t.Fatal(err)
		}
		if reason, err := l.Check(t.Context(), body); reason != "" || (err == nil) != passes {
			t.Errorf("of a payment from %v it says %q and %v", sender, reason, err)
		}
	}
}

func TestARestartedLedgerGivesNoBalanceFromTheMiddleOfItsReplay(t *testing.T) {
	asked := make(chan struct{}, 1)
	builder := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "latest") {
			fmt.Fprint(w, `{"batch": {"height": 2}}`)
			return
		}
		select {
		case asked <- struct{}{}:
		default:
		}
		http.NotFound(w, r)
	}))
	defer builder.Close()
	l := newLedger(item.Hash{1}, nodeAt(t, 0), client.NewNode(builder.URL, nil))
	go l.follow(t.Context(), embed.Config{})
	<-asked
	for height, want := range []int{http.StatusServiceUnavailable, http.StatusOK} {
		l.execute(&batch.Batch{Height: uint64(height + 1), Time: item.TimeOf(time.Now())})
		answer := httptest.NewRecorder()
		if l.ServeHTTP(answer, httptest.NewRequest("GET", "/"+item.Hash{2}.String(), nil)); answer.Code != want {
			t.Errorf("with %d batches of 2, it answers %d", height+1, answer.Code)
		}
	}
}

// nodeAt knows so many batches to be final.
func nodeAt(t *testing.T, height int) *client.Node {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"role": "relay", "chain": {"checkpoint": "%d:AAAA"}, "batch": {"height": %[1]d}}`, height)
	}))
	t.Cleanup(node.Close)
	return client.NewNode(node.URL, nil)
}

func TestALedgerThatIsBehindItsOwnNodeDeclinesNothing(t *testing.T) {
	declinesOnlyAtTwo(t, newLedger(item.Hash{1}, nodeAt(t, 2), nodeAt(t, 1)))
}

// Its node may have told a fate on the builder's word.
func TestALedgerThatIsBehindTheBuilderDeclinesNothing(t *testing.T) {
	declinesOnlyAtTwo(t, newLedger(item.Hash{1}, nodeAt(t, 1), nodeAt(t, 2)))
}

func declinesOnlyAtTwo(t *testing.T, l *ledger) {
	body, err := item.Item{Kind: item.Transaction, Sender: item.Hash{2}, Amount: 1}.Encode()
	if err != nil {
		t.Fatal(err)
	}
	for height, declines := range []bool{false, true} {
		l.execute(&batch.Batch{Height: uint64(height + 1), Time: item.TimeOf(time.Now())})
		if reason, err := l.Check(t.Context(), body); (reason != "") != declines || (err == nil) != declines {
			t.Errorf("with %d batches of 2, it says %q and %v", height+1, reason, err)
		}
	}
}

func TestANonceIsExecutedOnceAndThenDeclined(t *testing.T) {
	bank, shop := item.Hash{1}, item.Hash{2}
	l := newLedger(bank, nodeAt(t, 1), nodeAt(t, 1))
	paying := func(from, to item.Hash, nonce uint64, expiry item.Time) batch.Entry {
		body := must(item.Item{Kind: item.Transaction, Sender: from, Target: to, Amount: 10, Nonce: nonce, Expiry: expiry}.Encode())
		return batch.Entry{ID: body.ID(), Body: body}
	}
	entries := []batch.Entry{paying(bank, shop, 77, 1), paying(bank, shop, 77, 2), paying(bank, shop, 5, 1)}
	l.execute(&batch.Batch{Height: 1, Time: item.TimeOf(time.Now()), Parts: []batch.Part{{Entries: entries}}})
	if l.balances[shop] != 20 {
		t.Errorf("three items with two nonces paid %d", l.balances[shop])
	}
	for want, e := range map[string]batch.Entry{"the sender has used nonce 77": paying(bank, shop, 77, 3), "": paying(shop, bank, 77, 3)} {
		if reason, err := l.Check(t.Context(), e.Body); reason != want || err != nil {
			t.Errorf("it says %q and %v, want %q", reason, err, want)
		}
	}
}
