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

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// AnswerTimeout is how long a client may have waited when the node gives up on logging its submission. The promise is an answer within 2 s.
	AnswerTimeout = 1800 * time.Millisecond
	// voucherGrace is added for an item that is logged, so that the relay's own wait for vouchers ends first.
	voucherGrace = 125 * time.Millisecond
	// maxDiscardBytes is how much of an unwanted body is read so that its
	// sender gets to see the answer.
	maxDiscardBytes = 8 << 20
	// oversizedPatience lets the sender of a wrong Content-Length, who has nothing more to send, hear of it within 2 s.
	oversizedPatience = time.Second
)

func (s *Server) postItem(w http.ResponseWriter, r *http.Request) error {
	stories, err := s.post(w, r, 1)
	if err != nil {
		return err
	}
	return writeJSON(w, s.withHalt(stories[0]))
}

// storyList is a client.Stories.
type storyList struct {
	Items []core.Story `json:"items"`
	Halt  *client.Halt `json:"halt,omitempty"`
}

func (s *Server) postBundle(w http.ResponseWriter, r *http.Request) error {
	items, err := strconv.ParseUint(r.URL.Query().Get("items"), 10, 31)
	if err != nil || items == 0 {
		return core.Reject(codeBadRequest, "items: want how many items the bundle has, got %.40q", r.URL.Query().Get("items"))
	}
	stories, err := s.post(w, r, int(items))
	if err != nil {
		return err
	}
	list := storyList{stories, s.halt()}
	answer, _ := jsonLine(list)     // plain data, which always encodes
	if len(answer) <= bufferBytes { // a gateway sends thousands at once, which would crowd each other out of the downloads
		return writeJSON(w, list)
	}
	s.download(w, r, "application/json", payload{data: answer})
	return nil
}

// post takes a submission of so many items. After a success, only their stories are left to be written.
func (s *Server) post(w http.ResponseWriter, r *http.Request, items int) ([]core.Story, error) {
	reached, err := s.goalOf(r)
	if err != nil {
		return nil, err
	}
	ack, err := ackOf(r)
	if err != nil {
		return nil, err
	}
	upload, uploadBy := &io.LimitedReader{R: r.Body, N: maxDiscardBytes}, time.Now().Add(s.Limits.UploadTimeout)
	stories, err := s.withinQuota(w.Header(), callerOf(r), items, func() ([]core.Story, error) { return s.submit(w.Header(), r, ack, items, upload) })
	outcome, code := labelsOf(err)
	if err != nil && asksFirst(r) && upload.N == maxDiscardBytes {
		if outcome == "refused" { // for nothing but a few headers
			s.awaitTurn(r)
		}
	} else if outcome == "refused" && r.ProtoMajor == 1 && r.ContentLength > int64(s.Genesis.ProofSizes().Least) && r.ContentLength < maxDiscardBytes {
		err = s.refuseMidway(w, err, upload, uploadBy)
	} else {
		s.discardRest(w, r, upload, outcome, code)
	}
	s.metrics.uploadBytes.Add(float64(maxDiscardBytes - upload.N))
	s.metrics.submissions.WithLabelValues(outcome, code).Add(float64(min(items, item.MaxBundle)))
	if err != nil {
		return nil, err
	}
	s.await(w, r, stories, reached)
	if ack == core.AckLogged {
		w.Header().Set("Content-Type", "application/json") // the headers leave with the status
		w.WriteHeader(http.StatusAccepted)
	}
	return stories, nil
}

// asksFirst reports whether a client holds its upload back until the first read of it. net/http has turned away any other Expect.
// Over HTTP/2 it hides that header, so a client may say the same in another.
func asksFirst(r *http.Request) bool {
	return r.ProtoAtLeast(1, 1) && r.Header.Get("Expect") != "" || r.ProtoMajor == 2 && r.Header.Get("Tidewater-Expect") != ""
}

// discardRest reads and drops the rest of a body, which costs no buffer, no check and nothing of the node's
// loop. Many clients read nothing until they have written everything, and closing a socket with unread bytes resets it.
func (s *Server) discardRest(w http.ResponseWriter, r *http.Request, upload *io.LimitedReader, outcome, code string) {
	var rest io.Reader = upload
	if code == string(codeOversized) {
		rest = impatient{upload, http.NewResponseController(w), time.Now().Add(s.Limits.UploadTimeout)}
	}
	_, cutOff := io.Copy(io.Discard, rest)
	if cutOff != nil || upload.N == 0 || code == string(codeSlowUpload) {
		w.Header().Set("Connection", "close")
	} else if outcome == "refused" && maxDiscardBytes-upload.N < int64(s.Genesis.ProofSizes().Least) {
		s.awaitTurn(r) // a chunked body can be refused before it is seen to have no proof
	}
}

// A midwayRefusal does not wait for its upload, which crawls if the relay's cores or its line are full.
// The rest is read after the answer, since a reset could take the answer from its client.
type midwayRefusal struct {
	error
	discardRest func()
}

func (m midwayRefusal) Unwrap() error { return m.error }

