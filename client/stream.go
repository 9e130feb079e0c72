package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/internal/wait"
)

// Where a stream starts when there is no cursor to resume from.
const (
	FromNow    = ""
	FromOldest = "oldest"
)

const (
	// maxEventBytes bounds one event of a stream. A builder splits what it covers into events of at most a few MiB.
	maxEventBytes = 64 << 20
	// maxSilence is three of a builder's heartbeats. After that it is taken to be paused or cut off.
	maxSilence = 15 * time.Second
)

var errSilence = fmt.Errorf("the builder was silent for %v", maxSilence)

// An Event is one message of a builder's stream. Exactly one field is set beside its Cursor.
type Event struct {
	// Cursor resumes the stream just after this event.
	Cursor  string
	Covered *Covered
	// Bodies takes the place of Covered for a subscriber.
	Bodies *Bodies
	// Decided is a batch whose items have left the pool. It is not final, or served, until it comes as Batch.
	Decided *Batch
	Batch   *Batch
	Gap     *Gap
	// Included and Expired come only if [Filter.Events] names them.
	Included, Expired *Endings
	// Alive comes only with [Filter.Heartbeats], or from [Node.StreamSegments].
	Alive bool
	// Segments and Listed come only from [Node.StreamSegments].
	Segments *Segments
	Listed   *Listed
}

// A Stream reads a builder's events in order. It is for one goroutine.
type Stream struct {
	body  io.Closer
	next  func() (Event, error)
	place string // the last cursor that came whole; the builder sends one before any event
}

// Stream follows a builder from cursor: FromNow, FromOldest or the Cursor of the last event handled. It
// ends with ctx, so the Node's HTTP client must not have a Timeout, or when the builder has been silent for 15 s.
// A builder that is not ready, and covers nothing, ends its streams and refuses new ones.
func (n *Node) Stream(ctx context.Context, cursor string) (*Stream, error) {
	resp, err := n.watch(ctx, "/v1/stream?cursor="+url.QueryEscape(cursor), nil)
	if err != nil {
		return nil, err
	}
	return newStream(resp), nil
}

// watch gets an answer that has no end, and fails it when the node falls silent.
// With a form, that is posted.
func (n *Node) watch(ctx context.Context, path string, form url.Values) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	silence := time.AfterFunc(maxSilence, func() { cancel(errSilence) })
	defer silence.Stop()
	resp, err := n.getOrPost(ctx, path, form)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	resp.Body = watched{resp.Body, silence, cancel}
	return resp, nil
}

func (n *Node) getOrPost(ctx context.Context, path string, form url.Values) (*http.Response, error) {
	if form == nil {
		return n.get(ctx, path)
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, n.base+path, strings.NewReader(form.Encode()))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return n.do(req)
}

// watched counts as silence only the time that its reader waits.
type watched struct {
	body    io.ReadCloser
	silence *time.Timer
	cancel  context.CancelCauseFunc
}

func (w watched) Read(p []byte) (int, error) {
	w.silence.Reset(maxSilence)
	defer w.silence.Stop()
	return w.body.Read(p)
}

func (w watched) Close() error {
	defer w.cancel(nil)
	return w.body.Close()
}

// Follow yields a builder's events from cursor until ctx ends. It reconnects
// and resumes whenever the stream breaks, so only a Gap event means a loss.
func (n *Node) Follow(ctx context.Context, cursor string) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		for event, err := range resuming(ctx, cursor, n.Stream) {
			if err == nil && !yield(event) {
				return
			}
		}
	}
}

// resuming yields the events of one stream after another, each opened where the last broke off, and the errors that ended them.
func resuming(ctx context.Context, cursor string, open func(context.Context, string) (*Stream, error)) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		resume := cursor
		connect := func() (wanted bool) {
			stream, err := open(ctx, resume)
			if err != nil {
				return yield(Event{}, err)
			}
			defer stream.Close()
			for {
				event, err := stream.Next()
				if wanted = yield(event, err); !wanted || err != nil {
					resume = cmp.Or(stream.place, resume)
					return wanted
				}
			}
		}
		for connect() && wait.For(ctx, minPause) {
		}
	}
}

func newStream(resp *http.Response) *Stream {
	lines := bufio.NewScanner(resp.Body)
	lines.Buffer(make([]byte, 64<<10), maxEventBytes)
	s := &Stream{body: resp.Body}
	s.next = func() (Event, error) { return s.nextServerSent(lines) }
	return s
}

// Next waits for the next event. It returns io.EOF when the builder ends the
// stream. After any error, open a new stream from the last event's Cursor.
func (s *Stream) Next() (Event, error) { return s.next() }

func (s *Stream) nextServerSent(lines *bufio.Scanner) (Event, error) {
	var (
		event   Event
		payload any
		decoded error
	)
	for lines.Scan() {
		field, value, _ := bytes.Cut(lines.Bytes(), []byte(": "))
		switch {
		case string(field) == "id":
			event.Cursor = string(value)
		case string(field) == "event":
			payload = event.allocate(string(value))
		case string(field) == "data" && payload != nil:
			// A line cut short by a lost connection fails to decode. That only
			// counts as the builder's fault if the event turns out to be complete.
			decoded = json.Unmarshal(value, payload)
		case len(lines.Bytes()) == 0 && decoded != nil:
			return Event{}, fmt.Errorf("stream event %s: %w", event.Cursor, decoded)
		case len(lines.Bytes()) == 0:
			if s.place = cmp.Or(event.Cursor, s.place); payload != nil {
				return event, nil
			}
		}
	}
	if err := lines.Err(); err != nil {
		return Event{}, err
	}
	return Event{}, io.EOF
}

// allocate sets the field for an event name. Unknown names give nil, so that a
// newer builder can add kinds of event.
func (e *Event) allocate(name string) any {
	switch name {
	case "covered":
		e.Covered = new(Covered)
		return e.Covered
	case "decided":
		e.Decided = new(Batch)
		return e.Decided
	case "batch":
		e.Batch = new(Batch)
		return e.Batch
	case "gap":
		e.Gap = new(Gap)
		return e.Gap
	case "listed":
		e.Listed = new(Listed)
		return e.Listed
	}
	return nil
}

// Close releases the connection.
func (s *Stream) Close() error { return s.body.Close() }
