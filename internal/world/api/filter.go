package api

import (
	"bytes"
	"encoding/hex"
	"io"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/world/index"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// maxFilterBytes has room for client.MaxFilterAccounts, each with an escaped comma.
	maxFilterBytes = client.MaxFilterAccounts*(2*len(item.Hash{})+3) + maxHeaderBytes
	// accountsPerStream take about as much memory as a stream, so a filter counts as one more stream for each so many.
	accountsPerStream = 1000

	// A filter passes over scanDiscount bytes, or looks for an account, for the price of one byte or of lookupBytes that are sent.
	scanDiscount, lookupBytes = 8, 32
)

// A bodyFilter passes the items that meet all of its conditions. The zero value has none.
type bodyFilter struct {
	senders, recipients map[item.Hash]bool
	kind                item.Kind
	minFee              uint64
	prefix              []byte

	// keys are those of the shorter list of accounts, which is of that field; or nil.
	keys  []accountKey
	field index.Field
}

func (f *bodyFilter) passes(body item.Body) bool {
	it := body.Decode()
	return it.Fee >= f.minFee && (f.kind == 0 || it.Kind == f.kind) && bytes.HasPrefix(it.Payload, f.prefix) &&
		(f.senders == nil || f.senders[it.Sender]) && (f.recipients == nil || f.recipients[it.Target])
}

// pick returns the items of a listing that pass and expire after a time, which may be nil if there are none, and the price in bytes of finding them.
func (f *bodyFilter) pick(l *listing, after item.Time) (_ iter.Seq[item.Body], price int) {
	candidates, price := l.all, l.bytes/scanDiscount
	if lookups := len(f.keys) * lookupBytes; 0 < lookups && lookups <= max(price, lookupBytes) {
		places := l.places(f.field, f.keys...)
		if len(places) == 0 {
			return nil, lookups
		}
		price = lookups + len(places)*item.TypicalSize/scanDiscount
		candidates = func(yield func(item.Body) bool) {
			for _, place := range places {
				if !yield(l.bodies()[place]) {
					return
				}
			}
		}
	}
	return func(yield func(item.Body) bool) {
		for body := range candidates {
			if body.Expiry() > after && f.passes(body) && !yield(body) {
				return
			}
		}
	}, price
}

func bodyFilterOf(query url.Values) (f bodyFilter, err error) {
	if f.senders, err = accountsOf(query, "sender"); err != nil {
		return f, err
	}
	if f.recipients, err = accountsOf(query, "recipient"); err != nil {
		return f, err
	}
	if f.accounts() > client.MaxFilterAccounts {
		return f, core.Reject(codeOversized, "the filter has %d accounts, at most %d; open several streams", f.accounts(), client.MaxFilterAccounts)
	}
	if f.minFee, err = numberOf("min_fee", query.Get("min_fee")); err != nil {
		return f, err
	}
	if f.prefix, err = hex.DecodeString(query.Get("payload_prefix")); err != nil || len(f.prefix) > item.MaxSize {
		return f, core.Reject(codeBadRequest, "payload_prefix: want hexadecimal bytes, no more than an item has")
	}
	if f.kind = map[string]item.Kind{"1": item.Transaction, "2": item.BlobRoot}[query.Get("kind")]; f.kind == 0 && query.Has("kind") {
		return f, core.Reject(codeBadRequest, "kind: want 1 for transactions or 2 for blob roots, got %.40q", query.Get("kind"))
	}
	shorter := f.senders
	if f.field = index.Sender; f.senders == nil || f.recipients != nil && len(f.recipients) < len(f.senders) {
		shorter, f.field = f.recipients, index.Target
	}
	for account := range shorter {
		f.keys = append(f.keys, keyOf(account))
	}
	slices.Sort(f.keys)
	f.keys = slices.Compact(f.keys)
	return f, nil
}

func (f *bodyFilter) accounts() int { return len(f.senders) + len(f.recipients) }

// accountsOf reads a parameter that lists accounts. It is nil if it is left out.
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

// withForm returns a request's parameters, with the accounts that the body of a POST lists. That counts among the uploads, as so many proofs as it may be long.
func (s *Server) withForm(w http.ResponseWriter, r *http.Request, charge func(bytes int) error) (url.Values, error) {
	query := r.URL.Query()
	if r.Method != http.MethodPost {
		return query, nil
	}
	c, size := callerOf(r), int(min(uint64(r.ContentLength), uint64(maxFilterBytes)))
	defer s.uploads.Enter(c.source(), 1+size/proof.Size, s.hangUp(c, "upload")).Leave()
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, int64(maxFilterBytes)))
	if len(text) >= maxFilterBytes {
		return nil, core.Reject(codeOversized, "a filter has at most %d accounts; open several streams", client.MaxFilterAccounts)
	}
	var form url.Values
	if err == nil {
		err = charge(len(text))
	}
	if err == nil {
		form, err = url.ParseQuery(string(bytes.TrimSpace(text)))
	}
	if err != nil {
		return nil, core.Reject(codeBadRequest, "want a form, such as sender=ACCOUNT,ACCOUNT: %.80v", err)
	}
	for name, values := range form {
		if name != "sender" && name != "recipient" || len(values) > 1 || query.Has(name) {
			return nil, core.Reject(codeBadRequest, "the form has %.40q; it takes sender and recipient, each once and not in the query too", name)
		}
	}
	maps.Copy(query, form)
	return query, nil
}
