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

	"github.com/tidewater-chain/tidewater/internal/wait"
)

// Where a stream starts when there is no cursor to resume from.
const (
	FromNow    = ""
	FromOldest = "oldest"
)

// maxEventBytes bounds one line of the stream. A builder splits what it covers
// into events of at most a few MiB.
const maxEventBytes = 64 << 20

// An Event is one message of a builder's stream. Exactly one of Covered, Decided,
// Batch and Gap is set.
type Event struct {
	// Cursor resumes the stream just after this event.
	Cursor  string
	Covered *Covered
	// Decided is a batch whose items have left the pool. It is not final, or served, until it comes as Batch.
	Decided *Batch
	Batch   *Batch
	Gap     *Gap
}

// A Stream reads a builder's events in order. It is for one goroutine.
type Stream struct {
	body  io.Closer
	lines *bufio.Scanner
	place string // the last cursor that came whole; the builder sends one before any event
}

// Stream follows a builder from cursor: FromNow, FromOldest or the Cursor of the
// last event handled. It ends with ctx, so the Node's HTTP client must not have a Timeout.
func (n *Node) Stream(ctx context.Context, cursor string) (*Stream, error) {
	resp, err := n.get(ctx, "/v1/stream?cursor="+url.QueryEscape(cursor))
	if err != nil {
		return nil, err
	}
	return newStream(resp), nil
}

// Follow yields a builder's events from cursor until ctx ends. It reconnects
// and resumes whenever the stream breaks, so only a Gap event means a loss.
func (n *Node) Follow(ctx context.Context, cursor string) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		resume := cursor
		connect := func() (wanted bool) {
			stream, err := n.Stream(ctx, resume)
			if err != nil {
				return true
			}
			defer stream.Close()
			for event, err := stream.Next(); err == nil; event, err = stream.Next() {
				if !yield(event) {
					return false
				}
			}
			resume = cmp.Or(stream.place, resume)
			return true
		}
		for connect() && wait.For(ctx, minPause) {
		}
	}
}

func newStream(resp *http.Response) *Stream {
	lines := bufio.NewScanner(resp.Body)
	lines.Buffer(make([]byte, 64<<10), maxEventBytes)
	return &Stream{body: resp.Body, lines: lines}
}

// Next waits for the next event. It returns io.EOF when the builder ends the
// stream. After any error, open a new stream from the last event's Cursor.
func (s *Stream) Next() (Event, error) {
	var (
		event   Event
		payload any
		decoded error
	)
	for s.lines.Scan() {
		field, value, _ := bytes.Cut(s.lines.Bytes(), []byte(": "))
		switch {
		case string(field) == "id":
			event.Cursor = string(value)
		case string(field) == "event":
			payload = event.allocate(string(value))
		case string(field) == "data" && payload != nil:
			// A line cut short by a lost connection fails to decode. That only
			// counts as the builder's fault if the event turns out to be complete.
			decoded = json.Unmarshal(value, payload)
		case len(s.lines.Bytes()) == 0 && decoded != nil:
			return Event{}, fmt.Errorf("stream event %s: %w", event.Cursor, decoded)
		case len(s.lines.Bytes()) == 0:
			if s.place = cmp.Or(event.Cursor, s.place); payload != nil {
				return event, nil
			}
		}
	}
	if err := s.lines.Err(); err != nil {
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
	}
	return nil
}

// Close releases the connection.
func (s *Stream) Close() error { return s.body.Close() }
