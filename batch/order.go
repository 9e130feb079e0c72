package batch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
)

// MaxTop bounds the items that an order names, at 256 KiB of a block.
const MaxTop = 8192

// ErrOrder means that an order can't be applied to a batch.
var ErrOrder = errors.New("the order does not fit the batch")

// An Order says in what sequence a batch's items are to be executed. It only
// ever permutes them: no order adds an item or leaves one out. The zero value is the default.
type Order struct {
	Top  []item.ID `json:"top,omitempty"` // these come first, just so
	Rest Rule      `json:"rest"`
}

// A Rule orders the items that are not named.
type Rule uint8

const (
	// ByFee puts the highest fee first, but keeps each sender's items in the order of their nonces.
	ByFee Rule = iota
	// ByAge keeps the order of the parts: by the tick in which a relay accepted the item, and then by relay.
	ByAge
)

var ruleNames = []string{ByFee: "fee", ByAge: "age"}

func (r Rule) String() string {
	if int(r) < len(ruleNames) {
		return ruleNames[r]
	}
	return fmt.Sprint("rule ", uint8(r))
}

// MarshalText writes the rule's name.
func (r Rule) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads the rule's name.
func (r *Rule) UnmarshalText(text []byte) error {
	i := slices.Index(ruleNames, string(text))
	if i < 0 {
		return fmt.Errorf("the rule is %.40q; want one of %q", text, ruleNames)
	}
	*r = Rule(i)
	return nil
}

// IsDefault reports whether the order is the one that takes no bytes.
func (o Order) IsDefault() bool { return len(o.Top) == 0 && o.Rest == ByFee }

// Bytes encodes the order. Each has one encoding, and the default's is empty.
func (o Order) Bytes() []byte {
	if o.IsDefault() {
		return nil
	}
	w := codec.AppendTo([]byte{byte(o.Rest)})
	for _, id := range o.Top {
		w.Bytes(id[:])
	}
	return w.Buffer()
}

// ParseOrder is the inverse of Order.Bytes. It checks the form only.
func ParseOrder(encoded []byte) (o Order, err error) {
	const idBytes = len(item.ID{})
	if len(encoded) == 0 {
		return o, nil
	}
	if len(encoded)%idBytes != 1 || len(encoded)/idBytes > MaxTop {
		return o, fmt.Errorf("%w: an order of %d bytes is not a rule and at most %d IDs", ErrMalformed, len(encoded), MaxTop)
	}
	o.Rest = Rule(encoded[0])
	for id := range slices.Chunk(encoded[1:], idBytes) {
		o.Top = append(o.Top, item.ID(id))
	}
	if o.IsDefault() {
		return o, fmt.Errorf("%w: the default order is spelt out", ErrMalformed)
	}
	return o, nil
}

// Fits fails unless the rule is known, and the top names items that a batch includes, each once.
func (o Order) Fits(b *Batch) error {
	switch {
	case int(o.Rest) >= len(ruleNames):
		return fmt.Errorf("%w: there is no %v", ErrOrder, o.Rest)
	case len(o.Top) > MaxTop:
		return fmt.Errorf("%w: it names %d items, at most %d", ErrOrder, len(o.Top), MaxTop)
	case len(o.Top) == 0:
		return nil
	}
	top, _ := o.split(b, false)
	if i := slices.IndexFunc(top, func(e Entry) bool { return e.Body == nil }); i >= 0 {
		return fmt.Errorf("%w: item %v is not in the batch, or is named twice", ErrOrder, o.Top[i])
	}
	return nil
}

// split finds the items at the top, each at the last place that names it, and if asked, lists the rest.
func (o Order) split(b *Batch, listRest bool) (top, rest []Entry) {
	top, places := make([]Entry, len(o.Top)), make(map[item.ID]int, len(o.Top))
	for i, id := range o.Top {
		places[id] = i
	}
	if listRest {
		rest = make([]Entry, 0, b.Len())
	}
	for id, body := range b.Items() {
		if i, named := places[id]; named {
			top[i] = Entry{id, body}
		} else if listRest {
			rest = append(rest, Entry{id, body})
		}
	}
	return top, rest
}

// Ordered returns the items of a valid batch in its order, which is the one to execute them in.
// It sorts them anew: the file has only the means to, so that builders need not.
func (b *Batch) Ordered() []Entry {
	top, rest := b.Order.split(b, true)
	if b.Order.Rest == ByAge {
		return append(top, rest...)
	}
	return appendByFee(top, rest)
}

// appendByFee counts no fee as higher than that of an item which its sender put before it.
// So along one sender's nonces the fees never rise, and one sort keeps both orders.
func appendByFee(ordered, entries []Entry) []Entry {
	type bid struct {
		fee, nonce  uint64
		place, rank int
	}
	bids := make([]bid, len(entries))
	for i, e := range entries {
		bids[i] = bid{fee: e.Body.Fee(), nonce: e.Body.Nonce(), place: i}
	}
	slices.SortFunc(bids, func(a, b bid) int { return either(a.nonce, b.nonce, a.place-b.place) })
	least := make(map[item.Hash]uint64)
	for i, b := range bids {
		sender := entries[b.place].Body.Sender()
		if fee, known := least[sender]; known && fee < b.fee {
			bids[i].fee = fee
		}
		least[sender], bids[i].rank = bids[i].fee, i
	}
	slices.SortFunc(bids, func(a, b bid) int { return either(b.fee, a.fee, a.rank-b.rank) })
	ordered = slices.Grow(ordered, len(bids))
	for _, b := range bids {
		ordered = append(ordered, entries[b.place])
	}
	return ordered
}

// either compares two numbers, and returns tie if they are equal.
func either(a, b uint64, tie int) int {
	if a == b {
		return tie
	}
	return cmp.Compare(a, b)
}