func (s *Server) refuseMidway(w http.ResponseWriter, refusal error, upload io.Reader, uploadBy time.Time) error {
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex() // net/http's own writer always can
	if _, code := labelsOf(refusal); code == string(codeSlowUpload) {
		w.Header().Set("Connection", "close")
		_ = control.SetReadDeadline(uploadBy) // if this fails, so does the read
	}
	return midwayRefusal{refusal, func() {
		_ = control.Flush() // a failure means that the client has gone
		n, cutOff := io.Copy(io.Discard, upload)
		if s.metrics.uploadBytes.Add(float64(n)); cutOff != nil {
			panic(http.ErrAbortHandler) // or the rest could be read as a request
		}
	}}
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

// submit does the cheapest thing first: the items, the relay's opinion of them, and only then the proof.
func (s *Server) submit(reply http.Header, r *http.Request, ack core.Ack, items int, upload io.Reader) (_ []core.Story, err error) {
	if refusal := core.CheckBundleSize(s.highestRated(), items); refusal != nil && items > min(item.MaxBundle, s.Genesis.MostCeiling()) { // or else the relay may have missed a raise
		return nil, refusal
	}
	if s.Passer != nil {
		return s.pass(r, ack, items, upload)
	}
	c := callerOf(r)
	q := core.Submitted{Source: c.source(), Ack: ack}
	if q.Sent, err = s.sentOf(r); err != nil {
		return nil, err
	}
	p := s.patienceOf(c, q.Sent)
	screen := func(ask func(context.Context) error) error {
		err := p.spend(r.Context(), ask)
		if errors.Is(err, core.ErrCrowded) {
			c.note(core.Answer{Refusal: core.ErrCrowded})
		}
		return err
	}
	err = screen(func(ctx context.Context) error { return s.checkAfter(ctx, r) })
	if err == nil && asksFirst(r) {
		err = screen(func(ctx context.Context) error { return s.Relay.ScreenUnseen(ctx, q.Source, items) })
	}
	if err != nil {
		return nil, err
	}
	var length int
	if q.Bodies, length, err = s.readItems(c, upload, items); err == nil && r.ContentLength >= 0 {
		err = s.checkProofLength(q.Bodies, r.ContentLength-int64(length))
	}
	if err != nil {
		return nil, err
	}
	defer s.Relay.Expect(q.Bodies)()
	if err := screen(func(ctx context.Context) error { return s.Relay.Screen(ctx, q.Source, q.Sent, q.Bodies) }); err != nil {
		return nil, err
	}
	if q.Proof, err = s.readProof(c, upload, q.Bodies); err != nil {
		return nil, err
	}
	q.Waited = p.used()
	return s.check(r, reply, q)
}

// check hands a complete submission to the relay, which has some time left to log it, and then as much more as `replicated` is allowed.
func (s *Server) check(r *http.Request, reply http.Header, submission core.Submitted) ([]core.Story, error) {
	left := AnswerTimeout - submission.Waited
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
		return nil, core.ErrUnconfirmed
	case err != nil:
		return nil, err
	}
	if callerOf(r).note(answer); answer.Refusal != nil {
		return nil, answer.Refusal
	}
	s.metrics.ackSeconds.WithLabelValues(ack.String()).Observe(time.Since(start).Seconds())
	return answer.Stories, nil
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
	if age, known := sinceArrival(callerOf(r).conn.stream.socket); known {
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
	return core.Reject(code, "%v; send the encoded item, or each of a bundle, and then the proof, as raw bytes", err)
}

// uploading runs a read during which the client holds memory, and cuts it off if others need that more.
func (s *Server) uploading(c *caller, items int, read func() error) error {
	slot := s.uploads.Enter(c.source(), core.Places(items), func() {
		s.metrics.evictions.WithLabelValues("upload").Inc()
		_ = c.control.SetReadDeadline(longAgo) // fails only if the read is failing anyway
	})
	err := read()
	if !slot.Leave() {
		return core.Refuse(codeSlowUpload, "too many uploads were in progress, and this was the oldest from the busiest source; send it faster, or try another relay")
	}
	return err
}

// readItems also returns how many bytes the items have.
func (s *Server) readItems(c *caller, upload io.Reader, items int) (bodies []item.Body, length int, err error) {
	read := func() error {
		for i := range items {
			body, err := readItem(upload)
			if refusal, ok := errors.AsType[*core.Refusal](err); ok && items > 1 {
				refusal.Detail = fmt.Sprintf("item %d of %d: %s", i+1, items, refusal.Detail)
			}
			if err != nil {
				return err
			}
			bodies, length = append(bodies, body), length+len(body)
		}
		return nil
	}
	if items == 1 { // which is smaller than the connection's own buffer
		err = read()
	} else {
		err = s.uploading(c, items, read)
	}
	return bodies, length, err
}

func (s *Server) readProof(c *caller, upload io.Reader, bodies []item.Body) (p proof.Proof, err error) {
	var n int
	err = s.uploading(c, len(bodies), func() (err error) {
		p = make(proof.Proof, s.Genesis.ProofSizes().Most)
		if n, err = fill(upload, p); err == nil && n == len(p) {
			// A chunked body declares no length, so look for its end.
			var extra int
			extra, err = fill(upload, make([]byte, 1))
			n += extra
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return p[:min(n, len(p))], s.checkProofLength(bodies, int64(n))
}

func (s *Server) checkProofLength(bodies []item.Body, length int64) error {
	sizes := s.Genesis.ProofSizes()
	if length >= int64(sizes.Least) && length <= int64(sizes.Most) {
		return nil
	}
	items := fmt.Sprintf("%d-byte item", len(bodies[0]))
	if len(bodies) > 1 {
		items = fmt.Sprint(len(bodies), " items")
	}
	const advice = "the %s must be followed by a proof of %v bytes"
	if length < int64(sizes.Least) {
		return core.Reject(codeTruncated, advice+", but only %d follow", items, sizes, length)
	}
	return core.Reject(codeOversized, advice+", but more follow", items, sizes)
}

// fill reads until buf is full or the body ends, and leaves it to the caller to judge the count.
func fill(upload io.Reader, buf []byte) (int, error) {
	n, err := io.ReadFull(upload, buf)
	switch {
	case err == nil, errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return n, nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		return n, core.Refuse(codeSlowUpload, "the request did not arrive within this relay's upload_timeout; send it faster")
	}
	return n, core.Reject(codeTruncated, "the body could not be read to its end (%v); send it again", err)
}
