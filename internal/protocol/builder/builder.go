// Package builder is the protocol of a builder, as a state machine.
//
// A builder subscribes to some relays in every shard. An item is
// covered the moment that any feed's verified proof is opened down to its body.
// Each tick the builder folds a few of those proofs into an aggregate of its
// own, which lets it release the rest and makes sealing a short fold.
package builder

import (
	"slices"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/internal/protocol/core"
	"github.com/tidewater-chain/tidewater/internal/protocol/follower"
	"github.com/tidewater-chain/tidewater/internal/protocol/mesh"
	"github.com/tidewater-chain/tidewater/item"
	"github.com/tidewater-chain/tidewater/set"
)

const (
	// sealTicks is how often a builder with no chain seals by itself.
	sealTicks = 4
	// forgetTicks spaces out a sweep that may visit a million entries.
	forgetTicks = 20
)

// Builder is a core.Machine.
type Builder struct {
	cfg     core.Config
	mesh    *mesh.Mesh
	index   map[item.ID]*holding   // every covered item, in the earliest held segment that brought it
	copies  map[item.ID][]*holding // the later segments that brought it, some of which may have been dropped
	held    map[*set.Segment]*holding
	waiting []*holding // with items that have not been sealed
	arrived uint64     // segments so far

	sealer
	proposing bool
}

// holding is a live segment.
type holding struct {
	segment  *set.Segment
	arrival  uint64
	ids      []item.ID
	unsealed set.Bitmap // by position; never an item that an earlier segment brought
	waiting  bool       // it is in Builder.waiting
}

// New returns a builder that holds nothing. It keeps no pool on disk: its feeds have it all.
func New(cfg core.Config) *Builder {
	b := &Builder{cfg: cfg, index: make(map[item.ID]*holding), held: make(map[*set.Segment]*holding)}
	b.copies, b.sealedUntil = make(map[item.ID][]*holding), make(map[item.ID]item.Time)
	b.mesh = mesh.New(cfg, role{b})
	return b
}

// Step implements core.Machine.
func (b *Builder) Step(now core.Now, event core.Event) []core.Effect {
	b.mesh.Advance(now)
	switch e := event.(type) {
	case core.Seal:
		b.request(e)
	case sealed:
		b.sealed(e)
	case core.Propose:
		b.propose(e)
	case proposed:
		b.proposed(e)
	case follower.Checked:
		b.mesh.Followered(e)
	case core.Finalized:
		b.mesh.Finalized(e)
	default:
		b.mesh.Handle(e)
	}
	return b.mesh.Effects()
}

// Status implements core.Machine.
func (b *Builder) Status() core.Status { return b.mesh.Status(b.mesh.NotReady()) }

// Time is the builder's time at a reading of its clocks, which is not the wall clock's if that has jumped.
func (b *Builder) Time(now core.Now) item.Time { return b.mesh.Clock().At(now.Steady) }

// ClockTrusted reports whether its feeds agree with Time.
func (b *Builder) ClockTrusted() bool { return b.mesh.Clock().Trusted() }

// Follower is what the builder has heard of the chain.
func (b *Builder) Follower() *follower.Follower { return b.mesh.Follower() }

// Story tells of an item that the builder holds.
func (b *Builder) Story(id item.ID) (core.Story, bool) {
	h, ok := b.index[id]
	if !ok {
		return core.Story{}, false
	}
	story := core.Story{ID: id, State: core.StateCovered, Segment: h.segment.Name()}
	for i, body := range h.segment.Items() {
		if h.ids[i] == id {
			story.Expiry = body.Expiry()
		}
	}
	if story.Expiry <= b.mesh.Time() && b.mesh.Clock().Trusted() {
		story.State = core.StateExpired
	}
	return story, true
}

// Coverage returns the evidence that an item is covered.
func (b *Builder) Coverage(id item.ID) (*batch.Coverage, bool) {
	story, ok := b.Story(id)
	if !ok || story.State != core.StateCovered {
		return nil, false
	}
	// Until its clock is confirmed, a builder holds items that a proof's cutoff has passed.
	coverage, ok := b.mesh.Coverage(b.index[id].segment)
	return coverage, ok && coverage.Cutoff < story.Expiry
}

// Segment returns a segment that the builder holds under a verified proof, or nil.
func (b *Builder) Segment(name set.Name) *set.Segment { return b.mesh.Live(name) }

// Pool lists covered segments in order from after a name, until they hold at least limit items.
func (b *Builder) Pool(after set.Name, limit int) []*set.Segment { return b.mesh.Page(after, limit) }

// role is the builder as the mesh sees it.
type role struct{ *Builder }

func (b role) Tick() {
	if b.mesh.MayFold() {
		b.mesh.Fold(nil)
	}
	if b.cfg.Genesis.BlockInterval() == 0 && b.mesh.Ticks()%sealTicks == 0 && len(b.queue) == 0 {
		b.request(core.Seal{})
	}
	if b.mesh.Ticks()%forgetTicks == 0 {
		b.forgetExpiredSeals()
	}
}

func (b role) Proven(segments []*set.Segment) {
	for _, s := range segments {
		b.arrived++
		h := &holding{segment: s, arrival: b.arrived, ids: s.IDs()}
		for i, id := range h.ids {
			if _, repeated := b.index[id]; repeated {
				b.copies[id] = append(b.copies[id], h)
				continue
			}
			b.index[id] = h
			if _, sealed := b.sealedUntil[id]; !sealed {
				h.unsealed.Add(i)
			}
		}
		b.held[s] = h
		b.await(h)
	}
	b.mesh.Emit(core.Covered{Segments: segments})
}

func (b role) Dropped(segments []*set.Segment) {
	for _, s := range segments {
		h := b.held[s]
		delete(b.held, s)
		for i, id := range h.ids {
			if b.index[id] == h {
				b.reindex(id, h.unsealed.Has(i))
			}
		}
		h.unsealed = nil
	}
	b.pruneWaiting()
}

// reindex moves an item whose segment was dropped to its next copy, or forgets it if none is held.
func (b *Builder) reindex(id item.ID, unsealed bool) {
	copies := b.copies[id]
	next := slices.IndexFunc(copies, func(h *holding) bool { return b.held[h.segment] == h })
	if next < 0 {
		delete(b.index, id)
		delete(b.copies, id)
		return
	}
	heir := copies[next]
	b.index[id], b.copies[id] = heir, copies[next+1:]
	if unsealed {
		heir.unsealed.Add(slices.Index(heir.ids, id))
		b.await(heir)
	}
}

func (b *Builder) await(h *holding) {
	if !h.waiting {
		h.waiting, b.waiting = true, append(b.waiting, h)
	}
}

func (role) Folded() {}
