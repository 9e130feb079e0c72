package api

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestEachAcknowledgementHasItsStatus(t *testing.T) {
	r := newRig(t)
	for query, want := range map[string]int{"": 200, "?ack=replicated": 200, "?ack=logged": 202, "?ack=none": 400} {
		body := newBody()
		if response, answer := r.send(http.MethodPost, "/v1/items"+query, bytes.NewReader(slices.Concat(body, []byte(proofOf(body))))); response.StatusCode != want {
			t.Errorf("%q got %s: %s", query, response.Status, answer)
		}
	}
}

func TestALoggedItemIsUnconfirmedAndNeverATimeoutIfItsRelayStalls(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.change(func() { r.onLogged = func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() } })
	wantProblem(t, r.submitGood(), 503, core.CodeUnconfirmed)
	body := newBody()
	must(r.client.WithAck(client.AckLogged).Submit(t.Context(), body, proofOf(body)))(t)
}

func TestAtALongTickOnlyALoggedItemsAnswerMayTakeOverTwoSeconds(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(s *Server) {
		s.Genesis = new(*s.Genesis)
		s.Genesis.TickMs = 3000
	})
	slow := func(ctx context.Context) error {
		select {
		case <-ctx.Done():
		case <-time.After(core.ClientPatience + time.Second):
		}
		return ctx.Err()
	}
	r.change(func() { r.onLogged = slow })
	if err := r.submitGood(); err != nil {
		t.Errorf("with slow vouchers: %v", err)
	}
	r.change(func() { r.onSubmit = slow })
	wantProblem(t, r.submitGood(), 503, codeTimeout)
}

func TestTheWaitForVouchersIsShorterAfterASlowUpload(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.change(func() {
		r.onLogged = func(ctx context.Context) error {
			wait.For(ctx, AnswerTimeout)
			return ctx.Err()
		}
	})
	conn := r.dial()
	conn.upload(newBody(), proof.Size-1)
	awaitTaken(t, r.server.uploads, 1)
	time.Sleep(500 * time.Millisecond)
	must(conn.Write([]byte{0}))(t)
	resp, answer := conn.answer()
	wantAnswer(t, resp, answer, 503, core.CodeUnconfirmed)
}
