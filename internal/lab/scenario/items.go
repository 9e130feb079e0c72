package scenario

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

const (
	// meanItemSize is what the rating assumes. Payloads are uniform around it.
	meanItemSize = 300
	// cachedKeys bounds the expanded keys that are kept, at about 50 KB each. Senders
	// are numbered busiest first, so the lowest numbers are the ones worth keeping.
	cachedKeys = 1024
	// foldedAtOnce bounds the proofs that a bundle's client holds.
	foldedAtOnce = 16
)

// Items makes the contents of a plan's sends. They follow from a nonce and a start
// time that are new on every run and shared by its machines, so the two machines
// that send a duplicate make the same item. It is safe for concurrent use.
type Items struct {
	plan    *Plan
	network item.Network
	nonce   [32]byte
	keys    [cachedKeys]atomic.Pointer[item.Key]
	senders []atomic.Pointer[item.Hash]
	vouch   func(item.ID) proof.Proof // if set, senders have names and no keys
}

// NewItems returns the items of one run. Keys are derived when first needed.
func NewItems(plan *Plan, network item.Network, nonce [32]byte) *Items {
	senders := 0
	for _, load := range plan.Loads {
		senders = max(senders, load.Senders)
	}
	return &Items{plan: plan, network: network, nonce: nonce, senders: make([]atomic.Pointer[item.Hash], senders)}
}

// NewUnsignedItems returns the items of a simulated run, for which vouch makes the proofs.
func NewUnsignedItems(plan *Plan, network item.Network, nonce [32]byte, vouch func(item.ID) proof.Proof) *Items {
	return &Items{plan: plan, network: network, nonce: nonce, vouch: vouch}
}

// Body returns the item that a send carries, in a run whose time 0 is start.
func (it *Items) Body(s Send, start item.Time) item.Body {
	contents := it.contents(s, start)
	if s.Defect == AlteredBody {
		contents.Amount++
	}
	return mustEncode(contents)
}

// Submission returns the item that a send carries and the proof that goes with it,
// defect and all. A request is the one followed by the other.
func (it *Items) Submission(s Send, start item.Time, prover proof.System) (item.Body, proof.Proof, error) {
	bodies, p, err := it.Upload(Upload{s}, start, prover)
	if err != nil {
		return nil, nil, err
	}
	return bodies[0], p, nil
}

// Upload is like Submission, for a bundle too.
func (it *Items) Upload(u Upload, start item.Time, prover proof.System) (bodies []item.Body, _ proof.Proof, _ error) {
	var parts []proof.Part
	for _, s := range u {
		part, err := it.part(s, start, prover)
		bodies, parts = append(bodies, it.Body(s, start)), append(parts, part)
		if err == nil && len(u) > 1 && (len(parts) == foldedAtOnce || len(bodies) == len(u)) {
			part, err = prover.Bundle(parts)
			parts = []proof.Part{part}
		}
		if err != nil {
			return nil, nil, fmt.Errorf("proving item %d: %w", s.Item, err)
		}
	}
	return bodies, it.spoil(u[0], parts[0].Proof), nil
}

// Prepare derives the keys that an upload needs.
func (it *Items) Prepare(u Upload) {
	for _, s := range u {
		it.sender(s.Sender)
	}
}

// QuickUpload returns the same bytes as Upload, without the signing and folding, which cost a client about 2 ms for each item.
func (it *Items) QuickUpload(u Upload, start item.Time, prover *proof.StandIn) (bodies []item.Body, _ proof.Proof) {
	var ids []item.ID
	for _, s := range u {
		bodies, ids = append(bodies, it.Body(s, start)), append(ids, it.proven(s, start).ID())
	}
	return bodies, it.spoil(u[0], prover.VouchAll(ids))
}

// proven is the item of which a send has the proof.
func (it *Items) proven(s Send, start item.Time) item.Body {
	proven := it.contents(s, start)
	if s.Defect == WrongProof {
		proven.Nonce, proven.Payload = ^proven.Nonce, nil
	}
	return mustEncode(proven)
}

