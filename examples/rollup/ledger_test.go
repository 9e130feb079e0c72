package main

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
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
