package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// answerTimeout is how long the node may work on one submission, apart from
	// its upload and the wait for vouchers. The promise is an answer within 2 s.
	answerTimeout = 1800 * time.Millisecond
	// voucherGrace is added for an item that is logged, so that the relay's own wait for vouchers ends first.
	voucherGrace = 125 * time.Millisecond
	// maxDiscardBytes is how much of an unwanted body is read so that its
	// sender gets to see the answer.
	maxDiscardBytes = 8 << 20
	// oversizedPatience lets the sender of a wrong Content-Length, who has nothing more to send, hear of it within 2 s.
	oversizedPatience = time.Second
)

func (s *Server) postItem(w http.ResponseWriter, r *http.Request) error {
	reached, err := s.goalOf(r)
	if err != nil {
		return err
	}
	ack, err := ackOf(r)
	if err != nil {
		return err
	}
	upload := &io.LimitedReader{R: r.Body, N: maxDiscardBytes}
	story, err := s.submit(w.Header(), r, ack, upload)

	// Many clients read nothing until they have written everything, and closing
	// a socket with unread bytes resets it. So the rest of a refused body is
	// read and dropped, which costs no buffer, no check and nothing of the node's loop.
	outcome, code := labelsOf(err)
	var rest io.Reader = upload
	if code == string(codeOversized) {
		rest = impatient{upload, http.NewResponseController(w), time.Now().Add(readTimeout)}
	}
	_, cutOff := io.Copy(io.Discard, rest)
	if cutOff != nil || upload.N == 0 || code == string(codeSlowUpload) {
		w.Header().Set("Connection", "close")
	} else if outcome == "refused" && maxDiscardBytes-upload.N < int64(s.Genesis.ProofSizes().Least) {
		s.awaitTurn(r) // a chunked body can be refused before it is seen to have no proof
	}
	s.metrics.uploadBytes.Add(float64(maxDiscardBytes - upload.N))
	s.metrics.submissions.WithLabelValues(outcome, code).Inc()
	if err != nil {
		return err
	}
	story = s.await(w, r, story, reached)
	if ack == core.AckLogged {
		w.Header().Set("Content-Type", "application/json") // the headers leave with the status
		w.WriteHeader(http.StatusAccepted)
	}
	return writeJSON(w, story)
}

func ackOf(r *http.Request) (core.Ack, error) {
	name, err := choiceOf(r, "ack", core.AckReplicated.String(), core.AckLogged.String())
	if name == core.AckLogged.String() {
		return core.AckLogged, nil
	}
	return core.AckReplicated, err
}

// impatient gives up on a body that stalls for oversizedPatience, and at its deadline.
type impatient struct {
	io.Reader
	conn     *http.ResponseController
	deadline time.Time
}

func (i impatient) Read(p []byte) (int, error) {
	_ = i.conn.SetReadDeadline(time.Now().Add(min(oversizedPatience, time.Until(i.deadline)))) // if this fails, so does the read
	return i.Reader.Read(p)
}

func labelsOf(err error) (outcome, code string) {
	if err == nil {
		return "accepted", ""
	}
	switch problem := problemOf(err); {
	case problem.Refused():
		return "refused", problem.Code
	case problem.Status < http.StatusInternalServerError:
		return "invalid", problem.Code
	default:
		return "failed", problem.Code
	}
}

// submit does the cheapest thing first: the item, the relay's opinion of it,
// and only then the proof.
func (s *Server) submit(reply http.Header, r *http.Request, ack core.Ack, upload io.Reader) (core.Story, error) {
	sent, err := s.sentOf(r)
	if err != nil {
		return core.Story{}, err
	}
	body, err := readItem(upload)
	if err != nil {
		return core.Story{}, err
	}
	if r.ContentLength >= 0 {
		if err := s.checkProofLength(body, r.ContentLength-int64(len(body))); err != nil {
			return core.Story{}, err
		}
	}

	start := time.Now()
	ctx, cancel := context.WithTimeout(r.Context(), answerTimeout)
	defer cancel()
	if err := s.Relay.Screen(ctx, callerOf(r).source(), sent, body); err != nil {
		return core.Story{}, err
	}
	left := answerTimeout - time.Since(start)

	p, err := s.readProof(callerOf(r), upload, body)
	if err != nil {
		return core.Story{}, err
	}
	return s.check(r, reply, core.Submitted{Source: callerOf(r).source(), Sent: sent, Ack: ack, Body: body, Proof: p}, left)
}

