package client

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"

	"github.com/tidewater-chain/tidewater/item"
)

// FramesType is the content type of a stream of bodies.
const FramesType = "application/vnd.tidewater.frames"

// Bodies are items that a builder has just covered. They are the reader's to keep.
type Bodies struct {
	At    item.Time
	Items []item.Body
}

// Endings are items whose ending is final. They come before the Batch of their height, and again if the stream breaks before that.
type Endings struct {
	// Height is that of the batch that includes them, or else of the one that shows that they never will be.
	Height uint64
	Items  []item.Body
}

// The events that a subscriber can choose among. Gaps come in any case.
const (
	EventBodies   = "bodies"
	EventDecided  = "decided"
	EventBatch    = "batch"
	EventIncluded = "included"
	EventExpired  = "expired" // only of items that the node has announced
)

// MaxFilterAccounts is the most that a filter may list.
const MaxFilterAccounts = 100_000

// A Filter picks the items that meet all of its conditions. The zero value picks every item.
type Filter struct {
	// Senders and Recipients may list MaxFilterAccounts between them.
	Senders, Recipients []item.Hash
	Kind                item.Kind
	MinFee              uint64
	PayloadPrefix       []byte
	// Events are those that are wanted. By default they are EventBodies, EventDecided and EventBatch.
	Events []string
	// Heartbeats adds an Alive event as soon as a stream is open, and every 5 s. List the pool after the first, and no item falls between the two.
	Heartbeats bool
}

// sureAccounts fit in a URL. More are posted, and a proxy may then turn the request down before any builder reads it, and so with no Problem.
const sureAccounts = 100

// request returns a form only if the accounts don't fit in the query.
func (f Filter) request(cursor string) (query, form url.Values) {
	query = url.Values{"cursor": {cursor}, "min_fee": {fmt.Sprint(f.MinFee)}, "payload_prefix": {hex.EncodeToString(f.PayloadPrefix)}}
	if f.Kind != 0 {
		query.Set("kind", fmt.Sprint(f.Kind))
	}
	if len(f.Events) > 0 {
		query.Set("events", strings.Join(f.Events, ","))
	}
	lists := query
	if len(f.Senders)+len(f.Recipients) > sureAccounts {
		form = url.Values{}
		lists = form
	}
	for name, accounts := range map[string][]item.Hash{"sender": f.Senders, "recipient": f.Recipients} {
		texts := make([]string, len(accounts))
		for i, account := range accounts {
			texts[i] = account.String()
		}
		if len(texts) > 0 {
			lists.Set(name, strings.Join(texts, ","))
		}
	}
	return query, form
}

// Subscribe yields the body of each item that passes a filter as a builder covers it, and the builder's batches, until ctx ends.
//
// When a stream breaks it resumes, and when a builder can't be reached, is silent or has stalled it goes on to the next. Only a Gap event means a loss,
// and one comes with every change of builder. An error ends the subscription: every builder has rejected the request itself.
func Subscribe(ctx context.Context, filter Filter, cursor string, builders ...*Node) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		if len(builders) == 0 {
			yield(Event{}, errors.New("a subscription needs a builder"))
			return
		}
		accounts := len(filter.Senders) + len(filter.Recipients)
		at, rejections, fits := 0, 0, accounts <= sureAccounts
		opened := false
		open := func(ctx context.Context, cursor string) (*Stream, error) {
			stream, err := builders[at].StreamBodies(ctx, filter, cursor)
			opened, fits = err == nil, fits || err == nil
			return stream, err
		}
		for event, err := range resuming(ctx, cursor, open) {
			if !opened || errors.Is(err, errSilence) {
				at = (at + 1) % len(builders)
			}
			p := AsProblem(err)
			if p == nil && !fits {
				err = fmt.Errorf("no builder has taken a filter of %d accounts, and only %d are sure to fit: %w", accounts, sureAccounts, err)
			}
			if ctx.Err() != nil || p == nil && fits || p != nil && p.Refused() {
				rejections = 0
			} else if rejections++; rejections == len(builders) {
				yield(Event{}, err)
				return
			}
			if err == nil && !yield(event, nil) {
				return
			}
		}
	}
}

// StreamBodies is [Node.Stream] with Bodies in place of Covered. The two take each other's cursors.
func (n *Node) StreamBodies(ctx context.Context, filter Filter, cursor string) (*Stream, error) {
	query, form := filter.request(cursor)
	resp, err := n.watch(ctx, "/v1/stream/bodies?"+query.Encode(), form)
	if err != nil {
		return nil, err
	}
	return n.framed(resp, filter.Heartbeats)
}

// framed reads an answer as a stream of frames.
func (n *Node) framed(resp *http.Response, heartbeats bool) (*Stream, error) {
	if got := resp.Header.Get("Content-Type"); got != FramesType {
		return nil, errors.Join(fmt.Errorf("%s answers with %q, so it is not a builder", n.base, got), resp.Body.Close())
	}
	s, frames := &Stream{body: resp.Body}, bufio.NewReader(resp.Body)
	s.next = func() (event Event, err error) {
		for err == nil && event == (Event{Cursor: event.Cursor}) { // a heartbeat, or a kind that is newer than this package
			if event, err = readFrame(frames); err == nil {
				s.place, event.Alive = event.Cursor, event.Alive && heartbeats
			}
		}
		return event, err
	}
	return s, nil
}

func readFrame(r io.Reader) (Event, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return Event{}, err
	}
	if size > maxEventBytes {
		return Event{}, fmt.Errorf("a frame of %d bytes, at most %d", size, maxEventBytes)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r, data); err != nil {
		return Event{}, err
	}
	var name string
	var event Event
	for _, text := range []*string{&name, &event.Cursor} {
		if len(data) == 0 || len(data) <= int(data[0]) {
			return Event{}, errors.New("a frame ends within its header")
		}
		end := 1 + int(data[0])
		*text, data = string(data[1:end]), data[end:]
	}
	var err error
	switch name {
	case "alive":
		event.Alive = true
	case EventBodies:
		event.Bodies, err = bodiesOf(data)
	case EventIncluded:
		event.Included, err = endingsOf(data)
	case EventExpired:
		event.Expired, err = endingsOf(data)
	case "segments":
		event.Segments, err = segmentsOf(data)
	default:
		if payload := event.allocate(name); payload != nil {
			err = json.Unmarshal(data, payload)
		}
	}
	if err != nil {
		return Event{}, fmt.Errorf("stream event %s: %w", event.Cursor, err)
	}
	return event, nil
}

// cutNumber takes the number with which a frame's data begins.
func cutNumber(data []byte) (_ uint64, rest []byte, ok bool) {
	if len(data) < 8 {
		return 0, nil, false
	}
	return binary.BigEndian.Uint64(data), data[8:], true
}

func endingsOf(data []byte) (*Endings, error) {
	b, err := bodiesOf(data)
	if err != nil {
		return nil, err
	}
	return &Endings{uint64(b.At), b.Items}, nil
}

func bodiesOf(data []byte) (*Bodies, error) {
	at, data, ok := cutNumber(data)
	if !ok {
		return nil, io.ErrUnexpectedEOF
	}
	b := &Bodies{At: item.Time(at), Items: make([]item.Body, 0, len(data)/item.TypicalSize+1)}
	for len(data) > 0 {
		body, rest, err := item.Cut(data)
		if err != nil {
			return nil, err
		}
		b.Items, data = append(b.Items, body), rest
	}
	return b, nil
}
