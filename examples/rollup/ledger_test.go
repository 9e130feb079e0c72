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
	l := newLedger(item.Hash{1})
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
	l := newLedger(item.Hash{1})
	go l.follow(t.Context(), embed.Config{}, client.NewNode(builder.URL, nil))
	<-asked
	for height, want := range []int{http.StatusServiceUnavailable, http.StatusOK} {
		l.execute(&batch.Batch{Height: uint64(height + 1), Time: item.TimeOf(time.Now())})
		answer := httptest.NewRecorder()
		if l.ServeHTTP(answer, httptest.NewRequest("GET", "/"+item.Hash{2}.String(), nil)); answer.Code != want {
			t.Errorf("with %d batches of 2, it answers %d", height+1, answer.Code)
		}
	}
}
