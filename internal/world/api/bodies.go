package api

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	// Anybody may subscribe, and replay the whole feed again and again. So each readBytes that a subscriber gets take one of
	// subscriberTurns for subscriberTime, shared by source. That is 16 times the rated load, and a tick of it for six without a wait.
	subscriberTurns = 96
	subscriberTime  = 250 * time.Millisecond
	// scanDiscount is how many bytes a filter passes over for the price of one that is sent.
	scanDiscount = 8
)

func (s *Server) getBodies(w http.ResponseWriter, r *http.Request) error {
	filter, err := bodyFilterOf(r.URL.Query())
	if err != nil {
		return err
	}
	pay := func() error { return s.Feed.turns.Load().TakeFor(r.Context(), callerOf(r).address, subscriberTime) }
	return s.serveFeed(w, r, client.FramesType, func(write func([]byte) error) framing {
		return &subscriber{filter: filter, write: write, pay: pay}
	})
}

// A subscriber gets the feed as binary frames, with the bodies that pass its filter. It copies them from
// the pool's own segments a piece at a time, so that nothing is encoded or kept for it, however far it lags.
type subscriber struct {
	filter bodyFilter
	write  func([]byte) error
	pay    func() error // for readBytes
	owed   int          // bytes' worth of work that it has not paid for
	piece  []byte
}

func (s *subscriber) open(cursor string) error { return s.alive(cursor) }

func (s *subscriber) alive(cursor string) error { return s.write(s.header("alive", cursor, 0)) }

// header begins a frame whose data has so many bytes.
func (s *subscriber) header(name, cursor string, data int) []byte {
	b := binary.BigEndian.AppendUint32(s.piece[:0], uint32(2+len(name)+len(cursor)+data))
	b = append(append(b, byte(len(name))), name...)
	return append(append(b, byte(len(cursor))), cursor...)
}

func (s *subscriber) event(e *event) error {
	if e.covered == nil {
		data := e.json(nil)
		return s.write(append(s.header(e.name, e.cursor(), len(data)), data...))
	}
	wanted := func(yield func(item.Body) bool) {
		for _, segment := range e.covered {
			for _, body := range segment.Items() {
				if body.Expiry() > e.at && s.filter.passes(body) && !yield(body) {
					return
				}
			}
		}
	}
	size := 0
	for body := range wanted {
		size += len(body)
	}
	for s.owed += size + e.bytes/scanDiscount; s.owed >= readBytes; s.owed -= readBytes {
		if err := s.pay(); err != nil {
			return err
		}
	}
	if size == 0 {
		return nil
	}
	s.piece = binary.BigEndian.AppendUint64(s.header("bodies", e.cursor(), 8+size), uint64(e.at))
	for body := range wanted {
		if len(s.piece)+len(body) > pieceBytes {
			if err := s.write(s.piece); err != nil {
				return err
			}
			s.piece = s.piece[:0]
		}
		s.piece = append(s.piece, body...)
	}
	return s.write(s.piece)
}

// A bodyFilter passes the items that meet all of its conditions. The zero value has none.
type bodyFilter struct {
	senders, recipients map[item.Hash]bool
	kind                item.Kind
	minFee              uint64
	prefix              []byte
}

func (f *bodyFilter) passes(body item.Body) bool {
	it := body.Decode()
	return it.Fee >= f.minFee && (f.kind == 0 || it.Kind == f.kind) && bytes.HasPrefix(it.Payload, f.prefix) &&
		(f.senders == nil || f.senders[it.Sender]) && (f.recipients == nil || f.recipients[it.Target])
}

func bodyFilterOf(query url.Values) (f bodyFilter, err error) {
	if f.senders, err = accountsOf(query, "sender"); err != nil {
		return f, err
	}
	if f.recipients, err = accountsOf(query, "recipient"); err != nil {
		return f, err
	}
	if f.minFee, err = numberOf("min_fee", query.Get("min_fee")); err != nil {
		return f, err
	}
	if f.prefix, err = hex.DecodeString(query.Get("payload_prefix")); err != nil {
		return f, core.Reject(codeBadRequest, "payload_prefix: want hexadecimal bytes: %v", err)
	}
	if f.kind = map[string]item.Kind{"1": item.Transaction, "2": item.BlobRoot}[query.Get("kind")]; f.kind == 0 && query.Has("kind") {
		return f, core.Reject(codeBadRequest, "kind: want 1 for transactions or 2 for blob roots, got %.40q", query.Get("kind"))
	}
	return f, nil
}

// accountsOf reads a parameter that lists accounts, which the bound on headers keeps to about a hundred. It is nil if it is left out.
func accountsOf(query url.Values, name string) (map[item.Hash]bool, error) {
	if !query.Has(name) {
		return nil, nil
	}
	accounts := map[item.Hash]bool{}
	for text := range strings.SplitSeq(query.Get(name), ",") {
		var account item.Hash
		if err := account.UnmarshalText([]byte(text)); err != nil {
			return nil, core.Reject(codeBadRequest, "%s: %v", name, err)
		}
		accounts[account] = true
	}
	return accounts, nil
}
