package api

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
	"github.com/tidewater-chain/tidewater/internal/world/edge"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

func TestSubmitThenAskThenSubmitAgain(t *testing.T) {
	r, body := newRig(t), newBody()
	_, err := r.client.Story(t.Context(), body.ID())
	wantProblem(t, err, 404, codeNotFound)

	want := client.Story{ID: body.ID(), State: client.StateAccepted, Expiry: body.Expiry()}
	for range 2 {
		if got := must(r.client.Submit(t.Context(), body, proofOf(body)))(t); got != want {
			t.Errorf("submitted: got %+v, want %+v", got, want)
		}
	}
	if got := must(r.client.Story(t.Context(), body.ID()))(t); got != want {
		t.Errorf("asked: got %+v, want %+v", got, want)
	}
}

func TestTheRelayIsToldWhenAnItemWasSent(t *testing.T) {
	r, before := newRig(t), item.TimeOf(time.Now())
	if err := r.submitGood(); err != nil {
		t.Fatal(err)
	}
	r.change(func() {
		if r.sent < before || r.sent > item.TimeOf(time.Now()) {
			t.Errorf("it was sent after %d, and the relay was told %d", before, r.sent)
		}
	})
	if response, answer := r.send(http.MethodPost, "/v1/items?sent=today", nil); response.StatusCode != 400 || !bytes.Contains(answer, []byte("sent: want")) {
		t.Errorf("a time that is no number got %s: %s", response.Status, answer)
	}
}

func TestBadInputGetsItsCodeAndLeavesNoTrace(t *testing.T) {
	for name, c := range map[string]struct {
		spoil  func(good []byte) []byte
		status int
		code   core.Code
	}{
		"empty":          {func(b []byte) []byte { return nil }, 400, codeTruncated},
		"half a header":  {func(b []byte) []byte { return b[:50] }, 400, codeTruncated},
		"half a payload": {func(b []byte) []byte { return b[:200] }, 400, codeTruncated},
		"no proof":       {func(b []byte) []byte { return b[:300] }, 400, codeTruncated},
		"a byte short":   {func(b []byte) []byte { return b[:len(b)-1] }, 400, codeTruncated},
		"a byte long":    {func(b []byte) []byte { return append(b, 0) }, 413, codeOversized},
		"megabytes long": {func(b []byte) []byte { return append(b, make([]byte, 4<<20)...) }, 413, codeOversized},
		"huge payload":   {func(b []byte) []byte { b[item.HeaderSize-2] = 9; return b }, 413, codeOversized},
		"unknown kind":   {func(b []byte) []byte { b[0] = 9; return b }, 400, codeMalformed},
		"altered body":   {func(b []byte) []byte { b[200]++; return b }, 422, core.CodeBadProof},
		"altered proof":  {func(b []byte) []byte { b[len(b)-1]++; return b }, 422, core.CodeBadProof},
	} {
		for framing, reader := range map[string]func([]byte) io.Reader{
			"with a length": func(b []byte) io.Reader { return bytes.NewReader(b) },
			"chunked":       func(b []byte) io.Reader { return io.MultiReader(bytes.NewReader(b)) },
		} {
			t.Run(name+" "+framing, func(t *testing.T) {
				r, body := newRig(t), newBody()
				good := slices.Concat([]byte(body), proofOf(body))
				resp, answer := r.send("POST", "/v1/items", reader(c.spoil(slices.Clone(good))))
				wantAnswer(t, resp, answer, c.status, c.code)
				resp, answer = r.send("POST", "/v1/items", reader(good))
				wantAnswer(t, resp, answer, 200, "")
			})
		}
	}
}