// check hands a complete submission to the relay, which has some time left to log it, and then as much more as `replicated` is allowed.
func (s *Server) check(r *http.Request, reply http.Header, submission core.Submitted, left time.Duration) (core.Story, error) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	start, timeout := time.Now(), time.AfterFunc(left, cancel)
	defer timeout.Stop()
	var loggedAt atomic.Pointer[time.Time]
	ack := submission.Ack
	answer, err := s.Relay.Submit(ctx, submission, func() {
		loggedAt.Store(new(time.Now()))
		if ack == core.AckReplicated && timeout.Stop() {
			timeout.Reset(left + voucherGrace + core.ReplicatedWithin(s.Genesis.Tick()) - core.ClientPatience - time.Since(start))
		}
	})
	at := loggedAt.Load()
	if at != nil {
		reply.Set("Server-Timing", fmt.Sprintf("receipts;dur=%d", time.Since(*at).Milliseconds()))
	}
	switch {
	case err != nil && at != nil:
		return core.Story{}, core.ErrUnconfirmed
	case err != nil:
		return core.Story{}, err
	}
	if callerOf(r).note(answer); answer.Refusal != nil {
		return core.Story{}, answer.Refusal
	}
	s.metrics.ackSeconds.WithLabelValues(ack.String()).Observe(time.Since(start).Seconds())
	return answer.Story, nil
}

// sentOf reads when the client says that it sent a submission. If it doesn't, that is when the submission
// reached this machine, or 0 if the system can't tell. It must come before the upload is read, which lets more in.
func (s *Server) sentOf(r *http.Request) (item.Time, error) {
	query := r.URL.Query()
	if !query.Has("sent") {
		return s.arrivalOf(r), nil
	}
	ms, err := strconv.ParseUint(query.Get("sent"), 10, 63)
	if err != nil {
		return 0, core.Reject(codeBadRequest, "sent: want Unix milliseconds, got %.40q", query.Get("sent"))
	}
	return item.Time(ms), nil
}

func (s *Server) arrivalOf(r *http.Request) item.Time {
	if s.Now == nil {
		return 0
	}
	now := s.Now() // first, so that a stall between the two makes it no younger
	if age, known := sinceArrival(callerOf(r).conn); known {
		return now.Add(-age)
	}
	return 0
}

func readItem(upload io.Reader) (item.Body, error) {
	header := make([]byte, item.HeaderSize)
	n, err := fill(upload, header)
	if err != nil {
		return nil, err
	}
	size, err := item.Size(header[:n])
	if err != nil {
		return nil, rejectItem(err)
	}
	encoded := make([]byte, size)
	copy(encoded, header)
	if n, err = fill(upload, encoded[item.HeaderSize:]); err != nil {
		return nil, err
	}
	body, err := item.Parse(encoded[:item.HeaderSize+n])
	if err != nil {
		return nil, rejectItem(err)
	}
	return body, nil
}

func rejectItem(err error) error {
	code := codeMalformed
	switch {
	case errors.Is(err, item.ErrTruncated):
		code = codeTruncated
	case errors.Is(err, item.ErrOversized):
		code = codeOversized
	}
	return core.Reject(code, "%v; send one encoded item and then its proof, as raw bytes", err)
}

func (s *Server) readProof(c *caller, upload io.Reader, body item.Body) (proof.Proof, error) {
	slot := s.uploads.Enter(c.source(), 1, func() {
		s.metrics.evictions.WithLabelValues("upload").Inc()
		_ = c.conn.SetReadDeadline(time.Now()) // fails only if the read is failing anyway
	})
	p := make(proof.Proof, s.Genesis.ProofSizes().Most)
	n, err := fill(upload, p)
	if err == nil && n == len(p) {
		// A chunked body declares no length, so look for its end.
		var extra int
		extra, err = fill(upload, make([]byte, 1))
		n += extra
	}
	if !slot.Leave() {
		return nil, core.Refuse(codeSlowUpload, "%d uploads were in progress and this was the oldest from the busiest source, at %d bytes; send it faster, or try another relay", maxUploads, n)
	}
	if err != nil {
		return nil, err
	}
	return p[:min(n, len(p))], s.checkProofLength(body, int64(n))
}

func (s *Server) checkProofLength(body item.Body, length int64) error {
	const advice = "the %d-byte item must be followed by a proof of %v bytes"
	switch sizes := s.Genesis.ProofSizes(); {
	case length < int64(sizes.Least):
		return core.Reject(codeTruncated, advice+", but only %d follow", len(body), sizes, length)
	case length > int64(sizes.Most):
		return core.Reject(codeOversized, advice+", but more follow", len(body), sizes)
	}
	return nil
}

// fill reads until buf is full or the body ends, and leaves it to the caller to judge the count.
func fill(upload io.Reader, buf []byte) (int, error) {
	n, err := io.ReadFull(upload, buf)
	switch {
	case err == nil, errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return n, nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return n, core.Refuse(codeSlowUpload, "the request did not arrive within %v; send it faster", readTimeout)
	}
	return n, core.Reject(codeTruncated, "the body could not be read to its end (%v); send it again", err)
}
