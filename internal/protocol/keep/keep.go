// Package keep has a node hold its peers' new segments on its own disk, so that no item is acknowledged while it is on only one.
//
// Invariant: from its receipt, a segment is on the disk under a verified proof, until a witnessed notice settles it or
// the longest lifetime has passed on the steady clock, in one life or several (age.go). Whenever the pool lacks it, as after a restart, it is made live again.
// Only if more have expired than a merge can take do those go sooner, or a peer could have the node keep a proof for each of its ticks.
//
// A copy is written with the proof that it came under, so a receipt waits for no proving. Every few
// seconds one fold merges the copies, which bounds the disk and the proofs that a start must check.
package keep

import (
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/wire"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/fold"
	"github.com/tidewater-chain/tidewater/internal/protocol/peers"
	"github.com/tidewater-chain/tidewater/internal/protocol/pool"
	"github.com/tidewater-chain/tidewater/proof"
	"github.com/tidewater-chain/tidewater/set"
)

// What finds no room is asked for again.
const (
	// maxWriting is a copy for each feed of a builder.
	maxWriting = 128
	// maxCopies is 128 MB of proofs. A builder whose merges can't keep up with all its feeds comes near it, and so does one whose feeds ask for old segments one by one.
	maxCopies = 4 * crowd
)

// Owner is the node that a keeper is part of.
type Owner interface {
	Emit(core.Effect)
	Steady() time.Duration
	// Ended reports whether the chain has settled a segment, or ended its key's term before it.
	Ended(*set.Segment) bool
	// Gone reports whether a witnessed notice has settled it.
	Gone(*set.Segment) bool
	// Life is how long a segment's items have left, or the longest lifetime while the clock is in any doubt.
	Life(*set.Segment) time.Duration
	// Admits reports whether a segment may become live again. Its origin's credit has no say: that paid for it once.
	Admits(*set.Segment) bool
	// Revived takes segments that have become live from the disk.
	Revived(fold.Claim, []*set.Segment)
}

// Keeper is the copies that a node has of other relays' segments.
type Keeper struct {
	cfg    core.Config
	owner  Owner
	pool   *pool.Pool
	folder *fold.Folder

	asks    []ask
	copies  []*held // by rising Seq
	byName  map[set.Name]*kept
	nextSeq uint64
	writing int

	unchecked []core.Copy // from the disk, until their proofs have been verified
	checking  bool
	merger
}

// ask is what a peer still awaits a receipt for.
type ask struct {
	peer     *peers.Peer
	versions []wire.Version
}

// held is a copy that is on the disk, or on its way.
type held struct {
	core.Copy
	synced bool
	at     time.Duration
}

// kept is a segment of some copy.
type kept struct {
	*set.Segment
	in    *held
	since time.Duration // when it was last promised while live, or found on the disk, less its age there
	life  time.Duration // that it had left then; the longest, for one from the disk

	found bool // on the disk, and not promised since
	aged  bool // the disk may have an age for it

	salvaged int // see Promise
}

// New returns a keeper that carries on from the copies in a config.
func New(cfg core.Config, p *pool.Pool, f *fold.Folder, owner Owner) *Keeper {
	k := &Keeper{cfg: cfg, owner: owner, pool: p, folder: f, byName: map[set.Name]*kept{}, nextSeq: 1, unchecked: cfg.Copies}
	k.cfg.Copies = nil
	for _, c := range k.unchecked {
		k.nextSeq = max(k.nextSeq, c.Seq+1)
	}
	return k
}

// Ask takes a relay's request.
func (k *Keeper) Ask(p *peers.Peer, m *wire.Keep) {
	k.Forget(p)
	k.asks = append(k.asks, ask{p, slices.Clone(m.Segments)})
	k.Serve()
}

// Forget is for a link that has ended.
func (k *Keeper) Forget(p *peers.Peer) {
	k.asks = slices.DeleteFunc(k.asks, func(a ask) bool { return a.peer == p })
}

// Serve writes what is asked for and live, and sends receipts for what is synced.
func (k *Keeper) Serve() {
	if k.unchecked != nil {
		return
	}
	for i := range k.asks {
		k.serve(&k.asks[i])
	}
	k.asks = slices.DeleteFunc(k.asks, func(a ask) bool { return len(a.versions) == 0 })
}