func TestAnUploadThatIsDeclaredTooLongIsAnsweredWithoutTheRest(t *testing.T) {
	r, body := newRig(t), newBody()
	conn := must(net.Dial("tcp", r.addr))(t)
	defer conn.Close()
	must(fmt.Fprintf(conn, "POST /v1/items HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%s", 10*proof.Size, []byte(body)))(t)
	must(0, conn.SetReadDeadline(time.Now().Add(readTimeout-oversizedPatience)))(t)
	resp := must(http.ReadResponse(bufio.NewReader(conn), nil))(t)
	defer resp.Body.Close()
	wantAnswer(t, resp, must(io.ReadAll(resp.Body))(t), 413, codeOversized)
}

func TestRefusalsComeBeforeTheCheckAndKeepTheConnection(t *testing.T) {
	r := newRig(t)
	conn := r.dial()
	for code, status := range map[core.Code]int{
		core.CodeOverRating: 429, core.CodeNoCredit: 429, core.CodeRelayBusy: 429, core.CodeProverBusy: 429,
		core.CodePoolFull: 503, core.CodeDisk: 503, core.CodeNotReady: 503,
	} {
		r.change(func() { r.refusal = core.Refuse(code, "not now") })
		conn.upload(newBody(), proof.Size)
		resp, answer := conn.answer()
		wantAnswer(t, resp, answer, status, code)
		if resp.Header.Get("Retry-After") != "1" || resp.Close {
			t.Errorf("%s: headers %v, close %v", code, resp.Header, resp.Close)
		}
		wantProblem(t, r.submitGood(), status, code)
	}
	if n := r.submits.Load(); n != 0 {
		t.Errorf("%d refused proofs were checked", n)
	}
	metrics := must(r.client.Metrics(t.Context()))(t)
	if want := `tidewater_submissions_total{code="pool_full",outcome="refused"} 2`; !strings.Contains(string(metrics), want) {
		t.Errorf("the metrics lack %s", want)
	}
}

func TestARefusalDoesNotWaitForAnUploadThatCrawls(t *testing.T) {
	r := newRig(t, func(s *Server) { s.Limits.UploadTimeout = time.Hour })
	r.change(func() { r.refusal = core.Refuse(core.CodeProverBusy, "not now") })
	conn := r.dial()
	conn.upload(newBody(), 1)
	must(0, conn.SetReadDeadline(time.Now().Add(readTimeout)))(t)
	resp, answer := conn.answer()
	wantAnswer(t, resp, answer, 429, core.CodeProverBusy)
}

func TestAnUploadThatLosesItsPlaceIsNotReset(t *testing.T) {
	r := newRig(t, func(s *Server) { s.uploads = edge.NewPool(1) })
	slow := r.dial()
	slow.upload(newBody(), 0)
	awaitTaken(t, r.server.uploads, 1)
	must(0, r.submitGood())(t)
	must(slow.answers.Peek(1))(t)
	for piece := range slices.Chunk(make([]byte, proof.Size), proof.Size/32) {
		must(slow.Write(piece))(t)
		time.Sleep(time.Millisecond)
	}
	resp, answer := slow.answer()
	wantAnswer(t, resp, answer, 503, codeSlowUpload)
}

func TestASubmissionThatLosesItsConnectionToOthersIsRefused(t *testing.T) {
	r := newRig(t, func(s *Server) { s.connections = edge.NewPool(2) })
	var crawling []*rawConn
	for i := range 2 {
		crawling = append(crawling, r.dial())
		crawling[i].upload(newBody(), 1)
		awaitTaken(t, r.server.uploads, i+1)
	}
	must(0, r.submitGood())(t)
	_, err := crawling[0].answers.Peek(1)
	knownbug.Expect(t, 432, err != nil, "the oldest upload got no answer: %v", err)
}

func TestAStuckOrBrokenRelayStillAnswers(t *testing.T) {
	r := newRig(t)
	r.change(func() { r.onSubmit = func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() } })
	wantProblem(t, r.submitGood(), 503, codeTimeout)

	r.change(func() { r.onSubmit = func(context.Context) error { return errors.New("/secret/path") } })
	err := r.submitGood()
	wantProblem(t, err, 500, codeInternal)
	if strings.Contains(err.Error(), "secret") {
		t.Errorf("the cause reached the client: %v", err)
	}
}

