// Package batch defines what a builder hands out: sealed batches, and evidence
// of coverage. Both verify offline, given the genesis file.
package batch

import (
	"errors"
	"fmt"
	"iter"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Reasons why a batch is not valid, beside those of package proof.
var (
	ErrMalformed = errors.New("batch is malformed")
	ErrExpired   = errors.New("item is expired at the batch's time")
	ErrRepeated  = errors.New("item is in the batch twice")
)

// Batch is a list of items under one proof, whose set is exactly the batch's
// parts and whose cutoff is its Time.
type Batch struct {
	Network item.Network
	Height  uint64 // the proof does not bind this; a commit does
	Builder int    // likewise: the index of the builder that sealed it
	Time    item.Time
	Proof   proof.Proof
	Parts   []Part // by tick, and then by origin
	Order   Order  // of the included items; only a commit binds this too
}

// Part is one segment, of which the batch includes any number of items.
type Part struct {
	Name    set.Name
	Title   set.Title
	Demand  uint16
	Entries []Entry
	Links   []set.Link
}

// Entry is one item of a segment. One that the batch leaves out has no Body,
// and is there only so that the segment's digest can be recomputed.
type Entry struct {
	ID   item.ID
	Body item.Body
}

// NewPart lists a segment's items, with the bodies of those that include wants.
func NewPart(s *set.Segment, include func(item.ID, item.Body) bool) Part {
	p := Part{Name: s.Name(), Title: s.Title(), Demand: s.Demand(), Links: s.Links(), Entries: make([]Entry, s.Len())}
	for i, body := range s.Items() {
		p.Entries[i].ID = s.ID(i, body)
		if include(p.Entries[i].ID, body) {
			p.Entries[i].Body = body
		}
	}
	return p
}

// Stub returns the segment that the part's IDs make.
func (p Part) Stub() *set.Segment {
	ids := make([]item.ID, len(p.Entries))
	for i, e := range p.Entries {
		ids[i] = e.ID
	}
	return set.Stub(p.Name, set.Digest(p.Name, p.Title, p.Demand, ids, p.Links...))
}

// Items yields the items that the batch includes, as the file has them. To execute them, see Ordered.
func (b *Batch) Items() iter.Seq2[item.ID, item.Body] {
	return func(yield func(item.ID, item.Body) bool) {
		for _, p := range b.Parts {
			for _, e := range p.Entries {
				if e.Body != nil && !yield(e.ID, e.Body) {
					return
				}
			}
		}
	}
}

// Len counts the items that the batch includes.
func (b *Batch) Len() int {
	n := 0
	for range b.Items() {
		n++
	}
	return n
}

// Set returns the set that the batch's proof is about, as stubs.
func (b *Batch) Set() (set.Set, error) {
	stubs := make([]*set.Segment, len(b.Parts))
	err := b.eachPart(func(i int, p *Part) error {
		if i > 0 && b.Parts[i-1].Name.Compare(p.Name) >= 0 {
			return fmt.Errorf("%w: segment %v is out of order", ErrMalformed, p.Name)
		}
		stubs[i] = p.Stub()
		return nil
	})
	if err != nil {
		return set.Set{}, err
	}
	return set.Of(stubs...)
}

// Verify checks that the proof covers every item, and that none is altered,
// repeated, expired or for another network, and that the order fits.
func (b *Batch) Verify(network item.Network, system proof.System) error {
	for id, body := range b.Items() {
		if _, err := item.Parse(body); err != nil {
			return fmt.Errorf("item %v: %w", id, err)
		}
		if body.ID() != id {
			return fmt.Errorf("item %v: %w: the body has another ID", id, ErrMalformed)
		}
	}
	_, err := b.verifyDecoded(network, system)
	return err
}

// Open decodes a batch's file and verifies it, and returns the statement that its proof is about.
// The batch shares the file's memory.
//
// Hashing the bodies is much of the work. A caller that has done it already, with NewPart, may
// pass that batch as hashed: a body with the very same bytes in the same place then has the same ID.
func Open(file []byte, network item.Network, system proof.System, hashed *Batch) (*Batch, set.Statement, error) {
	b, err := decode(file, hashed)
	if err != nil {
		return nil, set.Statement{}, err
	}
	statement, err := b.verifyDecoded(network, system)
	if err != nil {
		return nil, set.Statement{}, err
	}
	return b, statement, nil
}

// verifyDecoded is Verify for a batch whose bodies are known to be well formed, and to have their IDs.
func (b *Batch) verifyDecoded(network item.Network, system proof.System) (set.Statement, error) {
	if b.Network != network {
		return set.Statement{}, fmt.Errorf("%w: the batch is for %v, and this is %v", proof.ErrOtherNetwork, b.Network, network)
	}
	if err := b.eachPart(b.checkPart); err != nil {
		return set.Statement{}, err
	}
	if again := b.repeats(); len(again) > 0 {
		return set.Statement{}, fmt.Errorf("item %v: %w", again[0].ID, ErrRepeated)
	}
	if err := b.Order.Fits(b); err != nil {
		return set.Statement{}, err
	}
	s, err := b.Set()
	if err != nil {
		return set.Statement{}, err
	}
	statement := s.Statement(b.Time)
	return statement, system.Verify(statement, b.Proof)
}

func (b *Batch) checkPart(_ int, p *Part) error {
	for _, e := range p.Entries {
		switch {
		case e.Body == nil:
		case e.Body.Network() != b.Network:
			return fmt.Errorf("item %v: %w", e.ID, proof.ErrOtherNetwork)
		case e.Body.Expiry() <= b.Time:
			return fmt.Errorf("item %v: %w: %d, not after %d", e.ID, ErrExpired, e.Body.Expiry(), b.Time)
		}
	}
	return nil
}
