package api

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"net/http"
	"net/url"
	"strings"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/item"
)

// scanDiscount is how many bytes a filter passes over for the price of one that is sent.
const scanDiscount = 8

func (s *Server) getBodies(w http.ResponseWriter, r *http.Request) error {
	filter, err := bodyFilterOf(r.URL.Query())
	if err != nil {
		return err
	}
	return s.serveFeed(w, r, reading{cursor: cursorOf(r), contentType: client.FramesType, heartbeat: heartbeat, frame: func(write func([]byte) error) framing {
		return &subscriber{s.frames(r, write), filter}
	}})
}

// A subscriber gets the feed as binary frames, with the bodies that pass its filter. It copies them from
// the pool's own segments a piece at a time, so that nothing is encoded or kept for it, however far it lags.
type subscriber struct {
	*frames
	filter bodyFilter
}

func (s *subscriber) open(cursor string) error { return s.alive(cursor) }

func (s *subscriber) event(e *event) error {
	if e.covered == nil {
		return s.plain(e)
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
	if err := s.charge(size + e.bytes/scanDiscount); err != nil || size == 0 {
		return err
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
