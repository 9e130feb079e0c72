// Package vouch lets a relay and a builder that have no link hear from each other, through nodes that they don't trust.
//
// Invariant: if over a third of the builders vouch for a segment, an honest one has synced that very segment.
// Whoever passes vouchers on can hold them back, and can't make them up.
//
// Vouchers, pledges and denials are tagged under a secret that a builder and a relay share: keyring.go makes it, and exchange.go brings
// it to the relay. Signatures would let anybody check them, and would take a relay 34 KB for a segment where tags take 300 bytes.
package vouch

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/mempool/peers"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// Enough is over a third of some builders.
func Enough(builders int) int { return builders/3 + 1 }

// SurelyEnough is how many builders' vouchers include Enough true ones, whatever the hostile builders send.
func SurelyEnough(builders int) int { return Enough(builders) + (builders-1)/3 }

// Send sends a peer a copy of some vouchers, if there are any.
func Send(to *peers.Peer, list []wire.Voucher) {
	for part := range slices.Chunk(list, wire.MaxVouchers) {
		to.Send(&wire.Vouchers{List: slices.Clone(part)})
	}
}

// Keys is the secrets that a node shares with a run of others: a relay's with the builders, or a builder's with the relays.
type Keys struct {
	cfg         core.Config
	first, last genesis.Node

	keys     []key // from first; nil until they are derived.
	epoch    roster.Epoch
	deriving bool
}

type key struct{ member, secret item.Hash }

// Derived is for Keys.Derived.
type Derived struct{ keys []key }

// NewKeys returns keys for the nodes from first up to end, none of them derived yet.
func NewKeys(cfg core.Config, first, end genesis.Node) *Keys {
	return &Keys{cfg: cfg, first: first, last: end - 1}
}

// Refresh returns a task if the keys are not those of an epoch.
func (k *Keys) Refresh(r *roster.Roster, epoch roster.Epoch) (core.Task, bool) {
	if k.deriving || k.keys != nil && k.epoch == epoch {
		return core.Task{}, false
	}
	k.deriving, k.epoch = true, epoch
	return core.Task{Lane: core.LaneSpare, Run: func(proof.System) core.Event {
		keys := make([]key, k.last-k.first+1)
		for i := range keys {
			if holder := r.Holder(k.first+i, epoch); !holder.Vacant() {
				keys[i] = key{holder.MemberKey, k.cfg.Keyring.Secret(k.first+i, holder.MemberKey)}
			}
		}
		return Derived{keys}
	}}, true
}

// Derived takes the outcome of Refresh. A relay keeps the secrets of the builders that have stayed.
func (k *Keys) Derived(e Derived) {
	old := k.keys
	k.keys, k.deriving = e.keys, false
	for i, was := range old {
		k.learn(k.first+i, was.member, was.secret)
	}
}

// learn takes a secret, unless it is zeros or the seat has another holder by now.
func (k *Keys) learn(n genesis.Node, member, secret item.Hash) {
	if k.MemberKey(n) == member && secret != (item.Hash{}) {
		k.keys[n-k.first].secret = secret
	}
}

// MemberKey is that of the holder with whom a seat's tags are shared, or zeros.
func (k *Keys) MemberKey(n genesis.Node) item.Hash {
	if k.keys == nil || n < k.first || n > k.last {
		return item.Hash{}
	}
	return k.keys[n-k.first].member
}

// lacking returns the holders that share no secret with this node yet, counted from the first.
func (k *Keys) lacking() (lacking set.Bitmap) {
	for i, key := range k.keys {
		if key.member != (item.Hash{}) && key.secret == (item.Hash{}) {
			lacking.Add(i)
		}
	}
	return lacking
}

func (k *Keys) shared(n genesis.Node) bool {
	return k.keys != nil && k.first <= n && n <= k.last && k.keys[n-k.first].secret != item.Hash{}
}

// VoucherTag returns that of a segment and a check of it, to or from a node, if there is one. The digest binds the segment's name.
func (k *Keys) VoucherTag(n genesis.Node, digest item.Hash, c chain.Check) (tag wire.Tag, ok bool) {
	if !k.shared(n) {
		return tag, false
	}
	var buffer [2*len(item.Hash{}) + 2 + 2*8]byte // of fixed length, so a plain hash will do
	message := append(append(append(append(buffer[:0], k.keys[n-k.first].secret[:]...), 'V'), digest[:]...), byte(c.Depth))
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(message, c.Height), c.Repeats))
	return wire.Tag(sum[:]), true
}

// RunDigest is what one voucher for some segments covers. For a single segment that is its digest, which begins with another letter.
func RunDigest(run []*set.Segment) item.Hash {
	if len(run) == 1 {
		return run[0].Digest()
	}
	var buffer [1 + (1+wire.RunRows)*len(item.Hash{})]byte
	digests := append(buffer[:0], 'U')
	for _, s := range run {
		digest := s.Digest()
		digests = append(digests, digest[:]...)
	}
	return sha256.Sum256(digests)
}

// PledgeTag returns that of a pledge to or from a node, if there is one.
func (k *Keys) PledgeTag(n genesis.Node, p wire.Pledge) (tag wire.Tag, ok bool) {
	if !k.shared(n) {
		return tag, false
	}
	var buffer [len(item.Hash{}) + 1 + 8*8 + wire.MarkBytes + 2 + 3*8]byte
	message := append(append(buffer[:0], k.keys[n-k.first].secret[:]...), 'P')
	for _, field := range [...]uint64{uint64(p.From), uint64(p.To), p.Life, p.Clock, p.SureAt, p.Lacks, p.Mark.Height, uint64(p.Mark.Time)} {
		message = binary.BigEndian.AppendUint64(message, field)
	}
	if message = append(message, p.Mark.Hash[:]...); p.Blank {
		message = append(message, 1)
	}
	if p.Forked {
		message = append(message, 2)
	}
	if d := p.Dating; d.Life != 0 {
		for _, field := range [...]uint64{d.Life, uint64(d.Age.Milliseconds()), uint64(d.Time)} {
			message = binary.BigEndian.AppendUint64(message, field)
		}
	}
	sum := sha256.Sum256(message)
	return wire.Tag(sum[:]), true
}

// DenialTag returns that of a denial to or from a node, if there is one. It binds the inquiry too.
func (k *Keys) DenialTag(n genesis.Node, asked *wire.Inquiry, d wire.Denial) (tag wire.Tag, ok bool) {
	if !k.shared(n) {
		return tag, false
	}
	d.Tag = wire.Tag{}
	mac := hmac.New(sha256.New, k.keys[n-k.first].secret[:]) // since the length varies
	mac.Write(wire.Append(wire.Append([]byte{'F'}, asked), &wire.Verdict{ForFates: true, Denials: []wire.Denial{d}}))
	return wire.Tag(mac.Sum(nil)), true
}
