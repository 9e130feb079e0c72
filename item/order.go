package item

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// MaxTerm is the longest that one signature can last.
	MaxTerm = 7 * 24 * time.Hour
	// OrderStep is the time between the expiries of an order's items. Each is sent once the one before has ended, so this is within MaxLifetime, with room for clocks.
	OrderStep = 100 * time.Second

	orderFormat = 1
)

// ErrTerm means that an order's term is impossible, or lacks an item.
var ErrTerm = errors.New("the order's term is wrong")

// A Term fixes all the items that an order can ever have. They expire one OrderStep after Start, two steps after, and so on, and the last at Deadline.
// So whoever holds an order can ask about each item that anybody may have sent, and needs no record of them.
type Term struct{ Start, Deadline Time }

// Check fails unless the term has some length, and at most MaxTerm.
func (t Term) Check() error {
	if length := t.Deadline.Sub(t.Start); t.Start <= 0 || length <= 0 || length > MaxTerm {
		return fmt.Errorf("%w: it is %v from %d ms, and may be up to %v", ErrTerm, length, t.Start, MaxTerm)
	}
	return nil
}

// Items is how many items the term has.
func (t Term) Items() int { return t.Index(t.Deadline) + 1 }

// Expiry is that of the item with an index, from 0.
func (t Term) Expiry(index int) Time {
	return t.Start.Add(min(time.Duration(index+1)*OrderStep, t.Deadline.Sub(t.Start)))
}

// Index is that of the first item which expires at a time or later, or else the last item's.
func (t Term) Index(at Time) int {
	return int(max(0, min(at, t.Deadline).Sub(t.Start)-time.Millisecond) / OrderStep)
}

// message is what an order's sender signs: its last item, and its start.
func (t Term) message(of Body) []byte {
	return binary.BigEndian.AppendUint64(of.expiring(t.Deadline), uint64(t.Start))
}

func (b Body) expiring(expiry Time) Body {
	b = slices.Clone(b)
	binary.BigEndian.PutUint64(b[atExpiry:], uint64(expiry))
	return b
}

// An Order is one signature over a payment and a [Term]. Its items differ only in their expiries, and to nodes they are like any others.
//
// It is a secret until its deadline: a wallet gets one of its items included, but whoever has it could get them all.
type Order struct {
	Last      Body // the item that expires at the deadline
	Start     Time
	Key       PublicKey
	Signature []byte
}

// SignOrder signs a payment whose expiry is the deadline.
func SignOrder(signer Signer, last Body, start Time) (Order, error) {
	o := Order{Last: last, Start: start, Key: signer.Public()}
	err := o.Check()
	if err == nil {
		o.Signature, err = signer.SignMessage(OrderContext, o.Term().message(last))
	}
	return o, err
}

// Check is of the form only. The network's prover judges the signature.
func (o Order) Check() error {
	if _, err := Parse(o.Last); err != nil {
		return err
	}
	return o.Term().Check()
}

// Term returns the order's.
func (o Order) Term() Term { return Term{o.Start, o.Last.Expiry()} }

// ID is the SHA-256 of what was signed. It shows nothing of the signature.
func (o Order) ID() Hash { return sha256.Sum256(o.Term().message(o.Last)) }

// Item returns the witness for the item with an index, from 0.
func (o Order) Item(index int) Signed {
	return Signed{Body: o.Last.expiring(o.Term().Expiry(index)), Key: o.Key, Signature: o.Signature, Term: o.Term()}
}

// writtenOrder has the ID, since a flipped bit would make an order of other items, which are truly in no batch.
type writtenOrder struct {
	Format    int    `json:"format"`
	ID        Hash   `json:"id"`
	Item      string `json:"item"`
	Start     Time   `json:"start_ms"`
	Key       []byte `json:"key"`
	Signature []byte `json:"signature"`
}

// MarshalJSON writes a line of an order's file.
func (o Order) MarshalJSON() ([]byte, error) {
	if err := o.Check(); err != nil {
		return nil, err
	}
	return json.Marshal(writtenOrder{orderFormat, o.ID(), hex.EncodeToString(o.Last), o.Start, o.Key, o.Signature})
}

// UnmarshalJSON reads such a line.
func (o *Order) UnmarshalJSON(line []byte) error {
	var w writtenOrder
	if err := json.Unmarshal(line, &w); err != nil {
		return err
	}
	if w.Format != orderFormat {
		return fmt.Errorf("it has format %d, and an order has %d", w.Format, orderFormat)
	}
	last, err := hex.DecodeString(w.Item)
	read := Order{last, w.Start, w.Key, w.Signature}
	if err = errors.Join(err, read.Check()); err != nil {
		return err
	}
	if read.ID() != w.ID {
		return fmt.Errorf("order %v is damaged", w.ID)
	}
	*o = read
	return nil
}