func TestSlowUploadsGiveWayToAnHonestOne(t *testing.T) {
	const seats = 4
	r := newRig(t, func(s *Server) { s.uploads = edge.NewPool(seats) })
	var slow []*rawConn
	for i := range seats {
		slow = append(slow, r.dial())
		slow[i].upload(newBody(), proof.Size-1)
		awaitTaken(t, r.server.uploads, i+1)
	}
	if err := r.submitGood(); err != nil {
		t.Fatal(err)
	}
	resp, answer := slow[0].answer()
	wantAnswer(t, resp, answer, 503, codeSlowUpload)

	// The others are only slow, and there is room for them.
	must(slow[1].Write([]byte{0}))(t)
	resp, answer = slow[1].answer()
	wantAnswer(t, resp, answer, 200, "")
}

func TestIdleConnectionsGiveWayToAnHonestOne(t *testing.T) {
	const seats = 8
	r := newRig(t, func(s *Server) { s.connections = edge.NewPool(seats) })
	first := r.dial()
	for range 3 * seats {
		r.dial()
	}
	if err := r.submitGood(); err != nil {
		t.Fatal(err)
	}
	if _, err := first.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the oldest idle connection: got %v, want EOF", err)
	}
}

func TestStoppingLetsASubmissionFinish(t *testing.T) {
	r := newRig(t)
	r.change(func() {
		r.onSubmit = func(ctx context.Context) error {
			go r.stop()
			<-r.server.stopping
			return ctx.Err()
		}
	})
	if err := r.submitGood(); err != nil {
		t.Fatal(err)
	}
}

func FuzzSubmission(f *testing.F) {
	f.Add([]byte(newBody()), proof.Size)
	f.Add([]byte{1, 2, 3}, 0)
	relay := client.NewNode(newRig(f).addr, nil)
	f.Fuzz(func(t *testing.T, start []byte, zeros int) {
		sent := append(slices.Clone(start), make([]byte, uint(zeros)%(2*proof.Size))...)
		_, err := relay.Submit(t.Context(), sent, nil)
		if p := client.AsProblem(err); p == nil || p.Status >= 500 {
			t.Errorf("got %v, want a 4xx", err)
		}
	})
}

// A rawConn is a client that, like Python's, reads nothing until it has written everything.
type rawConn struct {
	net.Conn
	t       testing.TB
	answers *bufio.Reader
}

func (r *rig) dial() *rawConn {
	conn := must(net.Dial("tcp", r.addr))(r.t)
	r.t.Cleanup(func() { conn.Close() })
	return &rawConn{conn, r.t, bufio.NewReader(conn)}
}

// upload sends a request, as far as so many bytes of its proof.
func (c *rawConn) upload(body item.Body, proofBytes int) {
	const head = "POST /v1/items HTTP/1.1\r\nHost: relay\r\nContent-Length: %d\r\n\r\n%s%s"
	must(fmt.Fprintf(c, head, len(body)+proof.Size, body, proofOf(body)[:proofBytes]))(c.t)
}

func (c *rawConn) answer() (*http.Response, []byte) {
	resp := must(http.ReadResponse(c.answers, nil))(c.t)
	defer resp.Body.Close()
	return resp, must(io.ReadAll(resp.Body))(c.t)
}

func awaitTaken(t *testing.T, p *edge.Pool, want int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		taken := p.Size()
		if taken == want {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d seats are taken, want %d", taken, want)
		}
	}
}

func TestAGatewayTakesAsManyUploadsAsItsCoresCanProve(t *testing.T) {
	r := newRig(t, func(s *Server) {
		s.Cores, s.Registry = 8, prometheus.NewRegistry()
		s.uploads = New(s.Config).uploads
	})
	const uploads = 300 // more than a small relay has places for
	for range uploads {
		r.dial().upload(newBody(), 1)
	}
	awaitTaken(t, r.server.uploads, uploads)
}