func (k *Keeper) serve(a *ask) {
	var receipt []wire.Version
	var fresh []*set.Segment
	seat := k.cfg.Genesis.Seat(a.peer.Node)
	a.versions = slices.DeleteFunc(a.versions, func(v wire.Version) (done bool) {
		name := nameOf(seat, v)
		switch have, live := k.byName[name], k.pool.Live(name); {
		case have != nil && (have.Digest() != v.Digest || k.owner.Ended(have.Segment)): // of rivals, the first keeps the name
			return true
		case have != nil && have.aged: // until it is live, and a merge has taken that back
		case have != nil && have.in.synced:
			if receipt = append(receipt, v); live != nil {
				have.since, have.life, have.found = k.owner.Steady(), k.owner.Life(have.Segment), false
			}
			return true
		case have == nil && live != nil && live.Digest() == v.Digest && !slices.Contains(fresh, live):
			fresh = append(fresh, live)
		}
		return false
	})
	if receipt != nil {
		a.peer.Send(&wire.Receipt{Segments: receipt})
	}
	for _, c := range k.copiesOf(fresh) {
		if k.writing < maxWriting && !k.jammed() {
			k.hold(k.write(c), k.owner.Life)
		}
	}
}

func nameOf(seat genesis.Seat, v wire.Version) set.Name {
	return set.Name{Tick: v.Tick, Shard: seat.Shard, Origin: seat.Origin}
}

// copiesOf makes one copy for each proof that some live segments of one origin are under.
func (k *Keeper) copiesOf(segments []*set.Segment) (copies []core.Copy) {
	slices.SortFunc(segments, func(s, t *set.Segment) int { return s.Name().Compare(t.Name()) })
	for _, s := range segments {
		cover, ok := k.folder.Coverage(s)
		if !ok {
			continue
		}
		i := slices.IndexFunc(copies, func(c core.Copy) bool { return proves(c, cover) })
		if i < 0 {
			i, copies = len(copies), append(copies, core.Copy{Input: proof.Input{Proof: cover.Proof, Cutoff: cover.Cutoff, Heads: cover.Heads}})
		}
		c := &copies[i]
		c.Open, _ = set.FromRows(append(slices.Clip(c.Open.Rows()), cover.Row)) // they are in order
		c.Segments = append(c.Segments, s)
	}
	return copies
}

func proves(c core.Copy, cover *batch.Coverage) bool {
	return c.Cutoff == cover.Cutoff && slices.Equal(c.Heads, cover.Heads)
}

func (k *Keeper) write(c core.Copy) *held {
	c.Seq, k.nextSeq, k.writing = k.nextSeq, k.nextSeq+1, k.writing+1
	h := &held{Copy: c, at: k.owner.Steady()}
	k.copies = append(k.copies, h)
	k.owner.Emit(c)
	return h
}

func (k *Keeper) hold(h *held, life func(*set.Segment) time.Duration) {
	for _, s := range h.Segments {
		if k.byName[s.Name()] == nil {
			k.byName[s.Name()] = &kept{Segment: s, in: h, since: h.at, life: life(s)}
		}
	}
}

// release forgets the copies that match, and the segments that no other has taken over.
func (k *Keeper) release(match func(*held) bool) {
	k.copies = slices.DeleteFunc(k.copies, func(h *held) bool {
		if !match(h) {
			return false
		}
		for _, s := range h.Segments {
			if have := k.byName[s.Name()]; have != nil && have.in == h {
				delete(k.byName, s.Name())
			}
		}
		return true
	})
}

// Copied takes the outcome of a write. After a failure, nothing is written until it is asked for again.
func (k *Keeper) Copied(e core.Copied) {
	k.writing--
	h := k.copies[slices.IndexFunc(k.copies, func(h *held) bool { return h.Seq == e.Seq })]
	if h.synced = e.Err == nil; h.Through > 0 {
		k.merged(h)
	}
	if !h.synced {
		k.release(func(other *held) bool { return other == h })
		k.asks = nil
	}
	k.Serve()
}
