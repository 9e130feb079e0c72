// Package vouch lets a relay and a builder that have no link hear from each other, through nodes that they don't trust.
//
// Invariant: if over a third of the builders vouch for a segment, an honest one has synced that very segment.
// Whoever passes vouchers on can hold them back, and can't make them up.
//
// A voucher is a tag under a secret that a builder and a relay share. Signatures would let
// it be checked by anybody, and would take a relay 34 KB to check where tags take 300 bytes.
package vouch

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
)

// OwnUnvouched is how many of its own segments a relay asks about in a tick.
const OwnUnvouched = 4

// Enough is over a third of some builders.
func Enough(builders int) int { return builders/3 + 1 }

// SurelyEnough is how many builders' vouchers include Enough true ones, whatever the hostile builders send.
func SurelyEnough(builders int) int { return Enough(builders) + (builders-1)/3 }

// Keys is the secrets that a node shares with a run of others: a relay's with the builders, or a builder's with the relays.
type Keys struct {
	cfg         core.Config
	first, last genesis.Node

	keys     []key // from first; nil until they are derived. It is replaced, and never changed.
	epoch    roster.Epoch
	deriving bool
}

type key struct{ dial, secret item.Hash }

// Derived is for Keys.Derived.
type Derived struct{ keys []key }

// NewKeys returns keys for the nodes from first up to end, none of them derived yet.
func NewKeys(cfg core.Config, first, end genesis.Node) *Keys {
	return &Keys{cfg: cfg, first: first, last: end - 1}
}

// Refresh returns a task if the keys are not those of an epoch. A builder's take a fifth of a second at first.
func (k *Keys) Refresh(r *roster.Roster, epoch roster.Epoch) (core.Task, bool) {
	if k.deriving || k.keys != nil && k.epoch == epoch {
		return core.Task{}, false
	}
	k.deriving, k.epoch = true, epoch
	old := k.keys
	return core.Task{Lane: core.LaneSpare, Run: func(proof.System) core.Event {
		keys := make([]key, k.last-k.first+1)
		copy(keys, old)
		for i := range keys {
			if dial := r.Holder(k.first+i, epoch).DialKey; old == nil || dial != keys[i].dial {
				keys[i] = key{dial, k.cfg.Secret(k.first+i, dial)}
			}
		}
		return Derived{keys}
	}}, true
}

// Derived takes the outcome of Refresh.
func (k *Keys) Derived(e Derived) { k.keys, k.deriving = e.keys, false }

func (k *Keys) shared(n genesis.Node) bool {
	return k.keys != nil && k.first <= n && n <= k.last && k.keys[n-k.first].secret != item.Hash{}
}

// VoucherTag returns that of a segment, to or from a node, if there is one. The digest binds the segment's name.
func (k *Keys) VoucherTag(n genesis.Node, digest item.Hash) (tag wire.Tag, ok bool) {
	if !k.shared(n) {
		return tag, false
	}
	// The secret alone doesn't name the two: a member may enter another's dial key as its own.
	var buffer [2*len(item.Hash{}) + 1 + 4 + 4]byte // of fixed length, so a plain hash will do
	message := append(append(buffer[:0], k.keys[n-k.first].secret[:]...), 'V')
	message = binary.BigEndian.AppendUint32(message, uint32(min(k.cfg.Self, n)))
	message = binary.BigEndian.AppendUint32(message, uint32(max(k.cfg.Self, n)))
	sum := sha256.Sum256(append(message, digest[:]...))
	return wire.Tag(sum[:]), true
}

// PledgeTag returns that of a pledge to or from a node, if there is one.
func (k *Keys) PledgeTag(n genesis.Node, p wire.Pledge) (tag wire.Tag, ok bool) {
	if !k.shared(n) {
		return tag, false
	}
	var buffer [len(item.Hash{}) + 1 + 7*8 + wire.MarkBytes + 1]byte
	message := append(append(buffer[:0], k.keys[n-k.first].secret[:]...), 'P')
	for _, field := range [...]uint64{uint64(p.From), uint64(p.To), p.Life, p.Clock, p.SureAt, p.Mark.Height, uint64(p.Mark.Time)} {
		message = binary.BigEndian.AppendUint64(message, field)
	}
	if message = append(message, p.Mark.Hash[:]...); p.Blank {
		message = append(message, 1)
	}
	sum := sha256.Sum256(message)
	return wire.Tag(sum[:]), true
}

// DenialTag returns that of a denial to or from a node, if there is one. It binds the search too.
func (k *Keys) DenialTag(n genesis.Node, search *wire.Inquiry, d wire.Denial) (tag wire.Tag, ok bool) {
	if !k.shared(n) {
		return tag, false
	}
	message := []byte{'D'}
	if search.Undated {
		message[0] = 'U'
	}
	denied := []uint64{uint64(d.Builder), d.Through, d.Absent, d.Never, uint64(d.After), uint64(d.Until), uint64(len(d.Heights))}
	for _, field := range slices.Concat(denied, d.Heights, []uint64{d.Witnessed.Height, uint64(d.Witnessed.Time), uint64(search.Asker), search.Nonce, uint64(search.Expiry)}) {
		message = binary.BigEndian.AppendUint64(message, field)
	}
	message = append(message, d.Witnessed.Hash[:]...)
	for _, id := range search.IDs {
		message = append(message, id[:]...)
	}
	mac := hmac.New(sha256.New, k.keys[n-k.first].secret[:]) // since the length varies
	mac.Write(message)
	return wire.Tag(mac.Sum(nil)), true
}

// DialKey is that of the holder with whom a seat's tags are shared.
func (k *Keys) DialKey(n genesis.Node) item.Hash { return k.keys[n-k.first].dial }

// Secret is a core.Config's, for the node that has a key.
func Secret(of genesis.Key) func(genesis.Node, item.Hash) item.Hash {
	private := of.DialKey()
	return func(_ genesis.Node, dialKey item.Hash) (secret item.Hash) {
		public, _ := private.Curve().NewPublicKey(dialKey[:]) // any 32 bytes will do
		shared, _ := private.ECDH(public)                     // none, for a vacant seat's
		copy(secret[:], shared)
		return secret
	}
}

// SimulatedSecret takes no time, and is secret only from those that don't try to guess it.
func SimulatedSecret(self genesis.Node) func(genesis.Node, item.Hash) item.Hash {
	return func(peer genesis.Node, _ item.Hash) (secret item.Hash) {
		binary.BigEndian.PutUint64(secret[:], uint64(min(self, peer))<<32|uint64(max(self, peer)))
		return secret
	}
}