func (it *Items) part(s Send, start item.Time, prover proof.System) (proof.Part, error) {
	body := it.proven(s, start)
	p, err := it.prove(s.Sender, body, prover)
	return proof.Part{IDs: []item.ID{body.ID()}, Proof: p}, err
}

func (it *Items) spoil(s Send, p proof.Proof) proof.Proof {
	switch s.Defect {
	case ForgedProof:
		p = make(proof.Proof, len(p))
		_, _ = rand.NewChaCha8(it.seed('F', s.Item)).Read(p) // never fails
	case Truncated:
		p = p[:len(p)/2]
	case Oversized:
		p = slices.Concat(p, make(proof.Proof, 2*item.MaxSize))
	}
	return p
}

func (it *Items) prove(sender int32, body item.Body, prover proof.System) (proof.Proof, error) {
	if it.vouch != nil {
		return it.vouch(body.ID()), nil
	}
	return prover.ProveItem(it.key(sender).Sign(body))
}

func (it *Items) contents(s Send, start item.Time) item.Item {
	random := rand.NewChaCha8(it.seed('I', s.Item))
	contents := item.Item{
		Kind:    item.Transaction,
		Network: it.network,
		Expiry:  start.Add(s.Expiry),
		Sender:  it.sender(s.Sender),
		Nonce:   uint64(s.Item),
		Fee:     cmp.Or(s.Fee, 1+random.Uint64()%1000),
		Amount:  1 + random.Uint64()%1_000_000,
		Payload: make([]byte, random.Uint64()%(2*(meanItemSize-item.HeaderSize)+1)),
	}
	if s.Blob {
		contents.Kind = item.BlobRoot
	}
	_, _ = random.Read(contents.Target[:]) // never fails
	_, _ = random.Read(contents.Payload)
	return contents
}

// mustEncode is for contents, whose kind and size are always within bounds.
func mustEncode(contents item.Item) item.Body {
	body, err := contents.Encode()
	if err != nil {
		panic(err)
	}
	return body
}

func (it *Items) seed(purpose byte, number int32) [32]byte {
	b := append(make([]byte, 0, 40), it.nonce[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint32(append(b, purpose), uint32(number)))
}

func (it *Items) key(sender int32) *item.Key {
	if sender >= cachedKeys {
		return item.NewKey(it.seed('K', sender))
	}
	key := it.keys[sender].Load()
	if key == nil {
		key = item.NewKey(it.seed('K', sender))
		it.keys[sender].Store(key)
	}
	return key
}

func (it *Items) sender(sender int32) item.Hash {
	if it.vouch != nil {
		return it.seed('K', sender)
	}
	name := it.senders[sender].Load()
	if name == nil {
		name = new(it.key(sender).Sender())
		it.senders[sender].Store(name)
	}
	return *name
}

// Index finds an item's number from its ID. It is safe for concurrent use.
type Index struct {
	// numbers is keyed by an ID's first 8 bytes. Among a million items, two share
	// them in one run of 30 million.
	numbers map[uint64]int32
}

// Index makes every item of the run, on all cores. For a million items from
// 100,000 senders that is about ten seconds of CPU, so do it before the start.
func (it *Items) Index(start item.Time) *Index {
	var originals []Send
	for s := range it.plan.Sends() {
		if !s.Duplicate {
			originals = append(originals, s)
		}
	}
	prefixes := make([]uint64, len(originals))
	var workers sync.WaitGroup
	for share := range slices.Chunk(originals, len(originals)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() {
			for _, s := range share {
				prefixes[s.Item] = idPrefix(it.Body(s, start).ID())
			}
		})
	}
	workers.Wait()
	index := &Index{numbers: make(map[uint64]int32, len(prefixes))}
	for number, prefix := range prefixes {
		index.numbers[prefix] = int32(number)
	}
	return index
}

// Lookup returns the number of the plan's item with this ID, if there is one.
func (x *Index) Lookup(id item.ID) (number int32, ok bool) {
	number, ok = x.numbers[idPrefix(id)]
	return number, ok
}

func idPrefix(id item.ID) uint64 { return binary.BigEndian.Uint64(id[:]) }
