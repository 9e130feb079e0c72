package chain

import (
	"fmt"
	"slices"

	"github.com/zeebo/blake3"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/format/codec"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// Block is what builders vote on. The bodies are not in it: the mesh has
// delivered them already.
type Block struct {
	Head       Head
	Settlement *Settlement
	Proof      proof.Proof
	Requests   []byte // to change the roster, encoded; the head has what they come to
	Order      batch.Order
}

// AppendRest encodes all of a block but its head, which says whether it has requests and an order.
func (b *Block) AppendRest(to []byte) []byte {
	w := codec.AppendTo(to)
	if w.Proof(b.Proof); b.Head.Amends() {
		w.Count(len(b.Requests))
		w.Bytes(b.Requests)
	}
	if b.Head.Ordered() {
		order := b.Order.Bytes()
		w.Count(len(order))
		w.Bytes(order)
	}
	w.Bytes(b.Settlement.Bytes())
	return w.Buffer()
}

// ParseBlock decodes what AppendRest encoded, and checks the settlement and the order against the head.
func ParseBlock(head Head, rest []byte) (b *Block, err error) {
	r := codec.NewReader(rest)
	b = &Block{Head: head, Proof: r.Proof()}
	if head.Amends() {
		b.Requests = r.Bytes(r.Count("bytes of requests", len(rest), 1))
	}
	if head.Ordered() {
		if b.Order, err = batch.ParseOrder(r.Bytes(r.Count("bytes of the order", len(rest), 1))); err != nil {
			return nil, err
		}
	}
	if !r.OK() {
		return nil, r.Finish()
	}
	if HashOf(b.Order) != head.Order {
		return nil, fmt.Errorf("%w: the order is not that of head %d", ErrMalformed, head.Height)
	}
	// A copy, since the notice is kept for minutes, and must not keep the proof with it.
	b.Settlement, err = ParseSettlement(head, slices.Clone(r.Rest()))
	return b, err
}

// HashOf returns a head's Order.
func HashOf(o batch.Order) item.Hash {
	if o.IsDefault() {
		return item.Hash{}
	}
	return blake3.Sum256(o.Bytes())
}

// Ordered reports whether the batch has another order than the default.
func (h Head) Ordered() bool { return h.Order != item.Hash{} }

// Reorder gives a draft an order, or leaves it as it is if that doesn't fit.
func (d *Draft) Reorder(o batch.Order) error {
	if err := o.Fits(d.Batch); err != nil {
		return err
	}
	d.Head.Order, d.Order, d.Batch.Order = HashOf(o), o, o
	return nil
}
