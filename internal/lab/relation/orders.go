package relation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/item"
)

// order lasts for a time, which need not be allowed.
func (w *world) order(length time.Duration) item.Order {
	last := w.bodyUntil(1, w.now().Add(length))
	signature, err := w.sender.SignMessage(item.OrderContext, binary.BigEndian.AppendUint64(slices.Clone(last), uint64(w.now())))
	w.prepared(err)
	return item.Order{Last: last, Start: w.now(), Key: w.sender.Public(), Signature: signature}
}

// hour is no whole number of steps.
const hour = time.Hour + time.Second

// shownBytes of a signature in a row are in no proof by chance. A proof can leak in ways that this does not see.
const shownBytes = 16

var ordersItems = trial{"an order's first, second and last item, with no part of its signature in their proofs", func(w *world) error {
	order := w.order(hour)
	for _, index := range []int{0, 1, order.Term().Items() - 1} {
		p, err := w.ProveItem(order.Item(index))
		if err != nil {
			return err
		}
		for part := range slices.Chunk(order.Signature, shownBytes) {
			if len(part) == shownBytes && bytes.Count(part, part[:1]) < shownBytes/2 && bytes.Contains(p, part) {
				return errors.New("a proof shows the signature, so a relay could pay the order again")
			}
		}
		if err := w.VerifyItem(order.Item(index).Body.ID(), p); err != nil {
			return err
		}
	}
	return nil
}}

// abuse changes the witness for the first item of an hour's order.
func abuse(name string, change func(*world, *item.Signed)) trial {
	return trial{name, func(w *world) error {
		signed := w.order(hour).Item(0)
		change(w, &signed)
		return errorOf(w.ProveItem(signed))
	}}
}

var abusedOrders = []trial{
	abuse("an order's item after its deadline", func(w *world, s *item.Signed) { s.Body = w.bodyUntil(1, w.now().Add(37*item.OrderStep)) }),
	abuse("an order's item at its start", func(w *world, s *item.Signed) { s.Body = w.bodyUntil(1, w.now()) }),
	abuse("an order's item between two steps", func(w *world, s *item.Signed) { s.Body = w.bodyUntil(1, s.Body.Expiry()+1) }),
	abuse("an order's item with another nonce", func(w *world, s *item.Signed) { s.Body = w.bodyUntil(2, s.Body.Expiry()) }),
	abuse("an order with a later deadline than was signed", func(_ *world, s *item.Signed) { s.Term.Deadline++ }),
	abuse("an order with an earlier start than was signed", func(_ *world, s *item.Signed) { s.Term.Start = s.Term.Start.Add(-item.OrderStep) }),
	abuse("an order with the signature of one item", func(w *world, s *item.Signed) { s.Signature = w.sign(w.order(hour).Last).Signature }),
	abuse("an order of over 7 days", func(w *world, s *item.Signed) { *s = w.order(item.MaxTerm + time.Millisecond).Item(0) }),
}
